//! Copies the archive's write-ahead log into the database on a thread of its own, and empties it after text has been erased.

use std::sync::{Arc, Mutex};

use super::Archive;
use super::database::Location;
use super::format::empty_log_soon;
use crate::host::lane::{self, Instant, Lane};
use crate::limits::{
    CHECKPOINT_ROUNDS, ERASURE_LOOK, LOG_EMPTYING_GAP, LOG_EMPTYING_REST, PAGES_PER_CHECKPOINT,
};
use crate::{Result, lock};

pub(super) struct Checkpoints {
    /// Its log has had the member's own messages, while they waited to be saved.
    state: Location,
    has_committed: bool,
    /// Whether the logs may hold erased text.
    may_hold_text: bool,
    next_look: Instant,
    /// The logs are not emptied again before this.
    rested: Arc<Mutex<Instant>>,
    running: Option<Lane>,
}

impl Checkpoints {
    pub fn new(state: Location) -> Self {
        let now = Instant::now();
        let rested = Arc::new(Mutex::new(now));
        Self {
            state,
            has_committed: false,
            may_hold_text: true,
            next_look: now,
            rested,
            running: None,
        }
    }

    pub fn count_commit(&mut self) {
        self.has_committed = true;
    }

    /// Whether it needs no call until the archive is written to.
    pub fn is_at_rest(&self) -> bool {
        !self.may_hold_text && self.running.is_none()
    }

    /// If this `is_last`, it returns once erased text has left the logs.
    pub async fn keep_up(&mut self, archive: &Archive, is_last: bool) -> Result<()> {
        if let Some(lane) = self.running.take_if(|lane| is_last || lane.is_finished())
            && let Err(error) = lane.join().await
        {
            tracing::debug!("a checkpoint has failed: {error}");
        }
        let (now, mut unlogged) = (Instant::now(), 0);
        self.may_hold_text |= archive.has_erased.get();
        if self.running.is_some() {
            return Ok(());
        }
        let is_rested = now >= *lock(&self.rested);
        let is_due = || archive.has_erased.take() || now >= self.next_look;
        if is_last || self.may_hold_text && is_rested && is_due() {
            let mut count = archive.database.prepare_cached("SELECT unlogged FROM erasure")?;
            unlogged = count.query_row([], |row| row.get(0))?;
            (self.next_look, self.may_hold_text) = (now + ERASURE_LOOK, unlogged > 0);
        }
        let may_have_grown = !is_last && std::mem::take(&mut self.has_committed);
        if unlogged == 0 && !(may_have_grown && uncopied_pages(archive)? >= PAGES_PER_CHECKPOINT) {
            return Ok(());
        }
        let (archive, state) = (archive.database.location.clone(), self.state.clone());
        let rested = self.rested.clone();
        let work = move || async move { checkpoint(archive, state, unlogged, &rested) };
        if is_last {
            return work().await;
        }
        self.running = Some(lane::spawn("checkpoint", work));
        Ok(())
    }
}

/// One commit can write any number. If they reach SQLite's own limit, the archive's writer has to copy them all itself.
fn uncopied_pages(archive: &Archive) -> Result<i64> {
    let read =
        |row: &rusqlite::Row<'_>| Ok(row.get::<_, i64>(1)?.saturating_sub(row.get::<_, i64>(2)?));
    Ok(archive.database.query_row("PRAGMA wal_checkpoint(NOOP)", [], read)?)
}

/// The copying syncs, but blocks no writer.
///
/// The log starts again at its beginning only once all of it has been copied. A file that grows costs more to write.
fn checkpoint(
    archive: Location,
    state: Location,
    unlogged: u64,
    rested: &Mutex<Instant>,
) -> Result<()> {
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
    let began = Instant::now();
    let emptied = empty_log_soon(&database).and_then(|()| empty_log_soon(&state));
    *lock(rested) = Instant::now() + LOG_EMPTYING_GAP.min(began.elapsed() * LOG_EMPTYING_REST);
    emptied?;
    // If more has been erased meanwhile, all of it is done again.
    database.execute("UPDATE erasure SET unlogged = 0 WHERE unlogged = ?", [unlogged])?;
    Ok(())
}
