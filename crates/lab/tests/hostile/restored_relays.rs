//! Every relay is restored from a backup that lacks a removal. The owner, who has it, is then online for a while.

use std::time::Duration;

use folkmoot_client::{Command, Hold, StaffCommand, Succession};
use folkmoot_protocol::control::{Action, Admission, Draft};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::wire::{Payload, Place};

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::VAULT;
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

/// The relays go back to before Meg's bans, of which the first is Xan's and each later one names `crowd` accounts. The owner
/// was away for those. Yul saw them, and stays online on so many `devices`.
fn lose_bans(mut moot: Moot, bans: usize, crowd: usize, devices: usize) -> Moot {
    for _ in 1..devices {
        let device = moot.second_device(YUL);
        moot.members[device].lag = Duration::from_millis(50);
    }
    moot.wait(10);
    let backups = back_up(&moot);
    crate::moves::stop(&mut moot, [OWNER, ANN, XAN]);
    let mut targets = vec![moot.key(XAN)];
    for _ in 0..bans {
        moot.order(MEG, StaffCommand::Ban { targets, purge: false, reason: String::new() });
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        targets = strangers(&mut moot, crowd);
    }
    moot.wait(30);
    crate::moves::stop(&mut moot, [MEG]);
    restore(&mut moot, backups);
    moot
}

fn strangers(moot: &mut Moot, count: usize) -> Vec<MemberKey> {
    let mut keys = Vec::from_iter((0..count).map(|_| SecretKey::random(&mut moot.rng).public()));
    keys.sort();
    keys
}

fn owner_learns_of_the_ban(moot: &mut Moot) -> bool {
    moot.restart_with_records(OWNER);
    moot.wait(120);
    moot.fold(OWNER).is_banned(moot.key(XAN))
}

#[test]
fn a_member_gives_restored_relays_the_bans_that_they_have_lost() {
    let mut failed = Vec::new();
    for (relays, feeds) in [(1, true), (3, true), (8, true), (3, false)] {
        // The last takes several packs.
        for (bans, crowd) in [(1, 1), (2, 1), (16, 250)] {
            let mut moot = lose_bans(Moot::on(relays, feeds), bans, crowd, 1);
            if !owner_learns_of_the_ban(&mut moot) {
                failed.push((relays, feeds, bans));
            }
        }
    }
    assert_eq!(failed, []);
}

#[test]
fn a_member_gives_back_more_than_a_few_packs_of_lost_bans() {
    for feeds in [true, false] {
        let mut moot = lose_bans(Moot::on(3, feeds), 48, 250, 1);
        assert!(owner_learns_of_the_ban(&mut moot), "feeds: {feeds}");
    }
}

#[test]
fn a_member_who_is_interrupted_goes_on_giving_them_back() {
    let interruptions: [fn(&mut Moot); 3] =
        [|_| {}, |moot| moot.wake(YUL), |moot| moot.restart_with_records(YUL)];
    let given = interruptions.map(|interrupt| {
        let mut moot = lose_bans(Moot::on(3, true), 100, 250, 1);
        let before = packs_on(&moot, 0);
        for _ in 0..1_000 {
            (packs_on(&moot, 0) < before + 8).then(|| moot.wait(1));
        }
        assert!((8..15).contains(&(packs_on(&moot, 0) - before)));
        interrupt(&mut moot);
        moot.wait(120);
        let given = packs_on(&moot, 0) - before;
        assert!(owner_learns_of_the_ban(&mut moot));
        given
    });
    assert!(given.iter().all(|&packs| packs <= given[0] + 2), "it began again: {given:?}");
}

fn packs_on(moot: &Moot, relay: usize) -> usize {
    moot.relays[relay].iter().flat_map(|it| it.events()).filter(|it| it.len() > 16_000).count()
}

/// No rotation follows the ban, and a stock relay does not say that it was restored.
#[test]
fn a_member_gives_restored_stock_relays_a_ban_though_junk_lies_at_its_address() {
    let mut moot = Moot::on(3, false);
    moot.wait(10);
    let backups = back_up(&moot);
    crate::moves::stop(&mut moot, [OWNER, ANN, MEG, XAN]);
    let (mut targets, mut lost) = (vec![moot.key(XAN)], Vec::new());
    for _ in 0..100 {
        let parents = Vec::from_iter(moot.fold(YUL).heads());
        let draft = moot.draft(MEG, Action::Ban { targets, purge: false, reason: None });
        lost.push(moot.forge(MEG, Draft { parents, ..draft }));
        moot.wait(1);
        targets = strangers(&mut moot, 1);
    }
    moot.wait(60);
    restore(&mut moot, backups);
    for id in lost {
        let places = [Place::Event(id)];
        moot.publish(XAN, |publisher, rng| {
            publisher.payload(&Payload::Request([0; 9].into()), &places, rng)
        });
    }
    moot.wait(60);
    assert!(owner_learns_of_the_ban(&mut moot));
}

#[test]
fn of_many_members_who_hold_the_lost_bans_only_a_few_publish_them() {
    let mut moot = Moot::on(3, true);
    for _ in 0..4 {
        let admission = |member| Admission::new(member, None);
        let members = strangers(&mut moot, 250).into_iter().map(admission).collect();
        let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
        moot.forge(OWNER, moot.draft(OWNER, admit));
        moot.wait(1);
    }
    let mut moot = lose_bans(moot, 3, 250, 40);
    let before = packs_on(&moot, 0);
    moot.wait(60);
    let packs = packs_on(&moot, 0) - before;
    assert!(packs <= 8, "{packs} packs");
    assert!(owner_learns_of_the_ban(&mut moot));
}

/// The community's key is in the backup, so no relay is found to lack that.
#[test]
fn a_member_gives_restored_relays_the_other_removals_that_they_have_lost() {
    let deeds: [fn(&mut Moot); 3] = [
        |moot| {
            remove(moot, ANN, XAN);
            moot.order(ANN, StaffCommand::Rotate(VAULT.scope()));
        },
        |moot| _ = moot.ban(ANN, moot.key(XAN)),
        |moot| _ = moot.order(ANN, StaffCommand::Demote(moot.key(MEG))),
    ];
    let mut failed = Vec::new();
    for (number, deed) in deeds.into_iter().enumerate() {
        let mut moot = vault(true, false);
        moot.wait(30);
        let backups = back_up(&moot);
        crate::moves::stop(&mut moot, [OWNER, MEG, XAN]);
        deed(&mut moot);
        moot.wait(60);
        crate::moves::stop(&mut moot, [ANN]);
        let lost = Vec::from_iter(moot.fold(ANN).heads());
        restore(&mut moot, backups);
        moot.wait(30);
        moot.restart_with_records(OWNER);
        moot.wait(60);
        moot.restart_with_records(MEG);
        moot.wait(30);
        let has_all = |member| lost.iter().all(|&id| moot.fold(member).is_placed(id));
        failed.extend([OWNER, MEG].into_iter().filter(|&it| !has_all(it)).map(|it| (number, it)));
    }
    assert_eq!(failed, []);
}

/// The owner's laptop missed Xan's ban, and the restored relays lack the pieces of the key that it knows. Yul passes
/// on the ban's rotation. A rotation by the laptop would be newer than that one, and have Xan in its audience.
#[test]
fn a_stale_steward_does_not_bury_a_ban_to_replace_a_lost_key() {
    for head_start_s in [0, 15] {
        let mut moot = Moot::on(3, true);
        let laptop = moot.second_device(OWNER);
        moot.wait(10);
        let backups = back_up(&moot);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wait(10);
        crate::moves::stop(&mut moot, [laptop, ANN, MEG]);
        moot.ban(OWNER, moot.key(XAN));
        moot.wait(30);
        stop_everyone(&mut moot);
        restore(&mut moot, backups);
        let known = moot.fold(laptop).rotation_ids(Scope::Community).count();
        moot.members[laptop].is_steward = true;
        moot.restart_with_records(laptop);
        moot.wait(head_start_s);
        [YUL, XAN].into_iter().for_each(|member| moot.restart_with_records(member));
        moot.wait(60);
        moot.restart_with_records(ANN);
        say(&mut moot, ANN);
        moot.wait(60);
        let fold = moot.fold(laptop);
        let ban = fold.unlifted_bans(moot.key(XAN)).next().map(|ban| ban.id());
        let follows_ban = |epoch| ban.is_some_and(|ban| fold.in_past(ban, epoch));
        assert!(fold.rotation_ids(Scope::Community).skip(known).all(follows_ban), "{head_start_s}");
        assert!(sealed_under(&moot, ANN).into_iter().all(follows_ban), "{head_start_s}");
        assert!(ban.is_some());
    }
}

/// The owner's key is lost after she has banned Xan. Ann holds the ban and is away, and the heir, Yul, has missed it.
fn take_after_a_restore(relays: usize) -> Moot {
    let mut moot = Moot::on(relays, true);
    let paper = crate::successions::paper(&moot);
    crate::moves::stop(&mut moot, [YUL]);
    moot.wait(30);
    let backups = back_up(&moot);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    stop_everyone(&mut moot);
    restore(&mut moot, backups);
    moot.restart_with_records(YUL);
    let succession = Succession { paper, heir: moot.key(YUL), theft: None };
    moot.command(YUL, Command::Succeed(Box::new(succession)));
    moot.wait(60);
    moot
}

#[test]
fn an_heir_does_not_take_a_lost_key_on_the_word_of_restored_relays() {
    for relays in [1, 3] {
        let mut moot = take_after_a_restore(relays);
        let hold = moot.members[YUL].client.status().hold;
        moot.restart_with_records(ANN);
        moot.wait(60);
        assert!(moot.fold(ANN).is_banned(moot.key(XAN)), "{relays} relays");
        assert_eq!(hold, Some(Hold::RelaysEmptied { emptied: relays }));
    }
}

#[test]
fn but_she_can_by_a_rescue_onto_the_same_relays() {
    for relays in [1, 3] {
        let mut moot = take_after_a_restore(relays);
        moot.members[YUL].is_steward = true;
        moot.command(YUL, Command::Rescue(crate::moves::urls(0..relays)));
        moot.wait(60);
        assert_eq!(moot.fold(YUL).owner(), Some(moot.key(YUL)), "{relays} relays");
        crate::old_decisions::set_steward(&mut moot, YUL, true);
        moot.wait(60);
        moot.restart_with_records(MEG);
        say(&mut moot, MEG);
        moot.wait(60);
        assert!(!sealed_under(&moot, MEG).is_empty(), "{relays} relays");
    }
}

#[test]
fn a_member_who_sees_all_relays_go_back_under_their_names_sends_once_the_owner_is_back() {
    let mut moot = Moot::on(3, true);
    let mut snapshots = back_up(&moot);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(15);
    moot.part(YUL, 0..3);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(15);
    crate::moves::stop(&mut moot, [OWNER, ANN, MEG, XAN]);
    stop(&mut moot, 0..3);
    snapshots.iter_mut().for_each(|(_, relay)| relay.as_mut().unwrap().restart());
    start(&mut moot, snapshots);
    moot.part(YUL, []);
    moot.wake(YUL);
    moot.wait(20);
    say(&mut moot, YUL);
    moot.wait(100);
    assert_eq!(sealed_under(&moot, YUL), []);
    moot.restart_with_records(OWNER);
    moot.wait(120);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}
