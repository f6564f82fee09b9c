//! How long the log is, for showing how much of it has been read.
//!
//! A new event's envelope is also at the address of its offset's bucket. That is a hash, but there are few enough buckets to try them all.

use folkmoot_feeds::Priority;
use folkmoot_protocol::wire::{OFFSET_BUCKET_BYTES, Place, Tag};

use crate::LogProgress;
use crate::core::Core;
use crate::limits::{EXTENT_BUCKETS, EXTENT_SAMPLES};
use crate::log::fold::Fold;
use crate::net::{Incoming, Purpose, Search, SearchId};

#[derive(Debug, Default)]
pub struct Extent {
    /// The addresses of each envelope that has yet to be looked at.
    samples: Vec<Vec<Tag>>,
    /// For the newest events. It is begun once the gap has turned out to be long.
    search: Option<SearchId>,
    bytes: u64,
}

impl Extent {
    pub fn note(&mut self, core: &Core, incoming: &Incoming) {
        if self.search.is_some_and(|search| core.net.is_from(search, incoming)) {
            self.samples.push(incoming.event.addresses.to_vec());
        }
    }

    pub(super) fn ask(&mut self, core: &mut Core) {
        self.search.get_or_insert_with(|| {
            let newest = Search::new(Purpose::Control, vec![core.at(Place::Control)]);
            let newest = newest.by(core.net.staff().to_vec()).sample(EXTENT_SAMPLES);
            // At the priority of the packs it would wait for them.
            core.net.search(newest.at(Priority::Admission), &core.io)
        });
    }

    pub(super) fn estimate(&mut self, core: &Core, fold: &Fold) {
        let mut samples = std::mem::take(&mut self.samples);
        let known = fold.authority.frontier().max(self.bytes) / OFFSET_BUCKET_BYTES;
        // From the start, since the search ends early only once it has found the bucket of each.
        for bucket in 0..known.saturating_add(EXTENT_BUCKETS) {
            if samples.is_empty() {
                break;
            }
            let (address, before) = (core.at(Place::Loose(bucket)), samples.len());
            samples.retain(|addresses| !addresses.contains(&address));
            if samples.len() < before && bucket >= known {
                self.bytes = bucket.saturating_add(1).saturating_mul(OFFSET_BUCKET_BYTES);
            }
        }
    }

    pub(super) fn end(&mut self, core: &mut Core) {
        std::mem::take(self).search.into_iter().for_each(|search| core.net.cancel(search));
    }

    pub(super) fn progress(&self, fold: &Fold) -> Option<LogProgress> {
        let folded = fold.authority.frontier();
        (self.bytes > 0).then(|| LogProgress { folded, of: self.bytes.max(folded) })
    }
}
