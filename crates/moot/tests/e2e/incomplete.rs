//! An answer that may lack something never looks like a whole one.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Kind, World, together, until};

#[test]
fn a_read_waits_for_relays_that_are_slow_to_connect() {
    let world = World::on(Kind::Ours, 3);
    let [ana] = world.admit(["ana"]);
    world.owner.say("hello");
    world.relays.iter().for_each(|relay| relay.signal(Signal::STOP));
    let read = ana.start(["read", "general", "--timeout", "60s"]);
    read.prints("offline");
    // Longer than a command gives relays that have refused its connection.
    std::thread::sleep(std::time::Duration::from_secs(2));
    world.relays.iter().for_each(|relay| relay.signal(Signal::CONT));
    assert!(read.exits(0).output().contains("hello"));
}

#[test]
fn every_question_asked_offline_is_answered_as_incomplete() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    olive.say("hello");
    let questions = [
        "read general",
        "search hello",
        "search hello --channel general",
        "members",
        "members --banned",
        "channels",
        "roles",
        "invites",
        "applicants",
        "log",
        "undo olive --since 1h --dry-run",
        "relays",
        "settings",
        "address",
    ];
    let whole = together(questions, |question| {
        (olive.ok(question.split(' ')), olive.json(question.split(' ')))
    });

    world.only([]);
    together(questions.into_iter().zip(whole), |(question, (text, json))| {
        let asked = olive.start(question.split(' ')).exits(4);
        assert_eq!(asked.output(), text, "{question}");
        assert!(asked.errors().contains("incomplete"), "{question}");

        let output = olive.start(question.split(' ').chain(["--json"])).exits(4).output();
        let answer: Value = serde_json::from_str(&output).unwrap();
        assert!(answer["incomplete"][0].as_str().unwrap().contains("offline"), "{question}");
        assert_eq!(answer["partial"], json, "{question}");
    });
    olive.start(["read", "general", "--follow", "--json"]).prints(r#"{"incomplete":["offline"#);
    let unknown = olive.start(["ban", "nobody", "--json"]).exits(1).output();
    assert!(unknown.contains("out of date"), "{unknown}");
}

#[test]
fn a_read_is_incomplete_once_a_saved_message_could_be_on_the_silent_relays_alone() {
    let mut world = World::new();
    world.owner.say("hello");
    world.only(0..6);
    assert_eq!(world.owner.read(), ["hello"]);
    world.only(0..5);
    assert_eq!(world.owner.read_partly(), ["hello"]);
}

#[test]
fn an_answer_cut_at_a_limit_that_nobody_gave_is_incomplete() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let lines = String::from_iter((0..101).map(|number| format!("tide {number}\n")));
    olive.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
    olive.start(["search", "tide"]).exits(4);
    assert_eq!(olive.list(["search", "tide", "--limit", "100"], "text").len(), 100);
}

#[test]
fn an_outbox_lists_what_another_command_is_waiting_for() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    world.only([]);
    let sender = olive.start(["send", "general", "hello", "--timeout", "10m"]);
    until("the message is queued", || olive.status()["queued"] == 1);
    assert_eq!(olive.list(["outbox"], "text"), ["hello"]);
    drop(sender);
    assert_eq!(olive.list(["outbox"], "text"), ["hello"]);
}

#[test]
fn a_leaver_is_given_no_blank_for_a_name_or_topic_that_she_cannot_read() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    olive.ok(["channel", "set", "general", "--topic", "tides"]);
    assert_eq!(ana.list(["channels"], "topic"), ["tides"]);
    let steward = olive.steward();
    ana.ok(["leave"]);
    drop(steward);
    olive.ok(["rotate"]);
    olive.ok(["channel", "set", "general", "--topic", "winds"]);
    olive.ok(["channel", "create", "later", "--topic", "rain"]);

    let answer = ana.json(["channels"]);
    let texts = |channel: &Value| {
        ["name", "topic", "unreadable"].map(|field| channel[field].to_string()).join(" ")
    };
    let mut texts = Vec::from_iter(answer.as_array().unwrap().iter().map(texts));
    texts.sort();
    assert_eq!(texts, [r#""general" null ["topic"]"#, r#"null null ["name","topic"]"#]);
    assert!(ana.ok(["channels"]).contains("name and topic set since you were out"));

    let folder = tempfile::tempdir().unwrap();
    let export = folder.path().join("export");
    ana.start(["export-history", export.to_str().unwrap()]).wait();
    let index: Value =
        serde_json::from_slice(&std::fs::read(export.join("index.json")).unwrap()).unwrap();
    let general = index["channels"].as_array().unwrap().iter().find(|it| it["name"] == "general");
    assert_eq!(general.unwrap()["unreadable"][0], "topic");
}
