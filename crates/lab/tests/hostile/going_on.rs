//! After most relays have lost data, the owner is asked before her device goes on.

use std::time::Duration;

use folkmoot_client::{Command, Hold, Refusal, StaffCommand};
use folkmoot_protocol::ids::Scope;

use crate::moot::*;
use crate::moves::{self, Move, NEW, OLD};
use crate::traffic::BOTH_KINDS;
use crate::witnesses::{Stopped, say, sealed_under, start, stop, stop_everyone, wipe};

fn unattended(relays: usize, feeds: bool) -> Moot {
    let mut moot = Moot::on(relays, feeds);
    moot.owner_confirms = false;
    moot
}

fn hold(moot: &Moot, member: usize) -> Option<Hold> {
    moot.members[member].client.status().hold
}

fn try_to_go_on(moot: &mut Moot, member: usize) -> Option<Refusal> {
    let now = moot.now();
    moot.members[member].client.handle_command(now, Command::GoOn).err()
}

fn lock_xan_out(moot: &mut Moot, by: usize) {
    moot.ban(by, moot.key(XAN));
    moot.order(by, StaffCommand::Rotate(Scope::Community));
}

fn restore(moot: &mut Moot, mut copies: Stopped) {
    stop(moot, copies.iter().map(|&(relay, _)| relay));
    let now = Duration::from_secs(moot.unix_s());
    copies.iter_mut().for_each(|(_, copy)| copy.as_mut().unwrap().restore(now));
    start(moot, copies);
}

/// The owner's steward has come back to relays that lack Ann's ban of Xan.
fn assert_all_wait_for_her_word(moot: &mut Moot, case: &str) {
    moot.restart_with_records(YUL);
    [OWNER, YUL].into_iter().for_each(|member| say(moot, member));
    moot.wait(90);
    assert_eq!([OWNER, YUL].map(|member| sealed_under(moot, member)), [[]; 2], "{case}");
    assert_eq!(hold(moot, OWNER), Some(Hold::Unconfirmed), "{case}");
}

#[test]
fn an_owner_who_was_away_is_asked_however_she_was_away() {
    let absences: [fn(&mut Moot); 4] = [
        |moot| moot.restart_with_records(OWNER),
        |moot| moot.wake(OWNER),
        |moot| moot.part(OWNER, []),
        |moot| moot.restart_as_stored(OWNER),
    ];
    for (feeds, relays, lost) in [(true, 1, 1), (true, 3, 3), (false, 3, 3), (true, 8, 8)] {
        for (number, comes_back) in absences.into_iter().enumerate() {
            let mut moot = unattended(relays, feeds);
            moves::stop(&mut moot, [MEG, XAN, YUL]);
            match number {
                1 => moot.members[OWNER].running = false,
                2 => moot.part(OWNER, 0..relays),
                _ => moves::stop(&mut moot, [OWNER]),
            }
            lock_xan_out(&mut moot, ANN);
            moves::stop(&mut moot, [ANN]);
            moot.wait([0, 60, 35, 0][number]);
            wipe(&mut moot, 0..lost);
            comes_back(&mut moot);
            assert_all_wait_for_her_word(&mut moot, &format!("{feeds}, {relays}, {number}"));
        }
    }
}

#[test]
fn so_is_one_who_was_cut_off_for_only_a_moment() {
    for (feeds, relays) in [(true, 1), (true, 3), (false, 3), (true, 8)] {
        let mut moot = unattended(relays, feeds);
        moves::stop(&mut moot, [MEG, XAN, YUL]);
        moot.part(OWNER, 0..relays);
        lock_xan_out(&mut moot, ANN);
        moves::stop(&mut moot, [ANN]);
        wipe(&mut moot, 0..relays);
        moot.part(OWNER, []);
        moot.wait(60);
        assert_all_wait_for_her_word(&mut moot, &format!("{feeds}, {relays}"));
    }
}

#[test]
fn the_ban_counts_if_she_first_brings_a_newer_device_online() {
    for is_restored in [false, true] {
        let mut moot = unattended(3, true);
        let copies = moot.relays.iter().cloned().enumerate().collect();
        moves::stop(&mut moot, [OWNER, MEG, XAN, YUL]);
        let old = moot.epoch();
        lock_xan_out(&mut moot, ANN);
        stop_everyone(&mut moot);
        if is_restored {
            restore(&mut moot, copies)
        } else {
            wipe(&mut moot, 0..3)
        }
        moot.restart_with_records(OWNER);
        assert_all_wait_for_her_word(&mut moot, &format!("restored: {is_restored}"));
        assert_eq!(try_to_go_on(&mut moot, YUL), Some(Refusal::NotPermitted));

        // Only she has the key that followed the ban.
        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        moot.wait(60);
        assert!(moot.fold(OWNER).is_banned(moot.key(XAN)), "restored: {is_restored}");
        moot.command(OWNER, Command::GoOn);
        moot.wait(120);
        let used = sealed_under(&moot, YUL);
        assert!(!used.is_empty() && !used.contains(&old), "{used:?}, {:?}", hold(&moot, YUL));
    }
}

#[test]
fn her_word_needs_every_relay_outlasts_a_restart_and_covers_no_later_loss() {
    for feeds in BOTH_KINDS {
        let mut moot = unattended(3, feeds);
        stop_everyone(&mut moot);
        wipe(&mut moot, 0..2);
        let down = stop(&mut moot, [2]);
        moot.restart_with_records(OWNER);
        moot.wait(10);
        assert_eq!(hold(&moot, OWNER), Some(Hold::RelaysEmptied { emptied: 2 }));
        assert_eq!(try_to_go_on(&mut moot, OWNER), Some(Refusal::RelaysSilent));
        start(&mut moot, down);
        assert_all_wait_for_her_word(&mut moot, "the first loss");

        moot.command(OWNER, Command::GoOn);
        moot.tick();
        moot.restart_with_records(OWNER);
        moot.wait(60);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "feeds: {feeds}");

        stop_everyone(&mut moot);
        wipe(&mut moot, 0..2);
        moot.members.iter_mut().for_each(|member| member.events.clear());
        moot.restart_with_records(OWNER);
        assert_all_wait_for_her_word(&mut moot, "the second loss");
    }
}

#[test]
fn she_has_vouched_when_she_is_no_longer_busy_however_long_she_was_asked() {
    for is_restored in [false, true] {
        let mut moot = unattended(1, true);
        let copies = moot.relays.iter().cloned().enumerate().collect();
        stop_everyone(&mut moot);
        if is_restored {
            restore(&mut moot, copies)
        } else {
            wipe(&mut moot, [0])
        }
        moot.members[OWNER].is_steward = false;
        moot.restart_with_records(OWNER);
        moot.wait(60);
        moot.command(OWNER, Command::GoOn);
        moot.command(OWNER, Command::Refill(moves::urls(0..1)));
        assert!((0..2_000).any(|_| {
            moot.tick();
            !moot.members[OWNER].client.status().busy
        }));
        stop_everyone(&mut moot);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(15);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "restored: {is_restored}");
    }
}

/// Her device cannot tell this from a moment in which it was cut off.
#[test]
fn an_owner_who_watched_the_loss_is_asked_once() {
    for feeds in BOTH_KINDS {
        for (relays, down_s) in [(1, 0), (3, 10), (8, 10)] {
            let mut moot = unattended(relays, feeds);
            moves::stop(&mut moot, ANN..=YUL);
            moot.wait(100);
            wipe(&mut moot, 0..relays);
            let down = stop(&mut moot, 0..relays);
            moot.wait(down_s);
            start(&mut moot, down);
            moot.wait(30);
            assert_eq!(hold(&moot, OWNER), Some(Hold::Unconfirmed), "{feeds}, {relays} relays");
            moot.command(OWNER, Command::GoOn);
            moot.wait(30);
            moot.restart_with_records(YUL);
            say(&mut moot, YUL);
            moot.wait(15);
            assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "{feeds}, {relays} relays");
        }
    }
}

#[test]
fn she_is_not_asked_if_the_relays_were_only_off_or_have_mostly_kept_their_data() {
    for feeds in BOTH_KINDS {
        for (wiped, dead) in [(0..0, 0), (0..0, 3), (0..4, 0), (3..4, 3)] {
            let mut moot = unattended(8, feeds);
            stop_everyone(&mut moot);
            wipe(&mut moot, wiped.clone());
            let down = stop(&mut moot, 0..8);
            moot.wait(600);
            start(&mut moot, down.into_iter().skip(dead).collect());
            for member in [YUL, OWNER] {
                moot.restart_with_records(member);
                say(&mut moot, member);
                moot.wait(15);
                assert_eq!(sealed_under(&moot, member), [moot.epoch()], "{wiped:?}, {dead} dead");
            }
        }
    }
}

/// The old relays tell her laptop of the move, which does not make the new ones its own choice.
#[test]
fn a_device_that_follows_a_move_to_wiped_relays_is_asked() {
    for feeds in BOTH_KINDS {
        let mut moot = unattended(OLD.end, feeds);
        let laptop = moot.second_device(OWNER);
        moot.wait(10);
        moves::stop(&mut moot, ANN..=laptop);
        Move::new(&mut moot).begin().list(NEW, 0..0);
        lock_xan_out(&mut moot, OWNER);
        stop_everyone(&mut moot);
        wipe(&mut moot, NEW);
        moot.restart_with_records(laptop);
        say(&mut moot, laptop);
        moot.wait(90);
        let locked = moot.epoch();
        assert!(sealed_under(&moot, laptop).iter().all(|&used| used == locked), "feeds: {feeds}");
    }
}

/// A copy serves in relay 1's place and helps relay 2 to save a ban. Then 1 goes back to its first folder, and 2 goes down.
#[test]
fn a_store_that_comes_back_after_another_has_served_in_its_place_is_no_witness() {
    let mut moot = unattended(3, true);
    moves::stop(&mut moot, ANN..=YUL);
    moot.wait(10);
    let original = stop(&mut moot, [1]);
    moot.wait(5);
    restore(&mut moot, original.clone());
    moot.wait(60);
    let missing = stop(&mut moot, [0]);
    lock_xan_out(&mut moot, OWNER);
    stop_everyone(&mut moot);
    let holder = stop(&mut moot, 1..3).split_off(1);
    start(&mut moot, [missing, original].concat());
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(60);
    assert_eq!(sealed_under(&moot, YUL), []);
    assert_eq!(hold(&moot, YUL), Some(Hold::RelaysEmptied { emptied: 1 }));
    start(&mut moot, holder);
    moot.wait(30);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);

    // It counts again once a steward has recorded its return.
    moot.restart_with_records(OWNER);
    moot.wait(90);
    stop_everyone(&mut moot);
    stop(&mut moot, [2]);
    moot.members[YUL].events.clear();
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(15);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}
