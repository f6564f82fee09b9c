//! Whether a wish to join or to leave has been overruled while it waited.
//!
//! The log shows when a steward answered, and not when the member asked. So a wish that would undo a later admission or leave
//! first asks the relays whether she has wished the opposite since.

use std::time::Duration;

use folkmoot_protocol::control::ControlEvent;

use super::retraction::Retraction;
use super::{Standing, Wish, wish};
use crate::Refusal;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{CLOCK_TOLERANCE_MS, WISH_IS_FRESH};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::withdrawals::Withdrawn;

impl Standing {
    /// The date of the wish, which has `at` for one.
    pub(super) fn date(&self, core: &Core, at: u64) -> u64 {
        let by_the_clock =
            |made| core.io.unix_ms().saturating_sub((core.io.now - made).as_millis() as u64) / 1000;
        self.made.map_or(at, |made: Duration| at.max(by_the_clock(made)))
    }

    /// The same, less as much as we can tell that the clock was fast.
    pub(super) fn checked_date(&self, core: &Core, at: u64) -> u64 {
        self.made.map_or(at, |_| self.date(core, 0)).min(core.io.unix_s())
    }

    /// Ends a wish that the member has taken back elsewhere.
    pub fn heed(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, withdrawn: &Withdrawn) {
        let is_taken_back = match self.wish {
            Some(Wish::Join { at, .. }) => {
                self.removal_since_join(core, fold).is_some()
                    && wish::is_join_withdrawn(core, fold, withdrawn, self.date(core, at))
            }
            Some(Wish::Leave { round, at, .. }) => {
                wish::is_leave_withdrawn(core, withdrawn, round, self.date(core, at))
            }
            Some(Wish::Retract(Retraction { stays: false, round, made_at, saved_at, .. })) => {
                (saved_at.is_none() || fold.is_member())
                    && wish::is_leave_withdrawn(core, withdrawn, round, made_at)
            }
            Some(Wish::Retract(Retraction { made_at: made_at @ 1.., saved_at: None, .. })) => {
                wish::is_join_withdrawn(core, fold, withdrawn, made_at)
            }
            _ => false,
        };
        if is_taken_back {
            self.abandon(core, fold, keys, &Refusal::Invalid("you have taken it back".into()));
        }
    }

    /// Whether the wish to join was granted, and she has left or been removed since, all unseen by this device.
    pub(super) fn has_come_and_gone(&self, core: &Core, fold: &Fold) -> bool {
        matches!(self.wish, Some(Wish::Join { at, .. })
            if !fold.is_member() && wish::admitted_at(core, fold) >= Some(self.date(core, at)))
            || self.removal_since_join(core, fold).is_some_and(|it| !rules::is_leave(it.action()))
    }

    /// Whether the member has only just made the wish. It is then her latest, whatever the clocks say.
    fn is_fresh(&self, core: &Core) -> bool {
        self.made.is_some_and(|made| core.io.now < made + WISH_IS_FRESH)
    }

    /// The removal that has come since she asked to join, as a member. If it is a leave, she may have asked for that earlier.
    fn removal_since_join<'a>(&self, core: &Core, fold: &'a Fold) -> Option<&'a ControlEvent> {
        let Some(Wish::Join { at, .. }) = self.wish else { return None };
        let removal =
            wish::ending(core, fold).filter(|_| !fold.is_member() && !self.is_fresh(core))?;
        (removal.at() > self.date(core, at) + CLOCK_TOLERANCE_MS / 1000).then_some(removal)
    }

    /// The round and date of a wish to be out, if the admission that it would undo may answer a later wish to join.
    pub(super) fn overtaken_by_admission(&self, core: &Core, fold: &Fold) -> Option<(u32, u64)> {
        let admitted = || wish::admitted_at(core, fold);
        match *self.wish.as_ref().filter(|_| fold.is_member())? {
            Wish::Retract(ref it @ Retraction { stays: false, .. }) => {
                it.may_have_crossed(admitted().unwrap_or(0)).then_some((it.round, it.made_at))
            }
            // Earlier versions did not date it.
            Wish::Leave { round, at: at @ 1.., is_saved: false, admitted: known }
                if round == rules::round(&fold.authority, core.key()) && !self.is_fresh(core) =>
            {
                Some((round, self.date(core, at).max(known)))
                    .filter(|&(_, at)| admitted() > Some(at))
            }
            _ => None,
        }
    }

    /// Whether she is in, in spite of the wish, and we have yet to learn if that was by a later one.
    pub(super) fn may_have_asked_again(&self, core: &Core, fold: &Fold) -> bool {
        !self.later_request.is_known() && self.overtaken_by_admission(core, fold).is_some()
    }

    /// Whether the relays must be asked for withdrawals before the request is made.
    pub(super) fn may_be_taken_back(&self, core: &Core, fold: &Fold) -> bool {
        match self.wish {
            Some(Wish::Leave { .. }) => self.asks > 0,
            Some(Wish::Retract(Retraction { stays: true, saved_at: None, made_at, .. })) => {
                made_at.saturating_add(WISH_IS_FRESH.as_secs()) < core.io.unix_s()
            }
            _ => self.removal_since_join(core, fold).is_some(),
        }
    }
}
