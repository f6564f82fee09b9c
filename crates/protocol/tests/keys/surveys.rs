//! What a keyring keeps about all epochs, against going through them.

use std::collections::BTreeSet;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::keys::{Keyring, Repairs, ScopeRoster, SignedHeader};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::world::{COMMUNITY, World};

/// Some move the addresses, and some break the chain of links.
fn rotate(world: &mut World, by: &SecretKey) {
    let (authority, renew) = (world.authority.clone(), world.rng.random_ratio(1, 3));
    let mut epoch =
        world.prepare(by, &ScopeRoster(&authority, COMMUNITY), &Repairs::default(), renew);
    if world.rng.random_ratio(1, 6) {
        epoch.header.links.clear();
    }
    world.at = world.rng.random_range(0..1_000);
    world.publish(by, COMMUNITY, epoch);
}

/// The owner and some admins rotate on two sides of a partition, and she demotes some of them meanwhile.
fn history(seed: u64) -> World {
    let mut world = World::new(seed);
    let owner = world.owner.clone();
    for admin in world.join(4) {
        world.appoint(&admin, Rank::ADMIN);
        rotate(&mut world, &owner);
        let mut branch = world.fork();
        (0..world.rng.random_range(0..4)).for_each(|_| rotate(&mut branch, &admin));
        (0..world.rng.random_range(0..3)).for_each(|_| rotate(&mut world, &owner));
        if world.rng.random() {
            world.decree(Action::Demote { target: admin.public() });
        }
        branch.merge(world);
        world = branch;
    }
    world
}

fn assert_answers(keyring: &Keyring, log: &Authority) {
    let all = Vec::from_iter(log.rotations(COMMUNITY));
    let (known, lacking): (Vec<_>, Vec<_>) =
        all.iter().partition(|it| keyring.text_key(it.event.id()).is_some());
    let ids = |all: &[&folkmoot_protocol::authority::Rotation<'_>]| -> Vec<EventId> {
        all.iter().map(|it| it.event.id()).collect()
    };
    assert_eq!(keyring.lacking(log, COMMUNITY), ids(&lacking));

    let mut linked = BTreeSet::new();
    for from in known.iter().filter(|it| it.verdict.counts()) {
        let key = keyring.text_key(from.event.id()).unwrap();
        let links = SignedHeader::of(from.event).unwrap().header.links;
        let sound = links.iter().filter(|link| {
            log.in_past(link.epoch, from.event.id())
                && keyring.text_key(link.epoch) == Some(&key.follow(link))
        });
        linked.extend(sound.map(|link| link.epoch));
    }
    let mut unreached = ids(&known);
    unreached.retain(|epoch| !linked.contains(epoch));
    unreached.reverse();
    unreached.sort_by_key(|&epoch| Some(epoch) != log.epoch(COMMUNITY));
    let inherited = keyring.inheritance(log, COMMUNITY, true).text_keys;
    assert_eq!(Vec::from_iter(inherited.into_iter().map(|(epoch, _)| epoch)), unreached);

    let counting = || all.iter().filter(|it| it.verdict.counts());
    let replaced = |height| {
        let next = counting().find(|it| it.height > height)?.height;
        counting().filter(|it| [height, next].contains(&it.height)).map(|it| it.event.at()).max()
    };
    let spans = keyring.spans(log, COMMUNITY);
    assert_eq!(spans.iter().map(|span| span.count).sum::<usize>(), known.len());
    assert!(spans.is_sorted_by_key(|span| ids(&known).iter().position(|&it| it == span.first())));
    for span in spans {
        let mut own = known.clone();
        own.retain(|it| keyring.address(log, it.event.id()).unwrap() == span.secret);
        assert_eq!(keyring.epochs_in(log, &span), ids(&own));
        assert_eq!((span.first(), span.first_at), (own[0].event.id(), own[0].event.at()));
        assert_eq!(Some(span.earliest_at), own.iter().map(|it| it.event.at()).min());
        let ends = own.iter().filter(|it| it.verdict.counts());
        assert_eq!(span.replaced_at, ends.map(|it| replaced(it.height).unwrap_or(u64::MAX)).max());
    }
}

#[test]
fn a_survey_gives_the_same_answers_however_old_and_in_whatever_order_events_and_keys_come() {
    let mut voided = 0;
    for seed in 0..150 {
        let mut world = history(seed);
        let (mut log, mut keyring) =
            (Authority::new(world.authority.community()), Keyring::default());
        let (mut coming, mut earlier) =
            (Vec::from_iter(world.authority.events().cloned()), log.clone());
        while !coming.is_empty() {
            let event = coming.remove(world.rng.random_range(0..coming.len().min(4)));
            let void = log.void_rotations(COMMUNITY).count();
            let inserted = log.restore(event).unwrap();
            voided += usize::from(inserted.revised && log.void_rotations(COMMUNITY).count() > void);
            assert_answers(&keyring, &log);
            let placed = Vec::from_iter(log.rotation_ids(COMMUNITY));
            for epoch in [placed.choose(&mut world.rng), placed.last()].into_iter().flatten() {
                if let Some((_, new)) = world.epochs.get(epoch).filter(|_| world.rng.random()) {
                    keyring.accept(&log, *epoch, &new.secret).unwrap();
                }
            }
            if world.rng.random_ratio(2, 3) {
                keyring.survey(&log, &[]);
            }
            assert_answers(&keyring, &log);
            // As if events had been taken out.
            assert_answers(&keyring, &earlier);
            if world.rng.random() {
                earlier = log.clone();
            }
        }
    }
    assert!(voided > 50, "{voided}");
}
