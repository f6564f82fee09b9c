//! A connection that has been dead for a while is asked for all that it missed, whatever else the reader does meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{Command, Event};

use crate::moot::*;

fn leave_yul_alone(moot: &mut Moot) {
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
}

fn open_another_channel(moot: &mut Moot) {
    let mut channel = moot.general();
    channel.0[5] ^= 1;
    moot.command(YUL, Command::Follow { channel, since_ms: None });
}

fn told_of_gap(moot: &Moot) -> bool {
    moot.members[YUL].events.iter().any(|event| matches!(event, Event::Gap { .. }))
}

/// How many of 90 messages Yul never shows, when for 90 s the relays deliver at a fifth of the rate that it takes.
fn lost_to_congestion(opens_a_channel: bool) -> usize {
    let mut moot = Moot::on(8, true);
    leave_yul_alone(&mut moot);
    for second in 0..90 {
        moot.members[YUL].lag = Duration::from_secs(4 * second);
        moot.post(XAN, &format!("{second}"), moot.now().unix_ms);
        if second == 40 && opens_a_channel {
            open_another_channel(&mut moot);
        }
        moot.wait(1);
    }
    moot.members[YUL].lag = Duration::ZERO;
    moot.wait(600);
    assert!(moot.members[YUL].client.status().relays.iter().all(|relay| relay.caught_up));
    assert!(!told_of_gap(&moot));
    90 - BTreeSet::from_iter(moot.shown(YUL)).len()
}

#[test]
fn opening_a_channel_behind_congested_relays_loses_nothing_in_the_others() {
    assert_eq!([false, true].map(lost_to_congestion), [0, 0]);
}

/// Whether a message is shown that only three relays saved, while Yul's connections to those were dead.
fn shown_from_three(opens_a_channel: bool) -> bool {
    let mut moot = Moot::on(8, true);
    leave_yul_alone(&mut moot);
    moot.tamper = Box::new(|p| Vec::from_iter((p.relay >= 3).then_some(p.frame)));
    let others = moot.relays.split_off(3);
    moot.post(XAN, "hello", moot.now().unix_ms);
    moot.relays.extend(others);
    moot.wait(20);
    if opens_a_channel {
        open_another_channel(&mut moot);
    }
    moot.wait(15);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(300);
    assert!(!told_of_gap(&moot));
    moot.shown(YUL).contains(&"hello")
}

#[test]
fn opening_a_channel_while_three_connections_are_dead_loses_nothing_that_they_saved() {
    assert_eq!([false, true].map(shown_from_three), [true, true]);
}
