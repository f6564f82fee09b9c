//! How often the same control event or message is downloaded, when relays are slow or a reader comes back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_feeds::{Address, Filter, Priority, Reply};
use folkmoot_pool::{Batch, Depth, Query, RelaySet, Retrieval, Stream};

use crate::world::*;

/// Counts the whole envelopes that the relays send from now on.
fn count_envelopes(world: &mut World) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    for relay in &mut world.relays {
        let count = count.clone();
        relay.tamper = Box::new(move |reply| {
            count.update(|count| count + usize::from(matches!(reply, Reply::Event { .. })));
            vec![reply]
        });
    }
    count
}

fn reading_the_log() -> World {
    let (mut world, batch) = (World::new(8, 1), Batch { whole: ms(100), ids: ms(1_500) });
    world.pool().listen(SENIORS, Stream { batch: Some(batch), ..control_by(&[1]) }).unwrap();
    world.run(secs(1));
    world
}

/// Puts so many control events on these relays, four a second, and gives the longest that one took to arrive.
fn wave(world: &mut World, count: usize, relays: &[usize]) -> Duration {
    let ban = |_| {
        let (envelope, at) = (world.envelope(CONTROL), world.now);
        let id = world.put(&envelope, relays.iter().copied());
        world.run(ms(250));
        (id, at)
    };
    let bans = Vec::from_iter((0..count).map(ban));
    world.run(secs(5));
    bans.iter().map(|(id, at)| world.reader().delivered[id] - *at).max().unwrap()
}

#[test]
fn when_every_relays_envelopes_queue_few_control_events_come_twice() {
    let mut world = reading_the_log();
    let sent = count_envelopes(&mut world);
    world.relays.iter_mut().for_each(|relay| relay.queue = ms(600));
    let longest = wave(&mut world, 240, &[0, 1, 2, 3, 4, 5, 6, 7]);
    assert!(sent.get() < 240 * 5 / 4 && longest < ms(1_200), "{} in {longest:?}", sent.get());
}

#[test]
fn when_every_relays_envelopes_queue_a_key_is_soon_fetched_only_once() {
    let mut world = reading_the_log();
    let sent = count_envelopes(&mut world);
    world.relays.iter_mut().for_each(|relay| relay.queue = ms(600));
    for number in 10..50 {
        let piece = world.envelope(Address([number; 16]));
        let id = world.put(&piece, 0..8);
        let (filter, priority) = (Filter::at(piece.addresses), Priority::Rotation);
        let (relays, depth, retrieval) = (RelaySet::ALL, Depth::newest(1), Retrieval::Once);
        world.pool().query(Query { filter, priority, relays, depth, retrieval }).unwrap();
        world.run(ms(700));
        assert!(world.has(&id));
        world.run(ms(800));
    }
    assert!(sent.get() < 40 * 3 / 2, "{}", sent.get());
}

#[test]
fn three_slow_relays_do_not_lengthen_the_wait_for_any() {
    let longest = |is_used_to_them: bool| {
        let mut world = reading_the_log();
        let primary = world.primary();
        let slow = [0, 1, 2].map(|step| (primary + step) % 8);
        slow.iter().for_each(|&relay| world.relays[relay].queue = ms(1_500));
        for relay in slow.into_iter().filter(|_| is_used_to_them) {
            wave(&mut world, 1, &[relay]);
        }
        wave(&mut world, 1, &[0, 1, 2, 3, 4, 5, 6, 7])
    };
    assert!(longest(true) <= longest(false).max(ms(900)), "{:?}", longest(true));
}

#[test]
fn only_one_relay_replays_an_absence_in_whichever_order_they_connect() {
    for first in 0..8 {
        let mut world = reading_the_log();
        world.pool().listen(CHAT, chat()).unwrap();
        world.run(secs(1));
        (0..8).for_each(|relay| world.cut(relay));
        for _ in 0..50 {
            let ban = world.envelope(CONTROL);
            world.put(&ban, 0..8);
            world.say();
        }
        let sent = count_envelopes(&mut world);
        for relay in (first..first + 8).map(|relay| relay % 8) {
            world.relays[relay].up = true;
            world.pool().reconnect_now();
            world.run(ms(40));
        }
        world.run(secs(5));
        assert_eq!((world.reader().deliveries, sent.get()), (100, 100), "{first}");
        let new = world.say();
        world.run(ms(50));
        assert!(world.has(&new));
    }
}
