//! Which posts the app's followers have yet to be given.
//!
//! The store announces a post once, and nobody may be following its channel then. Mentions come unasked, a page or a command
//! can fetch anything, and the app may stop before it has pushed what it stored. So `told` has the last serial that was
//! given to a follower of each channel. When following resumes, the later posts wait in `untold` until their changes have come.
//! The same goes for mentions and direct messages, while the app has no connection.

use std::collections::BTreeMap;

use folkmoot_client::{RESUME_SLACK_S, View};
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

/// Whom the app gives posts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Audience {
    Followers(ChannelId),
    /// The same, for the posts that have changed. Its serials are those of amendments.
    Changes(ChannelId),
    /// Every connection, which gets the mentions and the direct messages.
    Notified,
    /// The same, for the mentions that edits add. Its serials are those of amendments.
    NotifiedOfEdits,
}

impl Audience {
    /// What it has in the column `channel`.
    pub(super) fn key(&self) -> Vec<u8> {
        match self {
            Self::Followers(channel) => channel.0.into(),
            Self::Changes(channel) => [&channel.0[..], b"changes"].concat(),
            Self::Notified => b"notified".into(),
            Self::NotifiedOfEdits => b"notified of edits".into(),
        }
    }
}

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
        // A later post is given as it now is.
        let owe_changes = "INSERT OR IGNORE INTO untold SELECT ?2, max(a.serial)
            FROM told CROSS JOIN amendments AS a NOT INDEXED CROSS JOIN posts AS p
            WHERE told.channel = ?2 AND a.serial > told.serial AND a.channel = ?1
            AND substr(p.id, 17) = substr(target, 17) AND p.id = target AND +p.channel = ?1
            AND +p.serial <= (SELECT serial FROM told WHERE channel = ?1) GROUP BY p.serial";
        self.run(owe_changes, params![channel.0, Audience::Changes(channel).key()])?;
        self.pass_all(Audience::Changes(channel))?;
        self.pass_all(Audience::Followers(channel))
    }

    /// For an app that starts, or has nobody to notify.
    pub(super) fn owe_notices(&self, view: Option<&View>) -> Result<()> {
        let owe = "INSERT OR IGNORE INTO untold SELECT ?1, p.serial FROM told CROSS JOIN posts AS p NOT INDEXED
            WHERE told.channel = ?1 AND p.serial > told.serial AND live AND NOT unverified AND mark IS NULL AND author != ?2
            AND (mentions_me OR p.channel IN (SELECT unhex(value) FROM json_each(?3)))";
        let conversations = view.iter().flat_map(|view| view.conversations());
        let conversations = Vec::from_iter(conversations.map(|it| it.channel.to_string()));
        let conversations = serde_json::json!(conversations).to_string();
        self.run(owe, params![Audience::Notified.key(), self.me.0, conversations])?;
        let owe_edited = "INSERT OR IGNORE INTO untold SELECT ?1, p.serial FROM told CROSS JOIN unseen AS u CROSS JOIN posts AS p
            WHERE told.channel = ?2 AND u.edit > told.serial AND u.is_mention = 1
            AND substr(p.id, 17) = substr(u.id, 17) AND p.id = u.id AND p.mentions_me";
        self.run(owe_edited, [Audience::Notified.key(), Audience::NotifiedOfEdits.key()])?;
        self.pass_all(Audience::NotifiedOfEdits)?;
        self.pass_all(Audience::Notified)
    }

    fn pass_all(&self, audience: Audience) -> Result<()> {
        let table = match audience {
            Audience::Changes(_) | Audience::NotifiedOfEdits => "amendments",
            Audience::Followers(_) | Audience::Notified => "posts",
        };
        let pass = format!(
            "INSERT INTO told VALUES (?, 0, (SELECT ifnull(max(serial), 0) FROM {table}))
            ON CONFLICT DO UPDATE SET serial = excluded.serial"
        );
        self.run(&pass, [audience.key()]).map(drop)
    }

    pub(super) fn note_told(&self, serials: &BTreeMap<Audience, Vec<u64>>) -> Result<()> {
        for (audience, serials) in serials {
            let pass = "UPDATE told SET serial = ?2 WHERE channel = ?1 AND serial < ?2";
            self.run(pass, params![audience.key(), serials.iter().max()])?;
            let clear = "DELETE FROM untold WHERE channel = ? AND serial IN (SELECT value FROM json_each(?))";
            self.run(clear, params![audience.key(), serde_json::json!(serials).to_string()])?;
        }
        Ok(())
    }
}
