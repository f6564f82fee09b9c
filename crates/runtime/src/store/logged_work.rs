//! Keeps work that waits out of the state database's write-ahead log.
//!
//! SQLite takes a damaged frame for the end of its log, and drops all that follows in silence. Only work cannot be fetched again.
//! Most is done within a round trip, and is not worth the syncs that emptying the log takes.

use std::collections::BTreeMap;
use std::time::Duration;

use super::StateDatabase;
use super::format::empty_log_soon;
use super::state_database::Changes;
use crate::host::lane::Instant;

/// The records of work that only the log holds, each with the time of its first commit.
#[derive(Debug, Default)]
pub(super) struct LoggedWork(BTreeMap<Vec<u8>, Instant>);

impl LoggedWork {
    pub fn note(&mut self, committed: &Changes) {
        for (key, is_left) in committed.work() {
            match is_left {
                true => _ = self.0.entry(key.into()).or_insert_with(Instant::now),
                false => _ = self.0.remove(key),
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Empties the log if some work has been there for so long.
    pub fn move_out(&mut self, state: &StateDatabase, after: Duration) {
        if self.0.values().any(|since| since.elapsed() >= after) {
            match empty_log_soon(&state.database) {
                Ok(()) => self.0.clear(),
                Err(error) => {
                    tracing::debug!("work stays in the log for now: {error}");
                    self.0.values_mut().for_each(|since| *since = Instant::now());
                }
            }
        }
    }
}
