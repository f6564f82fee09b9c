//! Staff work that waits for the relays, and what a removal may claim while some are down.

use crate::harness::{Kind, World};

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
