//! Cohorts that are dealt ahead must make a ban quick, and never leave a rotation naming what no relay has.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use folkmoot_protocol::control::{Action, Admission};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;

use crate::moot::*;

/// Admits enough accounts to put dozens of pieces in arrears.
fn crowd(moot: &mut Moot) {
    for _ in 0..4 {
        let keys: BTreeSet<_> =
            (0..400).map(|_| SecretKey::random(&mut moot.rng).public()).collect();
        let members = keys.into_iter().map(|member| Admission { member, identity: None }).collect();
        let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
        moot.forge(ANN, moot.draft(ANN, admit));
    }
}

fn pieces(moot: &Moot) -> usize {
    moot.relays[0].as_ref().unwrap().events().filter(|event| is_piece(event)).count()
}

/// Nothing else is published under three addresses.
fn is_piece(event: &str) -> bool {
    event.matches(r#"["z","#).count() == 3
}

/// Holds back what the relays say to the pieces of the steward, until the result is called.
fn stall(moot: &mut Moot) -> impl FnOnce(&mut Moot) + use<> {
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    moot.tamper = Box::new(move |p| {
        if p.member != OWNER || !p.frame.starts_with(r#"["OK""#) || !is_piece(p.cause) {
            return vec![p.frame];
        }
        holding.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    move |moot| {
        moot.tamper = Box::new(|passing| vec![passing.frame]);
        held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
    }
}

/// With no keys of their own and no steward to ask, all but Xan open the current epoch.
fn assert_relays_hold_the_keys(moot: &mut Moot) {
    let epoch = moot.epoch();
    moot.members[OWNER].running = false;
    (ANN..=YUL).for_each(|member| moot.restart(member));
    moot.wait(5);
    for member in ANN..=YUL {
        let has_key = moot.members[member].client.view().keyring().secret(epoch).is_some();
        assert_eq!(has_key, member != XAN, "member {member}");
    }
}

#[test]
fn a_ban_long_after_a_crowd_came_takes_few_pieces_and_no_fetch() {
    let mut moot = Moot::new();
    crowd(&mut moot);
    moot.wait(120);
    let (before, dealt) = (moot.epoch(), pieces(&moot));
    assert!(dealt > 50, "{dealt}");

    // Yul hears only what is pushed.
    moot.tamper = Box::new(|p| {
        let is_fetched = p.member == YUL && p.cause.starts_with(r#"["REQ""#) && is_piece(&p.frame);
        if is_fetched { Vec::new() } else { vec![p.frame] }
    });
    moot.ban(ANN, moot.key(XAN));
    assert_ne!(moot.epoch(), before);
    assert!(pieces(&moot) - dealt < 10, "{} more pieces", pieces(&moot) - dealt);
    assert!(moot.members[YUL].client.view().keyring().secret(moot.epoch()).is_some());

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    assert_relays_hold_the_keys(&mut moot);
}

#[test]
fn a_ban_in_the_middle_of_a_deal_waits_for_all_its_pieces() {
    let mut moot = Moot::new();
    let release = stall(&mut moot);
    crowd(&mut moot);
    moot.wait(1);
    let before = moot.epoch();
    assert!(pieces(&moot) > 0);
    moot.ban(ANN, moot.key(XAN));
    assert_eq!(moot.epoch(), before);
    release(&mut moot);
    moot.wait(1);
    assert_ne!(moot.epoch(), before);
    assert_relays_hold_the_keys(&mut moot);
}

#[test]
fn nothing_is_built_on_a_deal_that_was_never_saved() {
    let mut moot = Moot::new();
    let release = stall(&mut moot);
    crowd(&mut moot);
    moot.wait(100);
    release(&mut moot);
    moot.ban(ANN, moot.key(XAN));
    moot.wait(5);
    assert_relays_hold_the_keys(&mut moot);
}
