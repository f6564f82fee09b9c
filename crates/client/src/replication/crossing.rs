//! Carrying a branch of the log across a partition.
//!
//! Under a small quorum both sides go on, and a member who changes sides holds a branch that no relay in reach has. Everyone
//! on the new side needs all of it. So it goes in packs, all at the addresses where they will look first.

use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::pack::pack;
use folkmoot_protocol::wire::{Envelope, Payload, Place};

use super::refill;
use crate::core::Core;
use crate::limits::{CARRIED_BRANCH_BYTES, PACK_AT_BYTES};
use crate::log::fold::Fold;

/// `tip` and its newest past, back to where it forks from `other`. If no fork is known, most of it may not be needed.
pub fn branch(core: &mut Core, fold: &Fold, tip: EventId, other: Option<EventId>) -> Vec<Envelope> {
    let authority = &*fold.authority;
    let leads_to = |event, tip| event == tip || authority.in_past(event, tip);
    let is_on_it = |id| leads_to(id, tip) && !other.is_some_and(|other| leads_to(id, other));
    let (mut bytes, most) = (0, other.map_or(PACK_AT_BYTES, |_| CARRIED_BRANCH_BYTES));
    let newest = authority.events().rev().filter(|event| is_on_it(event.id()));
    let fitting = newest.take_while(|event| {
        bytes += event.size();
        bytes <= most
    });
    let mut events = Vec::from_iter(fitting.cloned());
    events.sort_by_key(|event| authority.offset(event.id()));

    // Anything at these addresses would make an emptied relay pass for a witness.
    let markers = [core.address.community.genesis(), refill::marker(core, fold)];
    let sought =
        authority.event(tip).into_iter().flat_map(|tip| tip.parents()).copied().chain([tip]);
    let sought = sought.filter(|&id| is_on_it(id) && !markers.contains(&id));
    let places = Vec::from_iter(sought.map(Place::Event));
    let packs = pack(&events).into_iter().filter(|_| !places.is_empty());
    let payloads = packs.map(|pack| Payload::Pack(pack.bytes.into()));
    core.anonymously(|publisher, rng| {
        payloads.map(|it| publisher.payload(&it, &places, rng)).collect()
    })
}
