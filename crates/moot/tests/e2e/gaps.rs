//! What a device has not fetched does not make it show old text, or find nothing.

use std::thread::sleep;
use std::time::Duration;

use crate::harness::{Kind, Member, World, until};

/// Relays list by the second, so what is said after this is on another page.
fn let_a_second_pass() {
    sleep(Duration::from_millis(2_100));
}

#[test]
fn an_old_page_has_the_edits_and_deletions_from_the_time_after_it() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [bo]) = (&world.owner, world.admit(["bo"]));
    let [secret, typo, last] = ["my password", "typo", "last"].map(|text| olive.say(text));
    assert_eq!(bo.read().len(), 3);
    let_a_second_pass();
    olive.ok(["delete", &secret]);
    olive.ok(["edit", &typo, "fixed"]);
    assert_eq!(bo.list(["read", "general", "--before", &last], "text"), ["fixed"]);
}

#[test]
fn a_search_finds_what_this_device_has_never_read_or_says_that_it_could_not_look() {
    let mut world = World::on(Kind::Ours, 8);
    let (olive, [bo]) = (world.owner.clone(), world.admit(["bo"]));
    olive.ok(["channel", "create", "log"]);
    olive.ok(["send", "log", "a kraken"]);
    let_a_second_pass();
    let lines = String::from_iter((0..100).map(|number| format!("tide {number}\n")));
    olive.start(["send", "log", "-", "--lines"]).input(&lines).exits(0);
    assert_eq!(bo.list(["search", "kraken"], "text"), ["a kraken"]);
    olive.say("another kraken");
    assert_eq!(bo.list(["search", "kraken"], "text"), ["another kraken", "a kraken"]);
    assert_eq!(bo.list(["search", "kraken", "--channel", "log"], "text"), ["a kraken"]);
    assert_eq!(olive.list(["search", "kraken", "--all"], "text").len(), 2);

    world.only(0..5);
    assert!(
        bo.start(["search", "mermaid", "--all"]).exits(4).errors().contains("was not searched")
    );
    assert!(bo.start(["search", "mermaid"]).exits(4).errors().contains("was not searched"));
}

/// Says more than the first fetch of a search takes.
fn bury(member: &Member) {
    let_a_second_pass();
    let lines = String::from_iter((0..100).map(|number| format!("tide {number}\n")));
    member.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
}

#[test]
fn search_does_not_skip_the_posts_just_before_a_first_follow_or_just_after_it() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [bo]) = (&world.owner, world.admit(["bo"]));
    olive.say("a kraken");
    bury(olive);
    let follower = bo.follow();
    let_a_second_pass();
    drop(follower);
    olive.say("another kraken");
    bury(olive);
    assert_eq!(bo.list(["search", "kraken", "--all"], "text"), ["another kraken", "a kraken"]);
}

#[test]
fn a_thread_has_a_root_that_waited_in_the_outbox() {
    let mut world = World::on(Kind::Ours, 3);
    let (olive, [bo]) = (world.owner.clone(), world.admit(["bo"]));
    world.only([]);
    olive.queue("root");
    (0..3).for_each(|_| let_a_second_pass());
    world.only(0..3);
    olive.say("later");
    let root = olive.list(["search", "root"], "id").remove(0);
    let reply = olive.field(["reply", &root, "reply", "--thread"], "id");
    let link = olive.field(["link", &reply], "link");
    assert_eq!(bo.list(["thread", &link], "text"), ["root", "reply"]);
}

#[test]
fn pins_say_so_if_a_pinned_post_may_be_on_relays_that_are_down() {
    let mut world = World::on(Kind::Ours, 8);
    let (olive, [ann, bo]) = (world.owner.clone(), world.admit(["ann", "bo"]));
    olive.ok(["settings", "--quorum", "3"]);
    world.only(0..3);
    let post = ann.say("rules");
    olive.read_partly();
    world.only(3..8);
    olive.ok(["pin", &post]);
    assert!(bo.start(["pins", "general"]).exits(4).errors().contains("did not answer"));
    world.only(0..8);
    assert_eq!(bo.list(["pins", "general"], "text"), ["rules"]);
}

#[test]
fn a_post_whose_deletion_may_have_been_left_on_former_relays_is_not_called_current() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ada, bo]) = (&world.owner, world.admit(["ada", "bo"]));
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    ada.ok(["channel", "add", "den", "bo"]);
    let post = ada.field(["send", "den", "my password"], "id");
    ada.ok(["pin", &post]);
    assert_eq!(bo.list(["pins", "den"], "text"), ["my password"]);
    ada.ok(["delete", &post]);
    let new = world.spare_relay("new");
    olive.ok(["relays", "set", new.url(), "--anyway"]);
    assert!(bo.start(["pins", "den"]).exits(4).errors().contains("gave them up"));
}

#[test]
fn what_was_read_while_the_relays_ran_on_temporary_folders_is_read_again() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [bo]) = (world.owner.clone(), world.admit(["bo"]));
    olive.say("a kraken");
    (0..3).for_each(|_| bury(&olive));
    let (folder, aside) = (world.relays[0].data().to_owned(), world.home("aside").home);
    world.only([]);
    std::fs::rename(&folder, &aside).unwrap();
    world.only([0]);
    olive.ok(["relays", "go-on"]);
    let _steward = olive.steward();
    until("the relay is refilled", || bo.start(["members"]).wait().success());
    crate::shown::talk_on(&olive);
    assert!(bo.list_partly(["search", "kraken", "--all"], "text").is_empty());

    world.only([]);
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::rename(aside, folder).unwrap();
    world.only([0]);
    olive.ok(["relays", "go-on"]);
    until("the relay is trusted", || bo.start(["members"]).wait().success());
    // What was said on the temporary folder has gone with it.
    assert_eq!(bo.list_partly(["search", "kraken", "--all"], "text"), ["a kraken"]);
    olive.ok(["format", "accept"]);
    assert_eq!(bo.list(["search", "kraken", "--all"], "text"), ["a kraken"]);
}

#[test]
fn an_old_post_has_the_reactions_from_the_time_after_it() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ann, bo, cy]) = (&world.owner, world.admit(["ann", "bo", "cy"]));
    let [rules, next] = ["rules", "next"].map(|text| olive.say(text));
    olive.ok(["pin", &rules]);
    let [rules, next] = [rules, next].map(|id| olive.field(["link", &id], "link"));
    (0..3).for_each(|_| let_a_second_pass());
    olive.ok(["react", &rules, "👍"]);
    let reads: [&[&str]; 3] =
        [&["pins", "general"], &["thread", &rules], &["read", "general", "--before", &next]];
    for (reader, read) in [ann, bo, cy].iter().zip(reads) {
        let posts = reader.json(read.iter().copied());
        assert_eq!(posts[0]["reactions"][0]["emoji"], "👍", "{read:?}");
    }
}

#[test]
fn an_old_post_has_the_reactions_that_lie_under_many_later_messages() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [bo]) = (&world.owner, world.admit(["bo"]));
    let rules = olive.say("rules");
    olive.ok(["pin", &rules]);
    assert_eq!(bo.list(["pins", "general"], "text"), ["rules"]);
    olive.ok(["react", &rules, "👍"]);
    for _ in 0..2 {
        let_a_second_pass();
        olive.start(["send", "general", "-", "--lines"]).input(&"tide\n".repeat(600)).exits(0);
    }
    bury(olive);
    assert_eq!(bo.json(["pins", "general"])[0]["reactions"][0]["emoji"], "👍");
}
