//! Random histories, folded whole and from a checkpoint. `CHECKPOINT_HISTORIES` says how many.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::authority::{Authority, Footing, Unsendable, Verdict};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Field, Rank, Value};
use folkmoot_protocol::ids::{EventId, PublicKey};
use folkmoot_protocol::keys::{Header, PieceName, Renewal, Tail};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{begin_from, redate, succeed};
use crate::cast::*;
use crate::generator::{self, FIELDS, KEYS, SCOPES};

/// Later than any event is honestly dated.
const FUTURE: u64 = 1_000;

/// A history with a base, which has seen all that counted before it.
pub struct History {
    pub log: Log,
    pub base: EventId,
    pub rng: ChaCha8Rng,
}

impl History {
    pub fn new(seed: u64) -> Self {
        let (mut log, mut rng) = (generator::history(seed), ChaCha8Rng::seed_from_u64(!seed));
        let count = rng.random_range(0..12);
        extend(&mut log, &mut rng, count, 0, 0.0);
        let fold = log.fold();
        let may_rotate = |(key, _)| Some(Actor(key, fold.term_for(key, &rotate(ALL)).ok()?));
        let rotators = Vec::from_iter(fold.staff().into_iter().filter_map(may_rotate));
        let action = if rng.random() { rotate(ALL) } else { renewal(&mut rng) };
        let heads = Vec::from_iter(fold.heads());
        let base = log.fork(*rotators.choose(&mut rng).unwrap(), &heads, action);
        let (count, late) = (rng.random_range(1..25), *[0.0, 0.0, 0.1].choose(&mut rng).unwrap());
        let floor = log.events.len() - 1;
        extend(&mut log, &mut rng, count, floor, late);
        Self { log, base, rng }
    }
}

fn renewal(rng: &mut impl Rng) -> Action {
    let renewal =
        Renewal { key: PublicKey(rng.random()), piece: PieceName([0; 16]), links: vec![] };
    let header = Header {
        salt: [0; 16],
        commitment: [0; 32],
        proof: [0; 16],
        top: None,
        address: [0; 32],
        links: Vec::new(),
        tail: Some(Tail::Renewal(renewal)),
    };
    Action::Rotate { scope: ALL, keys: header.to_bytes().into() }
}

/// Adds acts by present and former staff. They cite events from number `floor` on, but for a share that is `late`.
fn extend(log: &mut Log, rng: &mut impl Rng, count: usize, floor: usize, late: f64) {
    let (pool, mut fold) = (generator::history(rng.random()).events, log.fold());
    for _ in 0..count {
        let ids = Vec::from_iter(log.events.iter().map(|event| event.id()));
        let terms = log.events.iter().filter_map(|it| Some(Actor(it.appointee()?, Some(it.id()))));
        let terms = Vec::from_iter(terms);
        let sitting = terms.iter().copied().filter(|term| fold.is_in_force(term.1.unwrap()));
        let sitting = Vec::from_iter(sitting);
        let mut actor = *if rng.random_bool(0.7) { &sitting } else { &terms }.choose(rng).unwrap();
        let from = if rng.random_bool(late) { 0 } else { floor };
        let mut parents = Vec::from_iter(actor.1.filter(|grant| ids[from..].contains(grant)));
        for _ in 0..rng.random_range(1..3) {
            let reach = if from < floor { 50 } else { *[1, 1, 3, 50].choose(rng).unwrap() };
            parents.push(*ids[ids.len().saturating_sub(reach).max(from)..].choose(rng).unwrap());
        }
        let [key, other] = [(); 2].map(|()| *KEYS.choose(rng).unwrap());
        let action = match rng.random_range(0..100) {
            0..3 => {
                actor = BY_OWNER;
                succeed(rng.random_range(1..4), key, (other != key).then_some(other).as_slice())
            }
            3..8 => renewal(rng),
            8..20 => edit(Field::Timeout(key), rng.random_range(0..3) * 2 * FUTURE),
            _ => pool[1..].choose(rng).unwrap().action().clone(),
        };
        log.fork(actor, &parents, action);
        if rng.random_bool(0.05) {
            redate(log, FUTURE + ids.len() as u64);
        }
        fold.insert(log.events[ids.len()].clone()).unwrap();
    }
}

fn shuffled(rng: &mut impl Rng, events: &[&[Event]]) -> Vec<Event> {
    let mut all = events.concat();
    all.shuffle(rng);
    all
}

/// All that a provisional fold must say as the whole one does.
fn answers(fold: &Authority, later: &[Event]) -> BTreeMap<&'static str, String> {
    let timeout = |key| {
        let edition = fold.edition_about(Field::Timeout(key), key);
        edition.filter(|(value, _)| **value != Value::Number(0))
    };
    let edition = |field| {
        let (value, id) = fold.edition(field)?;
        Some((value, id, fold.event_rank(id), fold.offset(id), fold.event(id)?.at()))
    };
    let verdict = |event: &Event| {
        let verdict = fold.verdict(event.id()).filter(|verdict| verdict.is_authorised());
        verdict
            .map(|it| (Verdict::counts(it), fold.event_rank(event.id()), fold.offset(event.id())))
    };
    let epoch = fold.epoch(ALL).unwrap();
    let pending = fold.pending_removals(ALL).into_iter().map(|it| (it.event.id(), it.target));
    BTreeMap::from([
        ("owners", format!("{:?}", (fold.owner(), KEYS.map(|key| fold.has_owned(key))))),
        ("terms", format!("{:?}", (fold.staff(), KEYS.map(|key| fold.terms(key))))),
        ("verdicts", format!("{:?}", Vec::from_iter(later.iter().map(verdict)))),
        ("members", format!("{:?}", SCOPES.map(|it| KEYS.map(|key| fold.is_member(it, key))))),
        ("counts", format!("{:?}", SCOPES.map(|scope| fold.member_count(scope)))),
        ("scopes", format!("{:?}", KEYS.map(|key| Vec::from_iter(fold.scopes_of(key))))),
        ("bans", format!("{:?}", KEYS.map(|key| fold.is_banned(key)))),
        ("editions", format!("{:?}", FIELDS.map(edition))),
        ("timeouts", format!("{:?}", KEYS.map(timeout))),
        ("epoch", format!("{:?}", (epoch, KEYS.map(|key| fold.in_audience(epoch, key))))),
        ("pending removals", format!("{:?}", BTreeSet::from_iter(pending))),
        ("heads", format!("{:?}", (Vec::from_iter(fold.heads()), fold.frontier()))),
        ("request key", format!("{:?}", fold.request_key())),
    ])
}

fn may_send(fold: &Authority) -> bool {
    fold.sendable(ALL).is_ok() && !fold.has_intruder(ALL)
}

/// A checkpoint lists the postdated events of sitting staff alone. Another's pass for new ones if she is appointed after the base.
fn has_postdater_returned(whole: &Authority, base: EventId, provisional: &Authority) -> bool {
    let (then, at) =
        (begin_from(&whole.checkpoint(base).unwrap()), whole.event(base).unwrap().at());
    let postdated = whole.events().filter(|it| it.at() > at && whole.in_past(it.id(), base));
    postdated
        .map(|it| it.signer())
        .any(|key| then.rank(key) == Rank::MEMBER && provisional.rank(key) > Rank::MEMBER)
}

/// Returns the situations that it met.
fn check_history(seed: u64) -> Vec<&'static str> {
    let History { log, base, mut rng } = History::new(seed);
    let all = log.fold();
    let is_covered = |event: &Event| event.id() == base || all.in_past(event.id(), base);
    let (covered, mut later): (Vec<_>, Vec<_>) = log.events.iter().cloned().partition(is_covered);
    if rng.random_bool(0.3) {
        later.retain(|_| rng.random_bool(0.9));
    }
    let [mut at_base, mut whole] = [(); 2].map(|()| Authority::new(log.community()));
    at_base.insert_all(covered.iter().cloned());
    whole.insert_all(shuffled(&mut rng, &[&covered, &later]));
    let checkpoint = at_base.checkpoint(base).unwrap();
    assert_eq!(whole.checkpoint(base).as_ref(), Ok(&checkpoint), "seed {seed}");

    let mut provisional = begin_from(&checkpoint);
    assert_eq!(answers(&provisional, &[]), answers(&at_base, &[]), "seed {seed}, at the base");
    // Relays replay all that is covered, too.
    for batch in shuffled(&mut rng, &[&covered, &later]).chunks(rng.random_range(1..9)) {
        provisional.insert_all(batch.iter().cloned());
    }
    let mut following = BTreeSet::from([base]);
    let follows = |event: &&Event| {
        event.parents().iter().all(|it| following.contains(it)) && following.insert(event.id())
    };
    let do_all_follow = later.iter().filter(follows).count() == later.len();
    match provisional.footing() {
        Footing::Vouched => {}
        footing => {
            let has_reason = !do_all_follow || has_postdater_returned(&whole, base, &provisional);
            assert!(has_reason && footing != Footing::Verified, "seed {seed}: {footing:?}");
            return vec![if footing == Footing::Spoiled { "spoiled" } else { "behind" }];
        }
    }

    let (said, so) = (answers(&provisional, &later), answers(&whole, &later));
    said.iter().for_each(|(what, said)| assert_eq!(said, &so[what], "seed {seed}: {what}"));
    assert!(!may_send(&provisional) || may_send(&whole), "seed {seed}: a wrong send");
    assert_eq!(provisional.sendable(VAULT), Err(Unsendable::Unverified));
    if !at_base.is_request_key_stale() {
        assert_eq!(provisional.is_request_key_stale(), whole.is_request_key_stale(), "seed {seed}");
    }
    let succession = |fold: &Authority| fold.succession().map(|it| it.id());
    let met = [
        ("compared", true),
        ("compared beside an event that cannot be placed", !do_all_follow),
        ("a succession before the base", succession(&at_base).is_some()),
        ("a succession after the base", succession(&at_base) != succession(&whole)),
        ("a ban lifted", KEYS.iter().any(|&key| at_base.is_banned(key) && !whole.is_banned(key))),
        ("a send allowed", may_send(&provisional)),
        ("a send held", !may_send(&whole)),
        ("a send held needlessly", !may_send(&provisional) && may_send(&whole)),
    ];
    met.into_iter().filter_map(|(what, is_so)| is_so.then_some(what)).collect()
}

pub fn histories() -> u64 {
    std::env::var("CHECKPOINT_HISTORIES").map_or(3_000, |count| count.parse().unwrap())
}

#[test]
fn a_provisional_fold_agrees_with_the_whole_one_or_knows_that_it_cannot() {
    let mut met = BTreeMap::<_, u64>::new();
    (0..histories()).flat_map(check_history).for_each(|what| *met.entry(what).or_default() += 1);
    println!("{met:#?}");
    assert!(met["compared"] > histories() / 2);
    assert!(met.remove("a send held needlessly").unwrap_or(0) < histories() / 100);
    assert_eq!(met.len(), 9, "the histories have stopped reaching some situation");
}

#[test]
fn whoever_starts_from_the_chosen_base_can_place_all_that_is_cited() {
    let mut chosen = 0;
    for seed in 0..histories() {
        let whole = History::new(seed).log.fold();
        let Some(base) = whole.checkpoint_base(u64::MAX) else { continue };
        let mut provisional = begin_from(&whole.checkpoint(base).unwrap());
        provisional.insert_all(whole.events().filter(|it| whole.is_cited(it.id())).cloned());
        let is_vouched = provisional.footing() == Footing::Vouched;
        assert!(is_vouched || has_postdater_returned(&whole, base, &provisional), "seed {seed}");
        assert_eq!(answers(&provisional, &[]), answers(&whole, &[]), "seed {seed}");
        assert!(!provisional.is_request_key_stale(), "seed {seed}");
        chosen += 1;
    }
    assert!(chosen > histories() / 4, "{chosen}");
}
