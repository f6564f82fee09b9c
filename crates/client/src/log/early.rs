//! Events that have come before their parents, and are kept out of the fold for a moment.
//!
//! Each tier of rank has its own stream, and a gap is fetched newest first, so many do. The fold would park each and place it
//! later, which costs half as much again.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::EventId;

use super::ReceivedPayload;
use super::payload::DecodedPayload;
use crate::limits::{EARLY_BYTES, EARLY_EVENTS};

#[derive(Debug, Default)]
pub struct Early {
    /// Numbered in the order of their arrival, each with its time.
    events: BTreeMap<u64, (Duration, ReceivedPayload)>,
    /// One parent that each lacks.
    lacked: BTreeMap<EventId, Vec<u64>>,
    /// Those whose one parent has been placed since.
    released: Vec<u64>,
    count: u64,
    bytes: usize,
    rotations: usize,
}

impl Early {
    /// Gives it back if it is not early, or there is no room.
    pub fn keep(
        &mut self,
        authority: &Authority,
        received: ReceivedPayload,
        now: Duration,
    ) -> Option<ReceivedPayload> {
        let has_room = self.events.len() < EARLY_EVENTS && self.bytes < EARLY_BYTES;
        let Some(parent) = lacked_parent(authority, &received).filter(|_| has_room) else {
            return Some(received);
        };
        let (bytes, rotations) = weigh(&received);
        (self.bytes, self.rotations) = (self.bytes + bytes, self.rotations + rotations);
        self.count = self.count.saturating_add(1);
        self.lacked.entry(parent).or_default().push(self.count);
        self.events.insert(self.count, (now, received));
        None
    }

    pub fn note_placed(&mut self, event: EventId) {
        self.released.extend(self.lacked.remove(&event).into_iter().flatten().rev());
    }

    /// Takes out one whose parents are all placed now.
    pub fn pop_ready(&mut self, authority: &Authority) -> Option<ReceivedPayload> {
        while let Some(number) = self.released.pop() {
            match lacked_parent(authority, &self.events.get(&number)?.1) {
                Some(parent) => self.lacked.entry(parent).or_default().push(number),
                None => {
                    let (_, received) = self.events.remove(&number)?;
                    let (bytes, rotations) = weigh(&received);
                    (self.bytes, self.rotations) = (self.bytes - bytes, self.rotations - rotations);
                    return Some(received);
                }
            }
        }
        None
    }

    /// When the oldest came.
    pub fn since(&self) -> Option<Duration> {
        self.events.values().next().map(|&(arrived, _)| arrived)
    }

    pub fn has_rotation(&self) -> bool {
        self.rotations > 0
    }

    pub fn into_events(self) -> impl Iterator<Item = ReceivedPayload> {
        self.events.into_values().map(|(_, received)| received)
    }
}

fn lacked_parent(authority: &Authority, received: &ReceivedPayload) -> Option<EventId> {
    let DecodedPayload::Event(event) = &*received.payload else { return None };
    event.parents().iter().copied().find(|&parent| !authority.is_placed(parent))
}

/// Its bytes, and 1 if it is a rotation.
fn weigh(received: &ReceivedPayload) -> (usize, usize) {
    let event = received.payload.unverified().first();
    event.map_or((0, 0), |event| {
        (event.size(), matches!(event.action(), Action::Rotate { .. }).into())
    })
}
