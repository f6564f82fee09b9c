//! Vouchers who lie, have been removed, or have not left what they offer.

use std::sync::Arc;

use folkmoot_client::{Command, Hold, StaffCommand, Verification};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::Checkpoint;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Draft, Value};

use super::{Warranted, describe};
use crate::costs::sign;
use crate::moot::*;
use crate::traffic::BOTH_KINDS;

/// A checkpoint of a real base, with another description than the log's.
fn doctored(it: &mut Warranted) -> Checkpoint {
    let [real, lie] = [123_456_789, 987_654_321].map(Value::Number);
    sign(&mut it.moot, ANN, describe(real.clone()));
    it.moot.wait(2);
    let (mut bytes, real) = (it.checkpoint().to_bytes(), real.to_bytes());
    let at = bytes.windows(real.len()).position(|each| each == real).unwrap();
    bytes.splice(at..at + real.len(), lie.to_bytes());
    Checkpoint::from_bytes(&bytes).unwrap()
}

/// A true one of a log in which Ann has banned Yul and rotated. She has published neither.
fn made_up(it: &mut Warranted) -> Checkpoint {
    let (moot, mut log) = (&it.moot, Authority::clone(&it.moot.fold(OWNER)));
    let ban = Action::Ban { targets: vec![moot.key(YUL)], purge: false, reason: None };
    for action in [ban, log.event(moot.epoch()).unwrap().action().clone()] {
        let draft = Draft { parents: log.heads().collect(), ..moot.draft(ANN, action) };
        log.insert(Arc::new(draft.sign(&moot.secret_key(ANN)).unwrap())).unwrap();
    }
    log.checkpoint(log.heads().next().unwrap()).unwrap()
}

fn naming_ann(it: &Warranted) -> Verification {
    Verification::Refuted { voucher: it.moot.key(ANN) }
}

#[test]
fn she_names_a_lying_voucher_and_goes_by_the_log() {
    for feeds in BOTH_KINDS {
        let mut it = Warranted::new(feeds);
        let lie = doctored(&mut it);
        it.offer(ANN, &lie);
        let nia = it.join();
        assert_eq!(it.voucher_of(nia), Some(ANN));
        it.assert_ends(nia, 70, naming_ann(&it));
        it.moot.restart_as_stored(nia);
        assert_eq!(it.status(nia).verification, naming_ann(&it));
        it.assert_talks(nia);
    }
}

#[test]
fn she_names_one_whose_base_is_in_no_log() {
    for feeds in BOTH_KINDS {
        let mut it = Warranted::new(feeds);
        let lie = made_up(&mut it);
        it.offer(ANN, &lie);
        let nia = it.arrive();
        it.until(nia, 5, |status| status.verification != Verification::Verified);
        assert!(it.moot.fold(nia).is_banned(it.moot.key(YUL)));
        it.assert_ends(nia, 240, naming_ann(&it));
        it.moot.restart_as_stored(nia);
        assert_eq!(it.status(nia).verification, naming_ann(&it));
        it.assert_talks(nia);
    }
}

#[test]
fn she_takes_no_offer_that_another_voucher_objects_to_however_he_buries_that() {
    for feeds in BOTH_KINDS {
        let mut it = Warranted::new(feeds);
        let true_one = it.checkpoint();
        it.offer(OWNER, &true_one);
        let lie = doctored(&mut it);
        let (offer, parts) = it.cut(&true_one);
        parts.iter().for_each(|part| it.moot.publish(OWNER, |by, rng| by.part(part, rng)));
        it.declare(OWNER, Some(offer), &[ANN]);
        (0..20).for_each(|_| it.offer(ANN, &lie));
        let nia = it.join();
        assert_eq!(it.voucher_of(nia), Some(OWNER));
    }
}

#[test]
fn a_removed_vouchers_offer_is_not_taken() {
    let mut it = Warranted::new(true);
    let lie = doctored(&mut it);
    it.moot.order(OWNER, StaffCommand::Demote(it.moot.key(ANN)));
    it.offer(ANN, &lie);
    let nia = it.join();
    assert_eq!(it.status(nia).verification, Verification::Verified);
}

/// The owner's device has died before it could sign a new warrant.
#[test]
fn she_sends_nothing_on_the_word_of_one_whom_later_events_remove() {
    let mut it = Warranted::new(true);
    let lie = doctored(&mut it);
    it.offer(ANN, &lie);
    let target = it.moot.key(ANN);
    crate::moves::stop(&mut it.moot, [OWNER]);
    sign(&mut it.moot, OWNER, Action::Demote { target });
    it.moot.wait(10);
    let nia = it.arrive();
    it.until(nia, 10, |status| status.hold == Some(Hold::Unverified));
    while it.voucher_of(nia).is_some() {
        assert!(it.status(nia).hold.is_some());
        it.moot.tick();
    }
    it.moot.wake(OWNER);
    it.moot.wait(30);
    it.assert_ends(nia, 1, naming_ann(&it));
}

#[test]
fn she_verifies_at_once_when_her_voucher_is_removed() {
    let mut it = Warranted::new(true);
    it.vouch(ANN);
    let nia = it.join();
    it.moot.command(OWNER, Command::Staff(StaffCommand::Demote(it.moot.key(ANN))));
    it.assert_ends(nia, 20, Verification::Verified);
}

#[test]
fn an_offer_without_its_parts_is_passed_over() {
    for feeds in BOTH_KINDS {
        let mut it = Warranted::new(feeds);
        let offer_only = |it: &mut Warranted| {
            let checkpoint = it.checkpoint();
            let (offer, _) = it.cut(&checkpoint);
            it.declare(ANN, Some(offer), &[]);
        };
        offer_only(&mut it);
        let nia = it.join();
        assert_eq!(it.voucher_of(nia), None);
        it.vouch(OWNER);
        offer_only(&mut it);
        let nia = it.join();
        assert_eq!(it.voucher_of(nia), Some(OWNER));
    }
}

#[test]
fn a_voucher_need_not_be_online() {
    let mut it = Warranted::new(true);
    it.vouch(ANN);
    crate::moves::stop(&mut it.moot, [ANN]);
    let nia = it.join();
    assert_eq!(it.voucher_of(nia), Some(ANN));
    it.assert_ends(nia, 70, Verification::Verified);
}
