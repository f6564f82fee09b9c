//! Links are not signed, so anyone who ever had one can change its relays, its owner and its control key.

use std::time::Duration;

use folkmoot_client::{Command, Event, Joining, Membership, Progress, StaffCommand};
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::{Address, Invite};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::ControlKey;
use moot_lab::simulate::{Relay, RelayPlot};

use crate::moot::*;

/// The link over which a mirror is filled.
const MIRRORING: usize = usize::MAX - 2;

/// Starts Yul on a new device, from a link with this address.
fn open_on_new_device(moot: &mut Moot, address: Address) {
    let genuine = std::mem::replace(&mut moot.address, address);
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.address = genuine;
}

#[test]
fn a_links_relay_neither_makes_a_quorum_nor_saves_a_message() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    let old_log = moot.fold(XAN);
    let old_envelopes: Vec<_> =
        moot.relays[0].as_ref().unwrap().events().map(String::from).collect();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(20);

    // Xan's relay shows the genesis first, so that Yul asks to join. It never acknowledges that request, which keeps
    // Yul there for a moment. Then it shows the rest of the log from before the ban.
    let (xans, mut withheld) = (moot.relays.len(), false);
    let plot = RelayPlot { feeds: false, page: 500, tricks: Vec::new() };
    moot.relays.push(Some(Relay::new(&plot)));
    moot.publish(XAN, |publisher, rng| publisher.control(old_log.genesis().unwrap(), 0, rng));
    moot.tamper = Box::new(move |passing| {
        let is_ack = passing.relay == xans && passing.frame.is_ok();
        let dropped = is_ack && !std::mem::replace(&mut withheld, true);
        if dropped { Vec::new() } else { vec![passing.frame] }
    });
    let forged = Address { relays: vec![format!("ws://{xans}")], ..moot.address.clone() };
    open_on_new_device(&mut moot, forged.clone());
    moot.command(YUL, Command::Join(Box::new(Invite { address: forged, ..invite })));
    moot.wait(1);
    let caught_up_with_xan = moot.members[YUL].client.status().caught_up;
    for envelope in old_envelopes {
        let now = Duration::from_millis(moot.now().unix_ms);
        let frame = format!(r#"["EVENT",{envelope}]"#);
        moot.relays[xans].as_mut().unwrap().handle_text(now, MIRRORING, &frame).unwrap();
    }
    let newest = old_log.events().next_back().unwrap();
    moot.publish(XAN, |publisher, rng| publisher.control(newest, 0, rng));
    moot.wait(1);
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("after the ban") });
    moot.wait(20);

    let saved_on = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Outbox { progress: Progress::Saved { relays, .. }, .. } => Some(*relays),
        _ => None,
    });
    assert_eq!(saved_on.min(), Some(3));
    assert_eq!(moot.shown(ANN), ["after the ban"]);
    assert!(moot.shown(XAN).is_empty());
    assert!(!caught_up_with_xan);
}

fn assert_refused_as_forged(moot: &mut Moot, forged: Address) {
    open_on_new_device(moot, forged);
    moot.wait(10);
    let status = moot.members[YUL].client.status();
    assert_eq!(status.membership, Membership::Joining(Joining::LinkForged));
    assert!(!status.caught_up);
    assert!(moot.members[YUL].log.is_empty());
}

#[test]
fn a_link_that_names_another_owner_is_refused() {
    let mut moot = Moot::new();
    let forged = Address { owner: moot.key(XAN), ..moot.address.clone() };
    assert_refused_as_forged(&mut moot, forged);
}

/// Under a control key of its own, the forger alone would decide which events its victim sees, on any relay.
#[test]
fn a_link_with_another_control_key_is_refused() {
    let mut moot = Moot::new();
    let forged = Address { control: ControlKey(Secret([7; 32])), ..moot.address.clone() };
    let (log, genuine) = (moot.fold(XAN), std::mem::replace(&mut moot.address, forged.clone()));
    for event in log.events() {
        let offset = log.offset(event.id()).unwrap();
        moot.publish(XAN, |publisher, rng| publisher.control(event, offset, rng));
    }
    moot.address = genuine;
    assert_refused_as_forged(&mut moot, forged);
}

fn is_saved(moot: &Moot) -> bool {
    let saved =
        |event: &Event| matches!(event, Event::Outbox { progress: Progress::Saved { .. }, .. });
    moot.members[YUL].events.iter().any(saved)
}

/// Every relay loses a ban and its rotation, after the owner has made a link. Gives that link, and one from before.
fn links_ahead_of_the_relays() -> (Moot, Address, Address) {
    let mut moot = Moot::on(3, true);
    let earlier = moot.members[OWNER].client.address();
    moot.discarding = vec![0, 1, 2];
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(3);
    moot.members.iter_mut().for_each(|member| member.running = false);
    moot.discarding.clear();
    let link = moot.members[OWNER].client.address();
    (moot, link, earlier)
}

#[test]
fn a_new_device_sends_nothing_until_it_has_the_rotation_that_its_link_names() {
    for opens_another in [false, true] {
        let (mut moot, link, earlier) = links_ahead_of_the_relays();
        open_on_new_device(&mut moot, link.clone());
        moot.wait(5);
        moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("secret") });
        moot.wait(60);
        assert!(!is_saved(&moot));
        assert_eq!(moot.members[YUL].client.address().epoch, link.epoch, "it would be forgotten");
        let now = moot.now();
        match opens_another {
            true => moot.members[YUL].client.open_link(now, earlier.epoch),
            false => moot.wake(OWNER),
        }
        moot.wait(60);
        assert!(is_saved(&moot), "opens another: {opens_another}");
    }
}

#[test]
fn a_member_who_cannot_find_a_links_rotation_is_warned_and_carries_on() {
    let (mut moot, link, _) = links_ahead_of_the_relays();
    moot.wake(YUL);
    let now = moot.now();
    moot.members[YUL].client.open_link(now, link.epoch);
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("hello") });
    moot.wait(10);
    assert!(is_saved(&moot) && moot.members[YUL].client.status().behind_link);
}
