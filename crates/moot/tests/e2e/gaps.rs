//! What a device has not fetched does not make it show old text, or find nothing.

use std::thread::sleep;
use std::time::Duration;

use crate::harness::{Kind, World};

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
