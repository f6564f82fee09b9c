//! What `messages.db` may lack of each channel. It changes in the transaction that stores the messages, or in a later one.

use folkmoot_client::{Cause, Gap, GapChange, Gaps, RESUME_SLACK_S};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::ChannelId;
use rusqlite::{OptionalExtension, params};

use super::archive::time;
use super::{Archive, Span};
use crate::Result;

impl Archive {
    /// What fetching has left. That always includes the future, so a channel without rows has never been fetched.
    fn unfilled(&self, channel: ChannelId) -> Result<Gaps> {
        let sql = "SELECT from_s, until_s, cause FROM gaps WHERE channel = ?";
        let mut statement = self.database.prepare_cached(sql)?;
        let gaps = statement.query_and_then([channel.0], |row| {
            let until = row.get::<_, Option<u64>>(1)?.unwrap_or(u64::MAX);
            let cause = Cause::from_bytes(&row.get::<_, Vec<u8>>(2)?)?;
            Ok(Gap { from: row.get(0)?, until, cause })
        });
        let gaps = gaps?.collect::<Result<Gaps>>()?;
        Ok(if gaps.is_empty() { Gaps::unfetched() } else { gaps })
    }

    pub(super) fn change_gaps(&self, channel: ChannelId, change: &GapChange) -> Result<()> {
        let mut gaps = self.unfilled(channel)?;
        gaps.apply(change);
        self.run("DELETE FROM gaps WHERE channel = ?", [channel.0])?;
        for Gap { from, until, cause } in gaps {
            let values =
                params![channel.0, time(from), i64::try_from(until).ok(), cause.to_bytes()];
            self.run("INSERT INTO gaps VALUES (?, ?, ?, ?)", values)?;
        }
        Ok(())
    }

    /// What has been neither fetched nor followed. A channel that `is_live` goes on being received from its stored mark.
    pub fn gaps(&self, channel: ChannelId, is_live: bool) -> Result<Gaps> {
        let sql = "SELECT followed_from_ms / 1000, followed_ms / 1000 FROM marks
            WHERE channel = ? AND followed_from_ms NOT NULL";
        // The mark first, since a gap is stored no later than the mark that passes it.
        let (followed, mut gaps) = (self.span(sql, channel)?, self.unfilled(channel)?);
        if let Some(Span { from, until }) = followed {
            let until = if is_live { u64::MAX } else { until };
            let seconds = from.saturating_sub(RESUME_SLACK_S)..=until;
            gaps.close(&seconds, |cause| *cause == Cause::Unfetched);
        }
        Ok(gaps)
    }

    /// When all of a channel's edits and deletions are known to be stored, whatever its gaps.
    pub fn amended(&self, channel: ChannelId) -> Result<Option<Span>> {
        let sql = "SELECT amended_from, amended_until FROM marks WHERE channel = ? AND amended_from NOT NULL";
        self.span(sql, channel)
    }

    fn span(&self, sql: &str, channel: ChannelId) -> Result<Option<Span>> {
        let mut statement = self.database.prepare_cached(sql)?;
        let row = statement.query_row([channel.0], |row| row.try_into()).optional()?;
        Ok(row.map(|(from, until)| Span { from, until }))
    }
}
