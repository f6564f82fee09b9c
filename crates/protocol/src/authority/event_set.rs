//! A set of placed events: a bitmap held as a tree whose blocks are shared between sets.
//!
//! Every event keeps its whole past as such a set. A past is nearly always "everything but the last few", so it
//! costs one leaf, however many branches the graph has.

mod runs;

use std::borrow::Cow;
use std::sync::Arc;

/// An event's position in the order of placing. Parents come before their children. Never shown to callers.
pub(super) type Slot = u32;

const FAN: usize = 8;
const LEAF_BITS: u64 = 64 * FAN as u64;

/// How many leaves a block of this depth stands for.
fn leaves(depth: u32) -> u32 {
    1 << (FAN.ilog2() * depth)
}

/// And how many slots.
fn span(depth: u32) -> u64 {
    LEAF_BITS * u64::from(leaves(depth))
}

/// The leaves before an edge. If there are none, they do not count as full.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Before(u32);

impl Before {
    fn new(leaves: u32, are_full: bool) -> Self {
        Self(leaves << 1 | u32::from(are_full && leaves > 0))
    }

    fn leaves(self) -> u32 {
        self.0 >> 1
    }

    fn are_full(self) -> bool {
        self.0 & 1 == 1
    }

    fn slots(self) -> u64 {
        u64::from(self.leaves()) * LEAF_BITS
    }

    /// Each of their words.
    fn word(self) -> u64 {
        if self.are_full() { !0 } else { 0 }
    }
}

/// Only `Empty` is wholly empty, and only `Full` wholly full.
#[derive(Debug, Clone, Default)]
enum Block {
    #[default]
    Empty,
    Full,
    /// Some leaves that are all alike, then this one, which is neither full nor empty, then nothing. That is the usual shape
    /// of a past, and of a few recent events.
    Edge(Before, Arc<[u64; FAN]>),
    Split(Arc<[Block; FAN]>),
}

impl Block {
    fn same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Empty, Self::Empty) | (Self::Full, Self::Full) => true,
            (Self::Edge(i, a), Self::Edge(j, b)) => i == j && Arc::ptr_eq(a, b),
            (Self::Split(a), Self::Split(b)) => Arc::ptr_eq(a, b),
            _ => false,
        }
    }

    fn filled(word: u64) -> Self {
        if word == 0 { Self::Empty } else { Self::Full }
    }

    fn from_words(words: [u64; FAN]) -> Self {
        let uniform = [0, !0].into_iter().find(|&word| words == [word; FAN]);
        uniform.map_or_else(|| Self::Edge(Before::new(0, false), Arc::new(words)), Self::filled)
    }

    fn from_parts(parts: [Self; FAN], depth: u32) -> Self {
        let full = parts.iter().take_while(|part| matches!(part, Self::Full)).count();
        let empty = parts.iter().rev().take_while(|part| matches!(part, Self::Empty)).count();
        let are_empty = |parts: &[Self]| parts.iter().all(|part| matches!(part, Self::Empty));
        let edge = |before: &Before, are_full, words: &Arc<[u64; FAN]>| {
            let leaves = (FAN - empty - 1) as u32 * leaves(depth - 1) + before.leaves();
            Self::Edge(Before::new(leaves, are_full), words.clone())
        };
        match &parts[full..FAN - empty] {
            [] if full == 0 => Self::Empty,
            [] if empty == 0 => Self::Full,
            [Self::Edge(before, words)] if before.are_full() || before.leaves() == 0 => {
                edge(before, true, words)
            }
            [earlier @ .., Self::Edge(before, words)]
                if full == 0 && !before.are_full() && are_empty(earlier) =>
            {
                edge(before, false, words)
            }
            _ => Self::Split(Arc::new(parts)),
        }
    }

    /// The bits of a block of depth 0.
    fn words(&self) -> [u64; FAN] {
        match self {
            Self::Edge(_, words) => **words,
            Self::Full => [!0; FAN],
            _ => [0; FAN],
        }
    }

    /// One of the parts of a block of a greater depth.
    fn part(&self, index: usize, depth: u32) -> Cow<'_, Self> {
        match self {
            Self::Empty | Self::Full => Cow::Borrowed(self),
            Self::Split(parts) => Cow::Borrowed(&parts[index]),
            Self::Edge(before, words) => {
                Cow::Owned(match before.leaves().checked_sub(index as u32 * leaves(depth - 1)) {
                    None => Self::Empty,
                    Some(left) if left < leaves(depth - 1) => {
                        Self::Edge(Before::new(left, before.are_full()), words.clone())
                    }
                    Some(_) => Self::filled(before.word()),
                })
            }
        }
    }

    /// Copies only what is shared, and takes the block apart only if its shape changes.
    fn toggle(&mut self, depth: u32, slot: u64) {
        let (leaf, word, bit) =
            ((slot / LEAF_BITS) as u32, slot as usize / 64 % FAN, 1 << (slot % 64));
        match self {
            Self::Empty => {
                let words = std::array::from_fn(|i| if i == word { bit } else { 0 });
                *self = Self::Edge(Before::new(leaf, false), Arc::new(words));
            }
            Self::Edge(before, words)
                if before.leaves() == leaf && ![0, !0].contains(&(words[word] ^ bit)) =>
            {
                Arc::make_mut(words)[word] ^= bit;
            }
            Self::Split(parts) => {
                let (parts, span) = (Arc::make_mut(parts), span(depth - 1));
                let part = &mut parts[(slot / span) as usize];
                part.toggle(depth - 1, slot % span);
                if are_nearly_alike(parts) {
                    *self = Self::from_parts(std::mem::take(parts), depth);
                }
            }
            _ => *self = self.toggled(depth, slot),
        }
    }

    fn toggled(&self, depth: u32, slot: u64) -> Self {
        if depth == 0 {
            let mut words = self.words();
            words[slot as usize / 64] ^= 1 << (slot % 64);
            return Self::from_words(words);
        }
        let (index, within) = ((slot / span(depth - 1)) as usize, slot % span(depth - 1));
        let mut parts: [Self; FAN] = std::array::from_fn(|i| self.part(i, depth).into_owned());
        parts[index].toggle(depth - 1, within);
        Self::from_parts(parts, depth)
    }

    /// Applies a bitwise `op` that maps two zeroes to zero. Reuses a block of either side wherever it can.
    fn combine(&self, other: &Self, depth: u32, op: impl Fn(u64, u64) -> u64 + Copy) -> Self {
        // What `op` makes of the zeroes and the ones of the side that varies.
        let shortcut = match (self, other) {
            _ if self.same(other) => Some((self, 0, op(!0, !0))),
            (Self::Empty, _) => Some((other, 0, op(0, !0))),
            (_, Self::Empty) => Some((self, 0, op(!0, 0))),
            (Self::Full, _) => Some((other, op(!0, 0), op(!0, !0))),
            (_, Self::Full) => Some((self, op(0, !0), op(!0, !0))),
            _ => None,
        };
        match shortcut {
            Some((_, zeroes, ones)) if zeroes == ones => return Self::filled(ones),
            Some((side, 0, _)) => return side.clone(),
            _ => {}
        }
        let mut sides = [self, other].into_iter();
        if let (Self::Edge(i, a), Self::Edge(j, b)) = (self, other)
            && i.leaves() == j.leaves()
        {
            let before = Before::new(i.leaves(), op(i.word(), j.word()) != 0);
            let words = std::array::from_fn(|at| op(a[at], b[at]));
            if words == [0; FAN] && !before.are_full() {
                return Self::Empty;
            } else if words != [0; FAN] && words != [!0; FAN] {
                let reused = [a, b].into_iter().find(|side| ***side == words);
                return Self::Edge(before, reused.cloned().unwrap_or_else(|| Arc::new(words)));
            }
        }
        if depth == 0 {
            let (a, b) = (self.words(), other.words());
            let words = std::array::from_fn(|i| op(a[i], b[i]));
            let reused = sides.find(|side| side.words() == words);
            return reused.cloned().unwrap_or_else(|| Self::from_words(words));
        }
        let parts: [Self; FAN] = std::array::from_fn(|i| {
            self.part(i, depth).combine(&other.part(i, depth), depth - 1, op)
        });
        let reused = sides.find(|side| matches!(side, Self::Split(own) if own.iter().zip(&parts).all(|(a, b)| a.same(b))));
        reused.cloned().unwrap_or_else(|| Self::from_parts(parts, depth))
    }

    fn last_below(&self, depth: u32, end: u64) -> Option<u64> {
        let last = end.min(span(depth)).checked_sub(1)?;
        match self {
            Self::Empty => None,
            Self::Full => Some(last),
            Self::Edge(before, words) => {
                let start = before.slots();
                let Some(last) = last.checked_sub(start) else {
                    return before.are_full().then_some(last);
                };
                let in_leaf = (0..=last.min(LEAF_BITS - 1) / 64).rev().find_map(|i| {
                    let mask = !0 >> (63 - (last - i * 64).min(63));
                    Some(start + i * 64 + u64::from((words[i as usize] & mask).checked_ilog2()?))
                });
                in_leaf.or(before.are_full().then(|| start - 1))
            }
            Self::Split(parts) => {
                let span = span(depth - 1);
                (0..=last / span).rev().find_map(|i| {
                    Some(i * span + parts[i as usize].last_below(depth - 1, end - i * span)?)
                })
            }
        }
    }
}

/// Whether at most one is neither full nor empty, so that together they may be an edge.
fn are_nearly_alike(parts: &[Block; FAN]) -> bool {
    parts.iter().filter(|part| !matches!(part, Block::Empty | Block::Full)).count() <= 1
}

#[derive(Debug, Clone, Default)]
pub(super) struct EventSet {
    root: Block,
    depth: u32,
}

impl EventSet {
    pub fn is_empty(&self) -> bool {
        matches!(self.root, Block::Empty)
    }

    pub fn contains(&self, slot: Slot) -> bool {
        let (mut slot, mut block, mut depth) = (u64::from(slot), &self.root, self.depth);
        if slot >= span(depth) {
            return false;
        }
        loop {
            match block {
                Block::Empty => return false,
                Block::Full => return true,
                Block::Edge(before, words) => {
                    let Some(bit) = slot.checked_sub(before.slots()) else {
                        return before.are_full();
                    };
                    return words
                        .get(bit as usize / 64)
                        .is_some_and(|word| word >> (bit % 64) & 1 == 1);
                }
                Block::Split(parts) => {
                    depth -= 1;
                    (block, slot) = (&parts[(slot / span(depth)) as usize], slot % span(depth));
                }
            }
        }
    }

    pub fn set(&mut self, slot: Slot, present: bool) {
        if self.contains(slot) != present {
            while u64::from(slot) >= span(self.depth) {
                *self = Self { root: self.root_at(self.depth + 1), depth: self.depth + 1 };
            }
            self.root.toggle(self.depth, slot.into());
        }
    }

    pub fn insert(&mut self, slot: Slot) {
        self.set(slot, true);
    }

    fn root_at(&self, depth: u32) -> Block {
        (self.depth..depth).fold(self.root.clone(), |mut root, _| match root {
            Block::Empty | Block::Edge(..) => root,
            _ => Block::Split(Arc::new(std::array::from_fn(|_| std::mem::take(&mut root)))),
        })
    }

    fn combine(&self, other: &Self, op: impl Fn(u64, u64) -> u64 + Copy) -> Self {
        let depth = self.depth.max(other.depth);
        Self { root: self.root_at(depth).combine(&other.root_at(depth), depth, op), depth }
    }

    pub fn or(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a | b)
    }

    pub fn and(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a & b)
    }

    pub fn minus(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a & !b)
    }

    pub fn xor(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a ^ b)
    }

    /// Whether the two have an event in common.
    pub fn meets(&self, other: &Self) -> bool {
        !self.and(other).is_empty()
    }

    /// The last placed first, so children before their parents.
    pub fn iter(&self) -> impl Iterator<Item = Slot> + use<> {
        let Self { root, depth } = self.clone();
        let first = root.last_below(depth, u64::MAX);
        let next = move |&end: &u64| {
            #[cfg(test)]
            super::age_tests::STEPS.with(|steps| steps.update(|steps| steps + 1));
            root.last_below(depth, end)
        };
        std::iter::successors(first, next).map(|slot| slot as Slot)
    }
}

impl FromIterator<Slot> for EventSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let mut set = Self::default();
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}

impl PartialEq for EventSet {
    fn eq(&self, other: &Self) -> bool {
        self.xor(other).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::codec::Codec;

    /// Runs of slots switched on or off, long enough to fill whole blocks.
    fn sets() -> impl Strategy<Value = (EventSet, BTreeSet<Slot>)> {
        let start = prop_oneof![
            Just(0),
            0..5_000u32,
            4_500..4_700u32,
            0..40_000u32,
            Just(Slot::MAX - 5_000)
        ];
        prop::collection::vec((start, prop_oneof![1..4u32, 1..5_000u32], any::<bool>()), 0..6)
            .prop_map(|runs| {
                let (mut set, mut model) = (EventSet::default(), BTreeSet::new());
                for (start, length, present) in runs {
                    for slot in start..start + length {
                        set.set(slot, present);
                        let _ = if present { model.insert(slot) } else { model.remove(&slot) };
                    }
                }
                (set, model)
            })
    }

    proptest! {
        #[test]
        fn behaves_as_a_set((a, x) in sets(), (b, y) in sets()) {
            let results =
                [(a.or(&b), &x | &y), (a.and(&b), &x & &y), (a.minus(&b), &x - &y), (a.xor(&b), &x ^ &y)];
            for (set, model) in results {
                prop_assert!(set.iter().eq(model.iter().rev().copied()));
                prop_assert_eq!(set.is_empty(), model.is_empty());
                prop_assert!(x.union(&y).all(|slot| set.contains(*slot) == model.contains(slot)));
            }
            prop_assert_eq!(a == b, x == y);
        }

        #[test]
        fn is_stored_alike_however_it_came_about((a, x) in sets(), (b, _) in sets()) {
            let read = EventSet::from_bytes(&a.to_bytes()).unwrap();
            prop_assert!(read == a && read.iter().eq(x.iter().rev().copied()));
            prop_assert_eq!(read.xor(&b).xor(&b).to_bytes(), a.to_bytes());
            prop_assert_eq!(read.or(&b).to_bytes(), b.or(&a).to_bytes());
        }
    }
}
