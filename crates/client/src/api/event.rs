//! What the client tells the member.

use std::sync::Arc;

use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{ChannelId, EventId, MessageId, Scope};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::Message;

use super::{Cause, Gap, Refusal, Task};
use crate::GapChange;

#[derive(Debug, Clone)]
pub enum Event {
    /// A verified message, the member's own included. It may come again, say when it was sealed twice or is no longer
    /// hidden: whatever stores messages keeps one of each id, and shows it the first time that it is not hidden.
    Message(Arrival),
    /// One of the member's own messages has moved on.
    Outbox {
        id: MessageId,
        channel: ChannelId,
        progress: Progress,
    },
    /// This event is now part of the fold, whether or not it counts.
    Control(Arc<ControlEvent>),
    /// The client holds the key of the current epoch, which is now this one.
    Adopted {
        scope: Scope,
        epoch: EventId,
    },
    /// Something in [`super::Status`] other than the relays' health has changed, or the approval queue has.
    Status,
    /// Follows [`super::Command::Follow`] once a quorum of relays is sending the channel and its backlog is in.
    Following(ChannelId),
    /// The client was away too long to fetch all that it missed, had no room for messages that it could not show yet,
    /// or has waited too long for what would let it find or show some. It goes on trying to fetch them as history.
    Gap {
        /// Without one, it is in the mentions or in any followed channel.
        channel: Option<ChannelId>,
        /// It may begin before the channel was followed, which says nothing of that time.
        gap: Gap,
    },
    /// Whatever stores messages applies this to the channel's [`crate::Gaps`], no sooner than it stores those that came before.
    GapsChanged {
        channel: ChannelId,
        change: GapChange,
    },
    /// Part of a gap in this channel has been fetched unasked. [`Event::GapsChanged`] has said what is left of it.
    Filled(ChannelId),
    /// Messages from before this Unix second have come live, but under a restriction that they claim to precede. They have
    /// been given as history, and nothing needs fetching.
    Unannounced {
        until: u64,
    },
    Unread(ChannelId),
    /// [`crate::View::conversations`] may have changed.
    Conversations,
    /// [`crate::Client::casebook`] has changed.
    Reports,
    /// Answer with [`crate::Client::handle_kept`].
    WantsKept,
    /// Answer with [`crate::Client::handle_tallies`].
    WantsTallies,
    /// Answer with [`crate::Client::handle_summary`].
    WantsSummary(super::SummaryJob),
    /// Call [`crate::Client::handle_stored`] once every write so far would survive a power cut.
    WantsStored,
    Finished {
        task: Task,
        result: Result<Outcome, Refusal>,
    },
}

impl Event {
    pub(crate) fn skipped(channel: Option<ChannelId>, from: u64, until: u64) -> Self {
        Self::Gap { channel, gap: Gap { from, until, cause: Cause::Skipped } }
    }
}

#[derive(Debug, Clone)]
pub struct Arrival {
    pub message: Arc<Message>,
    /// Its place in the timeline: when it was sent, but never in the future.
    pub at_ms: u64,
    /// False if it was fetched as history.
    pub live: bool,
    /// It is live, but was sent while the member was not listening.
    pub was_missed: bool,
    /// It was fetched as history, and nothing but that keeps it from being live. See [`crate::Client::is_owed_live`].
    pub may_be_news: bool,
    pub hidden: Option<Hidden>,
    /// If it is hidden by a purge or a removal, what `hidden` would be without that.
    pub if_undone: Option<Hidden>,
    /// Only a post or an edit has one. If the doubt ends, the message comes again without it, hidden if it must go.
    pub mark: Option<PostMark>,
    /// It mentions everyone, or a role that the member had by then, and its author may do that.
    pub mentions_our_crowd: bool,
}

impl Arrival {
    /// Whether it is neither hidden nor marked.
    pub fn is_plain(&self) -> bool {
        self.hidden.is_none() && self.mark.is_none()
    }

    /// Whether it mentions `me`, who is this client's member, by name or as one of many.
    pub fn mentions(&self, me: folkmoot_protocol::ids::MemberKey) -> bool {
        self.mentions_our_crowd || self.message.content.body.mentions().contains(&me)
    }
}

/// Why every client keeps a message off the screen.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Hidden {
    #[error("its author was removed from the community")]
    AuthorRemoved,
    /// An older message that claims to precede its author's removal, demotion or timeout, or a limit on who may post.
    /// Nothing proves its date, so it may be shown only with a warning.
    #[error("it may have been written later than it says, when its author could not post")]
    Unverified,
    #[error("its author was banned, and their messages hidden")]
    Purged,
    #[error("staff removed it")]
    RemovedByStaff,
    #[error("its author was timed out")]
    TimedOut,
    #[error("only staff could post at the time")]
    StaffOnly,
}

/// Why a post is folded and notifies nobody. Nothing proves that it must be hidden, so it is kept, and readers may differ.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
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

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Progress {
    Queued(Hold),
    /// Sealed under this epoch of the community, and on its way.
    Sending {
        epoch: EventId,
    },
    /// Comes again as more relays acknowledge.
    Saved {
        acks: usize,
        relays: usize,
    },
    /// It was never sent, and never will be.
    Refused(Refusal),
    /// It will not be sent again, but a copy may have gone out already, so others may have it.
    Unconfirmed(Refusal),
}

/// Why the client is not sealing messages at the moment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Hold {
    #[error("offline: {reached} of the {needed} relays needed are in reach")]
    Offline { reached: usize, needed: usize },
    #[error(
        "{emptied} of the relays have lost their data, so the others must answer, or the owner must refill them, before the key is known to be current"
    )]
    RelaysEmptied { emptied: usize },
    /// Only on a device of the owner's. [`super::Command::GoOn`] ends it.
    #[error(
        "most relays have lost data, and this device may have missed a ban that they held. If another device has been online since this one, bring it online first. Then go on from this one (`moot relays go-on`)"
    )]
    Unconfirmed,
    #[error("catching up with the relays")]
    CatchingUp,
    #[error("waiting to be admitted")]
    NotAdmitted,
    #[error("waiting for the community's current key")]
    NoKey,
    #[error("waiting for staff to change the key")]
    AwaitingRotation,
    #[error(
        "the relays have not shown the key that your link names; if this lasts, open a newer link"
    )]
    BehindLink,
    #[error("the community now needs a newer version of Folkmoot, so update it")]
    Outdated,
    /// See [`super::Verification::Pending`].
    #[error("waiting until this device has checked the community's whole history")]
    Unverified,
    #[error("waiting for slow mode")]
    SlowMode,
    #[error("waiting for its turn under the community's limits on repeats and mentions")]
    Paced,
    #[error("waiting until enough servers have its files")]
    Uploading,
    #[error("waiting for earlier messages")]
    EarlierMessages,
    /// See [`super::Queued::held`].
    #[error("held until you resume or cancel it")]
    Held,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// A majority of the relays hold these control events.
    Saved(Vec<EventId>),
    Invite(Box<Invite>),
    /// What may still be on the former relays alone. If there is nothing, they can be retired.
    Owed(Vec<Owed>),
    /// The private scopes whose files nobody has said are copied: for the owner all, and for another member their own.
    /// For her it takes a loan of their keys too.
    FilesOwed(Vec<Scope>),
    NotedFiles(Box<super::NotedFiles>),
    /// A report is not proven if the relays no longer had its post, or one of the edits.
    Filed {
        is_proven: bool,
    },
    /// What the relays in reach had came before this, as [`Event::Message`].
    Amendments {
        /// The Unix seconds of which none is missing, but for what is `left`. Nothing if too few relays answered in time.
        whole: Option<std::ops::RangeInclusive<u64>>,
        /// What the relays could not give of each channel, or the member could not open.
        left: std::collections::BTreeMap<ChannelId, crate::Gaps>,
    },
    /// The messages came before this, as [`Event::Message`].
    History {
        /// The `until` for the next page, or `None` at the start of the channel.
        next: Option<u64>,
        /// Envelopes under keys that this member does not have. At least 1 while it cannot tell where the messages of some epoch are.
        locked: usize,
        /// The member is entitled to some of those keys, so the page is incomplete.
        lacks_key: bool,
        /// Relays that did not answer in full. Messages that only they hold are missing.
        unanswered: usize,
        /// A void rotation that this member cannot find or open may have moved the channel during the time that the page covers.
        unknown_address: bool,
        /// Some relay holds more junk than could be read through, and it may be the only honest one with a message.
        buried: bool,
    },
}

/// History that nobody has yet copied from some of the former relays.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Owed {
    /// A private channel, which any of its members can copy. Or else the log and the public channels, which the owner copies.
    pub scope: Scope,
    /// The URLs of those relays.
    pub from: Vec<String>,
    /// This member has copied all that it can find on those in reach, but lacks some of the keys that say where messages are.
    pub lacks_keys: bool,
}
