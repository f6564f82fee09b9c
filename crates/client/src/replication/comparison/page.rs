//! What each relay holds of one span of dates.

use std::collections::BTreeMap;

use folkmoot_feeds::ShortId;
use folkmoot_protocol::wire::Received;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::limits::*;
use crate::net::{Listed, RelayId, RelaySet};

#[derive(Debug, Default)]
pub struct Page {
    /// Those that have not been dealt with yet.
    pub holders: BTreeMap<ShortId, RelaySet>,
    /// What has been fetched, and what relays without feeds have sent instead of ids. All have good signatures.
    pub envelopes: BTreeMap<ShortId, Received>,
    /// The relays that have listed more than a page has room for.
    pub overflowed: RelaySet,
    taken: BTreeMap<RelayId, Taken>,
    slices: BTreeMap<usize, Slice>,
}

/// What the relays with feeds have listed of one slice of the addresses.
#[derive(Debug, Default)]
struct Slice {
    holders: BTreeMap<ShortId, RelaySet>,
    rests: BTreeMap<RelayId, Option<u64>>,
}

#[derive(Debug, Default)]
struct Taken {
    ids: usize,
    bytes: usize,
}

impl Page {
    /// Returns whether there was room for it.
    pub fn list(&mut self, relay: RelayId, id: ShortId, bytes: usize) -> bool {
        let taken = self.taken.entry(relay).or_default();
        (taken.ids, taken.bytes) = (taken.ids + 1, taken.bytes + bytes);
        let has_room = taken.ids <= COMPARISON_PAGE_IDS && taken.bytes <= COMPARISON_PAGE_BYTES;
        if has_room {
            self.holders.entry(id).or_default().insert(relay);
        } else {
            self.overflowed.insert(relay);
        }
        has_room
    }

    pub fn list_slice(&mut self, Listed { relay, mut ids, slice, rest, .. }: Listed) {
        ids.retain(|&id| self.list(relay, id, 0));
        let slice = self.slices.entry(slice).or_default();
        ids.into_iter().for_each(|id| _ = slice.holders.entry(id).or_default().insert(relay));
        slice.rests.insert(relay, rest);
    }

    /// The slices that all of `relays` have listed, each with the newest second that one of them has yet to list in full.
    /// A liar can only make that later.
    pub fn listed_by(&self, relays: RelaySet) -> impl Iterator<Item = (usize, Option<u64>)> {
        let listed = self
            .slices
            .iter()
            .filter(move |(_, slice)| relays.iter().all(|relay| slice.rests.contains_key(&relay)));
        listed.map(|(&number, slice)| (number, slice.rests.values().copied().max().flatten()))
    }

    /// Those in which they have listed the same.
    pub fn agreed(&self, relays: RelaySet) -> impl Iterator<Item = (usize, Option<u64>)> {
        self.listed_by(relays).filter(move |(number, _)| {
            self.slices[number].holders.values().all(|&holders| (relays - holders).is_empty())
        })
    }

    /// Whether each of `relays` would have listed an envelope with this date, if it had it.
    pub fn have_passed(&self, relays: RelaySet, id: &ShortId, date: u64) -> bool {
        self.slices.values().filter(|slice| slice.holders.contains_key(id)).any(|slice| {
            relays
                .iter()
                .all(|relay| slice.rests.get(&relay).is_some_and(|&rest| rest < Some(date)))
        })
    }

    /// How many ids each relay has listed, if any.
    pub fn counts(&self) -> impl Iterator<Item = (RelayId, usize)> {
        self.taken.iter().map(|(&relay, taken)| (relay, taken.ids))
    }

    /// An id at random, of those that most of `relays` hold.
    pub fn pick(&self, relays: RelaySet, rng: &mut impl Rng) -> Option<ShortId> {
        let common = self
            .holders
            .iter()
            .filter(|&(_, &holders)| 2 * (holders & relays).len() > relays.len());
        common.map(|(&id, _)| id).choose(rng)
    }

    /// Those of `targets` that lack something which one of `sources` holds.
    pub fn lacking(&self, sources: RelaySet, targets: RelaySet) -> RelaySet {
        let held = self.holders.values().filter(|&&holders| !(holders & sources).is_empty());
        held.fold(RelaySet::default(), |lacking, &holders| lacking | (targets - holders))
    }

    /// Takes out up to `count` ids that one of `sources` holds and one of `targets` lacks, each with all its holders.
    /// Those that `is_wanted` picks count as lacking. It is shown every id that a source holds.
    pub fn take_lacking(
        &mut self,
        (sources, targets): (RelaySet, RelaySet),
        mut is_wanted: impl FnMut(ShortId, RelaySet) -> bool,
        count: usize,
    ) -> Vec<(ShortId, RelaySet)> {
        let mut lacking = Vec::new();
        while lacking.len() < count
            && let Some((id, holders)) = self.holders.pop_first()
        {
            if !(holders & sources).is_empty()
                && (is_wanted(id, holders) || !(targets - holders).is_empty())
            {
                lacking.push((id, holders));
            }
        }
        lacking
    }
}
