//! Cohorts that are dealt ahead must make a ban quick, and never leave a rotation naming what no relay has.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use folkmoot_protocol::control::{Action, Admission};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{Comparison, Forest, Piece, PieceName, ScopeRoster};
use folkmoot_protocol::wire::{ControlKey, Parcel, Received};

use crate::moot::*;

fn admit(moot: &mut Moot, count: usize) {
    let keys: BTreeSet<_> = (0..count).map(|_| SecretKey::random(&mut moot.rng).public()).collect();
    let members = keys.into_iter().map(|member| Admission { member, identity: None }).collect();
    let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
    moot.forge(ANN, moot.draft(ANN, admit));
}

/// 1,600 have come since the last rotation, long enough ago for the steward to have dealt for them.
fn crowded() -> Moot {
    let mut moot = Moot::new();
    (0..4).for_each(|_| admit(&mut moot, 400));
    moot.wait(120);
    moot
}

/// The piece in an event, or in a frame that has one.
fn piece_in(control: &ControlKey, text: &str) -> Option<Piece> {
    let event = Received::parse(&text[text.find('{')?..=text.rfind('}')?]).ok()?;
    let Parcel::Piece(bytes) = control.open(&event.content).ok()? else { return None };
    Some(Piece::new(&bytes))
}

fn pieces(moot: &Moot) -> HashMap<PieceName, Piece> {
    let events = moot.relays[0].as_ref().unwrap().events();
    let pieces = events.filter_map(|event| piece_in(&moot.address.control, event));
    pieces.map(|piece| (piece.name(), piece)).collect()
}

/// Lets `change` have the relays' answers to the steward's pieces.
fn answer_pieces(moot: &mut Moot, mut change: impl FnMut(Passing<'_>) -> Vec<String> + 'static) {
    let control = moot.address.control.clone();
    moot.tamper = Box::new(move |p| {
        let is_answer = p.frame.starts_with(r#"["OK""#) && piece_in(&control, p.cause).is_some();
        if is_answer { change(p) } else { vec![p.frame] }
    });
}

/// What a relay holds gives the current key to every member, and to nobody else.
fn assert_relays_hold_the_keys(moot: &Moot) {
    let (fold, mut forest) = (moot.fold(OWNER), Forest::default());
    let roster = ScopeRoster(&fold, Scope::Community);
    assert_eq!(forest.load(fold.event(moot.epoch()).unwrap(), &roster, &pieces(moot)), []);
    assert_eq!(forest.compare(&roster), Comparison { complete: true, ..Comparison::default() });
    let has_key =
        |member: usize| moot.members[member].client.view().keyring().secret(moot.epoch()).is_some();
    assert!(has_key(YUL) && !has_key(XAN));
}

#[test]
fn a_ban_long_after_a_crowd_came_takes_few_pieces_and_no_fetch() {
    let mut moot = crowded();
    let (before, dealt) = (moot.epoch(), pieces(&moot).len());
    assert!(dealt > 50, "{dealt}");

    let control = moot.address.control.clone();
    moot.tamper = Box::new(move |p| {
        let is_fetched = p.cause.starts_with(r#"["REQ""#) && piece_in(&control, &p.frame).is_some();
        assert!(!is_fetched || p.member != YUL, "a member who was there had to fetch");
        vec![p.frame]
    });
    moot.ban(ANN, moot.key(XAN));
    assert_ne!(moot.epoch(), before);
    let more = pieces(&moot).len() - dealt;
    assert!(more < 10, "{more}");
    assert_relays_hold_the_keys(&moot);
}

#[test]
fn a_ban_in_the_middle_of_a_deal_waits_for_all_its_pieces() {
    let mut moot = crowded();
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    answer_pieces(&mut moot, move |p| {
        holding.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    admit(&mut moot, 150);
    let (before, dealt) = (moot.epoch(), pieces(&moot).len());
    moot.wait(1);
    assert!(pieces(&moot).len() > dealt);
    // The rotation's own pieces are saved at once.
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.ban(ANN, moot.key(XAN));
    assert_eq!(moot.epoch(), before);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
    moot.wait(1);
    assert_ne!(moot.epoch(), before);
    assert_relays_hold_the_keys(&moot);
}

#[test]
fn nothing_is_built_on_a_deal_that_was_never_saved() {
    let mut moot = crowded();
    answer_pieces(&mut moot, |p| vec![p.frame.replace(r#"true,"""#, r#"false,"blocked: no""#)]);
    admit(&mut moot, 150);
    moot.wait(100);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.ban(ANN, moot.key(XAN));
    moot.wait(5);
    assert_relays_hold_the_keys(&moot);
}
