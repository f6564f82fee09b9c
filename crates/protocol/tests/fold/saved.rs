//! A fold that is saved and opened again at random points, against one that never was.
//!
//! `SAVED_SEEDS=20000 cargo test --release -p folkmoot-protocol --test fold saved` runs more histories.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::{Codec, Unknown};
use folkmoot_protocol::control::{
    Action, Admission, Edit, Extension, Field, Permissions, Rank, Value,
};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{EventId, IdentityTag, InviteId, MemberKey, PublicKey};
use folkmoot_protocol::keys::{Header, PieceName, Renewal, Tail};
use folkmoot_protocol::paged::Folded;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::*;
use crate::generator::*;
use crate::memory_disk::{KEY, MemoryDisk};

/// Enough accounts, fields and invites to fill several pages of each index.
const CROWD: usize = 600;

fn extension(number: usize) -> Field {
    Field::Extension([Extension::SWITCHED, Extension::RESET][number % 2], account(number).0)
}

/// What the histories among the small cast lack.
fn rare_action(rng: &mut ChaCha8Rng, dealer: &SecretKey, log: &Log, parents: &[EventId]) -> Action {
    let numbers = Vec::from_iter((0..rng.random_range(1..60)).map(|_| rng.random_range(0..CROWD)));
    let crowd = sorted(&Vec::from_iter(numbers.iter().map(|&number| account(number))));
    let scope = *SCOPES.choose(rng).unwrap();
    let keys = |header: Header| header.to_bytes().into();
    match rng.random_range(0..13) {
        0 => {
            let seen = if rng.random_bool(0.9) { sorted(parents) } else { Vec::new() };
            let header = Header::default().dealt_by(dealer, log.community(), VAULT, &seen);
            Action::Rotate { scope: VAULT, keys: keys(header) }
        }
        1 => admit(scope, &[dealer.public()]),
        2 => {
            let (key, piece) = (PublicKey(rng.random()), PieceName(rng.random()));
            let tail = Some(Tail::Renewal(Renewal { key, piece, links: Vec::new() }));
            Action::Rotate { scope: ALL, keys: keys(Header { tail, ..Header::default() }) }
        }
        3 => {
            let fields = sorted(&Vec::from_iter(numbers.into_iter().map(extension)));
            let edit = |field| Edit { field, value: Value::Number(rng.random_range(0..3)) };
            Action::Edit { edits: fields.into_iter().map(edit).collect() }
        }
        4 => Action::Unknown(Unknown::new(200, [1, 2, 3].into()).unwrap()),
        5 | 6 => {
            let tied = |key: MemberKey| Admission::new(key, Some(IdentityTag([key.0[0]; 16])));
            let (invite, members) =
                (Some(InviteId([rng.random(); 16])), crowd.into_iter().map(tied));
            Action::Admit { scope: ALL, invite, members: members.collect(), names: None }
        }
        7 => admit(scope, &crowd),
        8 => ban(&crowd),
        9 => Action::Unban { targets: crowd },
        10 => kick(scope, &crowd),
        11 => grant(crowd[0], Rank(10), Permissions::MODERATOR),
        _ => rotate(scope),
    }
}

/// One in sixteen is long enough for several pages of rotations, and for a second level above the events.
fn rich_history(seed: u64, rng: &mut ChaCha8Rng, dealer: &SecretKey) -> Log {
    let (mut log, usual) = (history(seed), history(!seed).events);
    log.then(BY_OWNER, admit(ALL, &[dealer.public()]));
    log.then(BY_OWNER, admit(VAULT, &[dealer.public()]));
    for _ in 0..if seed.is_multiple_of(16) { 700 } else { rng.random_range(0..60) } {
        let (reach, recent) = (*[1, 1, 1, 3, 50].choose(rng).unwrap(), log.events.iter().rev());
        let recent = Vec::from_iter(recent.take(reach).map(|event| event.id()));
        let terms = log.events.iter().filter_map(|it| Some(Actor(it.appointee()?, Some(it.id()))));
        let actor = Vec::from_iter(terms).choose(rng).copied().filter(|_| rng.random_bool(0.5));
        let mut actor = actor.unwrap_or(BY_OWNER);
        let mut parents = Vec::from_iter(recent.choose_multiple(rng, 2).copied());
        parents.extend(actor.1);
        let action = if rng.random_ratio(1, 8 + log.events.len() as u32) {
            let [heir, banned] = [(); 2].map(|()| *KEYS.choose(rng).unwrap());
            let (number, bans) =
                (rng.random_range(1..4), Vec::from_iter((heir != banned).then_some(banned)));
            actor = BY_OWNER;
            Action::Succeed {
                number,
                heir,
                bans,
                request_key: Box::default(),
                format: Default::default(),
            }
        } else if rng.random_bool(0.6) {
            rare_action(rng, dealer, &log, &parents)
        } else {
            usual[1..].choose(rng).unwrap().action().clone()
        };
        log.fork(actor, &parents, action);
    }
    log
}

fn ids<'a>(events: impl IntoIterator<Item = &'a Event>) -> Vec<EventId> {
    events.into_iter().map(|event| event.id()).collect()
}

/// All that a fold says of itself, and of some events and accounts.
fn answers(fold: &Authority, some: &[EventId], keys: &[MemberKey]) -> Vec<String> {
    let mut all = Vec::new();
    macro_rules! ask {
        ($($answer:expr),* $(,)?) => {{ $(all.push(format!("{}: {:?}", stringify!($answer), $answer));)* }};
    }
    macro_rules! list {
        ($($answer:expr),* $(,)?) => { ask!($(Vec::from_iter($answer)),*) };
    }
    ask!(
        fold.fingerprint(),
        fold.held(),
        fold.owner(),
        fold.recovery_key(),
        fold.succession(),
        fold.frontier()
    );
    ask!(fold.staff(), fold.staff_version(), fold.pending_resignations(), fold.awaiting_lockout());
    ask!(
        fold.request_key(),
        fold.is_request_key_stale(),
        fold.has_missed_renewal(),
        fold.is_outdated()
    );
    ask!(ids(fold.events()), ids(fold.waiting()), ids(&fold.unpacked()), fold.unpacked_bytes());
    ask!(
        ids(fold.past_appointments(None)),
        ids(fold.events_by(&KEYS)),
        ids(fold.events_since(130))
    );
    list!(fold.heads(), fold.waiting_for(), fold.banned(), fold.editions(), fold.renewals());
    list!(ids(fold.void_events()), fold.private_channels(), fold.ahead_of_this_version());
    for scope in SCOPES {
        ask!(
            fold.epoch(scope),
            fold.sendable(scope),
            fold.has_intruder(scope),
            fold.rotations_version(scope)
        );
        list!(
            fold.members(scope),
            fold.rotation_ids(scope),
            ids(fold.admissions_since_epoch(scope))
        );
        list!(fold.rotations(scope).rev().map(|it| (it.event.id(), it.height, it.verdict)));
        list!(fold.pending_removals(scope).iter().map(|it| (it.event.id(), it.target)));
        for &key in keys {
            list!(fold.removals(scope, key).iter().map(|it| (it.event.id(), it.stands)));
            ask!(ids(fold.admissions(scope, key)), fold.last_put_out(scope, key));
        }
    }
    for &key in keys {
        ask!(
            fold.rank(key),
            fold.terms(key),
            fold.has_owned(key),
            fold.edition_about(Field::Name, key)
        );
        ask!(
            fold.accounts_of(IdentityTag([key.0[0]; 16])),
            fold.invite_uses(InviteId([key.0[0]; 16]))
        );
        list!(fold.term_endings(key), fold.scopes_of(key));
    }
    for &id in some {
        ask!(fold.event(id), fold.verdict(id), fold.offset(id), fold.height(id), fold.is_cited(id));
        ask!(
            fold.was_authorised(id),
            fold.has_banned_a_member_since(id),
            ids(fold.merges_after(id))
        );
        ask!(SCOPES.map(|scope| fold.rotation_starting_with(scope, &id.0[..6])));
        list!(some.iter().map(|&other| (fold.in_past(other, id), fold.covers(id, other))));
        let audience = fold.audience(id);
        list!(audience.iter().flat_map(|it| {
            keys.iter().map(|&key| (it.contains(key), it.left_out_by_removal(key)))
        }));
    }
    FIELDS
        .into_iter()
        .chain((0..4).map(extension))
        .for_each(|field| list!(fold.edits(field, None)));
    all
}

/// Gives the kinds of event that counted.
fn check_history(seed: u64) -> BTreeSet<&'static str> {
    let (mut rng, dealer) =
        (ChaCha8Rng::seed_from_u64(seed), SecretKey::from_seed(&Secret([3; 32])));
    let log = rich_history(seed, &mut rng, &dealer);
    let mut order = log.events.clone();
    let disorder = *[1, 1, 4, 40].choose(&mut rng).unwrap();
    order.chunks_mut(disorder).for_each(|some| some.shuffle(&mut rng));

    let (disk, mut whole) = (Arc::<MemoryDisk>::default(), Folded::new(log.community()));
    let mut paged = whole.clone();
    let mut compare = {
        let (all, mut rng) = (ids(&log.events), rng.clone());
        move |one: &Authority, other: &Authority| {
            let some = Vec::from_iter(all.choose_multiple(&mut rng, 8).copied());
            let keys = [&KEYS[..], &[(); 3].map(|()| account(rng.random_range(0..CROWD)))].concat();
            let [one, other] = [one, other].map(|fold| answers(fold, &some, &keys));
            one.iter().zip(&other).for_each(|(one, other)| assert_eq!(one, other, "seed {seed}"));
        }
    };
    for batch in order.chunks(rng.random_range(1..=order.len() / 8 + 1)) {
        let (before, take) = (paged.log.member_set(ALL), batch.iter().cloned());
        let whole_before = whole.log.member_set(ALL);
        let [one, other] = match rng.random() {
            true => [&mut whole, &mut paged].map(|it| it.log.insert_all(take.clone())),
            false => [&mut whole, &mut paged].map(|it| it.log.restore_all(take.clone())),
        };
        assert_eq!(one, other, "seed {seed}");
        if rng.random_bool(0.2) {
            let first = paged.log.events().rev().take(12).nth(rng.random_range(0..12));
            if let Some(first) = first.map(|event| event.id()) {
                let [one, other] = [&whole, &paged].map(|it| it.log.without(first));
                assert_eq!(one.1, other.1, "seed {seed}");
                compare(&one.0, &other.0);
            }
        }
        if rng.random_bool(0.5) {
            paged = disk.reopen(&paged);
        }
        if rng.random_bool(0.2) {
            let changes = whole_before.differences(&whole.log.member_set(ALL));
            assert_eq!(before.differences(&paged.log.member_set(ALL)), changes, "seed {seed}");
            compare(&whole.log, &paged.log);
        }
    }
    compare(&whole.log, &disk.reopen(&paged).log);
    assert_eq!(
        whole.save(&KEY).0,
        paged.save(&KEY).0,
        "seed {seed}: a lost page could not be made again"
    );

    let fold = &paged.log;
    let renewal = fold.renewals().find(|(id, _)| fold.event_rank(*id).is_some());
    assert_eq!(fold.request_key(), Some(renewal.map_or(OWNER, |(_, renewal)| renewal.key)));
    let counting = fold.events().filter(|event| fold.event_rank(event.id()).is_some());
    let kinds = counting.filter_map(|event| match event.action() {
        Action::Succeed { .. } => Some("succession"),
        Action::Unknown(_) => Some("unknown"),
        Action::Edit { edits } if edits[0].field.is_extension() => Some("extension"),
        action => action.dealer().map(|_| "deal").or(action.renewal().map(|_| "renewal")),
    });
    kinds.collect()
}

#[test]
fn a_fold_that_was_saved_answers_as_one_that_never_was() {
    let seeds: u64 = std::env::var("SAVED_SEEDS").map_or(400, |seeds| seeds.parse().unwrap());
    let kinds = BTreeSet::from_iter((0..seeds).flat_map(check_history));
    assert_eq!(kinds, ["deal", "extension", "renewal", "succession", "unknown"].into());
}

#[test]
fn a_fold_is_rebuilt_only_on_one_of_its_own_events() {
    let mut log = Log::new();
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    let fork = log.last();
    log.then(ann, edit(Field::Name, 1));
    log.fork(BY_OWNER, &[fork], edit(Field::Description, 2));
    let fold_of = |places: &[usize]| {
        let mut fold = Authority::new(log.community());
        fold.restore_all(places.iter().map(|&at| log.events[at].clone()));
        fold
    };
    let whole = fold_of(&[0, 1, 2, 3]);
    let rebuilt = |on: &[usize], most| {
        let (rebuilt, is_in_order) = whole.rebuilt_on(&fold_of(on), most)?;
        assert_eq!(rebuilt.fingerprint(), whole.fingerprint());
        Some(is_in_order)
    };
    assert_eq!([rebuilt(&[0, 1], 2), rebuilt(&[0, 1], 1)], [Some(true), None]);
    assert_eq!(rebuilt(&[0, 1, 3], 2), Some(false));
    assert!(fold_of(&[0, 1, 2]).rebuilt_on(&fold_of(&[0, 1, 3]), 2).is_none());
}
