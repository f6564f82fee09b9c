//! What a follower is shown of the time in which it was cut off.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Kind, World};

#[test]
fn a_follower_is_shown_what_it_missed_before_a_lockdown_with_a_mark() {
    let mut world = World::on(Kind::Ours, 1);
    let (olive, [ana, bot]) = (world.owner.clone(), world.admit(["ana", "bot"]));
    let follower = bot.follow();
    follower.signal(Signal::STOP);
    world.only([]);
    world.only([0]);
    ana.say("before the lockdown");
    // Dates count whole seconds.
    std::thread::sleep(Duration::from_secs(1));
    olive.ok(["lockdown", "on"]);
    // So that the relay does not send the message as one that has only just arrived.
    world.only([]);
    world.only([0]);
    follower.signal(Signal::CONT);
    follower.prints("before the lockdown");
    let post: Value = serde_json::from_str(follower.output().lines().last().unwrap()).unwrap();
    assert_eq!(post["unverified"], true);
}

#[test]
fn a_follower_does_not_print_what_its_backlog_passed_over() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [bot]) = (&world.owner, world.admit(["bot"]));
    // More mentions than a backlog has, in seconds that the first page does not reach.
    olive.start(["send", "general", "-", "--lines"]).input(&"@bot\n".repeat(700)).exits(0);
    std::thread::sleep(Duration::from_secs(3));
    olive.start(["send", "general", "-", "--lines"]).input(&"late\n".repeat(50)).exits(0);
    let follower = bot.start(["--json", "read", "general", "--follow", "-n", "2"]);
    follower.prints("were skipped");
    olive.say("first");
    follower.prints("first");
    // It fetches the rest at once, as the first would after a while.
    let _other = bot.follow();
    olive.say("second");
    follower.prints("second");
    assert_eq!(follower.output().matches("@bot").count(), 0);
}
