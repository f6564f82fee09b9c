//! Whatever clients make the relay hold comes out of one budget. `make bench-relay` has these attacks at full size.

use std::io::Write;

use folkmoot_feeds::{Address, Filter, Start};
use folkmoot_relay::Limits;
use serde_json::{Value, json};
use tungstenite::Message;

use crate::Fixture;
use crate::client::{now, sign, wait_until};
use crate::feed_client::{self, Draft, Reader, WHOLE, at, open, publish, whole};
use crate::line::connect_from;

const BUDGET: usize = 8 << 20;

fn fixture() -> Fixture {
    Fixture::with(Limits { client_memory_bytes: BUDGET, ..Limits::UNTHROTTLED })
}

fn notes(count: u64, bytes: usize) -> Vec<Value> {
    let keys = nostr::Keys::generate();
    (0..count).map(|age| sign(&keys, 1, now() - age, &[], &"x".repeat(bytes))).collect()
}

/// The attackers would hold twice the budget or more. At least a third of them must be dropped, and an honest reader kept.
fn withstands(
    fixture: &Fixture,
    attackers: u64,
    attack: impl Fn(&mut Reader),
    then: impl FnOnce(),
) {
    let mut honest = fixture.reader();
    honest.open(open(1, WHOLE, Start::Continue, at(0)));
    let mut held: Vec<_> = (0..attackers).map(|_| connect_from(fixture, 2)).collect();
    held.iter_mut().for_each(attack);
    then();
    wait_until("attackers are dropped", || fixture.metric("connections") <= attackers * 2 / 3);
    assert!(fixture.metric("client_memory_bytes") <= BUDGET as u64);
    let message = Draft::at(0).times(1);
    publish(&fixture.url(), &message);
    assert_eq!(honest.read(1), whole(&message));
}

/// The relay may drop an attacker before it has said everything.
fn offer(attacker: &mut Reader, message: Message) {
    if let Err(error) = attacker.client.0.send(message) {
        assert!(matches!(error, tungstenite::Error::Io(_)), "{error}");
    }
}

fn offer_json(attacker: &mut Reader, message: Value) {
    offer(attacker, Message::text(message.to_string()));
}

#[test]
fn idle_reconciliations() {
    let fixture = fixture();
    fixture.connect().publish_all(&notes(3_000, 1));
    let attack = |attacker: &mut Reader| {
        for name in ["a", "b", "c", "d"] {
            offer_json(attacker, json!(["NEG-OPEN", name, {}, "61"]));
        }
    };
    withstands(&fixture, 40, attack, || ());
}

#[test]
fn large_filters() {
    let attack = |attacker: &mut Reader| {
        let values: Vec<_> = (0..4_000).map(|_| rand::random::<u64>().to_string()).collect();
        offer_json(attacker, json!(["REQ", "s", { "#t": values, "limit": 0 }]));
    };
    withstands(&fixture(), 30, attack, || ());
}

#[test]
fn large_feeds() {
    let attack = |attacker: &mut Reader| {
        let filter = Filter::at((0..4_000).map(|_| Address(rand::random())));
        let mut message = vec![];
        folkmoot_feeds::encode(&open(1, WHOLE, Start::Continue, filter), &mut message);
        offer(attacker, Message::binary(message));
    };
    withstands(&fixture(), 30, attack, || ());
}

#[test]
fn messages_that_never_end() {
    let attack = |attacker: &mut Reader| {
        let header = [&[0x81, 0xff][..], &250_000_u64.to_be_bytes(), &[0; 4]].concat();
        attacker.client.0.get_mut().write_all(&[header, vec![b' '; 200_000]].concat()).unwrap();
    };
    withstands(&fixture(), 90, attack, || ());
}

#[test]
fn subscribers_that_never_read() {
    let fixture = fixture();
    let attack = |attacker: &mut Reader| _ = attacker.client.subscribe("s", &[json!({})]);
    withstands(&fixture, 30, attack, || fixture.connect().publish_all(&notes(1_000, 1_000)));
}

#[test]
fn readers_of_feeds_that_stop_reading_get_smaller_windows_and_are_kept() {
    let fixture = fixture();
    let envelopes = Draft { bytes: 1_000, ..Draft::at(0) }.times(400);
    fixture.connect().publish_all(&envelopes.iter().map(feed_client::json).collect::<Vec<_>>());
    // With full windows they would hold half as much again as the budget.
    let mut readers: Vec<_> = (0..300).map(|_| fixture.reader()).collect();
    readers.iter_mut().for_each(|each| _ = each.open(open(1, WHOLE, Start::Beginning, at(0))));
    wait_until("the kernel's buffers are counted", || {
        fixture.metric("client_memory_bytes") > BUDGET as u64 / 4
    });
    readers.iter_mut().for_each(|reader| assert_eq!(reader.sync(), 400));
    assert_eq!(fixture.metric("dropped_for_memory_total"), 0);
}
