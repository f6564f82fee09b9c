//! What has changed in a fold since an earlier moment, so that what is derived from it need not be derived again.

use std::sync::Arc;

use super::Authority;
use super::event_set::{EventSet, Slot};
use super::graph::Graph;
use crate::control::ControlEvent;

/// One moment of one device's fold. The default is the moment before its first event.
#[derive(Debug, Clone, Default)]
pub struct Moment {
    placed: Slot,
    order: Checksum,
    void: EventSet,
}

/// Of some events and their slots.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Checksum(u128);

impl Checksum {
    pub fn with(self, graph: &Graph, slot: Slot) -> Self {
        let id = graph.id(slot).0.first_chunk().copied().map_or(0, u128::from_le_bytes);
        Self(self.0.wrapping_add(id.wrapping_mul(2 * u128::from(slot) + 1)))
    }
}

impl Authority {
    pub fn moment(&self) -> Moment {
        let placed = self.graph.nodes.len() as Slot;
        Moment { placed, order: self.lookups.order, void: self.lookups.void.clone() }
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
        let order = new.clone().fold(moment.order, |sum, slot| sum.with(graph, slot));
        (order == self.lookups.order).then(|| {
            let flipped = self.lookups.void.xor(&moment.void).iter();
            let flipped = flipped.filter(move |&slot| slot < first);
            flipped.chain(new).map(move |slot| &graph[slot].event)
        })
    }
}
