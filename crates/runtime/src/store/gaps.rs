//! What `messages.db` may lack of each channel. It changes in the transaction that stores the messages, or in a later one.

use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Gap, GapChange, Gaps};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::ChannelId;
use rusqlite::params;

use super::Archive;
use super::archive::time;
use crate::Result;

/// Earlier versions closed gaps that nothing had filled, so everything is fetched once more when it is wanted.
pub(super) const DISTRUST: &str =
    "INSERT INTO gaps SELECT DISTINCT channel, 0, NULL, x'00' FROM gaps;
    UPDATE marks SET followed_from_ms = NULL, amended_from = NULL, amended_until = NULL";

/// What earlier versions knew of edits and deletions took no account of lost relays, so it is not carried over.
pub(super) const STREAMS: &str = "ALTER TABLE gaps ADD COLUMN stream INTEGER NOT NULL DEFAULT 0";

/// What a channel's gaps are gaps in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stream {
    /// Messages of every kind.
    All = 0,
    /// Edits and deletions, which can be fetched alone. One is missing only where both streams have a gap.
    Amendments = 1,
}

impl Archive {
    /// What has been neither fetched nor followed. That always includes the future, so a channel without rows lacks everything.
    pub fn gaps(&self, channel: ChannelId, stream: Stream) -> Result<Gaps> {
        let sql = "SELECT from_s, until_s, cause FROM gaps WHERE (channel, stream) = (?, ?)";
        let mut statement = self.database.prepare_cached(sql)?;
        let gaps = statement.query_and_then(params![channel.0, stream as u8], |row| {
            let until = row.get::<_, Option<u64>>(1)?.unwrap_or(u64::MAX);
            let cause = Cause::from_bytes(&row.get::<_, Vec<u8>>(2)?)?;
            Ok(Gap { from: row.get(0)?, until, cause })
        });
        let gaps = gaps?.collect::<Result<Gaps>>()?;
        Ok(if gaps.is_empty() { Gaps::unfetched() } else { gaps })
    }

    pub(super) fn change_gaps(&self, channel: ChannelId, change: &GapChange) -> Result<()> {
        if let GapChange::Opened(_) = change {
            self.change_amendment_gaps(channel, change)?;
        }
        self.edit_gaps(channel, Stream::All, |gaps| gaps.apply(change))
    }

    pub(super) fn change_amendment_gaps(
        &self,
        channel: ChannelId,
        change: &GapChange,
    ) -> Result<()> {
        self.edit_gaps(channel, Stream::Amendments, |gaps| gaps.apply(change))
    }

    pub(super) fn note_received(
        &self,
        channel: ChannelId,
        seconds: &RangeInclusive<u64>,
    ) -> Result<()> {
        self.edit_gaps(channel, Stream::All, |gaps| gaps.receive(seconds))
    }

    fn edit_gaps(
        &self,
        channel: ChannelId,
        stream: Stream,
        edit: impl FnOnce(&mut Gaps),
    ) -> Result<()> {
        let before = self.gaps(channel, stream)?;
        let mut gaps = before.clone();
        edit(&mut gaps);
        if gaps == before {
            return Ok(());
        }
        self.run(
            "DELETE FROM gaps WHERE (channel, stream) = (?, ?)",
            params![channel.0, stream as u8],
        )?;
        for Gap { from, until, cause } in gaps {
            let values = params![
                channel.0,
                time(from),
                i64::try_from(until).ok(),
                cause.to_bytes(),
                stream as u8
            ];
            self.run("INSERT INTO gaps VALUES (?, ?, ?, ?, ?)", values)?;
        }
        Ok(())
    }
}
