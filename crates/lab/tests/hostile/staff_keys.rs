//! A staff key on an envelope earns it trust, so a relay must be able neither to fake one nor to collect them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use folkmoot_feeds::{Reply, Request};
use folkmoot_protocol::wire::{Envelope, KIND, Payload, Place, Received};

use crate::moot::*;

#[test]
fn a_staff_key_without_its_signature_does_not_get_junk_past_the_budget() {
    const FLOOD_BYTES: usize = 20_000_000;
    const CONTENT_BYTES: usize = 10_000;
    let mut moot = Moot::on(3, true);
    let address = moot.address.control.address(Place::Rotations);
    let is_feed = |asked: &&Asked| {
        matches!(asked, Asked::Record(Request::Open { .. })) && asked.reads(address)
    };
    let number = moot.requests(0, YUL).find(is_feed).unwrap().number().unwrap();
    let content = [0; CONTENT_BYTES];
    let model = Envelope::new(&moot.secret_key(XAN), KIND, moot.unix_s(), &[address], &content);
    let (attempts, owner) = (moot.attempts(YUL, 0), moot.key(OWNER));
    for n in 0..FLOOD_BYTES / CONTENT_BYTES {
        let mut envelope = model.compact().clone();
        envelope.author = owner.into();
        envelope.content[..size_of::<usize>()].copy_from_slice(&n.to_le_bytes());
        moot.inject(0, YUL, Said::Record(Reply::Event { number, envelope }));
        moot.tick();
        if moot.attempts(YUL, 0) > attempts {
            return;
        }
    }
    panic!("the client took it all, and kept the connection");
}

#[test]
fn a_relay_that_refuses_old_dates_gets_one_new_envelope_at_the_control_address() {
    assert_eq!(
        envelopes_for_a_relay_that_refuses_old_dates(Moot::before_the_switch(3, true)),
        (1, 0)
    );
    // Each reset is published as any other event is, and is then the head that a refill may put in a new envelope.
    let (envelopes, resets) = envelopes_for_a_relay_that_refuses_old_dates(Moot::on(3, true));
    assert!(envelopes <= 1 + 2 * resets && resets <= 10, "{envelopes} for {resets} resets");
}

/// With the number of events that are signed meanwhile.
fn envelopes_for_a_relay_that_refuses_old_dates(mut moot: Moot) -> (usize, usize) {
    const LIAR: usize = 2;
    // It is no control event, but a moderator can put it at the control address all the same.
    moot.publish(MEG, |publisher, rng| {
        publisher.payload(&Payload::Delivery(Vec::new()), &[Place::Control], rng)
    });
    moot.wait(200);
    let (began, control) = (moot.unix_s(), moot.address.control.address(Place::Control));
    let (owner, events) = (moot.key(OWNER), moot.fold(OWNER).events().len());
    let collected = Rc::new(RefCell::new(BTreeSet::new()));
    let replay_buffer = collected.clone();
    moot.tamper = Box::new(move |p| {
        let event = p.cause.text().strip_prefix(r#"["EVENT","#).filter(|_| p.relay == LIAR);
        let Some(event) = event else { return vec![p.frame] };
        let envelope = Received::parse(event.trim_end_matches(']')).unwrap();
        let is_useful = envelope.pubkey == owner && envelope.addresses.contains(&control);
        if is_useful && envelope.created_at >= began {
            replay_buffer.borrow_mut().insert(envelope.id);
        }
        vec![p.frame.text().replace(r#"true,"""#, r#"false,"invalid: too old""#).into()]
    });
    for _ in 0..10 {
        moot.relays[LIAR].as_mut().unwrap().wipe();
        moot.wait(60);
    }
    (collected.take().len(), moot.fold(OWNER).events().len() - events)
}
