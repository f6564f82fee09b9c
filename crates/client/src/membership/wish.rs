//! The request to join or to leave that this device has made, and repeats until the log answers it.

use folkmoot_protocol::codec_enum;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;

use super::retraction::Retraction;
use crate::core::Core;
use crate::log::fold::Fold;

#[derive(Debug, Clone)]
pub enum Wish {
    /// Every repeat has the date `at`, so that we and the stewards agree on whether it was declined.
    Join {
        invite: Box<SecretKey>,
        round: u32,
        at: u64,
        /// How many admissions the member had had. One more answers it, though she may be out again by the time we hear.
        admissions: u32,
    },
    /// `round` is that of the membership to be left, so that the wish does not outlive it.
    Leave {
        round: u32,
        at: u64,
        /// An honest relay has had the request.
        is_saved: bool,
    },
    Retract(Retraction),
}

codec_enum!(Wish { 0 => Join { invite, round, at, admissions }, 1 => Leave { round, at, is_saved }, 2 => Retract(retraction) });

impl Wish {
    pub fn wants_in(&self) -> bool {
        matches!(self, Self::Join { .. } | Self::Retract(Retraction { stays: true, .. }))
    }

    pub fn round_and_date(&self) -> (u32, u64) {
        let (Self::Join { round, at, .. }
        | Self::Leave { round, at, .. }
        | Self::Retract(Retraction { round, at, .. })) = *self;
        (round, at)
    }
}

pub fn admissions(core: &Core, fold: &Fold) -> u32 {
    fold.authority.admissions(Scope::Community, core.key()).len() as u32
}
