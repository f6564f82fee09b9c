//! A new device finds all that it needs after the community has changed hands.

use folkmoot_client::{Command, StaffCommand, Succession};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Place, Received};

use crate::moot::*;
use crate::moves::{Move, NEW, stop};
use crate::old_decisions::set_steward;
use crate::successions::{paper, try_to_succeed};
use crate::traffic::{BOTH_KINDS, junk};

fn hand_over(moot: &mut Moot, from: usize, to: usize) {
    set_steward(moot, to, true);
    let succession = Succession { paper: paper(moot), heir: moot.key(to), theft: None };
    try_to_succeed(moot, from, succession).unwrap();
}

fn there_and_back() -> Moot {
    let mut moot = Moot::on(3, true);
    hand_over(&mut moot, OWNER, XAN);
    hand_over(&mut moot, XAN, OWNER);
    moot
}

fn assert_a_new_device_catches_up(moot: &mut Moot) {
    stop(moot, OWNER..=YUL);
    let device = moot.second_device(YUL);
    moot.wait(20);
    assert_eq!(moot.fold(device).fingerprint(), moot.fold(OWNER).fingerprint());
    assert_eq!(moot.members[device].client.address().relays, moot.address.relays);
}

#[test]
fn a_move_takes_every_succession_along() {
    let mut moot = there_and_back();
    Move::new(&mut moot).in_full();
    let (author, address) =
        (moot.fold(OWNER).recovery_key(), moot.address.control.address(Place::Successions));
    for relay in moot.relays[NEW].iter().flatten() {
        let held = relay.events().map(|json| Received::parse(json).unwrap());
        let held = held.filter(|it| Some(it.pubkey) == author && it.addresses.contains(&address));
        assert_eq!(held.count(), 2);
    }
    assert_a_new_device_catches_up(&mut moot);
}

/// As after a move by an earlier release.
#[test]
fn the_owner_gives_the_relays_the_successions_that_they_lack() {
    let mut moot = there_and_back();
    let authority = moot.fold(OWNER);
    let first = authority.events().find(|it| Some(it.signer()) == authority.recovery_key());
    let address = moot.address.control.address(Place::Event(first.unwrap().id()));
    (0..40).for_each(|_| _ = moot.invite());
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_at(address));
    stop(&mut moot, OWNER..=YUL);
    moot.restart(OWNER);
    moot.wait(20);
    assert_a_new_device_catches_up(&mut moot);
}

/// The founder delivered the first key. After some junk, or her own events read twice, searches keep to the staff.
#[test]
fn a_new_device_gets_the_keys_that_former_staff_delivered() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("early") });
        hand_over(&mut moot, OWNER, XAN);
        moot.order(XAN, StaffCommand::Rotate(Scope::Community));
        stop(&mut moot, OWNER..=YUL);
        let device = moot.second_device(YUL);
        moot.wait(10);
        moot.restart_with_records(device);
        moot.wait(10);
        let (address, now) = (moot.address.control.address(Place::Rotations), moot.unix_s());
        for _ in 0..16 {
            let envelope = junk(&mut moot, address, now);
            (0..3).for_each(|relay| moot.publish_to(relay, &envelope.frame));
        }
        moot.wait(10);
        moot.command(device, Command::History { channel: moot.general(), until: None, count: 10 });
        moot.wait(30);
        assert_eq!(moot.shown(device), ["early"], "feeds: {feeds}");
    }
}
