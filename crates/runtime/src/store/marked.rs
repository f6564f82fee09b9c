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
const STORED: [PostMark; 3] =
    [PostMark::OverSlowMode, PostMark::RemovalPending, PostMark::Unsynced];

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
        let sql = "UPDATE posts SET mark = ?2 WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND mark NOT IN (?2, ?3)";
        // Slow mode's mark casts no doubt on whether its author could post at the time.
        let slow = STORED.iter().position(|&each| each == PostMark::OverSlowMode);
        self.run(sql, params![arrival.message.id.0, SILENCED, slow])
    }

    /// Lifts a stored post's mark if this copy has none, and says whether it did.
    ///
    /// The post takes the next serial, since it is news to whoever is given only unmarked ones.
    pub(super) fn lift_mark(&self, arrival: &Arrival) -> Result<bool> {
        if let Some(mark) = encode(arrival) {
            // What silenced it has turned out void, and another doubt is left.
            let sql = "UPDATE posts SET mark = ?2 WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND mark = ?3";
            return self.run(sql, params![arrival.message.id.0, mark, SILENCED]).map(|_| false);
        }
        let sql = "SELECT serial, deleted FROM posts WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND mark NOT NULL";
        let mut find = self.database.prepare_cached(sql)?;
        let found = find.query_row([arrival.message.id.0], |row| <(u64, bool)>::try_from(row));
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
