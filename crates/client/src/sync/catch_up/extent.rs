//! How long the log is, for showing how much of it has been read.
//!
//! A new event's envelope is also at the address of its offset's bucket. That is a hash, but there are few enough buckets to try them all.

use std::collections::BTreeSet;

use folkmoot_protocol::wire::{OFFSET_BUCKET_BYTES, Place, Tag};

use crate::LogProgress;
use crate::core::Core;
use crate::limits::{EXTENT_BUCKETS, EXTENT_SAMPLES};
use crate::log::fold::Fold;
use crate::net::{Incoming, Topic};

#[derive(Debug, Default)]
pub struct Extent {
    /// Of the envelopes that have yet to be looked at.
    addresses: BTreeSet<Tag>,
    samples: usize,
    /// Set once the gap has turned out to be long.
    bytes: Option<u64>,
}

impl Extent {
    pub fn note(&mut self, fold: &Fold, incoming: &Incoming) {
        if !fold.is_settled()
            && matches!(incoming.topic, Some(Topic::Control(_) | Topic::Rotations))
            && self.samples < EXTENT_SAMPLES
        {
            self.samples += 1;
            self.addresses.extend(incoming.event.addresses.iter());
        }
    }

    pub(super) fn estimate(&mut self, core: &Core, fold: &Fold) {
        let (addresses, bytes) = (std::mem::take(&mut self.addresses), self.bytes.get_or_insert(0));
        let first = fold.authority.frontier().max(*bytes) / OFFSET_BUCKET_BYTES;
        let count = if addresses.is_empty() { 0 } else { EXTENT_BUCKETS };
        let last =
            (first..first + count).rfind(|&it| addresses.contains(&core.at(Place::Loose(it))));
        *bytes = last.map_or(*bytes, |last| (last + 1) * OFFSET_BUCKET_BYTES);
    }

    pub(super) fn end(&mut self) {
        if self.bytes.is_some() {
            *self = Self::default();
        }
    }

    pub(super) fn progress(&self, fold: &Fold) -> Option<LogProgress> {
        let folded = fold.authority.frontier();
        self.bytes.filter(|&of| of > 0).map(|of| LogProgress { folded, of: of.max(folded) })
    }
}
