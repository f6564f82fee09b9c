//! Channels, roles, invites and settings, field by field.

use std::cmp::Reverse;

use imbl::OrdMap;

use super::Authority;
use super::event_set::Slot;
use super::graph::{Graph, Node, Slots, extended};
use super::trie::Trie;
use super::view::View;
use crate::codec::Codec;
use crate::control::{Action, Edit, Field, Rank, Value};
use crate::crypto;
use crate::ids::EventId;

#[derive(Debug, Clone, Default)]
pub(super) struct Editions {
    /// Every traced event that sets the field.
    candidates: OrdMap<Field, Slots>,
    winners: OrdMap<Field, Slot>,
    /// A hash of each field with its value.
    pub facts: Trie,
}

pub(super) fn edits(node: &Node) -> &[Edit] {
    match node.event.action() {
        Action::Edit { edits } if node.traced.is_ok() => edits,
        _ => &[],
    }
}

fn edit_of(node: &Node, field: Field) -> &Edit {
    let edits = edits(node);
    &edits[edits.partition_point(|edit| edit.field < field)]
}

impl Editions {
    pub fn place(&mut self, graph: &Graph, slot: Slot) {
        let only = Slots::from([slot]);
        for Edit { field, .. } in edits(&graph[slot]) {
            self.candidates.insert(*field, extended(self.candidates.get(field), &only));
        }
    }

    fn winner_above(&self, view: View<'_>, field: Field, rank: Rank) -> Option<Slot> {
        let graph = view.graph;
        let candidates = self.candidates.get(&field)?.iter().rev().copied();
        let counting =
            candidates.filter(|&slot| graph[slot].rank() > rank && view.is_authorised(slot));
        let newest = graph.newest(counting).0.into_iter();
        newest.max_by_key(|&slot| (graph[slot].rank(), Reverse(graph.id(slot))))
    }

    pub fn update(&mut self, view: View<'_>, field: Field) {
        let graph = view.graph;
        let winner = self.winner_above(view, field, Rank::MEMBER);
        let loser = match winner {
            Some(winner) => self.winners.insert(field, winner),
            None => self.winners.remove(&field),
        };
        for (slot, present) in [(loser, false), (winner, true)] {
            if let Some(slot) = slot {
                let edit = edit_of(&graph[slot], field).to_bytes();
                self.facts.set(crypto::hash("folkmoot/1/edition", &[&edit]), present);
            }
        }
    }
}

impl Authority {
    /// A field's value, and the event that set it.
    pub fn edition(&self, field: Field) -> Option<(&Value, EventId)> {
        let node = &self.graph[*self.editions.winners.get(&field)?];
        Some((&edit_of(node, field).value, node.event.id()))
    }

    /// What [`edition`](Self::edition) would be if nobody of this rank or below had edited the field.
    pub fn edition_above(&self, field: Field, rank: Rank) -> Option<(&Value, EventId)> {
        if rank == Rank::MEMBER {
            return self.edition(field);
        }
        let node = &self.graph[self.editions.winner_above(self.view(), field, rank)?];
        Some((&edit_of(node, field).value, node.event.id()))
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
        self.editions.winners.range(fields).map(|(&field, &slot)| {
            (field, &edit_of(&self.graph[slot], field).value, self.graph.id(slot))
        })
    }
}
