//! Floods cost bounded memory, and never keep out what staff cite.

use std::collections::BTreeMap;

use folkmoot_protocol::authority::{Authority, InsertError};
use folkmoot_protocol::control::{Action, Edit, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::limits::{MAX_PARKED_BYTES, MAX_VOID_BYTES, MAX_VOID_BYTES_PER_SIGNER};

use crate::cast::*;

/// The limits count an estimate of memory, which the real thing may exceed by this factor.
const SLACK: usize = 2;

fn nowhere(number: usize) -> EventId {
    EventId(account(number).0)
}

/// Folds `count` events that are kept nowhere else, and returns the memory that this leaves in use.
fn flood(
    fold: &mut Authority,
    count: usize,
    mut sign: impl FnMut(&mut Log, usize) -> EventId,
) -> usize {
    let mut log = Log::new();
    let memory = allocation_counter::measure(|| {
        for n in 0..count {
            sign(&mut log, n);
            let result = fold.insert(log.events.pop().unwrap());
            assert!(matches!(result, Ok(_) | Err(InsertError::TooManyVoid)));
        }
    });
    memory.bytes_current.try_into().unwrap()
}

fn flood_by_strangers(
    fold: &mut Authority,
    count: usize,
    parent: impl Fn(usize) -> EventId,
) -> usize {
    flood(fold, count, |log, n| log.fork(Actor(account(n), None), &[parent(n)], rotate(ALL)))
}

/// Inserts as a client would, fetching again whatever is missing until nothing that `log` holds is.
fn deliver<'a>(fold: &mut Authority, log: &'a Log, mut arrivals: Vec<&'a Event>) {
    let by_id: BTreeMap<_, _> = log.events.iter().map(|event| (event.id(), event)).collect();
    for _ in 0..10 {
        arrivals.drain(..).for_each(|event| drop(fold.insert(event.clone())));
        arrivals.extend(fold.waiting_for().filter_map(|id| by_id.get(&id)));
    }
}

#[test]
fn void_events_from_endless_strangers() {
    let log = Log::new();
    let mut fold = log.fold();
    let held = flood_by_strangers(&mut fold, 50_000, |_| log.last());
    assert!(held < SLACK * MAX_VOID_BYTES_PER_SIGNER, "{held}");
    assert_eq!(fold.fingerprint(), log.fold().fingerprint());
    assert!(fold.heads().eq([log.last()]));
}

#[test]
fn void_batches_from_many_former_staff() {
    let mut log = Log::new();
    let former: Vec<_> =
        (0..40).map(|n| log.appoint(account(n), Rank::MODERATOR, Permissions::MODERATOR)).collect();
    let ending =
        log.then(BY_OWNER, kick(ALL, &former.iter().map(|actor| actor.0).collect::<Vec<_>>()));
    let mut fold = log.fold();
    let held = flood(&mut fold, 4_000, |log, n| {
        let targets: Vec<_> = (0..400).map(|target| account(400 * n + target)).collect();
        log.fork(former[n % former.len()], &[ending], ban(&targets))
    });
    assert!(held < SLACK * MAX_VOID_BYTES, "{held}");
    assert_eq!(fold.fingerprint(), log.fold().fingerprint());
}

#[test]
fn void_editions_and_private_batches_from_a_former_admin() {
    let mut log = Log::new();
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    let ending = log.then(BY_OWNER, demote(ANN));
    let timeouts = |keys: &[_]| {
        let timeout = |key| Edit { field: Field::Timeout(key), value: Value::Flag(true) };
        Action::Edit { edits: sorted(keys).into_iter().map(timeout).collect() }
    };
    let actions: [fn(&[MemberKey]) -> Action; 2] = [timeouts, |keys| admit(VAULT, keys)];
    for action in actions {
        let held = flood(&mut log.fold(), 1_000, |log, n| {
            let keys: Vec<_> = (0..400).map(|key| account(400 * n + key)).collect();
            log.fork(ann, &[ending], action(&keys))
        });
        assert!(held < SLACK * MAX_VOID_BYTES_PER_SIGNER, "{held}");
    }
}

#[test]
fn events_whose_parents_do_not_exist() {
    for parents in [1, 32] {
        let mut fold = Log::new().fold();
        let held = flood(&mut fold, 100_000 / parents + 10_000, |log, n| {
            let parents: Vec<_> = (0..parents).map(|parent| nowhere(32 * n + parent)).collect();
            log.fork(Actor(account(n), None), &parents, Action::Resign)
        });
        assert!(held < SLACK * MAX_PARKED_BYTES, "{held}");
    }
}

#[test]
fn a_flood_does_not_push_out_what_staff_are_waiting_on() {
    let mut log = Log::new();
    let meg = log.appoint(MEG, Rank::MODERATOR, Permissions::MODERATOR);
    let mut fold = log.fold();
    let late = log.then(meg, admit(ALL, &[XAN]));
    log.then(Actor(YUL, None), Action::Resign);
    log.then(meg, ban(&[XAN]));
    for event in &log.events[3..] {
        fold.insert(event.clone()).unwrap();
    }
    flood_by_strangers(&mut fold, 40_000, nowhere);
    assert!(fold.waiting().count() < 40_000 && fold.waiting_for().any(|id| id == late));
    assert_eq!(fold.insert(log.events[2].clone()).unwrap().placed.len(), 3);
    assert!(fold.is_banned(XAN));
}

#[test]
fn void_events_that_staff_cite_are_placed_however_full_the_cache() {
    let mut log = Log::new();
    let mut fold = log.fold();
    flood_by_strangers(&mut fold, 10_000, |_| log.last());
    for _ in 0..500 {
        log.then(Actor(YUL, None), rotate(ALL));
    }
    log.then(BY_OWNER, ban(&[XAN]));
    assert_eq!(fold.insert(log.events[1].clone()), Err(InsertError::TooManyVoid));
    deliver(&mut fold, &log, log.events.iter().collect());
    assert_eq!(fold.fingerprint(), log.fold().fingerprint());
}

#[test]
fn void_events_stop_taking_room_once_cited() {
    let mut log = Log::new();
    for _ in 0..20_000 {
        log.then(Actor(YUL, None), Action::Resign);
        log.then(BY_OWNER, Action::Merge { packed: false });
    }
    assert_eq!(log.fold().events().len(), log.events.len());
}

#[test]
fn a_history_too_long_to_park_is_folded_in_two_passes_backwards() {
    let mut log = Log::new();
    for n in 0..30_000 {
        log.then(BY_OWNER, ban(&[account(n)]));
    }
    let mut fold = Authority::new(log.community());
    let backwards = |fold: &mut Authority| {
        log.events
            .iter()
            .rev()
            .map(|event| fold.insert(event.clone()).unwrap().dropped.len())
            .sum::<usize>()
    };
    let dropped = backwards(&mut fold);
    assert!(dropped > 0 && fold.events().len() + dropped == log.events.len());
    assert_eq!(backwards(&mut fold), 0);
    assert_eq!(fold.held(), log.fold().held());
}

#[test]
fn forking_without_end_costs_the_same_for_each_fork() {
    let mut log = Log::new();
    let meg = log.appoint(MEG, Rank::MODERATOR, Permissions::MODERATOR);
    let (start, mut fold) = (log.last(), log.fold());
    let held = flood(&mut fold, 20_000, |log, n| log.fork(meg, &[start], ban(&[account(n)])));
    assert!(held < 20_000 * 1_500, "{held}");
    assert_eq!((fold.heads().len(), fold.banned_count()), (20_000, 20_000));

    log.then(BY_OWNER, demote(MEG));
    assert!(fold.insert(log.events.pop().unwrap()).unwrap().revised);
    assert_eq!((fold.heads().len(), fold.banned_count()), (1, 0));
}

/// A newcomer hears the newest events first, before it can know that their signers are staff.
#[test]
fn void_events_are_placed_for_staff_whose_grant_came_after_their_events() {
    let mut log = Log::new();
    let mut fold = log.fold();
    flood_by_strangers(&mut fold, 10_000, |_| log.last());
    let meg = log.appoint(MEG, Rank::MODERATOR, Permissions::MODERATOR);
    log.then(Actor(YUL, None), rotate(ALL));
    log.then(Actor(YUL, None), rotate(ALL));
    log.then(meg, ban(&[XAN]));
    deliver(&mut fold, &log, [4, 3, 1, 2].map(|n| &log.events[n]).to_vec());
    assert!(fold.is_banned(XAN));
}
