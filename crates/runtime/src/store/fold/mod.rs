//! `fold.db`: the fold and the keyring in [pages](folkmoot_protocol::paged), so that a start reads only what it needs.
//!
//! It is a cache of what `state.db` holds. That database names the root, and forgets it when a row that it covers is deleted.
//! The pages are made from the stored rows, never from the client's own fold, which also has events that are not to be kept.

mod backlog;
mod file;
mod reader;

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use folkmoot_client::{Saved, Write, keyring_record};
use folkmoot_protocol::ids::{CommunityId, Scope};
use folkmoot_protocol::paged::Folded;
use tokio::sync::Notify;

pub(super) use self::backlog::TABLES;
use self::backlog::{Root, Row, Slice};
use self::file::PageFile;
#[cfg(test)]
pub(super) use self::reader::READ;
pub(crate) use self::reader::let_go;
use super::state_database::StateLocation;
use super::{StateDatabase, StateWriter};
use crate::host::timeout;
use crate::limits::{FOLD_LOOK, FOLD_QUIET, FOLD_SLICE};
use crate::{Error, Result, blocking, lock};

#[derive(Debug)]
pub(crate) struct FoldCache {
    community: CommunityId,
    file: PageFile,
    state: StateLocation,
    /// Counts the events and keys that have been stored.
    written: AtomicUsize,
    /// There may be something to save.
    is_due: Notify,
    /// It is locked while the file is written.
    is_closed: Mutex<bool>,
}

impl FoldCache {
    pub(super) fn new(folder: &Path, state: &StateDatabase) -> Arc<Self> {
        let state = state.whereabouts();
        Arc::new(Self {
            community: state.community,
            file: PageFile::new(folder, state.key.derive("folkmoot/1/fold-pages", &[])),
            state,
            written: AtomicUsize::new(0),
            is_due: Notify::new(),
            is_closed: Mutex::new(false),
        })
    }

    /// The log, and the records that a start needs. If the pages lack much, it first brings them up to date.
    pub(super) fn load(self: &Arc<Self>, state: &StateDatabase) -> Result<Saved> {
        let (mut root, mut folded) = self.open(state.root()?);
        loop {
            // Nothing else runs yet, so each slice may double what the pages have.
            let most = FOLD_SLICE.max(folded.log.events().len());
            let backlog = state.backlog(root, most)?;
            let Some(slice) = backlog.slice() else {
                if backlog.is_whole {
                    return Ok(backlog.into_saved(folded));
                }
                break;
            };
            match self.save_at_once(state, folded.clone(), &slice) {
                Ok(Some((next, reopened))) => (root, folded) = (Some(next), reopened),
                Ok(None) => break,
                Err(error) => {
                    tracing::warn!("cannot save the fold, so starts will be slower: {error}");
                    break;
                }
            }
        }
        Ok(state.backlog(root, usize::MAX)?.into_saved(folded))
    }

    /// The fold under a root. If that cannot be read, an empty one and no root.
    fn open(self: &Arc<Self>, root: Option<Root>) -> (Option<Root>, Folded) {
        let unreadable =
            |error: &Error| tracing::warn!("the saved fold will be made again: {error}");
        let folded = root.and_then(|root| reader::open(self, root).inspect_err(unreadable).ok());
        (root.filter(|_| folded.is_some()), folded.unwrap_or_else(|| Folded::new(self.community)))
    }

    fn save_at_once(
        self: &Arc<Self>,
        state: &StateDatabase,
        mut folded: Folded,
        slice: &Slice,
    ) -> Result<Option<(Root, Folded)>> {
        if !slice.runs().all(|run| restore(&mut folded, run)) {
            return Ok(None);
        }
        let Some(root) = self.write(folded, slice)? else { return Ok(None) };
        state.advance(slice, root)?.then(|| Ok((root, reader::open(self, root)?))).transpose()
    }

    /// Takes a fold that has the slice's events, and writes its new pages. Nothing if the store has been closed.
    fn write(&self, Folded { log, keyring }: Folded, slice: &Slice) -> Result<Option<Root>> {
        let mut keyring = keyring.resume(slice.epochs.iter().cloned(), &log);
        let is_opened =
            |&scope: &Scope| log.epoch(scope).is_some_and(|it| keyring.text_key(it).is_some());
        let scopes = Vec::from_iter(log.private_channels().map(Scope::Channel).filter(is_opened));
        keyring.survey(&log, &scopes);
        let (name, pages) = Folded { log, keyring }.save(&self.file.key);
        let is_closed = lock(&self.is_closed);
        if *is_closed {
            return Ok(None);
        }
        if slice.root.is_none() {
            let_go(self.file.folder());
            self.file.remove()?;
        }
        // The state database names the old root until it is told of the new one.
        let in_use = Vec::from_iter(reader::roots_in_use().chain(slice.root.map(|root| root.name)));
        let written = self.file.write(name, &pages, &in_use);
        if written.as_ref().is_err_and(Error::is_corruption) {
            self.state.open()?.forget_root()?;
        }
        written.map(|()| Some(slice.root_named(name)))
    }

    pub(super) fn note(&self, write: &Write) {
        let counts = match write {
            Write::Put { key, value } => keyring_record(key, value).is_some_and(|it| it.is_epoch()),
            write => matches!(write, Write::Control(_)),
        };
        if counts && (self.written.fetch_add(1, Relaxed) + 1).is_multiple_of(FOLD_LOOK) {
            self.is_due.notify_one();
        }
    }

    /// Keeps the pages up to date while a client runs, so that its next start has little to fold.
    pub async fn keep_up(self: &Arc<Self>, state: &StateWriter) {
        loop {
            self.is_due.notified().await;
            while timeout(FOLD_QUIET, self.is_due.notified()).await.is_ok() {}
            if let Err(error) = self.catch_up(state).await {
                tracing::warn!("cannot save the fold, so the next start will be slower: {error}");
            }
        }
    }

    /// It works in short steps, since a browser has only one thread.
    pub(super) async fn catch_up(self: &Arc<Self>, state: &StateWriter) -> Result<()> {
        loop {
            let (this, root) = (self.clone(), state.ask(StateDatabase::root).await?);
            let (root, mut folded) = blocking(move || Ok(this.open(root))).await?;
            let read = move |state: &StateDatabase| Ok(state.backlog(root, FOLD_SLICE)?.slice());
            let Some(slice) = state.ask(read).await?.map(Arc::new) else { return Ok(()) };
            for run in slice.runs().map(<[_]>::to_vec) {
                let step = move || Ok(restore(&mut folded, &run).then_some(folded));
                let Some(next) = blocking(step).await? else { return Ok(()) };
                folded = next;
            }
            super::make_room().await?;
            let (this, written) = (self.clone(), slice.clone());
            let Some(root) = blocking(move || this.write(folded, &written)).await? else {
                return Ok(());
            };
            if !state.ask(move |state| state.advance(&slice, root)).await? {
                return Ok(());
            }
        }
    }

    /// Waits for a write that is under way, and allows no other. Folds that are open can still read.
    pub(super) fn close(&self) {
        *lock(&self.is_closed) = true;
    }
}

/// Says whether the fold had room for all. If not, it must not be saved as having them.
fn restore(folded: &mut Folded, run: &[Row]) -> bool {
    folded.log.restore_all(run.iter().map(|(_, event)| event.clone())).dropped.is_empty()
}
