//! Asking the stewards for an open member role, or to be rid of one.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::RoleId;
use folkmoot_protocol::request::Ask;

use super::later_request::LaterRequest;
use super::offer::Offer;
use super::recheck::Recheck;
use super::wish::date_after;
use crate::Refusal;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{PICK_AGAIN, PICK_RECHECK};
use crate::log::fold::Fold;
use crate::log::rounds::is_of_this_round;
use crate::log::{roles, rules};
use crate::record::Key;
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::withdrawals::{self, Name, Withdrawals};

/// Every repeat of its request has this round and date, so an old disk cannot overrule a later wish.
#[derive(Debug, Clone, Copy)]
pub struct Wish {
    on: bool,
    round: u32,
    at: u64,
    /// An honest relay has had the request, so the next removal ends it.
    is_saved: bool,
    /// The relays may have an earlier pick of this device's, which a steward may grant before hearing of this.
    follows_a_pick: bool,
}

codec_struct!(Wish { on, round, at, is_saved, follows_a_pick });

impl Wish {
    /// Earlier versions stored neither of the last two flags.
    pub fn read(record: &[u8]) -> Result<Self, DecodeError> {
        Self::from_bytes(record).or_else(|_| Self::from_bytes(&[record, &[0, 0]].concat()))
    }

    /// The same in the present round, if it was made in that by a device that was behind.
    fn in_this_round(self, core: &Core, fold: &Fold, role: RoleId) -> Option<Self> {
        let round = rules::round_in(&fold.authority, role.scope(), core.key());
        (self.round < round
            && !self.is_saved
            && is_of_this_round(core, fold, role.scope(), self.at))
        .then_some(Self { round, follows_a_pick: false, ..self })
    }

    /// The same drop, dated by the admission that has come since, if that may be the answer to the pick that it takes back.
    /// A steward on an earlier version goes by the dates alone.
    fn after_the_grant(self, core: &Core, fold: &Fold, role: RoleId) -> Option<Self> {
        let (authority, me) = (&fold.authority, core.key());
        if self.on
            || !self.follows_a_pick
            || self.round != rules::round_in(authority, role.scope(), me)
        {
            return None;
        }
        let grant =
            authority.admissions(role.scope(), me).into_iter().find(|it| it.at() > self.at)?;
        let closing =
            authority.edition(Field::RoleOpen(role)).filter(|_| !roles::is_open(authority, role));
        let is_later = roles::picked_at(grant, me) >= Some(self.at)
            || closing.is_some_and(|(_, edit)| authority.in_past(edit, grant.id()));
        (!is_later).then_some(Self {
            at: grant.at(),
            is_saved: false,
            follows_a_pick: false,
            ..self
        })
    }

    /// What the like of it are withdrawn as.
    fn kind(self, core: &Core, role: RoleId) -> Name {
        withdrawals::name(core, &(Key::Pick(role), (self.round, self.on)))
    }

    /// For one that was met already. The log will never show it to a device that still asks for the opposite.
    fn withdraw_opposites(self, core: &mut Core, role: RoleId) {
        let kind = Self { on: !self.on, ..self }.kind(core, role);
        let until = self.at.min(core.io.unix_s()).saturating_sub((!self.on).into());
        withdrawals::withdraw(core, withdrawals::all_until(kind, until));
    }

    /// Whether a steward would grant it, unless it is met already.
    fn applies(self, core: &Core, fold: &Fold, role: RoleId) -> bool {
        roles::is_pick_current(&fold.authority, (role, core.key()), self.round, self.at, self.on)
    }
}

#[derive(Debug)]
struct Asking {
    wish: Wish,
    offer: Offer,
    /// None until a wish that was made in this run has been sent.
    recheck: Option<Recheck>,
    later_pick: LaterRequest,
    /// Another process has deleted its record.
    is_off_the_disk: bool,
    /// It gives up a role that an unsaved message may need.
    awaits_messages: bool,
    asks: u32,
    next: Duration,
}

impl Asking {
    fn new(wish: Wish, recheck: Option<Recheck>) -> Self {
        Self {
            wish,
            offer: Offer::default(),
            recheck,
            later_pick: LaterRequest::UNASKED,
            is_off_the_disk: false,
            awaits_messages: false,
            asks: 0,
            next: Duration::ZERO,
        }
    }

    fn stop(&mut self, core: &mut Core) {
        self.offer.withdraw(core);
        self.later_pick.forget(core);
    }

    /// Whether a pick of this device's may be on the relays.
    fn may_be_picking(&self, core: &Core) -> bool {
        let is_on_its_way = self.asks > 0 && !core.net.open().is_empty();
        self.wish.follows_a_pick || self.wish.on && (self.wish.is_saved || is_on_its_way)
    }

    /// Returns whether it goes on.
    fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        readiness: &Readiness,
        withdrawals: &Withdrawals,
        role: RoleId,
    ) -> bool {
        let mut corrected = self.wish.in_this_round(core, fold, role);
        if let Some(drop) = self.wish.after_the_grant(core, fold, role) {
            self.later_pick.drive(core, &core.picker_key(role, drop.round), self.wish.at);
            if !self.later_pick.is_known() {
                return true;
            }
            corrected = (self.later_pick == LaterRequest::NotFound).then_some(drop);
        }
        if let Some(wish) = corrected {
            self.stop(core);
            core.io.put(Key::Pick(role), &wish);
            *self = Self { awaits_messages: self.awaits_messages, ..Self::new(wish, self.recheck) };
        }
        let Wish { on, at, is_saved: was_saved, .. } = self.wish;
        let is_met = roles::holds(&fold.authority, core.key(), role) == on;
        if !self.wish.applies(core, fold, role) || self.later_pick == LaterRequest::Found {
            if !is_met {
                tracing::warn!(
                    "your request about the role {role:.8} has lapsed: the role or your standing has changed since"
                );
            }
            return false;
        }
        if withdrawals.withdrawn.covers(self.wish.kind(core, role), at) {
            tracing::warn!(
                "your request about the role {role:.8} is not repeated: you have taken it back"
            );
            return false;
        }
        self.wish.is_saved |= self.offer.take_saved(core, readiness);
        // One that is met already must reach the relays all the same, since it may take back another.
        if is_met && self.wish.is_saved {
            if !was_saved {
                self.wish.withdraw_opposites(core, role);
            }
            return false;
        }
        if self.wish.is_saved != was_saved {
            core.io.put(Key::Pick(role), &self.wish);
        }
        if self.awaits_messages {
            // Another device may take it back meanwhile.
            self.recheck = Some(Recheck::Needed);
        } else if core.io.due(self.next)
            && !self
                .recheck
                .as_mut()
                .is_some_and(|it| it.is_awaited(core) || withdrawals.is_in_doubt())
        {
            self.recheck = Some(Recheck::Needed);
            self.offer.make(core, fold, keys, at, Ask::Role { role, on });
            self.next = core.io.now + core.io.backoff(PICK_AGAIN, self.asks);
            self.asks += 1;
            core.io.wake_at(self.next);
        }
        true
    }
}

#[derive(Debug, Default)]
pub struct Picks {
    asking: BTreeMap<RoleId, Asking>,
    /// The date of the last wish about each role, and its `on`. A steward goes by the greatest, so no two may share a second.
    dated: BTreeMap<RoleId, (u64, bool)>,
}

impl Picks {
    pub fn restore(&mut self, core: &mut Core, role: RoleId, wish: Wish) {
        self.take_up(core, role, wish, Some(Recheck::Needed));
    }

    fn take_up(&mut self, core: &mut Core, role: RoleId, wish: Wish, recheck: Option<Recheck>) {
        self.dated.insert(role, (wish.at, wish.on));
        if let Some(mut earlier) = self.asking.insert(role, Asking::new(wish, recheck)) {
            earlier.stop(core);
        }
    }

    /// Takes up a wish that another process has stored, and says whether it was new to this one.
    pub fn hear_of(&mut self, core: &mut Core, fold: &Fold, role: RoleId, wish: Wish) -> bool {
        // That process may have more of the log, and then we are told again once we have it too. One of an earlier round
        // is moved to this one or ended. Left on the disk, it would be judged again later.
        let is_earlier = wish.round < rules::round_in(&fold.authority, role.scope(), core.key());
        let is_new = self.dated.get(&role) < Some(&(wish.at, wish.on))
            && (is_earlier && !wish.is_saved
                || wish
                    .after_the_grant(core, fold, role)
                    .unwrap_or(wish)
                    .applies(core, fold, role));
        if is_new {
            self.restore(core, role, wish);
        }
        is_new
    }

    /// Brings the repeat of each wish forward that another process has ended, since it may have withdrawn it.
    pub fn compare_with_disk(&mut self, core: &mut Core, records: &[(Vec<u8>, Vec<u8>)]) {
        for (&role, asking) in &mut self.asking {
            let key = Key::Pick(role).to_bytes();
            if asking.wish.is_saved
                && !asking.is_off_the_disk
                && records.iter().all(|it| it.0 != key)
            {
                asking.is_off_the_disk = true;
                asking.next = core.io.now + PICK_RECHECK;
                core.io.raise(Change::Progress(Part::Membership));
            }
        }
    }

    pub fn ask(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        role: RoleId,
        on: bool,
    ) -> Result<(), Refusal> {
        let (authority, me) = (&fold.authority, core.key());
        if !fold.is_member() {
            return Err(Refusal::NotMember);
        } else if !roles::exists(authority, role) {
            return Err(Refusal::Invalid("there is no such member role".into()));
        } else if on && !roles::is_open(authority, role) && !roles::holds(authority, me, role) {
            return Err(Refusal::Invalid(
                "that role is not open, so only staff can give it".into(),
            ));
        }
        let admission = authority.admissions(role.scope(), me).last().copied();
        let given = admission.map_or(0, |it| it.at());
        // The pick that it answers may have had a fast clock. A gift has the greatest date.
        let picked = admission.and_then(|it| roles::picked_at(it, me)).filter(|&it| it < u64::MAX);
        let after = self.dated.get(&role).map_or(0, |(earlier, _)| earlier.saturating_add(1));
        // Another process may have picked it in this second, and a pick wins a tie.
        let gives_up = !on && roles::holds(authority, me, role);
        let at = after.max(match gives_up {
            true => date_after(core, given).max(picked.unwrap_or(0)) + 1,
            false => date_after(core, 0),
        });
        let at = at.max(roles::pickable_since(authority, role, me));
        let follows_a_pick =
            !gives_up && self.asking.get(&role).is_some_and(|it| it.may_be_picking(core));
        let round = rules::round_in(authority, role.scope(), me);
        let wish = Wish { on, round, at, is_saved: false, follows_a_pick };
        core.io.put(Key::Pick(role), &wish);
        self.take_up(core, role, wish, None);
        Ok(())
    }

    /// For a disk that is a copy.
    pub fn give_up(&mut self, core: &mut Core) {
        for (role, mut asking) in std::mem::take(&mut self.asking) {
            asking.stop(core);
            tracing::warn!(
                "your request about the role {role:.8} is not repeated: this home was copied or restored"
            );
            core.io.delete(Key::Pick(role));
        }
    }

    pub fn list(&self) -> Vec<(RoleId, bool)> {
        self.asking.iter().map(|(&role, asking)| (role, asking.wish.on)).collect()
    }

    pub fn count(&self) -> usize {
        self.asking.len()
    }

    /// One that has had to be repeated may wait for days.
    pub fn expects_an_answer(&self) -> bool {
        self.asking.values().any(|asking| asking.asks <= 1)
    }

    pub fn is_about_to_ask(&self, fold: &Fold) -> bool {
        fold.is_settled()
            && self.asking.values().any(|it| it.recheck.is_none() || it.later_pick.is_asking())
    }

    /// Holds back the drop of each role that `is_needed` for unsaved messages. Returns whether that has changed for any.
    pub fn await_messages(&mut self, is_needed: impl Fn(RoleId) -> bool) -> bool {
        self.asking.iter_mut().fold(false, |any, (&role, asking)| {
            let waits = !asking.wish.on && is_needed(role);
            any | (std::mem::replace(&mut asking.awaits_messages, waits) != waits)
        })
    }

    /// See [`Recheck::begins`].
    pub fn begins_recheck(&mut self) -> bool {
        let rechecks = self.asking.values_mut().flat_map(|asking| &mut asking.recheck);
        rechecks.fold(false, |any, recheck| any | recheck.begins())
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        readiness: &Readiness,
        withdrawals: &Withdrawals,
    ) {
        if !fold.is_settled() {
            return;
        }
        let expected = self.expects_an_answer();
        self.asking.retain(|&role, asking| {
            let goes_on = asking.drive(core, fold, keys, readiness, withdrawals, role);
            self.dated.insert(role, (asking.wish.at, asking.wish.on));
            if !goes_on {
                asking.later_pick.forget(core);
                core.io.delete(Key::Pick(role));
            }
            goes_on
        });
        if expected != self.expects_an_answer() {
            core.io.raise(Change::Progress(Part::Sync));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pick_that_was_stored_without_its_flags_is_read() {
        for on in [true, false] {
            let wish = Wish::read(&((on, 7_u32), 1_800_000_000_u64).to_bytes()).unwrap();
            assert_eq!((wish.on, wish.round, wish.at), (on, 7, 1_800_000_000));
            assert!(!wish.is_saved && !wish.follows_a_pick);
        }
        assert!(Wish::read(&[]).is_err());
    }
}
