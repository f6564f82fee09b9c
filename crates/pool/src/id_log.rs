//! The ids that have arrived, in the order in which they did, each with the relays that have named it.
//!
//! Every relay announces every id, in much the same order. So an announcement is looked for beside that relay's last one,
//! which reads memory in sequence. A hash table would miss the processor's cache for nearly each.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use folkmoot_feeds::ShortId;
use hashbrown::HashTable;

use crate::{RelayId, RelaySet};

/// How far from a relay's last announcement its next is looked for, back and ahead. Senders race, and liars leave ids out.
const LOOK_BACK: usize = 4;
const LOOK_AHEAD: usize = 12;

/// Remembers at least the newest `size` ids, and at most twice as many.
#[derive(Debug)]
pub struct IdLog {
    new: Generation,
    old: Generation,
    size: usize,
    hasher: FixedState,
    /// For each relay, the place in `new` after the last id that it named. It is only a hint.
    cursors: [u32; RelayId::COUNT],
}

#[derive(Debug, Default)]
struct Generation {
    entries: Vec<(ShortId, RelaySet)>,
    /// Places in `entries`.
    index: HashTable<u32>,
}

impl Generation {
    fn find(&self, id: &ShortId, hash: u64) -> Option<usize> {
        let place = self.index.find(hash, |&place| self.entries[place as usize].0 == *id)?;
        Some(*place as usize)
    }

    fn find_near(&self, id: &ShortId, cursor: usize) -> Option<usize> {
        let end = self.entries.len();
        let ahead = cursor..end.min(cursor + LOOK_AHEAD);
        let back = cursor.saturating_sub(LOOK_BACK)..end.min(cursor);
        ahead.chain(back).find(|&place| self.entries[place].0 == *id)
    }

    fn remove(&mut self, id: &ShortId, hasher: &FixedState) -> Option<RelaySet> {
        let is_it = |&place: &u32| self.entries[place as usize].0 == *id;
        let (place, _) = self.index.find_entry(hasher.hash_one(id), is_it).ok()?.remove();
        let (_, relays) = self.entries.swap_remove(place as usize);
        if let Some((moved, _)) = self.entries.get(place as usize) {
            let was_last = |&place: &u32| place as usize == self.entries.len();
            let slot = self.index.find_mut(hasher.hash_one(moved), was_last);
            *slot.expect("every entry is in the index") = place;
        }
        Some(relays)
    }
}

impl IdLog {
    pub fn new(size: usize, hasher: FixedState) -> Self {
        let (new, old) = Default::default();
        Self { new, old, size, hasher, cursors: [0; _] }
    }

    pub fn get(&self, id: &ShortId) -> Option<RelaySet> {
        let hash = self.hasher.hash_one(id);
        let within = |each: &Generation| Some(each.entries[each.find(id, hash)?].1);
        within(&self.new).or_else(|| within(&self.old))
    }

    /// Notes that a relay has named an id, if that has arrived. Says whether it is the first time that this relay has.
    pub fn name(&mut self, id: &ShortId, relay: RelayId) -> Option<bool> {
        let near = self.new.find_near(id, self.cursors[relay.index()] as usize);
        self.name_at(near, id, relay)
    }

    /// The same for the id of an envelope that has come whole. That is nearly always new, and so beside nothing.
    pub fn name_sent(&mut self, id: &ShortId, relay: RelayId) -> Option<bool> {
        self.name_at(None, id, relay)
    }

    fn name_at(&mut self, place: Option<usize>, id: &ShortId, relay: RelayId) -> Option<bool> {
        let hash = || self.hasher.hash_one(id);
        let Some(place) = place.or_else(|| self.new.find(id, hash())) else {
            let place = self.old.find(id, hash())?;
            return Some(self.old.entries[place].1.insert(relay));
        };
        self.cursors[relay.index()] = place as u32 + 1;
        Some(self.new.entries[place].1.insert(relay))
    }

    /// The id must not be here yet.
    pub fn push(&mut self, id: ShortId, relays: RelaySet) {
        if self.new.entries.len() >= self.size {
            std::mem::swap(&mut self.new, &mut self.old);
            self.new.entries.clear();
            self.new.index.clear();
        }
        let (Generation { entries, index }, hasher) = (&mut self.new, &self.hasher);
        let hash_of = |&place: &u32| hasher.hash_one(entries[place as usize].0);
        index.insert_unique(hasher.hash_one(id), entries.len() as u32, hash_of);
        entries.push((id, relays));
    }

    pub fn remove(&mut self, id: &ShortId) -> Option<RelaySet> {
        self.new.remove(id, &self.hasher).or_else(|| self.old.remove(id, &self.hasher))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    fn id(number: u32) -> ShortId {
        ShortId(std::array::from_fn(|index| number.to_le_bytes()[index % 4]))
    }

    #[test]
    fn it_answers_as_a_map_would() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (mut log, mut map) = (IdLog::new(1_000, FixedState::default()), BTreeMap::new());
        for _ in 0..100_000 {
            let (id, relay) = (id(rng.random_range(0..40)), RelayId(rng.random_range(0..8)));
            match rng.random_range(0..8) {
                0 => assert_eq!(log.remove(&id), map.remove(&id)),
                1 | 2 if !map.contains_key(&id) => {
                    log.push(id, relay.into());
                    map.insert(id, RelaySet::from(relay));
                }
                _ => {
                    let is_first = map.get_mut(&id).map(|relays| relays.insert(relay));
                    assert_eq!(log.name(&id, relay), is_first);
                }
            }
            assert_eq!(log.get(&id), map.get(&id).copied());
        }
    }

    #[test]
    fn it_keeps_the_newest_ids_and_at_most_twice_as_many() {
        let mut log = IdLog::new(100, FixedState::default());
        for newest in 0..1_000 {
            log.push(id(newest), RelaySet::default());
            let kept = |age| newest.checked_sub(age).map(|number| log.get(&id(number)).is_some());
            assert_ne!(kept(99), Some(false));
            assert_ne!(kept(200), Some(true));
        }
        assert_eq!(log.name(&id(850), RelayId(3)), Some(true));
        assert_eq!(log.name(&id(850), RelayId(3)), Some(false));
    }
}
