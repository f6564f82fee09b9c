//! A command that is run again, because the home has changed hands, does nothing twice and loses nothing.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::Signal;

use crate::files::write;
use crate::harness::{Kind, MOOT, Member, Running, World, until};

fn chosen(member: &Member) -> String {
    let all = member.json(["communities"]);
    let current = all.as_array().unwrap().iter().find(|one| one["current"] == true);
    current.unwrap()["name"].as_str().unwrap().into()
}

/// A member of Mine, whose `join` owns her home and waits to be let into Commons.
fn applicant(world: &World, link: &str) -> (Member, Running) {
    let (ana, mut job) = (world.home("ana").init(), Command::new(MOOT));
    ana.ok(["create", "Mine", "--relay", world.relays[0].url()]);
    job.process_group(0);
    let joining = ana.start_with(job, ["join", link]);
    joining.prints("waiting for a moderator");
    assert_eq!(chosen(&ana), "Commons");
    (ana, joining)
}

fn while_suspended(job: &Running, meanwhile: impl FnOnce()) {
    job.signal(Signal::TSTP);
    until("it has stopped", || job.is_stopped());
    meanwhile();
    job.signal(Signal::CONT);
}

#[test]
fn a_join_does_not_overrule_a_later_choice_of_community() {
    let world = World::on(Kind::Ours, 1);
    let (ana, joining) = applicant(&world, &world.owner.invite([]));
    ana.ok(["use", "Mine"]);
    let app = ana.start(["app", "--no-open", "--port", "0", "--json"]);
    app.prints("token");
    let _steward = world.owner.steward();
    joining.exits(0);
    ana.say("for Mine alone");
    assert_eq!(chosen(&ana), "Mine");
    assert!(world.owner.read().is_empty());
}

#[test]
fn a_join_does_not_undo_a_leave() {
    let world = World::on(Kind::Ours, 1);
    let (ana, joining) = applicant(&world, &world.owner.invite([]));
    while_suspended(&joining, || _ = ana.ok(["leave"]));
    let _steward = world.owner.steward();
    assert!(joining.exits(1).errors().contains("cannot join"));
    assert_eq!(world.owner.roster(), ["olive"]);
    assert_eq!(chosen(&ana), "Mine");
}

#[test]
fn a_join_that_was_declined_does_not_ask_again_or_undo_a_later_choice() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let (ana, joining) = applicant(&world, &olive.invite(["--approval"]));
    until("she has applied", || olive.ok(["applicants"]).contains("ana"));
    while_suspended(&joining, || {
        olive.ok(["decline", "--all"]);
        ana.ok(["create", "Third", "--relay", world.relays[0].url()]);
    });
    assert!(joining.exits(1).errors().contains("declined"));
    assert!(!olive.ok(["applicants"]).contains("ana"));
    assert_eq!(chosen(&ana), "Third");
}

/// Several blocks, far more than a pipe holds, and no part like another.
fn long_file() -> Vec<u8> {
    (0..750_000_u32).flat_map(u32::to_le_bytes).collect()
}

fn post_long_file(member: &Member) -> String {
    let file = write(member, "long", &long_file());
    let id = member.field(["send", "general", "--file", &file], "id");
    member.read();
    id
}

fn last_file(member: &Member) -> Vec<u8> {
    let (id, to) = (member.list(["read", "general"], "id").pop(), write(member, "got", b""));
    member.ok(["download", &id.unwrap(), "--to", &to]);
    fs::read(to).unwrap()
}

fn named_pipe(member: &Member) -> String {
    let path = member.home.with_file_name("pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    path.to_str().unwrap().into()
}

#[test]
fn a_piped_file_is_sent_whole_though_the_owner_is_killed_halfway() {
    let world = World::on(Kind::Ours, 1);
    let (olive, contents) = (&world.owner, long_file());
    let (steward, path) = (olive.steward(), named_pipe(olive));
    let sending = olive.start(["send", "general", "--file", &path]);
    let mut pipe = File::options().write(true).open(&path).unwrap();
    let (first, second) = contents.split_at(contents.len() / 2);
    pipe.write_all(first).unwrap();
    drop(steward);
    pipe.write_all(second).unwrap();
    drop(pipe);
    sending.exits(0);
    assert_eq!(olive.read().len(), 1);
    assert!(last_file(olive) == contents);
}

#[test]
fn a_file_that_the_owner_itself_pipes_in_is_sent_whole() {
    let world = World::on(Kind::Ours, 1);
    let (olive, mut shell) = (&world.owner, Command::new("sh"));
    // The second begins once the first has printed, and so owns the home.
    let pipeline =
        r#""$0" download "$ID" --to - | (dd bs=4 count=1 of=/dev/null && exec "$0" "$@")"#;
    shell.args(["-c", pipeline, MOOT]);
    shell.env("ID", post_long_file(olive)).env("MOOT_HOME", &olive.home);
    olive.start_with(shell, ["send", "general", "--file", "/dev/stdin"]).exits(0);
    assert!(last_file(olive) == long_file()[4..]);
}

/// All that comes from a named pipe whose reader pauses after the first byte.
fn read_slowly(path: &str, meanwhile: impl FnOnce()) -> Vec<u8> {
    let (mut pipe, mut read) = (File::open(path).unwrap(), vec![0]);
    pipe.read_exact(&mut read).unwrap();
    meanwhile();
    pipe.read_to_end(&mut read).unwrap();
    read
}

#[test]
fn a_download_into_a_pipe_gives_each_byte_once_though_the_owner_is_killed() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let (id, path, steward) = (post_long_file(olive), named_pipe(olive), olive.steward());
    let downloading = olive.start(["download", &id, "--to", &path]);
    assert!(read_slowly(&path, || drop(steward)) == long_file());
    downloading.exits(0);
}

/// Starts `moot` with its standard output on a named pipe.
fn start_into(member: &Member, path: &str, arguments: &[&str]) -> Running {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"exec "$@" >"$0""#, path, MOOT]).process_group(0);
    member.start_with(shell, arguments.iter().copied())
}

#[test]
fn a_slow_reader_gets_everything_once_however_the_home_changes_hands() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let (id, path) = (post_long_file(olive), named_pipe(olive));
    for digit in 0..10 {
        olive.say(&digit.to_string().repeat(8_000));
    }
    let (download, read) = (["download", &id, "--to", "-"], ["read", "general"]);
    let cases = [(&download[..], long_file()), (&read[..], olive.ok(read).into_bytes())];
    for (arguments, all) in cases {
        for signal in [Signal::TERM, Signal::KILL] {
            let mut steward = olive.steward();
            let command = start_into(olive, &path, arguments);
            let got = read_slowly(&path, || {
                steward.signal(signal);
                steward.wait();
            });
            command.exits(0);
            assert!(got == all, "{arguments:?} after {signal:?}");
        }
        let alone = start_into(olive, &path, arguments);
        let got = read_slowly(&path, || while_suspended(&alone, || ()));
        alone.exits(0);
        assert!(got == all, "{arguments:?} after Ctrl-Z");
    }
}

#[test]
fn nobody_goes_on_reading_the_input_of_a_guest_that_has_died() {
    let world = World::on(Kind::Ours, 1);
    let (olive, mut shell) = (&world.owner, Command::new("sh"));
    let (_steward, path) = (olive.steward(), named_pipe(olive));
    shell.args(["-c", r#"exec "$@" <"$0""#, &path, MOOT]);
    let sending = olive.start_with(shell, ["send", "general", "--file", "/dev/stdin"]);
    let mut input = File::options().write(true).open(&path).unwrap();
    input.write_all(&long_file()).unwrap();
    drop(sending);
    assert_eq!(input.write_all(b"for the shell\n").unwrap_err().kind(), ErrorKind::BrokenPipe);
    drop(input);
    assert!(olive.read().is_empty());
}

#[test]
fn a_pick_of_a_role_does_not_undo_a_later_drop() {
    let world = World::on(Kind::Ours, 1);
    let ([ana, ben], olive, mut job) =
        (world.admit(["ana", "ben"]), &world.owner, Command::new(MOOT));
    olive.ok(["role", "create", "Birders", "--open"]);
    job.process_group(0);
    let picking = ana.start_with(job, ["role", "pick", "Birders", "--timeout", "100s"]);
    until("it has asked", || ana.list(["outbox"], "text") == ["pick the role Birders"]);
    while_suspended(&picking, || {
        let dropped = ana.start(["role", "drop", "Birders", "--timeout", "3s"]).wait();
        assert!(matches!(dropped.code(), Some(0 | 3)));
    });
    picking.exits(1);
    let _steward = olive.steward();
    ben.ok(["role", "pick", "Birders"]);
    assert!(!olive.ok(["members", "--role", "Birders"]).contains("ana"));
}

fn start_as_a_job<'a>(member: &Member, arguments: impl IntoIterator<Item = &'a str>) -> Running {
    let mut job = Command::new(MOOT);
    job.process_group(0);
    member.start_with(job, arguments)
}

/// The owner's change waits for a member of a private channel, which leaves 20 s or more to suspend it.
fn with_a_file_in_a_den(world: &World) -> Member {
    let [ada] = world.admit(["ada"]);
    world.owner.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    ada.ok(["send", "den", "--file", &write(&ada, "file", b"minutes")]);
    ada
}

#[test]
fn a_change_of_relays_does_not_overrule_a_later_one() {
    let world = World::on(Kind::Ours, 1);
    let (ada, olive) = (with_a_file_in_a_den(&world), &world.owner);
    let (old, new) = (world.relays[0].url(), world.spare_relay("new"));
    let moving = start_as_a_job(olive, ["relays", "set", new.url()]);
    until("the old relay is dropped", || olive.ok(["relays"]).trim() == new.url());
    while_suspended(&moving, || {
        let _lender = ada.follow();
        until("she has moved back", || olive.start(["relays", "set", old]).wait().success());
    });
    assert!(moving.exits(1).errors().contains("has overtaken this one"));
    assert_eq!(olive.ok(["relays"]).trim(), old);
}

#[test]
fn a_removal_of_a_relay_that_has_been_finished_meanwhile_succeeds() {
    let world = World::on(Kind::Ours, 2);
    let (ada, olive) = (with_a_file_in_a_den(&world), &world.owner);
    let (staying, going) = (world.relays[0].url(), world.relays[1].url());
    let removing = start_as_a_job(olive, ["relays", "remove", going]);
    until("it is dropped", || olive.ok(["relays"]).trim() == staying);
    while_suspended(&removing, || {
        let _lender = ada.follow();
        until("it is retired", || olive.start(["relays", "retire"]).wait().success());
    });
    removing.exits(0);
}

#[test]
fn a_change_of_servers_does_not_overrule_a_later_one() {
    let world = World::on(Kind::Ours, 1);
    let (ada, olive) = (with_a_file_in_a_den(&world), &world.owner);
    let spare = ["first", "second"].map(|name| world.spare_relay(name));
    let [first, second] = spare.each_ref().map(|it| format!("http://{}", it.address()));
    let moving = start_as_a_job(olive, ["servers", "set", &first]);
    until("it is listed", || olive.ok(["servers"]).trim() == first);
    while_suspended(&moving, || _ = olive.ok(["servers", "set", &second, "--anyway"]));
    ada.ok(["servers", "copy"]);
    assert!(moving.exits(1).errors().contains("has overtaken this one"));
    assert_eq!(olive.ok(["servers"]).trim(), second);
}

#[test]
fn an_export_is_private_whatever_the_owners_umask() {
    let world = World::on(Kind::Ours, 1);
    let (olive, mut shell) = (&world.owner, Command::new("sh"));
    shell.args(["-c", r#"umask 0; exec "$0" "$@""#, MOOT]);
    let app = olive.start_with(shell, ["app", "--no-open", "--port", "0", "--json"]);
    app.prints("token");
    let folder = olive.home.with_file_name("export");
    olive.ok(["export-history", folder.to_str().unwrap()]);
    assert_eq!(folder.join("index.json").metadata().unwrap().mode() & 0o777, 0o600);
}
