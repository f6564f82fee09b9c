//! A command that is run again, because the home has changed hands, does nothing twice and loses nothing.

use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::Signal;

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
