//! Paging backwards through what one relay holds, with nothing skipped even when one second fills many pages.

use std::ops::RangeInclusive;

/// The part of a filter that selects a page.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Page {
    pub since: Option<u64>,
    pub until: Option<u64>,
    pub buckets: Option<RangeInclusive<u8>>,
    pub limit: usize,
}

/// How far to go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Extent {
    /// One page of this size, wherever it ends.
    Sample(usize),
    /// At least this many, and then to the end of a second, so that the next listing can start cleanly.
    Newest(usize),
}

#[derive(Debug, Clone)]
pub struct Listing {
    since: Option<u64>,
    /// Everything after this second has been listed, or is in `crowded`.
    until: Option<u64>,
    extent: Extent,
    /// Parts of seconds that must be read by themselves.
    crowded: Vec<(u64, RangeInclusive<u8>)>,
    pub listed: usize,
    pub exhausted: bool,
    /// More events share a second and a bucket than fit a page, which takes a deliberate flood.
    pub truncated: bool,
}

impl Listing {
    pub fn new(since: Option<u64>, until: Option<u64>, extent: Extent) -> Self {
        Self {
            since,
            until,
            extent,
            crowded: Vec::new(),
            listed: 0,
            exhausted: false,
            truncated: false,
        }
    }

    /// The page to ask for next, from a relay whose pages hold `size`.
    pub fn next(&self, size: usize) -> Option<Page> {
        if let Some((second, buckets)) = self.crowded.last() {
            let buckets = Some(buckets.clone()).filter(|buckets| *buckets != (0..=255));
            return Some(Page { since: Some(*second), until: Some(*second), buckets, limit: size });
        }
        let (Extent::Sample(count) | Extent::Newest(count)) = self.extent;
        let limit = count.saturating_sub(self.listed).min(size);
        (!self.exhausted && limit > 0).then_some(Page {
            since: self.since,
            until: self.until,
            buckets: None,
            limit,
        })
    }

    /// Takes in the answer to `page`: how many events it held, and the date of the oldest.
    pub fn answered(&mut self, page: &Page, count: usize, oldest: u64) {
        let full = count >= page.limit;
        if let Some((second, buckets)) = self.crowded.pop() {
            let (first, last) = buckets.into_inner();
            let middle = first.midpoint(last);
            if full && first < last {
                self.crowded.extend([(second, first..=middle), (second, middle + 1..=last)]);
            }
            self.truncated |= full && first == last;
            return;
        }
        self.listed += count;
        let Extent::Newest(wanted) = self.extent else {
            self.exhausted = true;
            return;
        };
        let oldest = oldest.min(self.until.unwrap_or(u64::MAX));
        if !full {
            self.exhausted = true;
        } else if self.listed < wanted && self.until != Some(oldest) {
            self.until = Some(oldest);
        } else {
            self.crowded.push((oldest, 0..=255));
            self.until = oldest.checked_sub(1);
            self.exhausted = oldest <= self.since.unwrap_or(0);
        }
    }

    /// The second at which a further listing would start, if the relay may hold more.
    pub fn rest(&self) -> Option<u64> {
        self.until.filter(|_| !self.exhausted)
    }

    /// Goes on until everything after `second` is listed.
    pub fn extend_past(&mut self, second: u64) {
        if self.rest().is_some_and(|rest| rest > second) {
            (self.since, self.extent) =
                (self.since.max(Some(second + 1)), Extent::Newest(usize::MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    /// Runs a listing against events given as (second, bucket), and returns the places of those seen.
    fn run(listing: &mut Listing, events: &[(u64, u8)], size: usize) -> BTreeSet<usize> {
        let mut seen = BTreeSet::new();
        while let Some(page) = listing.next(size) {
            let dates = page.since.unwrap_or(0)..=page.until.unwrap_or(u64::MAX);
            let buckets = page.buckets.clone().unwrap_or(0..=255);
            let mut found: Vec<_> = (0..events.len())
                .filter(|&i| dates.contains(&events[i].0) && buckets.contains(&events[i].1))
                .collect();
            found.sort_by_key(|&i| std::cmp::Reverse(events[i].0));
            found.truncate(page.limit);
            listing.answered(&page, found.len(), found.last().map_or(0, |&i| events[i].0));
            seen.extend(found);
        }
        seen
    }

    proptest! {
        #[test]
        fn successive_listings_skip_nothing(
            events in prop::collection::vec((0..6u64, any::<u8>()), 0..400),
            size in 8..40usize,
            count in 1..60usize,
        ) {
            let (mut seen, mut until) = (BTreeSet::new(), None);
            loop {
                let mut listing = Listing::new(None, until, Extent::Newest(count));
                seen.extend(run(&mut listing, &events, size));
                prop_assume!(!listing.truncated);
                until = listing.rest();
                if until.is_none() {
                    break;
                }
            }
            prop_assert_eq!(seen.len(), events.len());
        }
    }

    #[test]
    fn a_flooded_bucket_is_reported() {
        let mut listing = Listing::new(None, None, Extent::Newest(usize::MAX));
        run(&mut listing, &[(5, 7); 20], 10);
        assert!(listing.truncated);
    }
}
