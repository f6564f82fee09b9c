//! The stored part of an answer, produced a slice at a time so that no client holds up another.

use std::sync::Arc;

use negentropy::{Negentropy, NegentropyStorageBase, NegentropyStorageVector};

use crate::error::{Error, Refusal};
use crate::event::Position;
use crate::filter::Filter;
use crate::limits::{Limits, MAX_SYNC_EVENTS, SLICE_BYTES, SLICE_ENTRIES, SYNC_FRAME_BYTES};
use crate::memory::{Memory, Moment};
use crate::relay::Shared;
use crate::reply::Frames;
use crate::request::Name;
use crate::store::Scan;

/// Where a step may look. Shards must never wait for the disk, and readers may.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Memory,
    Disk,
}

/// Finds the positions that any of some filters select.
#[derive(Debug)]
struct Search {
    filters: Arc<[Filter]>,
    /// The most results for one filter.
    cap: usize,
    finished_filters: usize,
    /// Of the current filter, with when it began and what it has cost.
    scan: Option<(Scan, Moment, usize)>,
    found: Vec<Position>,
}

impl Search {
    fn new(filters: Arc<[Filter]>, cap: usize) -> Self {
        Self { filters, cap, finished_filters: 0, scan: None, found: vec![] }
    }

    fn memory(&self) -> usize {
        self.found.capacity() * size_of::<Position>()
            + self.scan.as_ref().map_or(0, |(scan, ..)| scan.memory())
            + self.filters.iter().map(Filter::memory).sum::<usize>()
    }

    /// Returns the positions once it has them all.
    fn step(&mut self, shared: &Shared, reach: Reach) -> Result<Option<Vec<Position>>, Error> {
        let Memory { answers, horizon, .. } = &shared.memory;
        let mut budget = SLICE_ENTRIES;
        while let Some(filter) = self.filters.get(self.finished_filters) {
            let limit = filter.limit.unwrap_or(usize::MAX).min(self.cap);
            let scan = self.scan.take();
            // Even in the middle of a scan, since another client's may have finished meanwhile.
            let mut found = match shared.memory.answer(filter, limit) {
                Some(found) => found,
                None if reach == Reach::Memory => return Ok(None),
                None => {
                    let (mut scan, began, cost) = scan.unwrap_or_else(|| {
                        let began = answers.now();
                        // An event leaves `pending` only once it is stored, so in this order none is missed.
                        (Scan::new(limit, shared.pending.matches(filter)), began, 0)
                    });
                    let before = budget;
                    let finished =
                        scan.step(&*shared.store.tables()?, horizon, filter, &mut budget)?;
                    let cost = cost + before - budget;
                    if !finished {
                        self.scan = Some((scan, began, cost));
                        return Ok(None);
                    }
                    let found = scan.into_found();
                    answers.put(filter, limit, &found, began, cost);
                    found
                }
            };
            self.found.append(&mut found);
            self.finished_filters += 1;
        }
        self.found.sort();
        self.found.dedup();
        Ok(Some(std::mem::take(&mut self.found)))
    }
}

/// Answers a REQ up to its EOSE.
#[derive(Debug)]
pub struct Query {
    name: Name,
    search: Search,
    results: Option<Vec<Position>>,
    sent: usize,
}

impl Query {
    pub fn new(name: Name, filters: Arc<[Filter]>, limits: &Limits) -> Self {
        let search = Search::new(filters, limits.max_results_per_query);
        Self { name, search, results: None, sent: 0 }
    }

    /// Returns whether every result has been put into `frames`.
    pub fn step(
        &mut self,
        shared: &Shared,
        reach: Reach,
        frames: &mut Frames,
    ) -> Result<bool, Error> {
        if self.results.is_none() {
            self.results = self.search.step(shared, reach)?;
        }
        let Some(results) = &self.results else { return Ok(false) };
        let sent_before = self.sent;
        while self.sent < results.len() && frames.0.len() < SLICE_BYTES {
            let next = &results[self.sent];
            if let Some(event) = shared.memory.recent.get(next).or_else(|| shared.pending.get(next))
            {
                frames.event(&self.name, &event.json);
            } else if reach == Reach::Memory {
                break;
            } else if let Some(json) = shared.store.tables()?.json(next)? {
                frames.event(&self.name, &json);
            }
            self.sent += 1;
        }
        shared.metrics.stored_results.add(self.sent - sent_before);
        Ok(self.sent == results.len())
    }

    pub fn memory(&self) -> usize {
        let results = self.results.as_ref().map_or(0, Vec::capacity);
        size_of::<Self>() + self.search.memory() + results * size_of::<Position>()
    }

    pub fn has_sent(&self, position: &Position) -> bool {
        self.results.as_ref().is_some_and(|results| results.binary_search(position).is_ok())
    }
}

/// The relay's side of a NIP-77 reconciliation, over the events that matched when it opened.
#[derive(Debug)]
pub struct Reconciliation {
    name: Name,
    search: Search,
    events: Option<NegentropyStorageVector>,
    /// The client's message that is to be answered.
    pub message: Vec<u8>,
}

impl Reconciliation {
    pub fn new(name: Name, filter: Filter, message: Vec<u8>) -> Self {
        Self {
            name,
            search: Search::new([filter].into(), MAX_SYNC_EVENTS + 1),
            events: None,
            message,
        }
    }

    pub fn memory(&self) -> usize {
        let events = self.events.as_ref().and_then(|events| events.size().ok()).unwrap_or(0);
        size_of::<Self>()
            + self.search.memory()
            + events * size_of::<Position>()
            + self.message.capacity()
    }

    /// Returns whether the answer has been put into `frames`.
    pub fn step(&mut self, shared: &Shared, frames: &mut Frames) -> Result<bool, Refusal> {
        let events = match &self.events {
            Some(events) => events,
            None => match self.search.step(shared, Reach::Disk).map_err(|it| shared.refusal(it))? {
                None => return Ok(false),
                Some(found) if found.len() > MAX_SYNC_EVENTS => {
                    return Err(Refusal::SyncTooLarge(MAX_SYNC_EVENTS));
                }
                Some(found) => self.events.insert(sync_set(found).map_err(Refusal::malformed)?),
            },
        };
        let answer = Negentropy::borrowed(events, SYNC_FRAME_BYTES)
            .and_then(|mut negentropy| negentropy.reconcile(&std::mem::take(&mut self.message)));
        frames.sync_message(&self.name, &answer.map_err(Refusal::malformed)?);
        Ok(true)
    }
}

pub fn sync_set(positions: Vec<Position>) -> Result<NegentropyStorageVector, negentropy::Error> {
    let mut set = NegentropyStorageVector::with_capacity(positions.len());
    for position in positions {
        set.insert(position.created_at(), negentropy::Id::from_byte_array(position.id))?;
    }
    set.seal()?;
    Ok(set)
}
