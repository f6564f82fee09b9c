//! The same interface over relays that speak only NIP-01.

use folkmoot_feeds::{Envelope, Filter};
use folkmoot_pool::{Class, Event, Retrieval};

use crate::queries::ask;
use crate::stock_relay::PAGE;
use crate::world::*;

#[test]
fn nothing_is_lost_between_two_ticks_when_a_subscription_is_replaced() {
    let mut world = World::stock(1);
    let mut ids = Vec::new();
    for round in 0..40 {
        let addresses = [CHANNEL].into_iter().chain((round % 2 == 1).then_some(OTHER_CHANNEL));
        world.pool().listen(CHAT, stream(Class::Chat, Filter::at(addresses))).unwrap();
        for _ in 0..13 {
            ids.push(world.say());
            world.run(ms(10));
        }
    }
    world.run(secs(1));
    assert!(ids.iter().all(|id| world.has(id)));
}

#[test]
fn an_absence_is_listed_by_date_with_slack_for_wrong_clocks_and_no_further() {
    let mut world = World::stock(1);
    world.pool().listen(CHAT, chat()).unwrap();
    (0..3 * PAGE).for_each(|_| _ = world.say());
    world.run(secs(150));
    world.cut(0);
    let mut missed: Vec<_> = (0..15 * PAGE).map(|_| world.say()).collect();
    for created_at in [world.unix_s() - 50, world.unix_s() + 50] {
        let envelope = Envelope { created_at, ..world.envelope(CHANNEL) };
        missed.push(world.put(&envelope, [0]));
    }
    // A relisted envelope would be delivered again.
    let old: Vec<_> = world.reader().delivered.keys().map(|id| id.short()).collect();
    world.pool().redeliver(CHAT, &old, u64::MAX);
    world.relays[0].up = true;
    world.run(secs(10));
    assert!(missed.iter().all(|id| world.has(id)));
    assert_eq!(world.reader().deliveries, 18 * PAGE + 2);
}

#[test]
fn a_second_that_cannot_be_listed_is_reported_and_does_not_block_the_rest() {
    let mut world = World::stock(1);
    let older = world.say();
    world.run(secs(2));
    for _ in 0..=PAGE {
        let envelope = Envelope { bucket: 7, ..world.envelope(CHANNEL) };
        world.put(&envelope, [0]);
    }
    let query = ask(&mut world, 100, Retrieval::Once);
    world.run(secs(3));
    assert!(world.has(&older));
    assert_eq!(world.pool().query_status(query).unwrap().failed.len(), 1);
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(3));
    assert!(world.reader().saw(|event| matches!(event, Event::Incomplete { .. })));
}

#[test]
fn a_stock_relay_is_synced_only_after_its_backlog() {
    let mut world = World::stock(1);
    let ban = world.envelope(CONTROL);
    world.put(&ban, [0]);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    while world.pool().synced_since(secs(0)).is_empty() {
        world.run(TICK);
    }
    assert!(world.has(&ban.id()));
}

#[test]
fn a_query_that_is_cancelled_in_a_crowded_second_costs_one_page_and_no_connection() {
    const JUNK_BYTES: usize = 2_000_000 / PAGE;
    let mut world = World::stock(1);
    for _ in 0..=PAGE {
        let mut envelope = Envelope { bucket: 7, ..world.envelope(CHANNEL) };
        envelope.content.resize(JUNK_BYTES, 0);
        world.put(&envelope, [0]);
    }
    world.run(secs(1));
    let query = ask(&mut world, u32::MAX, Retrieval::Once);
    world.run(TICK);
    world.pool().cancel(query);
    world.run(secs(5));
    assert!(!world.reader().saw(|event| matches!(event, Event::Disconnected(_))));
    assert!((2_000_000..4_000_000).contains(&world.reader().bytes), "{}", world.reader().bytes);
}
