//! When a command fails, its reason and its exit code are true.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Kind, World};

#[test]
fn an_account_whose_ban_was_lifted_is_not_told_that_it_left() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    olive.ok(["ban", "ana"]);
    olive.ok(["unban", "ana"]);
    assert_eq!(ana.status()["membership"], "unbanned");
    ana.fails(["read", "general", "--follow"], "your ban was lifted");
}

#[test]
fn a_new_device_on_stalled_relays_says_that_it_does_not_know_yet() {
    let world = World::on(Kind::Ours, 3);
    let olive = &world.owner;
    olive.say("hello");
    let (address, phone) = (olive.field(["address"], "address"), olive.second_device("phone"));
    world.relays.iter().for_each(|relay| relay.signal(Signal::STOP));
    for question in [["recover", &address], ["read", "general"]] {
        let asked = phone.start(question.into_iter().chain(["--json", "--timeout", "2"])).exits(4);
        let answer: Value = serde_json::from_str(&asked.output()).unwrap();
        assert!(answer["incomplete"].to_string().contains("not known yet"), "{answer}");
    }

    world.relays.iter().for_each(|relay| relay.signal(Signal::CONT));
    phone.ok(["recover", &address]);
    assert_eq!(phone.read(), ["hello"]);
    phone.fails(["read", "nowhere"], "no channel called");
}

#[test]
fn a_community_that_every_relay_denies_having_cannot_be_recovered() {
    let mut world = World::on(Kind::Ours, 1);
    let address = world.owner.field(["address"], "address");
    world.relays[0].restore(&[]);
    let phone = world.owner.second_device("phone");
    phone.fails(["recover", &address], "no relay has this community");
}

/// The sender cannot tell a relay that refuses its message from one that only says so and passes it on.
#[test]
fn a_message_that_went_out_before_its_sender_was_banned_ends_as_unconfirmed() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (world.owner.clone(), world.admit(["ana"]));
    world.relays[0].restart_with(&["--max-event-bytes", "3000"]);
    let sender = ana.start(["send", "general", &"x".repeat(3_000), "--json", "--timeout", "10m"]);
    sender.prints("too few relays have acknowledged");
    olive.ok(["ban", "ana"]);

    let answer: Value = serde_json::from_str(&sender.exits(5).output()).unwrap();
    assert_eq!(answer["state"], "unconfirmed");
    assert!(answer["id"].is_string(), "{answer}");
    assert!(answer["reason"].as_str().unwrap().contains("banned"), "{answer}");
}

#[test]
fn a_message_that_waits_for_slow_mode_does_not_blame_the_relays() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    olive.ok(["channel", "set", "general", "--slow-mode", "1h"]);
    ana.say("one");
    let sending = ana.start(["send", "general", "two", "--timeout", "1h"]);
    sending.prints("waiting for slow mode…");
}

#[test]
fn nobody_is_said_to_be_taken_out_of_a_channel_that_they_were_not_in() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana, bo]) = (&world.owner, world.admit(["ana", "bo"]));
    olive.ok(["channel", "create", "den", "--private"]);
    olive.ok(["channel", "add", "den", &ana.key()]);
    let said = olive.ok(["channel", "remove", "den", &bo.key()]);
    assert!(said.contains("#den did not include bo") && !said.contains("Took"), "{said}");
    let said = olive.ok(["channel", "remove", "den", &ana.key()]);
    assert!(said.starts_with("Took ana") && !said.contains("did not include"), "{said}");
}

#[test]
fn the_owners_other_devices_are_not_called_offline_after_a_move() {
    let world = World::on(Kind::Ours, 3);
    let (olive, address) = (&world.owner, world.owner.field(["address"], "address"));
    let phones = Vec::from_iter((0..12).map(|n| olive.second_device(&format!("phone-{n}"))));
    phones.iter().for_each(|phone| _ = phone.ok(["recover", &address]));
    let new = ["new-0", "new-1", "new-2"].map(|name| world.spare_relay(name));
    olive.ok(["relays", "set"].into_iter().chain(new.iter().map(|relay| relay.url())));
    olive.ok(["channel", "create", "later"]);
    for phone in phones {
        assert_eq!(phone.list(["channels"], "name"), ["general", "later"]);
    }
}
