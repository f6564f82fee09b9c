//! Checkpoints that say what is not so.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::{Checkpoint, Offer};
use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::control::{Edit, Field, Permissions, Rank, Value};
use rand::Rng;

use super::random::History;
use super::succeed;
use crate::cast::*;
use crate::generator::{KEYS, SCOPES};

/// The fold of `log`'s checkpoint at its last event, with some bytes put in the place of others.
fn forged(log: &Log, real: &[u8], forged: &[u8]) -> Result<Authority, DecodeError> {
    let mut bytes = log.fold().checkpoint(log.last()).unwrap().to_bytes();
    let at = bytes.windows(real.len()).position(|each| each == real).unwrap();
    bytes.splice(at..at + real.len(), forged.iter().copied());
    Authority::provisional(&Checkpoint::from_bytes(&bytes).unwrap().checked_before())
}

#[test]
fn a_voucher_cannot_set_what_only_the_owner_may() {
    let mut log = Log::new();
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    log.then(ann, edit(Field::FileServers, 7));
    let his = log.events.last().unwrap().to_bytes();
    log.then(BY_OWNER, edit(Field::FileServers, 7));
    let hers = log.events.last().unwrap().to_bytes();
    log.then(ann, edit(Field::Name, 12_345));
    log.then(ann, rotate(ALL));
    let [name, description, relays] = [Field::Name, Field::Description, Field::Relays]
        .map(|field| Edit { field, value: Value::Number(12_345) }.to_bytes());
    assert!(forged(&log, &name, &description).is_ok());
    assert_eq!(forged(&log, &name, &relays).err(), Some(DecodeError::Invalid("an edition")));
    assert_eq!(forged(&log, &hers, &his).err(), Some(DecodeError::Invalid("an edition")));
}

#[test]
fn a_voucher_cannot_make_himself_the_owner() {
    let mut log = Log::new();
    let ann = log.appoint(ANN, Rank::ADMIN, Permissions::ADMIN);
    log.then(Actor(ANN, None), succeed(2, ANN, &[]));
    log.then(BY_OWNER, succeed(1, ART, &[]));
    let [his, real] = [2, 3].map(|at| log.events[at].to_bytes());
    log.then(ann, rotate(ALL));
    let refusal = DecodeError::Invalid("a checkpoint's succession");
    assert_eq!(forged(&log, &real, &his).err(), Some(refusal));
}

#[test]
fn a_changed_checkpoint_stops_no_client_and_the_whole_log_shows_it_up() {
    let mut folded = 0;
    for seed in 0..300 {
        let History { log, base, mut rng } = History::new(seed);
        let whole = log.fold();
        let real = whole.checkpoint(base).unwrap();
        assert_eq!(whole.bears_out(&Offer::new(&real, &[]).unwrap().0), Ok(true));
        for _ in 0..100 {
            let mut bytes = real.to_bytes();
            // Signatures, which are most of it, are zeros here.
            let marked = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at] != 0));
            let at = marked[rng.random_range(0..marked.len())];
            bytes[at] ^= if rng.random() { 1 } else { rng.random_range(1..=u8::MAX) };
            let Ok(changed) = Checkpoint::from_bytes(&bytes) else { continue };
            assert_ne!(whole.bears_out(&Offer::new(&changed, &[]).unwrap().0), Ok(true));
            let Ok(mut fold) = Authority::provisional(&changed.checked_before()) else { continue };
            fold.insert_all(log.events.iter().cloned());
            let members = SCOPES.map(|it| KEYS.map(|key| fold.is_member(it, key)));
            let keys = (fold.has_intruder(ALL), fold.is_request_key_stale());
            std::hint::black_box((members, keys, fold.fingerprint(), fold.footing()));
            folded += 1;
        }
    }
    assert!(folded > 3_000, "{folded}");
}
