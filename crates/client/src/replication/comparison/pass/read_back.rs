//! Reading some copies back, which finds a relay that acknowledges what it does not keep.
//!
//! A copy that was asked for does it last, since the sources may be switched off next. Any other does it early and then ever
//! more rarely, and gives such a relay no more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::ShortId;
use folkmoot_protocol::wire::{NostrId, Received, Tag};
use tracing::warn;

use super::Pass;
use crate::core::Core;
use crate::limits::*;
use crate::net::{RelayId, Search, SearchId};
use crate::replication::comparison::Job;

/// The address and date of one target's copies with the lowest ids. Ids are hashes, so those are a fair sample.
#[derive(Debug, Default)]
pub struct Sample {
    copies: BTreeMap<NostrId, (Tag, u64)>,
    /// How many the target had been given when it was last read back.
    read_at: usize,
}

impl Sample {
    pub fn note(&mut self, event: &Received) {
        self.copies.extend(event.addresses.first().map(|&at| (event.id, (at, event.created_at))));
        if self.copies.len() > COPIES_READ_BACK {
            self.copies.pop_last();
        }
    }
}

/// A target's sample is being listed.
#[derive(Debug)]
pub struct ReadBack {
    pub search: SearchId,
    began: Duration,
    asked: Vec<NostrId>,
    lacking: BTreeSet<ShortId>,
}

impl Pass {
    /// Returns whether that search is for this.
    pub(super) fn note_read_back(&mut self, search: Option<SearchId>, ids: &[ShortId]) -> bool {
        let mut all = self.read_backs.values_mut();
        let Some(read_back) = all.find(|each| Some(each.search) == search) else { return false };
        read_back.lacking.retain(|id| !ids.contains(id));
        true
    }

    /// Says whether a target has its sample, as far as that is due. `None` while it is being read.
    pub(super) fn read_back(
        &mut self,
        core: &mut Core,
        job: &mut Job,
        target: RelayId,
    ) -> Option<bool> {
        let sample = job.samples.entry(target).or_default();
        let given = job.copied.copies.get(&target).copied().unwrap_or_default();
        let is_kept = |date| !core.net.expired_at(date, core.io.unix_s()).contains(target);
        sample.copies.retain(|_, (_, date)| is_kept(*date));
        let Some(ReadBack { search, began, asked, lacking }) = self.read_backs.get(&target) else {
            let is_due = given >= FIRST_READ_BACK.max(sample.read_at * READ_BACK_SPACING);
            if sample.copies.is_empty() || !job.terms.is_requested && !is_due {
                return Some(true);
            }
            let taken = sample.copies.iter().filter(|(id, _)| !core.net.is_owed_by(id, target));
            let (asked, places): (Vec<NostrId>, BTreeSet<(Tag, u64)>) = taken.unzip();
            (2 * asked.len() >= sample.copies.len()).then_some(())?;
            let slice = |(address, date): (Tag, u64)| {
                Search::new(self.purpose(), vec![address]).since(date).until(Some(date))
            };
            let search = Search::new(self.purpose(), Vec::new())
                .in_slices(places.into_iter().map(slice).collect())
                .patient(true)
                .on(target.into());
            let (search, began) = (core.net.search(search, &core.io), core.io.now);
            let lacking = asked.iter().map(|id| id.short().into()).collect();
            self.read_backs.insert(target, ReadBack { search, began, asked, lacking });
            sample.read_at = given;
            return None;
        };
        sample.copies.retain(|id, _| !asked.contains(id) || lacking.contains(&id.short().into()));
        let has_all = lacking.is_empty();
        if !has_all {
            (!core.net.is_running(*search) || core.io.has_waited(*began, COMPARISON_SEARCH))
                .then_some(())?;
            warn!(relay = ?target, "a relay does not show copies that it has acknowledged");
            // One that is only slow has shown nothing.
            if core.net.so_far(*search).is_some_and(|found| found.is_from(target))
                && !job.refusals.contains_key(&target)
            {
                job.copied.discarding.insert(target);
            }
        }
        core.net.cancel(*search);
        self.read_backs.remove(&target);
        Some(has_all)
    }
}
