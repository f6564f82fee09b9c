//! Ctrl-Z.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{Kind, MOOT, World, until};

#[test]
fn ctrl_z_leaves_no_database_locked() {
    let world = World::on(Kind::Ours, 1);
    let [ana] = world.admit(["ana"]);
    let mut job = Command::new(MOOT);
    job.process_group(0);
    let follower = ana.start_with(job, ["read", "general", "--follow"]);
    follower.prints("Following");
    let folder = std::fs::read_dir(ana.home.join("communities")).unwrap().next().unwrap().unwrap();
    let other = rusqlite::Connection::open(folder.path().join("messages.db")).unwrap();
    // The follower's write cannot end before this one has.
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    world.owner.say("one");
    std::thread::sleep(Duration::from_secs(2));
    follower.signal(Signal::TSTP);
    std::thread::sleep(Duration::from_millis(500));
    assert!(!follower.is_stopped(), "it stopped in the middle of a write");
    other.execute_batch("COMMIT").unwrap();
    until("it has stopped", || follower.is_stopped());
    world.owner.say("two");
    assert_eq!(ana.read(), ["one", "two"]);
    follower.signal(Signal::CONT);
    follower.prints("two");
}

#[test]
fn a_resumption_is_never_missed_however_soon_it_comes() {
    let world = World::on(Kind::Ours, 1);
    let mut job = Command::new(MOOT);
    job.process_group(0);
    let follower = world.owner.start_with(job, ["read", "general", "--follow"]);
    follower.prints("Following");
    for micros in 0..600 {
        follower.signal(Signal::TSTP);
        let sent = Instant::now();
        while sent.elapsed() < Duration::from_micros(micros) {}
        follower.signal(Signal::CONT);
        std::thread::sleep(Duration::from_millis(3));
        assert!(!follower.is_stopped(), "it missed one after {micros} µs");
    }
    follower.signal(Signal::TSTP);
    until("it has stopped", || follower.is_stopped());
}
