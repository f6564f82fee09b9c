//! File notes: an author's word of which files her post has, for those who must copy them and cannot read the post.
//!
//! A note is under the text key of its scope's epoch. It has no author, no channel and no file's key.

use rand::CryptoRng;

use super::cipher::padded_size;
use super::{Blob, Ciphertext, FileHash};
use crate::codec::{Codec, DecodeError};
use crate::crypto::{self, Secret, SecretKey, Signature};
use crate::ids::{EventId, MemberKey, PublicKey};
use crate::keys::TextKey;
use crate::limits::{MAX_ATTACHMENTS, MAX_FILE_BYTES};
use crate::message::{KeyRef, epoch_ref};
use crate::wire::{ControlKey, Envelope, EnvelopeError, KIND, Tag, pad, unpad};
use crate::{codec_enum, codec_struct};

/// As much of a file as its servers know.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NotedFile {
    pub hash: FileHash,
    /// With its padding.
    pub size: u64,
    pub uploader: PublicKey,
}

codec_struct!(NotedFile { hash, size, uploader });

impl NotedFile {
    pub fn new(blob: &Blob, author: &SecretKey) -> Self {
        let uploader = blob.uploader(author).public();
        Self { hash: blob.hash, size: padded_size(blob.size), uploader }
    }

    fn deletion(&self) -> [u8; 32] {
        crypto::hash("folkmoot/1/file-deleted", &[&self.to_bytes()])
    }

    fn is_sound(&self) -> bool {
        self.size <= padded_size(MAX_FILE_BYTES as u64) && self.uploader.is_on_curve()
    }
}

/// Both the copier and the author can derive it, so either can delete the copy.
fn copy_key(ours: &SecretKey, theirs: &PublicKey) -> SecretKey {
    let shared = ours.agree(theirs).unwrap_or_else(|_| ours.secret());
    SecretKey::from_seed(&shared.derive("folkmoot/1/noted-copier", &[]))
}

impl Blob {
    /// The key of the copy that `copier` has made by the author's note.
    pub fn noted_copy(&self, author: &SecretKey, copier: MemberKey) -> SecretKey {
        copy_key(&self.uploader(author), &copier)
    }
}

impl Ciphertext for NotedFile {
    fn hash(&self) -> FileHash {
        self.hash
    }

    fn size(&self) -> u64 {
        self.size
    }

    fn key(&self) -> Option<&Secret> {
        None
    }

    fn id(&self) -> [u8; 32] {
        crypto::hash("folkmoot/1/noted-file", &[&self.to_bytes()])
    }

    fn uploader(&self, member: &SecretKey) -> SecretKey {
        copy_key(member, &self.uploader)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FileNote {
    Posted {
        files: Vec<NotedFile>,
    },
    /// Each is signed by its uploader's key, so nobody can have another's file left behind.
    Deleted {
        files: Vec<(NotedFile, Signature)>,
    },
}

codec_enum!(FileNote { 0 => Posted { files }, 1 => Deleted { files } });

impl FileNote {
    /// The files and thumbnails of one post.
    pub const MOST_FILES: usize = 2 * MAX_ATTACHMENTS;

    pub fn posted<'a>(blobs: impl Iterator<Item = &'a Blob>, author: &SecretKey) -> Self {
        Self::Posted { files: blobs.map(|blob| NotedFile::new(blob, author)).collect() }
    }

    pub fn deleted<'a>(blobs: impl Iterator<Item = &'a Blob>, author: &SecretKey) -> Self {
        let signed = blobs.map(|blob| {
            let file = NotedFile::new(blob, author);
            (file, blob.uploader(author).sign(&file.deletion()))
        });
        Self::Deleted { files: signed.collect() }
    }

    /// Where the notes of all a scope's channels go.
    pub fn address(address_secret: &Secret) -> Tag {
        Tag(address_secret.tag("folkmoot/1/address/files", &[]))
    }

    pub fn seal(
        &self,
        (epoch, text_key): (EventId, &TextKey),
        address_secret: &Secret,
        control: &ControlKey,
        date: u64,
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let sealed = sealing_key(text_key).seal(&pad(self.to_bytes()), &[], rng);
        let content =
            KeyRef { community: epoch_ref(epoch), channel: None }.before(&sealed, control);
        let (write_key, at) = (text_key.write_key(), [Self::address(address_secret)]);
        Envelope::under(Some(&write_key), &SecretKey::random(rng), KIND, date, &at, &content)
    }

    /// `text_key` is that of the first epoch in the content's [`KeyRef`].
    pub fn open(content: &[u8], text_key: &TextKey) -> Result<Self, EnvelopeError> {
        let sealed = content.get(KeyRef::BYTES..).ok_or(DecodeError::Truncated)?;
        let note = Self::from_bytes(unpad(&sealing_key(text_key).open(sealed, &[])?)?)?;
        let is_sound = match &note {
            Self::Posted { files } => {
                files.len() <= Self::MOST_FILES && files.iter().all(NotedFile::is_sound)
            }
            Self::Deleted { files } => {
                files.len() <= Self::MOST_FILES
                    && files.iter().all(|(it, by)| it.uploader.verify(&it.deletion(), by).is_ok())
            }
        };
        is_sound.then_some(note).ok_or(EnvelopeError::Damaged)
    }
}

fn sealing_key(text_key: &TextKey) -> Secret {
    text_key.0.derive("folkmoot/1/file-note", &[])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(byte: u8) -> SecretKey {
        SecretKey::from_seed(&Secret([byte; 32]))
    }

    fn blob(size: u64) -> Blob {
        Blob { key: Secret([1; 32]), hash: FileHash([2; 32]), size }
    }

    fn reopened(note: &FileNote) -> Result<FileNote, EnvelopeError> {
        use rand::SeedableRng;
        let (text_key, mut rng) =
            (TextKey(Secret([3; 32])), rand_chacha::ChaCha20Rng::seed_from_u64(1));
        let (epoch, control) = ((EventId([4; 32]), &text_key), ControlKey(Secret([5; 32])));
        let envelope = note.seal(epoch, &Secret([6; 32]), &control, 1, &mut rng);
        FileNote::open(&envelope.compact().content, &text_key)
    }

    #[test]
    fn the_author_and_the_copier_have_the_key_of_a_copy_and_nobody_else() {
        let (author, copier, blob) = (key(1), key(2), blob(5));
        let (noted, authors) =
            (NotedFile::new(&blob, &author), blob.noted_copy(&author, copier.public()));
        assert_eq!(noted.uploader(&copier).public(), authors.public());
        assert_ne!(blob.noted_copy(&key(3), copier.public()).public(), authors.public());
    }

    #[test]
    fn only_its_uploader_can_call_a_file_deleted() {
        let blobs = [blob(5)];
        let own = FileNote::deleted(blobs.iter(), &key(1));
        assert_eq!(reopened(&own), Ok(own));
        let FileNote::Deleted { mut files } = FileNote::deleted(blobs.iter(), &key(2)) else {
            panic!()
        };
        files[0].0 = NotedFile::new(&blobs[0], &key(1));
        assert!(reopened(&FileNote::Deleted { files }).is_err());
    }

    #[test]
    fn a_note_beyond_the_limits_of_a_post_is_junk() {
        let opens = |count, size| {
            reopened(&FileNote::posted(vec![blob(size); count].iter(), &key(1))).is_ok()
        };
        let (most, largest) = (FileNote::MOST_FILES, MAX_FILE_BYTES as u64);
        assert!(opens(most, largest) && !opens(most + 1, 5) && !opens(1, 2 * largest));
    }
}
