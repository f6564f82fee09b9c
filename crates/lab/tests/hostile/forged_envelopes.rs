//! A relay writes the owner's key on envelopes of its own. A client skips their signature only for a true event that is new to it.

use folkmoot_feeds::{Reply, Request};
use folkmoot_protocol::control::{Action, ControlEvent, Unverified};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Payload, Place};

use crate::moot::*;

const LIAR: usize = 0;
const REASON_BYTES: usize = 44_000;
const FLOOD_BYTES: usize = 20_000_000;

/// A large ban of Meg. `serial` tells one from the next.
fn ban(moot: &Moot, signer: usize, serial: usize) -> ControlEvent {
    let reason = Some(vec![0; REASON_BYTES + serial].into());
    let action = Action::Ban { targets: vec![moot.key(MEG)], purge: false, reason };
    moot.draft(signer, action).sign(&moot.secret_key(signer)).unwrap()
}

/// The same in the owner's name, with a signature that she made for something else.
fn forged_ban(moot: &Moot, serial: usize) -> Unverified {
    let other = ban(moot, OWNER, serial + 1);
    let draft = moot.draft(OWNER, ban(moot, OWNER, serial).action().clone());
    Unverified::new(moot.key(OWNER), draft, *other.signature()).unwrap()
}

/// The liar sends Yul a stream of events in forged envelopes. Says whether she hangs up before the flood is over.
fn is_cut_off(moot: &mut Moot, mut next: impl FnMut(&Moot, usize) -> Unverified) -> bool {
    let (address, owner) = (moot.address.control.address(Place::Control), moot.key(OWNER));
    let is_feed = |asked: &&Asked| {
        matches!(asked, Asked::Record(Request::Open { .. }))
            && asked.reads(address)
            && asked.filter().unwrap().authors.contains(&owner.into())
    };
    let number = moot.requests(LIAR, YUL).find(is_feed).unwrap().number().unwrap();
    (0..FLOOD_BYTES / REASON_BYTES).any(|serial| {
        let payload = Payload::Control(Box::new(next(moot, serial)));
        let (key, date) = (moot.secret_key(XAN), moot.unix_s());
        let publisher = Publisher { control: &moot.address.control, key: &key, date };
        let model = publisher.payload(&payload, &[Place::Control], &mut moot.rng);
        let mut envelope = model.compact().clone();
        envelope.author = owner.into();
        moot.inject(LIAR, YUL, Said::Record(Reply::Event { number, envelope }));
        moot.tick();
        !moot.members[YUL].client.status().relays[LIAR].connected
    })
}

#[test]
fn a_forged_envelope_with_a_forged_event_is_refused_and_counts_against_its_relay() {
    let mut moot = Moot::on(8, true);
    let first = forged_ban(&moot, 0).id();
    assert!(is_cut_off(&mut moot, forged_ban));
    assert!(!moot.fold(YUL).holds(first) && !moot.fold(YUL).is_banned(moot.key(MEG)));
}

#[test]
fn a_true_event_excuses_a_forged_envelope_only_while_it_is_new() {
    let mut moot = Moot::on(8, true);
    let event = ban(&moot, OWNER, 0);
    assert!(is_cut_off(&mut moot, |_, _| (*event).clone()));
    assert!(moot.fold(YUL).is_banned(moot.key(MEG)));
}

#[test]
fn a_plain_members_events_excuse_no_forged_envelope() {
    let mut moot = Moot::on(8, true);
    assert!(is_cut_off(&mut moot, |moot, serial| (*ban(moot, XAN, serial)).clone()));
}
