//! Filters on the command line, and what they do to posts that a home has stored.

use serde_json::{Value, json};

use crate::harness::{Kind, Member, World, until};

const SCAM: &str = "@ana free coins at https://scam.example";

/// Each post's mark, and whether it mentions the reader.
fn marks(reader: &Member) -> Value {
    let posts = reader.json(["read", "general"]);
    posts.as_array().unwrap().iter().map(|it| json!([it["mark"], it["mentions_me"]])).collect()
}

#[test]
fn an_entry_folds_earlier_posts_and_edits_until_it_is_taken_back() {
    let world = World::on(Kind::Ours, 1);
    let ([ana, xan], olive) = (world.admit(["ana", "xan"]), &world.owner);
    xan.say(SCAM);
    assert_eq!(marks(&ana), json!([[null, true]]));
    xan.ok(["edit", &xan.say("hello"), "see SCAM.example"]);
    xan.fails(["filter", "add", "--word", "hello"], "does not allow");
    olive.fails(["filter", "add", "--domain", "scam"], "not a domain");
    olive.ok(["filter", "add", "--domain", "https://scam.example/x", "--word", "free nitro"]);
    assert_eq!(xan.json(["filter"])["domains"], json!(["scam.example"]));
    assert_eq!(olive.field(["filter", "test", "Free-Nitro"], "blocked"), "the word “free nitro”");
    xan.fails(["send", "general", SCAM], "blocks the domain scam.example");

    assert_eq!(marks(&ana), json!([["blockedDomain", false], ["blockedDomain", false]]));
    assert!(!ana.ok(["read", "general"]).contains(".example"));
    olive.ok(["filter", "remove", "--domain", "scam.example"]);
    assert_eq!(marks(&ana), json!([[null, true], [null, false]]));
    assert_eq!(ana.read(), [SCAM, "see SCAM.example"]);
}

#[test]
fn many_posts_are_removed_without_a_ban_and_can_come_back() {
    let world = World::on(Kind::Ours, 1);
    let ([ana, xan], olive) = (world.admit(["ana", "xan"]), &world.owner);
    let ids = ["one", "two", "three"].map(|text| xan.say(text));
    ana.say("stop");
    assert_eq!(ana.read().len(), 4);
    olive.ok(["remove", "--by", &xan.key(), "--since", "1h"]);
    xan.say("sorry");
    assert_eq!(ana.read(), ["stop", "sorry"]);
    olive.ok(["remove", "--by", &xan.key(), "--restore"]);
    assert_eq!([ana.read().len(), olive.read().len()], [5, 5]);
    olive.ok(["remove", &ids[0], &ids[2]]);
    assert_eq!(ana.read(), ["two", "stop", "sorry"]);
}

#[test]
fn a_steward_times_out_whoever_floods_through_the_ordinary_program() {
    let world = World::on(Kind::Ours, 1);
    let ([xan], olive) = (world.admit(["xan"]), &world.owner);
    olive.ok(["filter", "set", "--flood-timeout", "1h"]);
    let steward = olive.steward();
    // A flood is tried again, should the machine be too slow for it to be one.
    until("the steward acts", || {
        let flood = "https://scam.example\n".repeat(200);
        assert!(!xan.start(["send", "general", "-", "--lines"]).input(&flood).wait().success());
        steward.output().contains("done by a steward, unasked")
    });
    until("the timeout is saved", || {
        let mut send = xan.start(["send", "general", "hello"]);
        !send.wait().success() && send.errors().contains("timed out")
    });
}
