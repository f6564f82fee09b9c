//! Work that many clients of one community would all do alike, done once.

use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, RwLock};

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::crypto::Signature;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::message::Message;
use folkmoot_protocol::wire::NostrId;

use crate::cargo::Cargo;
use crate::io::Recent;
use crate::log::Step;

const SHARDS: usize = 256;

type Folded = (Arc<Authority>, Arc<Step>);

/// Remembers the results of pure functions for the clients in one process, as a bridge or a load test has many.
/// Each client still receives everything itself, and gets from here only what its own keys would open.
#[derive(Debug, Clone)]
pub struct Shared(pub(crate) Arc<Memos>);

#[derive(Debug)]
pub(crate) struct Memos {
    pub parcels: Memo<NostrId, Option<Arc<Cargo>>>,
    pub verified: Memo<(EventId, Signature), Option<Arc<ControlEvent>>>,
    /// What an envelope does to a fold that holds certain events.
    pub steps: Memo<([u8; 32], NostrId), Folded>,
    /// The same for packs, which every newcomer needs again, and which single events would soon crowd out.
    pub packs: Memo<([u8; 32], NostrId), Folded>,
    pub messages: Memo<NostrId, Option<Arc<Message>>>,
}

impl Default for Shared {
    fn default() -> Self {
        let (parcels, verified) = (Memo::new(16_384), Memo::new(32_768));
        Self(Arc::new(Memos {
            parcels,
            verified,
            packs: Memo::new(4_096),
            steps: Memo::new(16_384),
            // A minute or two at peak. A reader who fell further behind would pay for every signature, and stay behind.
            messages: Memo::new(262_144),
        }))
    }
}

/// Nobody ever waits here, and does the work again rather than that. All readers want the same message at the same
/// moment, so one who was put to sleep half-way through it would stop them all.
#[derive(Debug)]
pub(crate) struct Memo<K, V> {
    shards: Vec<RwLock<Recent<K, V>>>,
    hasher: foldhash::fast::RandomState,
}

impl<K: Eq + Hash, V: Clone> Memo<K, V> {
    fn new(size: usize) -> Self {
        let shards = (0..SHARDS).map(|_| RwLock::new(Recent::new(size / SHARDS))).collect();
        Self { shards, hasher: Default::default() }
    }

    fn get_or(&self, key: K, work: impl FnOnce() -> V) -> V {
        let shard = &self.shards[self.hasher.hash_one(&key) as usize % SHARDS];
        if let Some(known) = shard.try_read().ok().and_then(|shard| shard.get(&key).cloned()) {
            return known;
        }
        let value = work();
        let Ok(mut shard) = shard.try_write() else { return value };
        // The first result is the one that all keep, so that they share its memory too.
        shard.get(&key).cloned().unwrap_or_else(|| {
            shard.insert(key, value.clone());
            value
        })
    }
}

/// Does `work`, unless another client that shares with this one has done it.
pub(crate) fn once<K: Eq + Hash, V: Clone>(
    shared: &Option<Shared>,
    memo: fn(&Memos) -> &Memo<K, V>,
    key: K,
    work: impl FnOnce() -> V,
) -> V {
    match shared {
        Some(shared) => memo(&shared.0).get_or(key, work),
        None => work(),
    }
}
