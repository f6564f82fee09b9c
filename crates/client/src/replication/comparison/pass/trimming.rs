//! Leaving out of a page what only some relays have listed because it lies beyond the page's end.
//!
//! A relay that lacks part of a page lists further back than the others, and what it lists there looks lacking. Ids have no dates,
//! so that shows only once they have been fetched. When it has cost a thrifty job more than a listing would, the page is listed again.

use std::collections::BTreeSet;

use folkmoot_feeds::ShortId;

use super::{Pass, Stage};
use crate::core::Core;
use crate::limits::COMPARISON_PAGE;
use crate::net::{Listed, RelaySet, SearchId};
use crate::replication::comparison::Job;
use crate::replication::comparison::page::Page;

#[derive(Debug, Default)]
pub struct Trim {
    /// What has been fetched for this page, and turned out to lie beyond it.
    pub wasted_bytes: usize,
    has_begun: bool,
    /// The page's ids that a relay has listed again.
    within: BTreeSet<ShortId>,
}

impl Trim {
    pub fn listed(&mut self, page: &Page, listed: Listed) {
        self.within.extend(listed.ids.into_iter().filter(|id| page.holders.contains_key(id)));
    }
}

impl Pass {
    pub(super) fn begin_trimming(&mut self, core: &mut Core, job: &mut Job) -> Option<SearchId> {
        let ids: usize = self.page.counts().map(|(_, count)| count).sum();
        let (up, down) = (self.relays().len() * self.slices.bytes(), ids * size_of::<ShortId>());
        let is_worth_it = job.terms.is_thrifty
            && !self.trim.has_begun
            && self.trim.wasted_bytes > up + down
            && (self.relays() - core.net.with_feeds()).is_empty()
            && !self.page.lacking(self.share.sources, self.share.targets).is_empty();
        let since = self.found.next.filter(|_| is_worth_it)?.saturating_add(1);
        self.trim.has_begun = true;
        (job.copied.sent_bytes, job.copied.bytes) =
            (job.copied.sent_bytes + up, job.copied.bytes + down);
        let listing = self.slices.listing_since(self.purpose(), since, self.share.until);
        Some(self.start(core, listing.page(2 * COMPARISON_PAGE)))
    }

    /// An id goes only if all its holders have listed the whole page without it. A liar could as well have left it out the first time.
    pub(super) fn end_trimming(&mut self, core: &mut Core, search: SearchId) -> Option<Stage> {
        let found = self.finished(core, search)?;
        if found.next.is_none() {
            let told = found.heard(RelaySet::ALL) - found.continuing - found.failed;
            let within = std::mem::take(&mut self.trim.within);
            self.page
                .holders
                .retain(|id, holders| within.contains(id) || !(*holders - told).is_empty());
        }
        Some(Stage::BetweenBatches)
    }
}
