//! Being late makes no more work, and background work stays within its budget.

use std::time::Duration;

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;

use crate::moot::*;
use crate::moves::stop;
use crate::refills::{post_many, posts_on, wipe};
use crate::tallying::tallied_ids;
use crate::traffic::{BOTH_KINDS, general_address};

/// Five relays. Only the owner, who is the steward, is online.
fn with_a_steward_alone() -> Moot {
    let mut moot = Moot::on(5, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(1);
    stop(&mut moot, ANN..=YUL);
    moot
}

fn attempts(moot: &Moot) -> Vec<usize> {
    (0..4).map(|relay| moot.attempts(OWNER, relay)).collect()
}

/// The relay has all the posts, and marks that say so. It lacks only their tally.
#[test]
fn copying_a_tally_fetches_nothing_from_before_the_marks() {
    let (mut moot, posts) = (with_a_steward_alone(), 600);
    moot.post(XAN, "first", moot.now().unix_ms);
    while tallied_ids(&mut moot, 0) == 0 {
        moot.wait(1);
    }
    moot.wait(32);
    (0..posts).for_each(|n| moot.post(XAN, &format!("{n:3000}"), moot.now().unix_ms));
    moot.wait(70);
    moot.reconnect(OWNER, 4);
    moot.wait(10);
    moot.part(OWNER, [4]);
    moot.wait(20);
    assert_eq!([0, 4].map(|relay| tallied_ids(&mut moot, relay)), [posts + 1, 1]);

    let (connections, before) = (attempts(&moot), moot.members[OWNER].received_bytes);
    moot.part(OWNER, []);
    moot.wait(20);
    assert_eq!((tallied_ids(&mut moot, 4), attempts(&moot)), (posts + 1, connections));
    let bytes = moot.members[OWNER].received_bytes - before;
    assert!(bytes < posts * 100, "{bytes}");
}

/// The steward has been away while so many posts were said, and the last relay has kept none of them.
fn with_an_empty_relay(posts: usize) -> Moot {
    let mut moot = with_a_steward_alone();
    stop(&mut moot, [OWNER]);
    moot.discarding = vec![4];
    post_many(&mut moot, posts);
    moot.wait(900);
    moot.discarded = 0;
    moot.restart_with_records(OWNER);
    moot
}

#[test]
fn a_relay_that_discards_its_copies_is_given_few_and_is_filled_once_it_keeps_them() {
    let (mut moot, posts) = (with_an_empty_relay(6_000), 6_000);
    moot.members[OWNER].lag = TICK;
    moot.wait(3_600);
    assert!((256..posts).contains(&moot.discarded), "{} copies", moot.discarded);
    moot.discarding.clear();
    moot.wait(2 * 3_600);
    assert_eq!(posts_on(&mut moot, 4), posts);
}

/// Each time it passes the read-back, and looks like a relay that has just lost its disk.
#[test]
fn a_relay_that_loses_a_large_history_again_and_again_is_charged_all_of_it() {
    let (mut moot, posts) = (with_a_steward_alone(), 300);
    (0..posts).for_each(|n| moot.post(XAN, &format!("{n:15000}"), moot.now().unix_ms));
    let refills = (0..6).filter(|_| {
        wipe(&mut moot, 4);
        moot.wait(400);
        posts_on(&mut moot, 4) == posts
    });
    assert!((3..=4).contains(&refills.count()));
    moot.wait(3_600);
    assert_eq!(posts_on(&mut moot, 4), posts);
}

#[test]
fn a_relay_that_is_often_down_in_a_busy_spell_is_filled_each_time_and_after_a_wipe() {
    let (mut moot, each) = (with_a_steward_alone(), 300);
    moot.wait(200);
    for outage in 1..=4 {
        let server = moot.stop_relay(4);
        (0..each).for_each(|n| moot.post(XAN, &format!("{outage}{n:15000}"), moot.now().unix_ms));
        moot.wait(30);
        moot.relays[4] = server;
        moot.wait(400);
        assert_eq!(posts_on(&mut moot, 4), outage * each);
    }
    wipe(&mut moot, 4);
    moot.wait(400);
    assert_eq!(posts_on(&mut moot, 4), 4 * each);
}

/// She is stopped with a sync and a post unanswered.
#[test]
fn a_member_who_was_stopped_keeps_the_relays_whose_answers_she_has_yet_to_read() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(5, feeds);
        let connections = attempts(&moot);
        moot.members[OWNER].lag = Duration::from_secs(50);
        moot.command(OWNER, Command::Send { channel: moot.general(), body: Body::text("hi") });
        moot.tick();
        moot.members[OWNER].running = false;
        moot.wait(49);
        (moot.members[OWNER].running, moot.members[OWNER].lag) = (true, Duration::ZERO);
        moot.wait(10);
        assert_eq!((moot.shown(YUL).contains(&"hi"), attempts(&moot)), (true, connections));
    }
}

/// The first relay has every other post, so its pages reach further back than those of the three that have all. The last was down.
#[test]
fn a_refill_beside_a_relay_with_holes_announces_no_late_finds() {
    let (mut moot, posts) = (with_a_steward_alone(), 3_000);
    let (away, key) = (moot.stop_relay(4), moot.secret_key(XAN));
    for number in 0..posts {
        moot.wait(u64::from(number % 100 == 0));
        let (content, sealed, to) = moot.seal(XAN, &format!("old {number}"), moot.now().unix_ms);
        let (control, date) = (&moot.address.control, moot.unix_s());
        let envelope = Publisher { control, key: &key, date }.message(&content, &sealed, &to);
        (number % 2..4).for_each(|relay| moot.publish_to(relay, &envelope.frame));
    }
    moot.wait(100);
    (moot.relays[4], moot.discarding) = (away, vec![0]);
    moot.members[OWNER].cost = Default::default();
    moot.wait(30);
    assert_eq!(posts_on(&mut moot, 4), posts);
    let address = general_address(&mut moot).to_string();
    let stored = moot.relays[1].as_ref().unwrap().events().filter(|json| json.contains(&address));
    assert_eq!(stored.count(), posts, "the rest are announcements");
    let sent = moot.members[OWNER].cost.bytes_out;
    assert!(sent < (posts + posts / 2) * 700, "{sent}");
}
