//! What a checkpoint leaves out must not pass for what never happened.

use std::time::Duration;

use folkmoot_client::{Command, ConversationState, Hold, Refusal, StaffCommand, Verification};
use folkmoot_protocol::control::{Action, Permissions, Rank};
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::Scope;

use super::Warranted;
use crate::direct::{decide, dm, state};
use crate::hidden_pasts::{only_run, say, sealed_under};
use crate::moot::*;
use crate::moves::{Move, OLD, stop};
use crate::traffic::BOTH_KINDS;

fn new_device(it: &mut Warranted, member: usize) -> usize {
    let device = it.moot.second_device(member);
    it.moot.members[device].lag = TICK;
    it.until_ready(device);
    device
}

/// Ann's grant to Yul is signed before the base, and published after it. Yul then rotates.
#[test]
fn a_grant_that_raced_the_base_hides_no_rotation() {
    for (feeds, is_running) in BOTH_KINDS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut it = Warranted::new(feeds);
        let (to, rank, permissions) = (it.moot.key(YUL), Rank::MODERATOR, Permissions::MODERATOR);
        let grant = Action::Grant { to, rank, permissions, role: None, request_key: [1].into() };
        let grant = it.moot.draft(ANN, grant);
        it.moot.wait(2);
        it.vouch(OWNER);
        let nia = it.join();
        stop(&mut it.moot, [OWNER, ANN, MEG]);
        it.moot.forge(ANN, grant);
        it.moot.wait(3);
        it.moot.order(YUL, StaffCommand::Rotate(Scope::Community));
        it.moot.wait(10);
        let device = if is_running { nia } else { it.moot.second_device(nia) };
        it.until_ready(device);
        say(&mut it.moot, device);
        it.moot.wait(20);
        let newest = it.moot.fold(YUL).epoch(Scope::Community).unwrap();
        assert_eq!(sealed_under(&it.moot, device), [newest], "{feeds}, {is_running}");
    }
}

/// Yul blocks Meg and goes away. The community moves, and Meg writes to her.
fn moved_after_a_block(days: u64) -> (Warranted, usize) {
    let mut moot = Moot::on(OLD.end, true);
    let mut it = Warranted { invite: moot.invite(), moot };
    dm(&mut it.moot, MEG, YUL, "hello");
    decide(&mut it.moot, YUL, MEG, Stance::Blocked);
    stop(&mut it.moot, [YUL]);
    Move::new(&mut it.moot).in_full();
    dm(&mut it.moot, MEG, YUL, "blocked words");
    it.moot.pass_days(days);
    it.moot.members[OWNER].is_steward = false;
    (OWNER..=MEG).for_each(|member| it.moot.restart_as_stored(member));
    it.moot.wait(10);
    it.warrant(true);
    it.vouch(OWNER);
    it.moot.address = it.moot.members[OWNER].client.address();
    dm(&mut it.moot, MEG, YUL, "more blocked words");
    let device = it.moot.second_device(YUL);
    it.moot.members[device].lag = TICK;
    (it, device)
}

#[test]
fn no_checkpoint_is_taken_soon_after_a_move() {
    let (mut it, device) = moved_after_a_block(1);
    for _ in 0..500 {
        it.moot.tick();
        assert_eq!(it.voucher_of(device), None);
    }
    assert!(!it.moot.members[device].client.view().earlier_relays().is_empty());
}

#[test]
fn after_an_older_move_a_device_knows_that_it_may_lack_blocks() {
    let (mut it, device) = moved_after_a_block(8);
    let mut was_provisional = false;
    for _ in 0..500 {
        it.moot.tick();
        let view = it.moot.members[device].client.view();
        was_provisional |= view.is_provisional();
        assert_ne!(state(&it.moot, device, MEG), Some(ConversationState::Request));
    }
    assert!(was_provisional && !it.moot.members[device].client.view().is_provisional());
}

#[test]
fn a_restore_takes_nothing_back_and_blames_no_voucher() {
    for (feeds, voucher) in [(true, OWNER), (false, OWNER), (true, ANN), (false, ANN)] {
        let mut it = Warranted::new(feeds);
        let mut backups = it.moot.relays.clone();
        it.moot.ban(OWNER, it.moot.key(MEG));
        it.moot.wait(3);
        let base = it.vouch(voucher);
        let device = new_device(&mut it, YUL);
        assert_eq!(it.voucher_of(device), Some(voucher));
        only_run(&mut it.moot, &[device]);
        (0..8).for_each(|relay| _ = it.moot.stop_relay(relay));
        let now = Duration::from_secs(it.moot.unix_s());
        backups.iter_mut().flatten().for_each(|backup| backup.restore(now));
        it.moot.relays = backups;
        it.moot.command(device, Command::Verify);
        it.moot.wait(240);
        let status = it.status(device);
        assert_eq!((status.epoch, it.voucher_of(device)), (Some(base), Some(voucher)));
        assert!(matches!(status.hold, Some(Hold::Unverified | Hold::RelaysEmptied { .. })));

        it.moot.restart_with_records(OWNER);
        it.until(device, 300, |status| status.verification == Verification::Verified);
    }
}

#[test]
fn a_member_who_left_before_the_base_and_came_back_verifies_before_she_asks() {
    let mut it = Warranted::new(true);
    it.moot.command(YUL, Command::Leave);
    it.moot.wait(10);
    it.vouch(OWNER);
    it.moot.command(YUL, Command::Join(Box::new(it.invite.clone())));
    it.moot.wait(60);
    let device = new_device(&mut it, YUL);
    assert_eq!(it.voucher_of(device), Some(OWNER));
    assert!(it.moot.members[device].client.view().predates_base());
    let now = it.moot.now();
    let answer = it.moot.members[device].client.handle_command(now, Command::Leave);
    assert_eq!(answer.err(), Some(Refusal::Unverified));

    let nia = it.join();
    assert!(it.voucher_of(nia).is_some() && !it.moot.members[nia].client.view().predates_base());
}
