//! With an honest voucher a newcomer talks at once, and ends with everyone else's log.

use folkmoot_client::{Client, Command, Hold, Saved, Setup, Verification};
use folkmoot_protocol::control::{Action, Draft, Value};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::wire::Place;

use super::{Warranted, describe};
use crate::moot::*;
use crate::traffic::BOTH_KINDS;

/// The first bytes of the names of the records of a checkpoint, and of the events after it.
const RECORDS: [u8; 2] = [140, 141];

fn has_records(moot: &Moot, member: usize) -> bool {
    moot.members[member].records.keys().any(|key| RECORDS.contains(&key[0]))
}

#[test]
fn a_newcomer_talks_before_she_has_the_log_and_verifies_it_unasked() {
    for feeds in BOTH_KINDS {
        let mut it = Warranted::new(feeds);
        let base = it.vouch(ANN);
        let nia = it.join();
        assert_eq!((it.voucher_of(nia), it.moot.fold(nia).base()), (Some(ANN), Some(base)));
        assert!(it.moot.fold(nia).is_banned(it.moot.key(XAN)));
        it.assert_talks(nia);
        assert!(it.moot.members[nia].log.len() <= 1, "only the genesis is stored");

        it.assert_ends(nia, 70, Verification::Verified);
        assert!(!has_records(&it.moot, nia));
        it.assert_talks(nia);
    }
}

#[test]
fn she_follows_bans_and_rotations_meanwhile_and_a_restart_loses_none() {
    for feeds in BOTH_KINDS {
        let mut it = Warranted::new(feeds);
        it.vouch(OWNER);
        let (nia, other) = (it.join(), it.join());
        it.moot.ban(MEG, it.moot.key(other));
        it.moot.wait(8);
        let before = it.moot.fold(nia);
        assert!(before.is_banned(it.moot.key(other)));
        assert_eq!(before.epoch(Scope::Community), Some(it.moot.epoch()));

        it.moot.restart_as_stored(nia);
        assert_eq!(it.moot.fold(nia).held(), before.held());
        it.assert_talks(nia);
        assert_eq!(it.voucher_of(nia), Some(OWNER));
        it.moot.command(nia, Command::Verify);
        it.assert_ends(nia, 5, Verification::Verified);
    }
}

#[test]
fn a_restart_at_any_moment_of_a_join_leaves_her_on_the_checkpoint() {
    let mut it = Warranted::new(true);
    // More than the streams bring.
    crate::catching_up::rotate(&mut it.moot, 40);
    it.vouch(ANN);
    for ticks in (1..60).step_by(4) {
        let nia = it.arrive();
        (0..ticks).for_each(|_| it.moot.tick());
        it.moot.restart_with_records(nia);
        it.until_ready(nia);
        assert_eq!(it.voucher_of(nia), Some(ANN), "after {ticks} ticks");
        it.moot.members[nia].running = false;
    }
}

#[test]
fn a_link_from_before_the_base_holds_nothing_up() {
    let mut it = Warranted::new(true);
    let address = Address { epoch: Some(it.moot.epoch()), ..it.moot.address.clone() };
    (0..3).for_each(|_| _ = it.vouch(ANN));
    let nia = it.arrive();
    let setup =
        Setup { identity: identity(nia), name: "Nia".into(), seed: [9; 32], steward: false };
    let saved = Saved::empty(address.community);
    it.moot.members[nia].client = Client::open(it.moot.now(), setup, address, saved).unwrap();
    it.moot.command(nia, Command::Join(Box::new(it.invite.clone())));
    it.until_ready(nia);
    assert_eq!(it.voucher_of(nia), Some(ANN));
}

#[test]
fn a_members_new_device_begins_from_it_but_not_the_staffs() {
    let mut it = Warranted::new(true);
    it.vouch(OWNER);
    for (member, voucher) in [(YUL, Some(OWNER)), (MEG, None), (ANN, None)] {
        let device = it.moot.second_device(member);
        it.moot.members[device].lag = TICK;
        it.until_ready(device);
        assert_eq!(it.voucher_of(device), voucher);
    }
}

#[test]
fn she_reads_the_whole_log_without_a_warrant_in_force_or_an_offer() {
    let mut it = Warranted::unwarranted(true);
    let assert_whole = |it: &mut Warranted| {
        let nia = it.join();
        assert_eq!(it.voucher_of(nia), None);
        assert!(!it.moot.fold(nia).is_provisional() && !has_records(&it.moot, nia));
    };
    it.vouch(OWNER);
    assert_whole(&mut it);
    it.declare(OWNER, None, &[]);
    it.warrant(true);
    assert_whole(&mut it);
    it.vouch(ANN);
    it.warrant(false);
    assert_whole(&mut it);
}

/// Meg bans Yul as if she had not seen the base, so only the whole log can judge that.
#[test]
fn a_spoiled_checkpoint_holds_her_sends_until_she_has_verified() {
    for (feeds, is_new_device) in [(true, true), (true, false), (false, false)] {
        let mut it = Warranted::new(feeds);
        let unseen = it.moot.draft(MEG, describe(Value::Flag(true)));
        it.vouch(ANN);
        let nia = it.join();
        let ban = Action::Ban { targets: vec![it.moot.key(YUL)], purge: false, reason: None };
        it.moot.forge(MEG, Draft { action: ban, at: it.moot.unix_s(), ..unseen });

        let nia = if is_new_device { it.moot.second_device(nia) } else { nia };
        it.moot.members[nia].lag = 5 * TICK;
        it.until(nia, 20, |status| status.hold == Some(Hold::Unverified));
        while it.voucher_of(nia).is_some() {
            assert!(it.status(nia).hold.is_some());
            it.moot.tick();
        }
        it.until(nia, 60, |status| status.hold.is_none());
        assert!(it.moot.fold(nia).is_banned(it.moot.key(YUL)));
        it.assert_ends(nia, 1, Verification::Verified);
    }
}

/// No later event cites it, and its date passes it off as part of the checkpoint.
#[test]
fn verifying_finds_an_event_that_raced_the_base() {
    let mut it = Warranted::new(true);
    it.moot.members[MEG].client.set_steward(false);
    let raced = it.moot.draft(ANN, describe(Value::Number(7)));
    it.vouch(OWNER);
    let raced = it.moot.forge(ANN, raced);
    let device = it.moot.second_device(YUL);
    it.moot.members[device].lag = TICK;
    it.until_ready(device);
    assert!(!it.moot.fold(device).holds(raced));
    it.assert_ends(device, 70, Verification::Verified);
    assert!(it.moot.fold(device).is_placed(raced));
}

#[test]
fn a_stranger_cannot_lead_her_down_the_past() {
    let mut it = Warranted::new(true);
    crate::catching_up::rotate(&mut it.moot, 20);
    let action = it.moot.fold(OWNER).event(it.moot.epoch()).unwrap().action().clone();
    let bait = it.moot.draft(XAN, action);
    // So that the search for the events around the base brings none of those.
    for _ in 0..2 {
        crate::costs::sign(&mut it.moot, OWNER, describe(Value::Plain("x".repeat(17_000))));
        it.moot.wait(1);
    }
    it.vouch(ANN);
    it.moot.forge(XAN, Draft { at: it.moot.unix_s(), ..bait });
    let nia = it.join();
    assert_eq!(it.voucher_of(nia), Some(ANN));
    assert!(it.moot.fold(nia).waiting().count() <= 1);
}

/// Ann has marked nothing as packed, so all her removals are listed once. In an old community that takes a minute.
#[test]
fn her_sends_do_not_wait_for_the_search_that_ends_an_unhurried_verification() {
    let mut it = Warranted::new(true);
    crate::costs::sign(&mut it.moot, MEG, Action::Merge { packed: true });
    it.moot.wait(100);
    it.vouch(OWNER);
    crate::costs::sign(&mut it.moot, MEG, Action::Merge { packed: true });
    let nia = it.join();
    let removals = it.moot.address.control.address(Place::Removals);
    it.moot.tamper = Box::new(move |p| {
        let is_older = p.cause.reads(removals) && p.cause.filter().is_some_and(|it| it.since == 0);
        if p.member == nia && is_older { Vec::new() } else { vec![p.frame] }
    });
    while it.moot.fold(nia).is_provisional() {
        it.moot.tick();
    }
    it.assert_talks(nia);
    it.moot.restart_as_stored(nia);
    it.assert_talks(nia);
    assert_eq!(it.voucher_of(nia), Some(OWNER));
    it.moot.tamper = Box::new(|p| vec![p.frame]);
    it.moot.restart_as_stored(nia);
    it.assert_ends(nia, 10, Verification::Verified);
    assert!(!has_records(&it.moot, nia));
}
