//! Paging backwards by date through a relay without feeds, with nothing skipped even when one second fills many pages.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::pages::{Answer, Hint};

const ALL_BUCKETS: RangeInclusive<u8> = 0..=u8::MAX;

/// The part of a NIP-01 filter that selects a page.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Slice {
    pub since: u64,
    pub until: Option<u64>,
    pub buckets: Option<RangeInclusive<u8>>,
    pub limit: usize,
}

/// What a slice has brought so far.
#[derive(Debug, Clone, Default)]
pub struct Tally {
    pub count: usize,
    /// The earliest date, and how many events have it.
    oldest: Option<u64>,
    at_oldest: usize,
    buckets: BTreeSet<u8>,
}

impl Tally {
    pub fn add(&mut self, date: u64, bucket: Option<u8>) {
        if self.oldest.is_none_or(|oldest| date < oldest) {
            (self.oldest, self.at_oldest) = (Some(date), 0);
        }
        self.at_oldest += usize::from(self.oldest == Some(date));
        self.count += 1;
        self.buckets.extend(bucket);
    }

    pub fn answer(&self, slice: &Slice, hint: Option<Hint>) -> Answer {
        let is_one_second = self.at_oldest == self.count;
        Answer { limit: slice.limit, count: self.count, hint, is_one_second }
    }
}

#[derive(Debug, Clone)]
pub struct Listing {
    since: u64,
    /// The seconds that are left: this one and those before it.
    rest: Rest,
    /// How many more events to list. A second that fills a page is always listed to its end, so that the next listing
    /// starts earlier than this one did.
    wanted: usize,
    /// Parts of one second that must be read by themselves.
    crowded: Vec<(u64, RangeInclusive<u8>)>,
    /// They count toward `wanted`, because the short slice that led to them did not.
    counts_crowded: bool,
    /// More events share a second and a bucket than fit in a page, which takes a deliberate flood.
    pub truncated: bool,
}

#[derive(Debug, Clone, Copy)]
enum Rest {
    Until(Option<u64>),
    Exhausted,
}

impl Listing {
    pub fn new(since: u64, until: Option<u64>, wanted: usize) -> Self {
        let (rest, crowded) = (Rest::Until(until), Vec::new());
        Self { since, rest, wanted, crowded, counts_crowded: false, truncated: false }
    }

    /// What to ask for next, from a relay whose pages hold `size`. Except within one second, it is no more than `most`.
    pub fn next(&self, size: usize, most: usize) -> Option<Slice> {
        if let Some((second, buckets)) = self.crowded.last() {
            let buckets = Some(buckets.clone()).filter(|buckets| *buckets != ALL_BUCKETS);
            return Some(Slice { since: *second, until: Some(*second), buckets, limit: size });
        }
        let Rest::Until(until) = self.rest else { return None };
        let limit = self.wanted.min(size).min(most);
        (limit > 0).then_some(Slice { since: self.since, until, buckets: None, limit })
    }

    /// Takes in the answer to `slice`, from a relay whose pages hold `size`. It is `full` if the relay may have left some out.
    pub fn answered(&mut self, slice: &Slice, size: usize, tally: Tally, full: bool) {
        let Tally { count, oldest, at_oldest, buckets: buckets_seen } = tally;
        if let Some((second, buckets)) = self.crowded.pop() {
            if full {
                self.split(second, buckets, &buckets_seen);
            }
            self.wanted = self.wanted.saturating_sub(if self.counts_crowded { count } else { 0 });
            return;
        } else if matches!(self.rest, Rest::Exhausted) {
            return;
        }
        let is_short = count < self.wanted.min(size);
        // The next slice brings the oldest second again.
        let repeated = if is_short { at_oldest } else { 0 };
        (self.wanted, self.counts_crowded) =
            (self.wanted.saturating_sub(count - repeated), is_short);
        let oldest = oldest.unwrap_or(u64::MAX).min(slice.until.unwrap_or(u64::MAX));
        // One second has filled as long a page as the relay gives. To ask for it again would bring that page again.
        let is_filled = at_oldest == count && (count < slice.limit || count >= size);
        self.rest = if !full {
            Rest::Exhausted
        } else if slice.until != Some(oldest) && !(is_filled && self.wanted > 0) {
            Rest::Until(Some(oldest))
        } else {
            match is_filled {
                true => self.split(oldest, ALL_BUCKETS, &buckets_seen),
                false => self.crowded.push((oldest, ALL_BUCKETS)),
            }
            if oldest > self.since {
                Rest::Until(Some(oldest.saturating_sub(1)))
            } else {
                Rest::Exhausted
            }
        };
    }

    /// Divides a part of one second that has filled a page with events of the buckets `seen`.
    fn split(&mut self, second: u64, buckets: RangeInclusive<u8>, seen: &BTreeSet<u8>) {
        let (first, last) = buckets.into_inner();
        let middle = first.midpoint(last);
        let only = seen.first().filter(|only| seen.len() == 1 && (first..=last).contains(only));
        if let Some(&only) = only {
            // Halving would bring the same page eight more times.
            self.crowded.extend((first < only).then(|| (second, first..=only.saturating_sub(1))));
            self.crowded.extend((only < last).then(|| (second, only.saturating_add(1)..=last)));
        } else if first < last {
            self.crowded
                .extend([(second, first..=middle), (second, middle.saturating_add(1)..=last)]);
        }
        self.truncated |= only.is_some() || first == last;
    }

    /// The second at which a further listing would start, if the relay may hold more.
    pub fn rest(&self) -> Option<u64> {
        match self.rest {
            Rest::Until(until) => until,
            Rest::Exhausted => None,
        }
    }

    /// Nothing more is asked for, whatever the answer to the present slice.
    pub fn abandon(&mut self) {
        (self.rest, self.crowded) = (Rest::Exhausted, Vec::new());
    }

    pub fn go_on_to_the_end(&mut self) {
        self.wanted = usize::MAX;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::stock::pages::Pages;

    /// Runs a listing against events given as (second, bucket), and returns the places of those seen. The relay is
    /// asked for `size`, and gives at most `cap`.
    fn run(
        listing: &mut Listing,
        events: &[(u64, u8)],
        (size, cap): (usize, usize),
        most: usize,
    ) -> BTreeSet<usize> {
        let (mut seen, mut pages) =
            (BTreeSet::new(), Pages::new(Some(size).filter(|&size| size <= cap)));
        while let Some(slice) = listing.next(size, most) {
            let dates = slice.since..=slice.until.unwrap_or(u64::MAX);
            let buckets = slice.buckets.clone().unwrap_or(ALL_BUCKETS);
            let mut found: Vec<_> = (0..events.len())
                .filter(|&i| dates.contains(&events[i].0) && buckets.contains(&events[i].1))
                .collect();
            found.sort_by_key(|&i| std::cmp::Reverse(events[i].0));
            found.truncate(slice.limit.min(cap));
            let mut tally = Tally::default();
            found.iter().for_each(|&i| tally.add(events[i].0, Some(events[i].1)));
            let is_full = pages.ended(tally.answer(&slice, None));
            listing.answered(&slice, size, tally, is_full);
            seen.extend(found);
        }
        seen
    }

    #[test]
    fn a_flooded_bucket_is_reported() {
        for (events, truncated) in [(9, false), (20, true)] {
            let mut listing = Listing::new(0, None, usize::MAX);
            // The other bucket makes the second fill a page in both cases.
            run(&mut listing, &[vec![(5, 7); events], vec![(5, 8); 9]].concat(), (10, 10), 10);
            assert_eq!(listing.truncated, truncated, "{events} in one bucket");
        }
    }

    #[test]
    fn a_second_that_fills_the_relays_page_is_divided_at_once() {
        let mut listing = Listing::new(0, None, usize::MAX);
        let (slice, mut tally) = (listing.next(100, 100).unwrap(), Tally::default());
        (0..16).for_each(|bucket| tally.add(5, Some(bucket)));
        listing.answered(&slice, 100, tally, true);
        assert_eq!(listing.next(100, 100).unwrap().buckets, Some(128..=255));
    }

    proptest! {
        #[test]
        fn successive_listings_skip_nothing(
            events in prop::collection::vec((0..6_u64, any::<u8>()), 0..400),
            size in 8..40_usize,
            cap in 5..80_usize,
            most in 2..60_usize,
            count in 1..60_usize,
        ) {
            let (mut seen, mut until) = (BTreeSet::new(), None);
            loop {
                let mut listing = Listing::new(0, until, count);
                seen.extend(run(&mut listing, &events, (size, cap), most));
                prop_assume!(!listing.truncated);
                until = listing.rest();
                if until.is_none() {
                    break;
                }
            }
            prop_assert_eq!(seen.len(), events.len());
        }
    }
}
