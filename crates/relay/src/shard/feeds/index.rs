//! A shard's feeds by address, so that a new envelope wakes those that it matches.
//!
//! An envelope is *noted* once for each audience, however many feeds that has. It *stirs* only those that have had nothing from
//! that audience since they were last served. When its turn comes, a feed reads the notes of the audiences that stirred it.
//! A feed is *asleep* while nothing in the log after its offset matches. One that is new or far behind has to search the log.

use std::collections::hash_map::Entry as Slot;
use std::sync::Arc;

use foldhash::HashMap;
use folkmoot_feeds::{Address, encode};
use parking_lot::RwLock;
use sha2::{Digest, Sha256};
use slotmap::{SecondaryMap, SlotMap, new_key_type};
use smallvec::SmallVec;

use super::feed::Feed;
use super::notes::{NoteNumber, Notes};
use crate::allowance::Claim;
use crate::feeds::{Conditions, Criteria, Entry, Log, Selector};
use crate::limits::INDEXED_VALUE_BYTES;

new_key_type! {
    pub struct FeedKey;
    struct AudienceKey;
}

/// A feed with more matches than this searches instead: 7 s of Tidewater's busiest channels.
const MOST_NOTED: usize = 4_096;

/// So does one that is left with more than this by a full connection, or each of its writes would read them all again.
const MOST_LEFT_OVER: usize = 256;

/// Stands for a filter's authors and write keys.
type Fingerprint = [u8; 32];

/// The feeds at one address that have the same conditions, which are checked once for them all.
#[derive(Debug)]
struct Audience {
    conditions: Arc<Conditions>,
    feeds: usize,
    /// Those that its next envelope will stir. Some may have been closed.
    unstirred: Vec<FeedKey>,
    newest: NoteNumber,
}

/// Kept apart from the feed, since stirring needs no more than this one line of the processor's cache.
#[derive(Debug)]
struct Watch {
    state: State,
    stirred_by: SmallVec<[AudienceKey; 4]>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    Asleep,
    /// Its matches are in this note and later ones.
    Noted(NoteNumber),
    Searching,
}

#[derive(Debug, Default)]
pub struct Index {
    pub feeds: SlotMap<FeedKey, Feed>,
    watches: SecondaryMap<FeedKey, Watch>,
    notes: Notes,
    fingerprints: SecondaryMap<FeedKey, Fingerprint>,
    audiences: SlotMap<AudienceKey, Audience>,
    by_address: HashMap<Address, SmallVec<[AudienceKey; 2]>>,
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
        self.watches.insert(key, Watch { state: State::Searching, stirred_by: SmallVec::new() });
        for &address in &filter.addresses {
            let here = self.by_address.entry(address).or_default();
            match here
                .iter()
                .find(|&&each| Arc::ptr_eq(&self.audiences[each].conditions, conditions))
            {
                Some(&own) => {
                    self.audiences[own].feeds += 1;
                    self.audiences[own].unstirred.push(key);
                }
                None => here.push(self.audiences.insert(Audience {
                    conditions: conditions.clone(),
                    feeds: 1,
                    unstirred: vec![key],
                    newest: NoteNumber::NONE,
                })),
            }
        }
        key
    }

    pub fn remove(&mut self, key: FeedKey) -> Option<Feed> {
        let (feed, fingerprint) = self.feeds.remove(key).zip(self.fingerprints.remove(key))?;
        self.watches.remove(key);
        for &address in &feed.selector.addresses {
            let Slot::Occupied(mut here) = self.by_address.entry(address) else { continue };
            let left = here.get_mut();
            let is_own = |&each: &_| {
                Arc::ptr_eq(&self.audiences[each].conditions, &feed.selector.conditions)
            };
            if let Some(place) = left.iter().position(is_own) {
                let Audience { feeds, unstirred, .. } = &mut self.audiences[left[place]];
                *feeds -= 1;
                if *feeds == 0 {
                    self.audiences.remove(left.swap_remove(place));
                } else if unstirred.len() > 2 * *feeds || unstirred.capacity() > 8 * *feeds {
                    unstirred.retain(|&each| self.watches.contains_key(each));
                    unstirred.shrink_to(2 * *feeds);
                }
            }
            if left.is_empty() {
                here.remove();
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
        size_of::<(Feed, Watch, Fingerprint)>()
            + feed.claim.as_deref().map_or(0, Claim::memory)
            + values * INDEXED_VALUE_BYTES
            + (INDEXED_VALUE_BYTES + conditions.memory()) / users
    }

    pub fn is_asleep(&self, key: FeedKey) -> bool {
        self.watches[key].state == State::Asleep
    }

    /// Puts into `offsets`, in order, every envelope from the feed's offset on that has one of its addresses and meets its
    /// conditions, but perhaps not its dates. Returns false if the feed has to search instead.
    pub fn noted(&mut self, key: FeedKey, offsets: &mut Vec<u64>) -> bool {
        let (watch, from) = (&mut self.watches[key], self.feeds[key].offset);
        offsets.clear();
        if let State::Noted(first) = watch.state
            && self.notes.reach_back_to(first)
        {
            for &audience in &watch.stirred_by {
                let chain = self.notes.chain(self.audiences[audience].newest, first);
                let room = MOST_NOTED - offsets.len();
                offsets.extend(chain.take_while(|&offset| offset >= from).take(room));
            }
            if offsets.len() < MOST_NOTED {
                offsets.sort_unstable();
                // An envelope may be at several of the feed's addresses.
                offsets.dedup();
                return true;
            }
        }
        watch.state = State::Searching;
        false
    }

    /// For a feed that has not sent all of `noted`.
    pub fn leave_awake(&mut self, key: FeedKey, noted: &[u64]) {
        let unsent = noted.iter().rev().nth(MOST_LEFT_OVER);
        if unsent.is_some_and(|&offset| offset >= self.feeds[key].offset) {
            self.watches[key].state = State::Searching;
        }
    }

    pub fn put_to_sleep(&mut self, key: FeedKey) {
        let watch = &mut self.watches[key];
        watch.state = State::Asleep;
        watch.stirred_by.drain(..).for_each(|each| self.audiences[each].unstirred.push(key));
        self.feeds[key].opened_at = None;
    }

    /// Wakes the sleeping feeds that `entry` matches, and moves each of them up to it. Returns how many feeds it looked at.
    pub fn wake_matching(&mut self, entry: &Entry, mut woken: impl FnMut(FeedKey, &Feed)) -> usize {
        let (Entry { arrival, envelope, created_at, .. }, mut looks) = (entry, 0);
        for &own in envelope.addresses.iter().filter_map(|each| self.by_address.get(each)).flatten()
        {
            let Audience { conditions, unstirred, newest, .. } = &mut self.audiences[own];
            if !conditions.accepts(&envelope.summary, *arrival) {
                continue;
            }
            *newest = self.notes.add(arrival.offset, *newest);
            looks += unstirred.len();
            unstirred.retain(|&key| {
                let Some(watch) = self.watches.get_mut(key) else { return false };
                if watch.state == State::Asleep {
                    let feed = &mut self.feeds[key];
                    if feed.offset > arrival.offset || !feed.selector.dates.contains(created_at) {
                        return true;
                    }
                    (feed.offset, watch.state) = (arrival.offset, State::Noted(*newest));
                    woken(key, feed);
                }
                watch.stirred_by.push(own);
                false
            });
        }
        looks
    }

    /// Wakes every sleeping feed, knowing only that nothing below `offset` matches. All feeds then have to search.
    pub fn wake_all(&mut self, offset: u64, mut woken: impl FnMut(FeedKey, &Feed)) {
        for (key, watch) in &mut self.watches {
            if std::mem::replace(&mut watch.state, State::Searching) == State::Asleep {
                let feed = &mut self.feeds[key];
                feed.offset = feed.offset.max(offset);
                woken(key, feed);
            }
        }
    }
}
