//! Uploading a member's files, downloading those of posts, and deleting them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use folkmoot_client::{Membership, Refusal};
use folkmoot_protocol::file::{Attachment, Blob, FileHash};
use folkmoot_protocol::limits::MAX_THUMBNAIL_BYTES;
use futures_util::future::try_join;

use super::Community;
use crate::files::{
    FileError, Format, Keep, NewFile, Prepared, REMEMBERED_ATTACHMENTS, REMEMBERED_UPLOADS, Server,
    Signer, Spool, SpoolWriter, TIDYING_PATIENCE, Transferred, Watcher, prepare, sniff,
};
use crate::host::{Instant, UNIX_EPOCH, timeout};
use crate::store::Reader;
use crate::{Error, Result, blocking, lock};

/// A PNG, JPEG, WebP or GIF by its own bytes, with few enough pixels to decode.
#[derive(Debug, Clone)]
pub struct SafePicture {
    pub media_type: &'static str,
    pub contents: Spool,
}

impl Community {
    /// Encrypts a file without its camera metadata, and returns once three of the community's servers have it, or all of fewer.
    ///
    /// Send what it gives in the `files` of a post. Dropping the future stops the upload.
    pub async fn upload(&self, file: NewFile, watch: impl Watcher) -> Result<Attachment> {
        let prepared = self.prepare(file).await?;
        if let Err(error) = self.put_prepared(&prepared, false, watch).await {
            // Or each retry would leave more copies. The servers that took it are those that answer quickly.
            _ = timeout(TIDYING_PATIENCE, self.discard(&prepared.attachment)).await;
            return Err(error);
        }
        Ok(prepared.attachment)
    }

    pub(super) async fn prepare(&self, file: NewFile) -> Result<Prepared> {
        if self.0.handle.call(|client, _| client.status().membership).await? != Membership::Member {
            return Err(Refusal::Invalid("only members can upload files".into()).into());
        }
        prepare(file, &self.0.blossom.folder).await
    }

    /// If it `is_resumed`, the servers that have the file already are not sent it again.
    pub(super) async fn put_prepared(
        &self,
        prepared: &Prepared,
        is_resumed: bool,
        watch: impl Watcher,
    ) -> Result<()> {
        let (blossom, Prepared { attachment, file, thumbnail }) = (&self.0.blossom, prepared);
        let (parcels, last) = (&self.0.dispatch.parcels, AtomicU64::new(u64::MAX));
        let watch = |so_far: Transferred| {
            let more = so_far.done.saturating_sub(last.swap(so_far.done, Relaxed));
            parcels.moved.fetch_add(more, Relaxed);
            watch(so_far);
        };
        let mut servers = Vec::new();
        // The owner may change the list while an upload runs.
        while servers.is_empty() || servers != Server::listed(&self.latest_view().await?) {
            servers = Server::listed(&self.latest_view().await?);
            let signer = self.signer().await?;
            let thumbnail = async {
                let Some(thumbnail) = &thumbnail else { return Ok(()) };
                blossom.put(thumbnail, &signer, &servers, &[], |_| ()).await
            };
            let asked = if is_resumed { &servers[..] } else { &[] };
            let holders = blossom.prompt_holders(&file.0, asked).await;
            try_join(blossom.put(file, &signer, &servers, &holders, &watch), thumbnail).await?;
        }
        parcels.keep_at_hand(file.clone());
        let mut uploaded = lock(&blossom.uploaded);
        uploaded.extend(attachment.blobs().cloned());
        let forgotten = uploaded.len().saturating_sub(REMEMBERED_UPLOADS);
        uploaded.drain(..forgotten);
        Ok(())
    }

    /// Room on this home's disk for a file that comes as a stream, and is likely to have `about` so many bytes.
    pub async fn spool(&self, about: u64) -> Result<SpoolWriter> {
        SpoolWriter::new(&self.0.folder, about).await
    }

    /// Fetches and decrypts one of a post's `files`. It gives nothing until all of it is known to be what the author sent.
    pub async fn download(&self, file: &Attachment, watch: impl Watcher) -> Result<Spool> {
        self.fetch(&file.blob, watch).await
    }

    /// The same, for showing it.
    pub async fn picture(&self, file: &Attachment, watch: impl Watcher) -> Result<SafePicture> {
        checked(self.download(file, watch).await?, |_| true).await
    }

    /// A picture's thumbnail, or the picture itself if it is as small as one. Either is safe to show unasked.
    pub async fn preview(&self, file: &Attachment) -> Result<SafePicture> {
        let blob = file.thumbnail().unwrap_or(&file.blob);
        if blob.size > MAX_THUMBNAIL_BYTES as u64 {
            return Err(FileError::NotAPicture.into());
        }
        checked(self.fetch(blob, |_| ()).await?, Format::may_be_preview).await
    }

    async fn fetch(&self, blob: &Blob, watch: impl Watcher) -> Result<Spool> {
        let view = self.latest_view().await?;
        let (listed, former) = (Server::listed(&view), Server::former(&view));
        self.0.blossom.get(blob, &[&listed, &former], Keep::Plaintext, watch).await
    }

    /// What to put in a new post for `file`. If another post has it, it is [packed](Self::pack) afresh, since any of the member's
    /// devices deletes a post's files with it. So is one that every listed server denies having. It fails for one that has been deleted or that none gives.
    /// The post of any other that this process has not uploaded waits until a server shows it.
    pub async fn attach(&self, file: Attachment) -> Result<Attachment> {
        let hash = file.blob.hash;
        if self.note_attached(hash) && lock(&self.0.blossom.uploaded).contains(&file.blob) {
            return Ok(file);
        }
        // In the order in which a file passes through these, so that it is not missed on its way.
        let is_taken = self.queued_blobs().await?.contains(&file.blob)
            || self.abandoned_uploads().await?.values().flatten().any(|it| it.blob == file.blob)
            || self.read_stored(move |reader| reader.has_file(hash)).await?;
        let is_deleted = self.has_deleted(hash).await?;
        if !is_taken && !is_deleted {
            if self.check_packed(&file).is_ok() {
                return Ok(file);
            }
            let servers = Server::listed(&self.latest_view().await?);
            if !self.0.blossom.all_deny(&file.blob, &servers).await {
                self.note_foreign(hash).await?;
                self.0.dispatch.parcels.doubt(file.clone());
                return Ok(file);
            }
        }
        let contents = match self.ciphertext_at_hand(&file).await? {
            Some(sealed) => self.0.blossom.decrypt(&file.blob, sealed).await?,
            None if is_deleted => {
                return Err(Error::invalid("that file has been deleted, so upload it again"));
            }
            None => self.download(&file, |_| ()).await?,
        };
        let Attachment { name, media_type, .. } = file;
        let fresh = self.pack(NewFile { name, media_type, contents, keep_metadata: true }).await?;
        self.note_attached(fresh.blob.hash);
        Ok(fresh)
    }

    /// Returns whether it is the first time.
    fn note_attached(&self, hash: FileHash) -> bool {
        let mut attached = lock(&self.0.blossom.attached);
        let is_new = attached.extract_if(.., |it| *it == hash).count() == 0;
        attached.push(hash);
        let forgotten = attached.len().saturating_sub(REMEMBERED_ATTACHMENTS);
        attached.drain(..forgotten);
        is_new
    }

    /// Ask for these before the stored ones, or a post that is saved meanwhile is among neither.
    pub(super) async fn queued_blobs(&self) -> Result<Vec<Blob>> {
        let unsaved = self.unsaved_contents().await?;
        let files = unsaved.iter().filter_map(|one| one.body.post()).flat_map(|post| post.files);
        Ok(files.flat_map(Attachment::blobs).cloned().collect())
    }

    /// Reads the archive once it has all that has come so far.
    pub(super) async fn read_stored<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Reader) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        self.0.dispatch.store.message_writer.flush().await?;
        self.read(query).await
    }

    /// What any work on servers needs of the client. Only a relay with a document names its store.
    pub(super) async fn signer(&self) -> Result<Signer> {
        let look = self.0.handle.call(|client, _| {
            (client.file_keys(), client.clock_correction_ms(), client.relays_with_named_stores())
        });
        let ((member, write_key), correction_ms, documented) = look.await?;
        *lock(&self.0.blossom.documented) = documented;
        let now_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let now_s = now_ms.saturating_add_signed(correction_ms) / 1000;
        Ok(Signer { member, write_key, now_s, since: Instant::now() })
    }
}

async fn checked(contents: Spool, suits: fn(Format) -> bool) -> Result<SafePicture> {
    blocking(move || {
        let format =
            sniff(&contents).filter(|&format| suits(format)).ok_or(FileError::NotAPicture)?;
        Ok(SafePicture { media_type: format.media_type, contents })
    })
    .await
}
