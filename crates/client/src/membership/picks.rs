//! Asking the stewards for an open member role, or to be rid of one.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::RoleId;
use folkmoot_protocol::request::Ask;

use super::offer::Offer;
use super::recheck::Recheck;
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
    /// It takes back a pick that a steward may grant before hearing of this.
    takes_back: bool,
}

codec_struct!(Wish { on, round, at, is_saved, takes_back });

impl Wish {
    /// Earlier versions stored neither of the last two flags.
    pub fn read(record: &[u8]) -> Result<Self, DecodeError> {
        Self::from_bytes(record).or_else(|_| Self::from_bytes(&[record, &[0, 0]].concat()))
    }

    /// What to ask instead, if stewards would take this for a replay though nothing has overruled it.
    fn corrected(self, core: &Core, fold: &Fold, role: RoleId) -> Option<Self> {
        let round = rules::round_in(&fold.authority, role.scope(), core.key());
        let anew = Self { round, is_saved: false, takes_back: false, ..self };
        if self.round < round {
            let is_newer = !self.is_saved && is_of_this_round(core, fold, role.scope(), self.at);
            return is_newer.then_some(anew);
        }
        let at = self.takes_back.then(|| self.given_since(core, fold, role))??;
        Some(Self { at, ..anew })
    }

    /// When the member was first given the role after this wish.
    fn given_since(self, core: &Core, fold: &Fold, role: RoleId) -> Option<u64> {
        let admissions = fold.authority.admissions(role.scope(), core.key());
        admissions.last().filter(|last| last.at() > self.at)?;
        admissions.iter().map(|it| it.at()).find(|&at| at > self.at)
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
        let (authority, me) = (&fold.authority, core.key());
        fold.is_member()
            && self.round == rules::round_in(authority, role.scope(), me)
            && self.at >= roles::pickable_since(authority, role, me)
            && match (self.on, roles::holds(authority, me, role)) {
                (true, false) => roles::is_open(authority, role),
                (false, true) => self.given_since(core, fold, role).is_none(),
                _ => true,
            }
    }
}

#[derive(Debug)]
struct Asking {
    wish: Wish,
    offer: Offer,
    /// None until a wish that was made in this run has been sent.
    recheck: Option<Recheck>,
    /// Another process has deleted its record.
    is_off_the_disk: bool,
    asks: u32,
    next: Duration,
}

impl Asking {
    fn new(wish: Wish, recheck: Option<Recheck>) -> Self {
        Self {
            wish,
            offer: Offer::default(),
            recheck,
            is_off_the_disk: false,
            asks: 0,
            next: Duration::ZERO,
        }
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
        if let Some(wish) = self.wish.corrected(core, fold, role) {
            self.offer.withdraw(core);
            core.io.put(Key::Pick(role), &wish);
            *self = Self::new(wish, self.recheck);
        }
        let Wish { on, at, is_saved: was_saved, .. } = self.wish;
        let is_met = roles::holds(&fold.authority, core.key(), role) == on;
        if !self.wish.applies(core, fold, role) {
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
        // While we are behind, the request may name a round that is over.
        if readiness.is_caught_up() && self.offer.saved(core).is_some() {
            self.offer.release(core);
            self.wish.is_saved = true;
        }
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
        if core.io.due(self.next)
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
            earlier.offer.withdraw(core);
        }
    }

    /// Takes up a wish that another process has stored, and says whether it was new to this one.
    pub fn hear_of(&mut self, core: &mut Core, fold: &Fold, role: RoleId, wish: Wish) -> bool {
        // That process may have more of the log, and then we are told again once we have it too.
        let is_new = self.dated.get(&role) < Some(&(wish.at, wish.on))
            && wish.corrected(core, fold, role).unwrap_or(wish).applies(core, fold, role);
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
        let given = authority.admissions(role.scope(), me).last().map_or(0, |last| last.at());
        let after = self.dated.get(&role).map_or(0, |(earlier, _)| earlier.saturating_add(1));
        let now = core.io.unix_s();
        // Another process may have picked it in this second, and a pick wins a tie.
        let gives_up = !on && roles::holds(authority, me, role);
        let at = after.max(if gives_up { given.max(now + 1) } else { now });
        let at = at.max(roles::pickable_since(authority, role, me));
        let is_picking = self.asking.get(&role).is_some_and(|it| it.wish.on || it.wish.takes_back);
        let takes_back = !on && !gives_up && is_picking;
        let round = rules::round_in(authority, role.scope(), me);
        let wish = Wish { on, round, at, is_saved: false, takes_back };
        core.io.put(Key::Pick(role), &wish);
        self.take_up(core, role, wish, None);
        Ok(())
    }

    /// For a disk that is a copy.
    pub fn give_up(&mut self, core: &mut Core) {
        for (role, mut asking) in std::mem::take(&mut self.asking) {
            asking.offer.withdraw(core);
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
        fold.is_settled() && self.asking.values().any(|asking| asking.recheck.is_none())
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
                core.io.delete(Key::Pick(role));
            }
            goes_on
        });
        if expected != self.expects_an_answer() {
            core.io.raise(Change::Progress(Part::Sync));
        }
    }
}
