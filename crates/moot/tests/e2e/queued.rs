//! Staff work that waits for the relays, and what a removal may claim while some are down.

use crate::harness::{Kind, World};

#[test]
fn queued_staff_work_is_listed_and_can_be_cancelled() {
    let mut world = World::on(Kind::Ours, 3);
    let (olive, [ana]) = (world.owner.clone(), world.admit(["ana"]));
    world.only([]);
    olive.start(["ban", "ana", "--timeout", "1"]).exits(3);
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
