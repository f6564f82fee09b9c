//! What an item is about, and which decisions on that its device had seen.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::direct::Choice;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, RoleId, Scope};

use super::Known;
use crate::io::{Amended, Toggle};
use crate::log::fold::Fold;
use crate::log::roles;
use crate::membership::decisions::Position;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Post(MessageId),
    /// Whether the member has reacted to a post with one [emoji](Toggle::emoji).
    Reaction(MessageId, [u8; 16]),
    /// Whether the member is in the community, or has a role.
    Standing(Scope),
    Conversation(MemberKey),
}

impl Subject {
    /// That of an edit or a deletion of `post`, or of a reaction to it.
    pub fn of_amendment(post: MessageId, toggle: Option<Toggle>) -> Self {
        toggle.map_or(Self::Post(post), |toggle| Self::Reaction(post, toggle.emoji))
    }
}

/// A decision of the member's that is not in the log.
#[derive(Debug, Clone)]
pub enum Rival {
    Amendment(Amended),
    Choice(Choice),
}

impl Rival {
    pub(super) fn overrules(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Amendment(new), Self::Amendment(old)) => {
                (new.is_deletion, new.written_ms) > (old.is_deletion, old.written_ms)
            }
            (Self::Choice(new), Self::Choice(old)) => new.overrules(old),
            _ => false,
        }
    }
}

#[derive(Debug, Clone)]
pub struct Basis {
    pub log: Known,
    /// The newest decision outside the log: a request's date, or when an edit or a reaction was written. Each is dated after all that its
    /// device had seen, so the number only names a version.
    pub decided: u64,
    /// For a wish, where the log had the member.
    pub position: Position,
    /// For a wish, a steward had yet to answer this device's request for the opposite.
    pub awaits_answer: bool,
    /// For an amendment, the others of its post that were queued here before it.
    pub own: Vec<MessageId>,
    /// For a block, the [`Choice`] that it replaces. That has no length of its own.
    choice: Option<Box<[u8]>>,
}

codec_struct!(Basis { log, decided, position, awaits_answer, own, choice });

impl Basis {
    pub fn new(log: Known) -> Self {
        let (position, own) = (Position::default(), Vec::new());
        Self { log, decided: 0, position, awaits_answer: false, own, choice: None }
    }

    pub fn choice(&self) -> Option<Choice> {
        self.choice.as_ref().and_then(|bytes| Choice::from_bytes(bytes).ok())
    }

    pub fn includes(&self, rival: &Rival) -> bool {
        match rival {
            Rival::Amendment(it) => {
                self.own.contains(&it.id) || !it.is_deletion && it.written_ms <= self.decided
            }
            Rival::Choice(choice) => self.choice().is_some_and(|known| !choice.overrules(&known)),
        }
    }

    pub fn take_in(&mut self, rival: &Rival) {
        match rival {
            _ if self.includes(rival) => {}
            Rival::Amendment(amended) => self.decided = self.decided.max(amended.written_ms),
            Rival::Choice(choice) => self.choice = Some(choice.to_bytes().into()),
        }
    }
}

pub fn needs_role(fold: &Fold, channel: ChannelId, role: RoleId) -> bool {
    fold.scope_of(channel) == role.scope()
        || roles::posters(&fold.authority, channel).contains(&role)
}
