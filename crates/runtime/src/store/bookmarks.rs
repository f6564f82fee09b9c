//! Paging through a timeline in which posts move.
//!
//! A post that was sent twice takes the date of its first copy whenever that comes. If it thereby crosses the anchor that a
//! caller holds, the next page would repeat it or skip it. So each page leaves a [`Bookmark`] at its ends, and a page that goes
//! on from one keeps such a post where the caller last knew it to be. A page that begins afresh has the true order.

use std::collections::BTreeMap;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_session::timeline::{Cursor, Page, Paging, Part, Post};
use rusqlite::{Transaction, TransactionBehavior, params};

use super::{Archive, Reader};
use crate::Result;
use crate::limits::MAX_BOOKMARKS;

pub(super) const UPGRADE: &str = "
    ALTER TABLE marks DROP COLUMN paged_serial;
    ALTER TABLE marks DROP COLUMN paged_from_ms;
    CREATE TABLE moves (serial INTEGER PRIMARY KEY, post INTEGER NOT NULL, from_ms INTEGER NOT NULL);
    CREATE TRIGGER post_moved AFTER UPDATE OF at_ms ON posts WHEN new.deleted = old.deleted BEGIN
        INSERT INTO moves VALUES (NULL, old.serial, old.at_ms);
    END;
    CREATE TABLE bookmarks (
        serial INTEGER PRIMARY KEY, place BLOB NOT NULL UNIQUE, last_post INTEGER NOT NULL, last_move INTEGER NOT NULL,
        held BLOB NOT NULL
    )";

/// How the timeline stood for one page.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Bookmark {
    /// The last serials when it was read.
    last_post: u64,
    last_move: u64,
    /// The posts that it took to be at a date which they had left.
    held: Vec<(MessageId, u64)>,
}

/// Where a bookmark is kept. It names a millisecond and no post, so that [`Cursor::just_before`] finds the same one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place {
    pub at_ms: u64,
    pub channel: ChannelId,
    pub paging: Paging,
}

impl Place {
    /// See [`Paging::FIRST_UNNAMED`].
    pub fn shared(self) -> Self {
        let pager = if self.paging.pager < Paging::FIRST_UNNAMED { self.paging.pager } else { 0 };
        Self { paging: Paging { pager, ..self.paging }, ..self }
    }

    fn key(self) -> Vec<u8> {
        let part = match &self.paging.part {
            Part::All => &[][..],
            Part::Main => &[0],
            Part::Thread(root) => &root.0,
        };
        [
            &self.channel.0[..],
            &self.shared().paging.pager.to_be_bytes(),
            &self.at_ms.to_be_bytes(),
            part,
        ]
        .concat()
    }
}

impl Archive {
    pub(super) fn note_bookmark(&self, place: Place, bookmark: &Bookmark) -> Result<()> {
        let Bookmark { last_post, last_move, held } = bookmark;
        let values = params![place.key(), last_post, last_move, held.to_bytes()];
        self.run("REPLACE INTO bookmarks VALUES (NULL, ?, ?, ?, ?)", values)?;
        let prune = "DELETE FROM bookmarks WHERE serial <= (SELECT max(serial) FROM bookmarks) - ?";
        self.run(prune, [MAX_BOOKMARKS]).map(drop)
    }
}

impl Reader {
    pub(super) fn bookmark(&self, place: Place) -> Result<Option<Bookmark>> {
        let sql = "SELECT last_post, last_move, held FROM bookmarks WHERE place = ?";
        let stored = self.rows(sql, [place.key()], |row| <(u64, u64, Vec<u8>)>::try_from(row));
        let Some((last_post, last_move, held)) = stored?.pop() else { return Ok(None) };
        Ok(Some(Bookmark { last_post, last_move, held: Codec::from_bytes(&held)? }))
    }

    /// Where a post stood when it was last at an end of a page of its whole channel, or else where it stands now.
    pub fn anchor_of(&self, post: &Post) -> Result<Cursor> {
        let sql = "SELECT from_ms FROM moves WHERE post = ?";
        let former: Vec<u64> = self.rows(sql, [post.serial], |row| row.get(0))?;
        let mut latest = (0, post.at_ms);
        for at_ms in former.into_iter().chain([post.at_ms]) {
            let place = Place { at_ms, channel: post.channel, paging: Part::All.into() };
            let sql = "SELECT serial FROM bookmarks WHERE place = ?";
            let found = self.rows(sql, [place.key()], |row| Ok((row.get::<_, u64>(0)?, at_ms)))?;
            latest = found.into_iter().fold(latest, Ord::max);
        }
        Ok(Cursor { at_ms: latest.1, id: post.id })
    }

    /// A page that goes on `from` the bookmark at its anchor, if there is one, and its own bookmark. Oldest first.
    pub fn page_from(
        &self,
        from: Option<&Bookmark>,
        (channel, part): (ChannelId, Part),
        page: Page,
        limit: usize,
    ) -> Result<(Vec<Post>, Bookmark)> {
        let database = &self.archive.database;
        let snapshot = Transaction::new_unchecked(database, TransactionBehavior::Deferred)?;
        let mut crossed = match from.zip(page.anchor()) {
            Some((from, anchor)) => self.crossed(from, channel, anchor)?,
            None => Vec::new(),
        };
        crossed.retain(|post| part.has(post));
        let held = Vec::from_iter(crossed.iter().map(|post| (post.id, post.at_ms)));
        let mut posts = self.page_of(channel, part, page, limit.saturating_add(held.len()))?;
        // Posts only ever move back.
        if let Page::After(anchor) = page {
            posts.extend(crossed.into_iter().filter(|post| post.cursor() > anchor));
            posts.sort_by_key(Post::cursor);
            posts.truncate(limit);
        } else {
            posts.retain(|post| held.binary_search_by_key(&post.id, |&(id, _)| id).is_err());
            posts.drain(..posts.len().saturating_sub(limit));
        }
        let sql = "SELECT (SELECT ifnull(max(serial), 0) FROM posts), (SELECT ifnull(max(serial), 0) FROM moves)";
        let (last_post, last_move) =
            database.prepare_cached(sql)?.query_row([], |row| row.try_into())?;
        snapshot.commit()?;
        Ok((posts, Bookmark { last_post, last_move, held }))
    }

    /// The posts that are before `anchor`, and were not by this bookmark, each with the date that it had then. In order of id.
    fn crossed(&self, from: &Bookmark, channel: ChannelId, anchor: Cursor) -> Result<Vec<Post>> {
        let sql = "SELECT id, from_ms FROM moves CROSS JOIN posts ON posts.serial = post
            WHERE moves.serial > ? AND post <= ? AND channel = ? ORDER BY moves.serial DESC";
        let values = params![from.last_move, from.last_post, channel.0];
        let moves = self.rows(sql, values, |row| Ok((MessageId(row.get(0)?), row.get(1)?)))?;
        let mut dates = BTreeMap::new();
        dates.extend(moves.into_iter().chain(from.held.iter().copied()));
        let mut crossed = Vec::new();
        for (id, at_ms) in dates {
            if (Cursor { at_ms, id }) >= anchor
                && let Some(post) = self.post(id)?.filter(|post| post.cursor() < anchor)
            {
                crossed.push(Post { at_ms, ..post });
            }
        }
        Ok(crossed)
    }
}
