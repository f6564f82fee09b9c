//! The indexes of placed events against going through them all.

use std::collections::BTreeSet;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Draft, Rank, Unverified};
use folkmoot_protocol::ids::EventId;

use crate::cast::*;
use crate::generator::*;

fn ids<'a>(events: impl Iterator<Item = &'a Event>) -> Vec<EventId> {
    events.map(|event| event.id()).collect()
}

#[test]
fn grants_and_a_signers_events_are_found_and_no_rotation_changes_under_one_version() {
    for seed in 0..300 {
        let log = history(seed);
        let mut fold = Authority::new(log.community());
        let rotations = |fold: &Authority| {
            [ALL, VAULT].map(|scope| {
                let all =
                    fold.rotations(scope).map(|each| (each.event.id(), each.verdict.counts()));
                (fold.rotations_version(scope), Vec::from_iter(all))
            })
        };
        for event in &log.events {
            let before = rotations(&fold);
            fold.insert(event.clone()).unwrap();
            for (before, after) in before.into_iter().zip(rotations(&fold)) {
                assert!(before.0 != after.0 || before.1 == after.1, "seed {seed}");
            }
            for scope in [ALL, VAULT] {
                let void = fold.rotations(scope).filter(|each| !each.verdict.counts());
                let found = fold.void_rotations(scope).map(|each| each.event);
                assert_eq!(ids(found), ids(void.map(|each| each.event)), "seed {seed}");
            }
            assert!(
                fold.rotations(ALL).all(|it| !it.verdict.counts() || fold.is_cited(it.event.id()))
            );
            let mut exposed = Vec::from_iter(fold.pending_removals(ALL).iter().map(|it| it.target));
            exposed.sort_unstable();
            exposed.dedup();
            assert_eq!(fold.awaiting_lockout(), exposed.len(), "seed {seed}");
        }
        let appointments = || fold.events().rev().filter(|event| event.appointee().is_some());
        let past = ids(appointments().filter(|grant| !fold.is_in_force(grant.id())));
        assert_eq!(ids(fold.past_appointments(None)), past, "seed {seed}");
        let counting = appointments().filter(|grant| fold.event_rank(grant.id()).is_some());
        let served = Vec::from_iter(counting.filter_map(|grant| grant.appointee()));
        let former = served.iter().copied().filter(|&key| fold.rank(key) == Rank::MEMBER);
        assert!(fold.former_staff().eq(former), "seed {seed}");
        assert!(KEYS.iter().all(|key| fold.has_served(*key) == served.contains(key)));
        for scope in [ALL, VAULT] {
            let is_former =
                |&key: &_| !fold.is_member(scope, key) && !fold.admissions(scope, key).is_empty();
            let former = BTreeSet::from_iter(KEYS.into_iter().filter(is_former));
            assert!(fold.former_members(scope).eq(former), "seed {seed}");
        }
        for mark in ids(fold.events()) {
            let outside = || fold.events().rev().filter(|event| !fold.in_past(event.id(), mark));
            assert_eq!(ids(fold.events_outside(mark)), ids(outside()), "seed {seed}");
            let admits = |event: &&Event| {
                event.id() != mark && event.action().admitted().is_some_and(|it| it.0 == ALL)
            };
            let beyond = ids(outside().rev().filter(admits).skip(1));
            assert_eq!(ids(fold.admissions_beyond(Some(mark), 1)), beyond, "seed {seed}");
            let listed = ids(fold.past_appointments(Some(mark)));
            for &grant in past.iter().filter(|grant| !listed.contains(grant)) {
                let holder = fold.event(grant).unwrap().appointee().unwrap();
                let (_, endings) = fold.grants(holder).find(|it| it.0.id() == grant).unwrap();
                assert!(endings.iter().all(|&ending| fold.in_past(ending, mark)), "seed {seed}");
            }
        }
        for id in ids(fold.events()) {
            let counting = fold.rotations(ALL).filter(|each| each.verdict.counts());
            let first = counting.map(|each| each.event.id()).find(|&each| fold.in_past(id, each));
            assert_eq!(fold.first_rotation_after(id).map(|each| each.id()), first, "seed {seed}");
        }
        for signers in KEYS.chunks(2) {
            let found = ids(fold.events_by(signers));
            let theirs = fold.events().rev().filter(|event| signers.contains(&event.signer()));
            let needed = |id: &EventId| found.contains(id) || fold.event_rank(*id).is_some();
            assert_eq!(found, Vec::from_iter(ids(theirs).into_iter().filter(needed)));
        }
    }
}

#[test]
fn the_void_events_are_known_and_so_is_what_has_changed_since_any_moment() {
    for seed in 0..300 {
        let log = history(seed);
        let (mut fold, mut earlier) = (Authority::new(log.community()), Vec::new());
        for batch in log.events.chunks(1 + seed as usize % 3) {
            earlier.push(fold.clone());
            fold.restore_all(batch.iter().cloned());
            let is_void = |fold: &Authority, id| fold.event_rank(id).is_none();
            let void = fold.events().rev().filter(|event| is_void(&fold, event.id()));
            assert_eq!(ids(fold.void_events()), ids(void), "seed {seed}");
            for &signer in &KEYS {
                let void = fold.events_by(&[signer]).filter(|event| is_void(&fold, event.id()));
                assert_eq!(ids(fold.void_events_by(signer)), ids(void), "seed {seed}");
            }
            for before in &earlier {
                let mut changed = ids(before.events().rev());
                changed.retain(|&id| is_void(before, id) != is_void(&fold, id));
                changed.extend(ids(fold.events().skip(before.events().len())));
                assert_eq!(ids(fold.changed_since(&before.moment()).unwrap()), changed);
            }
        }
        assert!(earlier[0].changed_since(&fold.moment()).is_none());
        let mut other = Authority::new(log.community());
        other.restore_all(log.events.iter().rev().cloned());
        let is_same_order = ids(other.events()) == ids(fold.events());
        assert_eq!(other.changed_since(&fold.moment()).is_some(), is_same_order, "seed {seed}");
    }
}

#[test]
fn events_are_found_by_date_though_some_claim_wild_ones() {
    let log = Log::new();
    let (mut fold, mut last) = (log.fold(), log.last());
    for number in 1..1_000 {
        let at = [(300, 600), (900, 5)]
            .iter()
            .find(|wild| wild.0 == number)
            .map_or(number, |wild| wild.1);
        let (community, action) = (Some(log.community()), Action::Merge { packed: false });
        let draft = Draft { community, under: None, parents: vec![last], at, action };
        let event = Unverified::new(OWNER, draft, [0; 64]).unwrap().checked_before();
        last = event.id();
        fold.insert(event.into()).unwrap();
    }
    for second in 0..=1_000 {
        let expected = fold.events().filter(|event| event.at() >= second);
        assert_eq!(ids(fold.events_since(second)), ids(expected), "since {second}");
        let dates = second..=second + 150;
        let expected = fold.events().rev().filter(|event| dates.contains(&event.at()));
        assert_eq!(ids(fold.events_by_within(&[OWNER], dates.clone())), ids(expected), "{dates:?}");
    }
}
