//! History leaves with a relay only if the owner gives it up, and readers are then told.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use folkmoot_protocol::wire::Received;
use rustix::process::Signal;

use crate::harness::{Kind, Member, Relay, World, together, until};

#[test]
fn given_up_history_reads_as_whole() {
    let world = World::on(Kind::Ours, 1);
    let ([ada], olive, new) = (world.admit(["ada"]), &world.owner, world.spare_relay("new"));
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "board", "--private"]);
    let phone = ada.second_device("phone");
    ada.ok(["send", "board", "the minutes"]);
    ada.say("in public");
    olive.ok(["relays", "set", "--anyway", new.url()]);
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert!(phone.list_partly(["read", "board"], "text").is_empty());
    assert_eq!(phone.read(), ["in public"]);
    phone.ok(["channel", "create", "later", "--private"]);
    phone.ok(["read", "later"]);
}

#[test]
fn dropping_a_dead_relay_whose_history_the_others_have_marks_nothing() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, added) = (world.owner.clone(), ["a", "b"].map(|name| world.spare_relay(name)));
    olive.say("on the first");
    olive.ok(["relays", "add", added[0].url(), added[1].url()]);
    world.only([]);
    olive.ok(["relays", "remove", "--anyway", world.relays[0].url()]);
    let phone = olive.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.read(), ["on the first"]);
}

#[test]
fn nor_does_dropping_one_that_has_been_installed_again() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, added) = (world.owner.clone(), ["a", "b"].map(|name| world.spare_relay(name)));
    olive.say("on the first");
    olive.ok(["relays", "add", added[0].url(), added[1].url()]);
    world.only([]);
    olive.fails(["relays", "remove", world.relays[0].url()], "out of reach");
    wipe(&mut world.relays[0]);
    olive.ok(["relays", "retire", "--anyway"]);
    assert_eq!(new_device(&world, &olive, "phone").read(), ["on the first"]);
}

#[test]
fn a_private_channel_that_was_spread_between_two_replacements_is_whole() {
    let mut world = World::on(Kind::Ours, 3);
    let (ada, olive) = (admit_ada_to_a_board(&world), world.owner.clone());
    let [a, b] = ["a", "b"].map(|name| world.spare_relay(name));
    ada.ok(["send", "board", "the minutes"]);
    let _steward = ada.steward();
    world.only(1..3);
    let [second, third] = [1, 2].map(|relay| world.relays[relay].url().to_owned());
    let changed_s = UNIX_EPOCH.elapsed().unwrap().as_secs();
    olive.ok(["relays", "set", "--anyway", &second, &third, a.url()]);
    new_device(&world, &ada, "phone").ok(["read", "board"]);
    let public = world.public_tally_addresses(&olive);
    // For 30 s a sender who has not heard of the change can save a post on the first two alone.
    until("both channels have been tallied since", || {
        let events = world.relays[2].events();
        let events = events.iter().map(|event| Received::parse(event).unwrap());
        let tallies = events.filter(|it| it.addresses.len() == 3 && it.write_key().is_some());
        let since = tallies.filter(|tally| tally.created_at >= changed_s + 30);
        BTreeSet::from_iter(since.map(|tally| public.contains(&tally.addresses[2]))).len() == 2
    });
    world.only([2]);
    olive.ok(["relays", "set", "--anyway", &third, a.url(), b.url()]);
    assert!(new_device(&world, &ada, "laptop").ok(["read", "board"]).contains("the minutes"));
}

#[test]
fn adding_relays_hangs_beside_failing_ones() {
    let world = World::on(Kind::Ours, 3);
    world.admit(["ada"]);
    world.owner.ok(["grant", "ada", "admin"]);
    world.relays[..2].iter().for_each(|relay| relay.fail_writes());
    let [a, b] = ["a", "b"].map(|name| world.spare_relay(name));
    world
        .owner
        .fails(["relays", "add", a.url(), b.url(), "--timeout", "5s"], "cannot store anything");
}

#[test]
fn thiefs_relays_are_not_copied() {
    let world = World::on(Kind::Ours, 1);
    let (paper, thief, den) = (crate::owner::found(&world), &world.owner, world.spare_relay("den"));
    let [ana, hal] = world.admit(["ana", "hal"]);
    ana.say("before");
    let made = thief.json(["channel", "create", "docs"]);
    thief.ok(["relays", "set", den.url()]);
    ana.say("on his relay");
    let take = [
        "--timeout",
        "60s",
        "owner",
        "take",
        "--stolen-after",
        made["events"][0].as_str().unwrap(),
    ];
    crate::owner::with_paper(&hal, take, &paper, 0);
    assert_eq!(hal.read(), ["before", "on his relay"]);
    assert_eq!(hal.status()["former_relays"], serde_json::json!([]));
    drop(den);
    let phone = ana.second_device("phone");
    phone.ok(["recover", &hal.field(["address"], "address")]);
    assert_eq!(phone.read(), ["before", "on his relay"]);
}

#[test]
fn given_up_channel_blocks_every_change() {
    let world = World::on(Kind::Ours, 1);
    let ([ada], olive) = (world.admit(["ada"]), &world.owner);
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "board", "--private"]);
    ada.ok(["send", "board", "the minutes"]);
    olive.ok(["kick", "ada"]);
    let [second, third] = ["second", "third"].map(|name| world.spare_relay(name));
    olive.ok(["relays", "set", "--anyway", second.url()]);
    olive.ok(["relays", "set", third.url()]);
}

fn new_device(world: &World, member: &Member, name: &str) -> Member {
    let device = member.second_device(name);
    device.ok(["recover", &world.owner.field(["address"], "address")]);
    device
}

/// Stores are dated by the second.
fn wipe(relay: &mut Relay) {
    relay.kill();
    std::fs::remove_dir_all(relay.data()).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(1_100));
    relay.start();
}

/// The owner is not in it.
fn admit_ada_to_a_board(world: &World) -> Member {
    let [ada] = world.admit(["ada"]);
    world.owner.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "board", "--private"]);
    ada
}

#[test]
fn relays_that_are_dropped_one_by_one_lose_nothing_in_silence() {
    together([false, true], |are_dead| {
        let mut world = World::on(Kind::Ours, 5);
        let (ada, olive) = (admit_ada_to_a_board(&world), world.owner.clone());
        world.only(0..3);
        ada.say("on three");
        ada.ok(["send", "board", "on three"]);
        for relay in 0..3 {
            world.only(relay + usize::from(are_dead)..5);
            olive.ok(["relays", "remove", "--anyway", world.relays[relay].url()]);
        }
        let phone = new_device(&world, &ada, "phone");
        assert_eq!(phone.read(), ["on three"]);
        phone.start(["read", "board"]).exits(4);
    });
}

#[test]
fn lost_relays_that_come_back_empty_stay_lost() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    world.only([1, 2]);
    olive.say("on two");
    world.only([0]);
    olive.ok(["relays", "rescue", "--yes", world.relays[0].url()]);
    world.relays[1..].iter_mut().for_each(wipe);
    new_device(&world, &olive, "phone").start(["read", "general"]).exits(4);
    olive.fails(["relays", "retire"], "lost its data");
    olive.ok(["relays", "add", world.relays[1].url(), world.relays[2].url()]);
    new_device(&world, &olive, "laptop").start(["read", "general"]).exits(4);
    world.only([0, 2]);
    let read = new_device(&world, &olive, "tablet").start(["read", "general"]).exits(4);
    assert!(read.errors().contains("gone"), "{}", read.errors());
    world.only(0..3);
    olive.ok(["relays", "remove", world.relays[1].url()]);
    new_device(&world, &olive, "desk").start(["read", "general"]).exits(4);
}

#[test]
fn added_relays_do_not_answer_for_a_private_channel_that_they_were_never_given() {
    let mut world = World::on(Kind::Ours, 1);
    let (ada, added) = (admit_ada_to_a_board(&world), ["a", "b"].map(|it| world.spare_relay(it)));
    ada.ok(["send", "board", "the minutes"]);
    std::thread::sleep(std::time::Duration::from_millis(1_100));
    world.owner.ok(["relays", "add", added[0].url(), added[1].url()]);
    wipe(&mut world.relays[0]);
    new_device(&world, &ada, "phone").start(["read", "board"]).exits(4);
}

#[test]
fn an_addition_from_a_device_that_is_behind_undoes_no_change() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [a, b]) = (&world.owner, ["a", "b"].map(|name| world.spare_relay(name)));
    let laptop = new_device(&world, olive, "laptop");
    olive.ok(["relays", "add", a.url()]);
    world.relays[0].signal(Signal::STOP);
    let adding = laptop.start(["relays", "add", b.url(), "--timeout", "5s"]);
    until("it goes on without the relays", || adding.errors().contains("warning"));
    world.relays[0].signal(Signal::CONT);
    adding.exits(0);
    assert!(laptop.ok(["relays"]).lines().eq([world.relays[0].url(), a.url(), b.url()]));
}

#[test]
fn an_addition_and_a_removal_can_be_given_again() {
    let world = World::on(Kind::Ours, 1);
    let (ada, olive, new) = (admit_ada_to_a_board(&world), &world.owner, world.spare_relay("new"));
    (0..2).for_each(|_| _ = olive.ok(["relays", "add", new.url()]));
    olive.fails(["relays", "remove", world.relays[0].url()], "not wholly copied");
    ada.ok(["relays", "copy"]);
    olive.ok(["relays", "remove", world.relays[0].url()]);
}

#[test]
fn naming_one_relay_gives_up_no_other_former_one() {
    let world = World::on(Kind::Ours, 2);
    let (ada, olive, new) = (admit_ada_to_a_board(&world), &world.owner, world.spare_relay("new"));
    olive.fails(["relays", "set", new.url()], "not wholly copied");
    olive.fails(["relays", "remove", world.relays[0].url(), "--anyway"], "former relay already");
    olive.fails(["relays", "add", new.url(), "--anyway"], "not wholly copied");
    ada.ok(["relays", "copy"]);
    olive.ok(["relays", "retire"]);
}

#[test]
fn a_move_that_is_given_again_with_one_more_relay_still_owes_the_old_ones() {
    let world = World::on(Kind::Ours, 1);
    let (ada, olive) = (admit_ada_to_a_board(&world), &world.owner);
    let [a, b] = ["a", "b"].map(|name| world.spare_relay(name));
    olive.fails(["relays", "set", a.url()], "not wholly copied");
    olive.fails(["relays", "set", a.url(), b.url()], "not wholly copied");
    ada.ok(["relays", "copy"]);
    olive.ok(["relays", "set", a.url(), b.url()]);
}

#[test]
fn what_was_said_since_the_only_relays_backup_reads_as_lost() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    olive.say("kept");
    let backup = world.relays[0].data().with_extension("backup");
    let [data, to] = [world.relays[0].data(), &backup].map(|path| path.to_str().unwrap());
    olive.ok(["relay", "backup", "--data", data, "--to", to]);
    olive.say("lost");
    world.relays[0].roll_back(backup);
    olive.ok(["relays", "go-on"]);
    olive.say("later");
    let read = new_device(&world, &olive, "phone").start(["read", "general"]).exits(4);
    assert!(read.output().contains("kept") && read.errors().contains("gone"));
}

#[test]
fn a_loss_outlasts_the_relay_that_had_the_newer_backup() {
    let mut world = World::on(Kind::Ours, 2);
    let olive = world.owner.clone();
    let backups = [(0, "between the backups"), (1, "lost")].map(|(relay, text)| {
        let backup = world.relays[relay].data().with_extension("backup");
        let [data, to] = [world.relays[relay].data(), &backup].map(|it| it.to_str().unwrap());
        olive.ok(["relay", "backup", "--data", data, "--to", to]);
        // Dates that are closer to a backup say nothing.
        std::thread::sleep(std::time::Duration::from_secs(4));
        olive.say(text);
        backup
    });
    std::thread::sleep(std::time::Duration::from_secs(4));
    world.relays.iter_mut().zip(backups).for_each(|(relay, backup)| relay.roll_back(backup));
    olive.ok(["relays", "go-on"]);
    olive.say("later");
    olive.ok(["relays", "remove", world.relays[1].url()]);
    let read = new_device(&world, &olive, "phone").start(["read", "general"]).exits(4);
    assert!(read.output().contains("between the backups") && read.errors().contains("gone"));
}

#[test]
fn what_only_two_restored_relays_had_saved_reads_as_lost() {
    for was_down in [false, true] {
        let mut world = World::on(Kind::Ours, 3);
        let olive = world.owner.clone();
        olive.say("kept");
        let backups = [0, 1].map(|relay| {
            let backup = world.relays[relay].data().with_extension("backup");
            let [data, to] = [world.relays[relay].data(), &backup].map(|it| it.to_str().unwrap());
            olive.ok(["relay", "backup", "--data", data, "--to", to]);
            backup
        });
        world.only(0..if was_down { 2 } else { 3 });
        olive.say("since the backups");
        world.relays.iter_mut().zip(backups).for_each(|(relay, backup)| relay.roll_back(backup));
        world.only(0..3);
        olive.ok(["relays", "go-on"]);
        olive.say("later");
        // Nobody has tallied that time, so a reader cannot tell whether the third relay had it all.
        let phone = new_device(&world, &olive, "phone");
        let read = phone.start(["read", "general"]).exits(4);
        assert_eq!(read.output().contains("since the backups"), !was_down);
        assert!(read.errors().contains("gone"));
        olive.ok(["format", "accept"]);
        assert!(phone.start(["read", "general"]).exits(0).errors().contains("accepted"));
    }
}

#[test]
fn a_move_to_a_relay_that_fills_up_fails() {
    let world = World::on(Kind::Ours, 3);
    let lines = String::from_iter((0..200).map(|number| format!("{number:05000}\n")));
    world.owner.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
    let mut small = world.spare_relay("small");
    small.restart_with(&["--max-storage-bytes", "400KB"]);
    world.owner.fails(["relays", "set", small.url(), "--timeout", "5s"], "cannot store anything");
}

/// The wipe takes the key out of her inbox, and her new device rotates past it.
#[test]
fn a_channel_whose_name_cannot_be_opened_is_not_denied() {
    let mut world = World::on(Kind::Ours, 1);
    let ([ada], olive) = (world.admit(["ada"]), world.owner.clone());
    olive.ok(["grant", "ada", "admin"]);
    wipe(&mut world.relays[0]);
    olive.ok(["relays", "go-on"]);
    ada.ok(["channels"]);
    let phone = new_device(&world, &ada, "phone");
    phone.start(["read", "general"]).exits(4);
    phone.start(["channels"]).exits(4);
    phone.fails(["send", "general", "hello"], "has not arrived");
    let _steward = olive.steward();
    until("the name has come", || phone.start(["channels"]).wait().success());
    phone.say("hello");
}

#[test]
fn former_relays_are_read_while_every_listed_one_is_down() {
    let world = World::on(Kind::Ours, 1);
    let (ada, mut new) = (admit_ada_to_a_board(&world), world.spare_relay("new"));
    let [bo] = world.admit(["bo"]);
    ada.say("on the old relay");
    world.owner.fails(["relays", "set", new.url()], "not wholly copied");
    bo.ok(["channels"]);
    new.kill();
    let read = bo.start(["read", "general", "--timeout", "5s"]).exits(4);
    assert!(read.output().contains("on the old relay"), "{}", read.errors());
    new.start();
    assert_eq!(bo.read(), ["on the old relay"]);
}

#[test]
fn a_search_is_whole_without_the_first_relay_once_an_addition_has_filled_the_others() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, added) = (world.owner.clone(), ["a", "b"].map(|name| world.spare_relay(name)));
    olive.say("on the first");
    olive.ok(["relays", "add", added[0].url(), added[1].url()]);
    world.only([]);
    let found = new_device(&world, &olive, "phone").ok(["search", "first", "--all"]);
    assert!(found.contains("on the first"));
}

#[test]
fn someone_who_is_out_awaits_no_name() {
    let world = World::on(Kind::Ours, 1);
    let ([ada], olive) = (world.admit(["ada"]), &world.owner);
    olive.ok(["kick", "ada"]);
    olive.ok(["rotate"]);
    olive.ok(["channel", "create", "later"]);
    ada.ok(["channels"]);
}

#[test]
fn check_skips_the_journal() {
    use std::os::unix::fs::FileExt;

    let world = World::on(Kind::Ours, 2);
    let lines = String::from_iter((0..50).map(|line| format!("{line}{}\n", "x".repeat(2_000))));
    world.owner.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
    let mut files = world.relays[0].data().read_dir().unwrap().flatten().map(|it| it.path());
    let journal = files.find(|it| it.extension().is_some_and(|it| it == "jnl")).unwrap();
    let byte = std::fs::read(&journal).unwrap()[70_000];
    let file = std::fs::File::options().write(true).open(journal).unwrap();
    file.write_all_at(&[byte ^ 1], 70_000).unwrap();
    world.owner.fails(["relays", "remove", world.relays[1].url()], "damaged");
}

#[test]
fn move_onto_a_damaged_store() {
    let (mut world, server) = (World::on(Kind::Ours, 2), World::empty(Kind::Ours, 1));
    let olive = world.owner.clone();
    let [damaged, sound] = [0, 1].map(|index| world.relays[index].url().to_owned());
    // Otherwise the search for files might come upon the damage.
    olive.ok(["servers", "set", &format!("http://{}", server.relays[0].address())]);
    let lines = String::from_iter((0..800).map(|line| format!("{line}{}\n", "x".repeat(24_000))));
    olive.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
    let within = |folder: std::path::PathBuf| folder.read_dir().unwrap().flatten();
    let table = crate::harness::eventually("the posts are in a table", || {
        let tables = within(world.relays[0].data().join("keyspaces"))
            .flat_map(|keyspace| within(keyspace.path().join("tables")));
        let mut large = tables.filter(|it| it.metadata().is_ok_and(|it| it.len() > 10_000_000));
        large.next().map(|table| table.path())
    });
    // A sound store passes the check.
    olive.ok(["relays", "remove", &sound]);
    olive.ok(["relays", "add", &sound]);
    // After a kill it would read the newest posts at its start, and refuse.
    world.relays[0].stop();
    let mut bytes = std::fs::read(&table).unwrap();
    bytes[5_000_000] ^= 1;
    std::fs::write(table, bytes).unwrap();
    world.relays[0].start();
    olive.fails(["relays", "remove", &sound], "damaged");

    olive.ok(["relays", "add", &sound]);
    world.relays[0].stop();
    world.relays[0].start();
    // This reads all of it, so the relay knows unasked.
    let mut export = std::process::Command::new(crate::harness::MOOT);
    export.args(["relay", "export", "--data"]).arg(world.relays[0].data());
    assert!(!export.output().unwrap().status.success());
    olive.fails(["relays", "remove", &sound], "damaged");
    olive.ok(["relays", "set", &sound]);
    assert!(!olive.ok(["relays"]).contains(&damaged));
}

/// The command has dropped the relay before the owner's client, as a steward, would have noted its new store.
#[test]
fn a_loss_outlasts_a_relay_that_is_dropped_as_soon_as_it_is_restored() {
    let mut world = World::on(Kind::Ours, 1);
    let ([ada], olive) = (world.admit(["ada"]), world.owner.clone());
    let (backup, new) = (world.relays[0].data().with_extension("backup"), world.spare_relay("new"));
    let [data, to] = [world.relays[0].data(), &backup].map(|path| path.to_str().unwrap());
    olive.ok(["relay", "backup", "--data", data, "--to", to]);
    ada.say("lost");
    world.relays[0].roll_back(backup);
    // A store that is dated after its relay was dropped stays owed, and the two clocks can differ by a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    olive.ok(["relays", "go-on"]);
    olive.ok(["relays", "set", new.url()]);
    world.only([]);
    assert_eq!(new_device(&world, &ada, "phone").read_partly(), [""; 0]);
}
