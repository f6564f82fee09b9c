//! Keeps a second copy of work for as long as the state database has it only in its write-ahead log.
//!
//! SQLite takes a damaged frame for the end of its log, and drops all that follows in silence. Only work cannot be fetched again.
//! Emptying the log takes three syncs and this copy one, and most work is done within a round trip.
//!
//! Each commit that touches work has a number, which the database stores with it. So a stale copy brings nothing back.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;

use folkmoot_protocol::codec::{Codec, Reader};

use super::StateDatabase;
use super::database::beside;
use super::files::{read_file, replace_tail};
use super::format::empty_log_soon;
use super::state_database::{Changes, WorkCommit};
use crate::host::lane::Instant;
use crate::{Error, Result};

#[derive(Debug)]
pub(super) struct LoggedWork {
    /// The records of work that only the log holds, each with the time of its first commit.
    records: BTreeMap<Vec<u8>, Instant>,
    /// The file of the second copy, which is a run of sealed [`WorkCommit`]s, and the bytes of those that are sound.
    path: PathBuf,
    length: usize,
    last_number: u64,
    /// The database has no card yet. The log alone may have even its tables.
    is_new: bool,
}

impl LoggedWork {
    /// Commits again whatever work the database has lost.
    pub fn recover(state: &StateDatabase) -> Result<Self> {
        let path = beside(&state.database.location.path, "work");
        let bytes = match read_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.map_err(Error::at(&path))?,
        };
        let last_number = state.last_work_commit()?;
        let is_new = matches!(state.card(), Ok(None));
        let mut this = Self { records: BTreeMap::new(), path, length: 0, last_number, is_new };
        let (mut input, mut lost) = (Reader::new(&bytes), Changes::default());
        // What a crash has torn was never reported as queued.
        while let Ok(sealed) = input.read::<Box<[u8]>>()
            && let Ok(commit) = state.unseal::<WorkCommit>(&sealed)
        {
            this.length = bytes.len() - input.rest().len();
            this.follow(&commit);
            if commit.number > this.last_number {
                this.last_number = commit.number;
                lost.append(commit.into());
            }
        }
        if this.last_number > last_number {
            tracing::warn!("the state's log was damaged, and its queued work has been restored");
            lost.work_number = Some(this.last_number);
            state.commit(&lost)?;
        }
        Ok(this)
    }

    /// Commits changes, under the next number if they touch work. [`Self::copy`] must follow.
    pub fn commit(&self, state: &StateDatabase, changes: &mut Changes) -> Result<()> {
        changes.work_number = changes.has_work().then_some(self.last_number.saturating_add(1));
        state.commit(changes)
    }

    /// The copy is synced if someone `is_told` that the work is queued.
    pub fn copy(&mut self, state: &StateDatabase, committed: &Changes, is_told: bool) {
        let Some(work) = committed.work() else { return };
        self.last_number = work.number;
        self.follow(&work);
        // A recovery key must be in no second place.
        if work.has_recovery_secret() || !self.append(state, &work, is_told) {
            self.empty_log(state);
        }
    }

    /// Takes a new community out of the log, since no work can be restored to a database that lacks its card.
    pub fn secure_card(&mut self, state: &StateDatabase, committed: &Changes) {
        if committed.card.is_some() && std::mem::take(&mut self.is_new) {
            self.empty_log(state);
        }
    }

    fn follow(&mut self, commit: &WorkCommit) {
        for (key, value) in &commit.records {
            match value {
                Some(_) => _ = self.records.entry(key.clone()).or_insert_with(Instant::now),
                None => _ = self.records.remove(key),
            }
        }
    }

    /// Says whether it could.
    fn append(&mut self, state: &StateDatabase, work: &WorkCommit, sync: bool) -> bool {
        match self.records.is_empty() {
            true => self.length == 0 || self.write(0, &[], sync),
            false => self.write(self.length, &state.seal(work).into_boxed_slice().to_bytes(), sync),
        }
    }

    fn write(&mut self, from: usize, bytes: &[u8], sync: bool) -> bool {
        let written = replace_tail(&self.path, from, bytes, sync);
        match &written {
            Ok(()) => self.length = from + bytes.len(),
            Err(error) => tracing::debug!("cannot write {}: {error}", self.path.display()),
        }
        written.is_ok()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Empties the log and the copy if some work has been there for so long.
    pub fn move_out(&mut self, state: &StateDatabase, after: Duration) {
        if self.records.values().any(|since| since.elapsed() >= after) {
            self.empty_log(state);
        }
    }

    fn empty_log(&mut self, state: &StateDatabase) {
        if let Err(error) = empty_log_soon(&state.database) {
            tracing::debug!("work stays in the log for now: {error}");
            return self.records.values_mut().for_each(|since| *since = Instant::now());
        }
        self.records.clear();
        if self.length > 0 {
            self.write(0, &[], false);
        }
    }
}
