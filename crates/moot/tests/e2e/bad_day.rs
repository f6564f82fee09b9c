//! What the command line says when something else has gone wrong too.

use std::fs;

use crate::harness::{Kind, World};

#[test]
fn an_emptied_or_missing_database_sends_nothing_to_another_community() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let address = olive.field(["address"], "address");
    let id = olive.list(["communities"], "id").remove(0);
    olive.ok(["create", "Other", "--relay", world.relays[0].url()]);
    olive.ok(["use", &id]);
    let file = olive.home.join("communities").join(&id).join("state.db");
    let damaged = format!("{} is damaged", file.display());
    fs::write(&file, []).unwrap();
    olive.fails(["send", "general", "private words"], &damaged);
    fs::remove_file(&file).unwrap();
    olive.fails(["send", "general", "private words"], &damaged);
    assert!(olive.list(["-c", "Other", "read", "general"], "text").is_empty());

    olive.ok(["forget", "--force", &id]);
    olive.ok(["recover", &address]);
    olive.say("back again");
}

#[test]
fn a_missing_folder_sends_nothing_to_another_community() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let address = olive.field(["address"], "address");
    let id = olive.list(["communities"], "id").remove(0);
    olive.ok(["create", "Other", "--relay", world.relays[0].url()]);
    olive.ok(["use", &id]);
    fs::remove_dir_all(olive.home.join("communities").join(&id)).unwrap();
    olive.fails(["send", "general", "private words"], "is missing from this home");
    assert!(olive.list(["-c", "Other", "read", "general"], "text").is_empty());

    olive.ok(["recover", &address]);
    olive.ok(["forget", "--force", &id]);
    olive.fails(["send", "general", "private words"], "was forgotten");
    olive.ok(["use", "Other"]);
    olive.say("in the only one left");
}

#[test]
fn a_queued_leave_is_not_forgotten_unasked() {
    let mut world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    world.only([]);
    ana.start(["leave", "--timeout", "1"]).exits(3);
    ana.fails(["forget", "Commons"], "has not taken effect");
}

#[test]
fn nor_is_a_block_by_one_who_is_out() {
    let mut world = World::on(Kind::Ours, 1);
    let [ana, bo] = world.admit(["ana", "bo"]);
    bo.ok(["dm", "ana", "hello"]);
    world.owner.ok(["kick", "ana"]);
    ana.status();
    let bo = bo.key();
    world.only([]);
    ana.ok(["dms", "block", &bo, "--timeout", "1"]);
    ana.fails(["forget", "Commons"], "a block");
}

#[test]
fn nothing_is_concluded_from_relays_that_were_not_read() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [mo, _]) = (world.owner.clone(), world.admit(["mo", "ana"]));
    olive.ok(["grant", "mo", "moderator"]);
    mo.ok(["timeout", "ana", "1h"]);
    let thief = mo.key();
    olive.status();
    mo.ok(["lockdown", "on"]);
    world.only([]);
    olive.fails(["undo", &thief, "--since", "0", "--timeout", "1"], "to know all that they did");
    olive.fails(["approve", "--all", "--timeout", "1"], "not known yet");
}

#[test]
fn a_key_from_another_community_is_not_reported_as_dealt_with() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [spam]) = (&world.owner, world.admit(["spam"]));
    let key = spam.key();
    olive.ok(["create", "Other", "--relay", world.relays[0].url()]);
    olive.ok(["channel", "create", "den", "--private"]);
    for command in ["kick KEY", "timeout KEY 1h", "unban KEY", "channel remove den KEY"] {
        olive.fails(command.replace("KEY", &key).split(' '), "no member called");
    }
    olive.fails(["undo", &key, "--since", "0"], "no member called");
    assert!(olive.start(["ban", &key]).exits(0).errors().contains("never been a member here"));
    olive.ok(["unban", &key]);
}

#[test]
fn a_leave_does_not_overtake_a_message_of_another_process() {
    let world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    world.owner.ok(["channel", "set", "general", "--slow-mode", "1h"]);
    let _steward = world.owner.steward();
    ana.say("one");
    let sender = ana.start(["send", "general", "goodbye", "--timeout", "1h"]);
    sender.prints("waiting for slow mode");
    assert!(ana.start(["leave"]).exits(3).errors().contains("earlier messages go first"));
    drop(sender);
    assert!(ana.start(["leave"]).exits(3).errors().contains("earlier messages go first"));
    assert_eq!(world.owner.roster(), ["olive", "ana"]);
}
