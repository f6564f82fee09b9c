//! What a start costs in an old community, with and without the saved fold. For Linux.
//!
//! `cargo run --release -p folkmoot-runtime --example start_cost -- EVENTS`

#[path = "../src/store/tests/aged.rs"]
mod aged;

use std::hint::black_box;
use std::path::Path;
use std::sync::Arc;

use folkmoot_client::{Client, Saved, Setup, Write, keyring_record};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Field, Unverified};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::keys::Keyring;
use folkmoot_runtime::Sqlite;
use folkmoot_runtime::driver::{Clock, Storage, SystemClock};

use self::aged::Aged;

const ALL: Scope = Scope::Community;
const STAFF: usize = 230;
/// A day's events.
const DAY: usize = 365;

fn identity() -> SecretKey {
    SecretKey::from_seed(&Secret([7; 32]))
}

/// This thread's processor time in nanoseconds, and the bytes that it has read and written.
fn used() -> [u64; 3] {
    // The kernel brings the time up to date when the thread stops running.
    std::thread::sleep(std::time::Duration::from_millis(1));
    let number = |file: &str, place| {
        let text = std::fs::read_to_string(Path::new("/proc/thread-self").join(file)).unwrap();
        text.split_whitespace().nth(place).unwrap().parse().unwrap()
    };
    [number("schedstat", 0), number("io", 1), number("io", 3)]
}

fn measure<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let (before, mut result) = (used(), None);
    let memory = allocation_counter::measure(|| result = Some(work()));
    let after = used();
    let [ms, read, written] = [0, 1, 2].map(|at| (after[at] - before[at]) as f64 / 1e6);
    let [held, most] = [memory.bytes_current as f64, memory.bytes_max as f64].map(|it| it / 1e6);
    println!(
        "{name}: {ms:.1} ms, {held:.1} MB held and {most:.1} at most, {read:.1} MB read, {written:.1} written"
    );
    result.unwrap()
}

/// Opens the client, and asks about the staff, every channel and 50 authors.
fn first_screen(aged: &Aged, saved: Saved) -> Client {
    let setup = Setup { identity: identity(), name: "me".into(), seed: [0; 32], steward: false };
    let client =
        Client::open(SystemClock::default().now(), setup, aged.address.clone(), saved).unwrap();
    let view = client.view();
    let log = view.authority();
    assert!(log.is_member(ALL, client.me()) && log.sendable(ALL).is_ok());
    black_box((log.fingerprint(), log.is_request_key_stale()));
    assert!(log.staff().iter().skip(1).all(|(key, _)| log.terms(*key).len() == 1));
    let channels =
        Field::ChannelName(ChannelId([0; 16]))..=Field::ChannelPosition(ChannelId([0xff; 16]));
    assert!(log.editions_in(channels).count() >= 6 * STAFF);
    let authors = aged.members.iter().filter(|&&key| log.admissions(ALL, key).len() == 1);
    assert_eq!(authors.take(50).count(), 50);
    client
}

fn main() {
    let past: usize = std::env::args().nth(1).map_or(20_000, |events| events.parse().unwrap());
    let past = past.next_multiple_of(128);
    let (aged, folder) = (Aged::new(past + 127 + DAY, STAFF), tempfile::tempdir().unwrap());
    let writes = aged.writes();
    println!("{past} events, {} epochs, {} members", aged.epochs.len(), aged.members.len());
    let open = || Sqlite::open(folder.path(), &identity(), &aged.address, drop).unwrap();
    let receive = |from: usize, to: usize| {
        let (mut store, _) = open();
        writes[from..to].iter().flatten().for_each(|write| store.write(write.clone()));
        store.commit();
        store.close().unwrap();
    };
    let start = |name: &str| {
        let (store, mut client) = measure(name, || {
            let (store, saved) = open();
            (store, first_screen(&aged, saved))
        });
        measure("  and its first turn", || client.handle_timeout(SystemClock::default().now()));
        measure("  and closing it", || store.close().unwrap());
        client
    };

    let rows = Vec::from_iter(aged.events.iter().map(|event| event.to_bytes()));
    for _ in 0..3 {
        let log = measure("no pages: decoding and folding all", || {
            let mut log = aged.fold(0);
            log.restore_all(
                rows.iter()
                    .map(|row| Arc::new(Unverified::from_bytes(row).unwrap().checked_before())),
            );
            black_box(log.fingerprint());
            log
        });
        let records = writes.iter().flatten().filter_map(|write| match write {
            Write::Put { key, value } => keyring_record(key, value),
            _ => None,
        });
        measure("no pages: restoring the keyring", || Keyring::restore(records, &log));
    }
    receive(0, past);
    start("the start that makes the pages");
    let mut stored = past;
    for news in [0, 16, 127] {
        receive(stored, past + news);
        stored = past + news;
        (0..3).for_each(|_| _ = start(&format!("a start with {news} events beyond them")));
    }
    receive(stored, writes.len());
    let client = start("a start that saves a day more");
    let view = client.view();
    assert_eq!(view.authority().held(), aged.fold(writes.len()).held());
    measure("a pass over the rotations", || view.authority().rotations(ALL).count());
    for file in ["state.db", "fold.db"] {
        println!("{file}: {} MB", folder.path().join(file).metadata().unwrap().len() / 1_000_000);
    }
    let path = folder.path().join("fold.db");
    let mut bytes = std::fs::read(&path).unwrap();
    let half = bytes.len() / 2;
    bytes[half / 2..half].fill(0);
    std::fs::write(path, bytes).unwrap();
    start("a start that meets a damaged page");
}
