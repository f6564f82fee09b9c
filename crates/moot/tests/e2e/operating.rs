//! What an operator relies on: listing communities, retention, and backups.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::Command;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{SystemTime, UNIX_EPOCH};

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::wire::{Envelope, KIND, Tag};
use serde_json::Value;

use crate::harness::{Kind, MOOT, Member, Relay, World, together, until};

const COMMON_FULL: &str = "no more room for communities that its operator has not listed";

fn get(relay: &Relay, path: &str) -> String {
    let (mut stream, mut page) = (TcpStream::connect(relay.address()).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

/// The sum over the lines whose name and labels contain `name`.
fn metric(relay: &Relay, name: &str) -> u64 {
    let page = get(relay, "/metrics");
    let lines = page.lines().filter(|line| line.starts_with("moot_relay_") && line.contains(name));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

/// A connection from a loopback address of its own.
struct Stranger(tungstenite::WebSocket<TcpStream>);

impl Stranger {
    fn at(relay: &Relay) -> Self {
        static HOST: AtomicU8 = AtomicU8::new(0);
        let from = SocketAddr::from((
            Ipv4Addr::new(127, 0, rand::random_range(1..255), HOST.fetch_add(1, Relaxed)),
            0,
        ));
        let socket =
            socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&from.into()).unwrap();
        socket.connect(&relay.address().into()).unwrap();
        socket.set_tcp_nodelay(true).unwrap();
        Self(tungstenite::client(relay.url(), socket.into()).unwrap().0)
    }

    /// Gives the event, or the reason for its refusal.
    fn publish(&mut self, write_key: Option<&SecretKey>, bytes: usize) -> Result<String, String> {
        let signer = SecretKey::random(&mut rand::rng());
        let envelope =
            Envelope::under(write_key, &signer, KIND, now(), &[Tag([7; 16])], &vec![0; bytes]);
        self.0.send((*envelope.frame).into()).unwrap();
        let reply: Value =
            serde_json::from_str(&self.0.read().unwrap().into_text().unwrap()).unwrap();
        if reply[2] == true { Ok(envelope.json().into()) } else { Err(reply[3].to_string()) }
    }
}

/// Publishes from one new address after another until one gets nothing in, and gives what that one is told.
fn fill(relay: &Relay, write_key: Option<&SecretKey>) -> String {
    loop {
        let mut stranger = Stranger::at(relay);
        if let Err(refusal) = stranger.publish(write_key, 1) {
            return refusal;
        }
        for bytes in [40_000, 2_000, 1] {
            while stranger.publish(write_key, bytes).is_ok() {}
        }
    }
}

const SMALL: &str = "--common-share=100KB";

fn carrying(staff: &Member, share: &str) -> String {
    format!("--carry={}={share}", staff.ok(["relays", "key"]).trim())
}

#[test]
fn a_listed_community_goes_on_though_strangers_and_a_banned_raider_have_filled_all_they_can() {
    let mut world = World::on(Kind::Ours, 3);
    let carry = carrying(&world.owner, "4MB");
    world.relays.iter_mut().for_each(|relay| relay.restart_with(&[&carry, SMALL]));
    together(&world.relays, |relay| assert!(fill(relay, None).contains(COMMON_FULL)));

    // Joining, appointing and private chat all work with nothing but the community's share.
    let [ana, meg, xan] = world.admit(["ana", "meg", "xan"]);
    let olive = &world.owner;
    olive.ok(["grant", "meg", "moderator"]);
    olive.ok(["channel", "create", "den", "--private"]);
    olive.ok(["channel", "add", "den", "ana"]);
    ana.ok(["send", "den", "in private"]);
    ana.say("before the raid");

    let stolen = world.write_key_of(&xan);
    together(&world.relays, |relay| {
        assert!(fill(relay, Some(&stolen)).contains("share of this relay is full"))
    });
    assert!(get(&world.relays[0], "/health").starts_with("HTTP/1.1 503"));
    assert_eq!(metric(&world.relays[0], "refusing_events"), 1);

    // The owner is away from here on, so the new key is named by the moderator alone.
    assert_eq!(meg.json(["ban", "xan"])["locked_out"], true);
    ana.say("after the ban");
    together(&world.relays, |relay| {
        let is_unlisted = |refusal: String| refusal.contains(COMMON_FULL);
        until("the old key has lapsed", || {
            Stranger::at(relay).publish(Some(&stolen), 1).is_err_and(is_unlisted)
        });
    });
    world.relays.iter_mut().for_each(|relay| relay.restart_with(&[&carry, SMALL]));
    ana.say("after a restart");
    assert_eq!(meg.read(), ["before the raid", "after the ban", "after a restart"]);
    assert_eq!(olive.list(["read", "den"], "text"), ["in private"]);
}

#[test]
fn a_new_relay_that_strangers_have_filled_passes_the_check_and_takes_the_history_of_every_epoch() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana, _]) = (&world.owner, world.admit(["ana", "xan"]));
    ana.say("under the first key");
    olive.ok(["ban", "xan"]);
    ana.say("under the second");
    let mut new = world.spare_relay("new");
    new.restart_with(&[&carrying(olive, "10MB"), SMALL]);
    assert!(fill(&new, None).contains(COMMON_FULL));
    olive.ok(["relays", "set", new.url()]);

    let phone = ana.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.read(), ["under the first key", "under the second"]);
}

#[test]
fn a_steward_whom_the_operator_names_refills_a_wiped_relay_while_the_owner_is_away() {
    let mut world = World::on(Kind::Ours, 3);
    let [ana, meg] = world.admit(["ana", "meg"]);
    world.owner.ok(["grant", "meg", "moderator"]);
    ana.say("early");
    let chat = Vec::from_iter(
        world.relays[1].events().into_iter().filter(|event| event.contains(r#"["w","#)),
    );
    meg.ok(["rotate"]);
    world.relays[0].restart_with(&[&carrying(&meg, "10MB"), SMALL]);
    world.relays[0].restore(&[]);
    assert!(fill(&world.relays[0], None).contains(COMMON_FULL));

    let _steward = meg.steward();
    let is_back = |event: &String| world.relays[0].events().contains(event);
    until("the chat is back", || chat.iter().any(is_back));
    assert_eq!(metric(&world.relays[0], "listed_members"), 1);
}

#[test]
fn so_does_one_whom_the_operator_does_not_name_with_the_files() {
    let mut world = World::on(Kind::Ours, 3);
    let carry = carrying(&world.owner, "10MB");
    world.relays.iter_mut().for_each(|relay| relay.restart_with(&[&carry, SMALL]));
    let [meg] = world.admit(["meg"]);
    world.owner.ok(["grant", "meg", "moderator"]);
    let file = meg.home.with_extension("txt");
    std::fs::write(&file, "the tides").unwrap();
    meg.ok(["send", "general", "a table", "--file", file.to_str().unwrap()]);
    let holder = world.relays.iter().position(|relay| relay.files() > 0).unwrap();
    let stored = world.relays[holder].events().into_iter();
    let mut stored = stored.filter_map(|json| folkmoot_feeds::Envelope::from_json(&json).ok());
    assert!(stored.all(|(_, it)| folkmoot_feeds::Pass::appointed_by(&it).is_none()), "it is bare");
    world.relays[holder].restore(&[]);

    let steward = meg.steward();
    until("the relay knows the community", || metric(&world.relays[holder], "listed_members") == 1);
    until("the file is back", || world.relays[holder].files() > 0);

    // Now no other relay takes passes.
    drop(steward);
    for relay in &mut world.relays[1..] {
        relay.restart_with(&[]);
    }
    world.relays[0].restore(&[]);
    meg.start(["send", "general", "after another wipe"]).wait();
    let is_listed = metric(&world.relays[0], "listed_members") == 1;
    known_bug::known_bug("wiped-relay-waits-for-its-owner", is_listed);
}

/// 8.64 seconds.
const BRIEFLY: &str = "--retention-days=0.0001";

fn has_chat(relay: &Relay) -> bool {
    relay.events().iter().any(|event| event.contains(r#"["w","#))
}

#[test]
fn retention_takes_the_chat_and_leaves_the_roles_and_keys_and_a_reader_is_told() {
    let mut world = World::on(Kind::Ours, 3);
    let [ana, _] = world.admit(["ana", "xan"]);
    world.owner.ok(["grant", "ana", "moderator"]);
    world.owner.ok(["ban", "xan"]);
    ana.say("soon gone");
    let before = world.owner.status();
    world.relays.iter_mut().for_each(|relay| relay.restart_with(&[BRIEFLY]));
    until("the chat has expired", || !world.relays.iter().any(has_chat));

    // Nobody else is online, so all that it learns is from the relays.
    let phone = ana.second_device("phone");
    phone.ok(["recover", before["address"].as_str().unwrap()]);
    assert_eq!(phone.status()["fingerprint"], before["fingerprint"]);
    let read = phone.start(["--json", "read", "general"]).exits(0);
    assert_eq!(read.output().trim(), "[]");
    assert!(
        read.errors().contains("Most relays keep no messages from before"),
        "{}",
        read.errors()
    );
    assert!(phone.ok(["status"]).contains("keeps chat for under a day"));
    phone.say("the key is still there");

    // Another relay that keeps as little is good enough.
    let mut new = world.spare_relay("new");
    new.restart_with(&[BRIEFLY]);
    world.owner.ok(["relays", "add", new.url()]);
}

#[test]
fn a_steward_offers_a_relay_nothing_that_it_has_expired_and_one_such_relay_alarms_no_reader() {
    let mut world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    let texts = Vec::from_iter((0..5).map(|number| format!("post {number}")));
    texts.iter().for_each(|text| _ = ana.say(text));
    world.relays[0].restart_with(&[BRIEFLY]);
    until("the chat has expired", || !has_chat(&world.relays[0]));

    // A steward audits a relay that has restarted, and then leaves marks on it for the log and for the chat.
    let _steward = world.owner.steward();
    until("it has been compared", || metric(&world.relays[0], "accepted_events") >= 2);
    assert_eq!(metric(&world.relays[0], "refused_events"), 0);
    let phone = ana.second_device("phone");
    phone.ok(["recover", &ana.field(["address"], "address")]);
    let read = phone.start(["read", "general"]).exits(0);
    assert!(
        texts.iter().all(|text| read.output().contains(text)) && !read.errors().contains("keep no")
    );
}

#[test]
fn a_backup_of_a_busy_relay_has_all_that_it_had_acknowledged_and_a_community_runs_on_it() {
    let mut world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    world.relays[0].restart_with(&[&carrying(&world.owner, "1GB"), SMALL]);
    world.owner.say("backed up");
    let (relay, write_key) = (&world.relays[0], world.write_key_of(&ana));
    let mut writer = Stranger::at(relay);
    let early = Vec::from_iter((0..30).map(|_| writer.publish(Some(&write_key), 40_000).unwrap()));
    until("the listing is saved", || relay.data().join("quotas").exists());
    let file = "files/ab/abcd/uploader";
    std::fs::create_dir_all(relay.data().join(file).parent().unwrap()).unwrap();
    std::fs::write(relay.data().join(file), "a file").unwrap();

    let (backup, is_done) = (relay.data().with_extension("copy"), AtomicBool::new(false));
    let back_up = || {
        Command::new(MOOT)
            .args(["relay", "backup", "--data"])
            .arg(relay.data())
            .arg("--to")
            .arg(&backup)
            .output()
            .unwrap()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (0..300)
                .take_while(|_| !is_done.load(Relaxed))
                .for_each(|_| _ = writer.publish(Some(&write_key), 100).unwrap())
        });
        let made = back_up();
        is_done.store(true, Relaxed);
        assert!(made.status.success(), "{made:?}");
    });
    assert!(String::from_utf8(back_up().stderr).unwrap().contains("already exists"));
    let date = |folder: &std::path::Path| folder.join(file).metadata().unwrap().modified().unwrap();
    assert_eq!(date(&backup), date(relay.data()));
    ana.say("too late for the backup");

    world.relays[0].roll_back(backup);
    let held = world.relays[0].events();
    assert!(early.iter().all(|event| held.contains(event)));
    assert_eq!(metric(&world.relays[0], "listed_members"), 1);
    // The backup could lack a ban, so only the owner can say that the community goes on from it.
    ana.start(["address"]).exits(4);
    world.owner.ok(["relays", "go-on"]);
    ana.ok(["address"]);
    let phone = ana.second_device("phone");
    phone.ok(["recover", &ana.field(["address"], "address")]);
    phone.say("on the backup");
    assert_eq!(phone.read_partly(), ["backed up", "on the backup"]);
}

#[path = "../../../lab/tests/hostile/known_bug.rs"]
pub mod known_bug;

#[test]
fn the_share_goes_to_a_new_owner() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, url) = (world.owner.clone(), world.relays[0].url().to_owned());
    let paper = olive.field(["create", "Harbour", "--relay", &url], "recovery_key");
    world.relays[0].restart_with(&[&carrying(&olive, "4MB")]);
    let [ana] = world.admit(["ana"]);
    olive.start(["owner", "give", "ana"]).input(&paper).exits(0);
    ana.ok(["ban", "olive"]);
    let common = || metric(&world.relays[0], "share_used_bytes{part=\"common\"}");
    let before = common();
    ana.say("on our own share");
    known_bug::known_bug("stolen-key-keeps-the-share", common() == before);
}

#[test]
fn a_former_store_is_not_trusted_again() {
    let mut world = World::on(Kind::Ours, 1);
    let [ana, _] = world.admit(["ana", "bob"]);
    let (copy, data) = (world.relays[0].back_up(), world.relays[0].data().to_owned());
    let original = data.with_extension("original");
    let swap = |world: &mut World, out: &std::path::Path, into: &std::path::Path| {
        world.relays[0].kill();
        std::fs::rename(&data, out).and_then(|()| std::fs::rename(into, &data)).unwrap();
        world.relays[0].start();
    };
    swap(&mut world, &original, &copy);
    world.owner.ok(["relays", "go-on"]);
    world.owner.ok(["ban", "bob"]);
    swap(&mut world, &copy, &original);
    ana.start(["send", "general", "after the ban"]).exits(3);
}

/// As when the copy serves on another machine.
#[test]
fn nor_is_one_whose_folder_was_left_alone() {
    let mut world = World::empty(Kind::Ours, 1);
    let data = world.relays[0].data().to_owned();
    let [original, copy] = ["original", "copy"].map(|name| data.with_extension(name));
    let serve = |world: &mut World, folder: &std::path::Path| {
        world.relays[0].kill();
        std::fs::create_dir_all(folder).and_then(|()| std::fs::remove_dir_all(&data)).unwrap();
        std::os::unix::fs::symlink(folder, &data).unwrap();
        world.relays[0].start();
    };
    serve(&mut world, &original);
    world.owner.ok(["create", "Commons", "--relay", world.relays[0].url()]);
    let [ana, _] = world.admit(["ana", "bob"]);
    folkmoot_relay::backup(&original, &copy).unwrap();
    serve(&mut world, &copy);
    world.owner.ok(["relays", "go-on"]);
    world.owner.ok(["ban", "bob"]);
    serve(&mut world, &original);
    ana.start(["send", "general", "after the ban"]).exits(3);
}

#[test]
fn after_a_wipe_the_owner_is_asked_and_one_command_brings_the_community_back() {
    let mut world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    world.owner.ok(["relays", "go-on"]);
    world.relays.iter_mut().for_each(|relay| relay.restore(&[]));
    let held = world.owner.start(["send", "general", "held"]).exits(3);
    assert!(held.errors().contains("moot relays go-on"), "{}", held.errors());
    ana.start(["relays", "go-on"]).exits(1);
    world.owner.ok(["relays", "go-on"]);
    ana.say("afterwards");
}

#[test]
fn the_owner_can_confirm_while_her_steward_waits_for_that() {
    let mut world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    world.relays.iter_mut().for_each(|relay| relay.restore(&[]));
    let steward = world.owner.start(["steward"]);
    steward.prints("moot relays go-on");
    world.owner.ok(["relays", "go-on"]);
    ana.say("afterwards");
}

#[test]
fn a_folder_from_another_machine_keeps_its_name_on_the_operators_word() {
    let mut world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    ana.say("before");
    let data = world.relays[0].data().to_owned();
    let (old, path) = (data.with_extension("old"), data.to_str().unwrap());
    world.relays[0].stop();
    std::fs::rename(&data, &old).unwrap();
    assert!(Command::new("cp").arg("-r").arg(old).arg(&data).status().unwrap().success());
    std::fs::remove_dir_all(format!("{path}.notes")).unwrap();
    world.owner.ok(["relay", "moved", "--data", path]);
    world.relays[0].start();
    ana.say("after");
    assert_eq!(world.owner.read(), ["before", "after"]);
}

#[test]
fn a_process_that_is_suspended_in_a_write_holds_up_no_other() {
    let world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    ana.say("new");
    let communities = std::fs::read_dir(world.owner.home.join("communities")).unwrap();
    let archive =
        communities.map(|it| it.unwrap().path().join("messages.db")).find(|it| it.exists());
    let suspended = rusqlite::Connection::open(archive.unwrap()).unwrap();
    suspended.execute_batch("BEGIN IMMEDIATE").unwrap();
    let reads = world.owner.start(["read", "general"]).wait().success();
    known_bug::known_bug("suspended-process", reads);
    drop(suspended);
    assert_eq!(world.owner.read(), ["new"]);
}

#[test]
fn a_low_soft_limit_on_open_files_is_raised() {
    let world = World::on(Kind::Ours, 3);
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"ulimit -Sn 12 && exec "$0" "$@""#, MOOT]);
    world.owner.start_with(shell, ["send", "general", "hello"]).exits(0);
    assert_eq!(world.owner.read(), ["hello"]);
}
