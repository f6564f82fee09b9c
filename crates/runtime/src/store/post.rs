//! Messages as a member sees them.

use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use serde::{Deserialize, Serialize};

/// A post with its edits, deletion and reactions applied.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Post {
    pub id: MessageId,
    pub channel: ChannelId,
    pub author: MemberKey,
    /// What the author went by at the time. Names are not unique.
    pub name: String,
    pub at_ms: u64,
    /// Empty once deleted.
    pub text: String,
    pub reply_to: Option<MessageId>,
    pub mentions: Vec<MemberKey>,
    pub edited: bool,
    pub deleted: bool,
    /// Its author had been removed or restricted when this home fetched it. It claims to be from before that, but they
    /// could have backdated it, so show it with a warning. Such posts are never announced, and never count as unread.
    pub unverified: bool,
    /// In the order of their emoji.
    pub reactions: Vec<Reaction>,
    /// For posts sent from this home.
    pub saved: Option<Acks>,
    /// Its place in the order in which this home stored posts. See [`crate::Community::stored_after`].
    #[serde(skip)]
    pub serial: u64,
    /// False if it was fetched as history.
    #[serde(skip)]
    pub live: bool,
}

impl Post {
    pub fn cursor(&self) -> Cursor {
        Cursor { at_ms: self.at_ms, id: self.id }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Reaction {
    pub emoji: String,
    pub by: Vec<MemberKey>,
}

/// How many of the community's relays have acknowledged a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Acks {
    pub acks: usize,
    pub relays: usize,
}

/// A place in a timeline. The id orders the posts of one millisecond.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub at_ms: u64,
    pub id: MessageId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Page {
    Newest,
    Before(Cursor),
    After(Cursor),
}

/// What the member has not read in a channel, among the posts that this home has stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Mark {
    pub channel: ChannelId,
    pub read_ms: u64,
    /// Others' posts since then. Counts up to 100.
    pub unread: usize,
    /// Those that mention the member. Counts up to 100.
    pub mentions: usize,
}
