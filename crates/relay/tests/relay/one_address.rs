//! One IP address cannot take the relay from the others, however many connections it has.

use std::time::{Duration, Instant};

use folkmoot_feeds::{Filter, Key, Priority, Reply, Request, Start};
use folkmoot_relay::{Config, Limits, Relay};
use nostr::Keys;
use serde_json::{Value, json};
use tempfile::TempDir;
use tungstenite::client::IntoClientRequest;

use crate::client::{Client, dial, envelope, metric, now, sign, wait_until};
use crate::feed_client::{Draft, Reader, WHOLE, address, at, json, keys, open};

const STRANGER: &str = "192.0.2.1";
pub const MEMBER: &str = "192.0.2.2";
pub const TOO_FAST: &str = "rate-limited: too many events from your address; slow down";

/// Nothing is earned back during a test. A connection may publish 100 events, and an address 200.
pub const SMALL_BURSTS: Limits = Limits {
    events_per_connection_s: Some(1e-6),
    burst_events: 100,
    publishers_per_client: Some(2.0),
    ..Limits::DEFAULT
};

/// A relay with one shard, whose clients say which address they have.
pub struct Proxied {
    relay: Relay,
    _data: TempDir,
}

impl Proxied {
    pub fn with(limits: Limits) -> Self {
        let data = tempfile::tempdir().unwrap();
        let client_address_header = Some("X-Client".into());
        let config = Config { limits, client_address_header, ..Config::new(data.path()) };
        Self { relay: Relay::start(config).unwrap(), _data: data }
    }

    pub fn connect(&self, from: &str) -> Client {
        let mut request = self.relay.url().into_client_request().unwrap();
        request.headers_mut().insert("X-Client", from.parse().unwrap());
        Client(tungstenite::client(request, dial(&self.relay.url())).unwrap().0)
    }

    /// How many events the address gets in, each on a new connection.
    fn taken(&self, from: &str, event: impl Fn() -> Value) -> usize {
        let is_taken = |_: &usize| match self.connect(from).publish(&event()) {
            Ok(_) => true,
            Err(why) => {
                assert_eq!(why, TOO_FAST);
                false
            }
        };
        (0..250).take_while(is_taken).count()
    }
}

fn by_author(author: usize, mut filter: Filter) -> Filter {
    let mut key = [1; 32];
    key[..8].copy_from_slice(&(author as u64).to_be_bytes());
    filter.authors.insert(Key(key));
    filter
}

#[test]
fn a_new_connection_brings_an_address_no_new_burst() {
    let relay = Proxied::with(SMALL_BURSTS);
    let typing = || json(&Draft { ephemeral: true, ..Draft::at(1) }.sign());
    assert_eq!(relay.taken(STRANGER, typing), 200);
    relay.connect(MEMBER).publish(&typing()).unwrap();
}

#[test]
fn an_address_pays_for_the_tags_of_its_events() {
    let values = Vec::from_iter((0..640).map(|number| number.to_string()));
    let tags = Vec::from_iter(values.iter().map(|value| ["t", value]));
    let heavy = || sign(&Keys::generate(), 1, now(), &tags, "");
    assert_eq!(Proxied::with(SMALL_BURSTS).taken(STRANGER, heavy), 10);
}

#[test]
fn an_address_pays_for_the_size_of_its_events() {
    assert_eq!(Proxied::with(SMALL_BURSTS).taken(STRANGER, || envelope("a", now(), 60_000)), 50);
}

#[test]
fn an_address_pays_for_each_event_that_it_asks_to_have_deleted() {
    let ids = Vec::from_iter((0..9).map(|number| format!("{number:064}")));
    let tags = Vec::from_iter(ids.iter().map(|id| ["e", id]));
    let deletion = || sign(&Keys::generate(), 5, now(), &tags, "");
    assert_eq!(Proxied::with(SMALL_BURSTS).taken(STRANGER, deletion), 20);
}

#[test]
fn an_address_pays_for_the_feeds_that_its_envelopes_are_checked_against() {
    let relay = Proxied::with(SMALL_BURSTS);
    let crowded = Filter::at((1..=16).map(address));
    let _strangers = [0_usize, 1_000, 2_000].map(|first| {
        let mut reader = Reader::over(relay.connect(STRANGER));
        let feed = |n: usize| {
            open(n as u32, WHOLE, Start::Continue, by_author(first + n, crowded.clone()))
        };
        reader.send(&Vec::from_iter((0..200).map(feed)));
        reader.sync();
        reader
    });
    let to = |addresses: std::ops::RangeInclusive<u8>| {
        json(&Draft { addresses: addresses.collect(), ephemeral: true, ..Draft::at(0) }.sign())
    };
    // Each is checked 9,600 times, and so counts as ten. Two values may share a counter, and then it counts as more.
    assert!((10..=20).contains(&relay.taken(STRANGER, || to(1..=16))));
    assert!(relay.taken(MEMBER, || to(1..=1)) >= 100);
}

#[test]
fn an_address_pays_for_the_filters_that_its_events_are_checked_against_while_they_are_open() {
    let relay = Proxied::with(SMALL_BURSTS);
    let strangers = [0, 1].map(|connection| {
        let mut client = relay.connect(STRANGER);
        for name in 0..32 {
            let other = |n| format!("{connection}.{name}.{n}");
            let filter = |n| json!({ "#t": ["tide"], "#u": [other(n), "x"], "limit": 0 });
            client.subscribe(&name.to_string(), &Vec::from_iter((0..64).map(filter)));
        }
        client
    });
    let tide = || sign(&Keys::generate(), 20_001, now(), &[["t", "tide"]], "");
    assert!((20..=40).contains(&relay.taken(STRANGER, tide)));
    drop(strangers);
    wait_until("they are closed", || metric(&relay.relay.url(), "subscriptions") == 0);
    assert_eq!(relay.taken(MEMBER, tide), 200);
}

#[test]
fn the_subscriptions_and_feeds_of_an_address_share_one_limit() {
    // Each filter below has one value, and counts as 17.
    let relay = Proxied::with(Limits { filter_values_per_client: Some(40), ..Limits::DEFAULT });
    let (filter, refusal) =
        (json!({ "#z": ["a"] }), "blocked: more than 40 filter values from your address");
    let (mut first, mut second) = (relay.connect(STRANGER), relay.connect(STRANGER));
    let mut reader = Reader::over(relay.connect(STRANGER));
    for _replacing in 0..3 {
        first.subscribe("a", std::slice::from_ref(&filter));
        reader.open(open(1, WHOLE, Start::Continue, at(1)));
    }
    second.send(json!(["REQ", "a", filter]));
    assert_eq!(second.receive(), json!(["CLOSED", "a", refusal]));
    reader.sync();
    reader.send(&[open(2, WHOLE, Start::Continue, at(2))]);
    assert_eq!(reader.try_next(), Some(Reply::Refused { number: 2, reason: refusal.into() }));
    relay.connect(MEMBER).query(filter.clone());

    drop(reader);
    wait_until("the feed is closed", || metric(&relay.relay.url(), "feeds") == 0);
    second.query(filter);
}

#[test]
fn a_household_may_fill_every_connection_with_feeds() {
    let relay = Proxied::with(Limits::DEFAULT);
    let _devices = [(); 12].map(|()| {
        let mut reader = Reader::over(relay.connect(MEMBER));
        for feed in 0..256 {
            reader.send(&[open(feed, WHOLE, Start::Continue, Filter::at((0..64).map(address)))]);
        }
        reader.sync();
        reader
    });
    assert_eq!(metric(&relay.relay.url(), "feeds"), 12 * 256);
}

/// The searches visit 11 million entries, so they are spread over nine seconds. The member needs only to be read in that time.
#[test]
fn a_member_is_heard_while_a_strangers_feeds_search_the_whole_log() {
    let relay = Proxied::with(Limits { events_per_connection_s: None, ..Limits::DEFAULT });
    let filler = Draft { addresses: (1..=63).collect(), ephemeral: true, ..Draft::at(0) };
    relay.connect(STRANGER).publish_all(&Vec::from_iter(filler.times(6_000).iter().map(json)));
    let (mut stranger, mut member) = (Reader::over(relay.connect(STRANGER)), relay.connect(MEMBER));
    let typing = json(&Draft { ephemeral: true, ..Draft::at(100) }.sign());

    let mut fruitless = Filter::at((1..=63).map(address));
    fruitless.authors.insert(Key::from(&keys(9)));
    let search = |feed| open(feed, WHOLE, Start::Beginning, fruitless.clone());
    let mut requests = Vec::from_iter((1..=30).map(search));
    let (priority, start) = (Priority::Rotation, Start::Continue);
    requests.push(Request::Open {
        feed: 0,
        priority,
        form: WHOLE,
        interval_ms: 0,
        start,
        filter: at(100),
    });
    requests.push(Request::Sync { request: 1_000, priority: Priority::Refill });
    let began = Instant::now();
    stranger.send(&requests);
    stranger.until(|reply| matches!(reply, Reply::Opened { feed: 0, .. }).then_some(()));
    member.publish(&typing).unwrap();
    stranger.until(|reply| matches!(reply, Reply::Synced { .. }).then_some(()));
    assert_eq!(stranger.take(0).len(), 1, "the relay did all the searches first");
    assert!(began.elapsed() > Duration::from_secs(8), "the searches were not paced");
}

#[test]
fn a_deletion_of_too_much_at_once_is_refused_whole_and_can_be_made_in_parts() {
    let relay = Proxied::with(Limits { max_deleted_entries: 150, ..Limits::DEFAULT });
    let (mut client, keys) = (relay.connect(MEMBER), Keys::generate());
    let notes = ["a", "b"].map(|text| sign(&keys, 1, now(), &[["t", "tide"]; 100], text));
    client.publish_all(&notes);
    let tags = notes.each_ref().map(|note| ["e", note["id"].as_str().unwrap()]);
    let refusal = client.publish(&sign(&keys, 5, now(), &tags, "")).unwrap_err();
    assert_eq!(refusal, "invalid: more than 150 index entries to delete at once");
    assert_eq!(client.query(json!({ "kinds": [1] })).len(), 2);
    client.publish_all(&tags.map(|tag| sign(&keys, 5, now(), &[tag], "")));
    assert_eq!(client.query(json!({ "kinds": [1] })).len(), 0);
}

#[test]
fn many_deletions_are_not_put_into_one_commit() {
    let relay = Proxied::with(Limits::UNTHROTTLED);
    let (mut client, keys) = (relay.connect(STRANGER), Keys::generate());
    let heavy = |n: usize| sign(&keys, 1, now(), &[["tt", ""]; 2_000], &n.to_string());
    let notes = Vec::from_iter((0..100).map(heavy));
    client.publish_all(&notes);
    let delete = |note: &Value| sign(&keys, 5, now(), &[["e", note["id"].as_str().unwrap()]], "");
    let deletions = Vec::from_iter(notes.iter().map(delete));
    let before = metric(&relay.relay.url(), "commits_total");
    client.publish_all(&deletions);
    assert!(metric(&relay.relay.url(), "commits_total") - before >= 6);
    assert_eq!(client.query(json!({ "kinds": [1] })).len(), 0);
    client.publish(&envelope("a", now(), 1)).unwrap();
}
