//! Member roles on the command line.

use serde_json::json;

use crate::harness::{Kind, World};

#[test]
fn a_role_opens_a_channel_until_it_is_taken() {
    let world = World::on(Kind::Ours, 3);
    let ([ann, bo], olive) = (world.admit(["ann", "bo"]), &world.owner);
    olive.ok(["role", "create", "Deck crew"]);
    olive.ok(["channel", "create", "deck", "--role", "deck crew"]);
    olive.ok(["send", "deck", "first"]);
    olive.ok(["role", "give", "@Deck crew", "ann", "bo"]);
    assert_eq!(bo.list(["read", "deck"], "text"), ["first"]);
    assert_eq!(olive.json(["role", "take", "Deck crew", "bo"])["rotated"], true);
    ann.ok(["send", "deck", "second"]);
    assert_eq!(olive.list(["read", "deck"], "text"), ["first", "second"]);
    assert_eq!(bo.list(["channels"], "name"), ["general"]);
    assert_eq!(bo.list(["members", "--role", "Deck crew"], "name"), ["olive", "ann"]);

    bo.fails(["role", "pick", "Deck crew"], "not open");
    ann.fails(["role", "give", "Deck crew", "bo"], "your role does not allow this");
    olive.fails(["channel", "add", "deck", "bo"], "use `moot role give`");
    olive.fails(["role", "give", "admin", "bo"], "is a staff role");
    olive.fails(["role", "create", "Everyone"], "already");
    olive.fails(["role", "create", "deck crew", "--rank", "5"], "already");

    olive.ok(["grant", "bo", "admin"]);
    olive.ok(["role", "create", "Council", "--managed-by", "100"]);
    bo.fails(["role", "give", "Council", "bo"], "rank 100 or more");
    bo.fails(["channel", "create", "chamber", "--role", "Council"], "rank 100 or more");
    bo.ok(["role", "give", "Deck crew", "bo"]);
    assert!(olive.ok(["demote", "bo"]).contains("no longer has the role Deck crew"));
    assert!(olive.ok(["role", "delete", "Deck crew"]).contains("#deck has gone with it"));
    assert_eq!(ann.list(["channels"], "name"), ["general"]);
}

#[test]
fn members_pick_roles_that_let_them_post_and_be_mentioned() {
    let world = World::on(Kind::Ours, 3);
    let ([ann, bo], olive) = (world.admit(["ann", "bo"]), &world.owner);
    olive.ok(["role", "create", "Birders", "--open", "--mentionable"]);
    olive.ok(["role", "create", "Heralds", "--open"]);
    olive.ok(["channel", "create", "news", "--announcement-only", "--posters", "Heralds"]);
    olive.ok(["role", "create", "Salt, sand"]);
    olive.ok([
        "channel",
        "set",
        "general",
        "--posters",
        "Salt, sand",
        "--posters",
        "Birders, Heralds",
    ]);
    assert_eq!(olive.json(["channels"])[0]["posters"].as_array().unwrap().len(), 3);
    ann.start(["--timeout", "3s", "role", "pick", "Birders"]).exits(3);
    assert_eq!(ann.list(["outbox"], "text"), ["pick the role Birders"]);
    ann.fails(["outbox", "--cancel", &ann.list(["outbox"], "id")[0]], "moot role drop");
    let _steward = olive.steward();
    ann.ok(["role", "pick", "Birders"]);
    ann.ok(["role", "pick", "Heralds"]);
    assert_eq!(bo.json(["members"])[1]["roles"], json!(["Birders", "Heralds"]));
    ann.ok(["send", "news", "a heron"]);
    bo.fails(["send", "news", "me too"], "only staff may post");
    assert_eq!(bo.list(["read", "news"], "text"), ["a heron"]);

    bo.say("@birders look");
    let barred = bo.start(["send", "general", "@everyone and @Heralds"]).exits(0).errors();
    assert!(
        barred.contains("@everyone notifies nobody") && barred.contains("@Heralds notifies nobody")
    );
    olive.say("@everyone hear this");
    let posts = ann.json(["read", "general"]);
    assert_eq!([0, 1, 2].map(|n| posts[n]["mentions_me"] == true), [true, false, true]);
    assert_eq!((&posts[2]["crowds"], &posts[2]["mentions"]), (&json!(["everyone"]), &json!([])));

    ann.ok(["role", "drop", "Heralds"]);
    ann.fails(["send", "news", "an egret"], "only staff may post");
    assert_eq!(bo.list(["read", "news"], "text"), ["a heron"]);
    assert!(bo.ok(["log"]).contains("gave up the role Heralds"));
}
