//! Positions: nothing is missed across a lost connection, a restart, a damaged disk or a change of filter.

use folkmoot_feeds::{Filter, Priority, WriteKey};
use folkmoot_pool::{Bookmark, Class, Depth, Event, Query, RelaySet, Retrieval, Stream};

use crate::world::*;

#[test]
fn a_lost_connection_costs_only_what_was_missed_whatever_its_date() {
    let mut world = World::chatting(1);
    (0..200).for_each(|_| _ = world.say());
    world.run(secs(5));
    world.cut(0);
    let backdated = folkmoot_feeds::Envelope { created_at: 1, ..world.envelope(CHANNEL) };
    let missed = [world.say(), world.put(&backdated, [0])];
    world.run(secs(5));
    let before = world.reader().bytes;
    world.restart(0);
    world.run(secs(10));
    assert!(missed.iter().all(|id| world.has(id)));
    assert!(world.reader().bytes - before < 3 * MESSAGE_BYTES, "{}", world.reader().bytes - before);
    assert!(!world.reader().saw(|event| matches!(event, Event::Lost(_))));
}

#[test]
fn a_relay_that_reuses_offsets_after_a_restored_or_wiped_disk_hides_nothing() {
    for wiped in [false, true] {
        let mut world = World::chatting(1);
        world.say();
        let backup = world.relays[0].model.clone();
        (0..20).for_each(|_| _ = world.say());
        world.run(secs(1));
        world.cut(0);
        world.relays[0].model =
            if wiped { World::new(9, 0).relays.remove(8).model } else { backup };
        world.restart(0);
        world.relays[0].up = false;
        let since: Vec<_> = (0..30).map(|_| world.say()).collect();
        world.run(secs(2));
        world.relays[0].up = true;
        world.run(secs(6));
        assert!(since.iter().all(|id| world.has(id)));
        assert_eq!(world.reader().deliveries, 51);
        assert!(world.reader().saw(|event| matches!(event, Event::Lost(_))));
    }
}

#[test]
fn an_id_that_was_announced_is_not_forgotten_with_its_connection() {
    let mut world = World::chatting(2);
    let other = 1 - world.primary();
    world.relays[other].stalls = true;
    let id = world.say_on([other]);
    world.run(secs(3));
    world.cut(other);
    (world.relays[other].stalls, world.relays[other].up) = (false, true);
    world.run(secs(2));
    assert!(world.has(&id));
}

#[test]
fn a_bookmark_covers_what_was_delivered_and_nothing_else() {
    let mut world = World::chatting(2);
    let other = 1 - world.primary();
    let old = world.say();
    world.run(secs(3));
    world.relays[other].stalls = true;
    let announced = world.say_on([other]);
    world.run(secs(1));
    let bookmark = Bookmark::from_bytes(&world.pool().bookmark(CHAT).to_bytes()).unwrap();
    world.relays[other].stalls = false;
    let (later, in_new_channel) = (world.say(), world.envelope(OTHER_CHANNEL));
    world.put(&in_new_channel, 0..2);
    world.run(secs(3));

    world.add_reader(7);
    world
        .pool()
        .resume(CHAT, stream(Class::Chat, Filter::at([CHANNEL, OTHER_CHANNEL])), bookmark)
        .unwrap();
    world.run(secs(2));
    assert!([announced, later, in_new_channel.id()].iter().all(|id| world.has(id)));
    assert!(!world.has(&old));
}

#[test]
fn each_new_address_is_read_back_to_its_own_date() {
    let mut world = World::new(3, 1);
    let post = |world: &mut World| {
        [CHANNEL, OTHER_CHANNEL].map(|address| {
            let envelope = world.envelope(address);
            world.put(&envelope, 0..3)
        })
    };
    let early = post(&mut world);
    world.run(secs(10));
    let (since, late) = (world.unix_s(), post(&mut world));
    let mut both = stream(Class::Chat, Filter::at([CHANNEL, OTHER_CHANNEL]));
    both.backlog.since.insert(OTHER_CHANNEL, since);
    world.pool().listen(CHAT, both).unwrap();
    world.run(secs(1));
    assert_eq!(
        [early, late].map(|ids| ids.map(|id| world.has(&id))),
        [[true, false], [true, true]]
    );
    assert_eq!(world.pool().caught_up(CHAT).len(), 3);
}

#[test]
fn a_gap_beyond_the_backlog_is_read_newest_first_and_reported() {
    let mut world = World::new(1, 1);
    let ids: Vec<_> = (0..30).map(|_| world.say()).collect();
    let mut short = chat();
    short.backlog.most = 10;
    world.pool().listen(CHAT, short).unwrap();
    world.run(secs(2));
    assert!(ids[20..].iter().all(|id| world.has(id)) && world.reader().deliveries == 10);
    assert!(world.reader().saw(|event| matches!(event, Event::Incomplete { .. })));
}

#[test]
fn what_the_caller_had_to_drop_is_delivered_again() {
    let mut world = World::chatting(3);
    let (_, dropped) = (world.say(), world.say());
    world.run(secs(1));
    world.pool().redeliver(CHAT, &[dropped.short()], 0);
    world.run(secs(1));
    assert_eq!(world.reader().deliveries, 3);
}

#[test]
fn a_write_key_lets_through_only_what_arrived_before_it_closed() {
    let under = |state| Stream {
        filter: Filter { write_keys: [((&keys(5)).into(), state)].into(), ..Filter::at([CHANNEL]) }
            .into(),
        ..chat()
    };
    let mut world = World::new(2, 1);
    world.pool().listen(CHAT, under(WriteKey::ClosedBy(CONTROL))).unwrap();
    world.run(secs(1));
    let mut ids = vec![world.say()];
    let rotation = world.envelope(CONTROL);
    world.put(&rotation, 0..2);
    for (key, wait) in [(6, 1), (5, 15), (5, 1)] {
        let envelope = world.under_write_key(key);
        ids.push(world.put(&envelope, 0..2));
        world.run(secs(wait));
    }
    assert_eq!(ids.iter().map(|id| world.has(id)).collect::<Vec<_>>(), [false, false, true, false]);

    // The rotation turned out void.
    world.pool().listen(CHAT, under(WriteKey::Open)).unwrap();
    world.run(secs(1));
    assert!(world.has(&ids[3]));
}

#[test]
fn a_connection_that_died_in_silence_is_replaced() {
    let mut world = World::chatting(1);
    world.relays[0].tamper = Box::new(|_| Vec::new());
    let id = world.say();
    world.run(secs(1));
    // Its next frames are all empty, which the harness would otherwise deliver.
    world.relays[0].model.disconnect(0);
    world.relays[0].bytes_per_second = Some(0);
    world.run(secs(46));
    assert!(world.reader().saw(|event| matches!(event, Event::Disconnected(_))));
    (world.relays[0].tamper, world.relays[0].bytes_per_second) =
        (Box::new(|reply| vec![reply]), None);
    world.run(secs(2));
    assert!(world.has(&id));
}

#[test]
fn old_control_events_that_arrive_after_a_ban_do_not_bury_it() {
    for has_position in [false, true] {
        let mut world = World::new(1, 1);
        let mut newest = control_by(&[1]);
        newest.backlog.most = 16;
        let old: Vec<_> = (0..60).map(|_| world.envelope(CONTROL)).collect();
        if has_position {
            let first = world.envelope(CONTROL);
            world.put(&first, [0]);
            world.pool().listen(SENIORS, newest.clone()).unwrap();
        }
        world.run(secs(5));
        world.cut(0);
        let ban = world.envelope(CONTROL);
        [&ban].into_iter().chain(&old).for_each(|envelope| _ = world.put(envelope, [0]));
        world.run(secs(5));
        world.relays[0].up = true;
        world.pool().listen(SENIORS, newest).unwrap();
        while world.pool().synced_since(secs(0)).is_empty() {
            world.run(TICK);
        }
        assert!(world.has(&ban.id()), "has a position: {has_position}");
    }
}

#[test]
fn what_a_resumed_feed_replays_is_not_live() {
    let mut world = World::chatting(1);
    world.run(ms(900));
    world.cut(0);
    world.say();
    world.run(ms(200));
    world.relays[0].up = true;
    world.run(secs(1));
    world.say();
    world.run(secs(1));
    assert_eq!((world.reader().deliveries, world.reader().live_deliveries), (2, 1));
}

#[test]
fn a_long_query_does_not_hold_up_a_sync() {
    let mut world = World::new(1, 1);
    (0..5_000).for_each(|_| _ = world.say());
    let (filter, depth) = (Filter::at([CHANNEL]), Depth::newest(u32::MAX));
    let (priority, retrieval) = (Priority::Control, Retrieval::Once);
    world
        .pool()
        .query(Query { filter, priority, relays: RelaySet::ALL, depth, retrieval })
        .unwrap();
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.run(ms(500));
    assert!(world.pool().synced_since(secs(0)).len() == 1 && world.reader().deliveries < 5_000);
    // At four envelopes a round trip, this would take 40 s.
    world.run(secs(6));
    assert_eq!(world.reader().deliveries, 5_000);
}
