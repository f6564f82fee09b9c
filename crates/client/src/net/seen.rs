//! The events that a lane has delivered lately.

use std::hash::BuildHasher;

use folkmoot_protocol::wire::ShortId;

use crate::io::Recent;
use crate::limits::SEEN_JUST_NOW;

/// Seven relays announce each event just after it came, so the newest are also kept in a table that fits the cache.
#[derive(Debug)]
pub struct Seen {
    just_now: Recent<u64>,
    all: Recent<u64>,
    /// Shortens ids in a way that nobody can grind for.
    hasher: foldhash::quality::RandomState,
}

impl Seen {
    pub fn new(size: usize) -> Self {
        Self {
            just_now: Recent::new(SEEN_JUST_NOW.min(size / 32)),
            all: Recent::new(size),
            hasher: Default::default(),
        }
    }

    pub fn contains(&self, id: &ShortId) -> bool {
        let key = self.hasher.hash_one(id);
        self.just_now.contains(&key) || self.all.contains(&key)
    }

    pub fn insert(&mut self, id: ShortId) {
        let key = self.hasher.hash_one(id);
        self.just_now.insert(key, ());
        self.all.insert(key, ());
    }

    pub fn clear(&mut self) {
        self.just_now.clear();
        self.all.clear();
    }
}
