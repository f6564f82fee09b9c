//! Changing the servers of files without leaving any behind.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::{Arc, Weak};

use folkmoot_client::{Cause, Gap, Gaps, Refusal, Setting, StaffCommand, View, parse_urls};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::file::Blob;
use folkmoot_protocol::ids::ChannelId;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};

use super::{Community, Inner};
use crate::files::{
    COPIES, COPIES_AT_ONCE, COPIES_PER_NOTE, Copied, FileError, Keep, Server, TENDING_INTERVAL,
    TENDING_RETRY,
};
use crate::host::sleep;
use crate::store::{Job, PostedBlob, Reader, read_file, write_file};
use crate::{Error, Result, blocking, lock};

/// The file that lists the servers to which this home has last copied the member's own files.
const TENDED_SERVERS: &str = "file-servers";

/// Where a copying takes files to, and where it may find them.
pub(super) struct Route {
    to: Vec<Server>,
    /// A file is not given up while one of these is out of reach.
    present: Vec<Server>,
    /// Those, and any that were ever listed.
    from: Vec<Server>,
    /// Former relays whose chat is on the listed ones by now, so that no post is missed if they do not answer.
    drained: Vec<String>,
}

impl Route {
    fn new(view: &View, to: Vec<Server>) -> Self {
        let (present, mut from) = (Server::read(view), Server::ever_listed(view));
        from.extend(Vec::from_iter(to.iter().filter(|one| !from.contains(one)).cloned()));
        Self { to, present, from, drained: Vec::new() }
    }

    /// One that asks no former server.
    pub fn among(view: &View, to: Vec<Server>) -> Self {
        Self { to, present: Server::read(view), from: Server::read(view), drained: Vec::new() }
    }

    /// Fails if posts may yet turn up in these gaps.
    pub fn check_read(&self, left: &BTreeMap<ChannelId, Gaps>) -> Result<()> {
        let may_yet_come = |gap: &Gap| match &gap.cause {
            Cause::Unread { relays, .. } => relays.iter().any(|url| !self.drained.contains(url)),
            cause => matches!(cause, Cause::Unfetched | Cause::Skipped),
        };
        match left.values().any(|gaps| gaps.iter().any(may_yet_come)) {
            true => {
                Err(FileError::NotCopied("part of the history could not be read".into()).into())
            }
            false => Ok(()),
        }
    }
}

pub(super) enum Fate {
    InPlace,
    Copied,
    Lost,
}

impl Community {
    /// The addresses to which files go now. Relays among them that take no files are passed over.
    pub async fn file_servers(&self) -> Result<Vec<String>> {
        Ok(names(&Server::listed(&self.view().await?)))
    }

    /// Changes the list of Blossom servers, which only the owner may do. With none, the relays are used.
    ///
    /// Every file that the owner can read is copied first. Without `anyway`, nothing changes unless that succeeds. Those of
    /// other private channels are copied by their authors' clients, or by [`Self::copy_files`] from any of their members.
    pub async fn set_file_servers(&self, urls: Vec<String>, anyway: bool) -> Result<Copied> {
        let text = urls.join("\n");
        let urls = parse_urls(Field::FileServers, &text)?;
        self.until(|status| status.caught_up).await?;
        let view = self.latest_view().await?;
        if view.authority().owner() != Some(self.me()) {
            return Err(Refusal::NotPermitted.into());
        }
        let route = Route::new(&view, Server::chosen(&view, &urls));
        if !anyway {
            self.0.blossom.try_out(&route.to, &self.signer().await?).await?;
        }
        let mut seen = BTreeMap::new();
        let first = self.copy_all(&route, &mut seen).await;
        if !anyway {
            first?;
        }
        if view.file_servers() != urls {
            self.staff(StaffCommand::Edit(vec![(Field::FileServers, Setting::Text(text))])).await?;
        }
        // Members went on uploading to the old servers meanwhile.
        match self.copy_all(&route, &mut seen).await {
            Err(error) if !anyway => Err(error),
            _ => Ok(tally(&seen)),
        }
    }

    /// Fetches all the history that this member can read, and gives each file in it to any servers that should have it.
    pub async fn copy_files(&self) -> Result<Copied> {
        self.copy_files_beside(Vec::new()).await
    }

    /// Whether files are being copied, or history fetched to find them. The client's status shows neither as `busy`.
    pub fn is_copying_files(&self) -> bool {
        Arc::strong_count(&self.0.copying_files) > 1
    }

    async fn copy_files_beside(&self, drained: Vec<String>) -> Result<Copied> {
        self.until(|status| status.caught_up).await?;
        let (view, mut seen) = (self.latest_view().await?, BTreeMap::new());
        self.copy_all(&Route { drained, ..Route::new(&view, Server::listed(&view)) }, &mut seen)
            .await?;
        Ok(tally(&seen))
    }

    /// Does that before relays are retired, if they are also the servers of files.
    pub(super) async fn copy_files_off_relays(&self, going: &[String], anyway: bool) -> Result<()> {
        if !self.latest_view().await?.file_servers().is_empty() {
            return Ok(());
        }
        match self.copy_files_beside(going.to_vec()).await {
            Err(Error::Files(_)) if anyway => Ok(()),
            copied => copied.map(drop),
        }
    }

    async fn copy_all(&self, route: &Route, seen: &mut BTreeMap<[u8; 32], Fate>) -> Result<()> {
        let _copying = Arc::clone(&self.0.copying_files);
        let left = self.fetch_unsearched(None, pending::<()>()).await?;
        let all = self.read_stored(|reader| reader.blobs(false)).await?;
        self.copy_posted(all, route, seen).await?;
        route.check_read(&left)
    }

    /// Remembers whose files it has copied, so as to delete the copies when their posts are.
    pub(super) async fn copy_posted(
        &self,
        all: Vec<PostedBlob>,
        route: &Route,
        seen: &mut BTreeMap<[u8; 32], Fate>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        for some in all.chunks(COPIES_PER_NOTE) {
            let blobs = some.iter().map(|posted| posted.blob.clone()).collect();
            outcome = outcome.and(self.copy(blobs, route, seen).await);
            for PostedBlob { blob, post, .. } in some {
                // One that failed may have reached some server.
                if matches!(seen.get(&blob.id()), None | Some(Fate::Copied)) {
                    self.0.dispatch.store.message_writer.send(Job::FilesCopied(*post));
                }
            }
        }
        outcome
    }

    /// One file's failure does not stop the others.
    async fn copy(
        &self,
        mut blobs: Vec<Blob>,
        route: &Route,
        seen: &mut BTreeMap<[u8; 32], Fate>,
    ) -> Result<()> {
        let mut listed = BTreeSet::new();
        blobs.retain(|blob| !seen.contains_key(&blob.id()) && listed.insert(blob.id()));
        let each =
            blobs.into_iter().map(|blob| async { (blob.id(), self.copy_one(blob, route).await) });
        let (mut fates, mut outcome) =
            (stream::iter(Vec::from_iter(each)).buffer_unordered(COPIES_AT_ONCE), Ok(()));
        while let Some((id, fate)) = fates.next().await {
            match fate {
                Ok(fate) => _ = seen.insert(id, fate),
                Err(Error::Files(error)) => {
                    outcome = Err(FileError::NotCopied(error.to_string()).into())
                }
                Err(error) => return Err(error),
            }
        }
        outcome
    }

    async fn copy_one(&self, blob: Blob, route: &Route) -> Result<Fate> {
        let blossom = &self.0.blossom;
        let answers =
            join_all(Vec::from_iter(route.to.iter().map(|server| blossom.holds(server, &blob))))
                .await;
        let serving = answers.iter().flatten().count();
        let holders = route.to.iter().zip(answers).filter(|(_, holds)| *holds == Some(true));
        let holders = Vec::from_iter(holders.map(|(server, _)| server));
        if holders.len() >= serving.clamp(1, COPIES) {
            return Ok(Fate::InPlace);
        }
        let sealed = match blossom.get(&blob, &route.from, Keep::Ciphertext, |_| ()).await {
            Err(Error::Files(FileError::Unavailable(mut faults))) => {
                let is_present = |name: &str| route.present.iter().any(|one| one.name() == name);
                faults.0.retain(|(name, fault)| !fault.is_final() && is_present(name));
                return if faults.0.is_empty() {
                    Ok(Fate::Lost)
                } else {
                    Err(FileError::Unavailable(faults).into())
                };
            }
            sealed => sealed?,
        };
        blossom.put(&(blob, sealed), &self.signer().await?, &route.to, &holders, |_| ()).await?;
        Ok(Fate::Copied)
    }

    /// Copies this member's own files if the servers have changed since this home last did.
    async fn follow_servers(&self, view: &View) -> Result<()> {
        let (to, path) = (Server::listed(view), self.0.folder.join(TENDED_SERVERS));
        let (list, file) = (names(&to).join("\n").into_bytes(), path.clone());
        if blocking(move || Ok(read_file(file).unwrap_or_default())).await? != list {
            let mut own = Vec::from(lock(&self.0.blossom.uploaded).clone());
            own.extend(self.queued_blobs().await?);
            let posted = self.read_stored(|reader| reader.blobs(true)).await?;
            own.extend(posted.into_iter().map(|posted| posted.blob));
            self.copy(own, &Route::new(view, to), &mut BTreeMap::new()).await?;
            blocking(move || write_file(&path, &list, true).map_err(Error::at(path))).await?;
        }
        Ok(())
    }
}

/// Looks after the member's own files until the community is closed.
pub(super) async fn tend(community: Weak<Inner>) -> Option<()> {
    let (mut followed, mut pause) = (Vec::new(), TENDING_INTERVAL);
    loop {
        sleep(pause).await;
        let community = Community(community.upgrade()?);
        let work = async {
            let look =
                community.0.handle.call(|client, _| (client.status().caught_up, client.view()));
            let (true, view) = look.await? else { return Ok(true) };
            // This runs in every idle client, so it writes nothing unless there is work.
            let is_done = community.read(Reader::own_deleted_files).await?.is_empty()
                || community.discard_deleted_files().await?;
            if followed != Server::listed(&view) {
                community.follow_servers(&view).await?;
                followed = Server::listed(&view);
            }
            Ok::<_, Error>(is_done)
        };
        let mut closed = community.0.closed.clone();
        let outcome = tokio::select! {
            outcome = work => outcome.inspect_err(|error| tracing::debug!("cannot tend files: {error}")),
            _ = closed.wait_for(Option::is_some) => return None,
        };
        pause = if matches!(outcome, Ok(true)) {
            TENDING_INTERVAL
        } else {
            TENDING_RETRY.min(2 * pause)
        };
    }
}

fn names(servers: &[Server]) -> Vec<String> {
    servers.iter().map(|server| server.name().into()).collect()
}

fn tally(seen: &BTreeMap<[u8; 32], Fate>) -> Copied {
    let count = |is: fn(&&Fate) -> bool| seen.values().filter(is).count();
    let (copied, lost) =
        (count(|fate| matches!(fate, Fate::Copied)), count(|fate| matches!(fate, Fate::Lost)));
    Copied { checked: seen.len(), copied, lost }
}
