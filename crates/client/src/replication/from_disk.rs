//! Packing the log from our disk for a relay, where no other relay can be counted on to have it.
//!
//! Every new device downloads every pack, for good. So the relay's own packs are read first, and only what a reader could not
//! fold from those is packed, a slice in each turn.

use std::collections::BTreeSet;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Unverified;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::{OFFSET_BUCKET_BYTES, Place, Received};

use crate::core::Core;
use crate::limits::{PACKED_BYTES, PACKED_EVENTS, PACKS_ON_OFFER};
use crate::log::fold::Fold;
use crate::log::gate;
use crate::log::payload::DecodedPayload;
use crate::net::{Copier, Purpose, RelayId, Search, SearchId};

/// The packs that a relay has shown.
#[derive(Debug, Default)]
pub struct Held(Vec<Pack>);

#[derive(Debug)]
struct Pack {
    offset: u64,
    /// The events outside it that it cites, and its own that it does not.
    needs: Vec<EventId>,
    tips: Vec<EventId>,
}

impl Held {
    pub fn ask(core: &mut Core, fold: &Fold, relay: RelayId) -> SearchId {
        let buckets = 0..=fold.authority.frontier() / OFFSET_BUCKET_BYTES;
        let addresses = buckets.map(|bucket| core.at(Place::Packs(bucket))).collect();
        let search = Search::new(Purpose::Copy(relay), addresses).by(core.net.staff().to_vec());
        core.net.search(search.on(relay.into()), &core.io)
    }

    /// Counts a pack if all its events are true, and it is where readers look for it.
    pub fn note(&mut self, core: &Core, fold: &Fold, envelope: &Received) {
        let Some(DecodedPayload::Pack { events, needs, .. }) =
            DecodedPayload::open(&envelope.content, &core.address)
        else {
            return;
        };
        let offset_of = |event: &Unverified| {
            let held = fold.authority.event(event.id())?;
            fold.authority.offset(event.id()).filter(|_| held.signature() == event.signature())
        };
        let offset = events.iter().try_fold(0, |most, event| Some(offset_of(event)?.max(most)));
        let is_filed = |offset: &u64| {
            envelope.addresses.contains(&core.at(Place::Packs(offset / OFFSET_BUCKET_BYTES)))
        };
        if let Some(offset) = offset.filter(is_filed) {
            let cited = BTreeSet::from_iter(events.iter().flat_map(Unverified::parents));
            let tips = events.iter().map(Unverified::id).filter(|id| !cited.contains(id));
            self.0.push(Pack { offset, tips: tips.collect(), needs });
        }
    }

    /// Goes through them as a reader would.
    pub fn into_cursor(mut self, authority: &Authority) -> Cursor {
        self.0.sort_by_key(|pack| pack.offset);
        let (mut covered, mut left) = (Vec::new(), usize::MAX);
        while std::mem::replace(&mut left, self.0.len()) > self.0.len() {
            self.0.retain(|Pack { needs, tips, .. }| {
                let is_folded = needs.iter().all(|&id| leads_to(authority, id, &covered));
                if is_folded {
                    covered.retain(|&id| !leads_to(authority, id, tips));
                    let new = tips.iter().filter(|&&id| !leads_to(authority, id, &covered));
                    covered.extend(Vec::from_iter(new.copied()));
                }
                !is_folded
            });
        }
        Cursor { covered, next: 0, last: None, end: authority.events().len() }
    }
}

fn leads_to(authority: &Authority, id: EventId, tips: &[EventId]) -> bool {
    tips.iter().any(|&tip| tip == id || authority.in_past(id, tip))
}

/// How far the log has been packed, in the order of placing.
#[derive(Debug)]
pub struct Cursor {
    /// The relay's packs hold these and their past.
    covered: Vec<EventId>,
    next: usize,
    /// The event before `next`.
    last: Option<EventId>,
    end: usize,
}

impl Cursor {
    /// Offers the relay the next slice, if it has room. Says whether that was all.
    ///
    /// Slices begin at fixed places, so that relays which lack the same events get the same envelopes of this `date`.
    pub fn advance(&mut self, core: &mut Core, fold: &Fold, relay: RelayId, date: u64) -> bool {
        if core.net.copies(Copier::Refill, relay) >= PACKS_ON_OFFER {
            return false;
        }
        let authority = &*fold.authority;
        let before = self.next.checked_sub(1).and_then(|index| authority.events().nth(index));
        if before.map(|event| event.id()) != self.last {
            // An event of ours has been taken out of the fold.
            (self.next, self.last) = (0, None);
        }
        self.end = self.end.min(authority.events().len());
        let count = (PACKED_EVENTS - self.next % PACKED_EVENTS).min(self.end - self.next);
        let (mut slice, mut bytes) = (Vec::new(), 0);
        for event in authority.events().skip(self.next).take(count) {
            if !leads_to(authority, event.id(), &self.covered) {
                slice.push(event.clone());
            }
            (self.next, self.last, bytes) = (self.next + 1, Some(event.id()), bytes + event.size());
            if bytes >= PACKED_BYTES {
                break;
            }
        }
        slice.sort_by_key(|event| authority.offset(event.id()));
        for pack in gate::packs(core, fold, &slice, date) {
            core.net.post_copy(Copier::Refill, pack, relay, &core.io);
        }
        if self.next < self.end {
            core.io.pause();
        }
        self.next == self.end
    }
}
