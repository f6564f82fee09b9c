//! A shard's feeds by address, so that a new envelope wakes those that it matches.
//!
//! A feed is *asleep* while nothing in the log after its offset matches. From the envelope that wakes it until its turn comes, the
//! offsets of its matches are *noted*, which spares it a search of the log. A feed that is new or far behind has to search.

use std::collections::hash_map::Entry as Slot;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use folkmoot_feeds::{Address, encode};
use parking_lot::RwLock;
use sha2::{Digest, Sha256};
use slotmap::{SecondaryMap, SlotMap, new_key_type};

use super::feed::Feed;
use crate::allowance::Claim;
use crate::feeds::{Conditions, Criteria, Entry, Log, Selector};
use crate::limits::INDEXED_VALUE_BYTES;

new_key_type! {
    pub struct FeedKey;
}

/// For one feed, which is over a second of Tidewater's busiest channels, and for all of a shard's feeds, in 8 MB.
const MOST_NOTED: usize = 1_024;
const MOST_NOTED_IN_ALL: usize = 1 << 19;
const FIRST_NOTES: usize = 16;

/// Stands for a filter's authors and write keys.
type Fingerprint = [u8; 32];

/// The feeds at one address that have the same conditions, which are checked once for them all.
#[derive(Debug)]
struct Audience {
    conditions: Arc<Conditions>,
    feeds: HashSet<FeedKey>,
}

#[derive(Debug, Default)]
pub struct Index {
    pub feeds: SlotMap<FeedKey, Feed>,
    /// Empty for a feed that is asleep, and absent for one that has to search.
    noted: SecondaryMap<FeedKey, Vec<u64>>,
    noted_in_all: usize,
    fingerprints: SecondaryMap<FeedKey, Fingerprint>,
    by_address: HashMap<Address, Vec<Audience>>,
    /// Each with the number of feeds that have them.
    conditions: HashMap<Fingerprint, (Arc<Conditions>, usize)>,
}

impl Index {
    /// The new feed is awake.
    pub fn insert(
        &mut self,
        criteria: &Criteria,
        log: &RwLock<Log>,
        feed: impl FnOnce(Selector) -> Feed,
    ) -> FeedKey {
        let (filter, mut listed) = (&criteria.filter, vec![]);
        encode(&(criteria.authors.name(), &filter.write_keys), &mut listed);
        let fingerprint = Sha256::digest(listed).into();
        let new = || (Arc::new(Conditions::new(criteria, log)), 0);
        let (conditions, users) = self.conditions.entry(fingerprint).or_insert_with(new);
        *users += 1;

        let key = self.feeds.insert(feed(Selector::new(filter, conditions.clone())));
        self.fingerprints.insert(key, fingerprint);
        for &address in &filter.addresses {
            let audiences = self.by_address.entry(address).or_insert_with(|| Vec::with_capacity(1));
            match audiences.iter_mut().find(|each| Arc::ptr_eq(&each.conditions, conditions)) {
                Some(audience) => _ = audience.feeds.insert(key),
                None => {
                    let feeds = HashSet::from_iter([key]);
                    audiences.push(Audience { conditions: conditions.clone(), feeds });
                }
            }
        }
        key
    }

    pub fn remove(&mut self, key: FeedKey) -> Option<Feed> {
        let (feed, fingerprint) = self.feeds.remove(key).zip(self.fingerprints.remove(key))?;
        self.take_noted(key);
        for &address in &feed.selector.addresses {
            let Slot::Occupied(mut audiences) = self.by_address.entry(address) else { continue };
            let left = audiences.get_mut();
            let is_own = |each: &Audience| Arc::ptr_eq(&each.conditions, &feed.selector.conditions);
            if let Some(place) = left.iter().position(is_own) {
                let feeds = &mut left[place].feeds;
                feeds.remove(&key);
                if feeds.is_empty() {
                    left.swap_remove(place);
                } else if feeds.len() < feeds.capacity() / 4 {
                    feeds.shrink_to_fit();
                }
            }
            if left.is_empty() {
                audiences.remove();
            } else if left.len() < left.capacity() / 4 {
                left.shrink_to_fit();
            }
        }
        if self.by_address.len() < self.by_address.capacity() / 4 {
            self.by_address.shrink_to(2 * self.by_address.len());
        }
        if let Slot::Occupied(mut shared) = self.conditions.entry(fingerprint) {
            shared.get_mut().1 -= 1;
            if shared.get().1 == 0 {
                shared.remove();
            }
        }
        Some(feed)
    }

    /// A feed's own memory, and its part of the conditions that it shares.
    pub fn memory(&self, key: FeedKey) -> usize {
        let feed = &self.feeds[key];
        let (conditions, users) = &self.conditions[&self.fingerprints[key]];
        let values = feed.selector.addresses.len() + feed.pasts.as_deref().map_or(0, <[_]>::len);
        size_of::<(Feed, Fingerprint)>()
            + feed.claim.as_deref().map_or(0, Claim::memory)
            + values * INDEXED_VALUE_BYTES
            + (INDEXED_VALUE_BYTES + conditions.memory()) / users
    }

    pub fn is_asleep(&self, key: FeedKey) -> bool {
        self.noted.get(key).is_some_and(Vec::is_empty)
    }

    /// The offset of every envelope that has had one of the feed's addresses and met its conditions since it woke, if that is known.
    /// From then on the feed has to search, unless it is given them back or put to sleep.
    pub fn take_noted(&mut self, key: FeedKey) -> Option<Vec<u64>> {
        self.noted.remove(key).inspect(|noted| self.noted_in_all -= noted.len())
    }

    /// For a feed that has not sent them all.
    pub fn give_back(&mut self, key: FeedKey, mut noted: Vec<u64>) {
        noted.retain(|&offset| offset >= self.feeds[key].offset);
        if !noted.is_empty() {
            self.noted_in_all += noted.len();
            self.noted.insert(key, noted);
        }
    }

    pub fn put_to_sleep(&mut self, key: FeedKey) {
        self.noted.insert(key, vec![]);
        self.feeds[key].opened_at = None;
    }

    /// Wakes the sleeping feeds that `entry` matches, and moves each of them up to it.
    pub fn wake_matching(&mut self, entry: &Entry, mut woken: impl FnMut(FeedKey, &Feed)) {
        let Entry { arrival, envelope, .. } = entry;
        let audiences = envelope.addresses.iter().filter_map(|each| self.by_address.get(each));
        let audiences = audiences.flatten();
        for audience in
            audiences.filter(|each| each.conditions.accepts(&envelope.summary, *arrival))
        {
            for &key in &audience.feeds {
                let Some(noted) = self.noted.get_mut(key) else { continue };
                match noted.last() {
                    None => {
                        let feed = &mut self.feeds[key];
                        if feed.offset > arrival.offset
                            || !feed.selector.dates.contains(&entry.created_at)
                        {
                            continue;
                        }
                        feed.offset = arrival.offset;
                        woken(key, feed);
                        noted.reserve(FIRST_NOTES);
                    }
                    // It is at another of the feed's addresses too.
                    Some(&last) if last == arrival.offset => continue,
                    Some(_) => {}
                }
                if noted.len() < MOST_NOTED && self.noted_in_all < MOST_NOTED_IN_ALL {
                    noted.push(arrival.offset);
                    self.noted_in_all += 1;
                } else {
                    self.noted_in_all -= noted.len();
                    self.noted.remove(key);
                }
            }
        }
    }

    /// Wakes every sleeping feed, knowing only that nothing below `offset` matches. All feeds then have to search.
    pub fn wake_all(&mut self, offset: u64, mut woken: impl FnMut(FeedKey, &Feed)) {
        self.noted_in_all = 0;
        for (key, _) in self.noted.drain().filter(|(_, noted)| noted.is_empty()) {
            let feed = &mut self.feeds[key];
            feed.offset = feed.offset.max(offset);
            woken(key, feed);
        }
    }
}
