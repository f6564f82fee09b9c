//! Marked posts. One keeps its mark until a copy comes without any, and is then stored anew. If that copy is hidden, so is the post.

use folkmoot_client::{Arrival, Hidden};
use folkmoot_session::api::PostMark;
use rusqlite::{OptionalExtension, params};

use super::Archive;
use crate::Result;

/// In an earlier format, which post had each interval of slow mode. The others were not kept, or were blanked with `deleted = 2`.
pub(super) const TURNS: &str = "
    CREATE TABLE turns (
        channel BLOB NOT NULL, author BLOB NOT NULL, turn INTEGER NOT NULL, sent_ms INTEGER NOT NULL, id BLOB NOT NULL,
        PRIMARY KEY (channel, author, turn)
    ) WITHOUT ROWID";

/// What slow mode hid is fetched again when it is wanted. A channel without gaps lacks everything already.
pub(super) const UPGRADE: &str = "
    ALTER TABLE posts ADD COLUMN mark INTEGER;
    INSERT INTO gaps (channel, from_s, until_s, cause) SELECT channel, min(turn), NULL, x'00' FROM turns
        WHERE channel IN (SELECT channel FROM gaps WHERE stream = 0) GROUP BY channel;
    DELETE FROM posts WHERE deleted = 2 AND channel IN (SELECT channel FROM turns);
    DROP TABLE turns;
    UPDATE indexed SET serial = min(serial, (SELECT ifnull(max(serial), 0) FROM posts))";

/// The column holds a place in this list, so add only at its end.
const STORED: [PostMark; 8] = {
    use PostMark::*;
    [
        OverSlowMode,
        RemovalPending,
        Unsynced,
        BlockedWord,
        BlockedDomain,
        TooManyMentions,
        Repeated,
        NewcomersLink,
    ]
};

/// The places of the filters' marks there. No later copy lifts one, or each fetch would let more of a flood notify.
const FILTERS: [usize; 2] = [3, 7];

/// An edit that is filtered marks its post for as long as it is the one that is shown.
pub(super) const OF_EDITS: &str = "ALTER TABLE amendments ADD COLUMN mark INTEGER";

/// In the column, for a marked post whose author has turned out to be silenced. No reading has it. The row stays, so that
/// its serial is not given again.
pub(super) const SILENCED: usize = 255;

pub(super) fn encode(arrival: &Arrival) -> Option<usize> {
    let mark = PostMark::from(arrival.mark?);
    STORED.iter().position(|&each| each == mark)
}

pub(super) fn decode(column: Option<usize>) -> Option<PostMark> {
    STORED.get(column?).copied()
}

impl Archive {
    /// Hides a stored post that was in doubt, if this copy says that its author could not post. Says whether it did.
    pub(super) fn silence(&self, arrival: &Arrival) -> Result<bool> {
        let (Some(Hidden::AuthorRemoved | Hidden::TimedOut | Hidden::StaffOnly), true) =
            (arrival.hidden, arrival.message.content.body.is_post())
        else {
            return Ok(false);
        };
        let sql = "UPDATE posts SET mark = ?2 WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND mark NOT IN (?2, ?3)
            AND mark NOT BETWEEN ?4 AND ?5";
        // Slow mode's mark, like a filter's, casts no doubt on whether its author could post at the time.
        let slow = STORED.iter().position(|&each| each == PostMark::OverSlowMode);
        self.run(sql, params![arrival.message.id.0, SILENCED, slow, FILTERS[0], FILTERS[1]])
    }

    /// Lifts a stored post's mark if this copy has none, and says whether it did.
    ///
    /// The post takes the next serial, since it is news to whoever is given only unmarked ones.
    pub(super) fn lift_mark(&self, arrival: &Arrival) -> Result<bool> {
        if let Some(mark) = encode(arrival) {
            // What silenced it has turned out void, and another doubt is left. Or a doubt has ended, and a filter is left.
            let sql = "UPDATE posts SET mark = ?2 WHERE substr(id, 17) = substr(?1, 17) AND id = ?1
                AND (mark = ?3 OR mark < ?4 AND ?2 >= ?4)";
            return self
                .run(sql, params![arrival.message.id.0, mark, SILENCED, FILTERS[0]])
                .map(|_| false);
        }
        let sql = "SELECT serial, deleted FROM posts WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND mark NOT BETWEEN ?2 AND ?3";
        let mut find = self.database.prepare_cached(sql)?;
        let found = find.query_row(params![arrival.message.id.0, FILTERS[0], FILTERS[1]], |row| {
            <(u64, bool)>::try_from(row)
        });
        let Some((serial, is_deleted)) = found.optional()? else { return Ok(false) };
        // Deleting it takes it out of the search index, which has it by its serial.
        self.run("UPDATE posts SET deleted = 1 WHERE serial = ?", [serial])?;
        self.run(
            "UPDATE posts SET serial = (SELECT max(serial) + 1 FROM posts) WHERE serial = ?",
            [serial],
        )?;
        let lift = "UPDATE posts SET deleted = ?1, mark = NULL, unverified = unverified OR ?2,
            mentions_me = ?3 AND NOT (?1 OR ?2 OR unverified) WHERE serial = (SELECT max(serial) FROM posts)";
        self.run(lift, params![is_deleted, arrival.hidden.is_some(), arrival.mentions(self.me)])
    }
}
