//! Tests that need the relay's insides. Those of the storage engine's pauses hold its own locks, as a slow disk would.

#[path = "../tests/relay/client.rs"]
#[expect(dead_code, reason = "the tests of the protocol use the rest")]
mod client;

use std::io::{self, IoSlice, Write};
use std::sync::Arc;

use fjall::AbstractTree;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use self::client::{Client, envelope, now, wait_until};
use crate::event::Verified;
use crate::reply::Frames;
use crate::request::Request;
use crate::shard::unsent::Unsent;
use crate::socket::{Received, WebSocket};
use crate::store::{Store, Txn};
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
