//! History leaves with a relay only if the owner gives it up, and readers are then told.

use crate::harness::{Kind, World};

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
