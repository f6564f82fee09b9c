//! A payload, opened and decoded.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_protocol::control::{ControlEvent, Unverified};
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::keys::Piece;
use folkmoot_protocol::limits::MAX_PAYLOAD_BYTES;
use folkmoot_protocol::pack::unpack;
use folkmoot_protocol::wire::Payload;

#[derive(Debug)]
pub enum DecodedPayload {
    Event(Box<Unverified>),
    /// `needs` are the parents that lie outside the pack.
    Pack {
        events: Vec<Unverified>,
        needs: Vec<EventId>,
        weight: usize,
    },
    /// A pack whose signatures have been checked, up to the first that was forged.
    Checked {
        events: Vec<Arc<ControlEvent>>,
        needs: Vec<EventId>,
        weight: usize,
    },
    Piece(Piece),
    Delivery(Vec<(MemberKey, Box<[u8]>)>),
    Request(Box<[u8]>),
    Presence {
        device: [u8; 8],
        claim_ms: u32,
    },
    Copies,
    Mark,
    Receipt,
    Withdrawals,
    Attestation,
    Loan,
    Entry,
    Knock,
    Claim,
    Checkpoint,
}

impl DecodedPayload {
    pub fn open(content: &[u8], address: &Address) -> Option<Self> {
        Some(match address.control.open(content).ok()? {
            Payload::Control(event) => Self::Event(event),
            Payload::Pack(bytes) => {
                let events = unpack(&bytes, address.community).ok()?;
                let inside: BTreeSet<_> = events.iter().map(Unverified::id).collect();
                let cited: BTreeSet<_> =
                    events.iter().flat_map(Unverified::parents).copied().collect();
                let weight = events.iter().map(|event| size_of_val(event) + event.size()).sum();
                Self::Pack { needs: cited.difference(&inside).copied().collect(), events, weight }
            }
            Payload::Piece(bytes) => Self::Piece(Piece::new(&bytes)),
            Payload::Delivery(sealed) => Self::Delivery(sealed),
            Payload::Request(sealed) => Self::Request(sealed),
            Payload::Presence { device, claim_ms } => Self::Presence { device, claim_ms },
            Payload::Copies(_) => Self::Copies,
            Payload::Mark { .. } => Self::Mark,
            Payload::Receipt { .. } => Self::Receipt,
            Payload::Withdrawals(_) | Payload::MembersWithdrawals { .. } => Self::Withdrawals,
            Payload::Attestation(_) => Self::Attestation,
            Payload::Loan(_) => Self::Loan,
            Payload::Entry { .. } => Self::Entry,
            Payload::Knock => Self::Knock,
            Payload::Claim { .. } => Self::Claim,
            Payload::Manifest(_) | Payload::Part(_) => Self::Checkpoint,
        })
    }

    pub fn is_unchecked_pack(&self) -> bool {
        matches!(self, Self::Pack { .. })
    }

    pub fn unverified(&self) -> &[Unverified] {
        match self {
            Self::Event(event) => std::slice::from_ref(event),
            Self::Pack { events, .. } => events,
            _ => &[],
        }
    }

    /// Whether it holds the community's genesis, and that shows `address` to be forged. The community's id is a hash
    /// of the genesis, so no signature needs checking.
    pub fn disproves(&self, address: &Address) -> bool {
        self.unverified().iter().any(|event| {
            event.id() == address.community.genesis()
                && !address.matches_genesis(event.signer(), event.action())
        })
    }

    pub fn verified(&self) -> &[Arc<ControlEvent>] {
        match self {
            Self::Checked { events, .. } => events,
            _ => &[],
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = EventId> {
        let verified = self.verified().iter().map(|event| event.id());
        self.unverified().iter().map(Unverified::id).chain(verified)
    }

    /// About the memory that a pack takes, which can be 15 times its size. None counts for less than a full one's size.
    pub fn weight(&self) -> usize {
        match self {
            Self::Pack { weight, .. } | Self::Checked { weight, .. } => {
                MAX_PAYLOAD_BYTES.max(*weight)
            }
            _ => 0,
        }
    }

    pub fn needs(&self) -> &[EventId] {
        match self {
            Self::Pack { needs, .. } | Self::Checked { needs, .. } => needs,
            _ => &[],
        }
    }
}
