//! Copies the archive's write-ahead log into the database on a thread of its own, and empties it after text has been erased.

use super::Archive;
use super::database::Location;
use super::format::empty_log;
use crate::Result;
use crate::host::lane::{self, Instant, Lane};
use crate::limits::{
    CHECKPOINT_ROUNDS, COMMITS_PER_CHECKPOINT, ERASURE_LOOK, LOCK_PATIENCE, LOG_EMPTYING_GAP,
    LOG_EMPTYING_PATIENCE,
};

pub(super) struct Checkpoints {
    /// Its log has had the member's own messages, while they waited to be saved.
    state: Location,
    commits: u32,
    next_look: Instant,
    running: Option<Lane>,
}

impl Checkpoints {
    pub fn new(state: Location) -> Self {
        Self { state, commits: 0, next_look: Instant::now(), running: None }
    }

    pub fn count_commit(&mut self) {
        self.commits += 1;
    }

    /// If this `is_last`, it returns once erased text has left the logs.
    pub async fn keep_up(&mut self, archive: &Archive, is_last: bool) -> Result<()> {
        if let Some(lane) = self.running.take_if(|lane| is_last || lane.is_finished())
            && let Err(error) = lane.join().await
        {
            tracing::debug!("a checkpoint has failed: {error}");
        }
        let (now, mut unlogged) = (Instant::now(), 0);
        if self.running.is_some() {
            return Ok(());
        } else if is_last || now >= self.next_look {
            let mut count = archive.database.prepare_cached("SELECT unlogged FROM erasure")?;
            unlogged = count.query_row([], |row| row.get(0))?;
            self.next_look = now + if unlogged > 0 { LOG_EMPTYING_GAP } else { ERASURE_LOOK };
        }
        if unlogged == 0 && (is_last || self.commits < COMMITS_PER_CHECKPOINT) {
            return Ok(());
        }
        let (archive, state) = (archive.database.location.clone(), self.state.clone());
        let work = move || async move { checkpoint(archive, state, unlogged) };
        if is_last {
            return work().await;
        }
        (self.running, self.commits) = (Some(lane::spawn("checkpoint", work)), 0);
        Ok(())
    }
}

/// The copying syncs, but blocks no writer.
///
/// The log starts again at its beginning only once all of it has been copied. A file that grows costs more to write.
fn checkpoint(archive: Location, state: Location, unlogged: u64) -> Result<()> {
    let (database, mut before) = (archive.open()?, None);
    for _ in 0..CHECKPOINT_ROUNDS {
        let copied: i64 =
            database.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.get(2))?;
        if before.replace(copied) >= Some(copied) {
            break;
        }
    }
    if unlogged == 0 {
        return Ok(());
    }
    let state = state.open()?;
    for database in [&database, &state] {
        database.busy_timeout(LOG_EMPTYING_PATIENCE)?;
        empty_log(database)?;
        database.busy_timeout(LOCK_PATIENCE)?;
    }
    // If more has been erased meanwhile, all of it is done again.
    database.execute("UPDATE erasure SET unlogged = 0 WHERE unlogged = ?", [unlogged])?;
    Ok(())
}
