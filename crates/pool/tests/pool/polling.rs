//! Busy chat on stock relays that offer NIP-77.

use std::time::Duration;

use folkmoot_feeds::{Envelope, Filter, NostrId};
use folkmoot_pool::{Class, Event, Stream};
use serde_json::{Value, json};

use crate::stock_relay::{Lie, StockRelay};
use crate::world::*;

const RATE: u32 = 10;

fn stock(world: &mut World, relay: usize) -> &mut StockRelay {
    world.relays[relay].stock.as_mut().unwrap()
}

/// With the client's allowance for junk in chat. Listing a gap on a stock relay repeats a minute of it.
fn chat_at(filter: Filter) -> Stream {
    let junk = folkmoot_pool::Allowance { bytes_per_second: 64 << 10, burst_bytes: 8 << 20 };
    Stream { junk, ..stream(Class::Chat, filter) }
}

fn listening(negentropy: bool) -> World {
    let mut world = World::stock(8);
    (0..8).for_each(|relay| stock(&mut world, relay).negentropy = negentropy);
    world.pool().listen(CHAT, chat_at(Filter::at([CHANNEL]))).unwrap();
    world.run(secs(1));
    world
}

fn talk_on(world: &mut World, relays: &[usize], rate: u32, seconds: u32) -> Vec<NostrId> {
    let write = world.under_write_key(2).write;
    let say = |_| {
        let envelope = Envelope { write, ..world.envelope(CHANNEL) };
        let id = world.put(&envelope, relays.iter().copied());
        world.run(secs(1) / rate);
        id
    };
    (0..rate * seconds).map(say).collect()
}

fn talk(world: &mut World, rate: u32, seconds: u32) -> Vec<NostrId> {
    talk_on(world, &Vec::from_iter(0..8), rate, seconds)
}

fn polled(world: &mut World) -> Vec<usize> {
    (0..8).filter(|&relay| world.relays[relay].up && !stock(world, relay).is_subscribed()).collect()
}

/// Gives the five relays that are being polled.
fn busy() -> (World, Vec<usize>) {
    let mut world = listening(true);
    talk(&mut world, RATE, 65);
    let polled = polled(&mut world);
    assert_eq!(polled.len(), 5);
    (world, polled)
}

fn dated(world: &mut World, created_at: u64, relay: usize) -> NostrId {
    let envelope = Envelope { created_at, ..world.envelope(CHANNEL) };
    world.put(&envelope, [relay])
}

/// In both directions.
fn traffic(world: &mut World) -> usize {
    world.reader().bytes + (0..8).map(|relay| stock(world, relay).bytes_asked).sum::<usize>()
}

#[test]
fn a_short_message_costs_under_4000_bytes_where_nip_77_is_offered() {
    let cost = |negentropy, rate| {
        let mut world = listening(negentropy);
        talk(&mut world, rate, 65);
        let (before, both) = (world.reader().bytes, traffic(&mut world));
        let ids = talk(&mut world, rate, 60);
        world.run(ms(200));
        assert!(ids.iter().all(|id| world.has(id)));
        let down = (world.reader().bytes - before) / ids.len();
        let up = (traffic(&mut world) - both) / ids.len() - down;
        println!("{rate} a second, NIP-77 {negentropy}: {down} bytes down and {up} up");
        down
    };
    assert!(cost(false, 4) > 8_000);
    assert!([4, 10, 50].into_iter().all(|rate| cost(true, rate) <= 4_000));
}

#[test]
fn a_message_that_only_a_polled_relay_has_arrives_once_within_five_seconds() {
    let (mut world, polled) = busy();
    let mut slowest = Duration::ZERO;
    for round in 0..12 {
        let (id, said) = (world.say_on([polled[round % 5]]), world.now);
        talk(&mut world, RATE, 5);
        world.run(ms(170));
        slowest = slowest.max(world.reader().delivered[&id] - said);
    }
    println!("the slowest took {slowest:?}");
    assert!(slowest < secs(5));
    assert_eq!(self::polled(&mut world), polled);
    assert_eq!(world.reader().deliveries, world.reader().delivered.len());
}

#[test]
fn a_sweep_finds_what_a_wrong_clock_has_dated() {
    let (mut world, polled) = busy();
    let now = world.unix_s();
    let ids = [now - 50, now + 50].map(|date| dated(&mut world, date, polled[0]));
    talk(&mut world, RATE, 33);
    assert!(ids.iter().all(|id| world.has(id)));
}

#[test]
fn polls_bring_nothing_from_before_the_backlog() {
    let mut world = World::stock(8);
    (0..8).for_each(|relay| stock(&mut world, relay).negentropy = true);
    let old = world.say();
    world.run(secs(3));
    let mut stream = chat_at(Filter::at([CHANNEL]));
    stream.backlog.since.insert(CHANNEL, world.unix_s());
    world.pool().listen(CHAT, stream).unwrap();
    talk(&mut world, RATE, 100);
    assert_eq!((polled(&mut world).len(), world.has(&old)), (5, false));
}

#[test]
fn quiet_chat_is_subscribed_to_everywhere_and_costs_no_polls() {
    let (mut world, _) = busy();
    world.run(secs(130));
    assert!(polled(&mut world).is_empty());
    (0..8).for_each(|relay| stock(&mut world, relay).lie = Some(Box::new(|_| panic!("polled"))));
    talk(&mut world, 1, 130);
}

#[test]
fn nothing_is_lost_or_listed_again_when_polls_end() {
    type Cause = fn(&mut World, &[usize]);
    let causes: [Cause; 2] = [
        |world, polled| {
            (0..8).filter(|each| !polled[..3].contains(each)).for_each(|r| world.cut(r))
        },
        |world, _| {
            world.pool().listen(CHAT, chat_at(Filter::at([CHANNEL, OTHER_CHANNEL]))).unwrap()
        },
    ];
    for cause in causes {
        let (mut world, polled) = busy();
        let old = world.unix_s() - 40;
        let ids = [world.say_on([polled[0]]), dated(&mut world, old, polled[1])];
        let before = world.reader().bytes;
        cause(&mut world, &polled);
        world.run(secs(1));
        assert!(ids.iter().all(|id| world.has(id)) && self::polled(&mut world).is_empty());
        assert!(world.reader().bytes - before < 20_000);
    }
}

#[test]
fn a_polled_relay_resumes_from_its_last_sweep_after_a_lost_connection() {
    let (mut world, polled) = busy();
    // Until a few seconds after a sweep.
    talk(&mut world, RATE, 180);
    let old = world.unix_s() - 55;
    let id = dated(&mut world, old, polled[0]);
    world.run(secs(10));
    let now = world.clocks();
    world.pool().sync(now);
    world.run(ms(100));
    assert!(!world.has(&id));
    let (before, all_talk) = (world.reader().bytes, 245 * RATE as usize * 1_000);
    world.cut(polled[0]);
    world.relays[polled[0]].up = true;
    world.run(secs(10));
    assert!(world.has(&id));
    let again = world.reader().bytes - before;
    println!("resuming cost {again} bytes");
    assert!(again < all_talk, "it went back to the first poll");
}

#[test]
fn relays_that_have_what_the_subscribed_ones_withhold_take_their_place() {
    let (mut world, polled) = busy();
    let ids = talk_on(&mut world, &polled, RATE, 10);
    let now_polled = self::polled(&mut world);
    assert!(polled.iter().any(|relay| !now_polled.contains(relay)));
    world.run(ms(200));
    assert!(ids.iter().all(|id| world.has(id)));
}

fn saying(message: String) -> Lie {
    Box::new(move |name| vec![json!(["NEG-MSG", name, message])])
}

/// A list of 100 invented ids, so many times over.
fn invented(lists: usize) -> Lie {
    let list = |list| {
        format!(
            "00000264{}",
            String::from_iter((0..100).map(|n| format!("{:064x}", list * 100 + n)))
        )
    };
    saying(format!("61{}", String::from_iter((0..lists).map(list))))
}

#[test]
fn a_relay_that_fails_or_lies_in_polls_loses_nothing_and_costs_a_bounded_amount() {
    let never_equal = format!("61000001{}", "ab".repeat(16));
    let lies: [(&str, Lie); 7] = [
        ("refuses", Box::new(|name| vec![json!(["NEG-ERR", name, "blocked: no"])])),
        ("is silent", Box::new(|_| Vec::<Value>::new())),
        ("is not hex", saying("zz".into())),
        ("is cut short", saying("6100000205".into())),
        ("never agrees", saying(never_equal)),
        ("invents ids", invented(10)),
        ("invents a flood of ids", invented(100)),
    ];
    for (name, lie) in lies {
        let (mut world, polled) = busy();
        let before = traffic(&mut world);
        stock(&mut world, polled[0]).lie = Some(lie);
        let only_there = world.say_on([polled[0]]);
        talk(&mut world, RATE, 60);
        let extra = traffic(&mut world) - before - 60 * RATE as usize * 3_000;
        println!("one that {name} cost {extra} more bytes");
        // Most of it is the gap, which a relay can also cause by hanging up.
        assert!(extra < 3_000_000, "{name}");
        assert!(stock(&mut world, polled[0]).is_subscribed(), "{name}");
        assert_eq!(self::polled(&mut world).len(), 5, "{name}");
        // One that invents ids has answered, and may leave out what it likes, as it could in a subscription.
        assert!(world.has(&only_there) || name == "invents ids", "{name}");
        assert!(!world.reader().saw(|event| matches!(event, Event::Disconnected(_))), "{name}");
    }
}

#[test]
fn a_post_between_two_clocks_that_nothing_corrects_is_not_missed() {
    let mut world = listening(true);
    world.pool().set_clocks_agree(false);
    talk(&mut world, RATE, 65);
    let date = world.unix_s() - 90;
    let posts = Vec::from_iter((0..8).map(|relay| dated(&mut world, date, relay)));
    talk(&mut world, RATE, 65);
    assert!(posts.iter().all(|id| world.has(id)));
}
