use std::cmp::Reverse;
use std::ops::Deref;

use super::{Action, Rank};
use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto::{self, SecretKey, Signature};
use crate::ids::{CommunityId, EventId, MemberKey, Scope};
use crate::limits::{MAX_BATCH, MAX_CONTROL_EVENT_BYTES, MAX_EDITS, MAX_PARENTS};
use crate::signatures::{self, Signed};

const VERSION: u8 = 1;

/// Why bytes are not a control event of this community.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ControlError {
    #[error("malformed control event: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the control event's signature is wrong")]
    BadSignature,
    #[error("the control event belongs to another community")]
    ForeignCommunity,
}

/// What a control event says, before it is signed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draft {
    /// Absent in the genesis, whose id becomes the community's.
    pub community: Option<CommunityId>,
    /// The grant that the signer acts under. Absent for the owner.
    pub under: Option<EventId>,
    /// Sorted. Empty only in the genesis.
    pub parents: Vec<EventId>,
    /// The Unix time that the signer claims. Shown in the audit log; no verdict reads it.
    pub at: u64,
    pub action: Action,
}

impl Codec for Draft {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.community, self.under).encode(out);
        self.parents.encode(out);
        self.at.encode(out);
        self.action.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ((community, under), (parents, (at, action))) = input.read()?;
        let mut draft = Self { community, under, parents, at, action };
        // A wrapped action that breaks its rules stays unknown, so that every version places the same events.
        if matches!(draft.action, Action::Succeed { .. })
            && let Some(wrapped) = draft.action.wrapped().filter(|_| draft.check_shape().is_err())
        {
            draft.action = Action::Unknown(wrapped);
        }
        Ok(draft)
    }
}

impl Draft {
    pub fn sign(self, key: &SecretKey) -> Result<ControlEvent, ControlError> {
        let mut event = Unverified::new(key.public(), self, [0; 64])?;
        event.signature = key.sign(&event.id.0);
        Ok(ControlEvent(event))
    }

    fn check_shape(&self) -> Result<(), DecodeError> {
        if let Action::Genesis { .. } = self.action {
            let bare = self.community.is_none() && self.under.is_none() && self.parents.is_empty();
            return if bare { Ok(()) } else { Err(DecodeError::Invalid("a genesis with a past")) };
        }
        self.community.ok_or(DecodeError::Invalid("an event without a community"))?;
        check_list("the list of parents", &self.parents, MAX_PARENTS, |parent| *parent)?;
        match &self.action {
            Action::Admit { scope: Scope::Channel(channel), .. }
            | Action::Kick { scope: Scope::Channel(channel), .. }
            | Action::Rotate { scope: Scope::Channel(channel), .. }
                if channel.scope() != Scope::Channel(*channel) =>
            {
                Err(DecodeError::Invalid("the roster of a channel that has none of its own"))
            }
            Action::Grant { rank: Rank::MEMBER, .. } => {
                Err(DecodeError::Invalid("a grant of no rank"))
            }
            Action::Admit { members, .. } => {
                check_list("the list of accounts", members, MAX_BATCH, |new| new.member)
            }
            Action::Kick { targets, .. }
            | Action::Ban { targets, .. }
            | Action::Unban { targets } => {
                check_list("the list of accounts", targets, MAX_BATCH, |target| *target)
            }
            Action::Succeed { number, heir, bans, .. }
                if *number == 0 || bans.contains(heir) || self.under.is_some() =>
            {
                Err(DecodeError::Invalid("a succession"))
            }
            Action::Succeed { bans, .. } if !bans.is_empty() => {
                check_list("the list of accounts", bans, MAX_BATCH, |target| *target)
            }
            Action::Edit { edits } => {
                check_list("the list of edits", edits, MAX_EDITS, |edit| edit.field)
            }
            _ => Ok(()),
        }
    }
}

pub(super) fn check_list<T, K: Ord>(
    what: &'static str,
    list: &[T],
    most: usize,
    key: fn(&T) -> K,
) -> Result<(), DecodeError> {
    if list.len() > most {
        Err(DecodeError::TooLarge(what))
    } else if list.is_empty() || !list.is_sorted_by(|a, b| key(a) < key(b)) {
        Err(DecodeError::NotCanonical(what))
    } else {
        Ok(())
    }
}

/// A well-formed control event whose signature has not been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unverified {
    id: EventId,
    signer: MemberKey,
    draft: Draft,
    signature: Signature,
    size: u32,
}

impl Unverified {
    pub fn new(signer: MemberKey, draft: Draft, signature: Signature) -> Result<Self, DecodeError> {
        draft.check_shape()?;
        let mut body = Vec::new();
        encode_body(&signer, &draft, &mut body);
        let size = body.len() + signature.len();
        if size > MAX_CONTROL_EVENT_BYTES {
            return Err(DecodeError::TooLarge("the control event"));
        }
        let id = EventId(crypto::hash("folkmoot/1/control", &[&body]));
        Ok(Self { id, signer, draft, signature, size: size as u32 })
    }

    pub fn verify(self, community: CommunityId) -> Result<ControlEvent, ControlError> {
        if self.community() != community {
            return Err(ControlError::ForeignCommunity);
        }
        self.signer.verify(&self.id.0, &self.signature).map_err(|_| ControlError::BadSignature)?;
        Ok(ControlEvent(self))
    }

    /// The same for many at once, which costs a third as much. One wrong signature fails them all.
    pub fn verify_all(
        events: Vec<Self>,
        community: CommunityId,
    ) -> Result<Vec<ControlEvent>, ControlError> {
        if events.iter().any(|event| event.community() != community) {
            return Err(ControlError::ForeignCommunity);
        }
        let signed = events.iter().map(|event| Signed {
            key: event.signer,
            hash: event.id.0,
            signature: &event.signature,
        });
        match signatures::are_all_right(&Vec::from_iter(signed)) {
            true => Ok(events.into_iter().map(ControlEvent).collect()),
            false => Err(ControlError::BadSignature),
        }
    }

    /// Skips the signature check, for an event read back from the client's own disk, where only checked ones go.
    pub fn checked_before(self) -> ControlEvent {
        ControlEvent(self)
    }

    /// Stands for what a checkpoint covers. It has no signature, and `id` is not its hash.
    pub(crate) fn stand_in(id: EventId, signer: MemberKey, draft: Draft) -> ControlEvent {
        ControlEvent(Self { id, signer, draft, signature: [0; 64], size: 0 })
    }

    pub(crate) fn erase_signature(&mut self) {
        self.signature = [0; 64];
    }

    pub fn id(&self) -> EventId {
        self.id
    }

    pub fn signer(&self) -> MemberKey {
        self.signer
    }

    pub fn community(&self) -> CommunityId {
        self.draft.community.unwrap_or(CommunityId(self.id.0))
    }

    pub fn under(&self) -> Option<EventId> {
        self.draft.under
    }

    pub fn parents(&self) -> &[EventId] {
        &self.draft.parents
    }

    pub fn at(&self) -> u64 {
        self.draft.at
    }

    /// Whom it would give a term.
    pub fn appointee(&self) -> Option<MemberKey> {
        match *self.action() {
            Action::Genesis { .. } => Some(self.signer()),
            Action::Grant { to, .. } | Action::Succeed { heir: to, .. } => Some(to),
            _ => None,
        }
    }

    /// Of two successions, the one with the greater claim wins.
    pub fn claim(&self) -> Option<(u64, Reverse<EventId>)> {
        match *self.action() {
            Action::Succeed { number, .. } => Some((number, Reverse(self.id))),
            _ => None,
        }
    }

    pub fn action(&self) -> &Action {
        &self.draft.action
    }

    pub fn signature(&self) -> &Signature {
        &self.signature
    }

    /// The length of the encoding.
    pub fn size(&self) -> usize {
        self.size as usize
    }
}

fn encode_body(signer: &MemberKey, draft: &Draft, out: &mut Vec<u8>) {
    out.push(VERSION);
    signer.encode(out);
    draft.encode(out);
}

impl Codec for Unverified {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_body(&self.signer, &self.draft, out);
        self.signature.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match input.read()? {
            VERSION => Self::new(input.read()?, input.read()?, input.read()?),
            tag => Err(DecodeError::Unknown { what: "protocol version", tag }),
        }
    }
}

/// A control event that its signer really signed. Whether it counts is for the fold to say.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ControlEvent(Unverified);

impl Deref for ControlEvent {
    type Target = Unverified;

    fn deref(&self) -> &Unverified {
        &self.0
    }
}
