//! Messages as a member sees them, and the news of an open community.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_client::Progress;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::extras::MessageRef;
use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, MessageId, Scope};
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
    /// The posts that its author had seen, below which it is [shown](crate::order).
    pub after: Vec<MessageRef>,
    /// The root of the thread that it is in.
    pub thread: Option<MessageId>,
    /// If it is such a root.
    pub replies: Option<Replies>,
    pub mentions: Vec<MemberKey>,
    /// Everyone, or the member roles that it names. That notifies nobody unless its author may.
    pub crowds: Vec<folkmoot_protocol::roles::Crowd>,
    /// It has notified the member, by name or as one of those.
    pub mentions_me: bool,
    /// Their names are safe to show and to save under. None once deleted.
    #[serde(serialize_with = "crate::api::Attached::all")]
    pub files: Vec<Attachment>,
    pub edited: bool,
    pub deleted: bool,
    /// Its author had been removed or restricted when this home fetched it. It claims to be from before that, but they
    /// could have backdated it, so show it with a warning. Such posts are never announced, and never count as unread.
    /// A post also has this mark if its last edit is in doubt.
    pub unverified: bool,
    /// Why it is in doubt, if it is. Show it folded. It notifies nobody, and does not count as unread.
    pub mark: Option<crate::api::PostMark>,
    /// It, or the post that it answers, may have been edited or deleted in a part of the channel that this home lacks.
    #[serde(skip)]
    pub unchecked: bool,
    /// Later messages that this home has yet to fetch may add to its reactions, or withdraw some.
    #[serde(skip)]
    pub reactions_unchecked: bool,
    /// In the order of their emoji.
    pub reactions: Vec<Reaction>,
    /// For posts sent from this home.
    pub saved: Option<Acks>,
    /// Its place in the order in which this home stored posts.
    #[serde(skip)]
    pub serial: u64,
    /// False if it was fetched as history.
    #[serde(skip)]
    pub live: bool,
    /// It is live, but was sent while this home was not listening.
    #[serde(skip)]
    pub was_missed: bool,
    /// In an [`Update::Changed`]: this change has made it mention the member.
    #[serde(skip)]
    pub adds_mention: bool,
    /// If it is told of for an edit, a deletion or a reaction: the serial up to which those are told of with it. Otherwise 0.
    #[serde(skip)]
    pub change: u64,
}

impl Post {
    /// Whether a follower is told of it. One whose date is unverified counts only if it was missed while following, since
    /// in history it may be a removed account's.
    pub fn is_news(&self) -> bool {
        self.live || !self.unverified
    }

    /// Its text, or without any the name of its first file.
    pub fn gist(&self) -> &str {
        self.files.first().filter(|_| self.text.is_empty()).map_or(&self.text, |file| &file.name)
    }

    /// The root of the thread that it is in, or would begin.
    pub fn root(&self) -> MessageId {
        self.thread.unwrap_or(self.id)
    }

    pub fn cursor(&self) -> Cursor {
        Cursor { at_ms: self.at_ms, id: self.id }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Reaction {
    pub emoji: String,
    pub by: Vec<MemberKey>,
}

/// Those of a thread's replies that this home has. The counts stop at 100.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Replies {
    pub count: usize,
    /// Others' replies since the member last read the thread on this device, or answered in it.
    pub unread: usize,
    pub last: MessageId,
    pub last_ms: u64,
}

/// Which posts of a channel are meant.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    All,
    /// Those that are in no thread.
    Main,
    /// This root, and the replies in its thread.
    Thread(MessageId),
}

impl Part {
    pub fn of(thread: Option<MessageId>, without_threads: bool) -> Self {
        thread.map_or(if without_threads { Self::Main } else { Self::All }, Self::Thread)
    }

    pub fn has(self, post: &Post) -> bool {
        match self {
            Self::All => true,
            Self::Main => post.thread.is_none(),
            Self::Thread(root) => post.id == root || post.thread == Some(root),
        }
    }
}

/// A series of pages, each of which goes on from an end of another. It has every post once, even one that moves meanwhile.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Paging {
    pub part: Part,
    /// Any number, which tells it from other series that the same process reads at the same time.
    pub pager: u64,
}

impl Paging {
    /// The `pager`s from here on are for callers who gave none. Each keeps its own place, and can go on from another's as 0 does.
    pub const FIRST_UNNAMED: u64 = 1 << 63;
}

impl From<Part> for Paging {
    fn from(part: Part) -> Self {
        Self { part, pager: 0 }
    }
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

impl Cursor {
    /// The Unix second, which is as finely as relays list messages.
    pub fn second(self) -> u64 {
        self.at_ms / 1000
    }

    /// The place after which this one comes next.
    pub fn just_before(mut self) -> Self {
        for byte in self.id.0.iter_mut().rev() {
            *byte = byte.wrapping_sub(1);
            if *byte != u8::MAX {
                return self;
            }
        }
        Self { at_ms: self.at_ms.saturating_sub(1), ..self }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Page {
    Newest,
    Before(Cursor),
    After(Cursor),
}

impl Page {
    pub fn anchor(self) -> Option<Cursor> {
        match self {
            Self::Newest => None,
            Self::Before(anchor) | Self::After(anchor) => Some(anchor),
        }
    }
}

/// What the member has been shown.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Shown {
    /// For each channel without its threads, the first and last Unix milliseconds of each stretch.
    pub channels: BTreeMap<ChannelId, Vec<[u64; 2]>>,
    pub threads: Vec<ThreadShown>,
    /// The stretches in which every mention counts as shown. Elsewhere one may have come after the posts around it were.
    pub mentions_in: BTreeMap<ChannelId, Vec<[u64; 2]>>,
    /// The other mentions, each by the last four bytes of its id in upper-case hex.
    pub mentions: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadShown {
    pub channel: ChannelId,
    pub root: MessageId,
    /// Unix milliseconds.
    pub from: u64,
    pub until: u64,
}

/// What the member has not read in a channel, among the posts that this home has stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Mark {
    pub channel: ChannelId,
    pub read_ms: u64,
    /// Others' posts since then, and earlier ones that were never shown. Counts up to 100.
    pub unread: usize,
    /// Those that mention the member. Counts up to 100.
    pub mentions: usize,
    /// The oldest of those.
    pub first_mention: Option<Cursor>,
}

/// Which channels to give the [`Mark`] of.
#[derive(Debug, Clone)]
pub enum MarksOf {
    /// Those that have been read, followed or heard from.
    All,
    /// Those of which this home has posts or mentions. No other has anything unread.
    Stored,
    These(Vec<ChannelId>),
}

/// See [`Update::MentionToFetch`].
#[derive(Debug, Clone, Copy)]
pub struct AbsentMention {
    pub channel: ChannelId,
    pub post: MessageId,
    pub edited_ms: u64,
}

/// What an open community tells its member.
#[derive(Debug, Clone)]
pub enum Update {
    /// A post that this home had never stored, the member's own included. `live` is false for history.
    Posted { post: Arc<Post>, live: bool },
    /// The same for a post that has a [`Post::mark`]. If that is lifted, the post comes as [`Update::Posted`].
    Marked(Arc<Post>),
    /// A post was edited, deleted or reacted to.
    Changed(Arc<Post>),
    /// A post was sent more than once, and has taken the date of an earlier copy that came later.
    Moved(Arc<Post>),
    /// One of the member's own messages has moved on.
    Outbox { id: MessageId, channel: ChannelId, progress: Progress },
    /// This event is now part of the fold, whether or not it counts, so the view may have changed.
    Control(Arc<ControlEvent>),
    /// The member holds the key of the current epoch, which is now this one.
    Adopted { scope: Scope, epoch: EventId },
    /// The status or the approval queue has changed.
    Status,
    /// A followed channel's backlog is stored, and a quorum of relays is sending the rest.
    Following(ChannelId),
    /// Messages from this Unix second or before were passed over. Those of followed channels may yet come, as history.
    /// Without a channel, they may be of any.
    Gap { channel: Option<ChannelId>, until: u64 },
    /// What this home may lack of a channel has changed, as it does with each page that is fetched.
    GapsChanged(ChannelId),
    /// Some posts that an undo shows again have been fetched. Their text had been erased. Or a marked post has been taken back.
    Restored,
    /// An edit has named the member in a post that this home lacks. Once fetched, that comes with [`Post::adds_mention`].
    MentionToFetch(AbsentMention),
    /// The member has read more of this channel, in the app or with a command.
    Read(ChannelId),
    /// There is news in a channel given to `Command::WatchUnread`.
    Unread(ChannelId),
    /// The direct conversations in the view may have changed.
    Conversations,
    /// Reports, appeals or notes that have been asked for may have changed.
    Reports,
    /// Why the disk is refusing writes, or nothing once it takes them again.
    Disk(Option<String>),
    /// This subscriber fell behind and missed updates. The store has all that they said.
    Lagged,
}

#[cfg(test)]
impl Post {
    /// A plain post whose id is made from `number`.
    pub(crate) fn numbered(number: u32, at_ms: u64) -> Self {
        let mut id = MessageId([0; _]);
        id.0[..4].copy_from_slice(&number.to_be_bytes());
        Self {
            id,
            channel: ChannelId([1; _]),
            author: folkmoot_protocol::ids::PublicKey([1; _]),
            name: String::new(),
            at_ms,
            text: String::new(),
            reply_to: None,
            after: Vec::new(),
            thread: None,
            replies: None,
            mentions: Vec::new(),
            crowds: Vec::new(),
            mentions_me: false,
            files: Vec::new(),
            edited: false,
            deleted: false,
            unverified: false,
            mark: None,
            unchecked: false,
            reactions_unchecked: false,
            reactions: Vec::new(),
            saved: None,
            serial: number.into(),
            live: false,
            was_missed: false,
            adds_mention: false,
            change: 0,
        }
    }
}
