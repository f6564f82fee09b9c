//! What busy chat costs a relay, counted: looks at feeds, and writes to sockets.

use folkmoot_feeds::{Form, Priority, Reply, Request, Start};
use serde_json::json;

use crate::Fixture;
use crate::client::wait_until;
use crate::feed_client::{Draft, Reader, at, ids, json};

/// Its feed waits for a tick even when it has been quiet.
fn unhurried(fixture: &Fixture, interval_ms: u32) -> Reader {
    let (priority, form, start) = (Priority::ChatIds, Form::IDS, Start::Continue);
    let mut reader = fixture.reader();
    reader.open(Request::Open { feed: 1, priority, form, interval_ms, start, filter: at(0) });
    reader.sync();
    reader
}

#[test]
fn an_envelope_costs_nothing_for_the_feeds_that_are_awake_already() {
    let fixture = Fixture::new();
    let mut readers = Vec::from_iter((0..50).map(|_| unhurried(&fixture, 10_000)));
    let sent = Draft::at(0).times(300);
    fixture.connect().publish_all(&Vec::from_iter(sent.iter().map(json)));
    readers.iter_mut().for_each(|reader| assert_eq!(reader.read(1), ids(&sent)));
    // Once for each feed, and again after each tick that a slow machine has let pass.
    let stirs = fixture.metric("feed_stirs_total");
    assert!(stirs <= 50 * 6, "{stirs}");
}

#[test]
fn an_ok_takes_the_ids_along() {
    let fixture = Fixture::new();
    let mut reader = unhurried(&fixture, 10_000);
    for message in Draft::at(0).times(5) {
        reader.client.send(json!(["EVENT", json(&message)]));
        let mut next = || reader.client.0.read().unwrap();
        // A tick may come first. Otherwise the ids are in the OK's own write, and so before the answer to anything later.
        if next().is_binary() {
            assert!(next().is_text());
        } else {
            reader.client.send(json!(["REQ", "mark", { "limit": 0, "kinds": [1] }]));
            assert_eq!(reader.next(), Reply::Ids { number: 1, ids: vec![message.id().short()] });
            reader.next();
            assert_eq!(reader.client.receive(), json!(["EOSE", "mark"]));
        }
    }
}

#[test]
fn deferred_oks_share_a_feeds_write_and_never_wait_for_one_that_is_not_coming() {
    let fixture = Fixture::new();
    let mut reader = unhurried(&fixture, 5_000);
    reader.send(&[Request::Defer { interval_ms: 5_000 }]);
    reader.client.publish(&json(&Draft::at(1).sign())).unwrap();

    for (message, count) in Draft::at(0).times(20).iter().zip(2..) {
        reader.client.send(json!(["EVENT", json(message)]));
        wait_until("it is saved", || fixture.metric("accepted_events_total") == count);
    }
    let (mut oks, mut batches_of_ids) = (0, 0);
    while oks < 20 {
        let is_ok = reader.client.0.read().unwrap().is_text();
        *(if is_ok { &mut oks } else { &mut batches_of_ids }) += 1;
    }
    assert!(batches_of_ids < 10, "{batches_of_ids}");
}
