//! The texts that a post has had: which of them is shown, and the search index over all of them.
//!
//! A block, a ban or an undo can change which edit counts. So each text has a row, and the choice is made at each
//! reading. A search finds a post only by the version that is shown.

use folkmoot_client::Act;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, PublicKey};
use folkmoot_protocol::message::{Body, Message};
use folkmoot_session::timeline::Post;
use rusqlite::{Params, Row, params};

use super::{Archive, Reader};
use crate::Result;
use crate::limits::{MOST_POSTS_PER_INDEXING, POST_SKEW_S};

/// A `version` is the post's serial, or minus that of an edit. The next search builds the index again.
pub(super) const UPGRADE: &str = "
    DROP TRIGGER IF EXISTS reindex;
    INSERT INTO search (search) VALUES ('delete-all');
    INSERT INTO search (search, rank) VALUES ('secure-delete', 1);
    UPDATE indexed SET serial = 0;
    CREATE VIEW versions (post, version, words) AS
        SELECT serial, serial, with_names(text, files) FROM posts WHERE NOT deleted
        UNION ALL SELECT p.serial, -a.serial, with_names(a.text, files) FROM posts AS p CROSS JOIN amendments AS a
        WHERE NOT deleted AND (a.target, a.channel, a.author, kind) = (p.id, p.channel, p.author, 'edit');
    CREATE TRIGGER unindex BEFORE UPDATE OF text, deleted, files ON posts WHEN old.serial <= (SELECT serial FROM indexed) BEGIN
        INSERT INTO search (search, rowid, text) SELECT 'delete', version, spaced(words) FROM versions WHERE post = old.serial;
    END;
    CREATE TRIGGER reindex AFTER UPDATE OF text, deleted, files ON posts WHEN old.serial <= (SELECT serial FROM indexed) BEGIN
        INSERT INTO search (rowid, text) SELECT version, spaced(words) FROM versions WHERE post = new.serial;
    END;
    CREATE TRIGGER index_edit AFTER INSERT ON amendments WHEN new.kind = 'edit' BEGIN
        INSERT INTO search (rowid, text) SELECT -new.serial, spaced(with_names(new.text, files)) FROM posts
        WHERE substr(id, 17) = substr(new.target, 17) AND id = new.target AND (+channel, author) = (new.channel, new.author)
        AND NOT deleted AND +serial <= (SELECT serial FROM indexed);
    END";

/// What is searched: a text, and the names of its post's files.
pub(super) fn with_names(text: String, files: Option<Vec<u8>>) -> String {
    let files = files.and_then(|bytes| Vec::<Attachment>::from_bytes(&bytes).ok());
    let shown = files.into_iter().flatten().map(folkmoot_session::files::made_safe);
    shown.fold(text, |words, file| words + "\n" + &file.name)
}

impl Archive {
    /// Adds the next posts to the search index, if anyone has ever searched or now does.
    pub(super) fn update_index(&self, searching: bool) -> Result<()> {
        let sql = "SELECT serial, (SELECT ifnull(max(serial), 0) FROM posts) FROM indexed";
        let (indexed, last): (u64, u64) = self.database.query_row(sql, [], |row| row.try_into())?;
        if indexed < last && (indexed > 0 || searching) {
            let until = last.min(indexed.saturating_add(MOST_POSTS_PER_INDEXING));
            let add = "INSERT INTO search (rowid, text)
                SELECT version, spaced(words) FROM versions WHERE post > ? AND post <= ? ORDER BY version";
            self.run(add, [indexed, until])?;
            self.run("UPDATE indexed SET serial = ?", [until])?;
        }
        Ok(())
    }

    /// In a row that is `edited`, an earlier format has written an edit over the first text, which is `text`.
    pub(super) fn restore_first_text(&self, post: MessageId, text: &str) -> Result<()> {
        let sql = "UPDATE posts SET text = ?2, edited = 0
            WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND edited AND NOT deleted";
        if self.run(sql, params![post.0, text])? { self.note_untidy(post) } else { Ok(()) }
    }

    /// Keeps the index in step.
    pub(super) fn set_edit_text(&self, version: i64, text: &str) -> Result<()> {
        let index = |command: Option<&str>| {
            let sql = "INSERT INTO search (search, rowid, text) SELECT ?1, -a.serial, spaced(with_names(a.text, files))
                FROM amendments AS a CROSS JOIN posts AS p WHERE a.serial = -?2
                AND substr(p.id, 17) = substr(target, 17) AND p.id = target AND (+p.channel, p.author) = (a.channel, a.author)
                AND NOT deleted AND +p.serial <= (SELECT serial FROM indexed)";
            self.run(sql, params![command, version])
        };
        index(Some("delete"))?;
        self.run("UPDATE amendments SET text = ? WHERE serial = -?", params![text, version])?;
        index(None).map(drop)
    }
}

/// A post, as its edits and its deletion must name it to count.
#[derive(Debug, Clone, Copy)]
pub(super) struct Subject {
    pub id: MessageId,
    pub channel: ChannelId,
    pub author: MemberKey,
}

impl Subject {
    /// Nothing unless the message has a text of a post.
    pub fn of(Message { id, content, .. }: &Message) -> Option<Self> {
        let id = match content.body {
            Body::Edit { of, .. } => of,
            _ => content.body.is_post().then_some(*id)?,
        };
        Some(Self { id, channel: content.channel, author: content.author })
    }

    /// From a row's first three columns.
    pub fn read(row: &Row<'_>) -> rusqlite::Result<Self> {
        let (id, channel) = (MessageId(row.get(0)?), ChannelId(row.get(1)?));
        Ok(Self { id, channel, author: PublicKey(row.get(2)?) })
    }

    pub fn values(self) -> impl Params {
        (self.id.0, self.channel.0, self.author.0)
    }
}

struct Edit {
    version: i64,
    is_marked: bool,
    at_ms: u64,
    written_ms: u64,
}

impl Edit {
    /// Whether it claims to have been written after it was sent, as by a fast clock that no relay had corrected yet. It then
    /// loses to any edit that was truly written after that.
    fn is_postdated(&self) -> bool {
        self.written_ms > self.at_ms.saturating_add(POST_SKEW_S * 1000)
    }
}

impl Reader {
    /// The version of a post's last edit that counts, if any does, and whether the post is marked for its edits.
    ///
    /// A post whose last edit is marked is marked too, since other readers may have another text. The removed cannot rewrite
    /// what was seen in time.
    pub(super) fn counting_edit(
        &self,
        of: Subject,
        was_marked: bool,
    ) -> Result<(Option<i64>, bool)> {
        let sql = "SELECT -serial, unverified, ifnull(at_ms, written_ms), written_ms FROM amendments
            WHERE (target, channel, author, kind) = (?, ?, ?, 'edit') ORDER BY written_ms DESC, id DESC";
        let Subject { channel, author, .. } = of;
        let mut edits = self.rows(sql, of.values(), |row| {
            let (version, is_marked, at_ms, written_ms) = row.try_into()?;
            Ok(Edit { version, is_marked, at_ms, written_ms })
        })?;
        edits.retain(|edit| !(self.rules_out)(channel, author, Act::Write, edit.at_ms));
        let last_true_ms = edits.iter().find(|edit| !edit.is_postdated()).map(|it| it.written_ms);
        edits.retain(|edit| !edit.is_postdated() || Some(edit.at_ms) >= last_true_ms);
        let counts =
            |edit: &&Edit| was_marked || !edit.is_marked || (self.is_member)(channel, author);
        let version = edits.iter().find(counts).map(|edit| edit.version);
        Ok((version, edits.first().is_some_and(|edit| edit.is_marked)))
    }

    /// Gives a post the text of that edit, and returns the version that is shown.
    pub(super) fn apply_edit(&self, post: &mut Post) -> Result<Option<i64>> {
        let of = Subject { id: post.id, channel: post.channel, author: post.author };
        let (edit, is_marked) = self.counting_edit(of, post.unverified)?;
        post.unverified |= is_marked;
        if let Some(version) = edit {
            let sql = "SELECT text, mark FROM amendments WHERE serial = -?";
            let mut find = self.archive.database.prepare_cached(sql)?;
            let (text, mark) = find.query_row([version], |row| row.try_into())?;
            (post.text, post.edited) = (text, true);
            post.mark = post.mark.or(super::marked::decode(mark));
            return Ok(edit);
        }
        if post.edited {
            // See `restore_first_text`.
            (post.text, post.unverified) = (String::new(), true);
            return Ok(None);
        }
        Ok(Some(post.serial.cast_signed()))
    }
}
