//! Nothing falls between stored and live events, and recent ones are served from memory.

use std::collections::BTreeSet;

use folkmoot_relay::Limits;
use nostr::Keys;
use serde_json::json;

use crate::Fixture;
use crate::client::{Client, envelope, now, sign, wait_until};

#[test]
fn whatever_is_delivered_can_be_fetched_at_once() {
    let fixture = Fixture::new();
    let (mut reader, mut fetcher, mut publisher) =
        (fixture.connect(), fixture.connect(), fixture.connect());
    reader.subscribe("s", &[json!({ "#z": ["a"] })]);
    for _ in 0..200 {
        let event = envelope("a", now(), 1);
        publisher.send(json!(["EVENT", event]));
        assert_eq!(fetcher.query(json!({ "ids": [reader.receive()[2]["id"]] })), [event]);
    }
}

#[test]
fn subscribers_who_arrive_during_a_stream_of_events_miss_none() {
    let fixture = Fixture::with(Limits { max_results_per_query: 5_000, ..Limits::UNTHROTTLED });
    let events: Vec<_> = (0..3_000).map(|number| envelope("a", number % 7, 1)).collect();
    let expected: BTreeSet<_> = events.iter().map(|event| event["id"].to_string()).collect();
    std::thread::scope(|scope| {
        for number in 0..16 {
            let (fixture, mut missing) = (&fixture, expected.clone());
            scope.spawn(move || {
                wait_until("its turn", || fixture.metric("accepted_events_total") >= number * 150);
                let mut reader = fixture.connect();
                reader.send(json!(["REQ", "s", { "#z": ["a"] }]));
                while !missing.is_empty() {
                    missing.remove(&reader.receive()[2]["id"].to_string());
                }
            });
        }
        let mut publisher = fixture.connect();
        events.chunks(30).for_each(|burst| publisher.publish_all(burst));
    });
}

#[test]
fn fetches_empty_tags_and_repeated_questions_are_answered_from_memory() {
    let fixture = Fixture::new();
    let (author, mut client) = (Keys::generate(), fixture.connect());
    let old = sign(&author, 4747, 5, &[["z", "control"]], "");
    let elsewhere = envelope("elsewhere", 5, 1);
    client.publish_all(&[old.clone(), elsewhere.clone()]);
    let fixture = Fixture::open(fixture.stop(), Limits::DEFAULT);
    let mut client = fixture.connect();
    let from_memory = || fixture.metric("queries_from_memory_total");
    let absent = |client: &mut Client, tag: String| client.query(json!({ "#z": [tag] })).is_empty();
    let mut tags = (0..).map(|number| format!("absent {number}"));
    wait_until("the stored tags are known", || {
        absent(&mut client, tags.next().unwrap()) && from_memory() == 1
    });

    let probe = json!({ "#z": ["control"], "authors": [old["pubkey"]] });
    assert_eq!(client.query(probe.clone()), std::slice::from_ref(&old));
    // Memory holds the positions in an answer but not old events, so only an empty answer needs no disk at all.
    let fruitless = json!({ "#z": ["control"], "authors": [elsewhere["pubkey"]] });
    assert!(client.query(fruitless.clone()).is_empty());
    assert_eq!(from_memory(), 1);
    let flood = sign(&Keys::generate(), 4747, 6, &[["z", "control"]], "");
    client.publish(&flood).unwrap();
    assert!(client.query(fruitless).is_empty());
    assert_eq!(client.query(probe.clone()), std::slice::from_ref(&old));
    assert_eq!(client.query(json!({ "ids": [flood["id"]] })), [flood]);
    assert!(client.query(json!({ "#z": ["control"], "since": 7 })).is_empty());
    assert_eq!(from_memory(), 4);

    let new = sign(&author, 1, 4, &[["z", "control"]], "");
    client.publish(&new).unwrap();
    assert_eq!(client.query(probe.clone()), [old.clone(), new.clone()]);
    client.publish(&sign(&author, 5, 9, &[["e", new["id"].as_str().unwrap()]], "")).unwrap();
    assert_eq!(client.query(probe), std::slice::from_ref(&old));
    assert!(client.query(json!({ "ids": [new["id"]] })).is_empty());
}
