//! Honest relays without feeds that do what strfry and nostr-rs-relay do.

use folkmoot_feeds::{Address, EPHEMERAL_KIND, Envelope, Filter, KIND, NostrId};
use folkmoot_pool::{Class, LEAST_PAGE, Retrieval, StreamId};

use crate::queries::ask;
use crate::stock_relay::{Habits, StockRelay};
use crate::world::*;

fn relay(world: &mut World) -> &mut StockRelay {
    world.relays[0].stock.as_mut().unwrap()
}

fn with(habits: Habits) -> World {
    let mut world = World::stock(1);
    relay(&mut world).habits = habits;
    world.run(secs(1));
    world
}

/// Asks for the whole channel, and gives the number of requests that it took.
fn read_all(world: &mut World) -> usize {
    let before = relay(world).requests;
    let query = ask(world, u32::MAX, Retrieval::Once);
    while world.pool().query_status(query).unwrap().answered.is_empty() {
        assert!(world.pool().query_status(query).unwrap().failed.is_empty());
        world.run(TICK);
    }
    relay(world).requests - before
}

fn say_with_clock(world: &mut World, error_s: i64) -> NostrId {
    let created_at = world.unix_s().saturating_add_signed(error_s);
    let envelope = Envelope { created_at, ..world.envelope(CHANNEL) };
    world.put(&envelope, [0])
}

#[test]
fn a_page_that_the_relay_cut_short_is_not_taken_for_the_last() {
    for (page, states_no_limit, hints) in
        [(5, true, false), (13, true, false), (LEAST_PAGE, false, false), (2, false, true)]
    {
        for in_a_second in [1, 4, 90] {
            let mut world =
                with(Habits { page: Some(page), states_no_limit, hints, ..Habits::default() });
            let ids = Vec::from_iter((0..90).map(|n| say_with_clock(&mut world, -n / in_a_second)));
            read_all(&mut world);
            let count = ids.iter().filter(|id| world.has(id)).count();
            assert_eq!(count, 90, "pages of {page}, and {in_a_second} in a second");
        }
    }
}

#[test]
fn only_the_longest_page_so_far_costs_a_second_request() {
    for (hints, first) in [(false, 2), (true, 1)] {
        let mut world = with(Habits { hints, states_no_limit: true, ..Habits::default() });
        (0..12).for_each(|n| _ = say_with_clock(&mut world, -n));
        assert_eq!(read_all(&mut world), first);
    }
    let mut world = with(Habits::default());
    (0..30).for_each(|n| _ = say_with_clock(&mut world, -n));
    assert_eq!(read_all(&mut world), 2, "a full page, and a shorter one");
}

#[test]
fn a_stream_of_four_thousand_addresses_is_read_live_and_after_an_absence() {
    let address = |n: u128| Address(n.to_be_bytes());
    let say_everywhere = |world: &mut World| {
        let say = |n| {
            world.run(ms(200));
            let envelope = world.envelope(address(n));
            world.put(&envelope, [0])
        };
        Vec::from_iter((0..4_000).step_by(80).map(say))
    };
    let mut world = with(Habits::default());
    world.pool().listen(CHAT, stream(Class::Chat, Filter::at((0..4_000).map(address)))).unwrap();
    let live = say_everywhere(&mut world);
    world.run(secs(1));
    assert!(live.iter().all(|id| world.has(id)));
    world.cut(0);
    let missed = say_everywhere(&mut world);
    world.relays[0].up = true;
    world.run(secs(10));
    assert!(missed.iter().all(|id| world.has(id)));
}

#[test]
fn chat_is_followed_on_a_relay_that_bars_the_ephemeral_kind() {
    let mut world = with(Habits { barred_kind: Some(EPHEMERAL_KIND), ..Habits::default() });
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(1));
    let id = world.say();
    world.run(secs(1));
    assert!(world.has(&id));
}

#[test]
fn a_relay_is_said_to_refuse_reads_only_while_it_does() {
    let mut world = with(Habits::default());
    relay(&mut world).habits.barred_kind = Some(KIND);
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(60));
    assert!(world.pool().status()[0].refuses_reads);
    relay(&mut world).habits.barred_kind = None;
    world.run(secs(31));
    assert!(!world.pool().status()[0].refuses_reads);
}

#[test]
fn a_subscription_that_is_refused_by_a_notice_alone_loses_nothing() {
    let mut world = with(Habits { subscriptions: Some(1), ..Habits::default() });
    let first = StreamId(7);
    world.pool().listen(first, stream(Class::Chat, Filter::at([OTHER_CHANNEL]))).unwrap();
    world.run(secs(1));
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(5));
    let id = world.say();
    world.run(secs(115));
    assert!(world.has(&id));
    assert!(world.pool().status()[0].refuses_reads);
    assert_eq!(world.pool().listening(first).len(), 1);
    assert!(relay(&mut world).requests < 50, "{} requests", relay(&mut world).requests);
}

/// Gives what was said with these errors of the clock while the reader was away.
fn miss(world: &mut World, errors_s: &[i64]) -> Vec<NostrId> {
    world.cut(0);
    let missed = errors_s.iter().map(|&error_s| say_with_clock(world, error_s)).collect();
    world.relays[0].up = true;
    world.run(secs(10));
    missed
}

fn following_without_the_time() -> World {
    let mut world = with(Habits::default());
    world.pool().set_clocks_agree(false);
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(1));
    world
}

#[test]
fn an_absence_hides_nothing_from_clocks_that_no_relay_corrects() {
    let mut world = following_without_the_time();
    let missed = miss(&mut world, &[0, -30, 120, -120, 400, -400, -890, 86_400]);
    assert!(missed.iter().all(|id| world.has(id)));
    // In a quiet channel the list goes back to when the reader began.
    world.run(secs(3_000));
    let missed = miss(&mut world, &[-3_600]);
    assert!(world.has(&missed[0]));
}

#[test]
fn the_list_after_such_an_absence_does_not_grow_with_the_time_spent_following() {
    let mut world = following_without_the_time();
    for _ in 0..600 {
        world.say();
        world.run(secs(10));
    }
    let before = world.reader().bytes;
    miss(&mut world, &[]);
    assert!(world.reader().bytes - before < before / 2);
}
