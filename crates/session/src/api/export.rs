//! The parts of an export. Paths are relative to its folder, and safe to join to it.

use folkmoot_protocol::ids::{ChannelId, CommunityId, MessageId};
use serde::Serialize;
use ts_rs::TS;

use super::{Cursor, Id};

/// With a list of the reasons why it is `incomplete`, this is an export's `index.json`.
#[derive(Debug, Serialize, TS)]
pub struct ExportIndex {
    pub community: Id<CommunityId>,
    pub name: String,
    pub channels: Vec<ExportedChannel>,
}

#[derive(Debug, Serialize, TS)]
pub struct ExportedChannel {
    pub id: Id<ChannelId>,
    pub name: String,
    pub topic: String,
    pub unreadable: Vec<&'static str>,
    pub path: String,
}

#[derive(Debug, Default, Serialize, TS)]
pub struct ExportPage {
    /// One post on each, oldest first.
    pub lines: String,
    pub posts: usize,
    pub files: Vec<ExportedFile>,
    /// Absent on the last page.
    pub next: Option<Cursor>,
}

#[derive(Debug, Serialize, TS)]
pub struct ExportedFile {
    pub post: Id<MessageId>,
    pub index: usize,
    pub path: String,
}
