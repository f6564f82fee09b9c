//! Carrying a branch of the log across a partition.
//!
//! Under a small quorum both sides go on, and a member who changes sides holds a branch that no relay in reach has. Everyone
//! on the new side needs all of it. So it goes in packs, all at the addresses where they will look first.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::{Envelope, Place};

use super::refill;
use crate::core::Core;
use crate::limits::{CARRIED_BRANCH_BYTES, PACK_AT_BYTES};
use crate::log::fold::Fold;
use crate::log::gate;

/// `tip` and its newest past, back to where it forks from `other`. If no fork is known, most of it may not be needed.
pub fn branch(core: &mut Core, fold: &Fold, tip: EventId, other: Option<EventId>) -> Vec<Envelope> {
    let authority = &*fold.authority;
    // Anything at these addresses would make an emptied relay pass for a witness.
    let markers = [core.address.community.genesis(), refill::marker(core, fold)];
    let sought =
        authority.event(tip).into_iter().flat_map(|tip| tip.parents()).copied().chain([tip]);
    let sought =
        sought.filter(|&id| is_on_branch(authority, id, tip, other) && !markers.contains(&id));
    let places = Vec::from_iter(sought.map(Place::Event));
    gate::packs_at(core, fold, &newest_of_branch(authority, tip, other), &places)
}

fn is_on_branch(authority: &Authority, id: EventId, tip: EventId, other: Option<EventId>) -> bool {
    let leads_to = |tip| id == tip || authority.in_past(id, tip);
    leads_to(tip) && !other.is_some_and(leads_to) && !authority.is_before_base(id)
}

/// The events that [`branch`] packs, the oldest first.
fn newest_of_branch(
    authority: &Authority,
    tip: EventId,
    other: Option<EventId>,
) -> Vec<Arc<ControlEvent>> {
    let (mut bytes, most) = (0, other.map_or(PACK_AT_BYTES, |_| CARRIED_BRANCH_BYTES));
    let newest =
        authority.events().rev().filter(|event| is_on_branch(authority, event.id(), tip, other));
    let fitting = newest.take_while(|event| {
        bytes += event.size();
        bytes <= most || event.id() == tip
    });
    let mut events = Vec::from_iter(fitting.cloned());
    events.sort_by_key(|event| authority.offset(event.id()));
    events
}
