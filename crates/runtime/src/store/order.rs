//! The posts that each post's author had seen.

use folkmoot_client::{RESUME_SLACK_S, SeenPost};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::limits::MAX_SEEN;
use rusqlite::params;

use super::archive::time;
use super::{Archive, Reader};
use crate::Result;

pub(super) const UPGRADE: &str =
    "ALTER TABLE posts ADD COLUMN seen BLOB; CREATE TABLE unread_extras (nothing_yet)";

impl Archive {
    /// An earlier version passed over the posts of a community that had switched its format in this Unix second, and took their
    /// time for fetched. The first start after an upgrade makes that a gap again.
    pub fn reopen_since_switch(&self, switched_at: Option<u64>) -> Result<()> {
        if !self.database.table_exists(None, "unread_extras")? {
            return Ok(());
        }
        if let Some(second) = switched_at {
            let sql = "INSERT INTO gaps SELECT DISTINCT channel, ?, NULL, x'00', 0 FROM gaps";
            self.run(sql, [time(second.saturating_sub(RESUME_SLACK_S))])?;
            self.run("UPDATE marks SET followed_from_ms = NULL", [])?;
        }
        self.run("DROP TABLE unread_extras", []).map(drop)
    }
}

impl Reader {
    /// The newest few of each channel, for the member's next post there to name.
    pub fn last_posts(&self) -> Result<Vec<(ChannelId, SeenPost)>> {
        let sql =
            "SELECT id, thread, at_ms FROM posts WHERE channel = ? ORDER BY at_ms DESC LIMIT ?";
        let mut all = Vec::new();
        for channel in self.stored_channels()?.into_iter().map(|stored| stored.channel) {
            all.extend(self.rows(sql, params![channel.0, MAX_SEEN], |row| {
                let (id, thread) = (MessageId(row.get(0)?), row.get::<_, Option<_>>(1)?);
                Ok((channel, SeenPost { id, thread: thread.map(MessageId), at_ms: row.get(2)? }))
            })?);
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_protocol::crypto::Secret;
    use folkmoot_protocol::ids::PublicKey;

    use super::*;
    use crate::store::gaps::Stream;

    #[test]
    fn only_the_first_start_doubts_the_time_since_a_switch() {
        let (folder, channel) = (tempfile::tempdir().unwrap(), ChannelId([1; _]));
        let archive = Archive::open(folder.path(), PublicKey([1; _]), &Secret([0; _])).unwrap();
        let lacks = |second| {
            let gaps = archive.gaps(channel, Stream::All).unwrap();
            gaps.iter().any(|gap| (gap.from..=gap.until).contains(&second))
        };
        for is_first in [true, false] {
            archive.note_received(channel, &(0..=9_000)).unwrap();
            archive.reopen_since_switch(Some(5_000)).unwrap();
            assert_eq!([lacks(1_000), lacks(6_000)], [false, is_first]);
        }
    }
}
