//! What a message costs the store, and random commits, removals and crashes against a model that is only a map.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

use folkmoot_feeds::{Address, Envelope, Key, Signature, WriteProof};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::{BUFFER_WEIGHT, ListKey, Posting, complete_below};
use crate::feeds::{Arrival, Compact, Direction};
use crate::store::Store;

fn random_envelope(rng: &mut StdRng, now: u64) -> Envelope {
    let signature = Signature::new([0; _]);
    let key = Some(Key([rng.random_range(0..3); _]));
    Envelope {
        ephemeral: false,
        author: Key(rng.random()),
        created_at: now - if rng.random_bool(0.9) { 0 } else { rng.random_range(0..=now) },
        addresses: (0..rng.random_range(0..4))
            .map(|_| Address([rng.random_range(0..4); _]))
            .collect(),
        write: rng.random_bool(0.7).then_some(WriteProof { key, signature }),
        bucket: rng.random(),
        content: vec![0; if rng.random_bool(0.02) { 5_000 } else { 10 }],
        signature: Some(signature),
    }
}

fn compact(envelope: &Envelope) -> Compact {
    Compact::new(envelope.id(), envelope.clone())
}

fn check(store: &Store, model: &BTreeMap<u64, Envelope>, rng: &mut StdRng) {
    let mut lists = BTreeMap::<ListKey, BTreeMap<_, u64>>::new();
    for (&offset, envelope) in model {
        let envelope = compact(envelope);
        let posting = Posting::new(&envelope, Arrival { offset, at: 0 });
        for list in ListKey::all_of(&envelope) {
            lists.entry(list).or_default().insert(list.place_of(&posting), offset);
        }
    }
    let tables = store.tables().unwrap();
    for (list, all) in lists {
        let [first, last] = [all.keys().next(), all.keys().last()].map(|place| *place.unwrap());
        let [start, end] = [(); 2].map(|()| *all.keys().choose(rng).unwrap());
        for (start, end) in [(Bound::Included(first), last), (Bound::Excluded(start), end)] {
            let is_within = |place| (start, Bound::Included(end)).contains(place);
            let within = all.iter().filter(|(place, _)| is_within(*place));
            let mut expected = Vec::from_iter(within.map(|(_, &offset)| offset));
            for direction in [Direction::NewestFirst, Direction::OldestFirst] {
                let read = tables.envelopes.index.read(list, (start, end), direction);
                assert_eq!(Vec::from_iter(read.map(|each| each.unwrap().arrival.offset)), expected);
                expected.reverse();
            }
        }
    }
}

#[test]
fn posting_lists_agree_with_a_model_through_removals_and_crashes() {
    for (seed, keep) in [(0, 0), (1, 300), (2, 2_000), (3, usize::MAX)] {
        let (data, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (mut store, mut model, mut end) =
            (Store::open(data.path()).unwrap(), BTreeMap::new(), 0);
        for step in 0..60 {
            let new = Vec::from_iter((0..rng.random_range(0..60)).map(|_| {
                end += rng.random_range(1..3);
                (end, random_envelope(&mut rng, step / 3))
            }));
            let count = if rng.random_bool(0.3) { rng.random_range(0..50) } else { 0 };
            let gone = model.keys().copied().choose_multiple(&mut rng, count);
            let stored =
                |offset, envelope: &Envelope| (compact(envelope), Arrival { offset, at: 0 });
            let removed =
                Vec::from_iter(gone.iter().map(|at| stored(*at, &model.remove(at).unwrap())));
            let added = Vec::from_iter(new.iter().map(|(offset, each)| stored(*offset, each)));
            let added =
                Vec::from_iter(added.iter().map(|(envelope, arrival)| (envelope, *arrival)));
            model.extend(new);

            let tables = store.tables().unwrap();
            tables.commit_envelopes(tables.batch(), &added, &removed, keep).unwrap();
            for (envelope, _) in &removed {
                assert!(!tables.contains(&envelope.summary.position()).unwrap());
            }
            if keep < usize::MAX {
                let unindexed = model.range(complete_below(&tables.marks).unwrap()..).count();
                assert!(
                    unindexed <= added.len() + keep / 3,
                    "a start would read {unindexed} envelopes"
                );
            }
            drop(tables);
            if step % 20 == 9 {
                drop(store);
                store = Store::open(data.path()).unwrap();
            }
            if step % 3 == 0 {
                check(&store, &model, &mut rng);
            }
        }
    }
}

/// Tidewater's chat: 3,000 messages a second under one write key, to 1,200 channels of which a few are busy.
#[test]
fn a_message_costs_little_more_than_two_entries_and_800_bytes() {
    const MESSAGES: u64 = 60_000;
    let (data, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let store = Store::open(data.path()).unwrap();
    let tables = store.tables().unwrap();
    let signature = Signature::new([0; _]);
    let mut message = |offset: u64| {
        let channel = 1_200_f64.powf(rng.random()) as u128;
        let envelope = Envelope {
            created_at: offset / 3_000,
            addresses: vec![Address(channel.to_be_bytes())],
            write: Some(WriteProof { key: Some(Key([1; _])), signature }),
            content: vec![0; 200],
            ..random_envelope(&mut rng, 0)
        };
        (compact(&envelope), Arrival { offset, at: 0 })
    };
    for group in Vec::from_iter((0..MESSAGES).map(&mut message)).chunks(3_000) {
        let added = Vec::from_iter(group.iter().map(|(envelope, arrival)| (envelope, *arrival)));
        tables.commit_envelopes(tables.batch(), &added, &[], BUFFER_WEIGHT).unwrap();
    }
    tables.end_incarnation(MESSAGES).unwrap();
    let all = [
        &tables.events,
        &tables.envelopes.log,
        &tables.envelopes.ids,
        &tables.envelopes.index.blocks,
    ];
    let all =
        all.into_iter().flat_map(|table| table.iter()).map(|guard| guard.into_inner().unwrap());
    let sizes = Vec::from_iter(all.map(|(key, value)| key.len() + value.len()));
    let [entries, bytes] =
        [sizes.len(), sizes.iter().sum()].map(|all| all as f64 / MESSAGES as f64);
    println!("a message takes {entries:.2} entries and {bytes:.0} bytes");
    assert!(entries < 2.4 && bytes < 850.0);
}
