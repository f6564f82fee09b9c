//! Relays that have lost data say nothing of the key, even if every one of them answers.

use std::time::Duration;

use folkmoot_client::{Command, Hold, Outcome, StaffCommand, Succession};
use folkmoot_feeds::{Reply, Request};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::Place;

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::{self, Move, NEW, OLD};
use crate::traffic::{BOTH_KINDS, junk};
use crate::witnesses::{say, sealed_under, start, stop, stop_everyone, wipe};

fn lock_xan_out(moot: &mut Moot) {
    moot.ban(OWNER, moot.key(XAN));
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
}

/// Ann is a steward, and knows no more than Yul.
fn assert_ann_and_yul_wait(moot: &mut Moot, emptied: usize) {
    moot.members[ANN].is_steward = true;
    for member in [ANN, YUL] {
        moot.restart_as_stored(member);
        say(moot, member);
        moot.wait(60);
        assert_eq!(sealed_under(moot, member), []);
        assert_eq!(
            moot.members[member].client.status().hold,
            Some(Hold::RelaysEmptied { emptied })
        );
    }
}

#[test]
fn emptied_old_relays_take_no_stale_post() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(OLD.end, feeds);
        moves::stop(&mut moot, ANN..=YUL);
        Move::new(&mut moot).begin().list(NEW, 0..0);
        lock_xan_out(&mut moot);
        wipe(&mut moot, OLD);
        assert_ann_and_yul_wait(&mut moot, 3);
    }
}

#[test]
fn after_a_wipe_of_most_relays_members_wait_until_the_owner_has_refilled_them() {
    for feeds in BOTH_KINDS {
        for wiped in [5, 8] {
            let mut moot = Moot::on(8, feeds);
            moves::stop(&mut moot, ANN..=YUL);
            let behind = stop(&mut moot, wiped..8);
            lock_xan_out(&mut moot);
            let locked = moot.epoch();
            stop_everyone(&mut moot);
            start(&mut moot, behind);
            wipe(&mut moot, 0..wiped);
            assert_ann_and_yul_wait(&mut moot, wiped);
            moot.restart_with_records(OWNER);
            moot.wait(60);
            // She may rotate again, for the keys that were lost.
            let used = sealed_under(&moot, YUL);
            assert!(used == [locked] || used == [moot.epoch()], "{used:?}");
        }
    }
}

#[test]
fn a_restored_relay_does_not_vouch_to_a_new_device() {
    for restored in [1..2, 0..2] {
        let mut moot = Moot::on(3, true);
        let mut backups = Vec::from_iter(restored.clone().map(|it| (it, moot.relays[it].clone())));
        let behind = stop(&mut moot, [2]);
        lock_xan_out(&mut moot);
        stop_everyone(&mut moot);
        stop(&mut moot, 0..2);
        let now = Duration::from_secs(moot.unix_s());
        backups.iter_mut().for_each(|(_, backup)| backup.as_mut().unwrap().restore(now));
        start(&mut moot, [backups, behind].concat());
        let device = moot.second_device(YUL);
        moot.wait(10);
        say(&mut moot, device);
        moot.wait(60);
        assert_eq!(sealed_under(&moot, device), [], "{restored:?}");
    }
}

#[test]
fn relays_that_an_admin_has_refilled_in_turn_need_no_owner() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        stop_everyone(&mut moot);
        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        for relay in 0..3 {
            wipe(&mut moot, [relay]);
            moot.wait(60);
        }
        stop_everyone(&mut moot);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(5);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

/// The retired relays show a new device the community as it was before the move.
#[test]
fn an_old_link_leads_to_no_old_key() {
    let sends_under_the_old_key = |do_relays_lie: bool| {
        let mut moot = Moot::on(OLD.end, true);
        let (link, old) = (moot.address.clone(), moot.epoch());
        let before = Vec::from_iter(OLD.map(|relay| (relay, moot.relays[relay].clone())));
        Move::new(&mut moot).begin().list(NEW, 0..0);
        lock_xan_out(&mut moot);
        stop_everyone(&mut moot);
        if do_relays_lie {
            start(&mut moot, before);
        }
        moot.address = link;
        let device = moot.second_device(YUL);
        moot.wait(15);
        say(&mut moot, device);
        moot.wait(15);
        sealed_under(&moot, device).contains(&old)
    };
    assert!(!sends_under_the_old_key(false));
    known_bug("old-link-old-key", !sends_under_the_old_key(true));
}

fn assert_a_new_device_sends(moot: &mut Moot) {
    stop_everyone(moot);
    let device = moot.second_device(YUL);
    moot.wait(10);
    say(moot, device);
    moot.wait(10);
    assert_eq!(sealed_under(moot, device).len(), 1);
}

#[test]
fn vouchers_do_not_die_with_the_owner() {
    for bans_the_founder in [false, true] {
        let mut moot = Moot::on(1, true);
        wipe(&mut moot, [0]);
        moot.wait(60);
        let paper = crate::successions::paper(&moot);
        let succession = Succession { paper, heir: moot.key(ANN), theft: None };
        crate::successions::try_to_succeed(&mut moot, OWNER, succession).unwrap();
        if bans_the_founder {
            moot.ban(ANN, moot.key(OWNER));
            moot.restart_with_records(ANN);
        }
        moot.order(ANN, StaffCommand::Rotate(Scope::Community));
        assert_a_new_device_sends(&mut moot);
    }
}

#[test]
fn the_owner_has_vouched_for_added_relays_with_fast_clocks_when_her_command_ends() {
    let mut moot = Moot::on(1, true);
    moves::stop(&mut moot, ANN..=YUL);
    moot.members[OWNER].is_steward = false;
    let ahead = moot.unix_s() + 60;
    moot.boast = Box::new(move |relay, info| {
        info.features.store.iter_mut().filter(|_| relay > 0).for_each(|it| it.created_at = ahead)
    });
    moot.restart_with_records(OWNER);
    let mut change = Move::new(&mut moot);
    change.list(0..5, 0..0);
    change.finish(Command::Fill(moves::urls(1..5)));
    drop(change);
    assert!((0..500).any(|_| {
        moot.tick();
        !moot.members[OWNER].client.status().busy
    }));
    assert_a_new_device_sends(&mut moot);
}

#[test]
fn an_owners_stale_device_vouches_for_no_old_key_after_a_wipe() {
    let keys_used = |wiped: usize| {
        let mut moot = Moot::on(3, true);
        moot.owner_confirms = false;
        let laptop = moot.second_device(OWNER);
        moot.wait(10);
        moves::stop(&mut moot, ANN..=laptop);
        let old = moot.epoch();
        lock_xan_out(&mut moot);
        stop_everyone(&mut moot);
        wipe(&mut moot, 0..wiped);
        moot.members[laptop].is_steward = true;
        moot.restart_with_records(laptop);
        moot.wait(60);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(60);
        (sealed_under(&moot, YUL), old)
    };
    let (used, old) = keys_used(1);
    assert!(!used.is_empty() && !used.contains(&old));
    assert_eq!(keys_used(3).0, []);
}

#[test]
fn relays_that_were_replaced_in_turn_with_no_staff_online_need_no_owner() {
    let mut moot = Moot::on(3, true);
    stop_everyone(&mut moot);
    moot.restart_with_records(XAN);
    for relay in 0..3 {
        wipe(&mut moot, [relay]);
        moot.wait(120);
    }
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(60);
    known_bug("replaced-relays-wait-for-the-owner", !sealed_under(&moot, YUL).is_empty());
    moot.restart_with_records(OWNER);
    moot.wait(120);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

#[test]
fn stock_relays_that_were_all_restored_get_the_log_back() {
    for (relays, was_online) in [(1, true), (1, false), (3, true), (3, false)] {
        let mut moot = Moot::on(relays, false);
        let backups = crate::refills::back_up(&moot);
        moves::stop(&mut moot, ANN..=YUL);
        lock_xan_out(&mut moot);
        (0..3).for_each(|_| _ = moot.invite());
        moot.wait(90);
        moves::stop(&mut moot, (!was_online).then_some(OWNER));
        (0..relays).for_each(|relay| crate::refills::restore(&mut moot, relay, &backups[relay]));
        // A command passes on the rotation and the head.
        for is_steward in [false, true].into_iter().filter(|_| !was_online) {
            moot.members[OWNER].is_steward = is_steward;
            moot.restart_with_records(OWNER);
            say(&mut moot, OWNER);
            moot.wait(20);
        }
        moot.wait(40);
        stop_everyone(&mut moot);
        let device = moot.second_device(YUL);
        moot.wait(20);
        let [theirs, ours] = [device, OWNER].map(|member| moot.fold(member).events().len());
        assert_eq!(theirs, ours, "{relays} relays, online: {was_online}");
    }
}

#[test]
fn former_relays_that_have_been_wiped_stay_owed() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(OLD.end, feeds);
        Move::new(&mut moot).begin();
        stop_everyone(&mut moot);
        moot.wait(2);
        moot.post(XAN, "dates the stores", moot.now().unix_ms);
        wipe(&mut moot, OLD);
        for run in 0..2 {
            moot.restart_with_records(OWNER);
            let owed = Move::new(&mut moot).finish(Command::CopyFromFormerRelays);
            assert_ne!(owed, Outcome::Owed(Vec::new()), "feeds: {feeds}, run {run}");
        }
    }
}

/// After a wipe of most relays the owner needs an answer from every one, also from one that she would do without.
#[test]
fn a_relay_that_has_lied_once_does_not_hold_sends_after_a_wipe() {
    const LIAR: usize = 0;
    for wiped in [0..8, 3..8, 4..8] {
        let mut moot = Moot::on(8, true);
        let control = moot.address.control.address(Place::Control);
        let is_feed = |it: &&Asked| matches!(it, Asked::Record(Request::Open { .. }));
        let feed = moot.requests(LIAR, OWNER).filter(is_feed).find(|it| it.reads(control));
        let number = feed.unwrap().number().unwrap();
        let (elsewhere, date) = (moot.address.control.address(Place::Archive), moot.unix_s());
        let envelope = junk(&mut moot, elsewhere, date).compact().clone();
        moot.inject(LIAR, OWNER, Reply::Event { number, envelope });
        moot.wait(1);

        wipe(&mut moot, wiped.clone());
        moot.wait(1);
        say(&mut moot, OWNER);
        moot.wait(15);
        assert_eq!(sealed_under(&moot, OWNER), [moot.epoch()], "{wiped:?}");
    }
}
