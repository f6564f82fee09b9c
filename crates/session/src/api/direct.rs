//! Direct conversations.

use folkmoot_protocol::direct;
use folkmoot_protocol::ids::ChannelId;
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::{Id, Person};

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Conversations {
    /// The last used first.
    pub all: Vec<Conversation>,
    pub takes_requests: bool,
    /// Conversations and blocks from before a change or a wipe of the relays may be on the member's other devices alone.
    pub may_lack_earlier: bool,
    /// How many requests are not listed meanwhile, since their senders may be blocked. `takeRequests` lists them.
    pub held_requests: usize,
    /// Some request is not listed until a lockdown, or its sender's timeout, is over.
    pub withholds_requests: bool,
    /// There are more requests than are listed. `olderRequests` gives them.
    pub more_requests: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Conversation {
    /// Use it wherever a call takes a channel.
    pub channel: Id<ChannelId>,
    pub with: Person,
    pub state: ConversationState,
    /// The other is no longer a member, so nothing can be sent.
    pub ended: bool,
    /// It is a request that claims to precede a lockdown or its sender's timeout, and may be backdated. Do not count it as news.
    pub unverified: bool,
    /// The time of its last post or decision, or 0.
    pub used_at: u64,
}

#[derive(Debug, Serialize, TS)]
pub struct OlderRequests {
    /// The latest first.
    pub requests: Vec<OlderRequest>,
    /// The time before which there may be more.
    pub next: Option<u64>,
    /// Too few relays have answered, so some may be missing.
    pub partial: bool,
}

#[derive(Debug, Serialize, TS)]
pub struct OlderRequest {
    pub from: Person,
    pub at: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum ConversationState {
    Request,
    Open,
    Closed,
    Blocked,
}

impl From<folkmoot_client::ConversationState> for ConversationState {
    fn from(state: folkmoot_client::ConversationState) -> Self {
        match state {
            folkmoot_client::ConversationState::Request => Self::Request,
            folkmoot_client::ConversationState::Open => Self::Open,
            folkmoot_client::ConversationState::Closed => Self::Closed,
            folkmoot_client::ConversationState::Blocked => Self::Blocked,
        }
    }
}

/// What a member can decide about a conversation.
#[derive(Debug, Clone, Copy, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum Stance {
    Open,
    Closed,
    Blocked,
}

impl From<Stance> for direct::Stance {
    fn from(stance: Stance) -> Self {
        match stance {
            Stance::Open => Self::Open,
            Stance::Closed => Self::Closed,
            Stance::Blocked => Self::Blocked,
        }
    }
}
