//! Files. A post says what each is and holds its key. The ciphertext is on the community's Blossom servers.

mod cipher;
mod note;
mod token;

pub use cipher::{BadFile, CHUNK_BYTES, Opener, Sealer, sealed_size};
pub use note::{FileNote, NotedFile};
pub use token::{Verb, authorization};

use crate::codec::Codec;
use crate::codec_struct;
use crate::crypto::{self, Secret, SecretKey};
use crate::ids::{MemberKey, id};
use crate::limits::{
    MAX_FILE_BYTES, MAX_FILE_NAME_BYTES, MAX_MEDIA_TYPE_BYTES, MAX_THUMBNAIL_BYTES,
};
use crate::message::OverLimit;

id!(
    /// The SHA-256 of a file's ciphertext, which is its name on every server.
    FileHash,
    32
);

/// What stands in for a member's key in all that she does with the files of `other`, who can derive it too. For her own, it is her key.
pub fn key_shared_with(member: &SecretKey, other: MemberKey) -> SecretKey {
    let shared = member.agree(&other).ok().filter(|_| other != member.public());
    let key = shared.map(|it| SecretKey::from_seed(&it.derive("folkmoot/1/copier", &[])));
    key.unwrap_or_else(|| member.clone())
}

/// All that it takes to fetch some bytes and open them. It has no URL, by which an author could log readers' addresses.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Blob {
    pub key: Secret,
    pub hash: FileHash,
    /// Of the plaintext, without its padding.
    pub size: u64,
}

codec_struct!(Blob { key, hash, size });

impl Blob {
    /// The hash alone would not do: anyone can put it in a record with another key.
    pub fn id(&self) -> [u8; 32] {
        crypto::hash("folkmoot/1/blob", &[&self.to_bytes()])
    }

    /// The key under which `member` uploads and deletes this. Servers cannot link it to any other.
    pub fn uploader(&self, member: &SecretKey) -> SecretKey {
        SecretKey::from_seed(&member.secret().derive("folkmoot/1/uploader", &[&self.key.0]))
    }

    pub fn place_of(&self, server: &str) -> [u8; 8] {
        self.hash.place_of(server)
    }
}

impl FileHash {
    /// Writers and readers try servers in the order of this, so a reader's first try usually has the file.
    pub fn place_of(&self, server: &str) -> [u8; 8] {
        crypto::hash("folkmoot/1/file-place", &[&self.0, server.as_bytes()])
    }
}

/// A file on the servers, as far as it takes to check and copy it. That needs no key.
pub trait Ciphertext: Clone + Send + Sync {
    fn hash(&self) -> FileHash;
    /// Of the plaintext, with or without its padding.
    fn size(&self) -> u64;
    fn key(&self) -> Option<&Secret>;
    /// Tells this record from any other of the same hash.
    fn id(&self) -> [u8; 32];
    /// The key under which `member` uploads and deletes it.
    fn uploader(&self, member: &SecretKey) -> SecretKey;
}

impl Ciphertext for Blob {
    fn hash(&self) -> FileHash {
        self.hash
    }

    fn size(&self) -> u64 {
        self.size
    }

    fn key(&self) -> Option<&Secret> {
        Some(&self.key)
    }

    fn id(&self) -> [u8; 32] {
        Blob::id(self)
    }

    fn uploader(&self, member: &SecretKey) -> SecretKey {
        Blob::uploader(self, member)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Picture {
    /// In pixels, as it is shown.
    pub width: u32,
    pub height: u32,
    pub thumbnail: Option<Blob>,
}

codec_struct!(Picture { width, height, thumbnail });

/// A file of a post. Everything in it is its author's claim.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attachment {
    /// Any text at all. Never use it as a path.
    pub name: String,
    pub media_type: String,
    pub blob: Blob,
    pub picture: Option<Picture>,
}

codec_struct!(Attachment { name, media_type, blob, picture });

impl Attachment {
    pub fn thumbnail(&self) -> Option<&Blob> {
        self.picture.as_ref()?.thumbnail.as_ref()
    }

    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        [&self.blob].into_iter().chain(self.thumbnail())
    }

    pub fn check(&self) -> Result<(), OverLimit> {
        let size = |blob: &Blob| usize::try_from(blob.size).unwrap_or(usize::MAX);
        OverLimit::bytes("a file's name", self.name.len(), MAX_FILE_NAME_BYTES)?;
        OverLimit::bytes("a file's type", self.media_type.len(), MAX_MEDIA_TYPE_BYTES)?;
        OverLimit::bytes("a file", size(&self.blob), MAX_FILE_BYTES)?;
        OverLimit::bytes("a thumbnail", self.thumbnail().map_or(0, size), MAX_THUMBNAIL_BYTES)
    }
}
