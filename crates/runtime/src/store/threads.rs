//! Threads in the archive. A reply is a post of its channel like any other, which names its thread's root.

use std::ops::RangeInclusive;

use folkmoot_protocol::ids::{ChannelId, MessageId, PublicKey};
use folkmoot_session::timeline::{Part, Replies};
use rusqlite::params;

use super::archive::time;
use super::marked::SILENCED;
use super::{Archive, Reader};
use crate::Result;
use crate::limits::MAX_UNREAD_COUNTED;

pub(super) const UPGRADE: &str = "
    CREATE INDEX in_threads ON posts (channel, thread, at_ms) WHERE thread NOT NULL;
    CREATE TABLE thread_marks (root BLOB PRIMARY KEY, read_ms INTEGER NOT NULL) WITHOUT ROWID";

impl Archive {
    /// The member has been shown the posts of these Unix milliseconds, in one part of a channel.
    pub(super) fn note_part_read(
        &self,
        channel: ChannelId,
        part: Part,
        shown: &RangeInclusive<u64>,
    ) -> Result<()> {
        let (from, until) = (time(*shown.start()), time(*shown.end()));
        let root = match part {
            Part::All => return self.note_read(channel, shown),
            Part::Main => None,
            Part::Thread(root) => Some(root.0),
        };
        let clear = "DELETE FROM unseen WHERE channel = ?1 AND at_ms <= ?3 AND iif(
                (SELECT thread FROM posts WHERE substr(id, 17) = substr(unseen.id, 17) AND id = unseen.id) IS ?4,
                at_ms >= ?2 OR NOT is_mention, ?4 IS NULL AND NOT is_mention)";
        if root.is_some() {
            let mark = "INSERT INTO thread_marks VALUES (?1, ?2) ON CONFLICT DO UPDATE SET read_ms = max(read_ms, ?2)";
            self.run(mark, params![root, until])?;
            return self.run(clear, params![channel.0, from, until, root]).map(drop);
        }
        // Replies have marks of their own, so those that follow directly must not keep the channel unread.
        let mark = "INSERT INTO marks (channel, read_ms) SELECT ?1, ifnull(max(at_ms), ?2) FROM posts
            WHERE channel = ?1 AND at_ms > ?2 AND at_ms < ifnull(
                (SELECT at_ms FROM posts WHERE channel = ?1 AND at_ms > ?2 AND thread IS NULL ORDER BY at_ms LIMIT 1), ?3)
            ON CONFLICT DO UPDATE SET read_ms = max(read_ms, excluded.read_ms)";
        self.run(mark, params![channel.0, until, i64::MAX])?;
        self.run(clear, params![channel.0, from, until, root]).map(drop)
    }
}

impl Reader {
    /// Of those that are stored and shown. Nothing if there are none.
    pub(super) fn replies(&self, channel: ChannelId, root: MessageId) -> Result<Option<Replies>> {
        let sql = "SELECT author, id, at_ms, NOT unverified AND mark IS NULL AND at_ms > ifnull((SELECT read_ms FROM thread_marks WHERE root = ?2), 0)
            FROM posts WHERE (channel, thread) = (?1, ?2) AND NOT deleted AND mark IS NOT ?3 ORDER BY at_ms DESC";
        let mut statement = self.archive.database.prepare_cached(sql)?;
        let (mut rows, mut replies) =
            (statement.query(params![channel.0, root.0, SILENCED])?, None::<Replies>);
        let mut has_answered = false;
        while replies.is_none_or(|replies| replies.count < MAX_UNREAD_COUNTED)
            && let Some(row) = rows.next()?
        {
            let (author, id, at_ms) = (PublicKey(row.get(0)?), MessageId(row.get(1)?), row.get(2)?);
            if self.shows(channel, author, id, at_ms) {
                // Whoever has answered, on whichever device, has read what came before.
                has_answered |= author == self.archive.me;
                let replies = replies.get_or_insert(Replies {
                    count: 0,
                    unread: 0,
                    last: id,
                    last_ms: at_ms,
                });
                replies.count += 1;
                replies.unread += usize::from(!has_answered && row.get(3)?);
            }
        }
        Ok(replies)
    }

    /// As in [`Self::replies`], whoever has answered has read what came before.
    pub fn thread_mark(&self, channel: ChannelId, root: MessageId) -> Result<u64> {
        let sql = "SELECT max(ifnull((SELECT read_ms FROM thread_marks WHERE root = ?2), 0), ifnull(max(at_ms), 0))
            FROM posts WHERE (channel, thread, author) = (?1, ?2, ?3)";
        let values = params![channel.0, root.0, self.archive.me.0];
        Ok(self.archive.database.query_row(sql, values, |row| row.get(0))?)
    }

    /// The threads that the member has replied in since a Unix millisecond, the latest first.
    pub fn own_threads(&self, since_ms: u64, limit: usize) -> Result<Vec<(ChannelId, MessageId)>> {
        let sql = "SELECT channel, thread FROM posts INDEXED BY in_threads WHERE thread NOT NULL AND at_ms > ? AND author = ?
            GROUP BY channel, thread ORDER BY max(at_ms) DESC LIMIT ?";
        let thread = |row: &rusqlite::Row<'_>| Ok((ChannelId(row.get(0)?), MessageId(row.get(1)?)));
        self.rows(sql, params![time(since_ms), self.archive.me.0, limit], thread)
    }

    /// The roots of a channel's threads, the one with the latest reply first.
    pub fn threads(&self, channel: ChannelId, limit: usize) -> Result<Vec<(MessageId, Replies)>> {
        let sql = "SELECT thread FROM posts WHERE channel = ? AND thread NOT NULL GROUP BY thread ORDER BY max(at_ms) DESC";
        let roots = self.rows(sql, [channel.0], |row| row.get(0).map(MessageId))?.into_iter();
        let threads =
            roots.map(|root| Ok(self.replies(channel, root)?.map(|replies| (root, replies))));
        threads.filter_map(Result::transpose).take(limit).collect()
    }
}
