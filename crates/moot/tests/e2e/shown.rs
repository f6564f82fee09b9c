//! What a device shows does not depend on when it was online.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use crate::harness::{Kind, MOOT, Member, World, until};

/// A fetch leaves its newest seconds open. This puts what has been said so far before those, and beyond the page that fetches them again.
pub fn talk_on(member: &Member) {
    for _ in 0..3 {
        std::thread::sleep(Duration::from_secs(1));
        member.start(["send", "general", "-", "--lines"]).input(&"talk\n".repeat(40)).exits(0);
    }
    std::thread::sleep(Duration::from_secs(folkmoot_client::RESUME_SLACK_S + 3));
}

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
    talk_on(olive);
    assert!(bo.list(["search", "--all", "recipe"], "text").is_empty());

    olive.ok(["undo", &mo.key(), "--since", "1h"]);
    assert_eq!(bo.list(["search", "--all", "recipe"], "text"), ["removed recipe", "purged recipe"]);
    let folder = tempfile::tempdir().unwrap();
    assert_eq!(bo.json(["export-history", folder.path().to_str().unwrap()])["messages"], 122);
}

#[test]
fn a_mention_from_before_a_lockdown_counts_once_that_is_over() {
    mention_before_a_lockdown(false, |_| {});
    mention_before_a_lockdown(true, |_| {});
}

#[test]
fn so_does_one_that_an_earlier_version_swallowed() {
    mention_before_a_lockdown(false, |member| {
        let mut folders = std::fs::read_dir(member.home.join("communities")).unwrap();
        let archive = folders
            .find_map(|it| Some(it.unwrap().path().join("messages.db")).filter(|it| it.exists()));
        let as_upgraded = "DELETE FROM unseen; INSERT INTO swallowed SELECT serial FROM posts";
        folkmoot_sqlite::open_plain(&archive.unwrap()).unwrap().execute_batch(as_upgraded).unwrap();
    });
}

#[test]
fn a_mention_from_before_its_authors_timeout_counts_once_that_is_over() {
    for (length, is_lifted) in [("1s", false), ("1h", true)] {
        let mut world = World::on(Kind::Ours, 1);
        let (olive, [bo, cy]) = (world.owner.clone(), world.admit(["bo", "cy"]));
        cy.say("@bo please call");
        std::thread::sleep(Duration::from_secs(1));
        olive.ok(["timeout", "cy", length]);
        world.only([]);
        world.only([0]);
        let found = || {
            bo.ok(["dms"]);
            bo.json(["search", "please"])[0]["mentions_me"].as_bool()
        };
        if is_lifted {
            until("the mention has come", || found().is_some());
            assert_eq!(found(), Some(false));
            olive.ok(["timeout", "cy", "0"]);
        }
        until("the mention counts", || found() == Some(true));
    }
}

#[test]
fn a_mention_from_the_second_in_which_slow_mode_began_counts() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [bo, cy]) = (world.owner.clone(), world.admit(["bo", "cy"]));
    let begun_ms = std::time::UNIX_EPOCH.elapsed().unwrap().subsec_millis();
    std::thread::sleep(Duration::from_millis((1_000 - begun_ms).into()));
    cy.say("@bo please call");
    olive.ok(["channel", "set", "general", "--slow-mode", "30s"]);
    world.only([]);
    world.only([0]);
    until("the mention counts", || {
        bo.ok(["dms"]);
        bo.json(["search", "please"])[0]["mentions_me"] == true
    });
}

fn mention_before_a_lockdown(in_its_second: bool, meanwhile: fn(&Member)) {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [bo, cy]) = (world.owner.clone(), world.admit(["bo", "cy"]));
    // Dates count whole seconds.
    let begun_ms = std::time::UNIX_EPOCH.elapsed().unwrap().subsec_millis();
    std::thread::sleep(Duration::from_millis((1_000 - begun_ms).into()));
    cy.say("@bo please call");
    std::thread::sleep(Duration::from_secs((!in_its_second).into()));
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
    meanwhile(&bo);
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

#[test]
fn a_reaction_that_was_fetched_during_its_authors_timeout_is_exported_after_it() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [bo, cy]) = (world.owner.clone(), world.admit(["bo", "cy"]));
    cy.ok(["react", &cy.say("a recipe"), "👍"]);
    // Dates count whole seconds.
    std::thread::sleep(Duration::from_secs(1));
    olive.ok(["timeout", &cy.key(), "1h"]);
    talk_on(&olive);
    let export = || {
        let folder = tempfile::tempdir().unwrap();
        bo.ok(["export-history", folder.path().to_str().unwrap()]);
        std::fs::read_to_string(folder.path().join("channels/001-general.jsonl")).unwrap()
    };
    assert!(!export().contains("👍"));
    olive.ok(["timeout", &cy.key(), "0"]);
    assert!(export().contains("👍"));
}

#[test]
fn deleted_words_leave_the_search_index() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [bo]) = (&world.owner, world.admit(["bo"]));
    let folder = std::fs::read_dir(bo.home.join("communities")).unwrap().next().unwrap().unwrap();
    let is_on_the_disk = |word: &[u8]| {
        let files = std::fs::read_dir(folder.path()).unwrap();
        let mut files = files.filter_map(|file| std::fs::read(file.unwrap().path()).ok());
        files.any(|bytes| bytes.windows(word.len()).any(|it| it == word))
    };
    let id = olive.say("zebrafish is my password");
    olive.ok(["edit", &id, "quagga is my password"]);
    for round in 0..6 {
        let lines = String::from_iter((0..150).map(|line| format!("tide{round}x{line} ebb\n")));
        olive.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
        assert_eq!(bo.list(["search", "password", "--all"], "id"), [id.as_str()]);
    }
    assert!(!is_on_the_disk(b"zebrafish") && is_on_the_disk(b"quagga"));
    olive.ok(["delete", &id]);
    assert!(bo.list(["search", "password"], "id").is_empty());
    assert!(!is_on_the_disk(b"zebrafish") && !is_on_the_disk(b"quagga"));
    assert_eq!(bo.list(["search", "tide3x149"], "text"), ["tide3x149 ebb"]);
}
