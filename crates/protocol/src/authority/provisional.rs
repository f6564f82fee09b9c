//! A fold that began from a checkpoint: what it takes on the voucher's word, and whether it can still judge what arrives.
//!
//! Asked about an account, it answers as the whole fold would. Its lists of members and of the banned, and so its fingerprint, have only
//! the accounts that its events name. It knows no private scope's epochs, and no event, date or name from before the base.

use std::collections::{BTreeMap, BTreeSet};

use imbl::{OrdMap, OrdSet};

use super::Authority;
use super::event_set::Slot;
use super::graph::{Graph, Slots};
use crate::checkpoint::{Accounts, Checkpoint, Standing};
use crate::control::{Rank, Unverified};
use crate::ids::{ChannelId, EventId, MemberKey, Scope};

/// How a fold stands to the events that wait in it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Footing {
    /// It began from the genesis.
    Verified,
    /// It began from a checkpoint, and has placed all that matters.
    Vouched,
    /// An event of the staff waits for others, which may yet follow the base.
    Behind,
    /// Such an event can never be placed. It takes a later checkpoint or the whole log to judge it.
    Spoiled,
}

/// The stand-ins that speak of each standing, and of each private scope's entitled accounts.
#[derive(Debug)]
pub(super) struct StandIns {
    pub community: BTreeMap<Standing, Slots>,
    pub private: BTreeMap<Scope, Slots>,
}

/// The past of the base.
#[derive(Debug)]
pub(super) struct Covered {
    pub base: Slot,
    base_id: EventId,
    until: u64,
    postdated: BTreeSet<EventId>,
    accounts: Accounts,
    stand_ins: StandIns,
}

impl Covered {
    pub fn new(checkpoint: &Checkpoint, base: Slot, stand_ins: StandIns) -> Self {
        Self {
            base,
            base_id: checkpoint.base.id(),
            until: checkpoint.base.at(),
            postdated: checkpoint.postdated.iter().copied().collect(),
            accounts: checkpoint.accounts.clone(),
            stand_ins,
        }
    }

    pub fn mentions(&self, scope: Scope, key: MemberKey) -> Option<&Slots> {
        let (standing, place) = self.accounts.find(self.base_id, key)?;
        match scope {
            Scope::Community => self.stand_ins.community.get(&standing),
            Scope::Channel(channel) => (self.stand_ins.private.get(&scope))
                .filter(|_| self.accounts.is_entitled_in(channel, place)),
        }
    }

    pub fn channels_mentioning(&self, key: MemberKey) -> impl Iterator<Item = ChannelId> {
        let place = self.accounts.find(self.base_id, key).map(|(_, place)| place);
        let is_in = move |&it: &_| place.is_some_and(|at| self.accounts.is_entitled_in(it, at));
        self.accounts.channels().filter(is_in)
    }
}

/// Those of a checkpoint's members whom each scope's roster has taken over, because an event has named them.
#[derive(Debug, Clone, Default)]
pub(super) struct Named(OrdMap<Scope, OrdSet<MemberKey>>);

impl Named {
    pub fn note(&mut self, graph: &Graph, scope: Scope, key: MemberKey) {
        if graph.covered.as_ref().is_some_and(|it| it.accounts.is_member(it.base_id, scope, key)) {
            self.0.entry(scope).or_default().insert(key);
        }
    }

    /// How many members are in no roster.
    pub fn others(&self, graph: &Graph, scope: Scope) -> usize {
        let all = graph.covered.as_ref().map_or(0, |it| it.accounts.member_count(scope));
        all.saturating_sub(self.0.get(&scope).map_or(0, OrdSet::len))
    }
}

impl Authority {
    pub fn is_provisional(&self) -> bool {
        self.graph.covered.is_some()
    }

    /// The base of the checkpoint that it began from.
    pub fn base(&self) -> Option<EventId> {
        self.graph.covered.as_ref().map(|covered| covered.base_id)
    }

    /// Whether a placed event came with the checkpoint. Such an event must not be stored, published or looked for.
    pub fn is_vouched_for(&self, id: EventId) -> bool {
        let covered = self.graph.covered.as_ref().zip(self.graph.slot(id));
        covered.is_some_and(|(covered, slot)| slot <= covered.base)
    }

    /// The same without the base, which is a whole event like any later one.
    pub fn is_before_base(&self, id: EventId) -> bool {
        self.is_vouched_for(id) && self.base() != Some(id)
    }

    /// Whether an event that cannot be placed is taken to be in the past of the base. Only its date says so, until staff cite it.
    pub fn seems_covered(&self, event: &Unverified) -> bool {
        self.graph.covered.as_ref().is_some_and(|covered| {
            let is_early = event.at() <= covered.until || covered.postdated.contains(&event.id());
            is_early && !self.would_succeed(event)
        })
    }

    /// Nothing may be sealed unless this is [`Footing::Verified`] or [`Footing::Vouched`].
    pub fn footing(&self) -> Footing {
        if !self.is_provisional() {
            return Footing::Verified;
        }
        let may_count = |event: &Unverified| {
            self.would_succeed(event)
                || self.rank(event.signer()) > Rank::MEMBER && !self.seems_covered(event)
        };
        let mut unvisited = Vec::from_iter(self.waiting().filter(|event| may_count(event)));
        let mut seen = BTreeSet::from_iter(unvisited.iter().map(|event| event.id()));
        while let Some(event) = unvisited.pop() {
            let cites_the_past =
                |&parent: &EventId| self.is_placed(parent) && self.graph.parent(parent).is_none();
            if self.seems_covered(event) || event.parents().iter().any(cites_the_past) {
                return Footing::Spoiled;
            }
            let parents = event.parents().iter().filter(|&&parent| !self.is_placed(parent));
            let unseen = parents.filter(|&&parent| seen.insert(parent));
            unvisited.extend(unseen.filter_map(|&parent| self.event(parent)));
        }
        if seen.is_empty() { Footing::Vouched } else { Footing::Behind }
    }

    fn would_succeed(&self, event: &Unverified) -> bool {
        Some(event.signer()) == self.graph.recovery_key
            && event.claim() > self.succession().and_then(|succession| succession.claim())
    }
}
