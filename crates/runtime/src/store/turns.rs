//! Slow mode in the archive: of an author's posts in one interval, only the earliest stays.
//!
//! The client cannot see to that alone. History comes newest first, and the other post may have come in another run.

use folkmoot_client::Arrival;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_session::timeline::{Cursor, Post};
use rusqlite::{OptionalExtension, params};

use super::archive::time;
use super::{Archive, Reader};
use crate::Result;

pub(super) const UPGRADE: &str = "
    CREATE TABLE turns (
        channel BLOB NOT NULL, author BLOB NOT NULL, turn INTEGER NOT NULL, sent_ms INTEGER NOT NULL, id BLOB NOT NULL,
        PRIMARY KEY (channel, author, turn)
    ) WITHOUT ROWID";

/// The `deleted` of a post that has lost its turn after it was announced. It is shown nowhere, and keeps its serial, so that
/// it is not announced again if its author sends it in a later turn.
pub(super) const DISPLACED: u8 = 2;

pub(super) enum Claim {
    /// With the later post that had the turn, if one did.
    Granted {
        loser: Option<MessageId>,
    },
    Refused,
}

impl Reader {
    pub(super) fn claim_turn(&self, Arrival { message, turn, .. }: &Arrival) -> Result<Claim> {
        let Some(turn) = turn.map(time) else { return Ok(Claim::Granted { loser: None }) };
        let (database, content) = (&self.archive.database, &message.content);
        let (channel, author, this) =
            (content.channel.0, content.author.0, (time(message.sent_ms), message.id.0));
        let holder = database
            .prepare_cached(
                "SELECT sent_ms, id FROM turns WHERE (channel, author, turn) = (?, ?, ?)",
            )?
            .query_row(params![channel, author, turn], |row| row.try_into())
            .optional()?;
        if holder.is_none_or(|holder| this < holder) {
            let values = params![channel, author, turn, this.0, this.1];
            database
                .prepare_cached("REPLACE INTO turns VALUES (?, ?, ?, ?, ?)")?
                .execute(values)?;
        }
        Ok(match holder.filter(|&(_, id)| id != this.1) {
            Some(other) if other < this => Claim::Refused,
            other => Claim::Granted { loser: other.map(|(_, id)| MessageId(id)) },
        })
    }

    /// The Unix second at which the earliest interval begins that one of these posts has the turn of.
    pub fn earliest_turn(
        &self,
        channel: ChannelId,
        posts: &[(MemberKey, Cursor)],
    ) -> Result<Option<u64>> {
        let sql = "SELECT turn FROM (
            SELECT turn, id FROM turns WHERE (channel, author) = (?, ?) AND turn <= ? ORDER BY turn DESC LIMIT 1
        ) WHERE id = ?";
        let mut turns = Vec::new();
        for (author, post) in posts {
            let values = params![channel.0, author.0, post.second(), post.id.0];
            turns.extend(self.rows::<u64>(sql, values, |row| row.get(0))?);
        }
        Ok(turns.into_iter().min())
    }

    /// Removes a post that has lost its turn, and gives it as deleted if it was shown. One that has a later turn too stays.
    /// `announced` is the serial of the last post that has been.
    pub(super) fn displace(&self, id: MessageId, announced: u64) -> Result<Option<Post>> {
        let (archive, shown) = (&self.archive, self.post(id)?);
        let hide = "UPDATE posts SET deleted = ?2, text = '' WHERE substr(id, 17) = substr(?1, 17) AND id = ?1
            AND NOT EXISTS (SELECT 1 FROM turns AS t WHERE (t.channel, t.author, t.id) = (posts.channel, posts.author, ?1))";
        let is_hidden = archive.run(hide, params![id.0, DISPLACED])?;
        // The last serial is spared, or the next post would be given it again.
        let forget =
            "DELETE FROM posts WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND deleted = ?2
            AND serial > ?3 AND serial < (SELECT max(serial) FROM posts)";
        archive.run(forget, params![id.0, DISPLACED, announced])?;
        let (text, reactions, files) = Default::default();
        Ok(shown.filter(|_| is_hidden).map(|post| Post {
            deleted: true,
            text,
            reactions,
            files,
            ..post
        }))
    }
}

impl Archive {
    /// Brings a displaced post back, at the date of this copy. Says whether it was one.
    pub(super) fn reinstate(&self, Arrival { message, at_ms, .. }: &Arrival) -> Result<bool> {
        let Some(text) = message.content.body.post().map(|post| post.text) else {
            return Ok(false);
        };
        let sql = "UPDATE posts SET deleted = 0, text = ?3, at_ms = ?4
            WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND deleted = ?2";
        let is_back = self.run(sql, params![message.id.0, DISPLACED, text, time(*at_ms)])?;
        if is_back {
            self.settle(message.id)?;
        }
        Ok(is_back)
    }
}
