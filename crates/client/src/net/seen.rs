//! The events that a lane has delivered lately.

use std::hash::BuildHasher;

use folkmoot_protocol::wire::ShortId;

use crate::io::Recent;
use crate::limits::SEEN_JUST_NOW;

/// The newest keys that hash alike, in one line of the processor's cache. Zero is none.
#[derive(Debug, Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

/// Seven relays announce each event just after it came, so most of the newest are also kept where one look finds them.
#[derive(Debug)]
pub struct Seen {
    /// Empty until the lane is used.
    just_now: Vec<Line>,
    lines: usize,
    all: Recent<u64>,
    /// Shortens ids in a way that nobody can grind for.
    hasher: foldhash::quality::RandomState,
}

impl Seen {
    pub fn new(size: usize) -> Self {
        let lines = (SEEN_JUST_NOW.min(size / 16) / 8).next_power_of_two();
        Self { just_now: Vec::new(), lines, all: Recent::new(size), hasher: Default::default() }
    }

    fn key(&self, id: &ShortId) -> (u64, usize) {
        let key = self.hasher.hash_one(id);
        (key | 1 << 63, key as usize & (self.lines - 1))
    }

    pub fn contains(&self, id: &ShortId) -> bool {
        let (key, line) = self.key(id);
        // Without a branch for each key, the processor can look for several ids at once.
        let holds = |line: &Line| line.0.iter().fold(false, |found, &each| found | (each == key));
        self.just_now.get(line).is_some_and(holds) || self.all.contains(&key)
    }

    pub fn insert(&mut self, id: ShortId) {
        let (key, line) = self.key(&id);
        self.just_now.resize(self.lines, Line::default());
        let Line(keys) = &mut self.just_now[line];
        keys.copy_within(..7, 1);
        keys[0] = key;
        self.all.insert(key, ());
    }

    pub fn clear(&mut self) {
        self.just_now = Vec::new();
        self.all.clear();
    }
}
