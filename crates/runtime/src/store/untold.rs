//! Which posts the app's followers have yet to be given.
//!
//! The store announces a post once, and nobody may be following its channel then. Mentions come unasked, a page or another process
//! can fetch anything, and the app may stop before it has pushed what it stored. So `told` has the last serial that was
//! given to a follower of each channel. When following resumes, the later posts wait in `untold` until their changes have come.

use std::collections::BTreeMap;

use folkmoot_client::RESUME_SLACK_S;
use folkmoot_protocol::ids::ChannelId;
use rusqlite::params;

use super::Archive;
use super::archive::time;
use crate::Result;

pub(super) const TABLE: &str = "CREATE TABLE untold (channel BLOB NOT NULL, id BLOB NOT NULL, PRIMARY KEY (channel, id)) WITHOUT ROWID";

/// History from before `from_ms`, when following first began, is not owed.
pub(super) const BY_SERIAL: &str = "
    CREATE TABLE told (channel BLOB PRIMARY KEY, from_ms INTEGER NOT NULL, serial INTEGER NOT NULL) WITHOUT ROWID;
    INSERT INTO told SELECT channel, followed_ms, coalesce(
        (SELECT min(serial) - 1 FROM untold AS u CROSS JOIN posts AS p
            WHERE u.channel = marks.channel AND substr(p.id, 17) = substr(u.id, 17) AND p.id = u.id),
        (SELECT max(serial) FROM posts), 0
    ) FROM marks WHERE followed_ms NOT NULL;
    DROP TABLE untold;
    CREATE TABLE untold (channel BLOB NOT NULL, serial INTEGER NOT NULL, PRIMARY KEY (channel, serial)) WITHOUT ROWID";

impl Archive {
    /// For the first follower of a channel that had none, at this Unix millisecond.
    pub(super) fn resume_telling(&self, channel: ChannelId, now_ms: u64) -> Result<()> {
        // The date that it has may have come from a fast clock.
        let begin = "INSERT INTO told VALUES (
                ?1, ifnull((SELECT followed_ms FROM marks WHERE channel = ?1), ?2), (SELECT ifnull(max(serial), 0) FROM posts)
            ) ON CONFLICT DO UPDATE SET from_ms = min(from_ms, excluded.from_ms)";
        self.run(begin, params![channel.0, time(now_ms)])?;
        let owe = "INSERT OR IGNORE INTO untold SELECT ?1, p.serial FROM told CROSS JOIN posts AS p INDEXED BY timeline
            WHERE told.channel = ?1 AND p.channel = ?1 AND at_ms >= from_ms - ?2 AND p.serial > told.serial
            AND (at_ms >= from_ms OR live)";
        self.run(owe, params![channel.0, RESUME_SLACK_S * 1000])?;
        let pass =
            "UPDATE told SET serial = (SELECT ifnull(max(serial), 0) FROM posts) WHERE channel = ?";
        self.run(pass, [channel.0]).map(drop)
    }

    pub(super) fn note_told(&self, serials: &BTreeMap<ChannelId, Vec<u64>>) -> Result<()> {
        for (channel, serials) in serials {
            let pass = "UPDATE told SET serial = ?2 WHERE channel = ?1 AND serial < ?2";
            self.run(pass, params![channel.0, serials.iter().max()])?;
            let clear = "DELETE FROM untold WHERE channel = ? AND serial IN (SELECT value FROM json_each(?))";
            self.run(clear, params![channel.0, serde_json::json!(serials).to_string()])?;
        }
        Ok(())
    }
}
