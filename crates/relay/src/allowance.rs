//! What one IP address may make the relay do, over all its connections and all shards.
//!
//! Old envelopes that come as copies have one rate between all addresses instead, so no crowd can make them cost more than that.

use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::error::Refusal;
use crate::event::{Class, Verified};
use crate::limits::{
    BYTES_PER_COPY, BYTES_PER_EVENT, COPIES_BURST, ENTRIES_PER_EVENT, FILTERS_PER_EVENT, Limits,
    VALUES_PER_FILTER,
};
use crate::listener::client_at;
use crate::rate::Bucket;

/// 1 MB. With a million values in filters, an event's value shares its cell with four others.
const CROWD_CELLS: usize = 1 << 18;
/// Full buckets are dropped when there are this many more buckets than after the last time.
const SPARE_BUCKETS: usize = 1_024;

/// What an event is counted against.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rate {
    /// Those of its connection and its address.
    Events,
    Copies,
}

#[derive(Debug)]
pub struct Allowances {
    /// Events a second, and at once.
    rate: Option<(f64, f64)>,
    most_values: Option<usize>,
    buckets: Mutex<Buckets>,
    copies: Option<Mutex<Bucket>>,
    values: Mutex<HashMap<IpAddr, usize>>,
    /// How many filters are indexed under the values that hash to each cell. It tells what an event will cost every shard before
    /// any of them has seen it.
    crowds: Box<[AtomicU32]>,
    hasher: foldhash::quality::RandomState,
}

/// One for each client that has published lately.
#[derive(Debug, Default)]
struct Buckets {
    by_client: HashMap<IpAddr, Bucket>,
    sweep_at: usize,
}

/// Counts a subscription or a feed against its client until it is dropped.
#[derive(Debug)]
pub struct Claim {
    allowances: Arc<Allowances>,
    client: IpAddr,
    values: usize,
    cells: Box<[u32]>,
}

impl Allowances {
    pub fn new(limits: &Limits) -> Self {
        let applies = limits.connections_per_client.is_some();
        let rate = limits.events_per_connection_s.zip(limits.publishers_per_client);
        let rate = rate.map(|(rate, many)| (rate * many, f64::from(limits.burst_events) * many));
        Self {
            rate: rate.filter(|_| applies),
            most_values: limits.filter_values_per_client.filter(|_| applies),
            buckets: Mutex::default(),
            copies: limits.copies_per_s.filter(|_| limits.events_per_connection_s.is_some()).map(
                |rate| Bucket::full(rate, rate * COPIES_BURST.as_secs_f64(), Instant::now()).into(),
            ),
            values: Mutex::default(),
            crowds: (0..CROWD_CELLS).map(|_| AtomicU32::new(0)).collect(),
            hasher: Default::default(),
        }
    }

    pub fn has_room_for_a_copy(&self, address: IpAddr, now: Instant) -> bool {
        self.copies.as_ref().is_none_or(|copies| copies.lock().holds(1, now))
            && self.with_bucket(address, now, |bucket| bucket.holds(0, now)).unwrap_or(true)
    }

    /// A copy that is refused counts as an event of its address after all. No quota bounds those.
    pub fn charge_refused_copy(&self, address: IpAddr, now: Instant) {
        self.with_bucket(address, now, |bucket| bucket.charge(1));
    }

    pub fn is_half_full(&self, address: IpAddr, now: Instant) -> bool {
        self.with_bucket(address, now, |bucket| bucket.is_half_full(now)).unwrap_or(true)
    }

    fn charge_copies(&self, owed: usize) {
        self.copies.iter().for_each(|copies| copies.lock().charge(owed));
    }

    /// Takes the price of one plain event of so many bytes, before any work is spent on it.
    pub fn admit_event(
        &self,
        address: IpAddr,
        (rate, bytes): (Rate, usize),
        now: Instant,
    ) -> Result<(), Refusal> {
        if rate == Rate::Copies {
            self.charge_copies(1 + bytes / BYTES_PER_COPY);
            return Ok(());
        }
        match self.with_bucket(address, now, |bucket| bucket.take(1, now)) {
            Some(0) => Err(Refusal::ClientTooFast),
            _ => Ok(()),
        }
    }

    /// Takes the rest: for the event's index entries and size, the events that it would delete, and the filters that it is checked against.
    pub fn charge_event(&self, address: IpAddr, rate: Rate, event: &Verified, now: Instant) {
        if self.rate.is_none() {
            return;
        }
        let terms = event.terms.iter().copied().map(Some).chain([None]);
        let addresses = event.envelope.iter().flat_map(|envelope| envelope.addresses.iter());
        let cells = terms.map(|term| self.cell(term)).chain(addresses.map(|each| self.cell(each)));
        let filters: usize = cells.map(|at| self.crowd(at).load(Ordering::Relaxed) as usize).sum();
        let targets = if let Class::Deletion(targets) = &event.class { targets.len() } else { 0 };
        let owed = event.entries() / ENTRIES_PER_EVENT
            + event.json.len() / BYTES_PER_EVENT
            + targets
            + filters / FILTERS_PER_EVENT;
        match rate {
            _ if owed == 0 => {}
            Rate::Events => _ = self.with_bucket(address, now, |bucket| bucket.charge(owed)),
            Rate::Copies => self.charge_copies(owed),
        }
    }

    fn with_bucket<T>(
        &self,
        address: IpAddr,
        now: Instant,
        act: impl FnOnce(&mut Bucket) -> T,
    ) -> Option<T> {
        let (rate, burst) = self.rate?;
        let Buckets { by_client, sweep_at } = &mut *self.buckets.lock();
        if by_client.len() > *sweep_at {
            by_client.retain(|_, bucket| !bucket.is_full(now));
            *sweep_at = 2 * by_client.len() + SPARE_BUCKETS;
        }
        let full = || Bucket::full(rate, burst, now);
        Some(act(by_client.entry(client_at(address)).or_insert_with(full)))
    }

    /// For so many `filters` that list so many `values`. Their `places` in an index are addresses, or optional terms.
    pub fn claim(
        self: &Arc<Self>,
        address: IpAddr,
        filters: usize,
        values: usize,
        places: impl Iterator<Item = impl Hash>,
    ) -> Result<Option<Box<Claim>>, Refusal> {
        if self.rate.is_none() && self.most_values.is_none() {
            return Ok(None);
        }
        let (client, values) = (client_at(address), values + filters * VALUES_PER_FILTER);
        let mut held = self.values.lock();
        let wanted = held.get(&client).unwrap_or(&0) + values;
        if let Some(most) = self.most_values.filter(|&most| wanted > most) {
            return Err(Refusal::TooManyFilterValues(most));
        }
        held.insert(client, wanted);
        drop(held);
        let cells: Box<[u32]> = places.map(|place| self.cell(place)).collect();
        cells.iter().for_each(|&cell| _ = self.crowd(cell).fetch_add(1, Ordering::Relaxed));
        Ok(Some(Box::new(Claim { allowances: self.clone(), client, values, cells })))
    }

    fn cell(&self, place: impl Hash) -> u32 {
        (self.hasher.hash_one(place) % CROWD_CELLS as u64) as u32
    }

    fn crowd(&self, cell: u32) -> &AtomicU32 {
        &self.crowds[cell as usize]
    }
}

impl Claim {
    pub fn memory(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.cells)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        for &cell in &self.cells {
            self.allowances.crowd(cell).fetch_sub(1, Ordering::Relaxed);
        }
        if let Entry::Occupied(mut held) = self.allowances.values.lock().entry(self.client) {
            *held.get_mut() -= self.values;
            if *held.get() == 0 {
                held.remove();
            }
        }
    }
}
