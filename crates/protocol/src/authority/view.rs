//! Rules 2 to 4 as questions about single events, given the terms that rank above them.

use std::cmp::Reverse;

use super::event_set::{EventSet, Slot};
use super::graph::Graph;
use super::terms::Terms;
use super::verdict::{Shield, Verdict, Void};
use crate::control::{Action, Rank};
use crate::ids::{MemberKey, Scope};

/// The verdicts of the whole graph, or of one event's past.
#[derive(Debug, Clone, Copy)]
pub(super) struct View<'a> {
    pub graph: &'a Graph,
    pub terms: &'a Terms,
    /// If given, all that exists.
    pub within: Option<&'a EventSet>,
}

/// An account as the target of events, with the terms that may shield it.
#[derive(Debug)]
pub(super) struct Target<'a> {
    view: View<'a>,
    key: MemberKey,
    /// Each counting grant with its rank and endings: the highest first, then by id.
    terms: Vec<(Slot, Rank, &'a EventSet)>,
}

impl Target<'_> {
    /// Rule 4. Only demotions and removals can be shielded.
    pub fn shield(&self, slot: Slot) -> Option<Shield> {
        let (graph, node) = (self.view.graph, &self.view.graph[slot]);
        match node.event.action() {
            // Or the owner could never leave a private channel.
            Action::Kick { scope: Scope::Channel(_), .. } if node.event.signer() == self.key => {
                return None;
            }
            Action::Demote { .. } | Action::Kick { .. } | Action::Ban { .. } => {}
            _ => return None,
        }
        if graph.owner == Some(self.key) {
            return Some(Shield::Owner);
        }
        let mut high_enough = self.terms.iter().take_while(|(_, rank, _)| *rank >= node.rank());
        let shield = high_enough
            .find(|(grant, _, endings)| !graph.in_past(slot, *grant) && !endings.meets(&node.past));
        shield.map(|(grant, ..)| Shield::Term(graph.id(*grant)))
    }

    pub fn is_reached_by(&self, slot: Slot) -> bool {
        self.view.is_authorised(slot) && self.shield(slot).is_none()
    }

    /// Whether `slot`, which names this account, is an ending of the term that `grant` gave it (rule 2).
    pub fn term_is_ended_by(&self, grant: Slot, slot: Slot) -> bool {
        let (graph, node) = (self.view.graph, &self.view.graph[slot]);
        if !node.can_end_terms()
            || node.rank() <= graph.term(grant).1.rank
            || !self.view.is_authorised(slot)
        {
            return false;
        }
        if !graph.in_past(slot, grant) {
            return true;
        }
        let mentions = graph.mentions(Scope::Community, self.key);
        let mut later = mentions[mentions.partition_point(|&other| other <= slot)..].iter();
        node.is_ban()
            && !later.any(|&l| (l == grant || graph.in_past(l, grant)) && self.view.lifts(l, slot))
            && self.shield(slot).is_none()
    }
}

impl<'a> View<'a> {
    pub fn target(self, key: MemberKey) -> Target<'a> {
        let graph = self.graph;
        let term = |&grant: &Slot| {
            Some((grant, graph.term(grant).1.rank, &self.terms.get(grant)?.endings))
        };
        let mut terms: Vec<_> = graph.grants(key).iter().filter_map(term).collect();
        terms.sort_by_cached_key(|&(grant, rank, _)| (Reverse(rank), graph.id(grant)));
        Target { view: self, key, terms }
    }

    pub fn restrict(&self, events: &EventSet) -> EventSet {
        self.within.map_or_else(|| events.clone(), |within| events.and(within))
    }

    pub fn is_authorised(&self, slot: Slot) -> bool {
        let survives = |grant| self.terms.get(grant).is_some_and(|term| term.authorises(slot));
        self.within.is_none_or(|within| within.contains(slot))
            && self.graph[slot].traced.is_ok_and(|traced| traced.term.is_none_or(survives))
    }

    pub fn verdict(&self, slot: Slot) -> Verdict {
        if let Err(void) = self.check(slot) {
            return Verdict::Void(void);
        }
        let mut shields = self.graph[slot].accounts().1.map(|key| self.target(key).shield(slot));
        match shields.next().flatten() {
            Some(first) if shields.all(|shield| shield.is_some()) => Verdict::Shielded(first),
            _ => Verdict::Counts,
        }
    }

    /// `is_authorised`, with the reason.
    fn check(&self, slot: Slot) -> Result<(), Void> {
        let Some(grant) = self.graph[slot].traced?.term else { return Ok(()) };
        let term = self.terms.get(grant).ok_or(Void::GrantIsVoid)?;
        if term.authorises(slot) {
            return Ok(());
        }
        let act = EventSet::from_iter([slot]);
        let fatal =
            term.endings.iter().filter(|&ending| !self.lost(grant, &act, ending).is_empty());
        fatal
            .map(|ending| self.graph.id(ending))
            .min()
            .map_or(Ok(()), |id| Err(Void::TermEnded(id)))
    }

    /// Rule 3: those of a term's `acts` that neither `ending` saw, nor a rotation that made history final first.
    pub fn lost(&self, grant: Slot, acts: &EventSet, ending: Slot) -> EventSet {
        let graph = self.graph;
        let mut lost = acts.minus(&graph[ending].past);
        if lost.is_empty() {
            return lost;
        }
        let needed = graph.term(grant).1.permissions;
        for rotation in graph.rotations.minus(&graph[ending].past).iter() {
            let node = &graph[rotation];
            if !node.past.contains(ending)
                && node.rank() >= graph[ending].rank()
                && node.traced.is_ok_and(|traced| traced.power.permissions.contains(needed))
                && self.is_authorised(rotation)
            {
                lost = lost.minus(&node.past);
            }
        }
        lost
    }

    /// Rule 5, for two events that name the same account.
    fn lifts(&self, slot: Slot, ban: Slot) -> bool {
        let node = &self.graph[slot];
        node.can_lift_bans()
            && node.past.contains(ban)
            && node.rank() >= self.graph[ban].rank()
            && self.is_authorised(slot)
    }
}
