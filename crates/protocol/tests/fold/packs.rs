//! Packs give back what went in, and each fits an envelope and stands alone.

use folkmoot_protocol::control::{Action, Permissions, Rank};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::limits::{MAX_CONTROL_EVENT_BYTES, MAX_PARENTS, MAX_PAYLOAD_BYTES};
use folkmoot_protocol::pack::{Pack, pack, unpack};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::*;
use crate::generator::history;

/// Returns the size of all packs together.
fn round_trip(events: &[Event]) -> usize {
    let (mut next, mut size) = (0, 0);
    for Pack { bytes, events: range } in pack(events) {
        assert!(bytes.len() <= MAX_PAYLOAD_BYTES && range.start == next && !range.is_empty());
        (next, size) = (range.end, size + bytes.len());
        let unpacked = unpack(&bytes, events[0].community()).unwrap();
        assert!(unpacked.iter().eq(events[range].iter().map(|event| &***event)));
    }
    assert_eq!(next, events.len());
    size
}

#[test]
fn any_events_in_any_order_come_back() {
    assert_eq!(round_trip(&[]), 0);
    for seed in 0..200 {
        let mut events = history(seed).events;
        round_trip(&events);
        events.extend_from_within(..3);
        events.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        round_trip(&events);
    }
}

#[test]
fn the_largest_events_fit() {
    let mut log = Log::new();
    let parents: Vec<_> = (0..MAX_PARENTS).map(|n| EventId(account(n).0)).collect();
    let by = Actor(ANN, Some(parents[0]));
    let filled = |bytes| Action::Rotate { scope: ALL, keys: vec![0; bytes].into() };
    log.fork(by, &parents, filled(40_000));
    let spare = MAX_CONTROL_EVENT_BYTES - log.events[1].size();
    log.fork(by, &parents, filled(40_000 + spare));
    assert_eq!(log.events[2].size(), MAX_CONTROL_EVENT_BYTES);
    round_trip(&log.events);
}

#[test]
fn ten_thousand_racing_bans_leave_a_returner_room() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut log = Log::new();
    let staff: Vec<_> = (0..200)
        .map(|n| log.appoint(account(n), Rank::MODERATOR, Permissions::MODERATOR))
        .collect();
    for n in 0..10_000 {
        let recent = &log.events[log.events.len() - 6..];
        let count = rng.random_range(1..=4);
        let parents: Vec<_> =
            recent.choose_multiple(&mut rng, count).map(|event| event.id()).collect();
        log.fork(*staff.choose(&mut rng).unwrap(), &parents, ban(&[account(200 + n)]));
    }
    for (at_a_time, most) in [(128, 1_600_000), (400, 1_450_000)] {
        let size: usize = log.events[201..].chunks(at_a_time).map(round_trip).sum();
        println!("{at_a_time} at a time: {size} bytes");
        assert!(size < most);
    }
}
