//! What joining and verifying take of a line, when the log is several searches long.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_client::{Command, LogProgress, Membership, Verification};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{ControlEvent, Value};

use super::{Warranted, describe};
use crate::costs::sign;
use crate::moot::*;

const LOG_BYTES: usize = 12_000_000;
/// 9 Mbit/s.
const LINE: u32 = 1_125_000;

/// Only the owner and the steward are left running.
fn aged() -> Warranted {
    let mut it = Warranted::unwarranted(true);
    crate::moves::stop(&mut it.moot, [ANN, XAN, YUL]);
    for _ in 0..LOG_BYTES / 40_000 {
        sign(&mut it.moot, OWNER, describe(Value::Plain("x".repeat(40_000))));
        it.moot.wait(1);
    }
    for number in 0..20 {
        sign(&mut it.moot, OWNER, describe(Value::Number(number)));
        it.moot.wait(1);
    }
    it.moot.wait(600);
    assert!(it.moot.fold(OWNER).unpacked_bytes() < 100_000);
    it
}

fn arrive(it: &mut Warranted) -> usize {
    let nia = it.moot.arrive(&it.invite);
    it.moot.members[nia].line = Some(LINE);
    it.moot.members[nia].latency = Duration::from_millis(100);
    nia
}

/// The seconds and bytes that `play` takes of her line.
fn cost(it: &mut Warranted, nia: usize, play: impl FnOnce(&mut Warranted)) -> (f64, usize) {
    let (began, before) = (it.moot.now().elapsed, it.moot.members[nia].received_bytes);
    play(it);
    let took: Duration = it.moot.now().elapsed - began;
    let cost = (took.as_secs_f64(), it.moot.members[nia].received_bytes - before);
    println!("{cost:?}");
    cost
}

fn until_past(it: &mut Warranted, nia: usize, percent: u8) -> LogProgress {
    it.until(nia, 600, |status| status.log_progress.is_some_and(|it| it.percent() >= percent));
    it.status(nia).log_progress.unwrap()
}

#[test]
fn a_whole_join_fills_its_line_shows_its_progress_and_resumes() {
    let mut it = aged();
    let nia = arrive(&mut it);
    until_past(&mut it, nia, 20);
    let (seconds, bytes) = cost(&mut it, nia, |it| _ = until_past(it, nia, 70));
    assert!(seconds < 1.25 * bytes as f64 / f64::from(LINE), "{bytes} in {seconds}");
    it.until_ready(nia);
    assert!(it.moot.members[nia].received_bytes < LOG_BYTES * 11 / 10);
    assert_eq!(it.status(nia).log_progress, None);

    let nia = arrive(&mut it);
    let half = until_past(&mut it, nia, 50);
    assert!(half.of.abs_diff(it.moot.fold(OWNER).frontier()) < 100_000, "{half:?}");
    it.moot.restart_with_records(nia);
    let (_, bytes) = cost(&mut it, nia, |it| it.until_ready(nia));
    assert!(bytes < LOG_BYTES * 7 / 10, "{bytes}");
    it.assert_ends(nia, 1, Verification::Verified);
}

#[test]
fn a_join_from_a_checkpoint_takes_little_and_verifying_spares_the_line_and_resumes() {
    let mut it = aged();
    it.warrant(true);
    it.vouch(OWNER);
    let nia = arrive(&mut it);
    let is_in = |it: &mut Warranted| it.until(nia, 5, |it| it.membership == Membership::Member);
    let (_, bytes) = cost(&mut it, nia, is_in);
    assert!(bytes < 500_000, "{bytes}");

    let (seconds, bytes) = cost(&mut it, nia, |it| _ = until_past(it, nia, 50));
    assert!(bytes as f64 / (seconds - 55.0) < 36_000.0, "{bytes} in {seconds}");
    let half = it.status(nia).log_progress;
    it.moot.restart_as_stored(nia);
    assert_eq!(it.status(nia).log_progress, half);
    it.moot.command(nia, Command::Verify);
    let is_done = |it: &mut Warranted| it.until(nia, 60, |it| it.log_progress.is_none());
    let (seconds, bytes) = cost(&mut it, nia, is_done);
    assert!(bytes < LOG_BYTES * 7 / 10 && seconds < bytes as f64 / f64::from(LINE) + 3.0);
    it.assert_ends(nia, 1, Verification::Verified);
}

/// Offers her a fold of all but the last of her stored events, made of other copies of them. Gives its genesis.
fn hand_over_stored_fold(moot: &mut Moot, member: usize) -> Arc<ControlEvent> {
    let (mut stored, log) = (Authority::new(moot.address.community), &moot.members[member].log);
    stored.restore_all(log[..log.len() - 1].iter().map(|it| Arc::new(ControlEvent::clone(it))));
    let now = moot.now();
    moot.members[member].client.handle_stored_fold(now, &stored);
    stored.genesis().unwrap().clone()
}

#[test]
fn she_goes_on_from_the_storages_fold_while_joining_while_verifying_and_afterwards() {
    let mut it = aged();
    for is_vouched in [false, true] {
        if is_vouched {
            it.warrant(true);
            it.vouch(OWNER);
        }
        let nia = arrive(&mut it);
        until_past(&mut it, nia, 20);
        assert_eq!(it.moot.fold(nia).is_provisional(), is_vouched);
        let is_shared =
            |moot: &Moot, genesis| Arc::ptr_eq(moot.fold(nia).genesis().unwrap(), &genesis);
        let genesis = hand_over_stored_fold(&mut it.moot, nia);
        it.moot.command(nia, Command::Verify);
        it.assert_ends(nia, 60, Verification::Verified);
        assert!(is_shared(&it.moot, genesis));
        let genesis = hand_over_stored_fold(&mut it.moot, nia);
        assert!(is_shared(&it.moot, genesis));
    }
}
