//! A list that only grows, and is cheap to clone.

use std::sync::Arc;

use super::{Disk, Input, Lazy, Output, Stored, decode, edit};
use crate::codec::DecodeError;

/// A leaf has 8 items. They are large, and most are read alone.
const LEAF_BITS: u32 = 3;
/// A branch has 64 children.
const BRANCH_BITS: u32 = 6;

#[derive(Debug, Clone)]
pub(crate) struct List<T> {
    len: usize,
    /// The levels of branches.
    height: u32,
    root: Arc<Lazy<Node<T>>>,
}

/// Only a leaf has items, and only a branch children.
#[derive(Debug, Clone)]
struct Node<T> {
    items: Vec<T>,
    children: Vec<Arc<Lazy<Self>>>,
}

fn page_above<T>(children: Vec<Arc<Lazy<Node<T>>>>) -> Arc<Lazy<Node<T>>> {
    Arc::new(Node { items: Vec::new(), children }.into())
}

/// Which child of a branch on this level leads to `index`. The lowest is level 0.
fn child(index: usize, level: u32) -> usize {
    (index >> (LEAF_BITS + level * BRANCH_BITS)) % (1 << BRANCH_BITS)
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Self { len: 0, height: 0, root: page_above(Vec::new()) }
    }
}

impl<T: Stored + Clone> List<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn first(&self) -> Option<&T> {
        (self.len > 0).then(|| &self[0])
    }

    pub fn push(&mut self, item: T) {
        if self.len >> (LEAF_BITS + self.height * BRANCH_BITS) > 0 {
            self.root = page_above(vec![self.root.clone()]);
            self.height += 1;
        }
        let mut node = edit(&mut self.root);
        for level in (0..self.height).rev() {
            let at = child(self.len, level);
            if at == node.children.len() {
                node.children.push(page_above(Vec::new()));
            }
            node = edit(&mut node.children[at]);
        }
        node.items.push(item);
        self.len += 1;
    }
}

impl<T: Stored> List<T> {
    /// The items of a page that is taken for a leaf of such a list.
    pub fn items_in(page: &[u8], disk: &Disk) -> Vec<T> {
        decode::<Node<T>>(page, disk).map_or(Vec::new(), |leaf| leaf.items)
    }
}

impl<T: Stored> std::ops::Index<usize> for List<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        assert!(index < self.len);
        let mut node = self.root.get();
        for level in (0..self.height).rev() {
            node = node.children[child(index, level)].get();
        }
        &node.items[index % (1 << LEAF_BITS)]
    }
}

impl<T: Stored> Stored for Node<T> {
    fn store(&self, out: &mut Output<'_>) {
        self.items.store(out);
        self.children.store(out);
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        Ok(Self { items: input.load()?, children: input.load()? })
    }
}

impl<T: Stored> Stored for List<T> {
    fn store(&self, out: &mut Output<'_>) {
        (self.len, self.height, self.root.clone()).store(out);
    }

    fn load(input: &mut Input<'_>) -> Result<Self, DecodeError> {
        input.load().map(|(len, height, root)| Self { len, height, root })
    }
}
