//! Long copies among relays that serve them in bulk: few round trips, nothing twice, and progress to show.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{Cause, Copying, Event, GapChange, StaffCommand};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::publish::Publisher;

use crate::costs::Cost;
use crate::direct::{dm, history};
use crate::flooder::TICKS_A_SECOND;
use crate::moot::*;
use crate::moves::{Move, NEW, stop};
use crate::refills::{posts_on, wipe};

const POSTS: usize = 12_000;

/// Three relays with a history whose last second has as many posts as its first hour. Only the owner is online.
fn with_history(posts: usize) -> Moot {
    let mut moot = Moot::on(3, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(1);
    stop(&mut moot, OWNER..=YUL);
    let began = moot.unix_s();
    moot.pass_days(1);
    for number in 0..posts {
        let date = began + 300 * number.isqrt() as u64;
        let (content, sealed, address) = moot.seal(XAN, &format!("old {number}"), date * 1000);
        moot.publish(XAN, |publisher, _| {
            Publisher { date, ..publisher }.message(&content, &sealed, &address)
        });
    }
    moot
}

fn come_back_to_a_wiped_relay(moot: &mut Moot) {
    wipe(moot, 2);
    moot.restart_with_records(OWNER);
    moot.members[OWNER].cost = Cost::default();
}

/// Ticks until nothing is being copied any more, and gives what was shown meanwhile.
fn follow_copy(moot: &mut Moot) -> Vec<Copying> {
    let mut shown = Vec::new();
    for _ in 0..300 * TICKS_A_SECOND {
        moot.tick();
        match moot.members[OWNER].client.status().copying {
            Some(now) if shown.last() != Some(&*now) => shown.push(*now),
            None if !shown.is_empty() => return shown,
            _ => {}
        }
    }
    panic!("the copy never ended: {shown:?}");
}

#[test]
fn a_long_refill_takes_few_requests_sends_each_post_once_and_shows_how_far_it_is() {
    let mut moot = with_history(POSTS);
    come_back_to_a_wiped_relay(&mut moot);
    moot.members[OWNER].lag = Duration::from_millis(200);
    let shown = follow_copy(&mut moot);
    let Cost { fetches, bytes_out, .. } = moot.members[OWNER].cost;
    assert_eq!(posts_on(&mut moot, 2), POSTS);
    assert!(fetches < POSTS / 100, "{fetches} fetches");
    assert!(bytes_out < POSTS * 650, "{bytes_out} bytes");
    assert!(shown.iter().all(|each| each.relays == ["ws://2"] && each.done <= each.total));
    assert!(shown.is_sorted_by_key(|each| each.done));
    assert!(shown.last().unwrap().seconds_left.is_some());
}

#[test]
fn a_refill_goes_on_after_a_restart_and_sends_only_the_rest() {
    let posts = POSTS / 3;
    let mut moot = with_history(posts);
    come_back_to_a_wiped_relay(&mut moot);
    moot.members[OWNER].lag = Duration::from_millis(60);
    while moot.members[OWNER].cost.bytes_out < posts * 300 {
        moot.tick();
    }
    let rest = posts - posts_on(&mut moot, 2);
    assert!(rest > posts / 10 && rest < posts * 2 / 3, "{rest}");
    moot.restart_with_records(OWNER);
    moot.members[OWNER].cost = Cost::default();
    moot.wait(20);
    assert_eq!(posts_on(&mut moot, 2), posts);
    let sent = moot.members[OWNER].cost.bytes_out;
    // The rest is tallies, and her start.
    assert!(sent < rest * 650 + posts * 60, "{sent} bytes for {rest} posts");
}

/// Each source lacks other posts, and each target has other ones already, so no two list as far.
#[test]
fn a_move_leaves_nothing_behind_where_the_relays_hold_different_parts() {
    let mut moot = with_history(0);
    Move::new(&mut moot);
    let (newest, mut frames) = (moot.unix_s() - 3_600, BTreeSet::new());
    for number in 0..4_000_usize {
        let date = newest - number as u64 / 7;
        let (content, sealed, address) = moot.seal(XAN, &format!("old {number}"), date * 1000);
        let key = moot.secret_key(XAN);
        let publisher = Publisher { control: &moot.address.control, key: &key, date };
        let envelope = publisher.message(&content, &sealed, &address);
        let early = NEW.filter(|&relay| (number / (100 * relay)).is_multiple_of(relay - 1));
        for relay in early.chain([number / 900 % 3, number % 11 % 3]) {
            moot.publish_to(relay, &envelope.frame);
        }
        frames.insert(envelope.json().to_owned());
    }
    moot.restart_with_records(OWNER);
    moot.members[OWNER].lag = Duration::from_millis(40);
    moot.wait(1);
    Move::new(&mut moot).in_full();
    for relay in NEW {
        let held = moot.relays[relay].as_ref().unwrap().events();
        assert_eq!(held.filter(|&json| frames.contains(json)).count(), frames.len(), "{relay}");
    }
}

#[test]
fn a_running_member_sees_that_a_relay_was_refilled_after_most_had_been() {
    let mut moot = Moot::on(3, true);
    dm(&mut moot, XAN, YUL, "question");
    dm(&mut moot, YUL, XAN, "answer");
    moot.wait(1);
    stop(&mut moot, ANN..=YUL);
    wipe(&mut moot, 0);
    moot.wait(3);
    wipe(&mut moot, 1);
    moot.wait(10);
    moot.restart_with_records(YUL);
    moot.wait(5);
    wipe(&mut moot, 0);
    moot.wait(15);
    history(&mut moot, YUL, XAN);
    let left = moot.members[YUL].events.iter().flat_map(|event| match event {
        Event::GapsChanged { change: GapChange::Fetched { left, .. }, .. } => left.clone(),
        _ => Default::default(),
    });
    assert_eq!(Vec::from_iter(left.filter(|gap| matches!(gap.cause, Cause::Unread { .. }))), []);
}
