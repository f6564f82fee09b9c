//! A sorted map of a few small keys, such as the numbers of relays or streams.
//!
//! A reader finds its state out of the processor's cache at each wake-up. Here the keys lie together, inside the map, so a
//! lookup touches no memory but the one value.

use std::ops::Index;
use std::{iter, slice};

use smallvec::SmallVec;

/// More keys than this go to the heap.
const USUAL_KEYS: usize = 12;

#[derive(Debug)]
pub struct SmallMap<K, V> {
    keys: SmallVec<[K; USUAL_KEYS]>,
    values: Vec<V>,
}

/// The value that a key has, if any.
#[derive(Debug)]
pub struct Entry<'a, V>(Option<&'a mut V>);

impl<V> Entry<'_, V> {
    pub fn and_modify(self, change: impl FnOnce(&mut V)) {
        if let Some(value) = self.0 {
            change(value);
        }
    }
}

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self { keys: SmallVec::new(), values: Vec::new() }
    }
}

impl<K: Ord, V> SmallMap<K, V> {
    /// How many keys come before this one.
    pub fn place(&self, key: &K) -> Option<usize> {
        self.keys.iter().position(|each| each == key)
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.place(key).is_some()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(self.place(key)?)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.place(key).map(|place| &mut self.values[place])
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, V> {
        Entry(self.get_mut(&key))
    }

    pub fn get_or_insert_with(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        let place = self.keys.binary_search(&key).unwrap_or_else(|place| {
            self.keys.insert(place, key);
            // The values are large, and seldom added.
            self.values.reserve_exact(1);
            self.values.insert(place, make());
            place
        });
        &mut self.values[place]
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.get_mut(&key) {
            Some(old) => *old = value,
            None => _ = self.get_or_insert_with(key, || value),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let place = self.place(key)?;
        self.keys.remove(place);
        Some(self.values.remove(place))
    }

    pub fn keys(&self) -> slice::Iter<'_, K> {
        self.keys.iter()
    }

    pub fn values(&self) -> slice::Iter<'_, V> {
        self.values.iter()
    }

    pub fn values_mut(&mut self) -> slice::IterMut<'_, V> {
        self.values.iter_mut()
    }

    pub fn iter(&self) -> <&Self as IntoIterator>::IntoIter {
        self.into_iter()
    }

    pub fn iter_mut(&mut self) -> <&mut Self as IntoIterator>::IntoIter {
        self.into_iter()
    }
}

impl<K: Ord, V> Index<&K> for SmallMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for SmallMap<K, V> {
    fn from_iter<T: IntoIterator<Item = (K, V)>>(entries: T) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(key, value)| map.insert(key, value));
        map
    }
}

impl<'a, K, V> IntoIterator for &'a SmallMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = iter::Zip<slice::Iter<'a, K>, slice::Iter<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.keys.iter().zip(&self.values)
    }
}

impl<'a, K, V> IntoIterator for &'a mut SmallMap<K, V> {
    type Item = (&'a K, &'a mut V);
    type IntoIter = iter::Zip<slice::Iter<'a, K>, slice::IterMut<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.keys.iter().zip(&mut self.values)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn it_answers_as_a_tree_would() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (mut map, mut tree) = (SmallMap::default(), BTreeMap::new());
        for value in 0..10_000 {
            let key = rng.random_range(0..2 * USUAL_KEYS);
            match rng.random_range(0..4) {
                0 => _ = (map.insert(key, value), tree.insert(key, value)),
                1 => {
                    let kept = tree.entry(key).or_insert(value);
                    assert_eq!(map.get_or_insert_with(key, || value), kept);
                }
                _ => assert_eq!(map.remove(&key), tree.remove(&key)),
            }
            assert_eq!(map.get(&key), tree.get(&key));
            assert!(map.iter().eq(&tree));
        }
    }
}
