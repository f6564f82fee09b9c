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
    /// By the second in which they were written, which is part of what an id hashes. One set for them all would miss
    /// the cache every time, and stop its thread whenever it doubled.
    shown: BTreeMap<u64, HashSet<u64>>,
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
            Write::Put { key, value } => self.records.insert(key, value),
            Write::Delete { key } => self.records.remove(&key),
        };
    }

    fn keep(&mut self, arrival: Arrival) -> Option<Arrival> {
        let (id, second) = (arrival.message.id, arrival.message.content.written_ms / 1000);
        let key = self.hasher.hash_one(id);
        let new = arrival.is_plain() && self.shown.entry(second).or_default().insert(key);
        new.then_some(arrival)
    }
}
