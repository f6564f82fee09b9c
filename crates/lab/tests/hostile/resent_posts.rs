//! A post that a rotation overtakes is sealed again, and must stand in one place whichever copy a reader gets.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_client::{Command, Event, StaffCommand};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;

use crate::hidden_pasts::sealed_under;
use crate::moot::*;

/// Xan posts ten times, `apart_ms` apart. Only two relays take those copies, and then the key changes.
/// Gives the dates of the copies of each post that Yul is sent.
fn dates_of_copies(feeds: bool, apart_ms: u64) -> Vec<BTreeSet<u64>> {
    let mut moot = Moot::on(8, feeds);
    moot.command(XAN, Command::Typing);
    moot.wait(2);
    moot.swallowing = (2..8).collect();
    for number in 0..10 {
        let body = Body::text(number.to_string());
        moot.command(XAN, Command::Send { channel: moot.general(), body });
        (0..Duration::from_millis(apart_ms).div_duration_f32(TICK) as u32)
            .for_each(|_| moot.tick());
    }
    moot.swallowing.clear();
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(20);
    assert_eq!(sealed_under(&moot, XAN).iter().filter(|&&used| used == moot.epoch()).count(), 10);
    let dates = |number: u32| {
        let copies = moot.members[YUL].events.iter().filter_map(|event| match event {
            Event::Message(copy) if copy.message.content.body == Body::text(number.to_string()) => {
                Some(copy.at_ms)
            }
            _ => None,
        });
        copies.collect()
    };
    (0..10).map(dates).collect()
}

#[test]
fn both_copies_have_the_first_date() {
    for feeds in [true, false] {
        let dates = dates_of_copies(feeds, 100);
        assert!(dates.iter().all(|copies| copies.len() == 1) && dates.is_sorted(), "{dates:?}");
    }
}

#[test]
fn once_one_is_too_old_for_that_the_later_ones_still_follow_it() {
    for apart_ms in [400, 480, 520, 600] {
        let dates = dates_of_copies(true, apart_ms);
        assert!(dates.iter().map(BTreeSet::last).is_sorted(), "{apart_ms}: {dates:?}");
    }
}
