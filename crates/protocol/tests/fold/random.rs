//! The fold against the reference, after every arrival of every random history.
//!
//! `FOLD_SEEDS=100000 cargo test --release -p folkmoot-protocol --test fold random` runs more of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::atomic::{AtomicU64, Ordering};

use folkmoot_protocol::authority::{Authority, Removal, Verdict};
use folkmoot_protocol::control::{Action, Rank};
use folkmoot_protocol::ids::{EventId, IdentityTag, InviteId, MemberKey, Scope};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::*;
use crate::generator::*;
use crate::reference::Reference;

fn ids(reference: &Reference, events: impl IntoIterator<Item = usize>) -> BTreeSet<EventId> {
    events.into_iter().map(|e| reference.id(e)).collect()
}

fn keys_where(test: impl Fn(MemberKey) -> bool) -> Vec<MemberKey> {
    KEYS.into_iter().filter(|&key| test(key)).collect()
}

fn targets(action: &Action) -> &[MemberKey] {
    match action {
        Action::Demote { target } => std::slice::from_ref(target),
        Action::Kick { targets, .. } | Action::Ban { targets, .. } => targets,
        _ => &[],
    }
}

pub fn check_events(fold: &Authority, reference: &Reference) {
    assert_eq!(
        fold.events().map(|event| event.id()).collect::<BTreeSet<_>>(),
        ids(reference, reference.all())
    );
    for e in reference.all() {
        let (id, targets) = (reference.id(e), targets(reference.action(e)));
        let verdict = fold.verdict(id).unwrap();
        assert_eq!(verdict.is_authorised(), reference.authorised(e), "event {e}");
        if verdict.is_authorised() {
            let shielded: Vec<_> = targets.iter().map(|&key| reference.shielded(e, key)).collect();
            assert!(
                targets.iter().map(|&key| fold.shield(id, key).is_some()).eq(shielded.clone()),
                "event {e}"
            );
            assert_eq!(
                verdict.counts(),
                targets.is_empty() || shielded.contains(&false),
                "event {e}"
            );
        }
        assert!(
            reference.all().all(|p| fold.in_past(reference.id(p), id) == reference.before(p, e))
        );
    }
    let heads = reference.newest(|_| true);
    assert_eq!(fold.heads().collect::<BTreeSet<_>>(), ids(reference, heads.clone()));
    assert_eq!(
        fold.frontier(),
        heads.iter().map(|&head| reference.offset(head)).max().unwrap_or(0)
    );

    let marks = reference.newest(|action| *action == Action::Merge { packed: true });
    let unpacked = reference.all().filter(|&e| {
        heads.iter().any(|&head| e == head || reference.before(e, head))
            && !marks.iter().any(|&mark| reference.before(e, mark))
    });
    let found = fold.unpacked();
    assert_eq!(
        found.iter().map(|event| event.id()).collect::<BTreeSet<_>>(),
        ids(reference, unpacked)
    );
    assert_eq!(fold.unpacked_count(), found.len());
    assert_eq!(fold.unpacked_bytes(), found.iter().map(|event| event.size()).sum::<usize>());

    for field in FIELDS {
        assert_eq!(
            fold.edition(field).map(|(_, id)| id),
            reference.edition(field).map(|e| reference.id(e))
        );
    }
}

pub fn check_accounts(fold: &Authority, reference: &Reference) {
    assert_eq!(fold.banned().collect::<Vec<_>>(), keys_where(|key| reference.banned(key)));
    let admitted = keys_where(|key| !reference.admissions(ALL, key).is_empty());
    let bans = Vec::from_iter(
        reference.all().filter(|&e| admitted.iter().any(|&key| reference.unlifted_ban(e, key))),
    );
    for e in reference.all() {
        let expected = bans.iter().any(|&ban| !reference.before(ban, e));
        assert_eq!(fold.has_banned_a_member_since(reference.id(e)), expected);
    }
    for key in KEYS {
        let sitting = reference.sitting(key);
        let rank =
            sitting.iter().map(|&g| reference.granted(g).unwrap().1).max().unwrap_or(Rank::MEMBER);
        assert_eq!(fold.rank(key), if key == OWNER { Rank::OWNER } else { rank });
        assert_eq!(
            fold.terms(key).iter().map(|term| term.grant).collect::<BTreeSet<_>>(),
            ids(reference, sitting)
        );
    }
    let resigned = |key| {
        let resigns = |&e: &usize| {
            *reference.action(e) == Action::Resign && reference.events[e].signer() == key
        };
        let sitting = reference.sitting(key);
        let rank = |g: usize| reference.granted(g).unwrap().1;
        let is_pending = |e, g| {
            reference.before(g, e)
                && sitting.iter().all(|&other| reference.before(other, e) || rank(other) < rank(g))
        };
        reference
            .all()
            .filter(resigns)
            .any(|e| reference.authorised(e) && sitting.iter().any(|&g| is_pending(e, g)))
    };
    assert_eq!(fold.pending_resignations(), keys_where(resigned));

    let entered = |key: MemberKey, invited, identified| {
        reference.admissions(ALL, key).into_iter().any(|e| match reference.action(e) {
            Action::Admit { invite, members, .. } => {
                *invite == Some(invited)
                    || members
                        .iter()
                        .any(|new| new.member == key && new.identity == Some(identified))
            }
            _ => false,
        })
    };
    let (no_invite, nobody) = (InviteId([0; 16]), IdentityTag([0; 16]));
    for (invite, identity) in INVITES.into_iter().zip(IDENTITIES) {
        assert_eq!(
            fold.invite_uses(invite),
            keys_where(|key| entered(key, invite, nobody)).len() as u64
        );
        assert_eq!(fold.accounts_of(identity), keys_where(|key| entered(key, no_invite, identity)));
    }
}

pub fn check_scope(fold: &Authority, reference: &Reference, scope: Scope) {
    assert_eq!(
        fold.members(scope).collect::<Vec<_>>(),
        keys_where(|key| reference.member(scope, key)),
        "{scope:?}"
    );
    let epoch = reference.epoch(scope);
    assert_eq!(fold.epoch(scope), epoch.map(|e| reference.id(e)));
    assert_eq!(
        fold.sendable(scope).is_ok(),
        reference.sendable(scope, &KEYS),
        "{:?}",
        fold.sendable(scope)
    );

    let mut standing = BTreeSet::new();
    for key in KEYS {
        let admissions = fold.admissions(scope, key).into_iter().map(|event| event.id());
        assert_eq!(
            admissions.collect::<BTreeSet<_>>(),
            ids(reference, reference.admissions(scope, key))
        );
        let stands = reference.standing(scope, key);
        let removals = reference
            .removals(scope, key)
            .into_iter()
            .map(|e| (reference.id(e), stands.contains(&e)));
        let found = fold
            .removals(scope, key)
            .into_iter()
            .map(|removal| (removal.event.id(), removal.stands));
        assert_eq!(found.collect::<BTreeSet<_>>(), removals.collect());
        standing.extend(stands.into_iter().map(|e| (e, key)));
    }
    let pending =
        standing.iter().filter(|(e, _)| !epoch.is_some_and(|epoch| reference.before(*e, epoch)));
    let found = fold
        .pending_removals(scope)
        .into_iter()
        .map(|Removal { event, target, .. }| (event.id(), target));
    assert_eq!(
        found.collect::<BTreeSet<_>>(),
        pending.map(|&(e, key)| (reference.id(e), key)).collect()
    );

    let heights = reference.heights(scope);
    let found = fold
        .rotations(scope)
        .map(|rotation| (reference.find(rotation.event.id()).unwrap(), rotation.height));
    assert_eq!(found.collect::<BTreeMap<_, _>>(), heights);
    for &rotation in heights.keys() {
        let (id, then) = (reference.id(rotation), reference.own_past(rotation));
        let until_then =
            reference.all().filter(|&e| e == rotation || reference.before(e, rotation));
        let until_then = Vec::from_iter(until_then.map(|e| fold.event(reference.id(e)).unwrap()));
        let with_it = Reference::new(until_then);
        assert_eq!(
            fold.was_authorised(id),
            reference.authorised(rotation) || with_it.authorised(with_it.find(id).unwrap())
        );
        let audience = fold.audience(id).unwrap();
        for key in KEYS {
            let member = then.member(scope, key);
            assert_eq!(audience.contains(key), member, "rotation {rotation}, {key:?}");
            assert_eq!(
                audience.left_out_by_removal(key),
                !member && !then.removals(scope, key).is_empty()
            );
        }
        for &other in heights.keys() {
            let covers = standing
                .iter()
                .all(|&(e, _)| !reference.before(e, other) || reference.before(e, rotation));
            assert_eq!(fold.covers(id, reference.id(other)), covers);
        }
    }
}

/// All that the fingerprint is to cover.
fn state(fold: &Authority) -> String {
    let scopes = SCOPES
        .map(|s| (fold.members(s).collect::<Vec<_>>(), fold.epoch(s), fold.sendable(s).is_ok()));
    let editions: Vec<_> = fold.editions().map(|(field, value, _)| (field, value)).collect();
    format!(
        "{:?}",
        (scopes, KEYS.map(|key| fold.terms(key)), fold.banned().collect::<Vec<_>>(), editions)
    )
}

/// The answers in which the reference leaves a choice: which reason to give, and in which order to list.
fn choices(fold: &Authority, log: &Log) -> impl PartialEq + Debug + use<> {
    let verdicts: Vec<_> = log.events.iter().map(|event| fold.verdict(event.id())).collect();
    let lists = SCOPES.map(|scope| {
        let accounts = KEYS.map(|key| (fold.removals(scope, key), fold.admissions(scope, key)));
        let rotations: Vec<_> = fold.rotations(scope).collect();
        format!("{:?}", (fold.sendable(scope), fold.pending_removals(scope), rotations, accounts))
    });
    (
        verdicts,
        lists,
        fold.unpacked(),
        fold.staff(),
        fold.staff_version(),
        fold.fingerprint(),
        fold.held(),
    )
}

/// For each event, whether it is authorised and whom it reaches.
fn effects<'a>(
    fold: &Authority,
    events: impl Iterator<Item = &'a Event>,
) -> Vec<Option<Vec<bool>>> {
    let reached = |event: &Event| {
        targets(event.action()).iter().map(|&key| fold.shield(event.id(), key).is_none()).collect()
    };
    events.map(|event| fold.event_rank(event.id()).map(|_| reached(event))).collect()
}

fn check_in_batches(log: &Log, order: &[usize], size: usize) {
    let (mut fold, mut held) = (Authority::new(log.community()), BTreeSet::<usize>::new());
    for batch in order.chunks(size) {
        let before = fold.clone();
        let inserted = fold.insert_all(batch.iter().map(|&e| log.events[e].clone()));
        held.extend(batch);
        assert!(inserted.placed.iter().eq(fold.events().skip(before.events().len())));
        let is_revised = effects(&before, before.events()) != effects(&fold, before.events());
        assert!(inserted.revised || !is_revised, "a verdict may also change and change back");
        if !inserted.placed.is_empty() {
            let reference = Reference::new(held.iter().map(|&e| &log.events[e]));
            check_events(&fold, &reference);
            check_accounts(&fold, &reference);
            SCOPES.into_iter().for_each(|scope| check_scope(&fold, &reference, scope));
        }
    }
    assert_eq!(choices(&fold, log), choices(&log.fold(), log));
}

/// Returns the kinds of verdict and of sendability that came up.
fn check_history(seed: u64) -> BTreeSet<String> {
    let log = history(seed);
    let mut rng = ChaCha8Rng::seed_from_u64(!seed);
    let mut order: Vec<_> = (0..log.events.len()).collect();
    if rng.random_bool(0.2) {
        order.shuffle(&mut rng);
    } else {
        // A random order that mostly puts parents first, so that there are many states along the way.
        let mut due: BTreeMap<EventId, u32> = BTreeMap::new();
        for event in &log.events {
            let ready = event.parents().iter().map(|parent| due[parent]).max().unwrap_or(0);
            due.insert(
                event.id(),
                (ready + (1 << rng.random_range(1..12))).saturating_sub(rng.random_range(0..8)),
            );
        }
        order.sort_by_key(|&e| due[&log.events[e].id()]);
    }

    check_in_batches(&log, &order, seed as usize % 16 + 2);
    let mut fold = Authority::new(log.community());
    let (mut held, mut seen) = (BTreeSet::new(), BTreeSet::new());
    for e in order {
        let before = fold.clone();
        // Sometimes leave the lazy answers of the snapshot to be worked out after the original has moved on.
        let state_before = rng.random_bool(0.5).then(|| state(&before));
        let inserted = fold.insert(log.events[e].clone()).unwrap();
        held.insert(e);
        let reference = Reference::new(held.iter().map(|&e| &log.events[e]));
        assert!(inserted.placed.iter().eq(fold.events().skip(before.events().len())));
        assert_eq!(
            inserted.revised,
            effects(&before, before.events()) != effects(&fold, before.events())
        );
        assert_ne!(fold.held(), before.held());
        assert_eq!(fold.fingerprint() == before.fingerprint(), state(&fold) == state(&before));
        assert!(state_before.is_none_or(|was| was == state(&before)));

        let waiting = held
            .iter()
            .map(|&e| &log.events[e])
            .filter(|event| reference.find(event.id()).is_none());
        assert_eq!(fold.waiting().count(), waiting.clone().count());
        let missing =
            waiting.flat_map(|event| event.parents()).copied().filter(|&id| !fold.holds(id));
        assert_eq!(fold.waiting_for().collect::<BTreeSet<_>>(), missing.collect());
        if !inserted.placed.is_empty() {
            check_events(&fold, &reference);
            check_accounts(&fold, &reference);
            SCOPES.into_iter().for_each(|scope| check_scope(&fold, &reference, scope));
            seen.extend(SCOPES.map(|scope| {
                format!(
                    "{} {:?}",
                    if scope == ALL { "community" } else { "channel" },
                    fold.sendable(scope)
                )
            }));
        }
        assert_eq!(fold.insert(log.events[e].clone()), Ok(Default::default()));
    }
    assert_eq!(choices(&fold, &log), choices(&log.fold(), &log));
    seen.extend(
        log.events
            .iter()
            .filter_map(|event| fold.verdict(event.id()))
            .map(|v: Verdict| format!("{v:?}")),
    );
    seen
}

#[test]
fn the_fold_agrees_with_the_reference() {
    let seeds: u64 = std::env::var("FOLD_SEEDS").map_or(2_000, |seeds| seeds.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut expected = [
        "Counts",
        "Shielded(Owner",
        "Shielded(Term",
        "NoTerm",
        "OwnerOnly",
        "Lacks",
        "RankTooHigh",
        "GrantToOwner",
        "GrantNotInPast",
        "GrantOfAnother",
        "GrantIsVoid",
        "Void(TermEnded",
        "community Err(TermEnded",
        "community Err(RemovalMissed",
        "community Err(RemovedHoldsKey",
        "channel Ok",
        "channel Err(TermEnded",
        "channel Err(RemovalMissed",
        "channel Err(RemovedHoldsKey",
    ]
    .map(|kind| (kind, AtomicU64::new(0)));
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            let expected = &expected;
            scope.spawn(move || {
                for seed in (first..seeds).step_by(threads) {
                    let seen = std::panic::catch_unwind(|| check_history(seed));
                    let seen = seen.unwrap_or_else(|_| panic!("history {seed} failed"));
                    for (_, count) in expected
                        .iter()
                        .filter(|(kind, _)| seen.iter().any(|text| text.contains(kind)))
                    {
                        count.fetch_add(1, Ordering::Relaxed);
                    }
                }
            });
        }
    });
    for (kind, count) in &mut expected {
        println!("{kind}: in {count:?} histories");
        assert!(*count.get_mut() > 0, "no history had {kind}");
    }
}
