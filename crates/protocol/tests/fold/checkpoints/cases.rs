//! What a checkpoint holds and leaves out, and what spoils one.

use std::sync::Arc;

use folkmoot_protocol::authority::{Footing, NoCheckpoint};
use folkmoot_protocol::codec::{Codec, Unknown};
use folkmoot_protocol::control::{Action, Extension, Field, Permissions, Rank, Unverified};
use folkmoot_protocol::ids::{ChannelId, EventId, MessageId};

use super::{newcomer, redate, succeed};
use crate::cast::*;

/// Meg is a moderator, and Xan a member. Also gives the last event before the base, and the base.
fn community() -> (Log, Actor, EventId, EventId) {
    let mut log = Log::new();
    let meg = log.appoint(MEG, Rank::MODERATOR, Permissions::MODERATOR);
    let before = log.then(meg, admit(ALL, &[XAN]));
    let base = log.then(BY_OWNER, rotate(ALL));
    (log, meg, before, base)
}

/// ```text
/// before ─┬─ base ─────────┬─ the owner rotates
///         └─ meg bans xan ─┘
/// ```
#[test]
fn a_ban_beside_the_base_spoils_it_and_the_next_rotation_is_a_base_again() {
    let (mut log, meg, before, base) = community();
    let late = log.fork(meg, &[before], ban(&[XAN]));
    assert_eq!(newcomer(&log, base).footing(), Footing::Spoiled);
    assert_eq!(log.fold().checkpoint_base(u64::MAX), None);

    let next = log.fork(BY_OWNER, &[base, late], rotate(ALL));
    assert_eq!(log.fold().checkpoint_base(u64::MAX), Some(next));
    let fold = newcomer(&log, next);
    assert_eq!((fold.footing(), fold.is_banned(XAN)), (Footing::Vouched, true));
}

#[test]
fn an_event_that_follows_a_base_and_also_cites_its_past_rules_it_out() {
    let (mut log, meg, before, base) = community();
    log.fork(meg, &[before, base], ban(&[XAN]));
    assert_eq!(newcomer(&log, base).footing(), Footing::Spoiled);
    assert_eq!(log.fold().checkpoint_base(u64::MAX), None);
}

#[test]
fn a_backdated_ban_is_missed_only_until_staff_cite_it() {
    let (mut log, meg, before, base) = community();
    log.fork(meg, &[before], ban(&[XAN]));
    let late = redate(&mut log, 0);
    let ban = log.events.last().unwrap().clone();
    let mut fold = newcomer(&log, base);
    assert_eq!((fold.footing(), fold.holds(late)), (Footing::Vouched, false));

    log.fork(BY_OWNER, &[base, late], rotate(ALL));
    fold.insert(log.events.last().unwrap().clone()).unwrap();
    assert_eq!((fold.footing(), Vec::from_iter(fold.waiting_for())), (Footing::Behind, vec![late]));
    fold.insert(ban).unwrap();
    assert_eq!(fold.footing(), Footing::Spoiled);
}

#[test]
fn a_backdated_succession_spoils_it_at_once() {
    let (mut log, _, before, base) = community();
    log.fork(BY_OWNER, &[before], succeed(1, ANN, &[]));
    redate(&mut log, 0);
    assert_eq!(newcomer(&log, base).footing(), Footing::Spoiled);
}

#[test]
fn former_staff_and_strangers_spoil_nothing() {
    let (mut log, meg, before, base) = community();
    log.then(BY_OWNER, demote(MEG));
    log.fork(meg, &[before], ban(&[XAN]));
    log.fork(Actor(YUL, None), &[before], rotate(ALL));
    let fold = newcomer(&log, base);
    assert_eq!((fold.footing(), fold.is_member(ALL, XAN)), (Footing::Vouched, true));
}

/// No other client could place such an event, so a rotation that did would take newcomers to a key of their own.
#[test]
fn a_stand_in_is_no_parent() {
    let (mut log, meg, _, base) = community();
    let mut fold = newcomer(&log, base);
    let stand_in = fold.admissions(ALL, XAN)[0].id();
    assert!(fold.is_vouched_for(stand_in) && !log.fold().holds(stand_in));
    let next = log.then(meg, admit(ALL, &[YUL]));
    log.fork(meg, &[next, stand_in], rotate(ALL));
    fold.insert_all(log.events.iter().rev().cloned());
    assert_eq!((fold.footing(), fold.epoch(ALL)), (Footing::Spoiled, Some(base)));
    assert!(fold.is_placed(next) && !fold.is_vouched_for(next));
}

#[test]
fn a_base_is_no_later_than_asked_and_a_backdated_one_is_passed_over() {
    let (mut log, meg, _, base) = community();
    log.then(meg, rotate(ALL));
    redate(&mut log, 1);
    log.then(meg, rotate(ALL));
    redate(&mut log, 100);
    assert_eq!(log.fold().checkpoint_base(99), Some(base));
}

#[test]
fn a_sitting_term_comes_with_the_signed_grants_that_lead_to_the_owner() {
    let mut log = Log::new();
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    let appointment = log.then(ann, grant(MEG, Rank::MODERATOR, Permissions::MODERATOR));
    log.then(BY_OWNER, ban(&[ANN]));
    let base = log.then(Actor(MEG, Some(appointment)), rotate(ALL));
    let (fold, whole) = (newcomer(&log, base), log.fold());
    for id in [base, appointment, ann.1.unwrap()] {
        assert_eq!(fold.event(id), whole.event(id));
    }
    assert_eq!((fold.rank(ANN), fold.is_member(ALL, ANN)), (Rank::MEMBER, false));
}

#[test]
fn a_promotion_after_the_base_brings_a_seniors_timeout_back() {
    let (mut log, meg, ..) = community();
    let seniors = log.then(BY_OWNER, edit(Field::Timeout(XAN), 1_000));
    log.then(meg, edit(Field::Timeout(XAN), 0));
    let base = log.then(BY_OWNER, rotate(ALL));
    log.appoint(XAN, Rank::ADMIN, Permissions::ADMIN);
    for fold in [log.fold(), newcomer(&log, base)] {
        assert_eq!(fold.edition_about(Field::Timeout(XAN), XAN).unwrap().1, seniors);
    }
}

#[test]
fn an_owner_who_is_replaced_after_the_base_has_her_earlier_timeout_again() {
    let (mut log, meg, ..) = community();
    let timeout = log.then(meg, edit(Field::Timeout(XAN), 1_000));
    log.then(BY_OWNER, succeed(1, XAN, &[]));
    let base = log.then(meg, rotate(ALL));
    log.then(BY_OWNER, succeed(2, YUL, &[]));
    for fold in [log.fold(), newcomer(&log, base)] {
        assert_eq!(fold.edition_about(Field::Timeout(XAN), XAN).map(|it| it.1), Some(timeout));
    }
}

#[test]
fn only_bans_make_it_grow_with_age() {
    let size = |days: usize| {
        let (mut log, meg, ..) = community();
        for day in 0..days {
            let [left, banned] = [2 * day, 2 * day + 1].map(account);
            let message = MessageId([day as u8; 20]);
            log.then(meg, admit(ALL, &[left, banned]));
            for field in [
                Field::MessageRemoved(left, message),
                Field::Call(ChannelId([0; 16]), message),
                Field::Pinned(ChannelId([0; 16]), message),
                Field::Timeout(left),
                Field::Declined(left),
                Field::Extension(Extension::PURGE_KEPT, left.0),
                Field::Extension(Extension::POSTS_REMOVED, banned.0),
            ] {
                log.then(meg, edit(field, 0));
            }
            log.then(meg, kick(ALL, &[left]));
            log.then(meg, ban(&[banned]));
            log.then(meg, rotate(ALL));
        }
        log.fold().checkpoint(log.last()).unwrap().to_bytes().len()
    };
    assert_eq!(size(120) - size(20), 100 * 10);
}

#[test]
fn resets_and_extensions_of_later_versions_are_carried() {
    let (mut log, ..) = community();
    let later = [None, Some(Permissions::MODERATE)].map(|needs| Extension::new(needs, 200));
    let kinds = [Extension::RESET, Extension::ACCEPTED, Extension::BLOCKED, later[0], later[1]];
    let fields = kinds.map(|kind| Field::Extension(kind, [7; 32]));
    fields.iter().for_each(|&field| _ = log.then(BY_OWNER, edit(field, 1)));
    let base = log.then(BY_OWNER, rotate(ALL));
    let (fold, whole) = (newcomer(&log, base), log.fold());
    assert!(fields.iter().all(|&field| fold.edition(field) == whole.edition(field)));
    assert_eq!(fold.editions().count(), fields.len());
}

#[test]
fn a_second_signature_of_one_event_frames_no_voucher() {
    let (mut log, _, _, base) = community();
    let first = log.fold().checkpoint(base).unwrap();
    let mut bytes = log.events[1].to_bytes();
    *bytes.last_mut().unwrap() = 1;
    log.events[1] = Arc::new(Unverified::from_bytes(&bytes).unwrap().checked_before());
    let second = log.fold().checkpoint(base).unwrap();
    assert_ne!(first, second);
    assert_eq!(first.digest(), second.digest());
}

#[test]
fn none_is_made_that_could_mislead() {
    let (mut log, _, before, base) = community();
    assert_eq!(newcomer(&log, base).checkpoint(base), Err(NoCheckpoint::Provisional));
    let void = log.then(Actor(XAN, None), rotate(ALL));
    log.then(BY_OWNER, Action::Unknown(Unknown::new(200, Box::default()).unwrap()));
    let outdated = log.then(BY_OWNER, rotate(ALL));
    let fold = log.fold();
    assert_eq!(fold.checkpoint(EventId([9; 32])), Err(NoCheckpoint::Unplaced));
    assert_eq!([before, void].map(|it| fold.checkpoint(it).err()), [Some(NoCheckpoint::NoBase); 2]);
    assert_eq!(fold.checkpoint(outdated), Err(NoCheckpoint::Outdated));
    assert_eq!(fold.checkpoint_base(u64::MAX), None);
}
