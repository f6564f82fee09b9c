//! The authority fold: from a set of control events to one roster, set of ranks, banlist and epoch.
//!
//! `docs/reference/protocol.md` gives the rules by number. An event passes through these stages:
//!
//! | Stage | What it decides |
//! | --- | --- |
//! | `quota` | whether there is room for an event that waits, or is void |
//! | `graph` | the event's past, and rule 1 |
//! | `terms`, `view` | rules 2 to 4, which a later event can revise |
//! | `roster`, `staff` | rules 5 and 6, for the accounts concerned |
//! | `epochs` | rules 7 and 8 |
//! | `request_keys` | the key that requests to join are sealed to |
//! | `editions`, `heads` | the settings, and what to cite and pack next |
//!
//! `summary` makes a checkpoint of a fold, and `stand_ins` and `provisional` a fold of a checkpoint.

#[cfg(test)]
mod age_tests;
mod changes;
mod editions;
mod epochs;
#[allow(clippy::arithmetic_side_effects, reason = "its numbers are places in our own fold")]
mod event_set;
mod graph;
mod heads;
mod insert;
mod lookups;
mod provisional;
mod quota;
mod request_keys;
mod roster;
mod staff;
mod stand_ins;
mod summary;
mod terms;
pub(crate) mod trie;
mod verdict;
mod view;
pub mod visits;

use std::sync::{Arc, OnceLock};

pub use changes::Moment;
pub(crate) use changes::RotationsMoment;
pub(crate) use epochs::Precedence;
pub use epochs::{Audience, Rotation, Unsendable, rotated_scope};
pub use insert::{InsertError, Inserted};
pub use provisional::Footing;
pub use quota::Waiting;
pub use roster::{MemberSet, Removal};
pub use staff::Term;
pub use summary::NoCheckpoint;
pub use verdict::{Forbidden, Shield, Verdict, Void};

use self::event_set::Slot;
use self::graph::Events;
use self::view::View;
use crate::codec::Codec;
use crate::control::{ControlEvent, Rank};
use crate::crypto;
use crate::ids::{CommunityId, EventId, MemberKey, Scope};
use crate::paged::stored;

/// The control events that a client holds, and all that follows from them.
///
/// Every answer but the order of [`events`](Self::events) depends only on which events are held. A clone shares
/// its memory with the original, so a snapshot costs next to nothing.
#[derive(Clone)]
pub struct Authority {
    community: CommunityId,
    parking: quota::Parking,
    uncited: quota::Uncited,
    graph: graph::Graph,
    lookups: lookups::Lookups,
    terms: terms::Terms,
    staff: staff::Staff,
    realms: epochs::Realms,
    banned: trie::Trie,
    entries: roster::Entries,
    editions: editions::Editions,
    heads: heads::Heads,
    named: provisional::Named,
    request_keys: Arc<request_keys::Answers>,
    fingerprint: OnceLock<[u8; 32]>,
    exposed: OnceLock<usize>,
    /// What it was when it was read from pages.
    opened: Option<Arc<Self>>,
}

stored!(Authority {
    community, parking, uncited, graph, lookups, terms, staff, realms, banned, entries, editions, heads
} fresh { named, request_keys, fingerprint, exposed, opened });

impl std::fmt::Debug for Authority {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Authority")
            .field("community", &self.community)
            .field("placed", &self.graph.nodes.len())
            .field("waiting", &self.parking.events.len())
            .field("epoch", &self.epoch(Scope::Community))
            .finish_non_exhaustive()
    }
}

impl Authority {
    pub fn new(community: CommunityId) -> Self {
        Self {
            community,
            parking: Default::default(),
            uncited: Default::default(),
            graph: Default::default(),
            lookups: Default::default(),
            terms: Default::default(),
            staff: Default::default(),
            realms: Default::default(),
            banned: Default::default(),
            entries: Default::default(),
            editions: Default::default(),
            heads: Default::default(),
            named: Default::default(),
            request_keys: Default::default(),
            fingerprint: OnceLock::new(),
            exposed: OnceLock::new(),
            opened: None,
        }
    }

    pub(crate) fn note_opened(&mut self) {
        self.opened = Some(Arc::new(self.clone()));
    }

    /// The fold without a placed event and all that follows it, and those events. It folds again only what has come since it
    /// was read from pages, if they lack the event.
    pub fn without(&self, first: EventId) -> (Self, Vec<Arc<ControlEvent>>) {
        let opened = self.opened.clone().filter(|opened| !opened.is_placed(first));
        let earlier = opened.as_deref().cloned().unwrap_or_else(|| Self::new(self.community));
        let mut rest = Self { opened, parking: Default::default(), ..earlier };
        let later =
            (rest.graph.nodes.len()..self.graph.nodes.len()).map(|at| &self.graph.nodes[at]);
        let (gone, kept): (Vec<_>, Vec<_>) = later
            .map(|node| node.event.clone())
            .partition(|event| event.id() == first || self.in_past(first, event.id()));
        rest.restore_all(kept);
        rest.insert_all(self.waiting().cloned());
        (rest, gone)
    }

    /// The same fold, in the memory or the pages of `other`. That must have all but the last few of its events, `most` at most, and
    /// none else. Says too whether the events are still in the same order.
    pub fn rebuilt_on(&self, other: &Self, most: usize) -> Option<(Self, bool)> {
        let count =
            self.events().len().checked_sub(other.events().len()).filter(|&it| it <= most)?;
        let lacked = self.events().rev().filter(|event| !other.is_placed(event.id())).take(count);
        let (lacked, mut rebuilt) = (Vec::from_iter(lacked.cloned()), other.clone());
        rebuilt.restore_all(lacked.into_iter().rev());
        rebuilt.insert_all(self.waiting().cloned());
        let is_in_order = rebuilt.lookups.order == self.lookups.order;
        (rebuilt.held() == self.held()).then_some((rebuilt, is_in_order))
    }

    pub fn community(&self) -> CommunityId {
        self.community
    }

    pub fn genesis(&self) -> Option<&Arc<ControlEvent>> {
        self.graph.nodes.first().map(|node| &node.event)
    }

    pub fn owner(&self) -> Option<MemberKey> {
        self.staff.owner
    }

    /// The signer of the genesis.
    pub fn founder(&self) -> Option<MemberKey> {
        self.graph.founder
    }

    /// Nothing if the genesis names none. The founder's key then signs successions.
    pub fn recovery_key(&self) -> Option<MemberKey> {
        self.graph.recovery_key.filter(|&key| Some(key) != self.founder())
    }

    /// Whether `key` is the owner, or was one on the way to the present.
    pub fn has_owned(&self, key: MemberKey) -> bool {
        self.terms.line.iter().any(|&reign| self.graph.term(reign).0 == key)
    }

    /// The succession that made the present owner.
    pub fn succession(&self) -> Option<&Arc<ControlEvent>> {
        self.terms.line.get(1..)?.last().map(|&reign| &self.graph[reign].event)
    }

    /// Whether the event is placed or waiting.
    pub fn holds(&self, id: EventId) -> bool {
        self.is_placed(id) || self.parking.events.contains(&id.0)
    }

    /// Whether the event and all its past are held.
    pub fn is_placed(&self, id: EventId) -> bool {
        self.graph.slot(id).is_some()
    }

    /// A placed or waiting event.
    pub fn event(&self, id: EventId) -> Option<&Arc<ControlEvent>> {
        let placed = self.graph.node(id).map(|node| &node.event);
        placed.or_else(|| self.parking.events.get(&id.0).map(|parked| &parked.event))
    }

    /// The placed events, void ones too, in the order of placing: parents first, and new ones only at the end.
    pub fn events(
        &self,
    ) -> impl DoubleEndedIterator<Item = &Arc<ControlEvent>> + ExactSizeIterator {
        Events { graph: &self.graph, slots: 0..self.graph.nodes.len() as Slot }
    }

    /// The events that wait for part of their past, in the order of their ids.
    pub fn waiting(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.parking.events.iter().map(|(_, parked)| &parked.event)
    }

    /// Lets go of the waiting events, leaving the fold of the placed ones alone.
    pub fn take_waiting(&mut self) -> Vec<Arc<ControlEvent>> {
        let waiting = self.waiting().cloned().collect();
        self.parking = Default::default();
        waiting
    }

    /// Exchanges the waiting events in one step, however many they are. Those that it is given must have been told of every
    /// event that has been placed since they were taken out, and the staff must be the same.
    pub fn swap_waiting(&mut self, other: &mut Waiting) {
        std::mem::swap(&mut self.parking, &mut other.0);
    }

    /// The parents of waiting events that are not held, in order.
    pub fn waiting_for(&self) -> impl Iterator<Item = EventId> {
        self.parking.missing.iter().map(|(id, ())| EventId(*id))
    }

    /// Nothing for an event that is not placed.
    pub fn verdict(&self, id: EventId) -> Option<Verdict> {
        self.graph.slot(id).map(|slot| self.view().verdict(slot))
    }

    /// What keeps a placed demotion or removal from reaching one of its targets, if anything.
    pub fn shield(&self, id: EventId, target: MemberKey) -> Option<Shield> {
        self.view().target(target).shield(self.graph.slot(id)?)
    }

    /// The rank that a placed event acts with, if it is authorised.
    pub fn event_rank(&self, id: EventId) -> Option<Rank> {
        let slot = self.graph.slot(id).filter(|&slot| self.view().is_authorised(slot))?;
        Some(self.graph[slot].rank())
    }

    /// False unless both are placed. No event is in its own past.
    pub fn in_past(&self, ancestor: EventId, of: EventId) -> bool {
        let slots = self.graph.slot(ancestor).zip(self.graph.slot(of));
        slots.is_some_and(|(ancestor, of)| self.graph.in_past(ancestor, of))
    }

    /// The authorised merges that have a placed event in their past, the last placed first.
    pub fn merges_after(&self, id: EventId) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let graph = &self.graph;
        let later = graph.slot(id).into_iter().flat_map(move |slot| {
            let candidates = graph.merges.minus(&graph[slot].past).iter();
            candidates.filter(move |&merge| graph.in_past(slot, merge))
        });
        later.filter(|&merge| self.view().is_authorised(merge)).map(|merge| &graph[merge].event)
    }

    /// A placed event's size, plus the greatest offset of its parents.
    pub fn offset(&self, id: EventId) -> Option<u64> {
        self.graph.node(id).map(|node| node.offset)
    }

    /// A hash of the rosters, sitting terms, bans, epochs, their sendability, and the editions.
    pub fn fingerprint(&self) -> [u8; 32] {
        *self.fingerprint.get_or_init(|| {
            let mut realms = Vec::new();
            for (scope, realm) in self.realms.existing() {
                (scope, realm.roster.members.digest()).encode(&mut realms);
                (realm.epoch, self.sendable(scope).is_ok()).encode(&mut realms);
            }
            let sets = [&self.staff.grants, &self.banned, &self.editions.facts];
            let [terms, banned, editions] = sets.map(trie::Trie::digest);
            crypto::hash(
                "folkmoot/1/state",
                &[&self.community.0, &terms, &banned, &editions, &realms],
            )
        })
    }

    /// A hash of exactly which events are placed and which wait.
    pub fn held(&self) -> [u8; 32] {
        let [placed, waiting] = self.held_apart();
        crypto::hash("folkmoot/1/held", &[&self.community.0, &placed, &waiting])
    }

    /// A hash of each of the two. They are kept, so asking again costs nothing.
    pub fn held_apart(&self) -> [[u8; 32]; 2] {
        [self.graph.slots.digest(), self.parking.events.digest()]
    }

    fn view(&self) -> View<'_> {
        View { graph: &self.graph, terms: &self.terms, within: None }
    }

    /// Puts slots in an order that does not depend on when their events arrived.
    fn sorted(&self, slots: impl IntoIterator<Item = Slot>) -> std::vec::IntoIter<Slot> {
        let mut slots: Vec<_> = slots.into_iter().collect();
        slots.sort_by_cached_key(|&slot| self.graph.order(slot));
        slots.into_iter()
    }
}
