//! The saved fold: what a start reads, and that no state of `fold.db` changes an answer.

use std::ops::Range;

use folkmoot_client::keyring_record;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::Keyring;
use rusqlite::Connection;
use tempfile::TempDir;

use super::aged::Aged;
use super::*;
use crate::limits::{
    FOLD_AFTER_A_RETURN, FOLD_FROM, FOLD_PAGE_BYTES, FOLD_RUN, FOLD_SLICE, FOLD_WAIT,
};
use crate::store::database::Database;
use crate::store::fold::{FoldCache, READ};

const ALL: Scope = Scope::Community;

struct Device {
    folder: TempDir,
    aged: Aged,
    writes: Vec<Vec<Write>>,
}

impl Device {
    fn new(events: usize, staff: usize) -> Self {
        let aged = Aged::new(events, staff);
        Self { folder: tempdir().unwrap(), writes: aged.writes(), aged }
    }

    fn open(&self) -> (Sqlite, Saved) {
        Sqlite::open(self.folder.path(), &identity(), &self.aged.address, drop).unwrap()
    }

    fn give(&self, store: &mut Sqlite, events: Range<usize>) {
        self.writes[events].iter().flatten().for_each(|write| store.write(write.clone()));
        store.commit();
    }

    /// Starts, stores these, and stops.
    fn store(&self, writes: impl IntoIterator<Item = Write>) -> Saved {
        let (mut store, saved) = self.open();
        writes.into_iter().for_each(|write| store.write(write));
        store.commit();
        store.close().unwrap();
        saved
    }

    fn receive(&self, events: Range<usize>) -> Saved {
        self.store(self.writes[events].concat())
    }

    fn start(&self) -> Saved {
        self.store([])
    }

    fn pages(&self) -> Database {
        let folder = self.folder.path();
        let state = StateDatabase::open(folder, self.aged.address.community, &identity());
        FoldCache::new(folder, &state.unwrap()).database()
    }

    /// How many events the saved fold has.
    fn covered(&self) -> usize {
        let state = Connection::open(self.folder.path().join("state.db")).unwrap();
        number(
            &state,
            "SELECT count(*) FROM control WHERE serial <= (SELECT serial FROM fold_root)",
        )
    }

    /// Checks that a start has the fold and the keys of the first `events`. That reads pages of every kind.
    fn check(&self, saved: &Saved, events: usize) {
        let (log, whole) = (&saved.log, self.aged.fold(events));
        assert_eq!((log.fingerprint(), log.held()), (whole.fingerprint(), whole.held()));
        assert!(log.events().eq(whole.events()) && log.editions().eq(whole.editions()));
        assert!(log.members(ALL).eq(whole.members(ALL)) && log.banned().eq(whole.banned()));
        assert!(log.rotations(ALL).eq(whole.rotations(ALL)));
        for key in whole.members(ALL).chain(whole.banned()) {
            assert_eq!(log.removals(ALL, key), whole.removals(ALL, key));
        }
        let keyring = keyring(saved);
        for (id, secret) in &self.aged.epochs {
            assert_eq!(keyring.secret(*id), whole.is_placed(*id).then_some(secret));
            assert_eq!(log.height(*id), whole.height(*id));
        }
    }
}

fn number(database: &Connection, sql: &str) -> usize {
    database.query_row(sql, [], |row| row.get(0)).unwrap()
}

fn keyring(saved: &Saved) -> Keyring {
    let records = saved.records.iter().filter_map(|(key, value)| keyring_record(key, value));
    saved.keyring.clone().resume(records, &saved.log)
}

#[derive(Debug, Clone, Copy)]
struct Cost {
    pages: usize,
    bytes: usize,
    allocations: usize,
    memory: usize,
}

/// Opens the store and the client, and asks the fold and the keyring what a first screen does.
fn start_cost(device: &Device) -> Cost {
    READ.set((0, 0));
    let mut running = None;
    let work = allocation_counter::measure(|| {
        let (store, saved) = device.open();
        let setup =
            Setup { identity: identity(), name: "me".into(), seed: [0; 32], steward: false };
        let now = SystemClock::default().now();
        let client = Client::open(now, setup, device.aged.address.clone(), saved).unwrap();
        let view = client.view();
        let log = view.authority();
        assert!(
            log.is_member(ALL, client.me())
                && log.sendable(ALL).is_ok()
                && !log.is_request_key_stale()
        );
        assert!(log.staff().iter().skip(1).all(|(key, _)| log.terms(*key).len() == 1));
        let channels =
            Field::ChannelName(ChannelId([0; 16]))..=Field::ChannelName(ChannelId([0xff; 16]));
        assert!(log.editions_in(channels).count() > 0);
        assert!(device.aged.members[..8].iter().all(|&key| !log.admissions(ALL, key).is_empty()));
        assert!(view.keyring().spans(log, ALL).len() > 10);
        running = Some((store, client));
    });
    running.unwrap().0.close().unwrap();
    let ((pages, bytes), allocations) = (READ.get(), work.count_total as usize);
    Cost { pages, bytes, allocations, memory: work.bytes_max as usize }
}

/// A device that has started since it stored all but the last `news` events.
fn settled(events: usize, news: usize, staff: usize) -> Device {
    let device = Device::new(events + news, staff);
    device.receive(0..events);
    device.receive(events..events + news);
    device
}

/// An index that is ten times as large is one level deeper, and fewer of the keys that are looked up share a page. Any pass over
/// the events, the epochs or their records would cost ten times as much.
#[test]
fn a_start_costs_no_more_with_age() {
    let [young, old] = [32, 320].map(|runs| start_cost(&settled(runs * FOLD_RUN, 16, 16)));
    let figures = |cost: Cost| [cost.pages, cost.bytes, cost.allocations, cost.memory];
    println!("{young:?}, and then {old:?}");
    let is_flat = figures(young).into_iter().zip(figures(old)).all(|(young, old)| old <= 2 * young);
    assert!(young.pages > 0 && is_flat, "{young:?}, and then {old:?}");
}

#[test]
fn every_start_has_all_that_was_stored_and_pages_only_if_that_is_much() {
    let device = Device::new(2_000, 8);
    let mut stored = 0;
    for next in [100, FOLD_FROM - 1, FOLD_FROM, 600, 640, 641, 1_500, 2_000, 2_000] {
        let saved = device.receive(stored..next);
        if stored > 0 {
            device.check(&saved, stored);
        }
        let has_pages = device.folder.path().join("fold.db").exists();
        assert_eq!(has_pages, stored >= FOLD_FROM);
        assert_eq!(device.covered(), usize::from(has_pages) * (stored - stored % FOLD_RUN));
        assert!(saved.records.len() < FOLD_RUN);
        stored = next;
    }
}

#[tokio::test]
async fn a_start_folds_once_and_does_not_wait_for_its_pages() {
    let device = Device::new(1_400, 8);
    device.receive(0..1_100);
    let (mut store, saved) = device.open();
    assert!(!device.folder.path().join("fold.db").exists());
    device.check(&saved, 1_100);
    device.give(&mut store, 1_100..1_400);
    store.fold.catch_up(&store.state_writer).await.unwrap();
    assert_eq!(device.covered(), 1_280);
    store.close().unwrap();
    device.check(&device.start(), 1_400);
    assert_eq!(device.covered(), 1_280, "no page had to be made again");
}

#[tokio::test(start_paused = true)]
async fn a_running_client_saves_a_few_hundred_events_only_after_minutes() {
    let device = Device::new(1_280, 8);
    device.receive(0..1_024);
    device.start();
    let (mut store, _) = device.open();
    let (fold, state) = (store.fold.clone(), store.state_writer.clone());
    let saving =
        tokio::spawn(async move { fold.keep_up(&state, &crate::driver::Handle::stopped()).await });
    device.give(&mut store, 1_024..1_280);
    let began = tokio::time::Instant::now();
    while device.covered() < 1_280 {
        tokio::time::sleep(FOLD_WAIT / 50).await;
        store.state_writer.ask(|_| Ok(())).await.unwrap();
    }
    assert!(began.elapsed() >= FOLD_WAIT / 2, "{:?}", began.elapsed());
    saving.abort();
    store.close().unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_a_return_has_brought_is_folded_again_only_after_a_while() {
    let device = Device::new(5_000, 8);
    device.receive(0..1_024);
    device.start();
    let (mut store, _) = device.open();
    let (fold, client) = (store.fold.clone(), crate::driver::Handle::stopped());
    let began = tokio::time::Instant::now();
    tokio::join!(biased; fold.until_due(&client), async { device.give(&mut store, 1_024..5_000) });
    let waited = began.elapsed();
    assert!((FOLD_AFTER_A_RETURN / 2..2 * FOLD_AFTER_A_RETURN).contains(&waited), "{waited:?}");
    store.close().unwrap();
}

#[test]
fn an_event_that_is_discarded_before_the_start_has_saved_is_not_in_the_pages() {
    let device = Device::new(1_024, 8);
    device.receive(0..1_024);
    device.store([Write::Discard(device.aged.events[1_023].id())]);
    assert_eq!(device.start().log.held(), device.aged.fold(1_023).held());
}

#[test]
fn the_pages_have_all_that_a_newcomers_only_key_leads_to_though_they_lack_its_rotation() {
    let device = Device::new(1_124, 8);
    let (mut writes, mut epochs): (Vec<_>, Vec<_>) =
        device.writes.concat().into_iter().partition(|write| matches!(write, Write::Control(_)));
    writes.extend(epochs.pop());
    let ((first, secret), (last, _)) = (&device.aged.epochs[0], device.aged.epochs.last().unwrap());
    assert!(!device.aged.fold(1_024).is_placed(*last));
    (_, _) = (device.store(writes), device.start());
    for damage in ["", "DELETE FROM pages WHERE name NOT IN roots"] {
        device.pages().execute_batch(damage).unwrap();
        assert_eq!(device.start().keyring.text_key(*first), Some(&secret.text_key()));
    }
}

#[test]
fn so_they_do_if_that_key_comes_after_them() {
    let device = Device::new(1_024, 8);
    let (events, mut epochs): (Vec<_>, Vec<_>) =
        device.writes.concat().into_iter().partition(|write| matches!(write, Write::Control(_)));
    (_, _, _) = (device.store(events), device.store(epochs.pop()), device.start());
    let (first, secret) = &device.aged.epochs[0];
    assert_eq!(device.start().keyring.text_key(*first), Some(&secret.text_key()));
}

#[test]
fn epochs_that_are_opened_later_go_into_pages_too() {
    let device = Device::new(1_024, 8);
    let (events, epochs): (Vec<_>, Vec<_>) =
        device.writes.concat().into_iter().partition(|write| matches!(write, Write::Control(_)));
    device.store(events);
    device.store(epochs);
    let saved = device.start();
    assert!(saved.records.is_empty());
    device.check(&saved, 1_024);
}

#[tokio::test]
async fn a_log_of_several_slices_is_saved_as_a_start_would_save_it() {
    const EVENTS: usize = 2 * FOLD_SLICE + 3 * FOLD_RUN;
    let [device, restarted] = [(); 2].map(|()| Device::new(EVENTS, 8));
    let (mut store, _) = device.open();
    device.give(&mut store, 0..EVENTS);
    store.fold.catch_up(&store.state_writer).await.unwrap();
    store.close().unwrap();
    assert_eq!(device.covered(), EVENTS);
    device.check(&device.start(), EVENTS);

    (_, _) = (restarted.receive(0..EVENTS), restarted.start());
    let pages = |device: &Device| number(&device.pages(), "SELECT count(*) FROM pages");
    assert_eq!(pages(&device), pages(&restarted), "no index was written twice");
}

#[tokio::test]
async fn a_running_client_saves_what_has_come_and_keeps_only_the_pages_in_use() {
    let pages = |device: &Device| number(&device.pages(), "SELECT count(*) FROM pages");
    let device = Device::new(4_096, 8);
    (_, _) = (device.receive(0..1_024), device.start());
    let (mut store, saved) = device.open();
    for start in (1_024..3_840).step_by(256) {
        device.give(&mut store, start..start + 256);
        store.fold.catch_up(&store.state_writer).await.unwrap();
        assert_eq!(device.covered(), start + 256);
    }
    device.check(&saved, 1_024);
    assert_eq!(device.covered(), 3_840, "no page had to be made again");
    drop(saved);
    device.give(&mut store, 3_840..4_096);
    store.fold.catch_up(&store.state_writer).await.unwrap();
    store.close().unwrap();
    device.check(&device.start(), 4_096);
    assert_eq!(device.covered(), 4_096);

    // It has those of the last two roots, as a device has that has saved only twice.
    let twice = settled(3_840, 256, 8);
    twice.start();
    assert_eq!(pages(&device), pages(&twice));
}

#[test]
fn damage_to_the_pages_changes_no_answer_and_is_gone_at_the_next_start() {
    let by_sql =
        |sql: &'static str| move |device: &Device| device.pages().execute_batch(sql).unwrap();
    let by_bytes = |change: fn(&mut Vec<u8>)| {
        move |device: &Device| {
            let path = device.folder.path().join("fold.db");
            let mut bytes = std::fs::read(&path).unwrap();
            change(&mut bytes);
            std::fs::write(path, bytes).unwrap();
        }
    };
    let damages: [&dyn Fn(&Device); 9] = [
        &by_sql("DELETE FROM pages WHERE rowid % 7 = 0 AND name NOT IN roots"),
        &by_sql("DELETE FROM pages WHERE name NOT IN roots"),
        &by_sql(
            "UPDATE pages SET sealed = (SELECT sealed FROM pages LIMIT 1) WHERE name NOT IN roots",
        ),
        &by_sql("UPDATE pages SET sealed = 5"),
        &by_bytes(|bytes| bytes.iter_mut().skip(40_000).step_by(3_001).for_each(|byte| *byte ^= 4)),
        &by_bytes(|bytes| bytes.truncate(bytes.len() / 2)),
        &by_bytes(|bytes| bytes[..512].fill(0)),
        &by_bytes(Vec::clear),
        &|device| std::fs::remove_file(device.folder.path().join("fold.db")).unwrap(),
    ];
    for damage in damages {
        // The root has been through several saves, and the start has more to fold.
        let device = Device::new(1_300, 8);
        [0..600, 600..900, 900..1_200, 1_200..1_270]
            .into_iter()
            .for_each(|some| _ = device.receive(some));
        damage(&device);
        device.check(&device.receive(1_270..1_300), 1_270);
        device.check(&device.start(), 1_300);
        assert_eq!(device.covered(), 1_280);
    }
}

#[test]
fn damaged_pages_over_damaged_rows_are_made_again() {
    let device = settled(1_024, 0, 8);
    let state = Connection::open(device.folder.path().join("state.db")).unwrap();
    state.execute("UPDATE control SET event = x'00' WHERE serial = 101", []).unwrap();
    state.execute("UPDATE control SET id = x'00' WHERE serial = 700", []).unwrap();
    // Children are written first, so these are the last pages of the keyring and the branches above them.
    let newest = "SELECT rowid FROM pages WHERE name NOT IN roots ORDER BY rowid DESC LIMIT 40";
    device.pages().execute(&format!("DELETE FROM pages WHERE rowid IN ({newest})"), []).unwrap();
    device.check(&device.start(), 1_024);
    assert_eq!(number(&state, "SELECT count(*) FROM fold_root"), 0, "it has met the damage");
    device.check(&device.start(), 1_024);
    assert_eq!(device.covered(), 1_024);
}

/// Gives the error with which reading all of a fold has stopped its community.
fn failure_of(device: &Device, store: &Sqlite, saved: &Saved) -> Option<Error> {
    let read = std::panic::AssertUnwindSafe(|| device.check(saved, 1_024));
    let unwound = std::panic::catch_unwind(read).err().map(|it| it.is::<Error>());
    assert_eq!(unwound, store.fold.failure().error().map(|_| true), "it is no panic");
    store.fold.failure().error()
}

#[test]
fn pages_that_cannot_be_made_again_just_now_stop_the_community_and_lose_nothing() {
    let device = settled(1_024, 0, 8);
    let (store, saved) = device.open();
    device.pages().execute_batch("DELETE FROM pages WHERE name NOT IN roots").unwrap();
    let [state, aside] = ["state.db", "aside"].map(|name| device.folder.path().join(name));
    std::fs::rename(&state, &aside).unwrap();
    std::fs::create_dir(&state).unwrap();
    assert!(matches!(
        failure_of(&device, &store, &saved),
        Some(Error::Database(_) | Error::File { .. })
    ));
    std::fs::remove_dir(&state).unwrap();
    std::fs::rename(&aside, &state).unwrap();
    store.close().unwrap();
    device.check(&device.start(), 1_024);
}

#[test]
fn an_entry_that_both_databases_have_lost_stops_the_community_once() {
    let device = settled(1_024, 0, 8);
    let state = Connection::open(device.folder.path().join("state.db")).unwrap();
    state.execute("UPDATE control SET event = x'00' WHERE serial = 1001", []).unwrap();
    let (store, saved) = device.open();
    device.pages().execute_batch("DELETE FROM pages WHERE name NOT IN roots").unwrap();
    assert!(matches!(failure_of(&device, &store, &saved), Some(Error::LostTwice)));
    store.close().unwrap();
    device.receive(1_000..1_024);
    assert_eq!(device.start().log.fingerprint(), device.aged.fold(1_024).fingerprint());
}

#[tokio::test]
async fn a_running_client_outlives_damage_and_replaces_the_file() {
    let device = Device::new(1_300, 8);
    (_, _) = (device.receive(0..1_024), device.start());
    let (mut store, saved) = device.open();
    device.pages().execute_batch("DELETE FROM pages").unwrap();
    device.give(&mut store, 1_024..1_300);
    // The first try meets the damage.
    for _ in 0..2 {
        store.fold.catch_up(&store.state_writer).await.unwrap();
    }
    assert_eq!(device.covered(), 1_280);
    device.check(&saved, 1_024);
    store.close().unwrap();
    device.check(&device.start(), 1_300);
}

#[test]
fn an_early_entry_that_was_damaged_and_has_been_fetched_again_is_put_back_in_its_place() {
    const EVENTS: usize = 256 * FOLD_RUN;
    let device = Device::new(EVENTS, 8);
    device.receive(0..EVENTS);
    let state = Connection::open(device.folder.path().join("state.db")).unwrap();
    state.execute("UPDATE control SET event = x'00' WHERE serial = 101", []).unwrap();
    let damaged = device.receive(100..101).log;
    assert!(damaged.events().len() + damaged.waiting().count() < EVENTS - 1, "not all can wait");

    let whole = device.aged.fold(EVENTS);
    for _ in 0..2 {
        let log = device.start().log;
        assert_eq!((log.fingerprint(), log.held()), (whole.fingerprint(), whole.held()));
        assert_eq!(device.covered(), EVENTS);
    }
}

#[test]
fn an_event_that_is_discarded_leaves_the_pages_too() {
    let device = settled(1_024, 0, 8);
    let before = device.store([Write::Discard(device.aged.events[1_023].id())]);
    assert_eq!(device.start().log.held(), device.aged.fold(1_023).held());
    device.check(&before, 1_024);
}

#[test]
fn the_pages_end_before_an_event_of_ours_that_is_not_saved() {
    let device = Device::new(1_024, 8);
    let ours = &device.aged.events[700];
    let key = (5_u8, ours.id()).to_bytes();
    let unsaved = Write::Put { key: key.clone(), value: ours.to_bytes() };
    device.store(device.writes.concat().into_iter().chain([unsaved]));
    let saved = device.store([Write::Delete { key }]);
    assert_eq!(device.covered(), 640);
    device.check(&saved, 1_024);
    assert_eq!(saved.log.without(ours.id()).0.held(), device.aged.fold(700).held());
    device.start();
    assert_eq!(device.covered(), 1_024);
}

#[test]
fn an_older_copy_of_either_database_gives_what_the_state_holds() {
    for (file, events) in [("state.db", 700), ("fold.db", 1_500)] {
        let device = Device::new(1_500, 8);
        let path = device.folder.path().join(file);
        (_, _) = (device.receive(0..700), device.start());
        let copy = std::fs::read(&path).unwrap();
        (_, _, _) = (device.receive(700..1_100), device.receive(1_100..1_500), device.start());
        std::fs::write(&path, copy).unwrap();
        device.check(&device.start(), events);
    }
}

#[test]
fn a_fold_that_is_still_held_outlives_its_community() {
    let device = settled(1_024, 0, 8);
    let saved = device.start();
    let_go(device.folder.path());
    remove_community(device.folder.path()).unwrap();
    device.check(&saved, 1_024);
    assert!(!device.folder.path().exists());
}

#[test]
fn a_start_goes_on_if_the_pages_cannot_be_written() {
    let device = Device::new(1_024, 8);
    device.receive(0..1_024);
    std::fs::create_dir(device.folder.path().join("fold.db")).unwrap();
    device.check(&device.start(), 1_024);
    assert_eq!(device.covered(), 0);
}

#[test]
fn the_file_shows_no_table_event_member_or_key() {
    let device = settled(1_024, 0, 8);
    device.start();
    let bytes = std::fs::read(device.folder.path().join("fold.db")).unwrap();
    let (epoch, secret) = &device.aged.epochs[9];
    assert!(bytes.len() > 300_000);
    assert_eq!(number(&device.pages(), "PRAGMA page_size"), FOLD_PAGE_BYTES as usize);
    for plain in [&b"SQLite format"[..], b"CREATE TABLE"] {
        assert!(!bytes.windows(plain.len()).any(|window| window == plain));
    }
    for hidden in [epoch.0, secret.0.0, secret.text_key().0.0, device.aged.members[0].0] {
        assert!(!bytes.windows(16).any(|window| *window == hidden[..16]));
    }
}
