//! A steward whose keys are slow to go out must neither leave a ban waiting, nor rotate more often than once a batch.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::ids::Scope;

use crate::moot::*;

fn ban(moot: &mut Moot, member: usize) {
    let (targets, reason) = (vec![moot.key(member)], String::new());
    moot.command(ANN, Command::Staff(StaffCommand::Ban { targets, purge: false, reason }));
}

/// Runs until the next rotation's keys are saved, which takes `slow_s`.
fn save_keys(moot: &mut Moot, slow_s: u64, mut meanwhile: Option<usize>) {
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    // The first thing that the steward publishes under three addresses is a piece of key material.
    moot.tamper = Box::new(move |p| {
        let is_ack = p.member == OWNER && p.frame.is_ok();
        if !is_ack || p.cause.text().matches(r#"["z","#).count() < 3 {
            return vec![p.frame];
        }
        holding.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    let (before, began) = (moot.epoch(), moot.now().elapsed);
    while held.borrow().is_empty() {
        assert!(moot.now().elapsed < began + Duration::from_secs(60), "no keys were dealt");
        moot.tick();
    }
    for _ in 0..slow_s {
        meanwhile.take().into_iter().for_each(|member| ban(moot, member));
        (0..3).for_each(|relay| moot.inject(relay, OWNER, r#"["NOTICE","busy"]"#));
        moot.wait(1);
    }
    assert_eq!(moot.epoch(), before);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
}

/// Requires the rotation at once, unless it may wait `until` later, and gives the time.
fn sign(moot: &mut Moot, until: Duration) -> Duration {
    let (before, latest) = (moot.epoch(), moot.now().elapsed.max(until) + 10 * TICK);
    while moot.epoch() == before {
        assert!(moot.now().elapsed < latest, "the rotation is late");
        moot.tick();
    }
    moot.now().elapsed
}

/// Bans Xan, and Yul just too late for that rotation. Gives the times of the first ban and of the rotation.
fn first_rotation(moot: &mut Moot, slow_s: u64) -> (Duration, Duration) {
    moot.wait(60);
    let banned = moot.now().elapsed;
    ban(moot, XAN);
    save_keys(moot, slow_s, Some(YUL));
    (banned, sign(moot, Duration::ZERO))
}

/// How long Yul stays in, and the time between the rotations.
fn two_rotations(first_s: u64, second_s: u64) -> (Duration, Duration) {
    let mut moot = Moot::new();
    let (banned, first) = first_rotation(&mut moot, first_s);
    save_keys(&mut moot, second_s, None);
    let second = sign(&mut moot, first + Duration::from_secs(31));
    (second - banned, second - first)
}

#[test]
fn two_slow_rotations_in_a_row_lock_out_within_the_minute() {
    for (first_s, second_s) in [(13, 13), (12, 18), (22, 22)] {
        let (lockout, _) = two_rotations(first_s, second_s);
        assert!(lockout < Duration::from_secs(60), "{first_s} and {second_s} s: {lockout:?}");
    }
}

#[test]
fn a_quick_rotation_does_not_come_on_the_heels_of_a_slow_one() {
    let (_, gap) = two_rotations(10, 0);
    assert!(gap >= Duration::from_secs(30), "{gap:?}");
}

#[test]
fn a_demotion_while_a_batch_is_held_back_gets_one_rotation_at_once() {
    for by in [OWNER, ANN] {
        let mut moot = Moot::new();
        first_rotation(&mut moot, 20);
        save_keys(&mut moot, 0, None);
        let rotations = |moot: &Moot| moot.fold(OWNER).rotations(Scope::Community).count();
        let before = rotations(&moot);
        moot.wait(1);
        moot.order(by, StaffCommand::Demote(moot.key(MEG)));
        moot.wait(1);
        assert_eq!(rotations(&moot), before + 1);
        assert_eq!(moot.members[ANN].client.status().hold, None);
    }
}

/// The steward never sees the first ban pending, and must still know that the second is not a lone one.
#[test]
fn a_steward_that_gets_a_ban_together_with_its_rotation_batches_the_next() {
    let mut moot = Moot::new();
    moot.wait(60);
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    moot.tamper = Box::new(move |p| {
        if p.member != OWNER {
            return vec![p.frame];
        }
        holding.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    moot.ban(ANN, moot.key(XAN));
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    let first = moot.now().elapsed;
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
    moot.tick();
    assert_eq!(Some(moot.epoch()), moot.fold(ANN).epoch(Scope::Community));

    ban(&mut moot, YUL);
    let second = sign(&mut moot, first + Duration::from_secs(50));
    assert!(second - first >= Duration::from_secs(30), "{:?}", second - first);
}
