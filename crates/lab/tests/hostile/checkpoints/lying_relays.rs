//! Three relays of eight hide what they can from a newcomer, and answer first.

use std::time::Duration;

use folkmoot_client::Verification;
use folkmoot_protocol::wire::{Place, Tag};

use super::Warranted;
use crate::moot::*;
use crate::traffic::BOTH_KINDS;

const LIARS: usize = 3;

fn slow_down_the_honest(moot: &mut Moot) {
    moot.relay_lag = (LIARS..8).map(|relay| (relay, Duration::from_millis(300))).collect();
}

/// The first `relays` show newcomers nothing at these addresses.
fn hide(moot: &mut Moot, relays: usize, addresses: Vec<Tag>) {
    moot.tamper = Box::new(move |p| {
        let is_hidden = p.relay < relays
            && p.member > YUL
            && p.frame.offers_events()
            && addresses.iter().any(|&address| p.cause.reads(address));
        if is_hidden { Vec::new() } else { vec![p.frame] }
    });
}

#[test]
fn they_cannot_keep_a_checkpoint_from_her() {
    for feeds in BOTH_KINDS {
        let mut it = Warranted::new(feeds);
        let checkpoint = it.checkpoint();
        let (offer, parts) = it.cut(&checkpoint);
        parts.iter().for_each(|part| it.moot.publish(ANN, |by, rng| by.part(part, rng)));
        let places = offer.parts.iter().map(|&name| Place::Part(name));
        let places = places.chain([Place::Warrants, Place::Manifests]);
        let addresses = places.map(|place| it.moot.address.control.address(place)).collect();
        it.declare(ANN, Some(offer), &[]);
        hide(&mut it.moot, LIARS, addresses);
        slow_down_the_honest(&mut it.moot);
        let nia = it.join();
        assert_eq!(it.voucher_of(nia), Some(ANN));
        it.assert_ends(nia, 70, Verification::Verified);
    }
}

#[test]
fn they_cannot_bring_back_a_warrant_or_hide_an_objection() {
    for (feeds, by_warrant) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut it = Warranted::new(feeds);
        it.vouch(ANN);
        let liars = Vec::from_iter((0..LIARS).map(|relay| it.moot.stop_relay(relay)));
        if by_warrant {
            it.warrant(false)
        } else {
            it.declare(OWNER, None, &[ANN])
        }
        it.moot.relays.splice(..LIARS, liars);
        it.moot.discarding = (0..LIARS).collect();
        slow_down_the_honest(&mut it.moot);
        let nia = it.join();
        assert_eq!(it.status(nia).verification, Verification::Verified);
    }
}

/// That takes all the relays.
#[test]
fn an_honest_voucher_is_not_named_for_a_past_that_the_relays_have_lost() {
    let mut it = Warranted::new(true);
    it.vouch(ANN);
    let nia = it.join();
    let log = it.moot.fold(OWNER);
    let lost = log.events().take_while(|event| event.id() != it.moot.epoch()).skip(3);
    let places = lost.map(|event| Place::Event(event.id()));
    let places = places.chain([Place::Loose(0), Place::Packs(0), Place::Control, Place::Removals]);
    let addresses = places.map(|place| it.moot.address.control.address(place)).collect();
    hide(&mut it.moot, 8, addresses);
    for _ in 0..300 {
        it.moot.wait(1);
        assert!(!matches!(it.status(nia).verification, Verification::Refuted { .. }));
    }
    hide(&mut it.moot, 0, Vec::new());
    it.assert_ends(nia, 120, Verification::Verified);
}
