//! Bounds on the events that have not earned their place: those that wait for parents, and void ones that no
//! authorised event cites. Whatever is turned away here can be fetched again once staff cite it.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};

use super::Authority;
use super::event_set::{EventSet, Slot};
use super::graph::Graph;
use super::trie::Trie;
use crate::control::{Action, ControlEvent};
use crate::ids::{EventId, MemberKey};
use crate::limits::{MAX_PARKED_BYTES, MAX_VOID_BYTES, MAX_VOID_BYTES_PER_SIGNER};
use crate::paged::stored;

/// Who answers for an event: a past or present member of staff. Keys are free, so all others are one: `None`.
pub(super) type Sponsor = Option<MemberKey>;

/// About the memory that holding an event takes. Every name in it costs an entry in some index.
fn weight(event: &ControlEvent) -> usize {
    let listed = match event.action() {
        Action::Admit { members, .. } => members.len(),
        Action::Kick { targets, .. } | Action::Ban { targets, .. } | Action::Unban { targets } => {
            targets.len()
        }
        Action::Succeed { bans, .. } => bans.len(),
        Action::Edit { edits } => 2 * edits.len(),
        _ => 0,
    };
    event.size() + 500 + 100 * (event.parents().len() + listed)
}

#[derive(Debug, Clone, Default)]
struct Usage {
    by_sponsor: OrdMap<Sponsor, usize>,
    total: usize,
}

stored!(Usage { by_sponsor, total });

impl Usage {
    fn charge(&mut self, sponsor: Sponsor, event: &ControlEvent) {
        *self.by_sponsor.entry(sponsor).or_default() += weight(event);
        self.total += weight(event);
    }

    fn refund(&mut self, sponsor: Sponsor, event: &ControlEvent) {
        self.by_sponsor[&sponsor] -= weight(event);
        self.total -= weight(event);
        if self.by_sponsor[&sponsor] == 0 {
            self.by_sponsor.remove(&sponsor);
        }
    }
}

/// The events that were void when they were placed, and that no authorised event has cited since.
#[derive(Debug, Clone, Default)]
pub(super) struct Uncited {
    slots: EventSet,
    sponsors: OrdMap<Slot, Sponsor>,
    usage: Usage,
}

stored!(Uncited { slots, sponsors, usage });

impl Uncited {
    pub fn has_room(&self, sponsor: Sponsor, event: &ControlEvent) -> bool {
        let used = self.usage.by_sponsor.get(&sponsor).copied().unwrap_or(0);
        used + weight(event) <= MAX_VOID_BYTES_PER_SIGNER
            && self.usage.total + weight(event) <= MAX_VOID_BYTES
    }

    pub fn insert(&mut self, slot: Slot, sponsor: Sponsor, event: &ControlEvent) {
        self.slots.insert(slot);
        self.sponsors.insert(slot, sponsor);
        self.usage.charge(sponsor, event);
    }

    pub fn release(&mut self, graph: &Graph, cited: &EventSet) {
        for slot in self.slots.and(cited).iter() {
            self.slots.set(slot, false);
            self.usage.refund(self.sponsors.remove(&slot).flatten(), &graph[slot].event);
        }
    }
}

#[derive(Debug, Clone)]
pub(super) struct Parked {
    pub event: Arc<ControlEvent>,
    pub sponsor: Sponsor,
    ticket: u64,
}

stored!(Parked { event, sponsor, ticket });

/// The events that wait for a parent.
#[derive(Debug, Clone, Default)]
pub(super) struct Parking {
    pub events: Trie<Parked>,
    /// The parents that are neither placed nor parked.
    pub missing: Trie,
    /// Each unplaced parent with each of its parked children.
    edges: OrdSet<(EventId, EventId)>,
    queues: OrdMap<(Sponsor, u64), EventId>,
    next_ticket: u64,
    usage: Usage,
}

stored!(Parking { events, missing, edges, queues, next_ticket, usage });

/// A fold's waiting events, while they are [out of it](Authority::swap_waiting).
#[derive(Debug, Default)]
pub struct Waiting(pub(super) Parking);

impl Waiting {
    /// Takes out those that waited only for an event which `fold` has just placed.
    pub fn release(&mut self, fold: &Authority, placed: EventId) -> Vec<Arc<ControlEvent>> {
        self.0.release(&fold.graph, placed).into_iter().map(|parked| parked.event).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.events.len() == 0
    }
}

impl Parking {
    pub fn children(&self, parent: EventId) -> impl Iterator<Item = &Parked> {
        let edges = self.edges.range((parent, EventId([0; 32]))..=(parent, EventId([0xff; 32])));
        edges.filter_map(|(_, child)| self.events.get(&child.0))
    }

    pub fn park(&mut self, graph: &Graph, event: Arc<ControlEvent>, sponsor: Sponsor) {
        let (id, ticket) = (event.id(), self.next_ticket);
        self.next_ticket = self.next_ticket.saturating_add(1);
        for &parent in event.parents().iter().filter(|&&parent| graph.slot(parent).is_none()) {
            self.edges.insert((parent, id));
            self.missing.set(parent.0, !self.events.contains(&parent.0));
        }
        self.missing.set(id.0, false);
        self.queues.insert((sponsor, ticket), id);
        self.usage.charge(sponsor, &event);
        self.events.insert(id.0, Parked { event, sponsor, ticket });
    }

    /// Takes an event out. It is missing, if anything waits for it, until it is parked or placed again.
    pub fn take(&mut self, id: EventId) -> Option<Parked> {
        let parked = self.events.remove(&id.0)?;
        for &parent in parked.event.parents() {
            if self.edges.remove(&(parent, id)).is_some() && self.children(parent).next().is_none()
            {
                self.missing.set(parent.0, false);
            }
        }
        let awaited = self.children(id).next().is_some();
        self.missing.set(id.0, awaited);
        self.queues.remove(&(parked.sponsor, parked.ticket));
        self.usage.refund(parked.sponsor, &parked.event);
        Some(parked)
    }

    /// Takes out the events for which `placed` was the last parent to come.
    pub fn release(&mut self, graph: &Graph, placed: EventId) -> Vec<Parked> {
        self.missing.set(placed.0, false);
        let is_ready =
            |child: &&Parked| child.event.parents().iter().all(|&p| graph.parent(p).is_some());
        let ready: Vec<_> =
            self.children(placed).filter(is_ready).map(|child| child.event.id()).collect();
        ready.into_iter().filter_map(|id| self.take(id)).collect()
    }

    /// If there is too much, drops the longest waiting event of whoever has the most. A client that walks back
    /// through a long history thus keeps the end from which it can start placing.
    pub fn evict(&mut self) -> Option<Arc<ControlEvent>> {
        if self.usage.total <= MAX_PARKED_BYTES {
            return None;
        }
        let (&heaviest, _) = self.usage.by_sponsor.iter().max_by_key(|(_, used)| **used)?;
        let (_, &oldest) = self.queues.range((heaviest, 0)..).next()?;
        self.take(oldest).map(|parked| parked.event)
    }
}
