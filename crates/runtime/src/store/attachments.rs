//! The files of stored posts. Their records are in the post's row, and go when it is deleted.
//!
//! Those that the member has uploaded or copied stay, unseen, until the servers have been told to delete the files.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::{Attachment, Blob, FileHash};
use folkmoot_protocol::ids::{ChannelId, MessageId, PublicKey};
use rusqlite::params;

use super::{Archive, Reader};
use crate::Result;
use crate::files::FILE_SAMPLE;

pub(super) const UPGRADE: &str = "
    ALTER TABLE posts ADD COLUMN files BLOB;
    ALTER TABLE posts ADD COLUMN thread BLOB;
    CREATE INDEX with_files ON posts (deleted, author) WHERE files NOT NULL";

pub(super) const COPIED: &str = "CREATE TABLE copied (id BLOB PRIMARY KEY) WITHOUT ROWID";

/// A file or a thumbnail, with the post that has it.
pub(crate) struct PostedBlob {
    pub blob: Blob,
    pub post: MessageId,
    pub at_ms: u64,
}

impl Archive {
    pub(super) fn note_copied(&self, post: MessageId) -> Result<()> {
        self.run("INSERT OR IGNORE INTO copied VALUES (?)", [post.0]).map(drop)
    }

    /// For a post that has been deleted. With `own_too`, even if the member has uploaded or copied its files.
    pub(super) fn forget_files(&self, post: MessageId, own_too: bool) -> Result<()> {
        let sql = "UPDATE posts SET files = NULL
            WHERE substr(id, 17) = substr(?1, 17) AND id = ?1 AND files NOT NULL
            AND (?2 OR author != ?3 AND id NOT IN copied)";
        self.run(sql, params![post.0, own_too, self.me.0]).map(drop)
    }
}

impl Reader {
    /// The files and thumbnails of all posts that are shown, or only of the member's own.
    pub fn blobs(&self, only_own: bool) -> Result<Vec<PostedBlob>> {
        self.blobs_of(only_own, "")
    }

    /// Some of those: from the newest posts, which a server that is put back to a backup lacks, and from any at random.
    pub fn sample_of_blobs(&self, only_own: bool) -> Result<Vec<PostedBlob>> {
        let mut sample = Vec::new();
        for order in ["serial DESC", "random()"] {
            let posts = format!("ORDER BY {order} LIMIT {}", FILE_SAMPLE / 2);
            sample.extend(self.blobs_of(only_own, &posts)?.into_iter().take(FILE_SAMPLE));
        }
        sample.sort_by_key(|posted| posted.blob.hash);
        sample.dedup_by(|one, other| one.blob == other.blob);
        Ok(sample)
    }

    fn blobs_of(&self, only_own: bool, choice: &str) -> Result<Vec<PostedBlob>> {
        let sql = format!(
            "SELECT channel, author, id, at_ms, files FROM posts WHERE serial IN (
                SELECT serial FROM posts INDEXED BY with_files
                WHERE files NOT NULL AND deleted = 0 AND (NOT ? OR author = ?) {choice}
            )"
        );
        let rows = self.rows(&sql, params![only_own, self.archive.me.0], |row| row.try_into())?;
        let mut blobs = Vec::new();
        for (channel, author, id, at_ms, files) in rows {
            let post = MessageId(id);
            if self.shows(ChannelId(channel), PublicKey(author), post, at_ms) {
                let posted = |blob: &Blob| PostedBlob { blob: blob.clone(), post, at_ms };
                blobs.extend(decode(files)?.iter().flat_map(Attachment::blobs).map(posted));
            }
        }
        Ok(blobs)
    }

    pub fn has_copied_for_others(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM copied CROSS JOIN posts
            WHERE substr(posts.id, 17) = substr(copied.id, 17) AND posts.id = copied.id AND deleted = 0 AND author != ?";
        Ok(self.archive.database.prepare_cached(sql)?.exists([self.archive.me.0])?)
    }

    pub fn has_own_file(&self, hash: FileHash) -> Result<bool> {
        let sql = "SELECT 1 FROM posts WHERE files NOT NULL AND deleted = 0 AND (author = ? OR id IN copied) AND instr(files, ?)";
        Ok(self.archive.database.prepare_cached(sql)?.exists(params![self.archive.me.0, hash.0])?)
    }

    pub fn own_deleted_files(&self) -> Result<Vec<(MessageId, Vec<Attachment>)>> {
        let sql = "SELECT id, files FROM posts WHERE files NOT NULL AND deleted = 1";
        let rows = self.rows(sql, [], |row| row.try_into())?;
        rows.into_iter().map(|(id, files)| Ok((MessageId(id), decode(files)?))).collect()
    }
}

/// Whoever is given a post can then use its files' names and types as they are.
pub(super) fn decode(column: Option<Vec<u8>>) -> Result<Vec<Attachment>> {
    let files: Option<Vec<_>> = column.map(|bytes| Codec::from_bytes(&bytes)).transpose()?;
    Ok(files.into_iter().flatten().map(folkmoot_session::files::made_safe).collect())
}
