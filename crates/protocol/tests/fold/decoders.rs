//! Fuzzes the decoders of control events and packs: no panic, no second spelling, and no forgery.

use std::sync::{Arc, LazyLock};

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::control::{Action, Admission, Draft, Extension, Rank, Unverified};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{CommunityId, EventId, RoleId};
use folkmoot_protocol::limits::{MAX_PARENTS, MAX_PAYLOAD_BYTES};
use folkmoot_protocol::pack::{pack, unpack};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::cast::*;
use crate::generator::history;

/// Events of every kind, really signed.
static SIGNED: LazyLock<Vec<Event>> = LazyLock::new(|| {
    let key = SecretKey::from_seed(&Secret([0; 32]));
    let events = (0..12).flat_map(|seed| history(seed).events.split_off(1));
    let sign = |event: Event| {
        let (under, parents, action) =
            (event.under(), event.parents().to_vec(), event.action().clone());
        let draft = Draft { community: Some(community()), under, parents, at: event.at(), action };
        Arc::new(draft.sign(&key).unwrap())
    };
    events.map(sign).collect()
});

fn community() -> CommunityId {
    Log::new().community()
}

#[derive(Debug, Clone)]
enum Damage {
    Overwrite(u8),
    Insert(Vec<u8>),
    Delete(usize),
    Truncate,
}

fn damages() -> impl Strategy<Value = Vec<(Index, Damage)>> {
    let byte = || prop_oneof![any::<u8>(), 0..12u8, Just(0x80), Just(0xff)];
    let damage = prop_oneof![
        6 => byte().prop_map(Damage::Overwrite),
        2 => prop::collection::vec(byte(), 1..12).prop_map(Damage::Insert),
        2 => (1..40usize).prop_map(Damage::Delete),
        1 => Just(Damage::Truncate),
    ];
    prop::collection::vec((any::<Index>(), damage), 1..4)
}

fn damaged(mut bytes: Vec<u8>, damages: Vec<(Index, Damage)>) -> Vec<u8> {
    for (place, damage) in damages {
        let at = place.index(bytes.len() + 1);
        let (length, with) = match damage {
            Damage::Overwrite(byte) => (1, vec![byte]),
            Damage::Insert(more) => (0, more),
            Damage::Delete(length) => (length, Vec::new()),
            Damage::Truncate => (bytes.len(), Vec::new()),
        };
        bytes.splice(at..bytes.len().min(at + length), with);
    }
    bytes
}

fn assert_not_forged(event: Unverified) {
    if let Ok(event) = event.verify(community()) {
        assert!(SIGNED.iter().any(|signed| **signed == event));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 20_000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_damaged_event(which in any::<Index>(), damages in damages()) {
        let bytes = damaged(which.get(&SIGNED).to_bytes(), damages);
        if let Ok(event) = Unverified::from_bytes(&bytes) {
            prop_assert_eq!(event.to_bytes(), bytes);
            assert_not_forged(event);
        }
    }

    #[test]
    fn a_damaged_pack(first in any::<Index>(), damages in damages()) {
        let packed = pack(&SIGNED[first.index(SIGNED.len() - 3)..][..3]).remove(0);
        unpack(&damaged(packed.bytes, damages), community()).into_iter().flatten().for_each(assert_not_forged);
    }

    #[test]
    fn noise(rest in prop::collection::vec(prop_oneof![any::<u8>(), 0..3u8], 0..300)) {
        let bytes = [&[1], &rest[..]].concat();
        Unverified::from_bytes(&bytes).into_iter().for_each(assert_not_forged);
        unpack(&bytes, community()).into_iter().flatten().for_each(assert_not_forged);
    }

    /// Staff can sign anything that decodes.
    #[test]
    fn whatever_decodes_can_be_folded(seed in 0..50u64, which in any::<Index>(), damages in damages()) {
        let log = history(seed);
        let at = which.index(log.events.len());
        if let Ok(event) = Unverified::from_bytes(&damaged(log.events[at].to_bytes(), damages)) {
            let mut fold = Authority::new(log.community());
            for event in log.events[..at].iter().cloned().chain([Arc::new(event.checked_before())]) {
                prop_assert_eq!(fold.insert(event.clone()).is_ok(), event.community() == log.community());
            }
            fold.fingerprint();
        }
    }
}

#[test]
fn every_truncation_of_an_event_says_so() {
    for bytes in SIGNED.iter().map(|event| event.to_bytes()) {
        for length in 0..bytes.len() {
            assert_eq!(Unverified::from_bytes(&bytes[..length]), Err(DecodeError::Truncated));
        }
    }
}

#[test]
fn a_pack_expands_within_bounds() {
    let mut log = Log::new();
    let parents: Vec<_> = (0..MAX_PARENTS).map(|n| EventId(account(n).0)).collect();
    log.fork(BY_OWNER, &parents, Action::Resign);
    let packed = pack(&vec![log.events[1].clone(); 1_000]).remove(0).bytes;
    let memory = allocation_counter::measure(|| assert!(unpack(&packed, community()).is_ok()));
    assert!(memory.bytes_max < 20 * MAX_PAYLOAD_BYTES as u64, "{memory:?}");
    let oversized = vec![1; MAX_PAYLOAD_BYTES + 1];
    assert_eq!(unpack(&oversized, community()), Err(DecodeError::TooLarge("the pack")));
}

#[test]
fn an_extension_travels_only_where_earlier_versions_read_past_it() {
    let action = edit(Extension::SWITCHED.field(), 1);
    let edits = [&[1, 128, 255, 0][..], &[0; 32], &[1, 1]].concat();
    let wrapped = |edits: &[u8]| [&[128, edits.len() as u8], edits].concat();
    assert_eq!(action.to_bytes(), wrapped(&edits));
    assert_eq!(Action::from_bytes(&wrapped(&edits)), Ok(action));
    assert!(Action::from_bytes(&[&[9], &edits[..]].concat()).is_err());

    // No edits, an ordinary one, one that is cut short, and one given twice.
    let twice = [&[2], &edits[1..], &edits[1..]].concat();
    for other in [&[0][..], &[1, 0, 1, 1], &edits[..20], &twice].map(wrapped) {
        let action = Action::from_bytes(&other).unwrap();
        assert!(matches!(action, Action::Unknown(_)) && action.to_bytes() == other, "{other:?}");
    }
}

#[test]
fn the_date_of_a_pick_is_read_in_either_format() {
    let mut rng: rand_chacha::ChaCha8Rng = rand::SeedableRng::seed_from_u64(0);
    let scope = RoleId::for_members(Rank::ADMIN, &mut rng).scope();
    for (is_switched, tag) in [(false, 3), (true, 129)] {
        let members = vec![Admission::of_pick(XAN, 77, is_switched)];
        assert_eq!(members[0].picked_at(), Some(77));
        let action = Action::Admit { scope, invite: None, members, names: None };
        assert_eq!(action.to_bytes()[0], tag);
        assert_eq!(Action::from_bytes(&action.to_bytes()), Ok(action));
    }
}
