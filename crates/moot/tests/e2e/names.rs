//! Commands take people's names, and answer with them.

use crate::harness::{Kind, World};

#[test]
fn an_account_that_was_kicked_can_be_banned_by_name() {
    let world = World::on(Kind::Ours, 1);
    let (olive, _) = (&world.owner, world.admit(["ana"]));
    olive.ok(["kick", "ana"]);
    olive.ok(["ban", "ana"]);
    assert_eq!(olive.list(["members", "--banned"], "name"), ["ana"]);
}

#[test]
fn a_refusal_names_the_person() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [mo]) = (&world.owner, world.admit(["mo"]));
    olive.ok(["grant", "mo", "moderator"]);
    let key = olive.field(["status"], "member");
    mo.fails(["ban", "olive"], &format!("olive#{key:.8} does not rank below you"));
}

/// An impostor's post under that name may be on the three relays that are down, and on no other.
#[test]
fn a_name_that_cannot_be_checked_is_refused_with_a_label_that_works() {
    let mut world = World::new();
    let (olive, [ana]) = (world.owner.clone(), world.admit(["ana"]));
    let label = format!("ana#{:.8}", ana.key());
    olive.status();
    for up in [0..0, 0..5] {
        world.only(up);
        olive.fails(["ban", "ana"], &format!("give it as {label}"));
    }
    assert_eq!(olive.status()["queued"], 0);
    olive.ok(["ban", &label]);
}

#[test]
fn one_who_returns_under_a_new_name_goes_by_it_though_her_old_post_is_stored() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    ana.say("as ana");
    olive.read();
    // Admissions are dated in whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(1));
    let (link, _steward) = (olive.invite([]), olive.steward());
    ana.ok(["leave"]);
    crate::harness::until("she has left", || ana.status()["membership"] == "left");
    ana.ok(["name", "anna"]);
    ana.ok(["join", &link]);
    assert!(olive.roster().contains(&"anna".into()));
}
