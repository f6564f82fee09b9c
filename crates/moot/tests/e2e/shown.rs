//! What a device shows does not depend on when it was online.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use crate::harness::{Kind, MOOT, World, until};

#[test]
fn an_undone_purge_or_removal_comes_back_in_search_and_exports() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [bo, cy, mo]) = (&world.owner, world.admit(["bo", "cy", "mo"]));
    olive.ok(["grant", &mo.key(), "moderator"]);
    cy.say("purged recipe");
    let removed = cy.say("removed recipe");
    mo.read();
    mo.ok(["remove", &removed]);
    mo.ok(["ban", &cy.key(), "--purge"]);
    assert!(bo.read().is_empty() && bo.list(["search", "recipe"], "text").is_empty());

    olive.ok(["undo", &mo.key(), "--since", "1h"]);
    assert_eq!(bo.list(["search", "recipe"], "text"), ["removed recipe", "purged recipe"]);
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(bo.json(["export-history", folder.path().to_str().unwrap()])["messages"], 2);
}

#[test]
fn a_mention_from_before_a_lockdown_counts_once_that_is_over() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [bo, cy]) = (world.owner.clone(), world.admit(["bo", "cy"]));
    cy.say("@bo please call");
    // Dates count whole seconds.
    std::thread::sleep(Duration::from_secs(1));
    olive.ok(["lockdown", "on"]);
    // So that the relay does not send the message as one that has only just arrived.
    world.only([]);
    world.only([0]);
    let found = || {
        bo.ok(["dms"]);
        bo.json(["search", "please"])[0]["mentions_me"].as_bool()
    };
    until("the mention has come", || found().is_some());
    assert_eq!(found(), Some(false));
    olive.ok(["lockdown", "off"]);
    until("the mention counts", || found() == Some(true));
}

#[test]
fn a_follower_whose_output_has_stalled_still_tells_of_a_deletion() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [bo]) = (&world.owner, world.admit(["bo"]));
    let post = olive.say("my password");
    let mut follower = Command::new(MOOT)
        .env_clear()
        .args(["read", "general", "--follow", "--home"])
        .arg(&bo.home)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("my password"));
    let say = |text: &str, times| {
        olive
            .start(["send", "general", "-", "--lines"])
            .input(&vec![text; times].join("\n"))
            .exits(0)
    };
    say(&"more than a pipe holds ".repeat(50), 100);
    olive.ok(["delete", &post]);
    say("more than a follower's queue holds", 8_500);
    olive.say("the last word");
    until("the follower has stored all", || bo.ok(["search", "last word"]).contains("the last"));

    let told = lines
        .take_while(|line| !line.contains("the last word"))
        .any(|line| line.starts_with("changed:"));
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert!(told);
}
