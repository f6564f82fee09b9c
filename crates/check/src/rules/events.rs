//! A set of events, by their numbers in the log.
//!
//! Events are numbered parents first, so a past has nearly every number up to some point. Such a start takes no memory.

use std::ops::BitAnd;

const BITS: usize = u64::BITS as usize;

#[derive(Debug, Clone, Default)]
pub struct Events {
    /// How many words at the start have every bit set.
    full: usize,
    rest: Vec<u64>,
}

impl Events {
    fn word(&self, index: usize) -> u64 {
        index.checked_sub(self.full).map_or(!0, |at| self.rest.get(at).copied().unwrap_or(0))
    }

    fn words(&self) -> usize {
        self.full + self.rest.len()
    }

    fn compacted(mut self) -> Self {
        let full = self.rest.iter().take_while(|&&word| word == !0).count();
        self.rest.drain(..full);
        self.full += full;
        self
    }

    pub fn contains(&self, event: usize) -> bool {
        self.word(event / BITS) >> (event % BITS) & 1 == 1
    }

    pub fn insert(&mut self, event: usize) {
        let Some(at) = (event / BITS).checked_sub(self.full) else { return };
        self.rest.resize(self.rest.len().max(at + 1), 0);
        self.rest[at] |= 1 << (event % BITS);
        *self = std::mem::take(self).compacted();
    }

    pub fn union_with(&mut self, other: &Self) {
        let full = self.full.max(other.full);
        let rest = (full..self.words().max(other.words())).map(|at| self.word(at) | other.word(at));
        *self = Self { full, rest: rest.collect() }.compacted();
    }

    /// In order.
    pub fn ones(&self) -> impl Iterator<Item = usize> {
        ones_of((0..self.words()).map(|at| (at, self.word(at))))
    }

    /// Those that `other` lacks, in order.
    pub fn difference(&self, other: &Self) -> impl Iterator<Item = usize> {
        ones_of((other.full..self.words()).map(|at| (at, self.word(at) & !other.word(at))))
    }
}

fn ones_of(words: impl Iterator<Item = (usize, u64)>) -> impl Iterator<Item = usize> {
    words.flat_map(|(at, word)| {
        (0..BITS).filter(move |bit| word >> bit & 1 == 1).map(move |bit| at * BITS + bit)
    })
}

impl Extend<usize> for Events {
    fn extend<T: IntoIterator<Item = usize>>(&mut self, events: T) {
        events.into_iter().for_each(|event| self.insert(event));
    }
}

impl FromIterator<usize> for Events {
    fn from_iter<T: IntoIterator<Item = usize>>(events: T) -> Self {
        let mut all = Self::default();
        all.extend(events);
        all
    }
}

impl BitAnd for &Events {
    type Output = Events;

    fn bitand(self, other: Self) -> Events {
        let full = self.full.min(other.full);
        let rest = (full..self.words().min(other.words())).map(|at| self.word(at) & other.word(at));
        Events { full, rest: rest.collect() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_agrees_with_a_plain_set() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for _ in 0..500 {
            let [(a, plain_a), (b, plain_b)] = [(); 2].map(|()| {
                let mut numbers = Vec::from_iter(0..rng.random_range(0..300));
                numbers.extend((0..rng.random_range(0..200)).map(|_| rng.random_range(0..400)));
                numbers.reverse();
                let mut events = Events::default();
                events.extend(numbers.iter().copied());
                (events, BTreeSet::from_iter(numbers))
            });
            let mut union = a.clone();
            union.union_with(&b);
            assert!((0..500).all(|event| a.contains(event) == plain_a.contains(&event)));
            assert!(union.ones().eq(&plain_a | &plain_b));
            assert!((&a & &b).ones().eq(&plain_a & &plain_b));
            assert!(a.difference(&b).eq(&plain_a - &plain_b));
        }
    }

    #[test]
    fn the_past_of_a_long_chain_takes_one_word() {
        let mut events = Events::default();
        events.extend(0..200_001);
        assert_eq!(events.rest.len(), 1);
    }
}
