//! Taking a file off every server that may have it.

use std::collections::BTreeMap;

use folkmoot_client::{Command, View};
use folkmoot_protocol::file::{Attachment, Blob};
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, Scope};
use futures_util::future::{join, join_all};

use super::Community;
use super::file_noting::noters;
use super::file_redeletions::in_use;
use crate::files::{
    COPIERS_TRIED, Deletion, Owned, SERVER_PATIENCE, Server, Signer, TIDYING_PATIENCE,
};
use crate::host::timeout;
use crate::store::{DeletedPost, Job, Reader};
use crate::{Error, Result, lock};

/// How a copy that we can delete may have been uploaded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Uploader {
    /// Under the key that we have with this member, who may be ourselves.
    Shared(MemberKey),
    /// By `copier`, from the note of the file that we made, or that `noter` made for us.
    Noted { noter: MemberKey, copier: MemberKey },
}

impl Uploader {
    fn copy(self, signer: &Signer, blob: &Blob) -> Owned {
        match self {
            Self::Shared(member) => signer.shared_with(member).owning(blob),
            Self::Noted { noter, copier } => signer.shared_with(noter).owning_noted(blob, copier),
        }
    }
}

impl Community {
    /// Has the servers delete what this member uploaded and will not send, unless a post has it. Says whether all did.
    pub async fn discard(&self, file: &Attachment) -> Result<bool> {
        self.0.dispatch.parcels.drop_from_hand(file);
        Ok(self.delete(file, &[Uploader::Shared(self.me())]).await? == Deletion::Gone)
    }

    /// The same for what this member uploaded or copied for posts that are now deleted. A client that stays online does it unasked.
    ///
    /// A server that has not answered is asked again by the next call. One that has refused is not.
    pub async fn discard_deleted_files(&self) -> Result<bool> {
        let mut is_done = true;
        for DeletedPost { id, channel, author, at_ms, files } in
            self.read_stored(Reader::own_deleted_files).await?
        {
            let (is_own, view) = (author == self.me(), self.latest_view().await?);
            let noters = noters(&view, channel, at_ms);
            let sharers = match is_own {
                true => copiers(&view, channel, &noters),
                false => [author, self.me()].map(Uploader::Shared).into(),
            };
            let noted = match is_own && view.conversation(channel).is_none() {
                true => self.newly_released(&files).await?,
                false => Vec::new(),
            };
            files.iter().for_each(|file| self.0.dispatch.parcels.drop_from_hand(file));
            let noting = self.note_deleted(channel.scope(), &noters, noted);
            let worst = join(self.delete_all(&files, &sharers), noting).await.0?;
            if worst != Deletion::Unanswered {
                self.0.dispatch.store.message_writer.store(Job::FilesDiscarded(id)).await?;
            }
            // Whoever has only made a copy cannot delete the author's.
            is_done &= worst <= if is_own { Deletion::Gone } else { Deletion::Forbidden };
        }
        Ok(is_done)
    }

    /// Those that no post has any more, and that no server has deleted yet.
    async fn newly_released(&self, files: &[Attachment]) -> Result<Vec<Blob>> {
        let mut blobs = Vec::new();
        for file in files {
            if !self.has_deleted(file.blob.hash).await? && self.release(file).await? {
                blobs.extend(file.blobs().cloned());
            }
        }
        Ok(blobs)
    }

    /// Without this a copier only looks for them in vain, so it holds nothing up for long.
    async fn note_deleted(&self, scope: Scope, noters: &[MemberKey], blobs: Vec<Blob>) {
        if !blobs.is_empty() {
            let note = |&noter| {
                self.task(Command::NoteDeletedFiles { scope, noter, blobs: blobs.clone() })
            };
            _ = timeout(TIDYING_PATIENCE, join_all(Vec::from_iter(noters.iter().map(note)))).await;
        }
    }

    /// Call it before forgetting the community. It fails while a server has yet to answer such a deletion.
    pub async fn finish_deleting_files(&self) -> Result<()> {
        timeout(SERVER_PATIENCE, self.discard_deleted_files()).await.ok().transpose()?;
        match self.read_stored(Reader::own_deleted_files).await?.is_empty() {
            true => Ok(()),
            false => Err(Error::invalid(
                "a server that may have a deleted message's files does not answer, and would not be asked again",
            )),
        }
    }

    pub(super) async fn abandoned_uploads(&self) -> Result<BTreeMap<MessageId, Vec<Attachment>>> {
        Ok(self.0.handle.call(|client, _| client.abandoned_uploads()).await?)
    }

    /// Nobody else has their keys, so these deletions are only made due, and nobody is warned of a server that has yet to answer.
    pub(super) async fn condemn_abandoned_uploads(&self) -> Result<()> {
        for (id, files) in self.abandoned_uploads().await? {
            // Or a crash could bring the post back without its files.
            self.flush().await?;
            files.iter().for_each(|file| self.drop_parcel(file));
            self.remove_parcels(&files).await;
            let (signer, mut copies) = (self.deleter().await?, Vec::new());
            for file in &files {
                if !self.is_foreign(file.blob.hash).await? && self.release(file).await? {
                    copies.extend(file.blobs().map(|blob| signer.owning(blob)));
                }
            }
            self.owe_deletions(copies, &in_use(&self.latest_view().await?)).await?;
            self.0.handle.call(move |client, now| client.end_uploads(now, id, None)).await?;
        }
        Ok(())
    }

    /// Forgets that a file is uploaded, unless a post has it. Says whether it did.
    async fn release(&self, file: &Attachment) -> Result<bool> {
        let hash = file.blob.hash;
        if self.queued_blobs().await?.iter().any(|blob| blob.hash == hash)
            || self.read_stored(move |reader| reader.has_own_file(hash)).await?
        {
            return Ok(false);
        }
        lock(&self.0.blossom.uploaded).retain(|blob| file.blobs().all(|gone| gone != blob));
        Ok(true)
    }

    async fn delete_all(&self, files: &[Attachment], sharers: &[Uploader]) -> Result<Deletion> {
        let each = join_all(Vec::from_iter(files.iter().map(|file| self.delete(file, sharers))));
        each.await.into_iter().try_fold(Deletion::Gone, |all, one| one.map(|it| it.max(all)))
    }

    /// Deletes the copies that were made by any of `sharers`.
    async fn delete(&self, file: &Attachment, sharers: &[Uploader]) -> Result<Deletion> {
        if !self.release(file).await? {
            return Ok(Deletion::Gone);
        }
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
        // Most of the retired ones have been switched off, so they are only told, and again if they are ever listed.
        let (deletion, told) = join(from(&in_use), timeout(TIDYING_PATIENCE, from(&retired))).await;
        if told.unwrap_or(Deletion::Unanswered) == Deletion::Unanswered {
            let copies = file.blobs().map(|blob| sharers[0].copy(signer, blob)).collect();
            if let Err(error) = self.owe_deletions(copies, &retired).await {
                tracing::warn!("cannot note a deleted file: {error}");
            }
        }
        Ok(deletion)
    }

    async fn delete_from(
        &self,
        server: &Server,
        blob: &Blob,
        signer: &Signer,
        sharers: &[Uploader],
    ) -> Deletion {
        let blossom = &self.0.blossom;
        for &sharer in sharers {
            let copy = sharer.copy(signer, blob);
            match blossom.delete(server, &copy, signer).await {
                Deletion::Forbidden => {}
                Deletion::Done => {
                    if let Err(error) = self.remember_deletion(server, copy).await {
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
    pub(super) async fn deleter(&self) -> Result<Signer> {
        Ok(Signer { write_key: None, ..self.signer().await? })
    }
}

/// The member, and then those who are likeliest to have copied a file of theirs in this channel.
fn copiers(view: &View, channel: ChannelId, noters: &[MemberKey]) -> Vec<Uploader> {
    if let Some(conversation) = view.conversation(channel) {
        return [view.me(), conversation.peer].map(Uploader::Shared).into();
    }
    let log = view.authority();
    let staff = log.staff().into_iter().map(|(key, _)| key).filter(|&key| view.is_in(channel, key));
    let present = log.owner().into_iter().chain(log.founder()).chain(staff).take(COPIERS_TRIED);
    let former = view.former_copiers(Scope::Community).into_iter().take(COPIERS_TRIED);
    let by = |copier| noters.iter().map(move |&noter| Uploader::Noted { noter, copier });
    let keyless = present.chain(former).flat_map(by);
    let readers = reading_copiers(view, channel).into_iter().map(Uploader::Shared);
    // The likeliest of both kinds come first.
    let mut ranked = Vec::from_iter(readers.enumerate().chain(keyless.enumerate()));
    ranked.sort_by_key(|&(rank, _)| rank);
    let mut all = Vec::new();
    for (_, uploader) in ranked {
        all.extend((!all.contains(&uploader)).then_some(uploader));
    }
    all
}

fn reading_copiers(view: &View, channel: ChannelId) -> Vec<MemberKey> {
    let (log, mut all) = (view.authority(), vec![view.me()]);
    let staff = log.staff().into_iter().map(|(key, _)| key).filter(|&key| view.is_in(channel, key));
    let members = channel.is_private().then(|| log.members(channel.scope())).into_iter().flatten();
    let present = log.founder().into_iter().chain(staff).chain(members).take(COPIERS_TRIED);
    for key in present.chain(view.former_copiers(channel.scope()).into_iter().take(COPIERS_TRIED)) {
        all.extend((!all.contains(&key)).then_some(key));
    }
    all
}
