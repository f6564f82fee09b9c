//! What the storage engine's pauses may not do. These hold the engine's own locks, as a slow disk would.

#[path = "../tests/relay/client.rs"]
#[expect(dead_code, reason = "the tests of the protocol use the rest")]
mod client;

use fjall::AbstractTree;
use serde_json::json;

use self::client::{Client, envelope, now, wait_until};
use crate::event::Verified;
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
