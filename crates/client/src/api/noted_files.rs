//! What the notes of files say, for a copier who cannot read their posts.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::file::NotedFile;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct NotedFiles {
    /// Those that have not been deleted, each with the Unix second of its newest note.
    pub posted: BTreeMap<NotedFile, u64>,
    pub deleted: BTreeSet<NotedFile>,
    /// The relays that have not given all their notes are too few to have saved a post.
    pub is_whole: bool,
}
