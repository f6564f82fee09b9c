//! Keeps work that waits out of the state database's write-ahead log.
//!
//! SQLite takes a damaged frame for the end of its log, and drops all that follows in silence. Only work cannot be fetched again.
//! Emptying the log takes three syncs, so in a burst it is not done for each piece. Most of those are done within a round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use super::StateDatabase;
use super::format::empty_log_soon;
use super::state_database::Changes;
use crate::host::lane::Instant;

#[derive(Debug, Default)]
pub(super) struct LoggedWork {
    /// The records of work that only the log holds, each with the time of its first commit.
    records: BTreeMap<Vec<u8>, Instant>,
    last_try: Option<Instant>,
}

impl LoggedWork {
    pub fn note(&mut self, committed: &Changes) {
        for (key, is_left) in committed.work() {
            match is_left {
                true => _ = self.records.entry(key.into()).or_insert_with(Instant::now),
                false => _ = self.records.remove(key),
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn has_rested(&self, rest: Duration) -> bool {
        self.last_try.is_none_or(|at| at.elapsed() >= rest)
    }

    /// Empties the log if some work has been there for so long.
    pub fn move_out(&mut self, state: &StateDatabase, after: Duration) {
        if self.records.values().any(|since| since.elapsed() >= after) {
            match empty_log_soon(&state.database) {
                Ok(()) => self.records.clear(),
                Err(error) => {
                    tracing::debug!("work stays in the log for now: {error}");
                    self.records.values_mut().for_each(|since| *since = Instant::now());
                }
            }
            self.last_try = Some(Instant::now());
        }
    }
}
