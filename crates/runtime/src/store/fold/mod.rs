//! `fold.db`: the fold and the keyring in [pages](folkmoot_protocol::paged), so that a start reads only what it needs.
//!
//! It is a cache of what `state.db` holds. That database names the root, and forgets it when a row that it covers is deleted.
//! The pages are made from the stored rows, never from the client's own fold, which also has events that are not to be kept.

mod backlog;
mod file;
mod keeping_up;
mod order;
mod reader;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use folkmoot_client::{Saved, Write, epoch_record};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::{CommunityId, Scope};
use folkmoot_protocol::paged::Folded;
use tokio::sync::Notify;

pub(super) use self::backlog::TABLES;
use self::backlog::{Root, Row, Slice};
use self::file::PageFile;
pub(crate) use self::keeping_up::until_caught_up;
#[cfg(test)]
pub(super) use self::reader::READ;
pub(crate) use self::reader::let_go;
use super::state_database::StateLocation;
use super::{StateDatabase, StateWriter};
use crate::failure::Failure;
use crate::limits::FOLD_LOOK;
use crate::{Error, Result, lock};

/// What readers share with the cache. It holds no fold, since a fold holds its reader.
#[derive(Debug)]
struct Shared {
    community: CommunityId,
    file: PageFile,
    state: StateLocation,
    /// There may be something to save.
    is_due: Notify,
    /// Whether a start would find pages. If not, saving does not wait.
    has_root: AtomicBool,
    failure: Failure,
}

#[derive(Debug)]
pub(crate) struct FoldCache {
    shared: Arc<Shared>,
    /// Counts the events and keys that have been stored.
    written: AtomicUsize,
    /// What the start has folded and the pages lack. It is locked while that is saved.
    unsaved: Mutex<Option<(Folded, Slice)>>,
    /// It is locked while the file is written.
    is_closed: Mutex<bool>,
}

impl FoldCache {
    pub(super) fn new(folder: &Path, state: &StateDatabase) -> Arc<Self> {
        let state = state.whereabouts();
        let key = state.key.derive("folkmoot/1/fold-pages", &[]);
        #[cfg(feature = "lab")]
        let key = super::lab::FOLD_KEY.get().cloned().unwrap_or(key);
        let file = PageFile::new(folder, key);
        let shared = Shared {
            community: state.community,
            failure: Failure::of(state.community),
            file,
            state,
            is_due: Notify::new(),
            has_root: AtomicBool::new(false),
        };
        Arc::new(Self {
            shared: Arc::new(shared),
            written: AtomicUsize::new(0),
            unsaved: Mutex::new(None),
            is_closed: Mutex::new(false),
        })
    }

    /// The community's. It is kept here since a page can be needed, and be unreadable, on any thread.
    pub(crate) fn failure(&self) -> Failure {
        self.shared.failure.clone()
    }

    /// The log, and the records that a start needs. What it has to fold is saved later, at the latest by [`Self::close`].
    pub(super) fn load(&self, state: &StateDatabase) -> Result<Saved> {
        let (root, folded) = self.open(state.root()?);
        let backlog = state.backlog(root, usize::MAX)?;
        let Some(slice) = backlog.slice() else { return Ok(backlog.into_saved(folded)) };
        let mut later = folded.clone();
        if !slice.runs().all(|run| restore(&mut later, run)) {
            if !state.put_parents_first().inspect_err(warn_unsaved).unwrap_or(false) {
                return Ok(backlog.into_saved(folded));
            }
            drop((backlog, slice, later));
            return self.load(state);
        }
        let later = with_epochs(later, &slice);
        let saved = backlog.after(&slice).into_saved(later.clone());
        *lock(&self.unsaved) = Some((later, slice));
        Ok(saved)
    }

    /// The fold under a root. If that cannot be read, an empty one and no root.
    fn open(&self, root: Option<Root>) -> (Option<Root>, Folded) {
        let unreadable =
            |error: &Error| tracing::warn!("the saved fold will be made again: {error}");
        let folded =
            root.and_then(|root| reader::open(&self.shared, root).inspect_err(unreadable).ok());
        self.shared.has_root.store(folded.is_some(), Relaxed);
        (
            root.filter(|_| folded.is_some()),
            folded.unwrap_or_else(|| Folded::new(self.shared.community)),
        )
    }

    /// Saves what the start has folded, unless that is done. Says how many events that was.
    fn save_start(&self, state: &StateWriter) -> usize {
        let mut unsaved = lock(&self.unsaved);
        let Some((folded, slice)) = unsaved.take() else { return 0 };
        let events = slice.len();
        match self.write(&folded, &slice) {
            Ok(Some(root)) => {
                state.run(move |state| _ = state.advance(&slice, root).inspect_err(warn_unsaved))
            }
            Ok(None) => {}
            Err(error) => warn_unsaved(&error),
        }
        events
    }

    /// Takes a fold that has all of the slice, and writes its new pages. Nothing if the store has been closed.
    fn write(&self, folded: &Folded, slice: &Slice) -> Result<Option<Root>> {
        let is_closed = lock(&self.is_closed);
        if *is_closed {
            return Ok(None);
        }
        if slice.root.is_none() {
            let_go(self.shared.file.folder());
            self.shared.file.remove()?;
        }
        // The state database names the old root until it is told of the new one.
        let in_use = Vec::from_iter(reader::roots_in_use().chain(slice.root.map(|root| root.name)));
        let written = self.shared.file.write(folded, &in_use);
        if written.as_ref().is_err_and(Error::is_corruption) {
            self.shared.state.open()?.forget_root()?;
        }
        written.map(|name| Some(slice.root_named(name)))
    }

    #[cfg(test)]
    pub(super) fn database(&self) -> super::database::Database {
        self.shared.file.open().unwrap()
    }

    pub(super) fn note(&self, write: &Write) {
        let counts = match write {
            Write::Put { key, value } => epoch_record(key, value).is_some(),
            write => matches!(write, Write::Control(_)),
        };
        if counts && (self.written.fetch_add(1, Relaxed) + 1).is_multiple_of(FOLD_LOOK) {
            self.shared.is_due.notify_one();
        }
    }

    /// Saves what the start has folded, waits for a write that is under way, and allows no other. Folds that are open can still read.
    pub(super) fn close(&self, state: &StateWriter) {
        self.save_start(state);
        *lock(&self.is_closed) = true;
    }
}

fn warn_unsaved(error: &Error) {
    tracing::warn!("cannot save the fold, so the next start will be slower: {error}");
}

/// Takes a fold that has the slice's events.
fn with_epochs(Folded { log, keyring }: Folded, slice: &Slice) -> Folded {
    let mut keyring = keyring.resume(slice.epochs.iter().cloned(), &followed_by(&log, &slice.tail));
    let is_opened =
        |&scope: &Scope| log.epoch(scope).is_some_and(|it| keyring.text_key(it).is_some());
    let scopes = Vec::from_iter(log.private_channels().map(Scope::Channel).filter(is_opened));
    keyring.survey(&log, &scopes);
    Folded { log, keyring }
}

fn followed_by(log: &Authority, rows: &[Row]) -> Authority {
    let mut log = log.clone();
    log.restore_all(rows.iter().map(|(_, event)| event.clone()));
    log
}

/// Says whether the fold had room for all. If not, it must not be saved as having them.
fn restore(folded: &mut Folded, run: &[Row]) -> bool {
    folded.log.restore_all(run.iter().map(|(_, event)| event.clone())).dropped.is_empty()
}
