//! What we asked for is never held against a relay.

use std::cell::RefCell;
use std::rc::Rc;

use folkmoot_feeds::{Envelope, Filter, NostrId, Priority, Reply};
use folkmoot_pool::{Depth, Event, Query, RelaySet, Retrieval};

use crate::queries::ask;
use crate::world::*;

const LARGE: usize = 45_000;

fn say_large(world: &mut World, count: usize) -> Vec<NostrId> {
    let say = |_| {
        let small = world.envelope(CHANNEL);
        let content = [&small.content[..], &[0; LARGE]].concat();
        world.put(&Envelope { content, ..small }, 0..world.relays.len())
    };
    (0..count).map(say).collect()
}

fn is_blamed(world: &World) -> bool {
    world.reader().saw(|event| matches!(event, Event::Disconnected(_) | Event::Flooded { .. }))
}

/// Holds back the answers that have envelopes for nine seconds, which is long enough to be asked again.
fn stall(world: &mut World) {
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    world.relays[0].tamper = Box::new(move |reply| {
        let is_held = matches!(reply, Reply::Event { .. })
            || matches!(reply, Reply::End { .. }) && !holding.borrow().is_empty();
        if is_held {
            holding.borrow_mut().push(reply);
            return Vec::new();
        }
        vec![reply]
    });
    world.run(secs(9));
    world.relays[0].tamper = Box::new(|reply| vec![reply]);
    held.take().into_iter().for_each(|reply| world.answer_late(0, reply));
    world.run(secs(1));
}

#[test]
fn envelopes_that_we_named_and_do_not_want_cost_no_connection() {
    let mut world = World::new(3, 1);
    let ids = Vec::from_iter(say_large(&mut world, 12).iter().map(NostrId::short));
    world.run(secs(5));
    for _ in 0..4 {
        let filter = Filter { since: world.unix_s(), ..Filter::at([CHANNEL]) };
        let (priority, depth, retrieval) = (Priority::Refill, Depth::newest(1), Retrieval::Once);
        let query = Query { filter, priority, relays: RelaySet::ALL, depth, retrieval };
        world.pool().fetch(query, &ids).unwrap();
        world.run(secs(5));
    }
    assert_eq!((world.reader().deliveries, is_blamed(&world)), (0, false));
    assert!(world.reader().bytes < 4 * 3 * 13 * LARGE, "{}", world.reader().bytes);
}

#[test]
fn a_relay_that_was_slow_may_answer_a_query_twice() {
    for retrieval in [Retrieval::Once, Retrieval::Whole] {
        let mut world = World::new(1, 1);
        say_large(&mut world, 4);
        world.run(secs(1));
        for round in 1..=10 {
            ask(&mut world, 4, retrieval);
            stall(&mut world);
            // A prompt answer makes the wait short again.
            ask(&mut world, 1, Retrieval::Presence);
            world.run(secs(1));
            assert_eq!((world.reader().deliveries, is_blamed(&world)), (4 * round, false));
        }
        let copies = world.reader().bytes / LARGE;
        assert!((60..=80).contains(&copies), "{copies}");
    }
}

#[test]
fn a_relay_that_was_slow_may_answer_a_stream_twice() {
    let mut world = World::chatting(1);
    let said = say_large(&mut world, 4);
    stall(&mut world);
    assert!(said.iter().all(|id| world.has(id)) && !is_blamed(&world));
    assert!((7..=8).contains(&(world.reader().bytes / LARGE)), "{}", world.reader().bytes);
}

#[test]
fn an_id_in_a_fetch_explains_one_copy() {
    let mut world = World::new(1, 1);
    say_large(&mut world, 1);
    world.relays[0].tamper = Box::new(|reply| match reply {
        Reply::Event { .. } => vec![reply; 40],
        _ => vec![reply],
    });
    ask(&mut world, 1, Retrieval::Once);
    world.run(secs(2));
    assert!(is_blamed(&world));
}
