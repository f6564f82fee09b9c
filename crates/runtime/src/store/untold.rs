//! Mentions that came while no caller followed their channel. Each post is announced once, so following it later would not bring them.

use folkmoot_protocol::ids::{ChannelId, MessageId};
use rusqlite::params;

use super::{Archive, Reader};
use crate::Result;

pub(super) const TABLE: &str = "CREATE TABLE untold (channel BLOB NOT NULL, id BLOB NOT NULL, PRIMARY KEY (channel, id)) WITHOUT ROWID";

impl Archive {
    /// A channel that has never been followed owes nothing.
    pub(super) fn note_untold(
        &self,
        channel: ChannelId,
        post: MessageId,
        is_untold: bool,
    ) -> Result<()> {
        let sql = match is_untold {
            true => {
                "INSERT OR IGNORE INTO untold SELECT channel, ?2 FROM marks WHERE channel = ?1 AND followed_ms NOT NULL"
            }
            false => "DELETE FROM untold WHERE (channel, id) = (?1, ?2)",
        };
        self.run(sql, params![channel.0, post.0]).map(drop)
    }
}

impl Reader {
    pub fn untold(&self, channel: ChannelId) -> Result<Vec<MessageId>> {
        self.rows("SELECT id FROM untold WHERE channel = ?", [channel.0], |row| {
            row.get(0).map(MessageId)
        })
    }
}
