//! Alerts, and the sets of addresses that they name.
//!
//! An alert is in no index, so an envelope costs the same however many there are. When one is due, it goes through the
//! [pasts](Past) of its armed places, which all who name that set share.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_feeds::limits::MAX_FILTER_VALUES;
use folkmoot_feeds::{Address, AddressSet, Places, Reply, SetName};
use parking_lot::RwLock;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::{Log, Millis, Past, Topic};
use crate::error::Refusal;

/// A hundred and fifty sets of Tidewater's channels. One that is forgotten costs the next client who names it an upload.
const CACHE_BYTES: u64 = 32 << 20;
const USUAL_SET_BYTES: u64 = 16 << 10;

/// An address's past, with its place in the log's table.
const PAST_BYTES: usize = 176;

/// Reading so many pasts takes as long as visiting one envelope of the log.
const PASTS_PER_VISIT: usize = 8;

#[derive(Debug)]
pub struct WatchedSet {
    name: SetName,
    /// By place.
    pasts: Box<[Arc<Past>]>,
}

impl WatchedSet {
    pub fn size(&self) -> usize {
        self.pasts.len()
    }

    fn memory(&self) -> usize {
        size_of::<Self>() + self.size() * PAST_BYTES
    }
}

#[derive(Debug)]
pub struct WatchedSets(Cache<SetName, Arc<WatchedSet>, ByMemory>);

#[derive(Debug, Clone, Copy)]
struct ByMemory;

impl Weighter<SetName, Arc<WatchedSet>> for ByMemory {
    fn weight(&self, _: &SetName, set: &Arc<WatchedSet>) -> u64 {
        set.memory() as u64
    }
}

impl Default for WatchedSets {
    fn default() -> Self {
        Self(Cache::with_weighter((CACHE_BYTES / USUAL_SET_BYTES) as usize, CACHE_BYTES, ByMemory))
    }
}

impl WatchedSets {
    pub fn named(&self, name: &SetName) -> Result<Arc<WatchedSet>, Refusal> {
        self.0.get(name).ok_or_else(|| Refusal::malformed("that set of addresses is not known"))
    }

    pub fn define(
        &self,
        addresses: BTreeSet<Address>,
        log: &RwLock<Log>,
    ) -> Result<Arc<WatchedSet>, Refusal> {
        if addresses.is_empty() {
            return Err(Refusal::malformed("an alert needs an address"));
        } else if addresses.len() > MAX_FILTER_VALUES {
            return Err(Refusal::TooMany("addresses in an alert", MAX_FILTER_VALUES));
        }
        let set = AddressSet::new(addresses);
        Ok(self.0.get(&set.name()).unwrap_or_else(|| {
            let past = |&address| log.write().past(Topic::Address(address));
            let pasts = set.addresses().iter().map(past).collect();
            let set = Arc::new(WatchedSet { name: set.name(), pasts });
            self.keep(set.clone());
            set
        }))
    }

    pub fn keep(&self, set: Arc<WatchedSet>) {
        if self.0.get(&set.name).is_none() {
            self.0.insert(set.name, set);
        }
    }
}

#[derive(Debug)]
pub struct Alert {
    pub number: u32,
    pub set: Arc<WatchedSet>,
    pub armed: Places,
    pub since: u64,
    pub from: u64,
    /// With none, it speaks only before the answer to a sync.
    pub interval: Option<Millis>,
    /// The offset below which it has told all, once it has first answered.
    pub told_below: Option<u64>,
}

impl Alert {
    /// It cannot answer until these have been looked up.
    pub fn unknown_pasts(&self) -> impl Iterator<Item = &Arc<Past>> {
        self.armed_pasts().map(|(_, past)| past).filter(|past| !past.is_known())
    }

    fn armed_pasts(&self) -> impl Iterator<Item = (u32, &Arc<Past>)> {
        self.armed.iter().filter_map(|place| Some((place, self.set.pasts.get(place as usize)?)))
    }

    /// Disarms the places that have news. The pasts must know of all below the offset `head`. It adds its work to `visits`.
    pub fn tell(&mut self, head: u64, visits: &mut usize) -> Option<Reply> {
        let before = self.told_below.replace(head);
        if before == Some(head) {
            return None;
        }
        let mut read = 0;
        let pasts = self.armed_pasts().inspect(|_| read += 1);
        let news = pasts.filter(|(_, past)| past.may_have(self.since, self.from));
        let places = Vec::from_iter(news.map(|(place, _)| place));
        places.iter().for_each(|&place| _ = self.armed.remove(place));
        *visits += read / PASTS_PER_VISIT;
        let is_worth_saying = before.is_none() || !places.is_empty();
        is_worth_saying.then_some(Reply::News { alert: self.number, offset: head, places })
    }

    /// Its own, and its part of the set's.
    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.set.size() / 8 + self.set.memory() / Arc::strong_count(&self.set)
    }
}
