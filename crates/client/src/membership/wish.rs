//! What a member has asked for, and how to tell that she has since changed her mind on another device.

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::codec_enum;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;

use super::retraction::Retraction;
use crate::core::Core;
use crate::limits::{CHANGES_OF_MIND_S, CLOCK_SPREAD_MS, REQUESTS_KEPT};
use crate::log::fold::Fold;
use crate::withdrawals::{self, Name, Withdrawn};

#[derive(Debug, Clone)]
pub enum Wish {
    /// `at` is when the member asked, so that being declined once does not answer a later wish.
    Join {
        invite: Box<SecretKey>,
        at: u64,
    },
    /// `round` is that of the membership to be left, so that the wish does not outlive it.
    Leave {
        round: u32,
        at: u64,
        /// An honest relay has had the request, so the next removal answers it.
        is_saved: bool,
        /// The date of the last admission that the device knew. That was earlier, whatever the clocks say.
        admitted: u64,
    },
    Retract(Retraction),
}

codec_enum!(Wish { 0 => Join { invite, at }, 1 => Leave { round, at, is_saved, admitted }, 2 => Retract(retraction) });

impl Wish {
    /// Earlier versions did not date a leave or a retraction, or say whether a leave was saved, or which admission it followed.
    pub fn read(record: &[u8]) -> Result<Self, DecodeError> {
        let padded = |zeros| Self::from_bytes(&[record, &vec![0; zeros]].concat());
        padded(0).or_else(|_| padded(1)).or_else(|_| padded(2)).or_else(|_| padded(3))
    }

    /// What it is withdrawn as.
    pub(super) fn name(&self, core: &Core) -> Name {
        match self {
            Self::Retract(it) => withdrawals::name(
                core,
                &((it.stays, it.invite.clone()), ((it.round, it.at), None::<u64>)),
            ),
            &Self::Leave { round, at, .. } => name_of_leave(core, round, at),
            wish => withdrawals::name(core, wish),
        }
    }
}

fn name_of_leave(core: &Core, round: u32, at: u64) -> Name {
    withdrawals::name(core, &((1_u8, round), at))
}

/// The Unix second of the member's last admission.
pub fn admitted_at(core: &Core, fold: &Fold) -> Option<u64> {
    fold.authority.admissions(Scope::Community, core.key()).last().map(|it| it.at())
}

/// The first removal since her last admission.
pub fn ending<'a>(core: &Core, fold: &'a Fold) -> Option<&'a ControlEvent> {
    let (authority, me) = (&fold.authority, core.key());
    let admission = authority.admissions(Scope::Community, me).last()?.id();
    let mut removals = authority.removals(Scope::Community, me).into_iter().map(|it| &**it.event);
    removals.find(|removal| !authority.in_past(removal.id(), admission))
}

/// The date for a new wish, which follows this device's last request and something that is dated `known`.
/// A clock that says otherwise is slow. The wish must then also follow a request that was dated a little ahead.
pub fn date_after(core: &Core, known: u64) -> u64 {
    let (now, known) = (core.io.unix_s(), known.max(core.wished_at));
    if now < known { known.saturating_add(CLOCK_SPREAD_MS / 1000) } else { now }
}

/// The date for a request to leave that was made `at`. A new one would beat a retraction, but stewards do not read an old request.
/// One that closely follows a retraction lies a little ahead.
pub fn date_of_leave(at: u64, now: u64) -> u64 {
    let usable = now.saturating_sub(REQUESTS_KEPT.as_secs() / 2)..=now + CHANGES_OF_MIND_S;
    if usable.contains(&at) { at } else { now }
}

pub fn withdraw_leaves(core: &mut Core, round: u32, until: u64) {
    withdrawals::withdraw(
        core,
        withdrawals::all_until(name_of_leave(core, round, u64::MAX), until),
    );
}

pub fn is_leave_withdrawn(core: &Core, withdrawn: &Withdrawn, round: u32, at: u64) -> bool {
    withdrawn.covers(name_of_leave(core, round, u64::MAX), at)
}

/// It names the round of her last admission, so that a wrong date does no harm once she is back.
fn kind_of_joins(core: &Core, fold: &Fold) -> Name {
    let ending = ending(core, fold).map(|it| it.id());
    let removals = fold.authority.removals(Scope::Community, core.key());
    let round = removals.iter().take_while(|it| Some(it.event.id()) != ending).count();
    withdrawals::name(core, &(0_u8, round as u32))
}

/// For a leave that was made in this Unix second. The log must be settled, since only then has the clock been checked.
pub fn withdraw_joins(core: &mut Core, fold: &Fold, made_at: u64) {
    let name = withdrawals::all_until(kind_of_joins(core, fold), made_at.saturating_sub(1));
    withdrawals::withdraw(core, name);
}

pub fn is_join_withdrawn(core: &Core, fold: &Fold, withdrawn: &Withdrawn, at: u64) -> bool {
    withdrawn.covers(kind_of_joins(core, fold), at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leave_that_was_stored_without_a_date_is_read() {
        let stored = (1_u8, 7_u32).to_bytes();
        assert!(matches!(
            Wish::read(&stored),
            Ok(Wish::Leave { round: 7, at: 0, is_saved: false, admitted: 0 })
        ));
    }
}
