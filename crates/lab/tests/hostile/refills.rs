//! Stewards putting back, unasked, what a relay has lost.

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::ids::Scope;

use crate::moot::*;
use crate::throttle::Throttle;
use crate::traffic::general_address;

fn post_many(moot: &mut Moot, count: usize) {
    for number in 0..count {
        moot.post(XAN, &format!("old {number}"), moot.now().unix_ms);
        if number % 100 == 0 {
            moot.wait(1);
        }
    }
}

fn wipe(moot: &mut Moot, relay: usize) {
    let mut server = moot.stop_relay(relay);
    server.as_mut().unwrap().wipe();
    moot.relays[relay] = server;
}

fn posts_on(moot: &mut Moot, relay: usize) -> usize {
    let address = general_address(moot).to_string();
    moot.relays[relay].as_ref().unwrap().events().filter(|event| event.contains(&address)).count()
}

/// The members are quicker than the steward, and pass on the current epoch's event and its past.
#[test]
fn a_wiped_relay_gets_its_chat_back_whether_or_not_the_community_has_rotated() {
    for (feeds, rotates) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut moot = Moot::on(3, feeds);
        if rotates {
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        }
        post_many(&mut moot, 5);
        moot.members[OWNER].running = false;
        wipe(&mut moot, 2);
        moot.wait(30);
        moot.restart_with_records(OWNER);
        moot.wait(30);
        assert_eq!(posts_on(&mut moot, 2), 5, "feeds: {feeds}, rotates: {rotates}");
    }
}

#[test]
fn a_follower_is_neither_shown_nor_sent_the_old_messages_of_a_refill() {
    for feeds in [false, true] {
        let mut moot = Moot::on(3, feeds);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.members[YUL].running = false;
        post_many(&mut moot, 500);
        moot.wait(70);
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
        moot.wait(5);
        let before = moot.members[YUL].received_bytes;
        wipe(&mut moot, 2);
        moot.wait(30);
        assert_eq!(posts_on(&mut moot, 2), 500);
        moot.post(XAN, "new", moot.now().unix_ms);
        moot.wait(2);
        assert_eq!(moot.shown(YUL), ["new"], "feeds: {feeds}");
        let bytes = moot.members[YUL].received_bytes - before;
        assert!(bytes < 50_000, "{bytes} bytes, feeds: {feeds}");
    }
}

#[test]
fn a_refill_finishes_on_a_relay_that_takes_one_event_a_second() {
    let mut moot = Moot::on(3, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    post_many(&mut moot, 1_500);
    moot.throttle = Some(Throttle::new(1, 30));
    wipe(&mut moot, 2);
    moot.wait(2_400);
    assert_eq!(posts_on(&mut moot, 2), 1_500);
}

#[test]
fn a_relay_that_is_slow_to_take_its_copies_holds_up_no_other_refill() {
    let mut moot = Moot::on(5, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    post_many(&mut moot, 1_500);
    moot.swallowing = vec![3];
    wipe(&mut moot, 3);
    moot.wait(20);
    wipe(&mut moot, 4);
    moot.wait(20);
    assert_eq!(posts_on(&mut moot, 4), 1_500);
}
