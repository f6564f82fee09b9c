//! What the archive does about the rows that it has lost to damage. The relays have the messages, so it opens gaps.

use folkmoot_client::{Cause, Gap, GapChange};
use folkmoot_protocol::ids::ChannelId;
use futures_util::FutureExt;

use super::copy::LOSSES;
use super::{Archive, Reader};
use crate::Result;
use crate::driver::{Clock, SystemClock};

/// A copy has no search index, and the next search builds one. The directory is built again too. A table with one row gets that back if it was lost.
const RESET: &str = "INSERT INTO search (search, rank) VALUES ('secure-delete', 1);
    DELETE FROM directory;
    DELETE FROM indexed; INSERT INTO indexed VALUES (0);
    INSERT OR IGNORE INTO erasure (only) VALUES (0)";

impl Archive {
    /// Call it after each opening.
    pub(super) fn make_up_for_losses(&self) -> Result<()> {
        // Unlike `table_exists`, this sees what another connection has just done.
        let has_losses = || {
            self.database.prepare("SELECT 1 FROM sqlite_schema WHERE name = ?")?.exists([LOSSES])
        };
        if !has_losses()? {
            return Ok(());
        }
        let transaction = self.database.unchecked_transaction()?;
        if !has_losses()? {
            return Ok(());
        }
        transaction.execute_batch(RESET)?;
        // Or the text that those edits have replaced would stay.
        let sql = format!(
            "INSERT OR IGNORE INTO untidy SELECT target, channel, author, 0 FROM amendments
            WHERE kind = 'edit' AND EXISTS (SELECT 1 FROM {LOSSES} WHERE name = 'untidy')"
        );
        self.run(&sql, [])?;
        // A caller may hold the last serial, and would miss whatever was given it again.
        for table in ["posts", "amendments"] {
            let last = format!("(SELECT max(last) FROM {LOSSES} WHERE name = '{table}')");
            let sql = format!(
                "UPDATE {table} SET serial = {last} WHERE serial = (SELECT max(serial) FROM {table}) AND serial < {last}"
            );
            self.run(&sql, [])?;
        }
        // Nothing says whose rows they were. A channel without gaps lacks everything already.
        let sql = format!(
            "SELECT DISTINCT channel FROM gaps WHERE EXISTS (SELECT 1 FROM {LOSSES} WHERE name IN ('posts', 'amendments', 'gaps'))"
        );
        let channels = transaction
            .prepare(&sql)?
            .query_map([], |row| row.get(0).map(ChannelId))?
            .collect::<Result<Vec<_>, _>>()?;
        let sql =
            format!("DELETE FROM gaps WHERE EXISTS (SELECT 1 FROM {LOSSES} WHERE name = 'gaps')");
        self.run(&sql, [])?;
        let until = SystemClock::default().now().unix_ms / 1000;
        for channel in channels {
            // A slow clock must not leave out what was fetched.
            let gaps = self.gaps(channel, super::Stream::All)?;
            let until = gaps.iter().map(|gap| gap.from).fold(until, u64::max);
            let gap = Gap { from: 0, until, cause: Cause::Skipped };
            self.change_gaps(channel, &GapChange::Opened(gap))?;
        }
        transaction.execute_batch(&format!("DROP TABLE {LOSSES}"))?;
        Ok(transaction.commit()?)
    }

    /// As [`super::database::Database::is_ready`].
    pub(crate) fn is_ready(&mut self) -> Result<bool> {
        let is_ready = self.database.is_ready()?;
        if is_ready && self.has_been_reopened() {
            self.make_up_for_losses()?;
            self.checked_reopenings = self.database.reopenings();
        }
        Ok(is_ready)
    }

    fn has_been_reopened(&self) -> bool {
        self.checked_reopenings != self.database.reopenings()
    }

    /// The same, for a lane to wait for.
    pub(super) async fn ready(&mut self) -> Result<()> {
        self.database.ready().await?;
        self.is_ready().map(drop)
    }
}

/// How a query has ended.
pub(crate) enum Attempt<T> {
    Answered(T),
    /// The archive is being rewritten. Ask again soon.
    Closed,
    /// It will be rewritten. Ask again.
    Damaged(crate::Error),
}

impl Reader {
    pub fn attempt<T>(&mut self, query: impl FnOnce(&Self) -> Result<T>) -> Result<Attempt<T>> {
        if !self.archive.is_ready()? {
            return Ok(Attempt::Closed);
        }
        let answer = query(self);
        match (self.archive.database.note_damage(&answer), answer) {
            (true, Err(error)) => Ok(Attempt::Damaged(error)),
            (_, answer) => answer.map(Attempt::Answered),
        }
    }

    /// For the only reader that this process has yet, so that there is nobody to wait for.
    pub(super) fn read_alone<T>(&mut self, query: impl Fn(&Self) -> Result<T>) -> Result<T> {
        match self.attempt(&query)? {
            Attempt::Answered(answer) => return Ok(answer),
            Attempt::Closed | Attempt::Damaged(_) => {}
        }
        self.archive.ready().now_or_never().unwrap_or(Err(crate::Error::Busy))?;
        query(self)
    }

    /// It grows whenever rows may have been lost.
    pub fn reopenings(&self) -> u64 {
        self.archive.checked_reopenings
    }
}
