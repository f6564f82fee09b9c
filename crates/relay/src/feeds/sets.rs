//! The sets of authors that clients have named lately. Every member of a community names the same few.

use std::sync::Arc;

use folkmoot_feeds::{AuthorSet, KnownSets, SetName};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

/// A thousand sets of Tidewater's staff. One that is forgotten costs the next client who names it a round trip.
const BYTES: u64 = 8 << 20;
const USUAL_BYTES: u64 = 2 << 10;
const ENTRY_BYTES: usize = 256;

#[derive(Debug)]
pub struct Sets(Cache<SetName, Arc<AuthorSet>, ByMemory>);

#[derive(Debug, Clone, Copy)]
struct ByMemory;

impl Weighter<SetName, Arc<AuthorSet>> for ByMemory {
    fn weight(&self, _: &SetName, set: &Arc<AuthorSet>) -> u64 {
        (ENTRY_BYTES + size_of_val(set.keys())) as u64
    }
}

impl Default for Sets {
    fn default() -> Self {
        Self(Cache::with_weighter((BYTES / USUAL_BYTES) as usize, BYTES, ByMemory))
    }
}

impl KnownSets for &Sets {
    fn get(&self, name: &SetName) -> Option<Arc<AuthorSet>> {
        self.0.get(name)
    }

    fn insert(&mut self, set: Arc<AuthorSet>) {
        self.0.insert(set.name(), set);
    }
}
