use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use folkmoot_feeds::{Address, Envelope, Key};
use secp256k1::{Keypair, SECP256K1};
use serde_json::Value;
use tempfile::TempDir;

use crate::tests::client::{Client, http, now};
use crate::{Config, Relay};

/// A relay that has saved one envelope, and stopped.
struct Machine {
    root: TempDir,
    address: SocketAddr,
    first: Value,
}

/// On a loopback address of its own, so that nothing else takes the port.
fn free_address() -> SocketAddr {
    let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
    TcpListener::bind((Ipv4Addr::new(127, a, b, c), 0)).unwrap().local_addr().unwrap()
}

fn store_of(relay: &Relay) -> Value {
    let answer = http(&relay.url(), "GET / HTTP/1.1\r\nAccept: application/nostr+json\r\n\r\n");
    serde_json::from_str::<Value>(answer.split_once("\r\n\r\n").unwrap().1).unwrap()["store"].take()
}

fn envelope() -> String {
    let keys = Keypair::from_seckey_slice(SECP256K1, &[1; 32]).unwrap();
    let (author, addresses) = (Key([0; _]), vec![Address(rand::random())]);
    let (ephemeral, write, bucket, signature) = (false, None, 0, None);
    let (created_at, content) = (now(), vec![5; 9]);
    let envelope =
        Envelope { ephemeral, author, created_at, addresses, write, bucket, content, signature };
    envelope.signed(&keys).to_json().unwrap()
}

fn save(relay: &Relay) {
    Client::connect(&relay.url()).publish(&envelope().parse().unwrap()).unwrap();
}

fn run(program: &str, option: &str, paths: [&Path; 2]) {
    // Dates that are closer count as those of one write.
    std::thread::sleep(Duration::from_millis(300));
    assert!(Command::new(program).arg(option).args(paths).status().unwrap().success());
}

impl Machine {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let mut machine = Self { root, address: free_address(), first: Value::Null };
        machine.first = machine.serve("data");
        machine
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn start(&self, name: &str) -> Relay {
        let (listen, notes) = (self.address, Some(self.path("notes")));
        Relay::start(Config { listen, notes, ..Config::new(self.path(name)) }).unwrap()
    }

    /// Gives the store that saved an envelope from this folder.
    fn serve(&self, name: &str) -> Value {
        let relay = self.start(name);
        save(&relay);
        store_of(&relay)
    }

    fn copy(&self, option: &str, from: &str, to: &str) {
        run("cp", option, [&self.path(from).join("."), &self.path(to)]);
    }

    /// Just after a start the engine can delete a file under `cp`.
    fn copy_while_running(&self, to: &str) {
        let is_copied = |_| {
            _ = fs::remove_dir_all(self.path(to));
            let paths = [self.path("data"), self.path(to)];
            Command::new("cp").arg("-a").args(paths).status().unwrap().success()
        };
        // As in `run`.
        std::thread::sleep(Duration::from_millis(300));
        assert!((0..10).any(is_copied));
    }

    /// As a snapshot of the data's disk does it, which leaves no trace in the folder.
    fn roll_back(&self, copy: &str) {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/roll-back");
        run("sh", script, [&self.path("data"), &self.path(copy)]);
    }

    #[track_caller]
    fn assert_rolled_back(&self, store: &Value) {
        assert_ne!(store["id"], self.first["id"]);
        assert!(store["backed_up_at"].as_u64() >= self.first["created_at"].as_u64(), "{store}");
    }
}

#[test]
fn a_folder_that_is_rolled_back_without_a_trace_takes_a_new_name_and_tells_since_when() {
    for (has_restarted, is_filled) in [(false, false), (false, true), (true, false)] {
        let machine = Machine::new();
        let mut relay = machine.start("data");
        machine.copy_while_running("copy");
        if has_restarted {
            relay.stop();
            relay = machine.start("data");
        }
        save(&relay);
        relay.stop();
        machine.roll_back("copy");
        if is_filled {
            let lines = (0..3).map(|_| envelope());
            lines.for_each(|it| _ = crate::import(&machine.path("data"), it.as_bytes()).unwrap());
        }
        let store = machine.serve("data");
        machine.assert_rolled_back(&store);
        assert_eq!(machine.serve("data"), store);
    }
}

#[test]
fn without_its_note_such_a_folder_passes_and_a_sound_one_keeps_its_name() {
    let machine = Machine::new();
    machine.copy("-a", "data", "copy");
    machine.serve("data");
    machine.roll_back("copy");
    fs::remove_dir_all(machine.path("notes")).unwrap();
    // A file in its place, so that no note can be read or written.
    fs::write(machine.path("notes"), []).unwrap();
    assert_eq!([machine.serve("data"), machine.serve("data")].each_ref(), [&machine.first; 2]);
}

#[test]
fn a_folder_in_whose_place_another_has_served_takes_a_new_name() {
    for other in ["empty", "copy", "backup"] {
        let machine = Machine::new();
        crate::backup(&machine.path("data"), &machine.path("backup")).unwrap();
        machine.copy("-a", "data", "copy");
        assert_ne!(machine.serve(other)["id"], machine.first["id"]);
        machine.assert_rolled_back(&machine.serve("data"));
    }
}

#[test]
fn one_that_has_saved_nothing_there_takes_no_name_away() {
    let machine = Machine::new();
    let idle = |name| store_of(&machine.start(name));
    let mistyped = idle("mistyped");
    assert_eq!([idle("data"), idle("data")].each_ref(), [&machine.first; 2]);
    assert_eq!(machine.serve("mistyped")["id"], mistyped["id"]);
    machine.assert_rolled_back(&machine.serve("data"));
}

#[test]
fn a_whole_folder_keeps_its_name_if_it_is_linked_or_the_operator_says_that_it_has_moved() {
    let machine = Machine::new();
    machine.copy("-al", "data", "links");
    assert_eq!(machine.serve("data"), machine.first);

    machine.copy("-r", "data", "other disk");
    assert!(crate::keep_name(&machine.path("other disk")).unwrap());
    assert_eq!(machine.serve("other disk"), machine.first);
}

/// As under an earlier release, or another account.
#[test]
fn a_note_blesses_no_old_state_of_a_folder_that_has_served_without_it() {
    for way in ["in place", "copied back", "moved back"] {
        let machine = Machine::new();
        let [data, copy] = ["data", "copy"].map(|name| machine.path(name));
        machine.copy("-a", "data", "copy");
        let served = if way == "moved back" { "copy" } else { "data" };
        let relay =
            Relay::start(Config { listen: machine.address, ..Config::new(machine.path(served)) })
                .unwrap();
        save(&relay);
        relay.stop();
        match way {
            "in place" => {
                fs::remove_dir_all(data.join("keyspaces")).unwrap();
                machine.copy("-a", "copy", "data");
            }
            "copied back" => {
                fs::remove_dir_all(&data).unwrap();
                run("mv", "-T", [&copy, &data]);
            }
            _ => {
                run("mv", "-T", [&data, &machine.path("aside")]);
                run("mv", "-T", [&machine.path("aside"), &data]);
            }
        }
        assert_ne!(machine.serve("data")["id"], machine.first["id"], "{way}");
    }
}

#[test]
fn notes_that_are_put_back_with_the_folder_prove_nothing() {
    for option in ["-a", "-r"] {
        let machine = Machine::new();
        machine.copy(option, "data", "old data");
        machine.copy(option, "notes", "old notes");
        machine.serve("data");
        fs::remove_dir_all(machine.path("data")).unwrap();
        machine.copy(option, "old data", "data");
        machine.copy(option, "old notes", "notes");
        assert_ne!(machine.serve("data")["id"], machine.first["id"]);
    }
}

#[test]
fn nor_do_notes_inside_the_folder() {
    let machine = Machine::new();
    let serve = || {
        let (listen, notes) = (machine.address, Some(machine.path("data/.local/state")));
        let config = Config { listen, notes, ..Config::new(machine.path("data")) };
        let relay = Relay::start(config).unwrap();
        save(&relay);
        store_of(&relay)
    };
    assert_eq!(serve(), machine.first);
    run("mv", "-T", [&machine.path("data"), &machine.path("aside")]);
    serve();
    run("mv", "-T", [&machine.path("data"), &machine.path("other")]);
    run("mv", "-T", [&machine.path("aside"), &machine.path("data")]);
    assert_ne!(serve()["id"], machine.first["id"]);
}

#[test]
fn deleting_the_manifest_gives_a_new_name_in_spite_of_the_note() {
    let machine = Machine::new();
    fs::remove_file(machine.path("data/manifest")).unwrap();
    let store = machine.serve("data");
    assert!(store["id"] != machine.first["id"] && store["served_until"].is_null(), "{store}");
}

#[test]
fn a_copy_that_serves_elsewhere_tells_its_past_and_leaves_the_original_its_name() {
    let mut machine = Machine::new();
    machine.copy("-a", "data", "copy");
    let home = std::mem::replace(&mut machine.address, free_address());
    let store = machine.serve("copy");
    assert!(store["id"] != machine.first["id"] && store["backed_up_at"].is_null(), "{store}");
    assert_eq!(store["first_created_at"], machine.first["created_at"]);
    assert!(store["served_until"].as_u64() >= machine.first["created_at"].as_u64());

    // Nor does it matter who had a port before.
    assert_eq!(machine.serve("data"), machine.first);
    machine.address = home;
    assert_eq!(machine.serve("data"), machine.first);
}

/// As on two machines that share a home.
#[test]
fn stores_that_serve_at_one_address_at_the_same_time_do_not_rename_each_other() {
    let machine = Machine::new();
    let relay = machine.start("data");
    let incarnation = folkmoot_feeds::Incarnation([9; _]);
    let reached = folkmoot_feeds::Position { incarnation, offset: 0 };
    let start_other = || super::Note::begin(&machine.path("notes"), machine.address, reached, 0);
    start_other().unwrap();
    relay.stop();
    start_other().unwrap();
    assert_eq!(machine.serve("data"), machine.first);
}
