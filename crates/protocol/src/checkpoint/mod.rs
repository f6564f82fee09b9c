//! Checkpoints: what a long log comes to at one rotation, so that a newcomer can talk before she has folded it.
//!
//! The owner names who may vouch in a [`Warrant`]. A voucher [makes](crate::authority::Authority::checkpoint) a [`Checkpoint`], and
//! publishes it as [`Part`]s and a [`Manifest`]. A newcomer starts a [provisional fold](crate::authority::Authority::provisional)
//! from it, and later makes it again from the whole log. `journal/checkpoints.md` says whom she trusts meanwhile.

mod accounts;
mod manifest;
mod parts;
mod warrant;

pub(crate) use accounts::{Accounts, Standing};
pub use manifest::Manifest;
pub use parts::{Contents, Offer, Part, PartName};
pub use warrant::Warrant;

use crate::codec::{Codec, DecodeError};
use crate::control::{Action, ControlError, Edit, Rank, Unverified, Value};
use crate::crypto;
use crate::ids::{CommunityId, EventId, MemberKey};
use crate::{codec_enum, codec_struct};

/// Why what a voucher has published is of no use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    #[error("part {0:.8} of the checkpoint has not arrived")]
    Missing(PartName),
    #[error("malformed checkpoint: {0}")]
    Malformed(#[from] DecodeError),
    #[error("the manifest's signature is wrong")]
    BadSignature,
    #[error("in the checkpoint, {0}")]
    Event(#[from] ControlError),
}

/// The state in the past of one rotation, its **base**. It depends on nothing else, but for which signature an event has.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Checkpoint {
    pub(crate) genesis: Unverified,
    /// The line of owners.
    pub(crate) successions: Vec<Unverified>,
    /// Those of the sitting terms. They are whole because a sender's attestations carry them.
    pub(crate) grants: Vec<Unverified>,
    /// The ended terms that those were granted under, for the same reason.
    pub(crate) ended_grants: Vec<Unverified>,
    /// The rotation that brought the request key, unless that is the base.
    pub(crate) renewal: Option<Unverified>,
    pub(crate) base: Unverified,
    pub(crate) offset: u64,
    /// The events by sitting staff that precede the base and claim a later date.
    pub(crate) postdated: Vec<EventId>,
    /// By offset and then id.
    pub(crate) editions: Vec<Edition>,
    /// The places of two editions of one field, the later first, if neither had seen the other. Ascending.
    pub(crate) races: Vec<(u32, u32)>,
    pub(crate) accounts: Accounts,
}

codec_struct!(Checkpoint {
    genesis,
    successions,
    grants,
    ended_grants,
    renewal,
    base,
    offset,
    postdated,
    editions,
    races,
    accounts
});

/// Those of one event's edits that still matter.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Edition {
    /// On the voucher's word. No field is among them that only the owner may set.
    Vouched { offset: u64, id: EventId, signer: MemberKey, rank: Rank, at: u64, edits: Vec<Edit> },
    /// An owner's event, and the places of those edits in it.
    Signed { offset: u64, event: Box<Unverified>, places: Vec<u32> },
}

codec_enum!(Edition {
    0 => Vouched { offset, id, signer, rank, at, edits },
    1 => Signed { offset, event, places },
});

impl Edition {
    /// Nothing if a place is outside its event.
    pub fn edits(&self) -> Option<Vec<&Edit>> {
        match self {
            Self::Vouched { edits, .. } => Some(edits.iter().collect()),
            Self::Signed { event, places, .. } => {
                let Action::Edit { edits } = event.action() else { return None };
                places.iter().map(|&place| edits.get(place as usize)).collect()
            }
        }
    }
}

impl Checkpoint {
    pub fn base(&self) -> &Unverified {
        &self.base
    }

    /// The base's. Whatever follows the base has a greater one.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Equal for all who make a checkpoint at one base. Signatures are left out, or staff could sign an event twice to frame a voucher.
    pub fn digest(&self) -> [u8; 32] {
        let mut unsigned = self.clone();
        unsigned.signed_events().for_each(Unverified::erase_signature);
        crypto::hash("folkmoot/1/checkpoint", &[&unsigned.to_bytes()])
    }

    /// Checks the signatures of the events in it.
    pub fn verify(mut self, community: CommunityId) -> Result<Checked, CheckpointError> {
        let events = self.signed_events().map(|event| event.clone()).collect();
        Unverified::verify_all(events, community)?;
        Ok(Checked(self))
    }

    /// Skips that, for one read back from the client's own disk.
    pub fn checked_before(self) -> Checked {
        Checked(self)
    }

    /// The bytes of each section, by name.
    pub fn sizes(&self) -> [(&'static str, usize); 4] {
        let grants = self.grants.to_bytes().len() + self.ended_grants.to_bytes().len();
        let (editions, accounts) = (self.editions.to_bytes().len(), self.accounts.to_bytes().len());
        let rest = self.to_bytes().len() - grants - editions - accounts;
        [("accounts", accounts), ("editions", editions), ("grants", grants), ("the rest", rest)]
    }

    pub(crate) fn sealed_texts(&self) -> impl Iterator<Item = &[u8]> {
        let edits = self.editions.iter().filter_map(Edition::edits).flatten();
        edits.filter_map(|edit| match &edit.value {
            Value::Text(sealed) => Some(&**sealed),
            _ => None,
        })
    }

    fn signed_events(&mut self) -> impl Iterator<Item = &mut Unverified> {
        let edits = self.editions.iter_mut().filter_map(|edition| match edition {
            Edition::Signed { event, .. } => Some(&mut **event),
            Edition::Vouched { .. } => None,
        });
        let lists = [&mut self.successions, &mut self.grants, &mut self.ended_grants];
        let single = [&mut self.genesis, &mut self.base].into_iter().chain(&mut self.renewal);
        single.chain(lists.into_iter().flatten()).chain(edits)
    }
}

/// A checkpoint whose events their signers really signed. All else in it is the voucher's word.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Checked(pub(crate) Checkpoint);

impl std::ops::Deref for Checked {
    type Target = Checkpoint;

    fn deref(&self) -> &Checkpoint {
        &self.0
    }
}
