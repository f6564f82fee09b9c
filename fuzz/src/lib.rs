//! Fuzz targets. `fuzz/README.md` says how to run them.
//!
//! A fuzzer cannot guess a signature, a checksum or a key. So each target takes its input as plaintext, and signs and
//! seals it as an insider could, before the code under test sees it.

mod client;
mod control;
mod feeds;
mod keys;
mod pool;
mod relay;
mod session;
mod text;
mod wire;
#[path = "../../crates/protocol/tests/keys/world.rs"]
#[allow(dead_code, reason = "it is shared with the protocol's tests, which use the rest")]
mod world;

use std::fmt::Debug;

use folkmoot_protocol::codec::Codec;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

#[derive(Debug)]
pub struct Target {
    pub name: &'static str,
    /// Panics on a fault. Returns `Some` if the input passed every check and reached the code behind them.
    pub run: fn(&[u8]) -> Option<()>,
    /// Valid inputs, made by the present code so that they follow changes of format.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    client::CLIENT,
    client::RECORDS,
    pool::BINARY,
    pool::TEXT,
    relay::MESSAGES,
    relay::RECORDS,
    relay::NEGENTROPY,
    relay::SOCKET,
    feeds::RELAY_FEEDS,
    feeds::RECORDS,
    text::BACKUPS,
    text::LINKS,
    text::RELAY_FRAMES,
    wire::ENVELOPES,
    wire::PAYLOADS,
    wire::MESSAGES,
    wire::REQUESTS,
    control::EVENTS,
    control::PACKS,
    keys::PIECES,
    keys::HEADERS,
    keys::DELIVERIES,
];

/// The same input must always do the same.
fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

/// Decodes `bytes`, and checks that they are the value's only encoding.
fn canonical<T: Codec + Debug>(bytes: &[u8]) -> Option<T> {
    let value = T::from_bytes(bytes).ok()?;
    assert_eq!(value.to_bytes(), bytes, "{value:?} has two encodings");
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A target whose seeds stop at a signature check would run for ever and find nothing.
    #[test]
    fn every_seed_passes_all_of_its_targets_checks() {
        for Target { name, run, seeds } in TARGETS {
            let seeds = seeds();
            assert!(!seeds.is_empty(), "{name} has no seeds");
            for (number, seed) in seeds.iter().enumerate() {
                assert!(run(seed).is_some(), "{name} rejects its seed {number}");
            }
        }
    }
}
