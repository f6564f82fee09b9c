//! Reading some copies back before a target is said to have them, since the relays that they came from may be switched off next.
//!
//! That finds a relay which acknowledges what it does not keep. Nothing finds one that lists its copies and drops them later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::ShortId;
use folkmoot_protocol::wire::{Received, Tag};
use tracing::warn;

use super::Pass;
use crate::core::Core;
use crate::limits::{COMPARISON_SEARCH, COPIES_READ_BACK};
use crate::net::{RelayId, RelaySet, Search, SearchId};
use crate::replication::comparison::Job;

/// For each target, the address and date of the copies with the lowest ids. Ids are hashes, so those are a fair sample.
#[derive(Debug, Default)]
pub struct Samples(BTreeMap<RelayId, BTreeMap<ShortId, (Tag, u64)>>);

impl Samples {
    pub fn note(&mut self, event: &Received, targets: RelaySet) {
        let Some(&address) = event.addresses.first() else { return };
        for target in targets.iter() {
            let sample = self.0.entry(target).or_default();
            sample.insert(event.id.short().into(), (address, event.created_at));
            if sample.len() > COPIES_READ_BACK {
                sample.pop_last();
            }
        }
    }
}

/// A target's sample is being listed.
#[derive(Debug)]
pub struct ReadBack {
    pub search: SearchId,
    began: Duration,
    asked: Vec<ShortId>,
    listed: BTreeSet<ShortId>,
}

impl Pass {
    pub(super) fn note_read_back(
        &mut self,
        relay: RelayId,
        ids: impl IntoIterator<Item = ShortId>,
    ) {
        if let Some(ReadBack { asked, listed, .. }) = self.read_backs.get_mut(&relay) {
            listed.extend(ids.into_iter().filter(|id| asked.contains(id)));
        }
    }

    /// For a target that has acknowledged every copy. Once it is known, says whether it has its sample.
    pub(super) fn read_back(
        &mut self,
        core: &mut Core,
        job: &mut Job,
        target: RelayId,
    ) -> Option<bool> {
        let sample = job.samples.0.entry(target).or_default();
        let is_kept = |date| !core.net.expired_at(date, core.io.unix_s()).contains(target);
        sample.retain(|_, (_, date)| is_kept(*date));
        let Some(ReadBack { search, began, asked, listed }) = self.read_backs.get(&target) else {
            if sample.is_empty() {
                return Some(true);
            }
            let slice = |(address, date): (Tag, u64)| {
                Search::new(self.purpose(), vec![address]).since(date).until(Some(date))
            };
            let search = Search::new(self.purpose(), Vec::new())
                .in_slices(
                    BTreeSet::from_iter(sample.values().copied()).into_iter().map(slice).collect(),
                )
                .patient(true)
                .on(target.into());
            let (search, asked) =
                (core.net.search(search, &core.io), sample.keys().copied().collect());
            let (began, listed) = (core.io.now, BTreeSet::new());
            self.read_backs.insert(target, ReadBack { search, began, asked, listed });
            return None;
        };
        sample.retain(|id, _| !listed.contains(id));
        let is_lacking = asked.iter().any(|id| sample.contains_key(id));
        if is_lacking {
            (!core.net.is_running(*search) || core.io.due(*began + COMPARISON_SEARCH))
                .then_some(())?;
            warn!(relay = ?target, "a relay does not show copies that it has acknowledged");
        }
        core.net.cancel(*search);
        self.read_backs.remove(&target);
        Some(!is_lacking)
    }
}
