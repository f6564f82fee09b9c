//! Requests and invites that are pending while staff or the relays are away.

use crate::harness::{Kind, World, until};

#[test]
fn leaving_and_joining_again_with_no_staff_online_keeps_her_in_though_another_process_runs() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana, bo]) = (&world.owner, world.admit(["ana", "bo"]));
    let (link, _follower) = (olive.invite([]), ana.follow());
    assert_eq!(ana.field(["leave", "--timeout", "3"], "state"), "leaving");
    ana.ok(["join", &link]);
    bo.ok(["leave", "--timeout", "3"]);
    let _steward = olive.steward();
    until("the steward has answered the requests", || bo.status()["membership"] == "left");
    assert_eq!(olive.roster(), ["olive", "ana"]);
}

#[test]
fn a_leave_that_no_relay_has_taken_is_queued() {
    let mut world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    world.relays[0].restart_with(&["--max-storage-bytes", "1"]);
    ana.start(["leave", "--timeout", "3"]).exits(3);
    world.relays[0].restart_with(&[]);
    let _steward = world.owner.steward();
    until("the leave is answered", || ana.status()["membership"] == "left");
}

#[test]
fn forgetting_a_community_takes_back_the_request_to_join_it() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, ana) = (world.owner.clone(), world.home("ana").init());
    let joining = ana.start(["join", &olive.invite(["--approval"])]);
    until("she waits", || olive.list(["applicants"], "name") == ["ana"]);
    drop(joining);
    world.only([]);
    ana.fails(["forget", "Commons"], "could not be taken back");
    world.only([0]);
    ana.ok(["forget", "Commons"]);
    assert!(olive.list(["applicants"], "name").is_empty());
}

#[test]
fn an_invite_that_cannot_be_saved_is_either_never_made_or_comes_with_its_link() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, ana) = (world.owner.clone(), world.home("ana").init());
    world.only([]);
    olive.fails(["invite", "--timeout", "1"], "cannot make an invite");
    world.relays[0].restart_with(&["--max-storage-bytes", "1"]);
    let queued = olive.start(["invite", "--timeout", "8"]).exits(3).errors();
    world.relays[0].restart_with(&[]);
    let _steward = olive.steward();
    until("it is saved", || olive.status()["queued"] == 0);
    ana.ok(["join", &queued]);
    assert_eq!(olive.list(["invites"], "id").len(), 1);
}

#[test]
fn a_dead_invite_does_not_shut_away_what_a_leaver_had_read() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    let (link, _steward) = (olive.invite([]), olive.steward());
    olive.ok(["revoke", &link]);
    ana.say("hello");
    ana.ok(["leave", "--timeout", "1m"]);
    ana.fails(["join", &link], "revoked");
    assert_eq!(ana.read(), ["hello"]);
}

#[test]
fn an_invite_to_relays_that_have_all_been_replaced_is_listed_so_and_does_not_hang() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, ana, spare) =
        (world.owner.clone(), world.home("ana").init(), world.spare_relay("spare"));
    let link = olive.invite([]);
    assert!(
        olive.start(["relays", "set", spare.url()]).exits(0).errors().contains("Make new invites")
    );
    let new = olive.field(["invite"], "id");
    for invite in olive.json(["invites"]).as_array().unwrap() {
        assert_eq!(invite["left_behind"], invite["id"] != new);
    }
    world.only([]);
    assert!(ana.start(["join", &link]).exits(3).errors().contains("has probably moved"));
}
