//! Every relay is restored from a backup that lacks a removal. The owner, who has it, is then online for a while.

use std::time::Duration;

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::private_channels::{readable_by, remove, vault, yul_says};
use crate::witnesses::{Stopped, say, sealed_under, start, stop, stop_everyone};

fn back_up(moot: &Moot) -> Stopped {
    moot.relays.iter().cloned().enumerate().collect()
}

fn restore(moot: &mut Moot, mut backups: Stopped) {
    stop(moot, 0..backups.len());
    let now = Duration::from_secs(moot.unix_s());
    backups.iter_mut().for_each(|(_, backup)| backup.as_mut().unwrap().restore(now));
    start(moot, backups);
}

/// Yul comes back after the owner has left.
fn restore_and_visit(moot: &mut Moot, backups: Stopped, seconds: u64) {
    stop_everyone(moot);
    restore(moot, backups);
    moot.restart_with_records(OWNER);
    moot.wait(seconds);
    stop_everyone(moot);
    moot.restart_with_records(YUL);
}

#[test]
fn the_owner_does_not_vouch_before_her_log_is_back() {
    // A backup of an earlier release's relay gives no date.
    for (seconds, is_dated) in [1, 3, 5, 8, 20].into_iter().flat_map(|s| [(s, true), (s, false)]) {
        let mut moot = vault(true, true);
        moot.boast = Box::new(move |_, info| _ = info.features.store.take_if(|_| !is_dated));
        crate::moves::stop(&mut moot, [YUL]);
        moot.wait(30);
        let backups = back_up(&moot);
        remove(&mut moot, OWNER, XAN);
        restore_and_visit(&mut moot, backups, seconds);
        yul_says(&mut moot, "secret");
        moot.wait(60);
        assert_eq!(readable_by(&moot, XAN), [""; 0], "after {seconds} s, dated: {is_dated}");
    }
}

#[test]
fn a_restored_relay_gets_the_ban_and_its_key() {
    for relays in [1, 3, 8] {
        let mut moot = Moot::on(relays, true);
        crate::moves::stop(&mut moot, [YUL]);
        moot.wait(30);
        let backups = back_up(&moot);
        moot.ban(OWNER, moot.key(XAN));
        moot.wait(5);
        restore_and_visit(&mut moot, backups, 20);
        say(&mut moot, YUL);
        moot.wait(15);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)), "{relays} relays");
        known_bug("lost-key-waits-for-a-steward", !sealed_under(&moot, YUL).is_empty());
        moot.restart_with_records(OWNER);
        moot.wait(90);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "{relays} relays");
    }
}

/// The relays go back to before Meg's bans. The owner was away for those, and Yul, who saw them, stays online.
#[test]
fn a_member_gives_restored_relays_the_bans_that_they_have_lost() {
    let owner_learns_of = |bans: u8| {
        let mut moot = Moot::on(3, true);
        let backups = back_up(&moot);
        crate::moves::stop(&mut moot, [OWNER, ANN, XAN]);
        for target in [moot.key(XAN), identity(99).public()].into_iter().take(bans.into()) {
            moot.ban(MEG, target);
            moot.order(MEG, folkmoot_client::StaffCommand::Rotate(moot.general().scope()));
        }
        moot.wait(30);
        crate::moves::stop(&mut moot, [MEG]);
        restore(&mut moot, backups);
        moot.restart_with_records(OWNER);
        moot.wait(120);
        moot.fold(OWNER).is_banned(moot.key(XAN))
    };
    assert!(owner_learns_of(1));
    known_bug("restore-loses-two-bans", owner_learns_of(2));
}
