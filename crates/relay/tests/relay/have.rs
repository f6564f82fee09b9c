//! The `have` extension, and the promise that nothing falls between stored and live events.

use std::collections::BTreeSet;

use folkmoot_relay::Limits;
use nostr::Keys;
use serde_json::{Value, json};

use crate::Fixture;
use crate::client::{Client, envelope, now, sign, wait_until};

pub fn short_ids<'a>(events: impl IntoIterator<Item = &'a Value>) -> String {
    let short =
        |event: &Value| hex_simd::decode_to_vec(&event["id"].as_str().unwrap()[..24]).unwrap();
    base64_simd::STANDARD.encode_to_string(events.into_iter().flat_map(short).collect::<Vec<_>>())
}

#[test]
fn a_listing_goes_ten_times_as_far_as_a_page() {
    let fixture = Fixture::with(Limits { max_results_per_query: 3, ..Limits::UNTHROTTLED });
    let mut client = fixture.connect();
    let events: Vec<_> = (0..40).map(|age| envelope("a", 1_000 - age, 1)).collect();
    client.publish_all(&events);
    let frames = client.subscribe("s", &[json!({ "#z": ["a"], "have": 0, "limit": 99 })]);
    assert_eq!(frames, [json!(["HAVE", "s", short_ids(&events[..30]), 971])]);

    assert_eq!(client.query(json!({ "short_ids": short_ids(&events[4..7]) })), events[4..7]);
    client.send(json!(["REQ", "t", { "short_ids": short_ids(&events[..4]) }]));
    assert_eq!(client.receive()[0], "CLOSED");
}

#[test]
fn live_ids_share_a_frame_which_close_flushes_and_ephemeral_events_come_in_full() {
    let fixture = Fixture::new();
    let (mut reader, mut publisher) = (fixture.connect(), fixture.connect());
    publisher.publish(&envelope("a", 50, 1)).unwrap();
    let filter = json!({ "#z": ["a"], "have": 10_000, "limit": 0, "since": 10 });
    assert!(reader.subscribe("s", &[filter]).is_empty());

    let presence = sign(&Keys::generate(), 24_747, 30, &[["z", "a"]], "");
    let events = [envelope("a", 30, 1), envelope("a", 20, 1), envelope("a", 9, 1), presence];
    publisher.publish_all(&events);
    assert_eq!(reader.receive(), json!(["EVENT", "s", events[3]]));
    reader.send(json!(["CLOSE", "s"]));
    assert_eq!(reader.receive(), json!(["HAVE", "s", short_ids(&events[..2]), 20]));
}

#[test]
fn whatever_is_announced_can_be_fetched_at_once() {
    let fixture = Fixture::new();
    let (mut reader, mut fetcher, mut publisher) =
        (fixture.connect(), fixture.connect(), fixture.connect());
    reader.subscribe("s", &[json!({ "have": 0 })]);
    for _ in 0..200 {
        let event = envelope("a", now(), 1);
        publisher.send(json!(["EVENT", event]));
        assert_eq!(fetcher.query(json!({ "short_ids": reader.receive()[2] })), [event]);
    }
}

#[test]
fn subscribers_who_arrive_during_a_stream_of_events_miss_none() {
    let fixture = Fixture::with(Limits { max_results_per_query: 5_000, ..Limits::UNTHROTTLED });
    let events: Vec<_> = (0..3_000).map(|number| envelope("a", number % 7, 1)).collect();
    let expected: BTreeSet<_> = events.iter().map(|event| short_ids([event])).collect();
    std::thread::scope(|scope| {
        for number in 0..16 {
            let (fixture, mut missing) = (&fixture, expected.clone());
            scope.spawn(move || {
                wait_until("its turn", || fixture.metric("accepted_events_total") >= number * 150);
                let mut reader = fixture.connect();
                let have = (number % 2 == 0).then_some(20);
                reader.send(json!(["REQ", "s", { "#z": ["a"], "have": have }]));
                while !missing.is_empty() {
                    let frame = reader.receive();
                    let ids = match &frame[2] {
                        Value::Object(_) => short_ids([&frame[2]]),
                        ids => ids.as_str().unwrap_or_default().into(),
                    };
                    (0..ids.len()).step_by(16).for_each(|at| _ = missing.remove(&ids[at..at + 16]));
                }
            });
        }
        let mut publisher = fixture.connect();
        events.chunks(30).for_each(|burst| publisher.publish_all(burst));
    });
}

#[test]
fn lingering_events_go_with_the_next_write_or_when_their_time_is_up() {
    let fixture = Fixture::new();
    let (mut reader, mut publisher) = (fixture.connect(), fixture.connect());
    for (name, linger) in [("slow", 10_000), ("soon", 50)] {
        assert!(
            reader
                .subscribe(name, &[json!({ "#z": [name], "linger": linger, "limit": 0 })])
                .is_empty()
        );
    }
    let events = [envelope("slow", 1, 1), envelope("soon", 2, 1)];
    publisher.publish_all(&events);
    assert_eq!(reader.receive(), json!(["EVENT", "slow", events[0]]));
    assert_eq!(reader.receive(), json!(["EVENT", "soon", events[1]]));
}

#[test]
fn lingering_events_are_not_left_behind_when_their_subscription_is_closed() {
    let fixture = Fixture::new();
    let (mut reader, mut publisher) = (fixture.connect(), fixture.connect());
    reader.subscribe("s", &[json!({ "#z": ["a"], "linger": 10_000, "limit": 0 })]);
    let event = envelope("a", 1, 1);
    publisher.publish(&event).unwrap();
    wait_until("it lingers", || fixture.metric("delivered_events_total") == 1);
    reader.send(json!(["CLOSE", "s"]));
    assert_eq!(reader.receive(), json!(["EVENT", "s", event]));
}

#[test]
fn acknowledgements_wait_for_ids_only_if_they_may_and_are_few() {
    let fixture = Fixture::new();
    let mut client = fixture.connect();
    let verbs = |client: &mut Client, count| -> Vec<_> {
        (0..count).map(|_| client.receive()[0].take()).collect()
    };
    client.subscribe("s", &[json!({ "#z": ["a"], "have": 10_000, "linger": 10_000, "limit": 0 })]);
    // No ids are being gathered.
    client.publish(&envelope("b", 1, 1)).unwrap();

    client.send(json!(["EVENT", envelope("a", 1, 1)]));
    wait_until("it is stored", || fixture.metric("accepted_events_total") == 2);
    client.0.get_ref().set_nonblocking(true).unwrap();
    let early = client.0.get_ref().peek(&mut [0]).is_ok();
    client.0.get_ref().set_nonblocking(false).unwrap();
    assert!(!early);
    client.send(json!(["CLOSE", "s"]));
    assert_eq!(verbs(&mut client, 2), ["OK", "HAVE"]);

    client.subscribe("s", &[json!({ "#z": ["a"], "have": 10_000, "linger": 10_000, "limit": 0 })]);
    let events: Vec<_> = (0..15).map(|_| envelope("a", 1, 1)).collect();
    events[..14].iter().for_each(|event| client.send(json!(["EVENT", event])));
    assert_eq!(verbs(&mut client, 14), ["OK"; 14]);
    // Had they waited for the ids, these would come in two frames.
    client.send(json!(["EVENT", events[14]]));
    client.send(json!(["CLOSE", "s"]));
    let have = std::iter::repeat_with(|| client.receive()).find(|frame| frame[0] == "HAVE");
    assert_eq!(have, Some(json!(["HAVE", "s", short_ids(&events), 1])));
}

#[test]
fn fetches_empty_tags_and_repeated_questions_are_answered_from_memory() {
    let fixture = Fixture::new();
    let (author, mut client) = (Keys::generate(), fixture.connect());
    let old = sign(&author, 4747, 5, &[["z", "control"]], "");
    client.publish(&old).unwrap();
    let fixture = Fixture::open(fixture.stop(), Limits::DEFAULT);
    let mut client = fixture.connect();
    let from_memory = || fixture.metric("queries_from_memory_total");
    let absent = |client: &mut Client, tag: String| client.query(json!({ "#z": [tag] })).is_empty();
    let mut tags = (0..).map(|number| format!("absent {number}"));
    wait_until("the stored tags are known", || {
        absent(&mut client, tags.next().unwrap()) && from_memory() == 1
    });

    let probe = json!({ "#z": ["control"], "authors": [old["pubkey"]], "have": 0 });
    assert_eq!(client.query(probe.clone()), [short_ids([&old])]);
    let flood = envelope("control", 6, 1);
    client.publish(&flood).unwrap();
    assert_eq!(client.query(probe.clone()), [short_ids([&old])]);
    assert_eq!(client.query(json!({ "short_ids": short_ids([&flood]) })), [flood]);
    assert!(client.query(json!({ "#z": ["control"], "since": 7 })).is_empty());
    assert_eq!(from_memory(), 4);

    let new = sign(&author, 1, 4, &[["z", "control"]], "");
    client.publish(&new).unwrap();
    assert_eq!(client.query(probe.clone()), [short_ids([&old, &new])]);
    client.publish(&sign(&author, 5, 9, &[["e", new["id"].as_str().unwrap()]], "")).unwrap();
    assert_eq!(client.query(probe), [short_ids([&old])]);
    assert!(client.query(json!({ "ids": [new["id"]] })).is_empty());
}
