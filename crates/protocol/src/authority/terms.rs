//! Rules 2 to 4: which terms exist, what ended them, and which of their acts survive.
//!
//! This table is the only part of a verdict that a later event can change. A term depends only on terms of a higher
//! rank, so settling those that an event disturbs, seniors first, visits each at most once.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;

use super::event_set::{EventSet, Slot};
use super::graph::{Graph, Node};
use super::verdict::{Shield, Void};
use crate::control::{Action, Permissions, Rank};
use crate::ids::{MemberKey, Scope};

#[derive(Debug, Clone, PartialEq)]
pub(super) struct Ending {
    pub slot: Slot,
    /// The events that survive it (rule 3).
    spares: EventSet,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Terms {
    /// Every counting grant, with its endings. An ending that follows another of at least its rank is left out,
    /// since no rule can tell that it is there.
    endings: OrdMap<Slot, Arc<[Ending]>>,
    pub ended: EventSet,
}

/// What settling changed.
#[derive(Debug, Default)]
pub(super) struct Changes {
    /// Events that became authorised, or void.
    pub flipped: EventSet,
    /// Terms that began, ceased to count, or whose endings changed.
    pub terms: BTreeSet<Slot>,
}

/// Terms to settle. The last is the most senior.
type Unsettled = BTreeSet<(Rank, Slot)>;

impl Terms {
    /// The endings of a grant, if it counts.
    pub fn endings(&self, grant: Slot) -> Option<&[Ending]> {
        self.endings.get(&grant).map(|endings| &endings[..])
    }

    pub fn is_sitting(&self, grant: Slot) -> bool {
        self.endings(grant).is_some_and(<[_]>::is_empty)
    }

    /// Takes in that the events of `disturbing` have come or gone. `within`, if given, is all that exists.
    pub fn settle(
        &mut self,
        graph: &Graph,
        within: Option<&EventSet>,
        disturbing: impl IntoIterator<Item = Slot>,
        changes: &mut Changes,
    ) {
        let mut unsettled = Unsettled::new();
        let view = View { graph, terms: self, within };
        disturbing.into_iter().for_each(|slot| view.disturb(slot, &mut unsettled));
        while let Some((_, grant)) = unsettled.pop_last() {
            let view = View { graph, terms: self, within };
            let endings = view.is_authorised(grant).then(|| view.find_endings(grant));
            if endings.as_deref() == self.endings(grant) {
                continue;
            }
            let acts = view.restrict(graph.acts(grant));
            let flipped =
                surviving(&acts, self.endings(grant)).xor(&surviving(&acts, endings.as_deref()));
            self.ended.set(grant, endings.as_ref().is_some_and(|endings| !endings.is_empty()));
            match endings {
                Some(endings) => self.endings.insert(grant, endings.into()),
                None => self.endings.remove(&grant),
            };
            let view = View { graph, terms: self, within };
            view.disturb_shielded(grant, &mut unsettled);
            flipped.and(&graph.staffing).iter().for_each(|act| view.disturb(act, &mut unsettled));
            changes.flipped = changes.flipped.xor(&flipped);
            changes.terms.insert(grant);
        }
    }

    /// The terms in the fold of `past` alone, found by taking the rest away, and how they differ from these.
    pub fn as_of(&self, graph: &Graph, past: &EventSet) -> (Self, Changes) {
        let (mut terms, mut changes) = (self.clone(), Changes::default());
        terms.settle(graph, Some(past), graph.staffing.minus(past).iter(), &mut changes);
        (terms, changes)
    }
}

fn surviving(acts: &EventSet, endings: Option<&[Ending]>) -> EventSet {
    let Some(endings) = endings else { return EventSet::default() };
    endings.iter().fold(acts.clone(), |acts, ending| acts.and(&ending.spares))
}

/// The verdicts of the whole graph, or of one event's past.
#[derive(Debug, Clone, Copy)]
pub(super) struct View<'a> {
    pub graph: &'a Graph,
    pub terms: &'a Terms,
    pub within: Option<&'a EventSet>,
}

impl View<'_> {
    fn restrict(&self, events: EventSet) -> EventSet {
        self.within.map_or_else(|| events.clone(), |within| events.and(within))
    }

    /// Whether an event would be authorised if it were placed now, when nothing has it in its past.
    pub fn would_authorise(&self, node: &Node) -> bool {
        node.traced.is_ok_and(|traced| traced.term.is_none_or(|term| self.terms.is_sitting(term)))
    }

    pub fn is_authorised(&self, slot: Slot) -> bool {
        self.within.is_none_or(|within| within.contains(slot)) && self.void(slot).is_none()
    }

    pub fn void(&self, slot: Slot) -> Option<Void> {
        let term = match self.graph[slot].traced {
            Ok(traced) => traced.term?,
            Err(void) => return Some(void),
        };
        let Some(endings) = self.terms.endings(term) else { return Some(Void::GrantIsVoid) };
        let fatal = endings.iter().find(|ending| !ending.spares.contains(slot))?;
        Some(Void::TermEnded(self.graph.id(fatal.slot)))
    }

    /// Rule 4. Only demotions and removals can be shielded.
    pub fn shield(&self, slot: Slot, target: MemberKey) -> Option<Shield> {
        let (graph, node) = (self.graph, &self.graph[slot]);
        match node.event.action() {
            // Or the owner could never leave a private channel.
            Action::Kick { scope: Scope::Channel(_), .. } if node.event.signer() == target => {
                return None;
            }
            Action::Demote { .. } | Action::Kick { .. } | Action::Ban { .. } => {}
            _ => return None,
        }
        if graph.owner == Some(target) {
            return Some(Shield::Owner);
        }
        let shields = graph.grants(target).iter().filter(|&&grant| {
            graph.term(grant).1.rank >= node.rank()
                && !graph.in_past(slot, grant)
                && self.terms.endings(grant).is_some_and(|endings| {
                    !endings.iter().any(|ending| node.past.contains(ending.slot))
                })
        });
        shields.map(|&grant| graph.id(grant)).min().map(Shield::Term)
    }

    pub fn counts(&self, slot: Slot, target: MemberKey) -> bool {
        self.is_authorised(slot) && self.shield(slot, target).is_none()
    }

    /// Rule 5, for two events that name the same account.
    fn lifts(&self, slot: Slot, ban: Slot) -> bool {
        let node = &self.graph[slot];
        matches!(node.event.action(), Action::Unban { .. } | Action::Grant { .. })
            && node.past.contains(ban)
            && node.rank() >= self.graph[ban].rank()
            && self.is_authorised(slot)
    }

    /// Whether `slot`, which names the holder of `grant`, is an ending of its term (rule 2).
    fn ends(&self, slot: Slot, grant: Slot) -> bool {
        let (graph, node) = (self.graph, &self.graph[slot]);
        let (holder, power) = graph.term(grant);
        if !can_end(node) || node.rank() <= power.rank || !self.is_authorised(slot) {
            return false;
        }
        if !graph.in_past(slot, grant) {
            return true;
        }
        let mentions = graph.mentions(Scope::Community, holder);
        let mut later = mentions[mentions.partition_point(|&other| other <= slot)..].iter();
        node.is_ban()
            && !later.any(|&l| (l == grant || graph.in_past(l, grant)) && self.lifts(l, slot))
            && self.shield(slot, holder).is_none()
    }

    fn is_redundant(&self, slot: Slot, endings: &[Ending]) -> bool {
        let node = &self.graph[slot];
        endings.iter().any(|ending| {
            node.past.contains(ending.slot) && self.graph[ending.slot].rank() >= node.rank()
        })
    }

    fn find_endings(&self, grant: Slot) -> Vec<Ending> {
        let (holder, power) = self.graph.term(grant);
        let mut endings = Vec::new();
        for &slot in self.graph.mentions(Scope::Community, holder) {
            if !self.is_redundant(slot, &endings) && self.ends(slot, grant) {
                endings.push(Ending { slot, spares: self.spared_by(slot, power.permissions) });
            }
        }
        endings.sort_by_key(|ending| self.graph.id(ending.slot));
        endings
    }

    /// Rule 3: the ending's past, and those of the rotations that made history final before they saw it.
    fn spared_by(&self, ending: Slot, permissions: Permissions) -> EventSet {
        let past = &self.graph[ending].past;
        let finalising = self.graph.rotations.minus(past).iter().filter(|&rotation| {
            self.races(rotation, ending)
                && self.graph[rotation]
                    .traced
                    .is_ok_and(|t| t.power.permissions.contains(permissions))
                && self.is_authorised(rotation)
        });
        self.graph.newest(finalising).1.or(past)
    }

    fn races(&self, rotation: Slot, ending: Slot) -> bool {
        !self.graph.in_past(ending, rotation)
            && !self.graph.in_past(rotation, ending)
            && self.graph[rotation].rank() >= self.graph[ending].rank()
    }

    /// Marks the terms that may depend on whether `slot` is authorised.
    fn disturb(&self, slot: Slot, unsettled: &mut Unsettled) {
        let (graph, node) = (self.graph, &self.graph[slot]);
        let mut mark = |grant| unsettled.insert((graph.term(grant).1.rank, grant));
        if graph.rotations.contains(slot) {
            for grant in self.terms.ended.iter() {
                let endings = self.terms.endings(grant).unwrap_or_default();
                if endings.iter().any(|ending| self.races(slot, ending.slot)) {
                    mark(grant);
                }
            }
        }
        for &grant in node.accounts().1.flat_map(|key| graph.grants(key)) {
            let affected = self.terms.endings(grant).is_some_and(|endings| {
                if can_end(node) {
                    node.rank() > graph.term(grant).1.rank && !self.is_redundant(slot, endings)
                } else {
                    // It may lift a ban that would otherwise end the term.
                    graph.in_past(slot, grant)
                }
            });
            if affected || grant == slot {
                mark(grant);
            }
        }
    }

    /// Marks the holder's lower terms if `grant` may shield it from a ban, since rule 2 asks if a ban counts.
    fn disturb_shielded(&self, grant: Slot, unsettled: &mut Unsettled) {
        let graph = self.graph;
        let (holder, power) = graph.term(grant);
        let bans = graph.mentions(Scope::Community, holder).iter().filter(|&&slot| {
            graph[slot].is_ban() && graph[slot].rank() <= power.rank && !graph.in_past(slot, grant)
        });
        if let Some(highest) = bans.map(|&ban| graph[ban].rank()).max() {
            let terms = graph.grants(holder).iter().map(|&other| (graph.term(other).1.rank, other));
            unsettled.extend(terms.filter(|&(rank, _)| rank < highest));
        }
    }
}

fn can_end(node: &Node) -> bool {
    matches!(
        node.event.action(),
        Action::Demote { .. } | Action::Ban { .. } | Action::Kick { scope: Scope::Community, .. }
    )
}
