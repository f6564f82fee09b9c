//! The one way in which a control event goes from this device's disk to a relay.
//!
//! An event of ours is in the fold from the moment that it is signed, though it may be withheld, delayed or overtaken. Until a
//! relay has it, only the [signer](crate::signing) may publish it, and nothing is sealed under it. Every other part makes its
//! envelopes here, and gets none for such an event. `tests/layers.rs` checks that no part has a way of its own.

use std::sync::Arc;

use folkmoot_protocol::control::{Action, ControlEvent, Unverified};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::pack::{Pack, pack};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Envelope, OFFSET_BUCKET_BYTES, Payload, Place};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::OWNER;
use super::fold::Fold;
use crate::core::Core;
use crate::wake::{Change, Part};

/// Whose key an envelope bears.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum By {
    Us,
    Anyone,
}

/// Where it is filed.
#[derive(Debug, Clone, Copy)]
pub enum At<'a> {
    /// Where its signer put it, for everyone to see at once.
    News,
    /// At its id and its offset, and at one more place.
    Loose(Option<Place<'a>>),
    Only(Place<'a>),
}

impl Fold {
    /// An event that may be passed on, or built on.
    pub fn published(&self, id: EventId) -> Option<&Arc<ControlEvent>> {
        let is_out = !self.unpublished.contains(&id) && !self.authority.is_before_base(id);
        self.authority.event(id).filter(|_| is_out)
    }

    /// The newest epoch of the community that the relays can be expected to have.
    pub fn published_epoch(&self) -> Option<EventId> {
        let current = self.authority.epoch(Scope::Community)?;
        if !self.unpublished.contains(&current) {
            return Some(current);
        }
        let counting = self.authority.rotations(Scope::Community).filter(|it| it.verdict.counts());
        let mut ids = counting.rev().map(|it| it.event.id());
        ids.find(|id| !self.unpublished.contains(id)).or(Some(current))
    }
}

/// For an event of ours that no relay is known to have.
pub fn close(fold: &mut Fold, id: EventId) {
    fold.unpublished.edit(OWNER).insert(id);
}

/// For one that a relay has acknowledged or shown, or that has been discarded.
pub fn open(core: &mut Core, fold: &mut Fold, id: EventId) {
    if fold.unpublished.edit(OWNER).remove(&id) {
        core.io.raise(match fold.authority.event(id).map(|event| event.action()) {
            Some(Action::Rotate { .. } | Action::Genesis { .. }) => Change::Readiness,
            _ => Change::Progress(Part::Steward),
        });
    }
}

pub fn envelope(core: &mut Core, fold: &Fold, id: EventId, by: By, at: At<'_>) -> Option<Envelope> {
    let event = fold.published(id)?;
    let offset = fold.authority.offset(id).unwrap_or(0);
    let loose = [Place::Event(id), Place::Loose(offset / OFFSET_BUCKET_BYTES)];
    let payload = || Payload::Control(Box::new(Unverified::clone(event)));
    let make = |publisher: Publisher<'_>, rng: &mut ChaCha20Rng| match at {
        At::News => publisher.control(event, offset, rng),
        At::Loose(more) => {
            publisher.payload(&payload(), &Vec::from_iter(loose.into_iter().chain(more)), rng)
        }
        At::Only(place) => publisher.payload(&payload(), &[place], rng),
    };
    Some(match by {
        By::Us => {
            let (publisher, rng) = core.as_staff();
            make(publisher, rng)
        }
        By::Anyone => core.anonymously(make),
    })
}

/// Packs for everyone who catches up, under our key. The same events and date give the same envelopes. Parents must come first.
pub fn packs(core: &Core, fold: &Fold, events: &[Arc<ControlEvent>], date: u64) -> Vec<Envelope> {
    let events = published_among(fold, events);
    let publisher = Publisher { control: &core.address.control, key: &core.me, date };
    let seal = |pack: Pack| {
        let seed = core.me.secret().derive("folkmoot/1/pack-seed", &[&pack.bytes]);
        publisher.packs(&events[pack.events], &fold.authority, &mut ChaCha20Rng::from_seed(seed.0))
    };
    pack(&events).into_iter().flat_map(seal).collect()
}

/// Packs for those who look at `places`, under no member's key.
pub fn packs_at(
    core: &mut Core,
    fold: &Fold,
    events: &[Arc<ControlEvent>],
    places: &[Place<'_>],
) -> Vec<Envelope> {
    let packs = pack(&published_among(fold, events)).into_iter().filter(|_| !places.is_empty());
    let payloads = packs.map(|pack| Payload::Pack(pack.bytes.into()));
    core.anonymously(|publisher, rng| {
        payloads.map(|it| publisher.payload(&it, places, rng)).collect()
    })
}

fn published_among(fold: &Fold, events: &[Arc<ControlEvent>]) -> Vec<Arc<ControlEvent>> {
    events.iter().filter_map(|event| fold.published(event.id())).cloned().collect()
}
