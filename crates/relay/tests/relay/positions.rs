//! What a position means after the relay has been restarted, restored from a backup, wiped or imported into.

use std::path::Path;
use std::time::Duration;

use folkmoot_feeds::{Form, Position, Range, Start};
use folkmoot_relay::{Config, Error, Limits, Relay};
use tempfile::TempDir;

use crate::Fixture;
use crate::client::{http, now, wait_until};
use crate::feed_client::{Draft, EVERYTHING, Got, at, ids, open, publish};

fn start(data: TempDir) -> Fixture {
    Fixture::open(data, Limits::UNTHROTTLED)
}

/// The position of a reader who has seen all that the relay holds.
fn present(fixture: &Fixture) -> Position {
    fixture.reader().open(open(1, Form::IDS, Start::Continue, at(0)))
}

/// Where a feed from `position` starts, and what it gives.
fn resume(fixture: &Fixture, position: Position) -> (u64, Vec<Got>) {
    let mut reader = fixture.reader();
    (reader.open(open(1, Form::IDS, Start::At(position), at(0))).offset, reader.read(1))
}

pub fn copy(from: &Path, to: &Path) {
    std::fs::create_dir_all(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap().is_dir() {
            true => copy(&entry.path(), &to.join(entry.file_name())),
            false => _ = std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

#[test]
fn a_restart_keeps_positions_and_skips_only_what_the_reader_lacks() {
    let fixture = Fixture::new();
    let sent = Draft::at(0).times(3);
    publish(&fixture.url(), &sent[..1]);
    let behind = present(&fixture);
    publish(&fixture.url(), &sent[1..2]);
    let has_all = present(&fixture);
    publish(
        &fixture.url(),
        &[Draft::at(1).sign(), Draft { ephemeral: true, ..Draft::at(0) }.sign()],
    );
    let last = present(&fixture);

    let fixture = start(fixture.stop());
    assert_ne!(present(&fixture).incarnation, last.incarnation);
    assert_eq!(present(&fixture).incarnation.store(), last.incarnation.store());
    assert_eq!(resume(&fixture, behind), (1, vec![Got::Skipped(4)]));
    let gap = Range::Offsets { from: 1, to: 4 };
    assert_eq!(fixture.reader().list(Form::IDS, gap, &at(0)), ids(&sent[1..2]));
    publish(&fixture.url(), &sent[2..]);
    assert_eq!(resume(&fixture, has_all), (2, ids(&sent[2..])));
    assert_eq!(resume(&fixture, last), (4, ids(&sent[2..])));
    let ahead = Position { offset: u64::MAX, ..present(&fixture) };
    assert_eq!(resume(&fixture, ahead), (5, vec![]));
}

#[test]
fn a_restored_backup_takes_readers_back_to_where_it_ends() {
    let fixture = Fixture::new();
    let kept = Draft::at(0).times(2);
    publish(&fixture.url(), &kept);
    let backup = tempfile::tempdir().unwrap();
    copy(fixture.data.path(), backup.path());
    publish(&fixture.url(), &Draft::at(0).times(3));
    let past_the_backup = present(&fixture);
    let of_a_later_run = present(&start(fixture.stop()));

    let fixture = start(backup);
    let new = Draft::at(0).times(4);
    publish(&fixture.url(), &new);
    // A copy of a running relay is like one that has crashed, so its last commit is offered again.
    let offered = [vec![Got::Skipped(3)], ids(&new)].concat();
    assert_eq!(resume(&fixture, past_the_backup), (2, offered));
    let list = |range| fixture.reader().list(Form::IDS, range, &at(0));
    assert_eq!(list(Range::Offsets { from: 2, to: 3 }), ids(&kept[1..]));
    assert_eq!(list(EVERYTHING), ids(kept.iter().chain(&new).rev()));
    assert!(
        matches!(resume(&fixture, of_a_later_run), (0, got) if matches!(got[0], Got::Skipped(2..)))
    );
}

#[test]
fn a_wiped_relay_starts_readers_from_the_beginning() {
    let fixture = Fixture::new();
    publish(&fixture.url(), &Draft::at(0).times(2));
    let position = present(&fixture);
    let (fixture, new) = (Fixture::new(), Draft::at(0).times(3));
    publish(&fixture.url(), &new);
    assert_eq!(resume(&fixture, position), (0, ids(&new)));
}

/// What the relay's NIP-11 document says of its store.
fn store(fixture: &Fixture) -> serde_json::Value {
    store_at(&fixture.url())
}

pub fn store_at(url: &str) -> serde_json::Value {
    document_at(url)["store"].take()
}

fn document_at(url: &str) -> serde_json::Value {
    let request = "GET / HTTP/1.1\r\nAccept: application/nostr+json\r\n\r\n";
    let response = http(url, request);
    let (_, body) = response.split_once("\r\n\r\n").unwrap();
    serde_json::from_str(body).unwrap()
}

#[test]
fn a_store_tells_when_it_did_not_serve_and_a_copy_does_not_inherit_that() {
    let outages = |fixture: &Fixture| {
        let told = document_at(&fixture.url())["outages"].take();
        serde_json::from_value::<Vec<(u64, u64)>>(told).unwrap_or_default()
    };
    let (fixture, started) = (Fixture::new(), now());
    assert_eq!(outages(&fixture), []);
    wait_until("a second has passed", || now() > started);
    let (data, stopped) = (fixture.stop(), now());
    wait_until("a second has passed", || now() > stopped);
    let sent = Draft::at(0).times(1);
    folkmoot_relay::import(data.path(), sent[0].to_json().unwrap().as_bytes()).unwrap();
    let fixture = start(start(data).stop());
    let [(from, until), _] = outages(&fixture)[..] else { panic!("{:?}", outages(&fixture)) };
    assert!(started < from && from <= stopped && stopped < until);

    let (data, copied) = (fixture.stop(), tempfile::tempdir().unwrap());
    copy(data.path(), copied.path());
    assert_eq!(outages(&start(copied)), []);
}

#[test]
fn a_store_keeps_the_date_at_which_it_began_empty() {
    let (before, fixture) = (now(), Fixture::new());
    let first = store(&fixture);
    let created_at = first["created_at"].as_u64().unwrap();
    assert!((before..=now()).contains(&created_at));
    let id = u32::from_be_bytes(present(&fixture).incarnation.store().0);
    assert_eq!(first["id"], format!("{id:08x}"));

    wait_until("a second has passed", || now() > created_at);
    assert_eq!(store(&start(fixture.stop())), first);
}

#[test]
fn a_restored_imported_mirrored_or_copied_relay_does_not_vouch() {
    let fixture = Fixture::new();
    let sent = Draft::at(0).times(1);
    publish(&fixture.url(), &sent);
    let [backups, restored, restored_again, imported, mirrored, copied] =
        [(); 6].map(|()| tempfile::tempdir().unwrap());
    let backup = backups.path().join("one");
    folkmoot_relay::backup(fixture.data.path(), &backup).unwrap();
    [&restored, &restored_again].iter().for_each(|to| copy(&backup, to.path()));
    folkmoot_relay::import(imported.path(), sent[0].to_json().unwrap().as_bytes()).unwrap();
    folkmoot_relay::mirror(mirrored.path(), &fixture.url(), &Limits::DEFAULT).unwrap();
    copy(fixture.data.path(), copied.path());

    let (mut names, made_at) = (vec![store(&fixture)["id"].take()], now());
    wait_until("a second has passed", || now() > made_at);
    for data in [restored, restored_again, imported, mirrored, copied] {
        let fixture = start(data);
        let first = store(&fixture);
        assert!(
            first["created_at"].as_u64() > Some(made_at) && first["restored"] == true,
            "{first}"
        );
        assert!(!names.contains(&first["id"]));
        names.push(first["id"].clone());
        assert_eq!(store(&start(fixture.stop())), first);
    }
}

#[test]
fn a_failed_mirror_serves_as_a_new_store() {
    let [source, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let allows_no_mirror = Relay::start(Config::new(source.path())).unwrap();
    folkmoot_relay::mirror(data.path(), &allows_no_mirror.url(), &Limits::DEFAULT).unwrap_err();
    let before = now();
    assert!(store(&start(data))["created_at"].as_u64() >= Some(before));
}

#[test]
fn a_store_that_has_served_keeps_its_name_when_events_are_added() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    publish(&other.url(), &Draft::at(0).times(1));
    let (before, data) = (store(&fixture), fixture.stop());
    folkmoot_relay::import(data.path(), Draft::at(0).sign().to_json().unwrap().as_bytes()).unwrap();
    folkmoot_relay::mirror(data.path(), &other.url(), &Limits::DEFAULT).unwrap();
    assert_eq!(store(&start(data)), before);
}

#[test]
fn an_interrupted_conversion_does_not_empty_the_folder() {
    let fixture = Fixture::new();
    let sent = Draft::at(0).times(3);
    publish(&fixture.url(), &sent);
    let (before, data, mut lines) = (store(&fixture), fixture.stop(), vec![]);
    folkmoot_relay::export(data.path(), &mut lines).unwrap();
    std::fs::create_dir(data.path().join("unlogged")).unwrap();
    std::fs::write(data.path().join("unlogged/0000000000000001.jsonl"), lines).unwrap();
    std::fs::write(data.path().join("discarding"), []).unwrap();

    assert!(matches!(folkmoot_relay::export(data.path(), vec![]), Err(Error::Joining(_))));
    let fixture = start(data);
    assert_eq!(fixture.reader().list(Form::IDS, EVERYTHING, &at(0)).len(), 3);
    assert_ne!(store(&fixture)["id"], before["id"]);
    assert_eq!(folkmoot_relay::export(fixture.data.path(), vec![]).unwrap(), 3);
}

#[test]
fn imported_envelopes_never_take_offsets_that_a_reader_has_passed() {
    let fixture = Fixture::new();
    let backup = tempfile::tempdir().unwrap();
    copy(fixture.data.path(), backup.path());
    publish(&fixture.url(), &Draft::at(0).times(2));
    let position = present(&fixture);

    let imported = Draft::at(0).times(3);
    let lines: Vec<_> = imported.iter().map(|envelope| envelope.to_json().unwrap()).collect();
    folkmoot_relay::import(backup.path(), lines.join("\n").as_bytes()).unwrap();
    let fixture = start(backup);
    assert_eq!(resume(&fixture, position), (0, vec![Got::Skipped(3)]));
    assert_eq!(fixture.reader().list(Form::IDS, EVERYTHING, &at(0)), ids(imported.iter().rev()));
}

#[test]
fn expired_envelopes_leave_the_lists_and_their_offsets_are_not_used_again() {
    let fixture = Fixture::new();
    publish(&fixture.url(), &Draft { created_at: now() - 7_200, ..Draft::at(0).under(1) }.times(2));
    let retention = Some(Duration::from_secs(3_600));
    let fixture = Fixture::open(fixture.stop(), Limits { retention, ..Limits::UNTHROTTLED });
    wait_until("they have expired", || fixture.metric("expired_events_total") == 2);
    let fixture = start(fixture.stop());
    for range in [EVERYTHING, Range::Dates { after: None }] {
        assert_eq!(fixture.reader().list(Form::IDS, range, &at(0)), []);
    }
    assert_eq!(present(&fixture).offset, 2);
}
