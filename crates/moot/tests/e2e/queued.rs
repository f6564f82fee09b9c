//! Staff work that waits for the relays, and what a removal may claim while some are down.

use crate::harness::{Kind, World, until};

#[test]
fn queued_staff_work_is_listed_and_can_be_cancelled() {
    let mut world = World::on(Kind::Ours, 3);
    let (olive, [ana]) = (world.owner.clone(), world.admit(["ana"]));
    let target = ana.key();
    world.only([]);
    olive.start(["ban", &target, "--timeout", "1"]).exits(3);
    let listed = olive.json(["outbox"]);
    let [work] = &listed.as_array().unwrap()[..] else { panic!("{listed}") };
    assert!(work["text"].as_str().unwrap().starts_with("ban ana"), "{work}");
    olive.fails(["outbox", "--cancel", "nonsense"], "nothing with that id is queued");

    olive.ok(["outbox", "--cancel", work["id"].as_str().unwrap()]);
    world.only(0..3);
    assert_eq!(olive.status()["queued"], 0);
    assert_eq!(ana.status()["membership"], "member");
}

#[test]
fn a_ban_that_two_relays_missed_is_not_reported_as_a_lockout() {
    let mut world = World::new();
    let (olive, _) = (world.owner.clone(), world.admit(["ana", "ben"]));
    world.only(0..6);
    let ban = olive.json(["ban", "ana"]);
    assert_eq!((&ban["rotated"], &ban["locked_out"]), (&true.into(), &false.into()));
    assert!(olive.ok(["ban", "ben"]).contains("of 8 relays have confirmed it"));
}

#[test]
fn a_message_that_is_given_up_while_nobody_looks_is_kept_until_it_is_dismissed() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (world.owner.clone(), world.admit(["ana"]));
    world.only([]);
    ana.queue("written in the dark");
    world.only([0]);
    olive.ok(["ban", "ana"]);
    for _ in 0..2 {
        assert!(ana.start(["status"]).exits(0).errors().contains("gave up sending 1 message"));
    }
    let listed = ana.json(["outbox", "--dismiss"]);
    assert_eq!(listed[0]["text"], "written in the dark");
    assert_eq!(listed[0]["state"], "unconfirmed");
    assert!(listed[0]["reason"].as_str().unwrap().contains("banned"), "{listed}");

    // A sender who waits for the answer has been told.
    ana.start(["send", "general", "again"]).wait();
    assert!(ana.list(["outbox"], "text").is_empty());
}

#[test]
fn what_is_queued_can_be_cancelled_by_the_start_of_its_id() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (world.owner.clone(), world.admit(["ana"]));
    let target = ana.key();
    world.only([]);
    olive.queue("regretted");
    olive.start(["ban", &target, "--timeout", "1"]).exits(3);
    let ids = olive.list(["outbox"], "id");
    assert_eq!(ids.len(), 2);
    olive.fails(["outbox", "--cancel", ""], "nothing with that id is queued");
    for id in ids {
        olive.ok(["outbox", "--cancel", &id[..8]]);
    }
    world.only([0]);
    assert!(olive.read().is_empty());
    assert_eq!(ana.status()["membership"], "member");
}

#[test]
fn lines_are_misnumbered() {
    let world = World::on(Kind::Ours, 1);
    let lines = format!("one\n\n{}\nfour", "x".repeat(33_000));
    let errors =
        world.owner.start(["send", "general", "-", "--lines"]).input(&lines).exits(1).errors();
    assert!(errors.contains("(number 3)"), "{errors}");
}

#[test]
fn overtaken_work_is_held_until_it_is_resumed() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    let laptop = olive.second_device("laptop");
    laptop.ok(["recover", &olive.field(["address"], "address")]);
    let id = olive.say("first");
    assert_eq!(laptop.read(), ["first"]);
    world.only([]);
    laptop.start(["edit", &id, "offline", "--timeout", "1"]).exits(3);
    world.only([0]);
    olive.ok(["edit", &id, "online"]);

    assert_eq!(laptop.list(["outbox"], "state"), ["held"]);
    assert!(laptop.start(["status"]).exits(0).errors().contains("held"));
    assert_eq!(olive.read(), ["online"]);
    laptop.ok(["outbox", "--resume"]);
    assert_eq!(olive.read(), ["offline"]);
    assert!(laptop.list(["outbox"], "id").is_empty());
}

#[test]
fn work_that_is_resumed_and_held_again_exits_with_6() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    let laptop = olive.second_device("laptop");
    laptop.ok(["recover", &olive.field(["address"], "address")]);
    let id = olive.say("first");
    assert_eq!(laptop.read(), ["first"]);
    world.only([]);
    laptop.start(["edit", &id, "offline", "--timeout", "1"]).exits(3);
    let moved = world.home("moved");
    let copy =
        std::process::Command::new("cp").arg("-aT").args([&laptop.home, &moved.home]).status();
    assert!(copy.unwrap().success());
    world.only([0]);
    olive.ok(["edit", &id, "online"]);

    let errors = moved.start(["outbox", "--resume"]).exits(6).errors();
    assert!(errors.contains("on another device"), "{errors}");
    assert_eq!(olive.read(), ["online"]);
}

#[test]
fn a_channel_is_not_queued_twice() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    world.only([]);
    olive.start(["channel", "create", "den", "--timeout", "1"]).exits(3);
    olive.fails(["channel", "create", "den", "--timeout", "1"], "queued");
    world.only([0]);
    until("it is saved", || olive.status()["queued"] == 0);
    assert!(olive.list(["outbox"], "id").is_empty());
    assert_eq!(olive.list(["channels"], "name"), ["general", "den"]);
}

#[test]
fn a_request_to_join_that_could_not_be_taken_back_stands() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, ana) = (world.owner.clone(), world.home("ana").init());
    let invite = olive.invite([]);
    ana.start(["join", &invite, "--timeout", "2"]).exits(3);
    world.only([]);
    ana.fails(["forget", "Commons", "--timeout", "1"], "could not be taken back");
    world.only([0]);
    ana.status();
    let _steward = olive.steward();
    until("Ana is in", || ana.status()["membership"] == "member");
}

#[test]
fn a_post_after_a_queued_ban_is_kept_from_the_banned() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [ana, ben]) = (world.owner.clone(), world.admit(["ana", "ben"]));
    let target = ana.key();
    world.only([]);
    olive.start(["ban", &target, "--timeout", "1"]).exits(3);
    olive.queue("the door code");
    world.only([0]);
    olive.say("and the rest");
    assert_eq!(ben.read(), ["the door code", "and the rest"]);
    let mut reading = ana.start(["read", "general"]);
    reading.wait();
    assert!(!reading.output().contains("the "), "{}", reading.output());
}
