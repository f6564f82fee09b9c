//! Tests that need the relay's insides. Those of the storage engine's pauses hold its own locks, as a slow disk would.

#[path = "../tests/relay/client.rs"]
#[expect(dead_code, reason = "the tests of the protocol use the rest")]
pub mod client;

use std::io::{self, IoSlice, Write};
use std::path::PathBuf;
use std::sync::Arc;

use fjall::AbstractTree;
use folkmoot_feeds::{self as feeds, Form, Priority, Reply, Start};
use nostr::Keys;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tempfile::TempDir;
use tungstenite::Message;

use self::client::{Client, envelope, now, sign, wait_until};
use crate::event::Verified;
use crate::filter::{Asker, Filter};
use crate::limits::{MAX_SYNC_EVENTS, SLICE_ENTRIES};
use crate::memory::Horizon;
use crate::reply::Frames;
use crate::request::Request;
use crate::shard::unsent::Unsent;
use crate::socket::{Received, WebSocket};
use crate::store::{Scan, Store, Txn};
use crate::{Config, Relay};

/// The engine holds this lock through several syncs, at the end of every flush and compaction.
#[test]
fn delivery_goes_on_while_the_engine_waits_for_the_disk() {
    let data = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(data.path())).unwrap();
    let [mut publisher, mut reader] = [(); 2].map(|()| Client::connect(&relay.url()));
    let [stored, fresh] = [(); 2].map(|()| envelope("a", now(), 10));
    publisher.publish(&stored).unwrap();
    reader.subscribe("live", &[json!({ "#z": ["a"], "limit": 0 })]);

    let tables = relay.shared.store.tables().unwrap();
    let syncing = tables.events.tree.get_version_history_lock();
    publisher.send(json!(["EVENT", stored]));
    publisher.send(json!(["EVENT", fresh]));
    assert_eq!(reader.receive(), json!(["EVENT", "live", fresh]));
    assert_eq!(reader.query(json!({ "ids": [fresh["id"]] }))[0], fresh);

    drop(syncing);
    assert_eq!(publisher.receive()[3], "duplicate: already have this event");
    assert_eq!(publisher.receive(), json!(["OK", fresh["id"], true, ""]));
}

#[test]
fn the_engine_goes_on_flushing_after_a_thousand_commits_found_it_busy() {
    let data = tempfile::tempdir().unwrap();
    let store = Store::open(data.path()).unwrap();
    let tables = store.tables().unwrap();
    let event =
        |bytes| Verified::parse(&envelope("a", now(), bytes).to_string(), usize::MAX).unwrap();
    let commit = |event: Verified| {
        let mut txn = Txn::new(&tables);
        txn.add(&event).unwrap().unwrap();
        txn.commit().unwrap();
    };
    commit(event(1));
    let busy = tables.marks.tree.get_flush_lock();
    tables.marks.rotate_memtable().unwrap();
    [1 << 20; 20].into_iter().chain([1; 1_100]).map(event).for_each(commit);
    // Signed beforehand, so that the worker comes back to find a commit under way.
    let last = [100_000; 100].map(event);
    drop(busy);
    last.into_iter().for_each(commit);
    wait_until("the events are in a table", || tables.events.tree.table_count() > 0);
}

#[test]
fn a_frame_takes_no_memory_for_what_its_header_only_announces() {
    let header = [&[0x81, 0xff][..], &250_000_u64.to_be_bytes(), &[0; 4]].concat();
    let mut socket = WebSocket::default();
    let allocated = allocation_counter::measure(|| {
        let received = socket.receive(&mut &header[..], &mut Frames::default(), 256 << 10);
        assert!(matches!(received, Received::Nothing));
    });
    assert!(allocated.bytes_max < 1_000, "{allocated:?}");
}

/// Takes only so much of each write.
struct Narrow(Vec<u8>, usize);

impl Write for Narrow {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let before = self.0.len();
        self.0.extend(slices.iter().flat_map(|slice| slice.iter()).take(self.1));
        Ok(self.0.len() - before)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn large_events_that_are_not_copied_go_out_in_their_place_however_the_writes_are_cut() {
    let Ok(Request::Unsubscribe { name }) = Request::parse(r#"["CLOSE","s"]"#) else { panic!() };
    let events = [10, 3_000, 5_000].map(|bytes| envelope("a", now(), bytes).to_string());
    let events = events.map(|json| Arc::new(Verified::parse(&json, usize::MAX).unwrap()));
    let (mut unsent, mut copied) = (Unsent::default(), Frames::default());
    let (mut socket, mut rng) = (Narrow(Vec::new(), 0), StdRng::seed_from_u64(1));
    for round in 0..3_000 {
        for _ in 0..if round % 1_000 == 0 { 300 } else { rng.random_range(0..2) } {
            let event = &events[rng.random_range(0..3)];
            unsent.event(&name, event);
            copied.event(&name, &event.json);
        }
        socket.1 = rng.random_range(0..=16_000) >> rng.random_range(0..3_usize).pow(3);
        unsent.write(&mut socket, rng.random_range(0..20_000)).unwrap();
        assert_eq!(socket.0.len() + unsent.len(), copied.0.len());
    }
    socket.1 = usize::MAX;
    while unsent.write(&mut socket, usize::MAX).unwrap().1 > 0 {}
    assert!(socket.0 == copied.0);
}

fn verified(event: &serde_json::Value) -> Verified {
    Verified::parse(&event.to_string(), usize::MAX).unwrap()
}

#[test]
fn a_message_takes_one_signature_check_once_its_write_proof_is_known() {
    use folkmoot_feeds::{Address, Envelope, WriteProof, checks};
    let [author, write_key] = [0xa1, 0xa2].map(|byte| {
        secp256k1::Keypair::from_seckey_slice(secp256k1::SECP256K1, &[byte; 32]).unwrap()
    });
    let before = checks::made();
    for created_at in 0..100 {
        let envelope = Envelope {
            ephemeral: false,
            author: (&author).into(),
            created_at,
            addresses: vec![Address([1; _])],
            write: Some(WriteProof::new(&write_key, (&author).into())),
            bucket: 0,
            content: vec![0; 200],
            signature: None,
        };
        Verified::parse(&envelope.signed(&author).to_json().unwrap(), usize::MAX).unwrap();
    }
    assert_eq!(checks::made() - before, 101);
}

fn store_all(store: &Store, events: &[Verified]) {
    let tables = store.tables().unwrap();
    let mut txn = Txn::new(&tables);
    events.iter().for_each(|event| _ = txn.add(event).unwrap().unwrap());
    txn.commit().unwrap();
}

fn heavy(count: usize) -> Vec<Verified> {
    let values = Vec::from_iter((1..2_000).map(|number| format!("tag-{number}")));
    let tags = Vec::from_iter(values.iter().map(|value| ["t", value]).chain([["g", "heavy"]]));
    (0..count).map(|_| verified(&sign(&Keys::generate(), 1, now(), &tags, ""))).collect()
}

/// How many slices it takes to find all the matches.
fn slices(store: &Store, filter: &serde_json::Value) -> usize {
    let filter = Filter::parse(&filter.to_string(), Asker::Mirror).unwrap();
    let (tables, horizon) = (store.tables().unwrap(), Horizon::default());
    let mut scan = Scan::new(MAX_SYNC_EVENTS, vec![]);
    (1..).find(|_| scan.step(&tables, &horizon, &filter, &mut { SLICE_ENTRIES }).unwrap()).unwrap()
}

#[test]
fn a_slice_parses_few_large_events() {
    let data = tempfile::tempdir().unwrap();
    let store = Store::open(data.path()).unwrap();
    store_all(&store, &heavy(60));
    assert!(slices(&store, &json!({ "#g": ["heavy"], "kinds": [2] })) >= 3);
}

#[test]
fn a_slice_does_not_merge_a_long_list_of_results_for_each_of_many_tags() {
    let data = tempfile::tempdir().unwrap();
    let (store, keys) = (Store::open(data.path()).unwrap(), Keys::generate());
    let note = |date: u64| verified(&sign(&keys, 1, date, &[["t", &(date % 500).to_string()]], ""));
    store_all(&store, &Vec::from_iter((0..5_000).map(note)));
    let tags = Vec::from_iter((0..500).map(|number| number.to_string()));
    assert!(slices(&store, &json!({ "#t": tags })) >= 3);
}

#[test]
fn a_deletion_does_not_parse_the_events_of_other_authors() {
    let data = tempfile::tempdir().unwrap();
    let (store, targets) = (Store::open(data.path()).unwrap(), heavy(10));
    store_all(&store, &targets);
    let ids = Vec::from_iter(targets.iter().map(|event| crate::event::to_hex(&event.position.id)));
    let tags = Vec::from_iter(ids.iter().map(|id| ["e", id]));
    let request = verified(&sign(&Keys::generate(), 5, now(), &tags, ""));
    let tables = store.tables().unwrap();
    let allocated = allocation_counter::measure(|| {
        Txn::new(&tables).add(&request).unwrap().unwrap();
    });
    assert!(allocated.bytes_total < 100_000, "{allocated:?}");
}

/// The manifest as a power cut would leave it during the last commit.
const BEFORE_THE_LAST: &str = "manifest.before";

/// A store whose journal ends in a commit of `last`, and that journal's path and bytes.
fn journal_ending_in(last: &Verified) -> (TempDir, Verified, PathBuf, Vec<u8>) {
    let (data, first) = (tempfile::tempdir().unwrap(), verified(&envelope("a", now(), 500)));
    let store = Store::open(data.path()).unwrap();
    store_all(&store, std::slice::from_ref(&first));
    std::fs::copy(data.path().join("manifest"), data.path().join(BEFORE_THE_LAST)).unwrap();
    store_all(&store, std::slice::from_ref(last));
    drop(store);
    // This cuts off the room that the engine had set aside.
    drop(Store::open(data.path()).unwrap());
    let path = data.path().join("0.jnl");
    let bytes = std::fs::read(&path).unwrap();
    (data, first, path, bytes)
}

fn place_of(event: &Verified, journal: &[u8]) -> usize {
    journal.windows(event.json.len()).position(|bytes| *bytes == event.json[..]).unwrap()
}

#[test]
fn a_commit_that_is_torn_anywhere_is_dropped_and_the_one_before_it_is_kept() {
    let last = verified(&envelope("a", now(), 500));
    let (data, first, path, whole) = journal_ending_in(&last);
    // The commit's header, that of its first item and the event's position come before the event.
    let start = place_of(&last, &whole) - 13 - 21 - 40;
    for hole in (start..start + 40).chain((start + 40..whole.len() - 16).step_by(97)) {
        let mut torn = whole.clone();
        torn[hole..hole + 16].fill(0);
        std::fs::write(&path, &torn).unwrap();
        std::fs::copy(data.path().join(BEFORE_THE_LAST), data.path().join("manifest")).unwrap();
        let store = Store::open(data.path()).unwrap();
        let held =
            [&first, &last].map(|event| store.tables().unwrap().contains(&event.position).unwrap());
        assert_eq!(held, [true, torn == whole], "with a hole at {hole}");
    }
}

#[test]
fn a_journal_that_is_damaged_before_its_last_commit_is_left_as_it_is() {
    let (data, first, path, mut bytes) = journal_ending_in(&verified(&envelope("a", now(), 500)));
    let damaged = place_of(&first, &bytes) + 100;
    bytes[damaged] ^= 1;
    std::fs::write(&path, &bytes).unwrap();
    assert!(Store::open(data.path()).is_err());
    assert!(std::fs::read(&path).unwrap() == bytes);
}

/// The engine takes whatever it cannot parse for the end of the journal, and cuts off the rest.
#[test]
fn damage_to_the_framing_of_an_earlier_commit_is_reported_and_costs_no_later_one() {
    let last = verified(&envelope("a", now(), 500));
    let (data, first, path, whole) = journal_ending_in(&last);
    let [start, end] = [&first, &last].map(|event| place_of(event, &whole) - 13 - 21 - 40);
    for hole in (start..start + 34).chain((start + 34..end - 8).step_by(61)).chain([end - 8]) {
        let mut damaged = whole.clone();
        damaged[hole..hole + 8].iter_mut().for_each(|byte| *byte ^= 0x40);
        std::fs::write(&path, &damaged).unwrap();
        for open in [Store::open, Store::open_existing] {
            if let Ok(store) = open(data.path()) {
                let holds = |event: &Verified| store.tables().unwrap().contains(&event.position);
                assert!(holds(&first).unwrap() && holds(&last).unwrap(), "damaged at {hole}");
            }
            assert!(std::fs::read(&path).unwrap() == damaged, "damaged at {hole}");
        }
    }
}

#[test]
fn a_journal_that_has_lost_its_tables_is_not_taken_for_a_first_start() {
    let (data, _, path, bytes) = journal_ending_in(&verified(&envelope("a", now(), 500)));
    let tables = data.path().join("keyspaces");
    std::fs::remove_dir_all(&tables).and_then(|()| std::fs::create_dir(&tables)).unwrap();
    drop(Store::open(data.path()));
    assert!(std::fs::read(&path).unwrap().starts_with(&bytes));
}

/// The shard is stopped while the requests and then the message arrive. Each feed's start says which was served first.
#[test]
fn a_message_overtakes_a_crowds_requests_but_not_its_own_connections() {
    let data = tempfile::tempdir().unwrap();
    let limits = crate::Limits::UNTHROTTLED;
    let relay = Relay::start(Config { limits, ..Config::new(data.path()) }).unwrap();
    let mut clients = Vec::from_iter((0..200).map(|_| Client::connect(&relay.url())));
    let (priority, form, start) = (Priority::Control, Form::IDS, Start::Continue);
    let mut requests = vec![];
    for feed in 0..250 {
        let filter = feeds::Filter::at([feeds::Address([1; 16])]);
        let open = feeds::Request::Open { feed, priority, form, interval_ms: 0, start, filter };
        feeds::encode(&open, &mut requests);
    }
    let tags = [["z", "AAAAAAAAAAAAAAAAAAAAAA"], ["y", "00"]];
    let message = sign(&Keys::generate(), feeds::KIND, now(), &tags, "");

    let stopped = relay.shared.log.write();
    clients.iter_mut().for_each(|client| client.0.send(Message::binary(requests.clone())).unwrap());
    clients[199].send(json!(["EVENT", message]));
    drop(stopped);
    let starts = Vec::from_iter(clients.iter_mut().map(|client| {
        match feeds::decode(&client.0.read().unwrap().into_data()).next() {
            Some(Ok(Reply::Opened { position, .. })) => position.offset,
            other => panic!("{other:?}"),
        }
    }));
    assert!(starts.contains(&1) && starts[199] == 0, "{starts:?}");
}
