//! Reading the past by date.

use folkmoot_feeds::{Cursor, DateCursor, Filter, Priority, Reply, ShortId, Signature, WriteProof};
use folkmoot_pool::{Depth, Query, QueryId, RelaySet, Retrieval};

use crate::world::*;

pub fn ask(world: &mut World, count: u32, retrieval: Retrieval) -> QueryId {
    let (filter, depth) = (Filter::at([CHANNEL]), Depth::newest(count));
    let query =
        Query { filter, priority: Priority::History, relays: RelaySet::ALL, depth, retrieval };
    world.pool().query(query).unwrap()
}

#[test]
fn each_envelope_is_downloaded_once_from_whoever_has_it() {
    let mut world = World::new(8, 1);
    let ids: Vec<_> =
        (0..300).map(|n| if n % 10 == 0 { world.say_on([n % 8]) } else { world.say() }).collect();
    let query = ask(&mut world, u32::MAX, Retrieval::Once);
    world.run(secs(3));
    assert!(ids.iter().all(|id| world.has(id)));
    assert!(world.reader().bytes < 300 * 560, "{}", world.reader().bytes);
    assert_eq!(world.pool().query_status(query).unwrap().answered.len(), 8);
}

#[test]
fn a_full_second_hides_nothing() {
    let mut world = World::new(2, 1);
    let older = world.say();
    world.run(secs(2));
    let (second, crowd) = (world.unix_s(), (0..1_000).map(|_| world.say()).collect::<Vec<_>>());
    let query = ask(&mut world, 10, Retrieval::Once);
    world.run(secs(1));
    assert_eq!(world.reader().deliveries, 10);
    assert!(world.pool().query_status(query).unwrap().rest.values().all(|&rest| rest == second));
    world.pool().deepen(query, Depth { count: 10, after: Some(second - 1) });
    assert!(world.pool().query_status(query).unwrap().answered.is_empty());
    world.run(secs(10));
    assert!(crowd.iter().chain([&older]).all(|id| world.has(id)));
}

#[test]
fn a_relay_has_answered_only_if_all_that_it_named_has_come() {
    let mut world = World::new(4, 1);
    world.say();
    (1..4).for_each(|relay| _ = world.say_on([relay]));
    world.relays[1].tamper =
        Box::new(
            |reply| if matches!(reply, Reply::Event { .. }) { Vec::new() } else { vec![reply] },
        );
    world.relays[2].stalls = true;
    world.relays[3].tamper = Box::new(|reply| match reply {
        Reply::End { request, .. } => {
            vec![Reply::Refused { number: request, reason: "blocked: no".into() }]
        }
        other => vec![other],
    });
    let query = ask(&mut world, 10, Retrieval::Once);
    world.run(secs(10));
    let status = world.pool().query_status(query).unwrap();
    let numbers = |set: RelaySet| set.iter().map(|relay| relay.index()).collect::<Vec<_>>();
    assert_eq!((numbers(status.answered), numbers(status.failed)), (vec![0], vec![1, 3]));
}

#[test]
fn a_relay_that_stalls_a_fetch_has_answered_once_the_envelopes_come_from_another() {
    let mut world = World::new(8, 1);
    (0..20).for_each(|_| _ = world.say());
    for relay in &mut world.relays[1..] {
        let mut is_first = true;
        relay.tamper = Box::new(move |reply| match reply {
            Reply::Event { .. } => Vec::new(),
            Reply::End { .. } if !std::mem::take(&mut is_first) => Vec::new(),
            other => vec![other],
        });
    }
    let query = ask(&mut world, 100, Retrieval::Once);
    world.run(secs(3));
    assert_eq!(world.pool().query_status(query).unwrap().answered.len(), 8);
}

#[test]
fn a_relay_cannot_page_for_ever() {
    for step in [0, 1] {
        let mut world = World::new(1, 1);
        let mut created_at = world.unix_s();
        world.relays[0].tamper = Box::new(move |mut reply| {
            if let Reply::End { rest, .. } = &mut reply {
                created_at -= step;
                *rest = Some(Cursor::Date(DateCursor { created_at, id: ShortId([0; 12]) }));
            }
            vec![reply]
        });
        let query = ask(&mut world, u32::MAX, Retrieval::Once);
        world.run(secs(10));
        assert_eq!(world.pool().query_status(query).unwrap().failed.len(), 1);
        assert!(world.relays[0].requests < 100);
    }
}

#[test]
fn a_copy_with_a_wrong_signature_does_not_stand_in_for_the_real_one() {
    let mut world = World::new(4, 1);
    for relay in &mut world.relays[1..] {
        relay.tamper = Box::new(|mut reply| {
            if let Reply::Event { envelope, .. } = &mut reply {
                envelope.signature = Some(Signature::new([1; 64]));
            }
            vec![reply]
        });
    }
    for _ in 0..20 {
        let envelope = world.envelope(CHANNEL).signed(&keys(1));
        world.put(&envelope, 0..4);
    }
    let query = ask(&mut world, 100, Retrieval::Authentic);
    world.run(secs(5));
    assert_eq!(
        (world.reader().deliveries, world.pool().query_status(query).unwrap().failed.len()),
        (20, 3)
    );
}

#[test]
fn a_stock_relay_is_not_blamed_for_a_strangers_false_write_proofs() {
    let mut world = World::stock(1);
    let real = world.envelope(CHANNEL).signed(&keys(1));
    world.put(&real, [0]);
    world.run(secs(2));
    for _ in 0..100 {
        let mut junk = world.envelope(CHANNEL);
        junk.write = Some(WriteProof::new(&keys(2), (&keys(3)).into()));
        junk.content = [&junk.content[..], &[0; 30_000]].concat();
        world.put(&junk.signed(&keys(4)), [0]);
    }
    let query = ask(&mut world, u32::MAX, Retrieval::Authentic);
    world.run(secs(5));
    assert_eq!(world.pool().query_status(query).unwrap().answered.len(), 1);
    assert_eq!((world.reader().deliveries, world.has(&real.id())), (1, true));
}

#[test]
fn a_query_goes_on_after_a_lost_connection_and_not_while_it_is_paused() {
    let mut world = World::new(1, 1);
    (0..1_000).for_each(|_| _ = world.say());
    let query = ask(&mut world, u32::MAX, Retrieval::Once);
    world.run(ms(120));
    world.pool().set_paused(query, true);
    world.cut(0);
    world.restart(0);
    let before = world.reader().deliveries;
    world.run(secs(2));
    assert!((1..1_000).contains(&before) && world.reader().deliveries == before);
    world.pool().set_paused(query, false);
    world.run(secs(2));
    assert_eq!(world.reader().deliveries, 1_000);
}

#[test]
fn asking_who_holds_something_downloads_nothing() {
    let mut world = World::new(3, 1);
    world.say_on([1]);
    let query = ask(&mut world, 1, Retrieval::Presence);
    world.run(secs(1));
    let status = world.pool().query_status(query).unwrap();
    assert_eq!((status.answered.len(), status.holders.len(), world.reader().deliveries), (3, 1, 0));
}

#[test]
fn asking_who_holds_something_brings_a_copy_from_each() {
    let mut world = World::new(3, 1);
    world.say_on([1, 2]);
    let query = ask(&mut world, 1, Retrieval::FromEach);
    world.run(secs(1));
    let status = world.pool().query_status(query).unwrap();
    assert_eq!((status.answered.len(), status.holders.len(), world.reader().deliveries), (3, 2, 2));
}
