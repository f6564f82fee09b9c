//! Storage for members that need not outlive their process.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::HashSet;
use folkmoot_client::{Arrival, Write};

use super::Storage;

/// Keeps records and the ids of shown messages. The control log is left to the client, which holds it anyway.
#[derive(Debug, Clone, Default)]
pub struct Memory {
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    shown: ShownIds,
    /// Shortens ids in a way that nobody can grind for.
    hasher: foldhash::quality::RandomState,
}

impl Memory {
    /// What a restarted client needs beside the control log.
    pub fn records(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.records.clone().into_iter().collect()
    }
}

impl Storage for Memory {
    fn write(&mut self, write: Write) {
        match write {
            Write::Control(_) | Write::Discard(_) => None,
            Write::Put { key, mut value } => {
                value.shrink_to_fit();
                self.records.insert(key, value)
            }
            Write::Delete { key } => self.records.remove(&key),
        };
    }

    fn keep(&mut self, arrival: Arrival) -> Option<Arrival> {
        let (id, second) = (arrival.message.id, arrival.message.content.written_ms / 1000);
        let key = self.hasher.hash_one(id);
        let new = arrival.is_plain() && self.shown.insert(second, key);
        new.then_some(arrival)
    }
}

const MAX_RECENT: usize = 4096;

/// By the second in which they were written, which is part of what an id hashes. One set for them all would miss
/// the cache every time, and stop its thread whenever it doubled.
#[derive(Debug, Clone, Default)]
struct ShownIds {
    recent: BTreeMap<u64, HashSet<u64>>,
    recent_count: usize,
    /// Sorted, which takes about half the room of a set.
    older: BTreeMap<u64, Vec<u64>>,
}

impl ShownIds {
    /// Says whether it is new.
    fn insert(&mut self, second: u64, id: u64) -> bool {
        let is_old = self.older.get(&second).is_some_and(|ids| ids.binary_search(&id).is_ok());
        if is_old || !self.recent.entry(second).or_default().insert(id) {
            return false;
        }
        self.recent_count = (self.recent_count + 1) % MAX_RECENT;
        if self.recent_count == 0 {
            for (second, ids) in std::mem::take(&mut self.recent) {
                let older = self.older.entry(second).or_default();
                older.reserve_exact(ids.len());
                older.extend(ids);
                older.sort_unstable();
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_new_only_once_however_long_ago_it_came() {
        let ids = || (0..3 * MAX_RECENT as u64 + 9).rev().map(|id| (id % 7, id));
        let mut shown = ShownIds::default();
        assert!(ids().all(|(second, id)| shown.insert(second, id)));
        assert!(!ids().any(|(second, id)| shown.insert(second, id)));
    }
}
