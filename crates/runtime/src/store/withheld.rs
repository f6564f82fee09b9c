//! Where messages were dropped or marked because their author was removed or restricted, or may be. Once that is over, a new device may show them.
//!
//! Their verdict needs more than a row could keep. So only their seconds are noted, and those become a gap.

use folkmoot_client::{Arrival, Cause, Gap, GapChange, Hidden, PostMark};
use folkmoot_protocol::ids::{ChannelId, MemberKey, PublicKey};
use folkmoot_protocol::message::Body;
use rusqlite::params;

use super::archive::time;
use super::{Archive, Reader};
use crate::Result;

pub(super) const TABLE: &str = "CREATE TABLE withheld (
    channel BLOB NOT NULL, author BLOB NOT NULL, from_s INTEGER NOT NULL, until_s INTEGER NOT NULL, PRIMARY KEY (channel, author)
) WITHOUT ROWID";

pub(super) fn is_withheld(arrival: &Arrival) -> bool {
    match arrival.hidden {
        Some(Hidden::AuthorRemoved | Hidden::TimedOut | Hidden::StaffOnly) => true,
        // A reaction has no place for a mark.
        Some(Hidden::Unverified) => matches!(arrival.message.content.body, Body::React { .. }),
        _ => arrival.mark == Some(PostMark::RemovalPending),
    }
}

impl Archive {
    pub(super) fn note_withheld(
        &self,
        channel: ChannelId,
        author: MemberKey,
        second: u64,
    ) -> Result<()> {
        let sql = "INSERT INTO withheld VALUES (?1, ?2, ?3, ?3)
            ON CONFLICT DO UPDATE SET from_s = min(from_s, ?3), until_s = max(until_s, ?3) WHERE ?3 NOT BETWEEN from_s AND until_s";
        self.run(sql, params![channel.0, author.0, time(second)]).map(drop)
    }

    pub(super) fn reopen_withheld(&self, channel: ChannelId, author: MemberKey) -> Result<()> {
        let sql = "DELETE FROM withheld WHERE (channel, author) = (?, ?) RETURNING from_s, until_s";
        let mut statement = self.database.prepare_cached(sql)?;
        let spans = statement.query_map(params![channel.0, author.0], |row| row.try_into())?;
        for (from, until) in spans.collect::<Result<Vec<_>, _>>()? {
            self.change_gaps(
                channel,
                &GapChange::Opened(Gap { from, until, cause: Cause::Skipped }),
            )?;
        }
        Ok(())
    }
}

impl Reader {
    pub fn withheld(&self) -> Result<Vec<(ChannelId, MemberKey)>> {
        self.rows("SELECT channel, author FROM withheld", [], |row| {
            Ok((ChannelId(row.get(0)?), PublicKey(row.get(1)?)))
        })
    }
}
