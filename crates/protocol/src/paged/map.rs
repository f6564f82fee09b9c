//! A sorted map that is cheap to clone: a B-tree of pages. Pages that empty are dropped, and others are never joined.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;
use std::sync::Arc;

use super::{Input, Lazy, Output, Stored, edit};
use crate::codec::DecodeError;

const BRANCH: usize = 32;

pub(crate) trait Key: Stored + Ord + Copy {}

impl<K: Stored + Ord + Copy> Key for K {}

/// A leaf has up to `LEAF` entries.
#[derive(Debug, Clone)]
pub(crate) struct Map<K, V, const LEAF: usize = 64> {
    len: usize,
    root: Shared<K, V>,
}

type Shared<K, V> = Arc<Lazy<Node<K, V>>>;
type Bounds<K> = (Bound<K>, Bound<K>);

#[derive(Debug, Clone)]
enum Node<K, V> {
    Leaf(Vec<(K, V)>),
    /// Each child but the first begins at its key.
    Branch(Vec<(K, Shared<K, V>)>),
}

fn child_for<K: Ord, T>(children: &[(K, T)], key: &K) -> usize {
    children[1..].partition_point(|(first, _)| first <= key)
}

/// Takes off the upper half of a page that is too long, or only its last entry if that is the `new` one. So keys that come in
/// order leave full pages.
fn split<T>(entries: &mut Vec<T>, new: usize, most: usize) -> Option<Vec<T>> {
    let upper = (entries.len() > most)
        .then(|| entries.split_off(if new == most { most } else { most / 2 }))?;
    entries.shrink_to_fit();
    Some(upper)
}

impl<K: Key, V: Stored + Clone> Node<K, V> {
    fn shared(self) -> Shared<K, V> {
        Arc::new(self.into())
    }

    /// Takes a key that it lacks, and gives the sibling that it has had to split off.
    fn add(&mut self, key: K, value: V, leaf: usize) -> Option<(K, Shared<K, V>)> {
        match self {
            Self::Leaf(entries) => {
                let at = entries.partition_point(|entry| entry.0 < key);
                entries.insert(at, (key, value));
                split(entries, at, leaf).map(|upper| (upper[0].0, Self::Leaf(upper).shared()))
            }
            Self::Branch(children) => {
                let at = child_for(children, &key);
                let sibling = edit(&mut children[at].1).add(key, value, leaf)?;
                children.insert(at + 1, sibling);
                let upper = split(children, at + 1, BRANCH)?;
                Some((upper[0].0, Self::Branch(upper).shared()))
            }
        }
    }

    /// The value of a key that it has.
    fn value_mut(&mut self, key: &K) -> &mut V {
        match self {
            Self::Leaf(entries) => {
                let at = entries.partition_point(|entry| entry.0 < *key);
                &mut entries[at].1
            }
            Self::Branch(children) => {
                let at = child_for(children, key);
                edit(&mut children[at].1).value_mut(key)
            }
        }
    }

    /// Gives the value of a key that it has, and whether that was its last.
    fn remove(&mut self, key: &K) -> (V, bool) {
        match self {
            Self::Leaf(entries) => {
                let (_, value) = entries.remove(entries.partition_point(|entry| entry.0 < *key));
                (value, entries.is_empty())
            }
            Self::Branch(children) => {
                let at = child_for(children, key);
                let (value, is_empty) = edit(&mut children[at].1).remove(key);
                if is_empty {
                    children.remove(at);
                }
                (value, children.is_empty())
            }
        }
    }

    /// The entries within `bounds` of the first leaf that has any, or of the last.
    fn run(&self, bounds: &Bounds<K>, is_last: bool) -> Option<&[(K, V)]> {
        match self {
            Self::Leaf(entries) => {
                let start =
                    entries.partition_point(|(key, _)| !(bounds.0, Unbounded).contains(key));
                let end = entries.partition_point(|(key, _)| (Unbounded, bounds.1).contains(key));
                (start < end).then(|| &entries[start..end])
            }
            Self::Branch(children) => {
                let at = |bound: &Bound<K>, open| match bound {
                    Included(key) | Excluded(key) => child_for(children, key),
                    Unbounded => open,
                };
                let mut some = at(&bounds.0, 0)..=at(&bounds.1, children.len() - 1);
                let run = |at: usize| children[at].1.get().run(bounds, is_last);
                if is_last { some.rev().find_map(run) } else { some.find_map(run) }
            }
        }
    }
}

impl<K, V, const LEAF: usize> Default for Map<K, V, LEAF> {
    fn default() -> Self {
        Self { len: 0, root: Arc::new(Node::Leaf(Vec::new()).into()) }
    }
}

impl<K: Key, V: Stored + Clone, const LEAF: usize> Map<K, V, LEAF> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let mut node = self.root.get();
        loop {
            match node {
                Node::Leaf(entries) => {
                    let at = entries.binary_search_by(|entry| entry.0.cmp(key));
                    return at.ok().map(|at| &entries[at].1);
                }
                Node::Branch(children) => node = children[child_for(children, key)].1.get(),
            }
        }
    }

    pub fn contains(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.contains(key).then(|| edit(&mut self.root).value_mut(key))
    }

    pub fn or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        if !self.contains(&key) {
            self.insert(key, V::default());
        }
        edit(&mut self.root).value_mut(&key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if let Some(old) = self.get_mut(&key) {
            return Some(std::mem::replace(old, value));
        }
        self.len += 1;
        let sibling = edit(&mut self.root).add(key, value, LEAF)?;
        self.root = Node::Branch(vec![(key, self.root.clone()), sibling]).shared();
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (value, is_empty) = self.contains(key).then(|| edit(&mut self.root).remove(key))?;
        self.len -= 1;
        if is_empty {
            *self = Self::default();
        }
        Some(value)
    }

    /// It reads a leaf only on coming to it.
    pub fn range(&self, keys: impl RangeBounds<K>) -> Range<'_, K, V> {
        let left = (keys.start_bound().cloned(), keys.end_bound().cloned());
        Range { root: &self.root, left, front: &[], back: &[] }
    }

    pub fn iter(&self) -> Range<'_, K, V> {
        self.range(..)
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }
}

pub(crate) struct Range<'a, K, V> {
    root: &'a Shared<K, V>,
    /// The keys between `front` and `back`.
    left: Bounds<K>,
    front: &'a [(K, V)],
    back: &'a [(K, V)],
}

impl<'a, K: Key, V: Stored + Clone> Iterator for Range<'a, K, V> {
    type Item = (&'a K, &'a V);

    fn next(&mut self) -> Option<Self::Item> {
        if self.front.is_empty() {
            let run = self.root.get().run(&self.left, false);
            self.left.0 = run.and_then(<[_]>::last).map_or(self.left.0, |last| Excluded(last.0));
            self.front = run.unwrap_or_else(|| std::mem::take(&mut self.back));
        }
        self.front.split_off_first().map(|(key, value)| (key, value))
    }
}

impl<K: Key, V: Stored + Clone> DoubleEndedIterator for Range<'_, K, V> {
    fn next_back(&mut self) -> Option<Self::Item> {
        if self.back.is_empty() {
            let run = self.root.get().run(&self.left, true);
            self.left.1 = run.map_or(self.left.1, |run| Excluded(run[0].0));
            self.back = run.unwrap_or_else(|| std::mem::take(&mut self.front));
        }
        self.back.split_off_last().map(|(key, value)| (key, value))
    }
}

impl<K: Stored, V: Stored> Stored for Node<K, V> {
    fn store(&self, out: &mut Output<'_>) {
        matches!(self, Self::Leaf(_)).store(out);
        match self {
            Self::Leaf(entries) => entries.store(out),
            Self::Branch(children) => children.store(out),
        }
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        if input.load()? { input.load().map(Self::Leaf) } else { input.load().map(Self::Branch) }
    }
}

impl<K: Stored, V: Stored, const LEAF: usize> Stored for Map<K, V, LEAF> {
    fn store(&self, out: &mut Output<'_>) {
        (self.len, self.root.clone()).store(out);
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        input.load().map(|(len, root)| Self { len, root })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Runs of keys come and go, long enough to fill and to empty whole branches.
        #[test]
        fn behaves_as_a_sorted_map(
            runs in prop::collection::vec((0..600u32, prop_oneof![1..3u32, 1..300u32], prop::bool::weighted(0.6)), 0..30),
            (start, length) in (0..700u32, 0..300u32),
            ends in prop::collection::vec(any::<bool>(), 400),
        ) {
            let (mut map, mut model) = (Map::<u32, u32, 2>::default(), BTreeMap::new());
            for (first, length, present) in runs {
                let (earlier, then) = (map.clone(), model.clone());
                for key in first..first + length {
                    match present {
                        true => prop_assert_eq!(map.insert(key, first), model.insert(key, first)),
                        false => prop_assert_eq!(map.remove(&key), model.remove(&key)),
                    }
                }
                prop_assert!(earlier.iter().eq(&then) && map.iter().rev().eq(model.iter().rev()));
                prop_assert_eq!(map.len(), model.len());
            }
            prop_assert!((0..900).all(|key| map.get(&key) == model.get(&key)));
            let (mut found, mut expected) = (map.range(start..start + length), model.range(start..start + length));
            for is_front in ends {
                match is_front {
                    true => prop_assert_eq!(found.next(), expected.next()),
                    false => prop_assert_eq!(found.next_back(), expected.next_back()),
                }
            }
        }
    }
}
