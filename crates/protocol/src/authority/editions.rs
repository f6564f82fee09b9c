//! Channels, roles, invites and settings, field by field.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;

use super::Authority;
use super::event_set::Slot;
use super::graph::{Graph, Node};
use super::terms::TermState;
use super::trie::Trie;
use super::view::View;
use crate::codec::Codec;
use crate::control::{Action, ControlEvent, Edit, Field, Rank, Value};
use crate::crypto;
use crate::ids::{EventId, MemberKey};
use crate::paged::{Map, stored};

#[derive(Debug, Clone, Default)]
pub(super) struct Editions {
    /// Every traced event that sets the field, by offset and then id. So parents come first, and all clients agree.
    candidates: Map<Field, Arc<[Slot]>>,
    /// Each value with the event that set it, so that listing the channels reads no old event.
    winners: Map<Field, Arc<(Value, EventId)>>,
    /// A field of each kind among the candidates. Every message is checked against five, and most communities have set few of those.
    kinds: Arc<[Field]>,
    /// A hash of each field with its value.
    pub facts: Trie,
}

stored!(Editions { candidates, winners, kinds, facts });

pub(super) fn edits(node: &Node) -> &[Edit] {
    match node.event.action() {
        Action::Edit { edits } if node.traced.is_ok() => edits,
        _ => &[],
    }
}

pub(super) fn edit_of(node: &Node, field: Field) -> &Edit {
    let edits = edits(node);
    &edits[edits.partition_point(|edit| edit.field < field)]
}

/// Whether an edit outranks each term that `member` held when it was signed.
pub(super) fn outranked_then(view: View<'_>, edit: Slot, member: MemberKey) -> bool {
    let graph = view.graph;
    // A checkpoint has only those that did, and not the terms to tell by.
    if graph.covered.as_ref().is_some_and(|covered| edit < covered.base) {
        return true;
    }
    let ended = |term: &TermState| term.endings.meets(&graph[edit].past);
    let held_then = |&&grant: &&Slot| {
        !graph.in_past(edit, grant) && view.terms.get(grant).is_some_and(|term| !ended(term))
    };
    let mut then = graph.grants(member).iter().filter(held_then);
    then.all(|&grant| graph[edit].rank() > graph.term(grant).1.rank)
}

impl Editions {
    fn has_kind(&self, field: &Field) -> bool {
        self.kinds.iter().any(|kind| discriminant(kind) == discriminant(field))
    }

    pub fn place(&mut self, graph: &Graph, slot: Slot) {
        for Edit { field, .. } in edits(&graph[slot]) {
            let others = self.candidates.get(field).map_or(&[][..], |slots| slots);
            let place = others.partition_point(|&other| graph.order(other) < graph.order(slot));
            let all = [&others[..place], &[slot], &others[place..]].concat();
            self.candidates.insert(*field, all.into());
            if !self.has_kind(field) {
                self.kinds = self.kinds.iter().copied().chain([*field]).collect();
            }
        }
    }

    /// Every field that a traced event sets, in order.
    pub fn fields(&self) -> impl Iterator<Item = Field> {
        self.candidates.keys().copied()
    }

    pub fn candidates(&self, field: Field) -> &[Slot] {
        self.candidates.get(&field).map_or(&[], |slots| slots)
    }

    pub fn winner(
        &self,
        view: View<'_>,
        field: Field,
        takes_part: impl Fn(Slot) -> bool,
    ) -> Option<Slot> {
        let graph = view.graph;
        let candidates = self.candidates.get(&field)?.iter().rev().copied();
        let counting = candidates.filter(|&slot| view.is_authorised(slot) && takes_part(slot));
        let newest = graph.newest(counting).0.into_iter();
        newest.max_by_key(|&slot| (graph[slot].rank(), Reverse(graph.id(slot))))
    }

    pub fn update(&mut self, view: View<'_>, field: Field) {
        let graph = view.graph;
        let winner = self.winner(view, field, |_| true);
        let winner =
            winner.map(|it| Arc::new((edit_of(&graph[it], field).value.clone(), graph.id(it))));
        let loser = match &winner {
            Some(winner) => self.winners.insert(field, winner.clone()),
            None => self.winners.remove(&field),
        };
        for (edition, present) in [(loser, false), (winner, true)] {
            if let Some((value, _)) = edition.as_deref() {
                let edit = Edit { field, value: value.clone() }.to_bytes();
                self.facts.set(crypto::hash("folkmoot/1/edition", &[&edit]), present);
            }
        }
    }
}

impl Authority {
    /// A field's value, and the event that set it.
    pub fn edition(&self, field: Field) -> Option<(&Value, EventId)> {
        if !self.editions.has_kind(&field) {
            return None;
        }
        self.editions.winners.get(&field).map(|winner| (&winner.0, winner.1))
    }

    /// What [`edition`](Self::edition) would be if only those who outrank `member` had edited the field. They must do
    /// so now and have done so then, or a demotion would give force to what a junior had signed before it.
    /// A message that was removed stays so whatever rank its author gains.
    pub fn edition_about(&self, field: Field, member: MemberKey) -> Option<(&Value, EventId)> {
        // Asked for every message, and hardly ever set.
        let unrestricted = self.edition(field)?;
        if self.graph.grants(member).is_empty() {
            return Some(unrestricted);
        }
        let node =
            &self.graph[self.editions.winner(self.view(), field, self.outranks(field, member))?];
        Some((&edit_of(node, field).value, node.event.id()))
    }

    /// The counting edits of a field, the greatest offset first. With `about`, those that [`edition_about`](Self::edition_about) goes by.
    pub fn edits(
        &self,
        field: Field,
        about: Option<MemberKey>,
    ) -> impl Iterator<Item = (&Value, EventId)> {
        let outranks = about.map(|member| self.outranks(field, member));
        let candidates =
            self.editions.candidates.get(&field).into_iter().flat_map(|all| all.iter().rev());
        let counting = candidates.filter(move |&&slot| {
            self.view().is_authorised(slot)
                && outranks.as_ref().is_none_or(|outranks| outranks(slot))
        });
        counting.map(move |&slot| (&edit_of(&self.graph[slot], field).value, self.graph.id(slot)))
    }

    /// The traced edits of a field, void ones too, by offset and then id.
    pub fn all_edits(&self, field: Field) -> impl Iterator<Item = &ControlEvent> {
        let candidates =
            self.editions.candidates.get(&field).into_iter().flat_map(|all| all.iter());
        candidates.map(|&slot| &*self.graph[slot].event)
    }

    /// The traced events that edit a field in this range, void ones too, in the order of placing.
    pub fn all_edits_in(
        &self,
        fields: impl std::ops::RangeBounds<Field>,
    ) -> impl Iterator<Item = &ControlEvent> {
        let slots = self.editions.candidates.range(fields).flat_map(|(_, slots)| slots.iter());
        BTreeSet::from_iter(slots).into_iter().map(|&slot| &*self.graph[slot].event)
    }

    fn outranks(&self, field: Field, member: MemberKey) -> impl Fn(Slot) -> bool {
        let is_for_good = field.removes_posts_of().is_some();
        let rank = if is_for_good { Rank::MEMBER } else { self.rank(member) };
        move |edit| self.graph[edit].rank() > rank && outranked_then(self.view(), edit, member)
    }

    /// The counting edit that first set a field: the one with the lowest offset, and then the lowest id.
    pub fn first_edit(&self, field: Field) -> Option<&ControlEvent> {
        let candidates = self.editions.candidates.get(&field)?.iter().copied();
        let counting = candidates.filter(|&slot| self.view().is_authorised(slot));
        Some(&self.graph[counting.min_by_key(|&slot| self.graph.order(slot))?].event)
    }

    /// Every field that is set, in the order of the fields.
    pub fn editions(&self) -> impl Iterator<Item = (Field, &Value, EventId)> {
        self.editions_in(..)
    }

    /// Those in a range of fields: every channel's name, say.
    pub fn editions_in(
        &self,
        fields: impl std::ops::RangeBounds<Field>,
    ) -> impl Iterator<Item = (Field, &Value, EventId)> {
        self.editions.winners.range(fields).map(|(&field, winner)| (field, &winner.0, winner.1))
    }
}
