//! Reads a block of postings, from either end.

use std::ops::{Bound, Range, RangeBounds};

use fjall::Slice;

use super::Places;
use super::posting::{ListKey, Posting};
use crate::error::Error;
use crate::feeds::SortKey;

/// It gives an error if it could not be read.
pub struct Block {
    list: ListKey,
    bytes: Slice,
    rest: Range<usize>,
    failure: Option<Error>,
}

impl Block {
    pub fn new(list: ListKey, read: fjall::Result<Slice>) -> Self {
        let (bytes, failure) = match read {
            Ok(bytes) if bytes.len().is_multiple_of(list.posting_bytes()) => (bytes, None),
            Ok(_) => (Slice::from([]), Some(Error::Damaged)),
            Err(error) => (Slice::from([]), Some(error.into())),
        };
        Self { list, rest: 0..bytes.len() / list.posting_bytes(), bytes, failure }
    }

    /// Leaves out the postings at other places.
    pub fn within(mut self, (start, end): Places) -> Self {
        self.rest.start = self.count_while(|place| !(start, Bound::Unbounded).contains(&place));
        self.rest.end = self.count_while(|place| place <= end);
        self
    }

    /// Whether some of its last postings were left out.
    pub fn is_cut_at_end(&self) -> bool {
        self.rest.end * self.list.posting_bytes() < self.bytes.len()
    }

    fn count_while(&self, holds: impl Fn(SortKey) -> bool) -> usize {
        let holds = |index| self.at(index).is_some_and(|each| holds(self.list.place_of(&each)));
        let Range { mut start, mut end } = self.rest;
        // Most blocks of a long walk lie wholly within it.
        if start < end && !holds(start) {
            return start;
        } else if start < end && holds(end - 1) {
            return end;
        }
        while start < end {
            let middle = start.midpoint(end);
            (start, end) = if holds(middle) { (middle + 1, end) } else { (start, middle) };
        }
        start
    }

    fn at(&self, index: usize) -> Option<Posting> {
        Posting::decode(&self.bytes[index * self.list.posting_bytes()..])
    }

    fn give(&mut self, index: Option<usize>) -> Option<Result<Posting, Error>> {
        let Some(index) = index else { return self.failure.take().map(Err) };
        Some(self.at(index).ok_or(Error::Damaged))
    }
}

impl Iterator for Block {
    type Item = Result<Posting, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let index = self.rest.next();
        self.give(index)
    }
}

impl DoubleEndedIterator for Block {
    fn next_back(&mut self) -> Option<Self::Item> {
        let index = self.rest.next_back();
        self.give(index)
    }
}
