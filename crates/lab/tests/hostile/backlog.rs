//! More chat than a client can keep in mind, while a relay is away or a key is late. None of it may be lost, or come twice.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::Command;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::{Envelope, KIND, Tag};

use crate::moot::*;

/// Only Xan and Yul are left running, to spare the others the flood.
fn two_alone(moot: &mut Moot) -> Tag {
    [OWNER, ANN, MEG].into_iter().for_each(|member| moot.members[member].running = false);
    moot.command(XAN, Command::Unfollow(moot.general()));
    moot.wait(1);
    Tag::channel(&moot.seal(XAN, "", 0).2, moot.general())
}

fn flood(moot: &mut Moot, address: Tag, count: u32) {
    for number in 0..count {
        moot.publish(XAN, |publisher, _| {
            Envelope::new(publisher.key, KIND, publisher.date, &[address], &number.to_be_bytes())
        });
    }
}

/// Counts the whole events that reach Yul from now on.
fn downloads(moot: &mut Moot) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    moot.tamper = Box::new(move |passing| {
        let is_event = passing.member == YUL && passing.frame.starts_with(r#"["EVENT""#);
        counted.set(counted.get() + usize::from(is_event));
        vec![passing.frame]
    });
    count
}

#[test]
fn a_relay_that_returns_makes_a_busy_reader_download_nothing_again() {
    let mut moot = Moot::on(3, true);
    let address = two_alone(&mut moot);
    flood(&mut moot, address, 2_000);
    moot.wait(1);
    let away = moot.stop_relay(0);
    for _ in 0..60 {
        flood(&mut moot, address, 1_000);
        moot.wait(1);
    }
    let downloads = downloads(&mut moot);
    moot.relays[0] = away;
    moot.wait(10);
    assert!(moot.members[YUL].client.status().relays[0].caught_up);
    assert_eq!(downloads.get(), 0);
}

#[test]
fn chat_that_overflows_before_its_rotation_is_known_is_fetched_again() {
    let mut moot = Moot::on(3, false);
    // Everything at the chat's address passes, and the rest waits.
    let address = Tag::channel(&moot.seal(XAN, "", 0).2, moot.general()).to_string();
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    moot.tamper = Box::new(move |passing| {
        if passing.member != YUL || passing.frame.contains(&address) {
            return vec![passing.frame];
        }
        holding.borrow_mut().push((passing.relay, passing.frame));
        Vec::new()
    });
    let before = moot.epoch();
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(2);
    assert_ne!(moot.epoch(), before);
    assert_eq!(moot.fold(YUL).epoch(Scope::Community), Some(before));

    let texts: Vec<_> = (0..3_000).map(|number| format!("{number:03500}")).collect();
    texts.iter().for_each(|text| moot.post(XAN, text, moot.now().unix_ms));
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, YUL, frame));
    moot.wait(5);
    let shown: std::collections::BTreeSet<_> = moot.shown(YUL).into_iter().collect();
    assert_eq!(shown.len(), texts.len());
}

/// How long each member takes to connect again once a relay is back, with `others` away too.
fn reconnections(others: usize) -> Vec<Duration> {
    let mut moot = Moot::on(8, true);
    let away = moot.stop_relay(0);
    moot.wait(60);
    (1..=others).for_each(|relay| _ = moot.stop_relay(relay));
    moot.relays[0] = away;
    let (back, mut waits) = (moot.now().elapsed, Vec::new());
    while waits.len() < moot.members.len() {
        moot.tick();
        let connected = moot.members.iter().filter(|m| m.client.status().relays[0].connected);
        waits.resize(connected.count(), moot.now().elapsed - back);
        assert!(moot.now().elapsed < back + Duration::from_secs(25));
    }
    waits
}

#[test]
fn members_return_to_a_relay_at_leisure_only_while_they_have_all_the_others() {
    let hurried = Duration::from_millis(4_100);
    assert!(reconnections(0).iter().any(|&wait| wait > hurried));
    assert!(reconnections(1).iter().all(|&wait| wait <= hurried));
}
