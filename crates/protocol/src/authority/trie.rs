//! A sorted map from ids that is cheap to clone and knows a Merkle hash of its keys.
//!
//! Its shape depends on its keys alone, so equal sets hash equally however they came about. Keys that were ground
//! to share a prefix only lengthen their own path, to at most one step a hex digit.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use crate::codec::{Codec, DecodeError};
use crate::crypto;
use crate::paged::{Input, Lazy, Output, Stored};

const LEAF_KEYS: usize = 24;
const LEAF_GROWTH: usize = 4;

type Entry<V, const N: usize> = ([u8; N], V);

#[derive(Debug, Clone)]
pub(crate) struct Trie<V = (), const N: usize = 32>(Node<V, N>);

#[derive(Debug, Clone)]
enum Node<V, const N: usize> {
    Empty,
    Leaf(Arc<Hashed<Vec<Entry<V, N>>>>),
    /// Holds more than `LEAF_KEYS` keys, and says how many.
    Branch(u32, Arc<Hashed<Lazy<Children<V, N>>>>),
}

type Children<V, const N: usize> = [Node<V, N>; 16];

#[derive(Debug, Clone)]
struct Hashed<T> {
    content: T,
    digest: OnceLock<[u8; 32]>,
}

impl<T: Clone> Hashed<T> {
    fn new(content: T) -> Arc<Self> {
        Arc::new(Self { content, digest: OnceLock::new() })
    }

    fn edit(this: &mut Arc<Self>) -> &mut T {
        let this = Arc::make_mut(this);
        this.digest.take();
        &mut this.content
    }
}

fn digit(key: &[u8], depth: usize) -> usize {
    usize::from(key[depth / 2] >> (4 - depth % 2 * 4) & 15)
}

/// Where a key is in a leaf, or belongs. The first eight bytes nearly always decide, and take one instruction to compare.
fn search<V, const N: usize>(entries: &[Entry<V, N>], key: &[u8; N]) -> Result<usize, usize> {
    let start = |key: &[u8; N]| key.first_chunk().copied().map(u64::from_be_bytes);
    let below = |entry: &&Entry<V, N>| match start(&entry.0).cmp(&start(key)) {
        Ordering::Equal => entry.0 != *key && entry.0 < *key,
        order => order.is_lt(),
    };
    let at = entries.iter().take_while(below).count();
    if entries.get(at).is_some_and(|entry| entry.0 == *key) { Ok(at) } else { Err(at) }
}

impl<V: Stored + Clone, const N: usize> Node<V, N> {
    fn len(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Leaf(leaf) => leaf.content.len(),
            Self::Branch(len, _) => *len as usize,
        }
    }

    fn build(sorted: &[Entry<V, N>], depth: usize) -> Self {
        match sorted.len() {
            0 => Self::Empty,
            1..=LEAF_KEYS => Self::Leaf(Hashed::new(sorted.to_vec())),
            len => {
                let start = |at| sorted.partition_point(|(key, _)| digit(key, depth) < at);
                let child = |at| Self::build(&sorted[start(at)..start(at + 1)], depth + 1);
                Self::Branch(len as u32, Hashed::new(std::array::from_fn(child).into()))
            }
        }
    }

    fn put(&mut self, key: [u8; N], value: Option<V>, depth: usize) {
        match self {
            Self::Empty => *self = Self::build(value.map(|value| (key, value)).as_slice(), depth),
            Self::Leaf(leaf) => {
                let entries = Hashed::edit(leaf);
                match (search(entries, &key), value) {
                    (Ok(at), Some(value)) => entries[at].1 = value,
                    (Ok(at), None) => drop(entries.remove(at)),
                    (Err(at), Some(value)) => {
                        // Doubling would waste a third of the roster's memory.
                        if entries.len() == entries.capacity() {
                            entries.reserve_exact(LEAF_GROWTH);
                        }
                        entries.insert(at, (key, value));
                    }
                    (Err(_), None) => {}
                }
                if !(1..=LEAF_KEYS).contains(&entries.len()) {
                    *self = Self::build(entries, depth);
                }
            }
            Self::Branch(len, children) => {
                // Before it is copied, or each who shares it would read it.
                children.content.get();
                let child = &mut Hashed::edit(children).edit()[digit(&key, depth)];
                *len -= child.len() as u32;
                child.put(key, value, depth + 1);
                *len += child.len() as u32;
                if self.len() <= LEAF_KEYS {
                    *self = Self::build(&self.entries().cloned().collect::<Vec<_>>(), depth);
                }
            }
        }
    }

    fn entries(&self) -> impl Iterator<Item = &Entry<V, N>> {
        // It allocates nothing for an empty set, which is asked about for every message.
        let mut stack = Vec::from_iter(Some(self).filter(|it| it.len() > 0));
        let leaves = std::iter::from_fn(move || {
            loop {
                match stack.pop()? {
                    Self::Empty => {}
                    Self::Leaf(leaf) => return Some(&leaf.content),
                    Self::Branch(_, children) => stack.extend(children.content.get().iter().rev()),
                }
            }
        });
        leaves.flatten()
    }

    fn differences(&self, other: &Self, found: &mut Vec<[u8; N]>) {
        match (self, other) {
            (Self::Leaf(a), Self::Leaf(b)) if Arc::ptr_eq(a, b) => {}
            (Self::Branch(_, a), Self::Branch(_, b))
                if Arc::ptr_eq(a, b) || a.content.is_saved_as(&b.content) => {}
            (Self::Branch(_, a), Self::Branch(_, b)) => {
                a.content
                    .get()
                    .iter()
                    .zip(b.content.get())
                    .for_each(|(a, b)| a.differences(b, found));
            }
            _ => {
                let [a, b] = [self, other]
                    .map(|node| node.entries().map(|entry| entry.0).collect::<BTreeSet<_>>());
                found.extend(a.symmetric_difference(&b));
            }
        }
    }

    fn digest(&self) -> [u8; 32] {
        match self {
            Self::Empty => [0; 32],
            Self::Leaf(leaf) => *leaf.digest.get_or_init(|| {
                let keys: Vec<_> = leaf.content.iter().map(|entry| entry.0).collect();
                crypto::hash("folkmoot/1/set/leaf", &[keys.as_flattened()])
            }),
            Self::Branch(_, branch) => *branch.digest.get_or_init(|| {
                let digests = branch.content.get().each_ref().map(Self::digest);
                crypto::hash("folkmoot/1/set/branch", &[digests.as_flattened()])
            }),
        }
    }
}

impl<V, const N: usize> Default for Trie<V, N> {
    fn default() -> Self {
        Self(Node::Empty)
    }
}

impl<V: Stored + Clone, const N: usize> Trie<V, N> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, key: &[u8; N]) -> Option<&V> {
        let (mut node, mut depth) = (&self.0, 0);
        loop {
            match node {
                Node::Empty => return None,
                Node::Leaf(leaf) => {
                    return search(&leaf.content, key).ok().map(|at| &leaf.content[at].1);
                }
                Node::Branch(_, children) => node = &children.content.get()[digit(key, depth)],
            }
            depth += 1;
        }
    }

    pub fn contains(&self, key: &[u8; N]) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: [u8; N], value: V) {
        self.0.put(key, Some(value), 0);
    }

    pub fn remove(&mut self, key: &[u8; N]) -> Option<V> {
        let value = self.get(key)?.clone();
        self.0.put(*key, None, 0);
        Some(value)
    }

    /// In the order of the keys.
    pub fn iter(&self) -> impl Iterator<Item = &Entry<V, N>> {
        self.0.entries()
    }

    /// Those whose keys begin so, in order.
    pub fn starting_with(&self, prefix: &[u8]) -> impl Iterator<Item = &Entry<V, N>> {
        let mut node = &self.0;
        for depth in 0..2 * prefix.len() {
            let Node::Branch(_, children) = node else { break };
            node = &children.content.get()[digit(prefix, depth)];
        }
        node.entries().filter(move |(key, _)| key.starts_with(prefix))
    }

    /// The keys that are in only one of the two, in order. Skips whatever they share with a common original.
    pub fn differences(&self, other: &Self) -> Vec<[u8; N]> {
        let mut found = Vec::new();
        self.0.differences(&other.0, &mut found);
        found
    }

    /// Covers the keys, not the values. Hashes only what changed since it was last asked.
    pub fn digest(&self) -> [u8; 32] {
        self.0.digest()
    }
}

impl Trie {
    pub fn set(&mut self, key: [u8; 32], present: bool) {
        if self.contains(&key) != present {
            self.0.put(key, present.then_some(()), 0);
        }
    }
}

/// A branch has a page, which holds its leaves. Its digest is stored above it, so that a fingerprint reads only what has changed.
impl<V: Stored + Clone, const N: usize> Stored for Node<V, N> {
    fn store(&self, out: &mut Output<'_>) {
        self.len().store(out);
        match self {
            Self::Empty => {}
            Self::Leaf(leaf) => leaf.content.iter().for_each(|(key, value)| {
                key.encode(&mut out.bytes);
                value.store(out);
            }),
            Self::Branch(_, branch) => {
                self.digest().store(out);
                branch.content.store(out);
            }
        }
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        Ok(match input.load::<usize>()? {
            0 => Self::Empty,
            len @ ..=LEAF_KEYS => {
                let mut entries = Vec::with_capacity(len);
                for _ in 0..len {
                    entries.push((input.bytes.read()?, input.load()?));
                }
                Self::Leaf(Hashed::new(entries))
            }
            len => {
                let (digest, content) = input.load::<([u8; 32], _)>()?;
                Self::Branch(len as u32, Arc::new(Hashed { content, digest: digest.into() }))
            }
        })
    }
}

impl<V: Stored + Clone, const N: usize> Stored for Children<V, N> {
    fn store(&self, out: &mut Output<'_>) {
        self.iter().for_each(|child| child.store(out));
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        let mut children = std::array::from_fn(|_| Node::Empty);
        for child in &mut children {
            *child = input.load()?;
        }
        Ok(children)
    }
}

impl<V: Stored + Clone, const N: usize> Stored for Trie<V, N> {
    fn store(&self, out: &mut Output<'_>) {
        self.0.store(out);
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        input.load().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn equal_sets_hash_equally_and_others_do_not(
            changes in prop::collection::vec((0..2u8, 0..60u8, prop::bool::weighted(0.6)), 0..600),
        ) {
            let (mut trie, mut model) = (Trie::default(), BTreeSet::new());
            for (first, last, present) in changes {
                let mut key = [7; 32];
                (key[0], key[31]) = (first, last);
                let (before, earlier) = (trie.digest(), trie.clone());
                trie.set(key, present);
                let changed = if present { model.insert(key) } else { model.remove(&key) };
                prop_assert_eq!(trie.digest() != before, changed);
                prop_assert_eq!(earlier.differences(&trie), Vec::from_iter(changed.then_some(key)));
            }
            let mut afresh = Trie::default();
            model.iter().for_each(|key| afresh.set(*key, true));
            prop_assert_eq!(trie.digest(), afresh.digest());
            prop_assert_eq!(trie.len(), model.len());
            prop_assert!(trie.iter().map(|entry| &entry.0).eq(&model));
        }
    }
}
