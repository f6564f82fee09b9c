//! Taking a file off every server that may have it, and off any that is later put back to a backup.

use folkmoot_client::View;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::file::{Attachment, Blob, FileHash};
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};

use super::Community;
use crate::files::{
    COPIERS_TRIED, COPIES_AT_ONCE, DELETIONS_REMEMBERED, Deletion, Owned, Server, Signer,
    TIDYING_PATIENCE,
};
use crate::host::timeout;
use crate::store::{DeletedPost, Job, Reader, read_file, write_file};
use crate::{Error, Result, blocking, lock};

const DELETED_FILES: &str = "deleted-files";

#[derive(Default)]
struct Deleted {
    /// Oldest first.
    copies: Vec<Owned>,
    /// The store that each relay had when they were deleted there.
    stores: Vec<(String, [u8; 4])>,
}

codec_struct!(Deleted { copies, stores });

impl Community {
    /// Has the servers delete what this member uploaded and will not send, unless a post has it. Says whether all did.
    pub async fn discard(&self, file: &Attachment) -> Result<bool> {
        Ok(self.delete(file, &[self.me()]).await? == Deletion::Gone)
    }

    /// The same for what this member uploaded or copied for posts that are now deleted. A client that stays online does it unasked.
    ///
    /// A server that has not answered is asked again by the next call. One that has refused is not.
    pub async fn discard_deleted_files(&self) -> Result<bool> {
        let mut is_done = true;
        for DeletedPost { id, channel, author, files } in
            self.read_stored(Reader::own_deleted_files).await?
        {
            let is_own = author == self.me();
            let sharers = match is_own {
                true => copiers(&self.latest_view().await?, channel),
                false => vec![author, self.me()],
            };
            let each =
                join_all(Vec::from_iter(files.iter().map(|file| self.delete(file, &sharers))));
            let worst = each
                .await
                .into_iter()
                .try_fold(Deletion::Gone, |all, one| one.map(|it| it.max(all)))?;
            if worst != Deletion::Unanswered {
                self.0.dispatch.store.message_writer.store(Job::FilesDiscarded(id)).await?;
            }
            // Whoever has only made a copy cannot delete the author's.
            is_done &= worst <= if is_own { Deletion::Gone } else { Deletion::Forbidden };
        }
        Ok(self.repeat_deletions().await? && is_done)
    }

    /// Deletes the copies that were made under the keys which we have with `sharers`.
    async fn delete(&self, file: &Attachment, sharers: &[MemberKey]) -> Result<Deletion> {
        let hash = file.blob.hash;
        if self.queued_blobs().await?.iter().any(|blob| blob.hash == hash)
            || self.read_stored(move |reader| reader.has_own_file(hash)).await?
        {
            return Ok(Deletion::Gone);
        }
        lock(&self.0.blossom.uploaded).retain(|blob| file.blobs().all(|gone| gone != blob));
        let view = self.latest_view().await?;
        // The relays have the files from before any server was listed.
        let relays = Server::all([view.relays(), view.former_relays()].concat());
        let (mut in_use, retired): (Vec<_>, Vec<_>) =
            Server::earlier(&view).into_iter().partition(|server| relays.contains(server));
        in_use.extend(Server::read(&view));
        let signer = &self.deleter().await?;
        let from = async |servers: &[Server]| {
            let mut all = Vec::new();
            for server in servers {
                all.extend(
                    file.blobs().map(|blob| self.delete_from(server, blob, signer, sharers)),
                );
            }
            join_all(all).await.into_iter().max().unwrap_or(Deletion::Gone)
        };
        // Most of the retired ones have been switched off, so they are only told.
        Ok(join(from(&in_use), timeout(TIDYING_PATIENCE, from(&retired))).await.0)
    }

    async fn delete_from(
        &self,
        server: &Server,
        blob: &Blob,
        signer: &Signer,
        sharers: &[MemberKey],
    ) -> Deletion {
        let blossom = &self.0.blossom;
        for &sharer in sharers {
            let copy = signer.shared_with(sharer).owning(blob);
            match blossom.delete(server, &copy, signer).await {
                Deletion::Forbidden => {}
                Deletion::Done => {
                    if let Err(error) = self.remember_deletion(copy).await {
                        tracing::warn!("cannot note a deleted file: {error}");
                    }
                    // Our relay keeps a copy for each uploader.
                    if sharers.len() == 1 || !blossom.lists(server, blob).await {
                        return Deletion::Gone;
                    }
                }
                other => return other,
            }
        }
        Deletion::Forbidden
    }

    /// A deletion needs no write key, and a retired relay must not learn the present one.
    async fn deleter(&self) -> Result<Signer> {
        Ok(Signer { write_key: None, ..self.signer().await? })
    }

    pub(super) async fn has_deleted(&self, hash: FileHash) -> Result<bool> {
        Ok(self.deleted().await?.copies.iter().any(|copy| copy.hash == hash))
    }

    async fn deleted(&self) -> Result<Deleted> {
        let path = self.0.folder.join(DELETED_FILES);
        let bytes = blocking(move || Ok(read_file(path).unwrap_or_default())).await?;
        Ok(Deleted::from_bytes(&bytes).unwrap_or_default())
    }

    async fn edit_deleted(&self, edit: impl FnOnce(&mut Deleted)) -> Result<()> {
        let _editing = self.0.editing_deletions.lock().await;
        let (mut deleted, path) = (self.deleted().await?, self.0.folder.join(DELETED_FILES));
        let before = deleted.to_bytes();
        edit(&mut deleted);
        let after = deleted.to_bytes();
        if after == before {
            return Ok(());
        }
        blocking(move || write_file(&path, &after, true).map_err(Error::at(path))).await
    }

    pub(super) async fn relay_stores(&self) -> Result<Vec<(String, [u8; 4])>> {
        Ok(self.0.handle.call(|client, _| client.relay_stores()).await?)
    }

    async fn remember_deletion(&self, copy: Owned) -> Result<()> {
        let mut present = self.relay_stores().await?;
        self.edit_deleted(|Deleted { copies, stores }| {
            if !copies.contains(&copy) {
                copies.push(copy);
                copies.drain(..copies.len().saturating_sub(DELETIONS_REMEMBERED));
            }
            present.retain(|(url, _)| stores.iter().all(|(known, _)| known != url));
            stores.extend(present);
        })
        .await
    }

    /// Says whether every relay that has another store than at those deletions has been given them again.
    async fn repeat_deletions(&self) -> Result<bool> {
        let (Deleted { copies, stores }, mut is_done) = (self.deleted().await?, true);
        for (url, store) in self.relay_stores().await? {
            let is_other = stores.iter().any(|known| known.0 == url && known.1 != store);
            let Some(server) = Server::new(&url).filter(|_| is_other) else { continue };
            let signer = self.deleter().await?;
            let each =
                copies.iter().rev().map(|copy| self.0.blossom.delete(&server, copy, &signer));
            let answers = stream::iter(Vec::from_iter(each)).buffer_unordered(COPIES_AT_ONCE);
            if answers.any(async |answer| answer == Deletion::Unanswered).await {
                is_done = false;
                continue;
            }
            self.edit_deleted(|Deleted { stores, .. }| {
                stores.retain(|known| known.0 != url);
                stores.push((url, store));
            })
            .await?;
        }
        Ok(is_done)
    }
}

/// The member, and then those who are likeliest to have copied a file of theirs in this channel.
fn copiers(view: &View, channel: ChannelId) -> Vec<MemberKey> {
    if let Some(conversation) = view.conversation(channel) {
        return vec![view.me(), conversation.peer];
    }
    let (log, mut all) = (view.authority(), vec![view.me()]);
    let staff = log.staff().into_iter().map(|(key, _)| key).filter(|&key| view.is_in(channel, key));
    let members = channel.is_private().then(|| log.members(channel.scope())).into_iter().flatten();
    for key in log.founder().into_iter().chain(staff).chain(members).take(COPIERS_TRIED) {
        all.extend((!all.contains(&key)).then_some(key));
    }
    all
}
