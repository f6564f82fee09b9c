//! The events that a lane has delivered lately.
//!
//! A relay that we reconnect to lists what we may have missed. Whatever of that we have forgotten is downloaded again, and
//! makes us forget more. So chat is remembered for longer than any listing is, and from around each lost connection.

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use folkmoot_protocol::wire::ShortId;

use crate::limits::{SEEN_AROUND_GAPS, SEEN_JUST_NOW};

/// The newest keys that hash alike, in one line of the processor's cache. Zero is none.
#[derive(Debug, Clone, Copy, Default)]
#[repr(align(64))]
struct Line([u64; 8]);

#[derive(Debug)]
struct Generation {
    keys: HashSet<u64, foldhash::fast::RandomState>,
    filled: RangeInclusive<Duration>,
}

/// Seven relays announce each event just after it came, so most of the newest are also kept where one look finds them.
#[derive(Debug)]
pub struct Seen {
    /// Empty until the lane is used.
    just_now: Vec<Line>,
    lines: usize,
    /// Newest first.
    generations: VecDeque<Generation>,
    /// The keys in a generation, and how many generations are always kept.
    size: (usize, usize),
    /// Shortens ids in a way that nobody can grind for.
    hasher: foldhash::quality::RandomState,
}

impl Seen {
    pub fn new(size: (usize, usize)) -> Self {
        let lines = (SEEN_JUST_NOW.min(size.0 / 16) / 8).next_power_of_two();
        let (just_now, generations, hasher) = Default::default();
        Self { just_now, lines, generations, size, hasher }
    }

    fn key(&self, id: &ShortId) -> (u64, usize) {
        let key = self.hasher.hash_one(id);
        (key | 1 << 63, key as usize & (self.lines - 1))
    }

    fn look(&self, id: &ShortId, generations: usize) -> bool {
        let (key, line) = self.key(id);
        // Without a branch for each key, the processor can look for several ids at once.
        let holds = |line: &Line| line.0.iter().fold(false, |found, &each| found | (each == key));
        self.just_now.get(line).is_some_and(holds)
            || self.generations.iter().take(generations).any(|each| each.keys.contains(&key))
    }

    pub fn contains(&self, id: &ShortId) -> bool {
        self.look(id, usize::MAX)
    }

    /// Enough for what comes live, which is mostly new and would be looked for everywhere.
    pub fn contains_lately(&self, id: &ShortId) -> bool {
        let young = self.generations.front().is_some_and(|new| new.keys.len() < self.size.0 / 2);
        self.look(id, 1 + usize::from(young))
    }

    /// Says whether it is time to `prune`.
    pub fn insert(&mut self, id: ShortId, now: Duration) -> bool {
        let (key, line) = self.key(&id);
        self.just_now.resize(self.lines, Line::default());
        let Line(keys) = &mut self.just_now[line];
        keys.copy_within(..7, 1);
        keys[0] = key;
        let full = self.generations.front().is_none_or(|newest| newest.keys.len() >= self.size.0);
        if full {
            let room = self.generations.front().map_or(0, |newest| newest.keys.len());
            let keys = HashSet::with_capacity_and_hasher(room, Default::default());
            self.generations.push_front(Generation { keys, filled: now..=now });
        }
        let newest = &mut self.generations[0];
        newest.keys.insert(key);
        newest.filled = *newest.filled.start()..=now;
        full
    }

    /// Forgets the oldest, but for some that came during `kept`.
    pub fn prune(&mut self, kept: &[RangeInclusive<Duration>]) {
        let mut old = self.generations.split_off(self.size.1.min(self.generations.len()));
        old.retain(|Generation { filled, .. }| {
            kept.iter().any(|kept| kept.start() <= filled.end() && filled.start() <= kept.end())
        });
        self.generations.extend(old.into_iter().take(SEEN_AROUND_GAPS));
    }

    pub fn remove(&mut self, id: &ShortId) {
        let (key, line) = self.key(id);
        let newest = self.just_now.get_mut(line).into_iter().flat_map(|line| &mut line.0);
        newest.filter(|each| **each == key).for_each(|each| *each = 0);
        self.generations.iter_mut().for_each(|each| _ = each.keys.remove(&key));
    }

    pub fn clear(&mut self) {
        (self.just_now, self.generations) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u64) -> ShortId {
        ShortId((u128::from(number) << 32).to_be_bytes()[..12].try_into().unwrap())
    }

    #[test]
    fn what_came_around_a_lost_connection_outlasts_what_came_later() {
        let (mut seen, second) = (Seen::new((100, 3)), Duration::from_secs);
        for number in 0..2_000 {
            if seen.insert(id(number), second(number)) {
                seen.prune(&[second(290)..=second(310)]);
            }
        }
        let remembered: Vec<_> = (0..2_000).filter(|&number| seen.contains(&id(number))).collect();
        assert_eq!(remembered, Vec::from_iter((200..400).chain(1_700..2_000)));
    }
}
