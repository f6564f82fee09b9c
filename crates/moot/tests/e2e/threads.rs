//! Threads, pins and links, on homes that have never read the channel.

use crate::harness::{Kind, World};

#[test]
fn a_link_leads_to_a_whole_thread_without_the_rest_of_its_channel() {
    let world = World::on(Kind::Ours, 3);
    let [ann, bo, xan] = world.admit(["ann", "bo", "xan"]);
    let (olive, root) = (&world.owner, ann.say("root"));
    let first = ann.field(["reply", &root, "first", "--thread"], "id");
    olive.ok(["rotate"]);
    xan.read();
    xan.ok(["reply", &first, "spam"]);
    let second = ann.field(["reply", &first, "second"], "id");
    ann.ok(["reply", &root, "a plain reply"]);
    ann.ok(["edit", &first, "first, edited"]);
    let link = ann.field(["link", &second], "link");
    assert_eq!(bo.list(["thread", &link], "text"), ["root", "first, edited", "spam", "second"]);

    olive.ok(["ban", "xan", "--purge"]);
    assert_eq!(bo.list(["thread", &root], "text"), ["root", "first, edited", "second"]);
    let posts = olive.json(["read", "general"]);
    assert_eq!(
        (&posts[0]["replies"]["count"], &posts[0]["replies"]["unread"]),
        (&2.into(), &2.into())
    );
    assert!(posts[2]["thread"] == *root && posts[3]["thread"].is_null());
    assert_eq!(bo.json(["read", "general"])[0]["replies"]["unread"], 0);

    bo.fails(["thread", &link[..link.len() - 1]], "not the whole of a link");
    let forged = format!("{}{}", &link[..link.len() - 40], "0".repeat(40));
    bo.fails(["thread", &forged], "could not be fetched");
}

#[test]
fn a_thread_that_cannot_be_fetched_says_so() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, root) = (world.owner.clone(), world.owner.say("root"));
    olive.ok(["reply", &root, "first", "--thread"]);
    world.only([]);
    assert_eq!(olive.list_partly(["thread", &root], "text"), ["root", "first"]);
}

#[test]
fn only_staff_pin_and_a_pin_shows_only_what_would_be_shown_anyway() {
    let world = World::on(Kind::Ours, 3);
    let [ann, bo] = world.admit(["ann", "bo"]);
    let (olive, posts) =
        (&world.owner, ["rules", "spam", "regret", "old news"].map(|text| ann.say(text)));
    ann.fails(["pin", &posts[0]], "your role does not allow this");
    olive.read();
    posts.iter().for_each(|post| drop(olive.ok(["pin", post])));
    ann.ok(["edit", &posts[0], "new rules"]);
    olive.ok(["remove", &posts[1]]);
    ann.ok(["delete", &posts[2]]);
    assert_eq!(bo.list(["pins", "general"], "text"), ["old news", "new rules"]);
    olive.ok(["pin", &posts[3], "--remove"]);
    assert_eq!(bo.list(["pins", "general"], "text"), ["new rules"]);
    assert!(bo.ok(["log"]).contains("unpinned a message in #general"));
}

#[test]
fn a_thread_waits_for_no_key_from_a_members_absence() {
    let world = World::on(Kind::Ours, 1);
    let ([ann], olive) = (world.admit(["ann"]), &world.owner);
    let root = olive.say("root");
    ann.read();
    let _steward = olive.steward();
    ann.ok(["leave"]);
    crate::harness::until("she has left", || olive.roster() == ["olive"]);
    olive.ok(["rotate"]);
    olive.ok(["reply", &root, "in her absence", "--thread"]);
    ann.ok(["join", &olive.invite([])]);
    // Under the 5 s for which a key is awaited.
    assert_eq!(ann.list(["thread", &root, "--timeout", "4s"], "text"), ["root"]);
}
