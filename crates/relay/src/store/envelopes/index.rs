//! The posting lists of the stored envelopes (journal/envelopes-in-a-log.md).
//!
//! An entry of the engine costs microseconds to write or to read, so a list is stored in **blocks** of many postings. The blocks
//! of a list do not overlap, and each is keyed by its last place. New postings gather in a **buffer** in memory. Each commit
//! also writes out the lists that have been there longest. The buffer can be rebuilt from the log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use fjall::Keyspace;
use foldhash::HashMap;
use parking_lot::RwLock;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::block::{Block, Postings, read_block};
use super::packing::{pack, unpack};
use super::posting::{ListKey, Posting};
use crate::error::Error;
use crate::feeds::{Arrival, Compact, Direction, SortKey};
use crate::store::merge::{directed, merge};
use crate::store::stamp::Batch;
use crate::term::Term;

/// About one block of the engine.
const BLOCK_POSTINGS: usize = 48;

/// A posting weighs one, and one more for every so many bytes of its envelope, since a start reads those.
const BYTES_PER_WEIGHT: usize = 2 << 10;

/// A list is written out when this much has been added since it entered the buffer: 26,000 messages, in at most 30 MB. A start
/// after a crash reads that much of the log.
pub const BUFFER_WEIGHT: usize = 131_072;

/// Starting on a list in the engine takes as long as reading hundreds of postings, and most lists have fewer. So a list that
/// has at most this many in its blocks is kept in memory once it has been read.
const SHORT_LIST_POSTINGS: usize = 256;
const SHORT_LISTS_BYTES: u64 = 32 << 20;
const USUAL_SHORT_LIST_BYTES: u64 = 1 << 10;

/// From the first place, which is the newest, up to and including the last.
pub type Places = (Bound<SortKey>, SortKey);

/// Oldest first. It is copied if a reader has it while it changes.
type Buffered = Arc<Vec<(SortKey, Arc<Posting>)>>;

pub struct Index {
    pub(in crate::store) blocks: Keyspace,
    buffer: RwLock<Buffer>,
    /// All the blocks of a list as one, or `None` if it is not short.
    short_lists: Cache<ListKey, Option<Postings>, ByMemory>,
}

#[derive(Clone, Copy)]
struct ByMemory;

impl Weighter<ListKey, Option<Postings>> for ByMemory {
    fn weight(&self, _: &ListKey, postings: &Option<Postings>) -> u64 {
        128 + postings.as_ref().map_or(0, |postings| size_of_val(&postings[..]) as u64)
    }
}

#[derive(Default)]
struct Buffer {
    lists: HashMap<ListKey, Buffered>,
    /// The lists in the order in which they entered. One that a removal has had written out early is still here.
    entered: VecDeque<Entered>,
    /// The weight of all that has ever been added.
    added: usize,
    /// One more than the greatest offset that has been added.
    end: u64,
    /// How many commits have changed blocks.
    writes: u64,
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
        let count = (SHORT_LISTS_BYTES / USUAL_SHORT_LIST_BYTES) as usize;
        let short_lists = Cache::with_weighter(count, SHORT_LISTS_BYTES, ByMemory);
        Self { blocks, buffer: RwLock::default(), short_lists }
    }

    /// Of all that has been added since the oldest list entered the buffer.
    pub fn weight(&self) -> usize {
        let buffer = self.buffer.read();
        buffer.entered.front().map_or(0, |oldest| buffer.added - oldest.added)
    }

    /// Envelopes must come in the order of their offsets. One that the blocks have already does no harm.
    pub fn add(&self, envelopes: &[(&Compact, Arrival)]) {
        let Some((_, last)) = envelopes.last() else { return };
        // Only the one thread that commits changes the buffer.
        let (mut added, mut new) = (self.buffer.read().added, vec![]);
        for &(envelope, arrival) in envelopes {
            let (posting, before) = (Arc::new(Posting::new(envelope, arrival)), new.len());
            let entered = |list| Entered { list, offset: arrival.offset, added };
            new.extend(ListKey::all_of(envelope).map(|list| (entered(list), posting.clone())));
            added += (new.len() - before) * (1 + envelope.summary.content_bytes / BYTES_PER_WEIGHT);
        }

        let buffer = &mut *self.buffer.write();
        // Within a second, dates are in the order of ids. Putting each in its place would move half a second's worth every time.
        let mut sorted_up_to = HashMap::default();
        for (entered @ Entered { list, .. }, posting) in new {
            let postings = Arc::make_mut(buffer.lists.entry(list).or_default());
            let place = list.place_of(&posting);
            match postings.last() {
                None => buffer.entered.push_back(entered),
                Some((older, _)) if *older > place => {}
                Some(_) => _ = sorted_up_to.entry(list).or_insert(postings.len()),
            }
            postings.push((place, posting));
        }
        for (list, length) in sorted_up_to {
            buffer.lists.entry(list).and_modify(|postings| {
                let postings = Arc::make_mut(postings);
                let (sorted, rest) = postings.split_at_mut(length);
                rest.sort_unstable_by_key(|(place, _)| Reverse(*place));
                let in_place = sorted.partition_point(|(place, _)| *place > rest[0].0);
                // The stable sort merges the two runs.
                postings[in_place..].sort_by_key(|(place, _)| Reverse(*place));
            });
        }
        (buffer.added, buffer.end) = (added, last.offset + 1);
    }

    /// Has `batch` take `removed` out of their lists, and write out lists until the buffer weighs at most `keep`.
    pub fn write(
        &self,
        batch: &mut Batch,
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
            let added = added.map(|(place, posting)| (*place, Some(&**posting)));
            let changes = added.chain(removed.iter().map(|&place| (place, None)));
            self.write_list(batch, list, changes.collect())?;
        }
        Ok(Written { lists: chosen.into_keys().collect(), oldest, complete_below })
    }

    /// `None` removes what is at a place.
    fn write_list(
        &self,
        batch: &mut Batch,
        list: ListKey,
        changes: BTreeMap<SortKey, Option<&Posting>>,
    ) -> Result<(), Error> {
        let mut changes = changes.into_iter().peekable();
        while let Some(&(first, _)) = changes.peek() {
            let stored = match self.blocks.range(list.at(first)..list.end()).next() {
                Some(guard) => read_block(list, guard)?,
                None => Postings::default(),
            };
            let [start, last] =
                [stored.first(), stored.last()].map(|end| end.map(|each| list.place_of(each)));
            let is_within = |(place, _): &(SortKey, _)| last.is_none_or(|last| *place <= last);
            let mut here = Vec::from_iter(std::iter::from_fn(|| changes.next_if(is_within)));
            // Nearly always all of them are newer than the block, which then stays as it is.
            if let Some((start, last)) = start.zip(last)
                && here.last().is_some_and(|(place, _)| *place >= start)
            {
                let stored = stored.iter().map(|each| (list.place_of(each), Some(each)));
                let merged = BTreeMap::from_iter(stored.chain(here));
                if merged[&last].is_none() {
                    batch.remove(&self.blocks, list.at(last));
                }
                here = merged.into_iter().collect();
            }
            let postings = Vec::from_iter(here.into_iter().filter_map(|(_, posting)| posting));
            for block in postings.chunks(BLOCK_POSTINGS) {
                let key = list.at(list.place_of(block[block.len() - 1]));
                batch.insert(&self.blocks, key, pack(list, block));
            }
        }
        Ok(())
    }

    pub fn committed(&self, written: Written) {
        let mut buffer = self.buffer.write();
        let gone =
            Vec::from_iter(written.lists.iter().filter_map(|list| buffer.lists.remove(list)));
        buffer.entered.drain(..written.oldest);
        written.lists.iter().for_each(|list| _ = self.short_lists.remove(list));
        buffer.writes += u64::from(!written.lists.is_empty());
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
        let from = buffered.partition_point(|(place, _)| *place > end);
        let to = buffered.partition_point(|(place, _)| has_begun(*place));
        let buffered = (from..to).rev().map(move |index| Ok(*buffered[index].1));

        let blocks = self.blocks_for(list, (start, end), direction);
        let blocks = blocks.unwrap_or_else(|error| Box::new([Err(error)].into_iter()));
        // The first and the last block may reach beyond the range.
        let blocks = blocks.map(move |read| Block::new(list, read, (start, end)));
        let is_forward = direction == Direction::NewestFirst;
        let mut is_over = false;
        let stored = directed(blocks, direction)
            .map_while(move |block| {
                let was_over = std::mem::replace(&mut is_over, is_forward && block.is_cut_at_end());
                (!was_over).then(|| directed(block, direction))
            })
            .flatten();
        merge(directed(buffered, direction), stored, direction, move |each| list.place_of(each))
    }

    /// Blocks that between them have all of `list` within the places. When they are read newest first, more may follow.
    fn blocks_for(
        &self,
        list: ListKey,
        (start, end): Places,
        direction: Direction,
    ) -> Result<Box<dyn DoubleEndedIterator<Item = Result<Postings, Error>>>, Error> {
        if !(start, Bound::Unbounded).contains(&end) {
            return Ok(Box::new(std::iter::empty()));
        } else if let Some(all) = self.short_list(list)? {
            return Ok(Box::new([Ok(all)].into_iter()));
        }
        let last = match direction {
            Direction::NewestFirst => None,
            Direction::OldestFirst => self.blocks.range(list.at(end)..list.end()).next(),
        };
        let last = last.map_or(Ok(list.end()), |guard| guard.key().map(|key| key.to_vec()))?;
        let keys = (start.map(|place| list.at(place)), Bound::Included(last));
        Ok(Box::new(self.blocks.range(keys).map(move |guard| read_block(list, guard))))
    }

    fn short_list(&self, list: ListKey) -> Result<Option<Postings>, Error> {
        if let Some(known) = self.short_lists.get(&list) {
            return Ok(known);
        }
        let writes = self.buffer.read().writes;
        let (mut blocks, mut all) = (self.blocks.range(list.start()..list.end()), vec![]);
        while all.len() <= SHORT_LIST_POSTINGS
            && let Some(guard) = blocks.next()
        {
            unpack(list, &guard.value()?, &mut all)?;
        }
        let all = (all.len() <= SHORT_LIST_POSTINGS).then(|| Postings::new(all[..].into()));
        // While the buffer is held, no commit can make this stale without then removing it.
        let buffer = self.buffer.read();
        if buffer.writes == writes {
            self.short_lists.insert(list, all.clone());
        }
        Ok(all)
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
        let first = ListKey::by_date(from).start();
        for guard in self.blocks.range(first..).take(BLOCKS) {
            let (key, bytes) = guard.into_inner()?;
            let list = ListKey::from_bytes(*key.first_chunk().ok_or(Error::Damaged)?);
            let Some(address) = list.address() else { break };
            if last.replace(address) != Some(address) {
                let mut postings = vec![];
                unpack(list, &bytes, &mut postings)?;
                report(address, postings.first().ok_or(Error::Damaged)?.summary.created_at);
            }
        }
        Ok(last.map(Term::next))
    }

    /// The same for all that is in the buffer.
    pub fn survey_buffer(&self, mut report: impl FnMut(Term, u64)) {
        for (list, postings) in &self.buffer.read().lists {
            if let Some((address, (_, newest))) = list.address().zip(postings.last()) {
                report(address, newest.summary.created_at);
            }
        }
    }
}
