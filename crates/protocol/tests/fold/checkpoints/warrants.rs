//! Who may vouch, and whose checkpoint a newcomer takes.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::{Manifest, Offer, Warrant};
use folkmoot_protocol::control::{Action, Field, Permissions, Rank, Value};
use folkmoot_protocol::ids::{EventId, MemberKey};

use super::random::{History, histories};
use super::{newcomer, succeed};
use crate::cast::*;

/// Ann and Art are admins, Meg is a moderator, and Xan has a badge that outranks them all.
fn community() -> (Log, Actor) {
    let mut log = Log::new();
    log.then(BY_OWNER, edit(Field::Relays, 1));
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    log.appoint(ART, Rank::ADMIN, Permissions::ADMIN);
    log.appoint(MEG, Rank::MODERATOR, Permissions::MODERATOR);
    log.appoint(XAN, Rank(90), Permissions::empty());
    (log, ann)
}

/// Has `by` sign the warrant that is due, and returns the one that then holds.
fn renew(log: &mut Log, by: Actor, is_on: bool, leaving: &[MemberKey]) -> Option<Warrant> {
    let edit = Warrant::due(&log.fold(), is_on, leaving).unwrap();
    log.then(by, Action::Edit { edits: vec![edit] });
    let found = Warrant::among(&log.events[0], log.events.iter().rev().map(|event| &**event));
    assert_eq!(found, Warrant::of(&log.fold()));
    found
}

#[test]
fn it_names_the_owner_and_the_highest_staff_if_they_have_every_permission() {
    let (mut log, ann) = community();
    assert_eq!(Warrant::due(&log.fold(), false, &[]), None);
    assert_eq!(renew(&mut log, ann, true, &[]), None);
    assert_eq!(renew(&mut log, BY_OWNER, true, &[]).unwrap().vouchers, [OWNER, ANN, ART]);
    assert_eq!(Warrant::due(&log.fold(), true, &[]), None);
    assert_eq!(renew(&mut log, BY_OWNER, true, &[ART]).unwrap().vouchers, [OWNER, ANN]);
    log.appoint(YUL, Rank(60), Permissions::DEMOTE);
    assert_eq!(renew(&mut log, BY_OWNER, true, &[]).unwrap().vouchers, [OWNER]);
    assert_eq!(renew(&mut log, BY_OWNER, false, &[]).unwrap().vouchers, []);
}

#[test]
fn a_thiefs_warrant_falls_with_him_whatever_its_number() {
    let (mut log, _) = community();
    renew(&mut log, BY_OWNER, true, &[]);
    let stolen = renew(&mut log, BY_OWNER, true, &[ANN]).unwrap();
    let heir = Actor(YUL, Some(log.then(BY_OWNER, succeed(1, YUL, &[OWNER]))));
    assert_eq!(renew(&mut log, BY_OWNER, true, &[]), None);
    let warrant = renew(&mut log, heir, true, &[]).unwrap();
    assert_eq!((warrant.number, &warrant.vouchers[..]), (1, &[ANN, ART, YUL][..]));

    let base = log.then(heir, rotate(ALL));
    let fold = newcomer(&log, base);
    assert!(warrant.allows(&fold, ANN) && !stolen.allows(&fold, ART));
    assert_eq!(Warrant::of(&fold), Some(warrant));
}

#[test]
fn a_checkpoint_with_earlier_relays_or_a_demoted_voucher_is_not_allowed() {
    let (mut log, _) = community();
    let first = renew(&mut log, BY_OWNER, true, &[]).unwrap();
    let base = log.then(BY_OWNER, rotate(ALL));
    let stale = newcomer(&log, base);
    log.then(BY_OWNER, edit(Field::Relays, 2));
    let second = renew(&mut log, BY_OWNER, true, &[]).unwrap();
    log.then(BY_OWNER, demote(ART));
    let fresh = newcomer(&log, base);
    assert!(first.allows(&stale, ANN) && !second.allows(&stale, ANN));
    assert!(first.allows(&fresh, ANN) && second.allows(&fresh, ANN));
    assert!(!second.allows(&fresh, ART) && !second.allows(&fresh, MEG));
}

#[test]
fn a_newcomer_takes_the_newest_offer_that_no_voucher_objects_to() {
    let warrant = renew(&mut community().0, BY_OWNER, true, &[]).unwrap();
    let manifest = |voucher, number, at, objections: &[_]| {
        let offer = Offer { base: EventId([0; 32]), at, offset: 0, digest: [0; 32], parts: vec![] };
        Manifest { voucher, number, offer: Some(offer), objections: objections.to_vec() }
    };
    let usable = |all: &[_]| {
        Vec::from_iter(Manifest::usable(all, &warrant, 100).into_iter().map(|(by, it)| (by, it.at)))
    };
    let mut all = vec![manifest(OWNER, 1, 10, &[]), manifest(ANN, 2, 30, &[])];
    all.extend([manifest(ANN, 1, 40, &[ART]), manifest(ART, 1, 20, &[])]);
    all.push(manifest(MEG, 1, 50, &[ANN]));
    assert_eq!(usable(&all), [(ANN, 30), (ART, 20), (OWNER, 10)]);
    all.push(manifest(ART, 2, 101, &[]));
    assert_eq!(usable(&all), [(ANN, 30), (OWNER, 10)]);
    all.extend([manifest(ART, 3, 60, &[OWNER, ANN]), manifest(ANN, 3, 30, &[ART])]);
    assert_eq!(usable(&all), [(OWNER, 10)]);
}

#[test]
fn only_the_owner_can_end_a_vouchers_term() {
    let mut vouchers = 0;
    for seed in 0..histories() {
        let History { log, base, .. } = History::new(seed);
        let (all, mut fold) = (log.fold(), Authority::new(log.community()));
        fold.insert_all(log.events.iter().filter(|it| all.in_past(it.id(), base)).cloned());
        let (then, owner) = (fold.clone(), fold.owner().unwrap());
        let Some(Value::Plain(text)) = Warrant::due(&fold, true, &[]).map(|it| it.value) else {
            continue;
        };
        let is_hers = |it: &&Event| it.signer() == owner || it.claim().is_some();
        fold.insert_all(log.events.iter().filter(|it| !is_hers(it)).cloned());
        for key in text.lines().skip(2).map(|line| line.parse().unwrap()) {
            assert!(fold.rank(key) >= then.rank(key), "seed {seed}");
            vouchers += u64::from(key != owner);
        }
    }
    assert!(vouchers > histories() / 20, "{vouchers}");
}
