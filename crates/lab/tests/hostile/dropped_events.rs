//! Stock relays that store a control event, and do not push it to a member who is listening.

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::wire::{Envelope, KIND, Place};

use crate::moot::*;
use crate::witnesses::{say, sealed_under};

fn push_nothing_to_yul(moot: &mut Moot) {
    moot.tamper = Box::new(|passing| {
        let is_dropped = passing.member == YUL && passing.live;
        if is_dropped { Vec::new() } else { vec![passing.frame] }
    });
}

/// Yul has just connected, so it is 20 s before she next asks for all control events.
fn freshly_checked() -> Moot {
    let mut moot = Moot::on(8, false);
    moot.restart_with_records(YUL);
    moot.wait(1);
    moot
}

fn bury_rotations(moot: &mut Moot, key: &SecretKey) {
    let address = [moot.address.control.address(Place::Rotations)];
    for n in 0..8 {
        let junk = Envelope::new(key, KIND, moot.unix_s() + 1, &address, &[n; 300]);
        (0..8).for_each(|relay| moot.publish_to(relay, &junk.frame));
    }
}

#[test]
fn a_rotation_is_found_before_a_send_whoever_has_buried_it() {
    for is_talking in [false, true] {
        for burier in [None, Some(XAN), Some(MEG)] {
            let mut moot = freshly_checked();
            push_nothing_to_yul(&mut moot);
            if is_talking {
                say(&mut moot, YUL);
            }
            moot.wait(1);
            moot.members[YUL].events.clear();
            let key = burier.map(|member| moot.secret_key(member));
            // No sync of hers falls between the rotation and the junk.
            moot.members[YUL].running = false;
            moot.ban(OWNER, moot.key(XAN));
            key.iter().for_each(|key| bury_rotations(&mut moot, key));
            moot.members[YUL].running = true;
            moot.wait(9);
            say(&mut moot, YUL);
            moot.wait(5);
            assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "{is_talking} {burier:?}");
        }
    }
}

#[test]
fn a_rotation_is_found_after_junk_has_paused_the_subscription_to_them() {
    let mut moot = freshly_checked();
    let (address, key) = ([moot.address.control.address(Place::Rotations)], moot.secret_key(XAN));
    for n in 0..4 {
        let junk = Envelope::new(&key, KIND, moot.unix_s(), &address, &[n; 20_000]);
        (0..8).for_each(|relay| moot.publish_to(relay, &junk.frame));
    }
    say(&mut moot, YUL);
    moot.wait(1);
    moot.members[YUL].events.clear();
    push_nothing_to_yul(&mut moot);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(9);
    say(&mut moot, YUL);
    moot.wait(1);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

#[test]
fn a_ban_that_no_rotation_follows_is_found_too() {
    let mut moot = Moot::on(8, false);
    push_nothing_to_yul(&mut moot);
    moot.members[OWNER].running = false;
    moot.ban(MEG, moot.key(XAN));
    moot.members[MEG].running = false;
    moot.wait(60);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
}
