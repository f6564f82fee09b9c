//! The files of stored posts. Their records are in the post's row, and go when it is deleted.
//!
//! Those that the member has uploaded or copied stay, unseen, until the servers have been told to delete the files.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::file::{Attachment, Blob, FileHash};
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, PublicKey};
use rusqlite::{Params, params};

use super::{Archive, Reader};
use crate::Result;
use crate::files::FILE_SAMPLE;

pub(super) const UPGRADE: &str = "
    ALTER TABLE posts ADD COLUMN files BLOB;
    ALTER TABLE posts ADD COLUMN thread BLOB;
    CREATE INDEX with_files ON posts (deleted, author) WHERE files NOT NULL";

pub(super) const COPIED: &str = "CREATE TABLE copied (id BLOB PRIMARY KEY) WITHOUT ROWID";

/// A file or a thumbnail, with the post that has it.
#[derive(Clone)]
pub(crate) struct PostedBlob {
    pub blob: Blob,
    pub post: MessageId,
    pub channel: ChannelId,
    pub author: MemberKey,
    pub at_ms: u64,
}

/// A deleted post whose files the member has uploaded or copied.
pub(crate) struct DeletedPost {
    pub id: MessageId,
    pub channel: ChannelId,
    pub author: MemberKey,
    pub at_ms: u64,
    pub files: Vec<Attachment>,
}

impl PostedBlob {
    pub fn age_s(&self, now_s: u64) -> u64 {
        now_s.saturating_sub(self.at_ms / 1000)
    }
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
    /// The files and thumbnails of all posts that their authors have not deleted, or only of the member's own. An undo can bring back
    /// any that is not shown.
    pub fn blobs(&self, only_own: bool) -> Result<Vec<PostedBlob>> {
        self.blobs_of(only_own, "")
    }

    /// The same for the posts that were stored after this one.
    pub fn blobs_after(&self, serial: u64) -> Result<Vec<PostedBlob>> {
        match serial {
            0 => self.blobs(false),
            _ => self.blobs_where("serial > ? AND +files NOT NULL AND +deleted != 1", [serial]),
        }
    }

    pub fn is_deleted(&self, posted: &PostedBlob) -> Result<bool> {
        let sql =
            "SELECT 1 FROM amendments WHERE (target, channel, author, kind) = (?, ?, ?, 'delete')";
        let values = params![posted.post.0, posted.channel.0, posted.author.0];
        Ok(self.archive.database.prepare_cached(sql)?.exists(values)?)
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
        let test = format!(
            "serial IN (
                SELECT serial FROM posts INDEXED BY with_files
                WHERE files NOT NULL AND deleted = 0 AND (NOT ? OR author = ?) {choice}
            )"
        );
        self.blobs_where(&test, params![only_own, self.archive.me.0])
    }

    fn blobs_where(&self, test: &str, values: impl Params) -> Result<Vec<PostedBlob>> {
        let sql = format!("SELECT channel, author, id, at_ms, files FROM posts WHERE {test}");
        let mut blobs = Vec::new();
        for (channel, author, id, at_ms, files) in self.rows(&sql, values, |row| row.try_into())? {
            let (post, channel, author) = (MessageId(id), ChannelId(channel), PublicKey(author));
            let posted = |blob| PostedBlob { blob, post, channel, author, at_ms };
            blobs.extend(decode(files)?.iter().flat_map(Attachment::blobs).cloned().map(posted));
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

    pub fn has_file(&self, hash: FileHash) -> Result<bool> {
        let sql = "SELECT 1 FROM posts WHERE files NOT NULL AND instr(files, ?)";
        Ok(self.archive.database.prepare_cached(sql)?.exists([hash.0])?)
    }

    pub fn own_deleted_files(&self) -> Result<Vec<DeletedPost>> {
        let sql = "SELECT id, channel, author, at_ms, files FROM posts WHERE files NOT NULL AND deleted = 1";
        let post = |(id, channel, author, at_ms, files)| {
            let (id, channel, author) = (MessageId(id), ChannelId(channel), PublicKey(author));
            Ok(DeletedPost { id, channel, author, at_ms, files: decode(files)? })
        };
        self.rows(sql, [], |row| row.try_into())?.into_iter().map(post).collect()
    }
}

/// Whoever is given a post can then use its files' names and types as they are.
pub(super) fn decode(column: Option<Vec<u8>>) -> Result<Vec<Attachment>> {
    let files: Option<Vec<_>> = column.map(|bytes| Codec::from_bytes(&bytes)).transpose()?;
    Ok(files.into_iter().flatten().map(folkmoot_session::files::made_safe).collect())
}
