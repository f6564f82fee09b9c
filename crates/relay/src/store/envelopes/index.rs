//! The posting lists of the stored envelopes (journal/envelopes-in-a-log.md).
//!
//! An entry of the engine costs microseconds to write or to read, so a list is stored in **blocks** of many postings. The blocks
//! of a list do not overlap, and each is keyed by its last place. New postings gather in a **buffer** in memory. Each commit
//! also writes out the lists that have been there longest. The buffer can be rebuilt from the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use fjall::{Keyspace, OwnedWriteBatch, Slice};
use parking_lot::RwLock;

use super::posting::{ListKey, Posting};
use crate::error::Error;
use crate::feeds::{Arrival, Compact, Direction, SortKey};
use crate::store::merge::{directed, merge};
use crate::term::Term;

/// About one block of the engine.
const BLOCK_POSTINGS: usize = 32;

/// A posting weighs one, and one more for every so many bytes of its envelope, since a start reads those.
const BYTES_PER_WEIGHT: usize = 2 << 10;

/// A list is written out when this much has been added since it entered the buffer: 26,000 messages, in at most 30 MB. A start
/// after a crash reads that much of the log.
pub const BUFFER_WEIGHT: usize = 131_072;

/// From the first place, which is the newest, up to and including the last.
pub type Places = (Bound<SortKey>, SortKey);

/// Oldest first. It is copied if a reader has it while it changes.
type Buffered = Arc<Vec<Arc<Posting>>>;

pub struct Index {
    pub(in crate::store) blocks: Keyspace,
    buffer: RwLock<Buffer>,
}

#[derive(Default)]
struct Buffer {
    lists: BTreeMap<ListKey, Buffered>,
    /// The lists in the order in which they entered. One that a removal has had written out early is still here.
    entered: VecDeque<Entered>,
    /// The weight of all that has ever been added.
    added: usize,
    /// One more than the greatest offset that has been added.
    end: u64,
}

struct Entered {
    list: ListKey,
    /// Of its first posting.
    offset: u64,
    /// The buffer's `added` before that.
    added: usize,
}

/// What a commit does to the buffer, once it has succeeded.
#[must_use]
pub struct Written {
    lists: Vec<ListKey>,
    /// How many of `entered` they include.
    oldest: usize,
    /// The blocks will have every envelope below this offset.
    pub complete_below: Option<u64>,
}

impl Index {
    pub fn new(blocks: Keyspace) -> Self {
        Self { blocks, buffer: RwLock::default() }
    }

    /// Of all that has been added since the oldest list entered the buffer.
    pub fn weight(&self) -> usize {
        let buffer = self.buffer.read();
        buffer.entered.front().map_or(0, |oldest| buffer.added - oldest.added)
    }

    /// Envelopes must come in the order of their offsets. One that the blocks have already does no harm.
    pub fn add(&self, envelope: &Compact, arrival: Arrival) {
        let posting = Arc::new(Posting::new(envelope, arrival));
        let lists = Vec::from_iter(ListKey::all_of(envelope));
        let weight = lists.len() * (1 + envelope.summary.content_bytes / BYTES_PER_WEIGHT);
        let buffer = &mut *self.buffer.write();
        for list in lists {
            let postings = Arc::make_mut(buffer.lists.entry(list).or_default());
            if postings.is_empty() {
                let (offset, added) = (arrival.offset, buffer.added);
                buffer.entered.push_back(Entered { list, offset, added });
            }
            let place = list.place_of(&posting);
            let is_older = |other: &Arc<Posting>| list.place_of(other) > place;
            let older = match postings.last().is_none_or(is_older) {
                true => postings.len(),
                false => postings.partition_point(is_older),
            };
            postings.insert(older, posting.clone());
        }
        (buffer.added, buffer.end) = (buffer.added + weight, arrival.offset + 1);
    }

    /// Has `batch` take `removed` out of their lists, and write out lists until the buffer weighs at most `keep`.
    pub fn write(
        &self,
        batch: &mut OwnedWriteBatch,
        removed: &[(Compact, Arrival)],
        keep: usize,
    ) -> Result<Written, Error> {
        let mut chosen = BTreeMap::<ListKey, BTreeSet<SortKey>>::new();
        for (envelope, arrival) in removed {
            let posting = Posting::new(envelope, *arrival);
            for list in ListKey::all_of(envelope) {
                chosen.entry(list).or_default().insert(list.place_of(&posting));
            }
        }
        // Only the one thread that commits changes the buffer.
        let buffer = self.buffer.read();
        let oldest = buffer.entered.partition_point(|each| buffer.added - each.added > keep);
        for Entered { list, .. } in buffer.entered.range(..oldest) {
            chosen.entry(*list).or_default();
        }
        let complete_below = buffer.entered.get(oldest).map_or(buffer.end, |next| next.offset);
        let complete_below = (oldest > 0).then_some(complete_below);
        for (&list, removed) in &chosen {
            let added = buffer.lists.get(&list).into_iter().flat_map(|list| list.iter().rev());
            let added = added.map(|posting| (list.place_of(posting), Some(**posting)));
            let changes = added.chain(removed.iter().map(|&place| (place, None)));
            self.write_list(batch, list, changes.collect())?;
        }
        Ok(Written { lists: chosen.into_keys().collect(), oldest, complete_below })
    }

    /// `None` removes what is at a place.
    fn write_list(
        &self,
        batch: &mut OwnedWriteBatch,
        list: ListKey,
        changes: BTreeMap<SortKey, Option<Posting>>,
    ) -> Result<(), Error> {
        let mut changes = changes.into_iter().peekable();
        while let Some(&(first, _)) = changes.peek() {
            let stored = match self.blocks.range(list.at(first)..list.end()).next() {
                Some(guard) => Block::new(list, guard.value()?).collect::<Result<_, _>>()?,
                None => vec![],
            };
            let [start, last] =
                [stored.first(), stored.last()].map(|end| end.map(|each| list.place_of(each)));
            let is_within = |(place, _): &(SortKey, _)| last.is_none_or(|last| *place <= last);
            let mut here = Vec::from_iter(std::iter::from_fn(|| changes.next_if(is_within)));
            // Nearly always all of them are newer than the block, which then stays as it is.
            if let Some((start, last)) = start.zip(last)
                && here.last().is_some_and(|(place, _)| *place >= start)
            {
                let stored = stored.into_iter().map(|each| (list.place_of(&each), Some(each)));
                let merged = BTreeMap::from_iter(stored.chain(here));
                if merged[&last].is_none() {
                    batch.remove(&self.blocks, list.at(last));
                }
                here = merged.into_iter().collect();
            }
            let postings = Vec::from_iter(here.into_iter().filter_map(|(_, posting)| posting));
            for block in postings.chunks(BLOCK_POSTINGS) {
                let mut bytes = Vec::with_capacity(block.len() * list.posting_bytes());
                block.iter().for_each(|posting| posting.encode(list, &mut bytes));
                batch.insert(&self.blocks, list.at(list.place_of(&block[block.len() - 1])), bytes);
            }
        }
        Ok(())
    }

    pub fn committed(&self, written: Written) {
        let mut buffer = self.buffer.write();
        let gone =
            Vec::from_iter(written.lists.iter().filter_map(|list| buffer.lists.remove(list)));
        buffer.entered.drain(..written.oldest);
        // Readers need not wait while the postings are freed.
        drop((buffer, gone));
    }

    pub fn read(
        &self,
        list: ListKey,
        (start, end): Places,
        direction: Direction,
    ) -> impl Iterator<Item = Result<Posting, Error>> + use<> {
        // The buffer comes first, because postings move from there to the blocks.
        let buffered = self.buffer.read().lists.get(&list).cloned().unwrap_or_default();
        let has_begun = move |place: SortKey| (start, Bound::Unbounded).contains(&place);
        let from = buffered.partition_point(|posting| list.place_of(posting) > end);
        let to = buffered.partition_point(|posting| has_begun(list.place_of(posting)));
        let buffered = (from..to).rev().map(move |index| Ok(*buffered[index]));

        let is_forward = direction == Direction::NewestFirst;
        let (last_block, failure) = match is_forward {
            true => (None, None),
            false => match self.blocks.range(list.at(end)..list.end()).next().map(|it| it.key()) {
                Some(Err(error)) => (None, Some(Err(error.into()))),
                key => (key.and_then(Result::ok).map(|key| key.to_vec()), None),
            },
        };
        let last_block = last_block.unwrap_or_else(|| list.end());
        let is_empty = !has_begun(end);
        let keys = (start.map(|place| list.at(place)), Bound::Included(last_block));
        let blocks = (!is_empty).then(|| self.blocks.range(keys)).into_iter().flatten();
        let stored = blocks.flat_map(move |guard| match guard.value() {
            Ok(bytes) => Block::new(list, bytes),
            Err(error) => {
                Block { failure: Some(error.into()), ..Block::new(list, Slice::from([])) }
            }
        });
        // The first and the last block may reach beyond the range.
        let is_past = move |each: &Result<Posting, Error>, forward: bool| {
            let place = each.as_ref().map(|posting| list.place_of(posting));
            place.is_ok_and(|place| if forward { place > end } else { !has_begun(place) })
        };
        let stored = (directed(stored, direction))
            .skip_while(move |each| is_past(each, !is_forward))
            .take_while(move |each| !is_past(each, is_forward));
        let merged = merge(directed(buffered, direction), stored, direction, move |posting| {
            list.place_of(posting)
        });
        failure.into_iter().chain(merged)
    }

    /// Reports the newest date at some addresses, starting at `from`. Returns where to go on, if anywhere.
    pub fn survey(
        &self,
        from: Term,
        mut report: impl FnMut(Term, u64),
    ) -> Result<Option<Term>, Error> {
        /// After so many it is time for other work, or to skip the rest of a busy address.
        const BLOCKS: usize = 256;

        let mut last = None;
        let first = ListKey::by_date(from).at(SortKey::offset(u64::MAX));
        for guard in self.blocks.range(first..).take(BLOCKS) {
            let (key, bytes) = guard.into_inner()?;
            let list = ListKey::from_bytes(*key.first_chunk().ok_or(Error::Damaged)?);
            let Some(address) = list.address() else { break };
            if last.replace(address) != Some(address) {
                report(address, Posting::decode(&bytes).ok_or(Error::Damaged)?.summary.created_at);
            }
        }
        Ok(last.map(Term::next))
    }

    /// The same for all that is in the buffer.
    pub fn survey_buffer(&self, mut report: impl FnMut(Term, u64)) {
        for (list, postings) in &self.buffer.read().lists {
            if let Some((address, newest)) = list.address().zip(postings.last()) {
                report(address, newest.summary.created_at);
            }
        }
    }
}

/// The postings of one block, or why it could not be read.
struct Block {
    bytes: Slice,
    stride: usize,
    rest: std::ops::Range<usize>,
    failure: Option<Error>,
}

impl Block {
    fn new(list: ListKey, bytes: Slice) -> Self {
        let stride = list.posting_bytes();
        Self { rest: 0..bytes.len().div_ceil(stride), bytes, stride, failure: None }
    }

    fn posting(&mut self, index: Option<usize>) -> Option<Result<Posting, Error>> {
        let Some(index) = index else { return self.failure.take().map(Err) };
        Some(Posting::decode(&self.bytes[index * self.stride..]).ok_or(Error::Damaged))
    }
}

impl Iterator for Block {
    type Item = Result<Posting, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let index = self.rest.next();
        self.posting(index)
    }
}

impl DoubleEndedIterator for Block {
    fn next_back(&mut self) -> Option<Self::Item> {
        let index = self.rest.next_back();
        self.posting(index)
    }
}
