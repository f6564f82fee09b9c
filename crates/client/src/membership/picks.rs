//! Asking the stewards for an open member role, or to be rid of one or of a private channel.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::RoleId;
use folkmoot_protocol::request::Ask;

use super::decisions::{self, Decision, Position};
use super::offer::Offer;
use super::recheck::Recheck;
use crate::Refusal;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::PICK_AGAIN;
use crate::log::fold::Fold;
use crate::log::{roles, rules};
use crate::record::Key;
use crate::sync::Readiness;
use crate::wake::{Change, Part};
use crate::withdrawals::Withdrawals;

/// Every repeat of its request has this round and date, so an old disk cannot overrule a later wish.
#[derive(Debug, Clone, Copy)]
pub struct Wish {
    pub on: bool,
    pub round: u32,
    pub at: u64,
    /// An honest relay has had the request.
    pub is_saved: bool,
}

codec_struct!(Wish { on, round, at, is_saved });

#[derive(Debug)]
struct Asking {
    wish: Wish,
    offer: Offer,
    recheck: Recheck,
    asks: u32,
    next: Duration,
}

enum Ending {
    /// The log has answered it, or the member has asked otherwise since.
    Settled,
    /// No steward would grant it any more, and the member has not had her way.
    Lapsed,
}

impl Asking {
    fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        (readiness, withdrawals): (&Readiness, &Withdrawals),
        role: RoleId,
    ) -> Option<Ending> {
        let Wish { on, round, at, is_saved: was_saved } = self.wish;
        let (authority, me, scope) = (&fold.authority, core.key(), role.scope());
        let is_met = roles::is_listed(authority, me, role) == on;
        let last =
            decisions::newest(core, fold, &withdrawals.withdrawn, scope, Position::start_of(round));
        if last.is_some_and(|last| last.wants_in != on && (last.at, last.wants_in) > (at, on)) {
            return Some(Ending::Settled);
        }
        if !roles::is_pick_current(authority, (role, me), round, at, on) {
            // A removal since shows that a drop was answered, or that a pick was and has been undone.
            let was_answered = was_saved && rules::round_in(authority, scope, me) > round;
            let is_moot = is_met || was_answered || !fold.is_member();
            return Some(if is_moot { Ending::Settled } else { Ending::Lapsed });
        }
        self.wish.is_saved |= self.offer.take_saved(core, readiness);
        // One that is met already must reach the relays all the same, since it may take back another.
        if is_met && self.wish.is_saved {
            return Some(Ending::Settled);
        }
        if self.wish.is_saved != was_saved {
            core.io.put(Key::RoleRequest(role), &self.wish);
        }
        if core.io.due(self.next) && !self.recheck.is_awaited(core) && !withdrawals.is_in_doubt() {
            self.recheck = Recheck::Needed;
            decisions::announce(core, fold, scope, on, at);
            self.offer.make(core, fold, keys, at, Ask::Role { role, on });
            self.next = core.io.now + core.io.backoff(PICK_AGAIN, self.asks);
            self.asks += 1;
            core.io.wake_at(self.next);
        }
        None
    }
}

/// Whether the member may ask for this.
pub fn check(core: &Core, fold: &Fold, role: RoleId, on: bool) -> Result<(), Refusal> {
    let (authority, me) = (&fold.authority, core.key());
    let may_have = || {
        roles::is_open(authority, role)
            || roles::is_listed(authority, me, role)
            || roles::may_take(authority, me, role, me)
    };
    if !fold.is_member() {
        Err(Refusal::NotMember)
    } else if !roles::is_askable(authority, role) || on && !role.is_for_members() {
        Err(Refusal::Invalid("there is no such member role".into()))
    } else if on && !may_have() {
        Err(Refusal::Invalid("that role is not open, so only staff can give it".into()))
    } else {
        Ok(())
    }
}

#[derive(Debug, Default)]
pub struct Picks(BTreeMap<RoleId, Asking>);

impl Picks {
    pub fn restore(&mut self, role: RoleId, wish: Wish) {
        let (offer, recheck, next) = (Offer::default(), Recheck::Needed, Duration::ZERO);
        self.0.insert(role, Asking { wish, offer, recheck, asks: 0, next });
    }

    /// Ends this device's request about a role, and gives the date for the next. `last` is the member's last on any device.
    /// A steward goes by the greatest date, so no two may share a second.
    pub fn next_date(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        role: RoleId,
        last: Option<Decision>,
    ) -> u64 {
        let (authority, me) = (&fold.authority, core.key());
        let own = self.0.remove(&role).map(|mut earlier| {
            earlier.offer.withdraw(core);
            core.io.delete(Key::RoleRequest(role));
            earlier.wish.at
        });
        let admission = authority.admissions(role.scope(), me).last().copied();
        let admission = admission.filter(|_| roles::is_listed(authority, me, role));
        // A gift says that it answers the greatest date.
        let picked = admission.and_then(|it| roles::picked_at(it, me)).filter(|&it| it < u64::MAX);
        // Of two in one second the pick wins, and an older version announces none.
        let unseen = admission.map(|it| it.at().max(core.io.unix_s()));
        let earlier = [own, last.map(|last| last.at), unseen, picked];
        let earliest = earlier.into_iter().flatten().map(|at| at.saturating_add(1));
        earliest.fold(core.io.unix_s(), u64::max).max(roles::pickable_since(authority, role, me))
    }

    /// For when the relays have just been read.
    pub fn ask(&mut self, core: &mut Core, fold: &Fold, role: RoleId, on: bool, at: u64) {
        let round = rules::round_in(&fold.authority, role.scope(), core.key());
        let wish = Wish { on, round, at, is_saved: false };
        core.io.put(Key::RoleRequest(role), &wish);
        core.io.raise(Change::Progress(Part::Membership));
        self.restore(role, wish);
        self.0.entry(role).and_modify(|asking| asking.recheck = Recheck::Begun);
    }

    pub fn list(&self) -> impl Iterator<Item = (RoleId, bool)> {
        self.0.iter().map(|(&role, asking)| (role, asking.wish.on))
    }

    /// One that has had to be repeated may wait for days.
    pub fn expects_an_answer(&self) -> bool {
        self.0.values().any(|asking| asking.asks <= 1)
    }

    /// See [`Recheck::begins`].
    pub fn begins_recheck(&mut self) -> bool {
        self.0.values_mut().fold(false, |any, asking| any | asking.recheck.begins())
    }

    /// Returns the requests that have lapsed. One about a role that `is_queued` is not repeated, since a later wish waits.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        relays: (&Readiness, &Withdrawals),
        is_queued: impl Fn(RoleId) -> bool,
    ) -> Vec<(RoleId, bool)> {
        let (expected, mut lapsed) = (self.expects_an_answer(), Vec::new());
        self.0.retain(|&role, asking| {
            if !fold.is_settled() || is_queued(role) {
                return true;
            }
            let Some(ending) = asking.drive(core, fold, keys, relays, role) else { return true };
            asking.offer.withdraw(core);
            core.io.delete(Key::RoleRequest(role));
            lapsed.extend(matches!(ending, Ending::Lapsed).then_some((role, asking.wish.on)));
            false
        });
        if expected != self.expects_an_answer() {
            core.io.raise(Change::Progress(Part::Sync));
        }
        lapsed
    }
}
