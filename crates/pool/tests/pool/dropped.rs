//! A relay that drops a request, and is honest from then on, is soon of use again.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_feeds::{Envelope, NostrId, Reply};
use folkmoot_pool::{Event, Frame, Retrieval};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::queries::ask;
use crate::world::*;

fn one_relay(has_feeds: bool) -> World {
    if has_feeds { World::new(1, 1) } else { World::stock(1) }
}

/// Has the relay drop the requests that `picks` picks among those that read, and counts them.
fn drop_reads(world: &mut World, mut picks: impl FnMut() -> bool + 'static) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let dropped = count.clone();
    world.relays[0].drops = Some(Box::new(move |request| {
        let is_dropped =
            !request.starts_with("Close") && !request.starts_with("[\"CLOSE") && picks();
        dropped.set(dropped.get() + usize::from(is_dropped));
        is_dropped
    }));
    count
}

fn drop_nth(world: &mut World, nth: usize) -> Rc<Cell<usize>> {
    let mut numbers = 0..;
    drop_reads(world, move || numbers.next() == Some(nth))
}

/// Chat goes on all the while, so that the connection is never silent.
fn talk_until(world: &mut World, most: Duration, test: impl Fn(&World) -> bool) -> bool {
    let end = world.now + most;
    while !test(world) && world.now < end {
        world.say();
        world.run(ms(250));
    }
    test(world)
}

fn is_synced(world: &World) -> bool {
    !world.reader().pool.synced_since(Duration::ZERO).is_empty()
}

fn hung_up(world: &World) -> bool {
    world.reader().saw(|event| matches!(event, Event::Disconnected(_)))
}

/// A reader who follows chat begins to listen to control events, of which the relay holds one. It is too large to come in a list.
fn listening_to_a_ban(has_feeds: bool) -> (World, NostrId) {
    let mut world = one_relay(has_feeds);
    let mut ban = world.envelope(CONTROL);
    ban.content = [&ban.content[..], &[0; 5_000]].concat();
    world.put(&ban, [0]);
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(1));
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    (world, ban.id())
}

#[test]
fn whichever_request_is_dropped_the_relay_is_synced_within_five_seconds() {
    // With feeds: the feed, the list, the sync and the fetch. Without: the feed, the sync and the list.
    for (has_feeds, requests, sync) in [(true, 4, 2), (false, 3, 1)] {
        for nth in 0..requests {
            let (mut world, ban) = listening_to_a_ban(has_feeds);
            let dropped = drop_nth(&mut world, nth);
            let is_back = talk_until(&mut world, secs(5), is_synced);
            assert!(is_back && world.has(&ban), "request {nth}, with feeds: {has_feeds}");
            assert_eq!((dropped.get(), hung_up(&world)), (1, nth == sync));
        }
    }
}

#[test]
fn a_relay_that_drops_everything_is_seldom_asked_and_is_synced_soon_after_it_stops() {
    for has_feeds in [true, false] {
        for seconds in [3, 10, 30, 100, 600] {
            let (mut world, ban) = listening_to_a_ban(has_feeds);
            let dropped = drop_reads(&mut world, || true);
            talk_until(&mut world, secs(seconds), |_| false);
            world.relays[0].drops = None;
            assert!(dropped.get() < 8 + seconds as usize / 2, "{} in {seconds} s", dropped.get());
            let is_back = talk_until(&mut world, secs(22), is_synced);
            assert!(is_back && world.has(&ban), "{seconds} s, with feeds: {has_feeds}");
        }
    }
}

#[test]
fn a_dropped_request_for_history_holds_up_neither_its_query_nor_the_next() {
    for (has_feeds, requests) in [(true, 2), (false, 1)] {
        for (nth, is_cancelled) in (0..requests).flat_map(|nth| [(nth, false), (nth, true)]) {
            let mut world = one_relay(has_feeds);
            let said = world.say();
            world.run(secs(1));
            let dropped = drop_nth(&mut world, nth);
            let mut query = ask(&mut world, 10, Retrieval::Once);
            world.run(secs(1));
            if is_cancelled {
                world.pool().cancel(query);
                query = ask(&mut world, 10, Retrieval::Once);
            }
            world.run(secs(8));
            assert_eq!(world.pool().query_status(query).unwrap().answered.len(), 1);
            assert_eq!((world.has(&said), dropped.get(), hung_up(&world)), (true, 1, false));
        }
    }
}

#[test]
fn a_dropped_subscription_to_chat_is_made_again() {
    for has_feeds in [true, false] {
        let mut world = one_relay(has_feeds);
        let dropped = drop_nth(&mut world, 0);
        world.pool().listen(CHAT, chat()).unwrap();
        world.run(secs(1));
        let said = world.say();
        world.run(secs(5));
        assert_eq!((world.has(&said), dropped.get(), hung_up(&world)), (true, 1, false));
    }
}

#[test]
fn a_relay_that_takes_twenty_seconds_over_every_answer_is_asked_twice_only_at_first() {
    let mut world = World::new(1, 1);
    (0..4).for_each(|_| _ = world.say());
    let held = Rc::new(Cell::new(Vec::new()));
    let holding = held.clone();
    world.relays[0].tamper = Box::new(move |reply| match reply {
        Reply::Synced { .. } => vec![reply],
        _ => {
            holding.set(holding.take().into_iter().chain([reply]).collect());
            Vec::new()
        }
    });
    let mut due = Vec::new();
    for round in 0..5 {
        let (query, before) = (ask(&mut world, 10, Retrieval::Once), world.relays[0].requests);
        while world.pool().query_status(query).unwrap().answered.is_empty() {
            assert!(world.now < secs(300));
            world.run(ms(100));
            due.extend(held.take().into_iter().map(|reply| (world.now + secs(20), reply)));
            let now = world.now;
            for (_, reply) in due.extract_if(.., |(at, _)| *at <= now) {
                world.answer_late(0, reply);
            }
        }
        assert_eq!(world.relays[0].requests - before, if round == 0 { 3 } else { 2 });
    }
    assert!(!hung_up(&world));
}

fn event_frame(subscription: u64, event: &Value) -> Frame {
    Frame::Text(json!(["EVENT", subscription.to_string(), event]).to_string().into())
}

fn large(world: &mut World) -> Value {
    let envelope = Envelope { content: vec![0; 45_000], ..world.envelope(CONTROL) };
    serde_json::from_str(&envelope.to_json().unwrap()).unwrap()
}

/// The bytes that the reader takes in ten seconds from a relay that sends this frame at 12 MB a second.
fn bytes_taken(world: &mut World, frame: Frame) -> usize {
    let before = world.reader().bytes;
    for _ in 0..2_000 {
        world.inject(0, frame.clone());
        world.run(TICK);
    }
    world.reader().bytes - before
}

#[test]
fn a_relay_cannot_send_without_bound_for_a_subscription_that_was_closed() {
    let mut world = World::stock(1);
    world.pool().listen(CHAT, chat()).unwrap();
    world.run(secs(1));
    world.pool().unlisten(CHAT);
    let frame = event_frame(0, &large(&mut world));
    let bytes = bytes_taken(&mut world, frame);
    assert!(bytes < 4 << 20, "{bytes}");
}

#[test]
fn a_relay_cannot_repeat_without_bound_what_staff_signed_and_is_no_envelope() {
    let mut world = World::stock(1);
    world.pool().listen(SENIORS, control_by(&[1])).unwrap();
    world.run(secs(1));
    let mut event = large(&mut world);
    event["tags"].as_array_mut().unwrap().push(json!(["x", "1"]));
    let [pubkey, date, kind, tags, content] =
        ["pubkey", "created_at", "kind", "tags", "content"].map(|field| &event[field]);
    let id = Sha256::digest(json!([0, pubkey, date, kind, tags, content]).to_string());
    let digest = secp256k1::Message::from_digest(id.into());
    let signature = secp256k1::SECP256K1.sign_schnorr_no_aux_rand(&digest, &keys(1));
    (event["id"], event["sig"]) = (hex::encode(id).into(), signature.to_string().into());

    // The first copy is the moderator's doing, though it is as large as the whole budget.
    (0..2).for_each(|_| world.inject(0, event_frame(0, &event)));
    world.run(secs(1));
    assert_eq!(world.pool().listening(SENIORS).len(), 1);
    let bytes = bytes_taken(&mut world, event_frame(0, &event));
    assert!(bytes < 6 << 20, "{bytes}");
}
