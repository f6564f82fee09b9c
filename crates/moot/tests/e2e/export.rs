//! Exporting history to a folder.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::harness::{Kind, World};

/// The index, and the posts of each channel in it.
fn read(folder: &str) -> (Value, Vec<Vec<Value>>) {
    let text = |path: &str| fs::read_to_string(Path::new(folder).join(path)).unwrap();
    let index: Value = text("index.json").parse().unwrap();
    let posts = index["channels"].as_array().unwrap().iter().map(|channel| {
        text(channel["path"].as_str().unwrap()).lines().map(|line| line.parse().unwrap()).collect()
    });
    (index.clone(), posts.collect())
}

#[test]
fn an_export_has_what_a_reader_is_shown_with_its_files_or_says_what_it_lacks() {
    let mut world = World::on(Kind::Ours, 3);
    let ([ann, bo], olive) = (world.admit(["ann", "bo"]), world.owner.clone());
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    let numbers = Vec::from_iter((0..1_100).map(|number| number.to_string()));
    ann.start(["send", "general", "-", "--lines"]).input(&numbers.join("\n")).exits(0);
    fs::write(path("plans.txt"), "the plans").unwrap();
    let edited = ann.field(["send", "general", "draft", "--file", &path("plans.txt")], "id");
    let [deleted, removed] =
        ["oops", "rude"].map(|text| ann.field(["send", "general", text], "id"));
    // first-dm-is-refused
    ann.ok(["dm", "bo", "between us"]);
    bo.ok(["dms", "accept", "ann"]);
    bo.ok(["read", "general", "--limit", "3"]);
    olive.ok(["read", "general", "--limit", "3"]);
    ann.ok(["edit", &edited, "two\nlines"]);
    ann.ok(["delete", &deleted]);
    olive.ok(["remove", &removed]);

    let counts = bo.json(["export-history", &path("all")]);
    assert_eq!(counts, json!({ "channels": 1, "messages": 1_101, "files": 1 }));
    let (index, channels) = read(&path("all"));
    let (last, earlier) = channels[0].split_last().unwrap();
    assert!(earlier.iter().map(|post| &post["text"]).eq(&numbers) && last["text"] == "two\nlines");
    let file = path(&format!("all/{}", last["files"][0]["path"].as_str().unwrap()));
    assert!(fs::read(file).unwrap() == b"the plans" && index["incomplete"] == json!([]));
    bo.fails(["export-history", &path("all")], "is not empty");
    bo.fails(["export-history", &path("plans.txt")], "cannot make");

    bo.ok(["export-history", &path("direct"), "--dm", "ann"]);
    assert_eq!(read(&path("direct")).1.concat()[0]["text"], "between us");

    world.only([]);
    bo.start(["export-history", &path("offline")]).exits(4);
    let (index, channels) = read(&path("offline"));
    let reasons = index["incomplete"].to_string();
    assert!(reasons.contains("could not be fetched") && reasons.contains("plans.txt is missing"));
    assert_eq!(channels[0].len(), 1_101);
}

#[test]
fn an_export_after_leaving_has_the_private_channels() {
    let world = World::on(Kind::Ours, 3);
    let ([ann], olive) = (world.admit(["ann"]), &world.owner);
    olive.ok(["channel", "create", "board", "--private"]);
    olive.ok(["channel", "add", "board", "ann"]);
    let _steward = olive.steward();
    ann.ok(["send", "board", "minutes"]);
    ann.ok(["read", "board"]);
    ann.ok(["leave"]);
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("all").display().to_string();
    ann.start(["export-history", &path]).wait();
    assert!(read(&path).1.iter().flatten().any(|post| post["text"] == "minutes"));
}

#[test]
fn a_former_channel_makes_no_search_or_export_incomplete() {
    let world = World::on(Kind::Ours, 3);
    let ([ann], olive) = (world.admit(["ann"]), &world.owner);
    olive.ok(["channel", "create", "board", "--private"]);
    olive.ok(["channel", "add", "board", "ann"]);
    let _steward = olive.steward();
    ann.ok(["send", "board", "minutes"]);
    ann.ok(["read", "board"]);
    olive.ok(["channel", "remove", "board", &ann.key()]);
    ann.ok(["search", "minutes"]);
    let folder = tempfile::tempdir().unwrap();
    ann.ok(["export-history", &folder.path().join("all").display().to_string()]);
}

#[test]
fn an_export_fetches_the_rest_of_a_former_channel_or_says_that_it_lacks_some() {
    let mut world = World::on(Kind::Ours, 3);
    let ([ann], olive) = (world.admit(["ann"]), world.owner.clone());
    olive.ok(["channel", "create", "board", "--private"]);
    olive.ok(["channel", "add", "board", "ann"]);
    ann.ok(["send", "board", "agenda"]);
    olive.ok(["send", "board", "motion"]);
    olive.ok(["rotate", "--channel", "board"]);
    olive.ok(["send", "board", "minutes"]);
    olive.ok(["channel", "remove", "board", &ann.key()]);
    olive.ok(["send", "board", "not for Ann"]);
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();

    world.only([]);
    ann.start(["export-history", &path("offline"), "--timeout=1"]).exits(4);
    assert!(read(&path("offline")).0["incomplete"].to_string().contains("board"));
    world.only(0..3);
    ann.ok(["export-history", &path("all")]);
    let posts = read(&path("all")).1.concat();
    assert!(
        posts.iter().map(|post| &post["text"]).eq(["agenda", "motion", "minutes"]),
        "{posts:?}"
    );
    assert_eq!(ann.list(["search", "minutes"], "text"), ["minutes"]);
}

#[test]
fn someone_who_has_left_fetches_no_later_posts_of_a_private_channel() {
    let world = World::on(Kind::Ours, 1);
    let ([ann], olive) = (world.admit(["ann"]), &world.owner);
    olive.ok(["channel", "create", "board", "--private"]);
    olive.ok(["channel", "add", "board", "ann"]);
    let steward = olive.steward();
    let root = ann.field(["send", "board", "minutes"], "id");
    olive.ok(["read", "board"]);
    olive.ok(["reply", &root, "before", "--thread"]);
    // Keys that have just changed outlast a leave, so she could open all that follows.
    olive.ok(["rotate"]);
    olive.ok(["rotate", "--channel", "board"]);
    ann.ok(["leave"]);
    crate::harness::until("she has left", || olive.roster() == ["olive"]);
    drop(steward);
    std::thread::sleep(std::time::Duration::from_secs(6));
    olive.ok(["reply", &root, "tide after", "--thread"]);
    let later = olive.field(["send", "board", "tide later"], "id");
    let log = olive.ok(["log"]);
    assert!(log.trim_end().ends_with(" left"), "a key has changed since: {log}");
    assert_eq!(ann.list(["thread", &root], "text"), ["minutes", "before"]);
    ann.fails(["thread", &olive.field(["link", &later], "link")], "not yours to read");
    assert!(ann.list(["search", "tide"], "text").is_empty());
}

#[test]
fn someone_who_has_left_reads_no_later_public_posts() {
    let world = World::on(Kind::Ours, 1);
    let ([ann], olive) = (world.admit(["ann"]), &world.owner);
    olive.say("before");
    let _steward = olive.steward();
    ann.ok(["leave"]);
    std::thread::sleep(std::time::Duration::from_secs(6));
    olive.say("later");
    assert_eq!(ann.read(), ["before"]);
}
