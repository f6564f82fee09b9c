//! Posts, and how the member's own are getting on.

use folkmoot_protocol::ids::{ChannelId, MessageId, RoleId};
use folkmoot_protocol::message::Body;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::{Attached, Gap, Id, Person};
use crate::timeline;

/// A message with its edits and reactions applied. Hidden ones are never given.
#[derive(Debug, Clone, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Post {
    pub id: Id<MessageId>,
    pub channel: Id<ChannelId>,
    pub author: Person,
    pub at: u64,
    /// Markdown, exactly as written.
    pub text: String,
    pub edited: bool,
    pub deleted: bool,
    /// Its author had been removed or restricted by the time this device saw it, so they could have backdated it.
    pub unverified: bool,
    /// Show it folded, with this reason. It notifies nobody.
    pub mark: Option<PostMark>,
    /// It, or the post that it quotes, may have been edited or deleted in a part of the channel that this device lacks.
    pub unchecked: bool,
    /// Later messages that this device has yet to fetch may add to its reactions, or withdraw some.
    pub reactions_unchecked: bool,
    pub reply_to: Option<Quote>,
    /// The first 16 digits of the ids of posts that its author had seen. Show it below those, whatever their dates.
    pub after: Vec<String>,
    /// The root of the thread that it is in.
    pub thread: Option<Id<MessageId>>,
    /// If it is such a root.
    pub replies: Option<Replies>,
    pub pinned: bool,
    pub mentions: Vec<Person>,
    /// The member roles that it mentions, and whether it mentions everyone, as far as its author may.
    pub mentions_roles: Vec<Id<RoleId>>,
    pub mentions_everyone: bool,
    /// In any of those three ways.
    pub mentions_me: bool,
    pub files: Vec<Attached>,
    pub reactions: Vec<Reaction>,
    /// For the member's own posts, if this device sent them.
    pub progress: Option<Progress>,
}

/// Why a post is in doubt. Other devices may have it without the mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum PostMark {
    /// Another post of its author's has this interval of slow mode.
    OverSlowMode,
    /// Staff have signed a removal or a restriction of its author, which cannot be judged until its past has come.
    RemovalPending,
    /// It came while the relays had yet to say whether its author may still post.
    Unsynced,
    /// The rest are the community's filters.
    BlockedWord,
    BlockedDomain,
    TooManyMentions,
    Repeated,
    NewcomersLink,
}

impl PostMark {
    pub fn is_filter(self) -> bool {
        !matches!(self, Self::OverSlowMode | Self::RemovalPending | Self::Unsynced)
    }
}

impl From<folkmoot_client::PostMark> for PostMark {
    fn from(mark: folkmoot_client::PostMark) -> Self {
        match mark {
            folkmoot_client::PostMark::OverSlowMode => Self::OverSlowMode,
            folkmoot_client::PostMark::RemovalPending => Self::RemovalPending,
            folkmoot_client::PostMark::Unsynced => Self::Unsynced,
            folkmoot_client::PostMark::BlockedWord => Self::BlockedWord,
            folkmoot_client::PostMark::BlockedDomain => Self::BlockedDomain,
            folkmoot_client::PostMark::TooManyMentions => Self::TooManyMentions,
            folkmoot_client::PostMark::Repeated => Self::Repeated,
            folkmoot_client::PostMark::NewcomersLink => Self::NewcomersLink,
        }
    }
}

/// Those of a thread's replies that this device has. The counts stop at 100.
#[derive(Debug, Clone, Copy, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Replies {
    pub count: usize,
    pub unread: usize,
    pub last_at: u64,
}

impl From<timeline::Replies> for Replies {
    fn from(replies: timeline::Replies) -> Self {
        Self { count: replies.count, unread: replies.unread, last_at: replies.last_ms }
    }
}

#[derive(Debug, Serialize, TS)]
pub struct Thread {
    pub root: Id<MessageId>,
    /// The root, or the latest reply if the root is deleted, hidden or not on this device.
    pub post: Post,
    pub replies: Replies,
}

/// How far a caller has dealt with what this home has stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct NewsCursor {
    pub posts: u64,
    pub changes: u64,
}

#[derive(Debug, Serialize, TS)]
#[ts(concrete(P = Post))]
pub struct News<P> {
    /// In the order of storing.
    pub new: Vec<P>,
    /// Earlier ones that have been edited, deleted or reacted to.
    pub changed: Vec<P>,
    pub next: NewsCursor,
    pub more: bool,
}

#[derive(Debug, Serialize, TS)]
pub struct Pins {
    /// Newest first.
    pub posts: Vec<Post>,
    /// How many more are pinned, and are hidden or could not be fetched.
    pub missing: usize,
}

/// The start of the post that another answers.
#[derive(Debug, Clone, Serialize, TS)]
#[serde(tag = "state", rename_all = "camelCase")]
pub enum Quote {
    Known {
        cursor: Cursor,
        author: Person,
        text: String,
    },
    /// It is deleted, hidden, or not on this device.
    Missing,
}

#[derive(Debug, Clone, Serialize, TS)]
pub struct Reaction {
    pub emoji: String,
    pub count: usize,
    pub mine: bool,
}

/// A place in a timeline.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, TS)]
pub struct Cursor {
    pub at: u64,
    pub id: Id<MessageId>,
}

impl From<timeline::Cursor> for Cursor {
    fn from(cursor: timeline::Cursor) -> Self {
        Self { at: cursor.at_ms, id: Id(cursor.id) }
    }
}

#[derive(Debug, Clone, Copy, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum Anchor {
    Newest,
    Before(Cursor),
    After(Cursor),
    /// Like `after`, but with the post itself.
    From(Cursor),
}

impl From<Anchor> for timeline::Page {
    fn from(anchor: Anchor) -> Self {
        let cursor = |cursor: Cursor| timeline::Cursor { at_ms: cursor.at, id: cursor.id.0 };
        match anchor {
            Anchor::Newest => Self::Newest,
            Anchor::Before(from) => Self::Before(cursor(from)),
            Anchor::After(from) => Self::After(cursor(from)),
            Anchor::From(from) => Self::After(cursor(from).just_before()),
        }
    }
}

#[derive(Debug, Serialize, TS)]
pub struct Page {
    /// Oldest first.
    pub posts: Vec<Post>,
    /// Whether there may be more in the direction read.
    pub more: bool,
    /// Messages in this stretch under keys that this member has not been given. At least 1 without the current key.
    pub locked: usize,
    /// Whether a saved message, an edit or a deletion could be missing from what has been fetched.
    pub partial: bool,
    /// What this device may lack of this stretch, oldest first.
    pub gaps: Vec<Gap>,
}

#[derive(Debug, Clone, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Delivery {
    pub id: Id<MessageId>,
    pub channel: Id<ChannelId>,
    /// Given while a post waits, and once it is given up. Absent for a reaction, an edit or a deletion.
    pub text: Option<String>,
    /// Given along with `text`.
    pub thread: Option<Id<MessageId>>,
    /// So are these.
    pub reply_to: Option<Id<MessageId>>,
    pub files: Vec<Attached>,
    /// Given in place of `text` for those.
    pub change: Option<Change>,
    pub progress: Progress,
}

/// What one of the member's messages does to a post.
#[derive(Debug, Clone, Serialize, TS)]
#[serde(tag = "kind", rename_all = "camelCase")]
pub enum Change {
    Edit { post: Id<MessageId>, text: String },
    React { post: Id<MessageId>, emoji: String, on: bool },
    Delete { post: Id<MessageId> },
}

impl Change {
    pub(crate) fn of(body: &Body) -> Option<Self> {
        match *body {
            Body::Post { .. } | Body::RichPost { .. } | Body::Unknown(_) => None,
            Body::Edit { of, ref text } => Some(Self::Edit { post: Id(of), text: text.clone() }),
            Body::React { to, ref emoji, on } => {
                Some(Self::React { post: Id(to), emoji: emoji.clone(), on })
            }
            Body::Delete { of } => Some(Self::Delete { post: Id(of) }),
        }
    }
}

#[derive(Debug, Clone, Serialize, TS)]
#[serde(tag = "state", rename_all = "camelCase")]
pub enum Progress {
    Queued {
        reason: String,
    },
    Sending,
    Saved {
        acks: usize,
        relays: usize,
    },
    Refused {
        reason: String,
    },
    /// Given up, but a copy may have gone out first.
    Unconfirmed {
        reason: String,
    },
    Cancelled,
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Unread {
    pub channel: Id<ChannelId>,
    /// In an open direct conversation, every unread post counts.
    pub mentions: usize,
    /// The oldest of those.
    pub first_mention: Option<Cursor>,
    pub read_at: u64,
}
