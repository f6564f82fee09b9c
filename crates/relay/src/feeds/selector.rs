//! A filter of the extension, checked against its limits and made ready for matching.

use std::ops::RangeInclusive;
use std::sync::Arc;

use folkmoot_feeds::limits::{CLOSES_AFTER, MAX_FILTER_VALUES};
use folkmoot_feeds::{Address, AuthorSet, Filter, Key, WriteKey};
use parking_lot::RwLock;

use super::log::PostingKey;
use super::{Arrival, Entry, Log, Millis, Past, Summary, Topic};
use crate::error::Refusal;
use crate::limits::INDEXED_VALUE_BYTES;

/// With more write keys than this, reading the address's whole posting list is quicker than reading one for each key.
const FEW_KEYS: usize = 4;

/// A filter within the limits, with its authors as a set, whether it listed or named them.
#[derive(Debug)]
pub struct Criteria {
    /// It has no authors.
    pub filter: Filter,
    pub authors: Arc<AuthorSet>,
}

impl Criteria {
    pub fn new(mut filter: Filter, named: Option<Arc<AuthorSet>>) -> Result<Self, Refusal> {
        let listed = std::mem::take(&mut filter.authors);
        let criteria =
            Self { filter, authors: named.unwrap_or_else(|| AuthorSet::new(listed).into()) };
        if criteria.filter.addresses.is_empty() {
            Err(Refusal::malformed("a filter needs an address"))
        } else if criteria.values() > MAX_FILTER_VALUES {
            Err(Refusal::TooMany("values in a filter", MAX_FILTER_VALUES))
        } else {
            Ok(criteria)
        }
    }

    pub fn values(&self) -> usize {
        self.filter.values() + self.authors.keys().len()
    }
}

/// A filter's authors and write keys. Thousands of readers send the same ones, so feeds share them.
#[derive(Debug)]
pub struct Conditions {
    authors: Arc<AuthorSet>,
    /// Sorted, and each with the past of the address that closes it.
    write_keys: Box<[(Key, Option<Arc<Past>>)]>,
}

impl Conditions {
    pub fn new(Criteria { filter, authors }: &Criteria, log: &RwLock<Log>) -> Self {
        let closing = |state: &WriteKey| match *state {
            WriteKey::Open => None,
            WriteKey::ClosedBy(address) => Some(log.write().past(Topic::Address(address))),
        };
        Self {
            authors: authors.clone(),
            write_keys: filter.write_keys.iter().map(|(&key, how)| (key, closing(how))).collect(),
        }
    }

    pub fn accepts(&self, envelope: &Summary, arrival: Arrival) -> bool {
        (self.authors.keys().is_empty()
            || self.authors.keys().binary_search(&envelope.author).is_ok())
            && (self.write_keys.is_empty()
                || envelope.write_key.is_some_and(|key| self.was_open(&key, arrival.at)))
    }

    fn was_open(&self, key: &Key, at: Millis) -> bool {
        let in_time = |closing: &Arc<Past>| {
            at <= closing.first_arrival().saturating_add(CLOSES_AFTER.as_millis() as Millis)
        };
        let place = self.write_keys.binary_search_by(|(listed, _)| listed.cmp(key));
        place.is_ok_and(|place| self.write_keys[place].1.as_ref().is_none_or(in_time))
    }

    /// `accepts` is right only once these are all known.
    pub fn pasts(&self) -> impl Iterator<Item = &Arc<Past>> {
        self.write_keys.iter().filter_map(|(_, closing)| closing.as_ref())
    }

    pub fn has_authors(&self) -> bool {
        !self.authors.keys().is_empty()
    }

    pub fn write_keys(&self) -> impl ExactSizeIterator<Item = &Key> {
        self.write_keys.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> usize {
        self.authors.keys().len() + self.write_keys.len()
    }

    pub fn memory(&self) -> usize {
        let lists = size_of_val(self.authors.keys()) + size_of_val(&*self.write_keys);
        size_of::<Self>() + lists + self.pasts().count() * INDEXED_VALUE_BYTES
    }
}

#[derive(Debug)]
pub struct Selector {
    pub addresses: Box<[Address]>,
    pub conditions: Arc<Conditions>,
    pub dates: RangeInclusive<u64>,
}

impl Selector {
    pub fn new(filter: &Filter, conditions: Arc<Conditions>) -> Self {
        Self {
            addresses: filter.addresses.iter().copied().collect(),
            conditions,
            dates: filter.since..=filter.until.unwrap_or(u64::MAX),
        }
    }

    /// Whether an envelope that has one of the addresses matches.
    pub fn accepts(&self, envelope: &Summary, arrival: Arrival) -> bool {
        self.dates.contains(&envelope.created_at) && self.conditions.accepts(envelope, arrival)
    }

    pub fn accepts_entry(&self, entry: &Entry) -> bool {
        self.dates.contains(&entry.created_at)
            && self.conditions.accepts(&entry.envelope.summary, entry.arrival)
    }

    pub fn values(&self) -> usize {
        self.addresses.len() + self.conditions.values()
    }

    /// The write keys, if they are so few that each has its posting lists read.
    pub(super) fn indexed_keys(&self) -> impl Iterator<Item = &Key> {
        self.conditions.write_keys().take_while(|_| self.conditions.write_keys.len() <= FEW_KEYS)
    }

    /// Every match is in one of these.
    pub(super) fn posting_keys(&self) -> impl Iterator<Item = PostingKey> {
        let by_key = self.indexed_keys().next().is_some();
        let keys = self.indexed_keys().map(Some).chain((!by_key).then_some(None));
        keys.flat_map(|key| {
            self.addresses.iter().map(move |&address| PostingKey::new(address, key))
        })
    }
}
