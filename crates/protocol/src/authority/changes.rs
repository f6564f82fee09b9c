//! What has changed in a fold since an earlier moment, so that what is derived from it need not be derived again.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Authority;
use super::event_set::{EventSet, Slot};
use crate::control::ControlEvent;
use crate::ids::{EventId, Scope};
use crate::paged::stored;

/// One moment of one device's fold. The default is the moment before its first event.
#[derive(Debug, Clone, Default)]
pub struct Moment {
    placed: Slot,
    order: Checksum,
    void: EventSet,
}

/// The same for one scope's rotations alone. It is not spoiled if the other events are placed in another order.
#[derive(Debug, Clone, Default)]
pub(crate) struct RotationsMoment {
    placed: usize,
    sum: Checksum,
    void: BTreeSet<EventId>,
}

stored!(RotationsMoment { placed, sum, void });

/// Of some events and their slots.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Checksum(u128);

stored!(Checksum { 0 });

impl Checksum {
    pub fn with(self, id: EventId, slot: Slot) -> Self {
        let id = id.0.first_chunk().copied().map_or(0, u128::from_le_bytes);
        Self(
            self.0.wrapping_add(
                id.wrapping_mul(u128::from(slot).saturating_mul(2).saturating_add(1)),
            ),
        )
    }
}

impl Authority {
    pub fn moment(&self) -> Moment {
        let placed = self.graph.nodes.len() as Slot;
        Moment { placed, order: self.lookups.order, void: self.lookups.void.clone() }
    }

    pub(crate) fn rotations_moment(&self, scope: Scope) -> RotationsMoment {
        let sum = self.lookups.rotations.get(&scope).map(|&(_, sum)| sum).unwrap_or_default();
        RotationsMoment {
            placed: self.rotation_count(scope),
            // The whole fold does not go on from a provisional one, even if they have the same rotations.
            sum: self.base().map_or(sum, |base| sum.with(base, 1)),
            void: self.void_rotations(scope).map(|rotation| rotation.event.id()).collect(),
        }
    }

    /// The rotations that have been placed, or have turned void or authorised. `None` if that cannot be told.
    pub(crate) fn rotations_changed_since(
        &self,
        scope: Scope,
        moment: &RotationsMoment,
    ) -> Option<Vec<EventId>> {
        let now = self.rotations_moment(scope);
        let slots = self.lookups.rotations.get(&scope).into_iter().flat_map(|it| it.0.iter());
        let new = slots.take(now.placed.checked_sub(moment.placed)?);
        let mut changed = Vec::from_iter(new.map(|slot| self.graph.id(slot)));
        (changed.iter().fold(moment.sum, |sum, &id| sum.with(id, 0)) == now.sum).then(|| {
            changed.extend(now.void.symmetric_difference(&moment.void));
            changed
        })
    }

    /// The events from before `moment` that have turned void or authorised, and then those placed since, parents first.
    ///
    /// `None` if the fold does not go on from that moment: an event has been taken out, or they were placed in another order.
    pub fn changed_since<'a>(
        &'a self,
        moment: &Moment,
    ) -> Option<impl Iterator<Item = &'a Arc<ControlEvent>> + use<'a>> {
        let (graph, first) = (&self.graph, moment.placed);
        let new = first..graph.nodes.len() as Slot;
        let order = new.clone().fold(moment.order, |sum, slot| sum.with(graph.id(slot), slot));
        (order == self.lookups.order).then(|| {
            let flipped = self.lookups.void.xor(&moment.void).iter();
            let flipped = flipped.filter(move |&slot| slot < first);
            flipped.chain(new).map(move |slot| &graph[slot].event)
        })
    }
}
