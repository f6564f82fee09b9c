//! The texts that a post has had: which of them is shown, and the search index over all of them.
//!
//! A block, a ban or an undo can change which edit counts. So the post's row keeps its first text, and the choice is made at each
//! reading. A search finds a post only by the version that is shown.

use folkmoot_client::{Act, Arrival};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::Attachment;
use folkmoot_session::timeline::Post;
use rusqlite::params;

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
            let until = last.min(indexed + MOST_POSTS_PER_INDEXING);
            let add = "INSERT INTO search (rowid, text)
                SELECT version, spaced(words) FROM versions WHERE post > ? AND post <= ? ORDER BY version";
            self.run(add, [indexed, until])?;
            self.run("UPDATE indexed SET serial = ?", [until])?;
        }
        Ok(())
    }

    /// In a row that is `edited`, an earlier format has written an edit over the first text. This copy of the post has that.
    pub(super) fn restore_first_text(&self, Arrival { message, .. }: &Arrival) -> Result<()> {
        let Some(post) = message.content.body.post() else { return Ok(()) };
        let sql = "UPDATE posts SET text = ?2, edited = 0
            WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND edited AND NOT deleted";
        self.run(sql, params![message.id.0, post.text]).map(drop)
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
    /// Gives a post the text of its last edit that counts, and returns that version.
    ///
    /// A post whose last edit is marked is marked too, since other readers may have another text. The removed cannot rewrite
    /// what was seen in time.
    pub(super) fn apply_edit(&self, post: &mut Post) -> Result<Option<i64>> {
        let sql = "SELECT -serial, unverified, ifnull(at_ms, written_ms), written_ms FROM amendments
            WHERE (target, channel, author, kind) = (?, ?, ?, 'edit') ORDER BY written_ms DESC, id DESC";
        let (channel, author, was_marked) = (post.channel, post.author, post.unverified);
        let mut edits = self.rows(sql, params![post.id.0, channel.0, author.0], |row| {
            let (version, is_marked, at_ms, written_ms) = row.try_into()?;
            Ok(Edit { version, is_marked, at_ms, written_ms })
        })?;
        edits.retain(|edit| !(self.rules_out)(channel, author, Act::Write, edit.at_ms));
        let last_true_ms = edits.iter().find(|edit| !edit.is_postdated()).map(|it| it.written_ms);
        edits.retain(|edit| !edit.is_postdated() || Some(edit.at_ms) >= last_true_ms);
        for Edit { version, is_marked, .. } in edits {
            post.unverified |= is_marked;
            if was_marked || !is_marked || (self.is_member)(channel, author) {
                let sql = "SELECT text FROM amendments WHERE serial = -?";
                let mut text = self.archive.database.prepare_cached(sql)?;
                (post.text, post.edited) = (text.query_row([version], |row| row.get(0))?, true);
                return Ok(Some(version));
            }
        }
        if post.edited {
            // See `restore_first_text`.
            (post.text, post.unverified) = (String::new(), true);
            return Ok(None);
        }
        Ok(Some(post.serial.cast_signed()))
    }
}
