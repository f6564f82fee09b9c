//! Reads a block of postings, from either end.

use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use super::Places;
use super::packing::unpack;
use super::posting::{ListKey, Posting};
use crate::error::Error;

/// Newest first.
pub type Postings = Arc<Vec<Posting>>;

pub fn read_block(list: ListKey, stored: fjall::Guard) -> Result<Postings, Error> {
    let mut postings = vec![];
    unpack(list, &stored.value()?, &mut postings)?;
    Ok(postings.into())
}

/// It gives an error if it could not be read.
pub struct Block {
    postings: Postings,
    rest: Range<usize>,
    failure: Option<Error>,
}

impl Block {
    /// Leaves out the postings at other places.
    pub fn new(list: ListKey, read: Result<Postings, Error>, (start, end): Places) -> Self {
        let (postings, failure) = match read {
            Ok(postings) => (postings, None),
            Err(error) => (Postings::default(), Some(error)),
        };
        let has_begun = |each: &Posting| (start, Bound::Unbounded).contains(&list.place_of(each));
        let first = postings.partition_point(|each| !has_begun(each));
        let count = postings[first..].partition_point(|each| list.place_of(each) <= end);
        Self { postings, rest: first..first + count, failure }
    }

    /// Whether some of its last postings were left out.
    pub fn is_cut_at_end(&self) -> bool {
        self.rest.end < self.postings.len()
    }

    fn give(&mut self, index: Option<usize>) -> Option<Result<Posting, Error>> {
        index.map(|index| Ok(self.postings[index])).or_else(|| self.failure.take().map(Err))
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
