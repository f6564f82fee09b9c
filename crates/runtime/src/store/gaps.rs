//! What `messages.db` may lack of each channel. It changes in the transaction that stores the messages, or in a later one.

use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Gap, GapChange, Gaps};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::ChannelId;
use rusqlite::{OptionalExtension, params};

use super::archive::time;
use super::{Archive, Span};
use crate::Result;

/// Earlier versions closed gaps that nothing had filled, so everything is fetched once more when it is wanted.
pub(super) const DISTRUST: &str =
    "INSERT INTO gaps SELECT DISTINCT channel, 0, NULL, x'00' FROM gaps;
    UPDATE marks SET followed_from_ms = NULL, amended_from = NULL, amended_until = NULL";

impl Archive {
    /// What has been neither fetched nor followed. That always includes the future, so a channel without rows lacks everything.
    pub fn gaps(&self, channel: ChannelId) -> Result<Gaps> {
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
        self.edit_gaps(channel, |gaps| gaps.apply(change))
    }

    pub(super) fn note_received(
        &self,
        channel: ChannelId,
        seconds: &RangeInclusive<u64>,
    ) -> Result<()> {
        self.edit_gaps(channel, |gaps| gaps.receive(seconds))
    }

    fn edit_gaps(&self, channel: ChannelId, edit: impl FnOnce(&mut Gaps)) -> Result<()> {
        let before = self.gaps(channel)?;
        let mut gaps = before.clone();
        edit(&mut gaps);
        if gaps == before {
            return Ok(());
        }
        self.run("DELETE FROM gaps WHERE channel = ?", [channel.0])?;
        for Gap { from, until, cause } in gaps {
            let values =
                params![channel.0, time(from), i64::try_from(until).ok(), cause.to_bytes()];
            self.run("INSERT INTO gaps VALUES (?, ?, ?, ?)", values)?;
        }
        Ok(())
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
