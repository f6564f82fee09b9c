//! The files of stored posts. Their records are in the post's row, and go when it is deleted.
//!
//! Those of the member's own deleted posts stay, unseen, until the servers have been told to delete the files.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::{Attachment, Blob, FileHash};
use folkmoot_protocol::ids::{ChannelId, MessageId, PublicKey};
use rusqlite::params;

use super::{Archive, Reader};
use crate::Result;

pub(super) const UPGRADE: &str = "
    ALTER TABLE posts ADD COLUMN files BLOB;
    ALTER TABLE posts ADD COLUMN thread BLOB;
    CREATE INDEX with_files ON posts (deleted, author) WHERE files NOT NULL";

impl Archive {
    /// For a post that has been deleted. With `own_too`, even if it is the member's.
    pub(super) fn forget_files(&self, post: MessageId, own_too: bool) -> Result<()> {
        let sql = "UPDATE posts SET files = NULL
            WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND files NOT NULL AND (?2 OR author != ?3)";
        self.run(sql, params![post.0, own_too, self.me.0]).map(drop)
    }
}

impl Reader {
    /// The files and thumbnails of all posts that are shown, or only of the member's own.
    pub fn blobs(&self, only_own: bool) -> Result<Vec<Blob>> {
        let sql = "SELECT channel, author, id, at_ms, files FROM posts
            WHERE files NOT NULL AND deleted = 0 AND (NOT ? OR author = ?)";
        let rows = self.rows(sql, params![only_own, self.archive.me.0], |row| row.try_into())?;
        let mut blobs = Vec::new();
        for (channel, author, id, at_ms, files) in rows {
            if self.shows(ChannelId(channel), PublicKey(author), MessageId(id), at_ms) {
                blobs.extend(decode(files)?.iter().flat_map(Attachment::blobs).cloned());
            }
        }
        Ok(blobs)
    }

    pub fn has_own_file(&self, hash: FileHash) -> Result<bool> {
        let sql = "SELECT 1 FROM posts WHERE files NOT NULL AND deleted = 0 AND author = ? AND instr(files, ?)";
        Ok(self.archive.database.prepare_cached(sql)?.exists(params![self.archive.me.0, hash.0])?)
    }

    pub fn own_deleted_files(&self) -> Result<Vec<(MessageId, Vec<Attachment>)>> {
        let sql = "SELECT id, files FROM posts WHERE files NOT NULL AND deleted = 1 AND author = ?";
        let rows = self.rows(sql, [self.archive.me.0], |row| row.try_into())?;
        rows.into_iter().map(|(id, files)| Ok((MessageId(id), decode(files)?))).collect()
    }
}

/// Whoever is given a post can then use its files' names and types as they are.
pub(super) fn decode(column: Option<Vec<u8>>) -> Result<Vec<Attachment>> {
    let files: Option<Vec<_>> = column.map(|bytes| Codec::from_bytes(&bytes)).transpose()?;
    Ok(files.into_iter().flatten().map(folkmoot_session::files::made_safe).collect())
}
