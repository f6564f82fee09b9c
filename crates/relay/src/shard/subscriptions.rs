//! A shard's subscriptions, indexed by term, so that an event costs only as much as its audience.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use slotmap::SlotMap;

use super::{ConnectionKey, SubscriptionKey};
use crate::event::{Event, Verified};
use crate::filter::Filter;
use crate::reply::Haves;
use crate::request::Name;
use crate::term::Term;

#[derive(Debug)]
pub struct Subscription {
    pub connection: ConnectionKey,
    pub name: Name,
    pub filters: Arc<[Filter]>,
    /// For a subscription to short ids, how long they may be gathered.
    pub have: Option<Duration>,
    pub haves: Haves,
    /// Until its EOSE, live events wait here: mixed into a page, they would mislead a paging client.
    pub held: Option<Vec<Arc<Verified>>>,
    /// The last event that matched, so that one that matches twice is sent once.
    last_match: u64,
}

impl Subscription {
    pub fn new(connection: ConnectionKey, name: Name, filters: Arc<[Filter]>) -> Self {
        let have = filters.iter().filter_map(|filter| filter.have).min();
        Self { connection, name, filters, have, haves: Haves::default(), held: None, last_match: 0 }
    }

    pub fn values(&self) -> usize {
        self.filters.iter().map(Filter::values).sum()
    }

    /// Where it is indexed: for each filter its terms, or `None` if it has to see every event.
    fn places(&self) -> impl Iterator<Item = (Option<Term>, usize)> {
        self.filters.iter().enumerate().flat_map(|(index, filter)| {
            let terms = filter.lookup().into_iter().flatten().copied().map(Some);
            terms.chain(filter.lookup().is_none().then_some(None)).map(move |term| (term, index))
        })
    }
}

#[derive(Debug, Default)]
pub struct Subscriptions {
    pub all: SlotMap<SubscriptionKey, Subscription>,
    /// Each with the number of the filter that put it there.
    by_term: HashMap<Option<Term>, Vec<(SubscriptionKey, usize)>>,
    events_seen: u64,
}

impl Subscriptions {
    pub fn insert(&mut self, subscription: Subscription) -> SubscriptionKey {
        let key = self.all.insert(subscription);
        for (term, filter) in self.all[key].places() {
            self.by_term.entry(term).or_insert_with(|| Vec::with_capacity(1)).push((key, filter));
        }
        key
    }

    pub fn remove(&mut self, key: SubscriptionKey) -> Option<Subscription> {
        let subscription = self.all.remove(key)?;
        for (term, filter) in subscription.places() {
            let Entry::Occupied(mut list) = self.by_term.entry(term) else { continue };
            // Most that are removed are the short-lived ones, at the end.
            if let Some(index) = list.get().iter().rposition(|entry| *entry == (key, filter)) {
                list.get_mut().swap_remove(index);
            }
            if list.get().is_empty() {
                list.remove();
            }
        }
        Some(subscription)
    }

    pub fn each_match(
        &mut self,
        event: &Event,
        mut matched: impl FnMut(SubscriptionKey, &mut Subscription),
    ) {
        self.events_seen += 1;
        for term in event.terms.iter().copied().map(Some).chain([None]) {
            for &(key, filter) in self.by_term.get(&term).into_iter().flatten() {
                let subscription = &mut self.all[key];
                if subscription.last_match != self.events_seen
                    && subscription.filters[filter].confirms(&event.position, &event.terms)
                {
                    subscription.last_match = self.events_seen;
                    matched(key, subscription);
                }
            }
        }
    }
}
