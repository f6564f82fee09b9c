//! The relay's starts, and the offsets that each gave out.

use fjall::OwnedWriteBatch;
use folkmoot_feeds::{Incarnation, Position as FeedPosition};

use super::envelopes::BUFFER_WEIGHT;
use super::{Tables, decoded, encoded};
use crate::error::Error;
use crate::event::Position;
use crate::feeds::{Arrival, Compact};

/// Keys of the `marks` table.
const INCARNATIONS: &[u8] = b"i";
const NEXT_OFFSET: &[u8] = b"o";
const CREATED_AT: &[u8] = b"b";
/// The positions of the envelopes in the last commit that had any, in order. A clean stop removes it.
const IN_DOUBT: &[u8] = b"p";

/// A reader whose position is older than this many starts lists everything again.
const KEPT_INCARNATIONS: usize = 1_024;

/// Each start of the relay with the offset at which it began, oldest first. The last is the present one.
#[derive(Debug)]
pub struct Incarnations(Vec<FeedPosition>);

impl Incarnations {
    /// For a process of a cluster, whose offsets outlast its own starts.
    pub fn only(start: FeedPosition) -> Self {
        Self(vec![start])
    }

    pub fn present(&self) -> FeedPosition {
        *self.0.last().expect("a relay begins an incarnation before it serves")
    }

    /// The offset below which a reader at `position` has been offered everything that the relay holds.
    pub fn resolve(&self, position: FeedPosition, head: u64) -> u64 {
        let known = self.0.iter().rposition(|each| each.incarnation == position.incarnation);
        let end = |index: usize| self.0.get(index + 1).map_or(head, |next| next.offset);
        known.map_or(0, |index| position.offset.min(end(index)))
    }
}

impl Tables {
    /// The Unix second at which the relay began to serve from nothing, which is `now` for a store that has had no incarnation.
    /// One that was made by an import or a mirror has no date, since its operator offers it as a backup of an older one.
    pub fn created_at(&self, now: u64) -> Result<Option<u64>, Error> {
        if self.marks.get(INCARNATIONS)?.is_none() {
            // It is synced with the first incarnation.
            self.marks.insert(CREATED_AT, encoded(&now))?;
        }
        self.marks.get(CREATED_AT)?.map(|bytes| decoded(&bytes)).transpose()
    }

    /// To be called before any offset is given out: the last run may have given out some that never reached the disk.
    pub fn begin_incarnation(&self) -> Result<Incarnations, Error> {
        let stored = self.marks.get(INCARNATIONS)?;
        let mut all: Vec<FeedPosition> = stored.map_or(Ok(vec![]), |bytes| decoded(&bytes))?;
        let (mut batch, end) = (self.database.batch(), self.next_offset()?);
        // The last commit before a power cut may be one whose sync failed. Readers have then passed its offsets and been told
        // that nothing was there. So its envelopes get new ones.
        let in_doubt = self.in_doubt()?;
        let renumbered = (in_doubt.iter().zip(end..))
            .map(|((envelope, old), offset)| (envelope, Arrival { offset, ..*old }));
        let (renumbered, start) = (Vec::from_iter(renumbered), end + in_doubt.len() as u64);
        // An incarnation that nobody sees ends the old one before the new numbers.
        for offset in (end < start).then_some(end).into_iter().chain([start]) {
            let mut name = [0; _];
            getrandom::fill(&mut name).map_err(|error| std::io::Error::other(error.to_string()))?;
            let random = Incarnation(name);
            let incarnation = all.last().map_or(random, |last| random.on(last.incarnation.store()));
            all.push(FeedPosition { incarnation, offset });
        }
        all.drain(..all.len().saturating_sub(KEPT_INCARNATIONS));
        batch.insert(&self.marks, INCARNATIONS, encoded(&all));
        self.settle(&mut batch, start);
        self.commit_envelopes(batch, &renumbered, &in_doubt, BUFFER_WEIGHT)?;
        Ok(Incarnations(all))
    }

    fn in_doubt(&self) -> Result<Vec<(Compact, Arrival)>, Error> {
        let Some(positions) = self.marks.get(IN_DOUBT)? else { return Ok(vec![]) };
        let get = |bytes| self.envelopes.get(&Position::from_bytes(bytes).ok_or(Error::Damaged)?);
        positions.chunks(Position::BYTES).filter_map(|bytes| get(bytes).transpose()).collect()
    }

    pub fn next_offset(&self) -> Result<u64, Error> {
        self.marks.get(NEXT_OFFSET)?.map_or(Ok(0), |bytes| decoded(&bytes))
    }

    /// Ephemeral envelopes use up offsets without a commit. This lets a reader who saw one resume exactly after a clean stop.
    /// It also writes out all postings, so that the next start need not read the log.
    pub fn end_incarnation(&self, next_offset: u64) -> Result<(), Error> {
        let mut batch = self.database.batch();
        self.settle(&mut batch, next_offset);
        self.commit_envelopes(batch, &[], &[], 0)
    }

    /// Has `batch` leave no envelope in doubt.
    fn settle(&self, batch: &mut OwnedWriteBatch, next_offset: u64) {
        self.put_next_offset(batch, next_offset);
        batch.remove(&self.marks, IN_DOUBT);
    }

    pub(super) fn put_in_doubt(
        &self,
        batch: &mut OwnedWriteBatch,
        envelopes: &[(&Compact, Arrival)],
    ) {
        let positions = envelopes.iter().flat_map(|(each, _)| each.summary.position().to_bytes());
        batch.insert(&self.marks, IN_DOUBT, Vec::from_iter(positions));
    }

    pub(super) fn put_next_offset(&self, batch: &mut OwnedWriteBatch, next_offset: u64) {
        batch.insert(&self.marks, NEXT_OFFSET, encoded(&next_offset));
    }
}
