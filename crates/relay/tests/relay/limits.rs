//! Each limit refuses what it should, says so, and harms nobody else.

use std::io::Read;
use std::time::{Duration, Instant};

use folkmoot_relay::{Config, Limits, Relay};
use nostr::Keys;
use serde_json::{Value, json};
use tungstenite::client::IntoClientRequest;

use crate::Fixture;
use crate::client::{dial, envelope, now, sign, wait_until};

fn large_events(address: &str, count: u64) -> Vec<Value> {
    (0..count).map(|age| envelope(address, now() - age, 60_000)).collect()
}

#[test]
fn the_size_limit_is_exact() {
    let fixture = Fixture::new();
    let mut client = fixture.connect();
    let room = 65_536 - envelope("a", now(), 0).to_string().len();
    client.publish(&envelope("a", now(), room)).unwrap();
    assert!(client.publish(&envelope("a", now(), room + 1)).unwrap_err().starts_with("invalid:"));
}

#[test]
fn any_past_date_is_taken_but_not_the_far_future() {
    let fixture = Fixture::new();
    let mut client = fixture.connect();
    client.publish_all(&[envelope("a", 0, 1), envelope("a", now() + 600, 1)]);
    for date in [now() + 3_600, u64::MAX] {
        assert!(client.publish(&envelope("a", date, 1)).unwrap_err().starts_with("invalid:"));
    }
}

#[test]
fn the_defaults_let_a_steward_publish_a_full_rebuild_at_once() {
    Fixture::with(Limits::DEFAULT).connect().publish_all(&large_events("keys", 400));
}

#[test]
fn no_publisher_makes_the_relay_sync_more_often_than_every_20_ms() {
    let fixture = Fixture::new();
    let (mut client, events) =
        (fixture.connect(), Vec::from_iter((0..50).map(|date| envelope("a", date, 1))));
    let began = Instant::now();
    events.iter().for_each(|event| _ = client.publish(event).unwrap());
    assert!(u128::from(fixture.metric("commits_total")) <= began.elapsed().as_millis() / 20 + 1);
}

#[test]
fn a_connection_that_spends_its_burst_has_to_wait() {
    let limits =
        Limits { events_per_connection_s: Some(0.001), burst_events: 2, ..Limits::DEFAULT };
    let fixture = Fixture::with(limits);
    let mut client = fixture.connect();
    client.publish_all(&[envelope("a", 1, 1), envelope("a", 2, 1)]);
    let third = envelope("a", 3, 1);
    assert!(client.publish(&third).unwrap_err().starts_with("rate-limited:"));
    assert_eq!(fixture.connect().publish(&third), Ok(String::new()));
}

#[test]
fn subscriptions_are_counted_but_a_replacement_is_not() {
    let fixture = Fixture::with(Limits { max_subscriptions: 2, ..Limits::DEFAULT });
    let mut client = fixture.connect();
    for name in ["a", "b", "a"] {
        client.subscribe(name, &[json!({})]);
    }
    client.send(json!(["REQ", "c", {}]));
    assert_eq!(client.receive()[0], "CLOSED");
    client.send(json!(["CLOSE", "b"]));
    client.subscribe("c", &[json!({})]);
}

#[test]
fn connections_are_counted_by_the_address_that_the_proxy_saw() {
    let data = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config {
        client_address_header: Some("X-Forwarded-For".into()),
        limits: Limits { connections_per_client: Some(1), ..Limits::DEFAULT },
        ..Config::new(data.path())
    });
    let url = relay.as_ref().unwrap().url();
    let connect = |from: &str| {
        let mut request = url.as_str().into_client_request().unwrap();
        request.headers_mut().insert("x-forwarded-for", from.parse().unwrap());
        tungstenite::client(request, dial(&url)).ok()
    };
    let first = ["192.0.2.1", "192.0.2.2", "2001:db8::1", ""].map(|from| connect(from).unwrap());
    for from in ["192.0.2.1", "192.0.2.9, 192.0.2.1", "2001:db8::2", "127.0.0.1"] {
        assert!(connect(from).is_none(), "{from} got a second connection");
    }
    drop(first);
    wait_until("the seat is free again", || connect("192.0.2.1").is_some());
}

#[test]
fn an_idle_connection_is_closed() {
    let idle = Duration::from_millis(700);
    let fixture = Fixture::with(Limits { idle_close: Some(idle), ..Limits::DEFAULT });
    let started = Instant::now();
    assert_eq!(fixture.connect().try_receive(), None);
    assert!(started.elapsed() >= idle);
}

#[test]
fn egress_is_held_to_its_rate() {
    let fixture = Fixture::with(Limits { egress_mbit: Some(8.0), ..Limits::DEFAULT });
    let events = large_events("a", 10);
    fixture.connect().publish_all(&events);
    let started = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| assert_eq!(fixture.connect().query(json!({})).len(), events.len()));
        }
    });
    // 1.2 MB at 1 MB a second, less the first burst.
    assert!(started.elapsed() > Duration::from_secs(1));
}

#[test]
fn a_reader_that_stops_reading_is_dropped_and_others_miss_nothing() {
    let fixture = Fixture::with(Limits { max_backlog_bytes: 1 << 20, ..Limits::UNTHROTTLED });
    let (mut stuck, mut publisher, mut reader) =
        (fixture.connect(), fixture.connect(), fixture.connect());
    stuck.subscribe("s", &[json!({})]);
    reader.subscribe("s", &[json!({})]);
    for published in 0.. {
        assert!(published < 1_000, "60 MB were held for one reader");
        let event = envelope("a", now(), 60_000);
        publisher.publish(&event).unwrap();
        assert_eq!(reader.receive()[2], event);
        if fixture.metric("slow_readers_total") == 1 {
            break;
        }
    }
    while stuck.try_receive().is_some() {}
}

#[test]
fn a_catch_up_goes_at_the_readers_pace_and_lets_live_events_pass() {
    let fixture = Fixture::with(Limits { max_backlog_bytes: 100_000, ..Limits::UNTHROTTLED });
    let (mut publisher, mut reader) = (fixture.connect(), fixture.connect());
    publisher.publish_all(&large_events("packs", 400));
    reader.subscribe("live", &[json!({ "#z": ["chat"] })]);
    reader.send(json!(["REQ", "past", { "#z": ["packs"] }]));
    wait_until("the catch-up has begun", || fixture.metric("stored_results_total") > 0);
    let late = envelope("packs", 1, 1);
    publisher.publish_all(&[envelope("chat", now(), 1), late.clone()]);

    let frames = std::iter::repeat_with(|| reader.receive()).take_while(|frame| frame[0] != "EOSE");
    let names: Vec<_> = frames.map(|mut frame| frame[1].take()).collect();
    assert_eq!(names.len(), 401);
    assert!(names[..300].contains(&json!("live")));
    assert_eq!(reader.receive(), json!(["EVENT", "past", late]));
}

#[test]
fn a_full_quota_refuses_events_until_retention_makes_room() {
    let note = |at| sign(&Keys::generate(), 1, at, &[["z", "a"]], &"x".repeat(1_000));
    let size = note(now()).to_string().len() as u64;
    let limits =
        Limits { max_storage_bytes: Some(2 * size), storage_per_client: None, ..Limits::DEFAULT };
    let fixture = Fixture::with(limits.clone());
    let mut client = fixture.connect();
    let [old, kept, refused] = [7_200, 1, 0].map(|age| note(now() - age));
    client.publish_all(&[old.clone(), kept.clone()]);
    assert_eq!(client.publish(&refused), Err("error: the relay's storage quota is full".into()));
    assert!(client.publish(&kept).unwrap().starts_with("duplicate:"));

    let retention = Some(Duration::from_secs(3_600));
    let fixture = Fixture::open(fixture.stop(), Limits { retention, ..limits });
    let mut client = fixture.connect();
    wait_until("the old event has expired", || fixture.metric("stored_bytes") == size);
    assert!(client.publish(&old).unwrap_err().starts_with("invalid:"));
    client.publish(&refused).unwrap();
    assert_eq!(client.query(json!({ "#z": ["a"] })), [refused, kept]);
}

#[test]
fn a_disk_without_its_reserve_is_read_but_not_written() {
    let fixture = Fixture::new();
    let event = envelope("a", now(), 1);
    fixture.connect().publish(&event).unwrap();
    let fixture =
        Fixture::open(fixture.stop(), Limits { min_free_bytes: Some(u64::MAX), ..Limits::DEFAULT });
    wait_until("the relay has looked at its disk", || fixture.metric("refusing_events") == 1);
    let mut client = fixture.connect();
    assert_eq!(
        client.publish(&envelope("a", now(), 1)),
        Err("error: the relay's disk is full".into())
    );
    assert_eq!(client.query(json!({})), [event]);
}

#[test]
fn one_address_cannot_take_every_descriptor_by_saying_nothing() {
    let fixture = Fixture::with(Limits { connections_per_client: Some(4), ..Limits::DEFAULT });
    let silent: Vec<_> = (0..200).map(|_| dial(&fixture.relay.url())).collect();
    silent[199].set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    assert_eq!((&silent[199]).read(&mut [0]).unwrap(), 0);
    drop(silent);
    let url = fixture.relay.url();
    wait_until("it may connect again", || tungstenite::client(&url, dial(&url)).is_ok());
}

fn values(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|n| format!("{prefix}{n:04x}")).collect()
}

#[test]
fn an_event_with_many_tags_spends_more_of_the_allowance() {
    let limits = Limits { events_per_connection_s: Some(0.1), burst_events: 50, ..Limits::DEFAULT };
    let fixture = Fixture::with(limits);
    let (distinct, id) = (values("", 2_000), "0".repeat(64));
    let indexed: Vec<_> = distinct.iter().map(|value| ["t", value]).collect();
    for (kind, tags) in [(1, indexed), (5, vec![["e", &id]; 850])] {
        let mut client = fixture.connect();
        let mut publish = || client.publish(&sign(&Keys::generate(), kind, now(), &tags, ""));
        publish().unwrap();
        assert!((0..3).any(|_| publish().is_err_and(|why| why.starts_with("rate-limited:"))));
    }
}
