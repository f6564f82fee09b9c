//! A folder under damage. Its store has every acknowledged event, or refuses, or has lost its name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use folkmoot_feeds::{Address, Envelope, Incarnation, Key};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use secp256k1::{Keypair, SECP256K1};
use tempfile::TempDir;

use super::manifest::ORIGIN;
use super::*;
use crate::event::{Verified, unix_now};
use crate::tests::client::{sign, wait_until};

const BIRTH: Birth = Birth { created_at: 1, is_restored: false };

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn files_in(folder: &Path) -> Files {
    let within = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => Files::from([(path.clone(), fs::read(path).unwrap())]),
    };
    disk::entries(folder).unwrap().into_iter().flat_map(within).collect()
}

fn envelope(created_at: u64, content: Vec<u8>) -> Verified {
    let keys = Keypair::from_seckey_slice(SECP256K1, &[1; 32]).unwrap();
    let (author, addresses) = (Key([0; _]), vec![Address([7; _])]);
    let (ephemeral, write, bucket, signature) = (false, None, 0, None);
    let envelope =
        Envelope { ephemeral, author, created_at, addresses, write, bucket, content, signature };
    Verified::parse(&envelope.signed(&keys).to_json().unwrap(), usize::MAX).unwrap()
}

fn note(created_at: u64) -> Verified {
    let keys = nostr::Keys::parse(&"01".repeat(32)).unwrap();
    Verified::parse(&sign(&keys, 1, created_at, &[["t", "tide"]], "").to_string(), usize::MAX)
        .unwrap()
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Whole,
    Refuses,
    Unnamed,
}

struct Folder {
    root: TempDir,
    data: PathBuf,
    name: Option<Incarnation>,
    saved: Vec<Verified>,
}

impl Folder {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let data = root.path().join("data");
        let mut folder = Self { root, data, name: None, saved: vec![] };
        folder.serve(|_, _| {});
        // So that the very same file can be put back.
        let link = folder.root.path().join(MANIFEST);
        fs::hard_link(folder.data.join(MANIFEST), &link).unwrap();
        // A write is the last thing that happens to a manifest that no tool has touched.
        fs::write(&link, fs::read(&link).unwrap()).unwrap();
        folder
    }

    fn serve(&mut self, work: impl FnOnce(&mut Self, &Tables)) {
        let store = Store::open(&self.data).unwrap();
        let tables = store.tables().unwrap();
        self.name = Some(tables.begin_serving(BIRTH).unwrap().present().incarnation);
        work(self, &tables);
    }

    fn save(&mut self, tables: &Tables, commits: usize) {
        for _ in 0..commits {
            let date = self.saved.len() as u64;
            self.saved.extend(commit(tables, [envelope(date, vec![5; 900]), note(date)]));
        }
    }

    /// It has flushed tables, a journal that the engine has deleted, and three that it needs.
    fn aged() -> Self {
        let mut folder = Self::new();
        folder.serve(|folder, tables| {
            folder.save(tables, 12);
            tables.end_incarnation(tables.next_offset().unwrap()).unwrap();
        });
        fs::write(folder.data.join("1.jnl"), []).unwrap();
        folder.serve(|folder, tables| {
            wait_until("all is flushed", || !folder.data.join("0.jnl").exists());
            folder.save(tables, 6);
            tables.marks.rotate_memtable_and_wait().unwrap();
            folder.save(tables, 3);
        });
        for number in [1, 2] {
            let journal = journal::journals(&folder.data).unwrap().pop().unwrap();
            let mut bytes = fs::read(&journal.path).unwrap();
            let later = bytes.split_off(journal.commits[3].start as usize);
            fs::write(folder.data.join(format!("{}.jnl", number + 1)), later).unwrap();
            fs::write(journal.path, bytes).unwrap();
        }
        // This deletes what the engine has done with.
        Store::open_existing(&folder.data).unwrap();
        folder
    }

    fn put_back(&self, files: &Files) {
        for path in disk::entries(&self.data).unwrap().iter().filter(|path| !path.ends_with(ORIGIN))
        {
            fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)).unwrap();
        }
        for (path, bytes) in files.iter().filter(|(path, _)| !path.ends_with(ORIGIN)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            if path.ends_with(MANIFEST) {
                fs::hard_link(self.root.path().join(MANIFEST), path).unwrap();
            }
            fs::write(path, bytes).unwrap();
        }
    }

    fn salvaged(&self) -> BTreeSet<Position> {
        let mut found = BTreeSet::new();
        let note = |event: Verified| {
            found.insert(event.position);
            Ok(())
        };
        salvage(&self.data, note).unwrap();
        found
    }

    fn fate(&self, files: &Files, case: &str) -> Fate {
        self.put_back(files);
        let readable = self.salvaged();
        let store = match Store::open(&self.data) {
            Ok(store) => store,
            Err(error) => {
                assert!(matches!(error, Error::DamagedStore { .. }), "{case}: {error}");
                assert!(self.salvaged() == readable, "{case}: harmed");
                return Fate::Refuses;
            }
        };
        let tables = store.tables().unwrap();
        let judge = || {
            if tables.name()? != self.name {
                return tables
                    .name()
                    .map(|name| assert_eq!(name, None, "{case}"))
                    .map(|()| Fate::Unnamed);
            }
            let listed = tables.positions(all_positions()).collect::<Result<BTreeSet<_>, _>>()?;
            for event in &self.saved {
                let only_it = event.position..=event.position;
                let by_id = Term::short_id(crate::event::short(&event.position.id));
                let is_indexed = tables.postings(by_id, only_it).next().transpose()?.is_some();
                let is_held =
                    tables.json(&event.position)?.is_some_and(|json| *json == *event.json);
                assert!(is_held && is_indexed && listed.contains(&event.position), "{case}: lost");
            }
            Ok(Fate::Whole)
        };
        judge().unwrap_or_else(|error| {
            assert!(error.is_damage(), "{case}: {error} raises no alarm");
            Fate::Refuses
        })
    }
}

fn commit<const N: usize>(tables: &Tables, events: [Verified; N]) -> [Verified; N] {
    let mut txn = Txn::new(tables);
    events.iter().for_each(|event| _ = txn.add(event).unwrap().unwrap());
    txn.commit().unwrap();
    events
}

/// `SEED` in the environment plays other places.
#[test]
fn whichever_file_is_flipped_cut_or_deleted_nothing_is_lost_in_silence() {
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let (folder, mut rng) = (Folder::aged(), StdRng::seed_from_u64(seed));
    let sound = files_in(&folder.data);
    assert_eq!(folder.fate(&sound, "no damage"), Fate::Whole);
    let mut fates = BTreeSet::new();
    for (path, bytes) in &sound {
        let mut cases = vec![("deleted".to_owned(), None)];
        for round in (0..6).filter(|_| !bytes.is_empty()) {
            let (mut bytes, at) = (bytes.clone(), rng.random_range(0..bytes.len()));
            match round {
                0 | 1 => bytes.truncate(at * round),
                _ => bytes[at] ^= 1 << rng.random_range(0..8),
            }
            cases.push((format!("round {round} at {at}"), Some(bytes)));
        }
        for (how, bytes) in cases {
            let mut files = sound.clone();
            files.remove(path);
            files.extend(bytes.map(|bytes| (path.clone(), bytes)));
            fates.insert(folder.fate(&files, &format!("{}, {how}", path.display())));
        }
    }
    assert_eq!(fates.len(), 3);
}

#[test]
fn an_older_journal_that_is_cut_between_two_commits_is_refused() {
    let folder = Folder::aged();
    let sound = files_in(&folder.data);
    for journal in journal::journals(&folder.data).unwrap() {
        for commit in &journal.commits {
            let mut files = sound.clone();
            files.get_mut(&journal.path).unwrap().truncate(commit.start as usize);
            assert_eq!(folder.fate(&files, "cut"), Fate::Refuses);
        }
    }
}

#[test]
fn a_running_store_notices_damage_to_any_commit_of_its_journal_and_nothing_else() {
    let mut folder = Folder::aged();
    let store = Store::open(&folder.data).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| folder.save(&store.tables().unwrap(), 50));
        while !writer.is_finished() {
            store.check_journal().unwrap();
        }
    });
    let newest = journal::journals(&folder.data).unwrap().pop().unwrap();
    let file = File::options().read(true).write(true).open(&newest.path).unwrap();
    let flip = |at: u64| {
        let mut byte = [0];
        file.read_exact_at(&mut byte, at).and_then(|()| file.write_all_at(&[byte[0] ^ 1], at))
    };
    for commit in &newest.commits {
        flip(commit.start + 40).unwrap();
        assert!(store.check_journal().unwrap_err().is_damage(), "at {}", commit.start);
        flip(commit.start + 40).unwrap();
    }
    store.check_journal().unwrap();
    fs::remove_file(&newest.path).unwrap();
    assert!(store.check_journal().unwrap_err().is_damage());
}

#[test]
fn a_flipped_commit_number_overwrites_nothing() {
    let folder = Folder::aged();
    let sound = files_in(&folder.data);
    for journal in journal::journals(&folder.data).unwrap() {
        for (commit, byte) in journal.commits.iter().zip([6, 7, 9, 12]) {
            let mut files = sound.clone();
            files.get_mut(&journal.path).unwrap()[commit.start as usize + byte] ^= 0x80;
            assert_eq!(folder.fate(&files, "flipped"), Fate::Refuses);
        }
    }
}

#[test]
fn an_envelope_that_imitates_a_commit_does_not_stop_a_start_after_a_kill() {
    let mut folder = Folder::new();
    let (journal, manifest) = (folder.data.join("0.jnl"), folder.data.join(MANIFEST));
    let mut before = Files::new();
    folder.serve(|folder, tables| {
        folder.save(tables, 1);
        before = files_in(&folder.data);
        commit(tables, [envelope(9, before[&journal].clone())]);
    });
    let whole = fs::read(&journal).unwrap();
    for length in (before[&journal].len()..whole.len()).step_by(401) {
        let mut files = before.clone();
        files.insert(journal.clone(), whole[..length].into());
        assert_eq!(folder.fate(&files, "torn"), Fate::Whole);
        // Nor in the folder of an earlier release, which has only the journal to go by.
        files.remove(&manifest);
        assert_eq!(folder.fate(&files, "torn"), Fate::Unnamed);
    }
}

#[test]
fn a_table_whose_last_entries_were_removed_and_compacted_away_lacks_nothing() {
    let mut folder = Folder::new();
    folder.serve(|_, tables| {
        let mut txn = Txn::new(tables);
        for event in commit(tables, [envelope(1, vec![]), note(1)]) {
            txn.remove(Event::from_stored(&event.json).unwrap()).unwrap();
        }
        txn.commit().unwrap();
    });
    fs::write(folder.data.join("1.jnl"), []).unwrap();
    folder.serve(|folder, tables| {
        wait_until("all is flushed", || !folder.data.join("0.jnl").exists());
        tables.all().iter().for_each(|table| table.tree.major_compact(1 << 20, u64::MAX).unwrap());
    });
    assert_eq!(folder.fate(&files_in(&folder.data), "compacted"), Fate::Whole);
}

/// A file that root made would lock the relay out.
#[test]
fn a_backup_makes_no_file_in_the_relays_folder() {
    let folder = Folder::aged();
    let before = files_in(&folder.data);
    let backed_up = crate::backup(&folder.data, &folder.root.path().join("backup")).unwrap();
    assert_eq!(backed_up.stored, folder.saved.len() as u64);
    assert!(files_in(&folder.data) == before);
}

#[test]
fn a_missing_marker_fails_a_backup_and_an_export_which_still_gives_every_event() {
    let folder = Folder::aged();
    fs::remove_file(folder.data.join("keyspaces/2/current")).unwrap();
    let (before, mut lines) = (files_in(&folder.data), vec![]);
    let to = folder.root.path().join("new");
    assert!(matches!(crate::backup(&folder.data, &to), Err(Error::DamagedStore { .. })));
    assert!(matches!(crate::export(&folder.data, &mut lines), Err(Error::PartialExport(_))));
    assert!(files_in(&folder.data) == before && !to.exists());
    assert_eq!(crate::import(&to, &lines[..]).unwrap().stored, folder.saved.len() as u64);
}

#[test]
fn a_damaged_table_does_not_look_healthy_and_an_export_goes_on_past_the_damage() {
    use crate::tests::client::{Client, http};

    let folder = Folder::aged();
    let (table, mut bytes) = files_in(&folder.data.join("keyspaces/2/tables")).pop_first().unwrap();
    bytes[100] ^= 1;
    fs::write(table, bytes).unwrap();
    let relay = crate::Relay::start(crate::Config::new(&folder.data)).unwrap();
    let mut client = Client::connect(&relay.url());
    let first = crate::event::to_hex(&folder.saved[0].position.id);
    client.send(serde_json::json!(["REQ", "first", { "ids": [first] }]));
    assert_eq!(client.receive()[0], "CLOSED");
    for path in ["/health", "/relay/health"] {
        let health = http(&relay.url(), &format!("GET {path} HTTP/1.1\r\n\r\n"));
        assert!(health.starts_with("HTTP/1.1 503") && health.contains("damaged"), "{health}");
    }
    relay.stop();
    let mut lines = vec![];
    assert!(matches!(crate::export(&folder.data, &mut lines), Err(Error::PartialExport(_))));
    let imported = crate::import(&folder.root.path().join("new"), &lines[..]).unwrap();
    assert!((1..=5).contains(&(folder.saved.len() as u64 - imported.stored)), "{imported}");
}

#[test]
fn a_copy_that_is_restored_in_place_does_not_keep_its_name() {
    let mut folder = Folder::new();
    let copy = files_in(&folder.data);
    folder.serve(|folder, tables| folder.save(tables, 1));
    copy.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert_eq!(Store::open(&folder.data).unwrap().tables().unwrap().name().unwrap(), None);
}

/// As `rsync --archive --inplace` does it.
#[test]
fn a_copy_of_which_only_the_changed_files_are_put_back_does_not_keep_its_name() {
    let mut folder = Folder::new();
    let copy = files_in(&folder.data);
    folder.serve(|folder, tables| folder.save(tables, 1));
    for (path, bytes) in
        copy.iter().filter(|(path, bytes)| fs::read(path).ok().as_ref() != Some(bytes))
    {
        fs::write(path, bytes).unwrap();
        File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    assert_eq!(Store::open(&folder.data).unwrap().tables().unwrap().name().unwrap(), None);
}

#[test]
fn a_copy_from_before_the_upgrade_does_not_keep_its_name_and_the_original_does() {
    let name = Incarnation([7; _]);
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    for (format, (is_a_copy, is_read_first)) in
        [1, 2].into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let data = of_an_earlier_format(format, name);
        if is_a_copy {
            // A copy keeps its old dates, and rsync puts back only the files that have changed.
            let journal = File::options().write(true).open(data.path().join("0.jnl")).unwrap();
            journal.set_len(journal.metadata().unwrap().len() + 100).unwrap();
            let written = journal.metadata().unwrap().modified().unwrap();
            std::thread::sleep(Duration::from_millis(200));
            journal.set_modified(written).unwrap();
        }
        if is_read_first {
            Store::open_existing(data.path()).unwrap();
        }
        let store = Store::open(data.path()).unwrap();
        assert_eq!(store.tables().unwrap().name().unwrap(), (!is_a_copy).then_some(name));
    }
}

fn of_an_earlier_format(format: u8, name: Incarnation) -> TempDir {
    let data = tempfile::tempdir().unwrap();
    let old = Database::builder(data.path()).open().unwrap();
    let [marks, ..] =
        TABLES.map(|name| old.keyspace(name, KeyspaceCreateOptions::default).unwrap());
    let starts = vec![folkmoot_feeds::Position { incarnation: name, offset: 0 }];
    for (key, value) in [("v", vec![format]), ("b", encoded(&unix_now())), ("i", encoded(&starts))]
    {
        marks.insert(key, value).unwrap();
    }
    drop((marks, old));
    data
}

/// As `cp -r` makes it. An earlier release that opens any other copy leaves the same dates.
#[test]
fn nor_does_such_a_copy_that_lost_its_dates() {
    assert_eq!(name_of_an_earlier_store_with_copies_of(&[VERSION_FILE, "0.jnl"]), None);
}

#[test]
fn nor_does_one_of_which_only_the_journal_was_put_back() {
    let name = name_of_an_earlier_store_with_copies_of(&["0.jnl"]);
    known_bug::known_bug("copy-restored-in-place-keeps-its-name", name.is_none());
}

fn name_of_an_earlier_store_with_copies_of(files: &[&str]) -> Option<Incarnation> {
    let data = of_an_earlier_format(2, Incarnation([7; _]));
    // A store is dated to the second.
    std::thread::sleep(Duration::from_millis(1_100));
    for path in files.iter().map(|name| data.path().join(name)) {
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).and_then(|()| fs::write(&path, bytes)).unwrap();
    }
    name_in(data.path())
}

fn name_in(data: &Path) -> Option<Incarnation> {
    Store::open(data).unwrap().tables().unwrap().name().unwrap()
}

/// Dates that are closer count as those of one write.
fn let_time_pass() {
    std::thread::sleep(Duration::from_millis(200));
}

#[test]
fn a_folder_that_was_moved_aside_loses_its_name_once_and_one_with_a_new_mode_keeps_it() {
    let mut folder = Folder::new();
    let_time_pass();
    fs::set_permissions(&folder.data, folder.data.metadata().unwrap().permissions()).unwrap();
    assert_eq!(name_in(&folder.data), folder.name);
    let aside = folder.data.with_extension("old");
    fs::rename(&folder.data, &aside).unwrap();
    let_time_pass();
    fs::rename(&aside, &folder.data).unwrap();
    Store::open_existing(&folder.data).unwrap();
    assert_eq!([name_in(&folder.data), name_in(&folder.data)], [None; 2]);
    folder.serve(|_, _| {});
    assert_eq!(name_in(&folder.data), folder.name);
}

fn copy(options: &str, from: &Path, to: &Path) {
    let_time_pass();
    let mut cp = std::process::Command::new("cp");
    assert!(cp.arg(options).arg(from.join(".")).arg(to).status().unwrap().success());
}

#[test]
fn a_copy_by_hard_links_leaves_the_original_its_name() {
    let mut folder = Folder::new();
    copy("-al", &folder.data, &folder.data.with_extension("stopped"));
    assert_eq!(name_in(&folder.data), folder.name);
    folder.serve(|folder, tables| {
        copy("-al", &folder.data, &folder.data.with_extension("running"));
        tables.sync_manifest().unwrap();
    });
    // As after a kill.
    disk::remove(&folder.data, "stopped").unwrap();
    assert_eq!(name_in(&folder.data), folder.name);

    disk::remove(&folder.data, "stopped").unwrap();
    copy("-al", &folder.data, &folder.data.with_extension("killed"));
    known_bug::known_bug("hard-link-renames-the-store", name_in(&folder.data) == folder.name);
}

#[test]
fn a_stopped_store_whose_files_were_moved_aside_loses_its_name() {
    let (folder, aside) = (Folder::new(), tempfile::tempdir().unwrap());
    for (from, to) in [(&*folder.data, aside.path()), (aside.path(), &folder.data)] {
        let_time_pass();
        for path in disk::entries(from).unwrap() {
            fs::rename(&path, to.join(path.file_name().unwrap())).unwrap();
        }
    }
    assert_eq!(name_in(&folder.data), None);
}

#[test]
fn a_new_mode_and_a_new_neighbour_are_no_move() {
    let folder = Folder::new();
    let_time_pass();
    fs::set_permissions(&folder.data, folder.data.metadata().unwrap().permissions()).unwrap();
    fs::write(folder.data.with_extension("log"), []).unwrap();
    known_bug::known_bug("healthy-store-is-renamed", name_in(&folder.data) == folder.name);
}

#[test]
fn links_do_not_hide_a_restore() {
    let mut folder = Folder::new();
    let [backup, before, after] = ["backup", "1", "2"].map(|it| folder.data.with_extension(it));
    copy("-a", &folder.data, &backup);
    copy("-al", &folder.data, &before);
    folder.serve(|folder, tables| folder.save(tables, 1));
    copy("-a", &backup, &folder.data);
    copy("-al", &folder.data, &after);
    assert_eq!(name_in(&folder.data), None);
}

#[path = "../../../lab/tests/hostile/known_bug.rs"]
mod known_bug;
