//! Which part of a channel this run has asked the relays for.
//!
//! It never says that anything is whole: only the store's gaps do. A page outside it is fetched even if it has no gap, which counts
//! what is locked, and brings what a slow clock or a lying relay had kept from an earlier run.

use std::ops::RangeInclusive;

use folkmoot_client::Gaps;

use super::Fetched;

/// The unbroken Unix seconds around the latest fetch. A reader looks at one place at a time, so one span is enough.
#[derive(Debug, Default)]
pub struct Asked {
    seconds: Option<RangeInclusive<u64>>,
    /// Such a span joins no other, so that it is fetched again, when the key may have come.
    lacks_a_key: bool,
    /// The last second that a fetch has reached. Only following has brought anything later.
    pub(super) fetched_until: u64,
}

impl Asked {
    /// The seconds around `second` that need no fetch, if the store has these `gaps`.
    pub(super) fn around(&self, second: u64, gaps: &Gaps) -> Option<RangeInclusive<u64>> {
        let (mut first, mut last) =
            self.seconds.clone().filter(|seconds| seconds.contains(&second))?.into_inner();
        for gap in gaps.iter().filter(|gap| gap.is_unasked()) {
            if gap.until < second {
                first = first.max(gap.until.saturating_add(1));
            } else if second < gap.from {
                last = last.min(gap.from.saturating_sub(1));
            } else {
                return None;
            }
        }
        Some(first..=last)
    }

    /// A fetch from the present starts afresh, which is how a reader has everything asked for again.
    pub(super) fn note(&mut self, until: Option<u64>, fetched: Fetched, now_s: u64) {
        let fetched_until = self.fetched_until.max(until.map_or(now_s, |until| until.min(now_s)));
        let (mut first, mut last) = fetched.seconds(until).into_inner();
        let lacks_a_key = fetched.locked > 0 || fetched.unknown_address;
        if let Some(old) = &self.seconds
            && until.is_some()
            && !(lacks_a_key || self.lacks_a_key)
            && first <= old.end().saturating_add(1)
            && *old.start() <= last.saturating_add(1)
        {
            (first, last) = (first.min(*old.start()), last.max(*old.end()));
        }
        *self = Self { seconds: Some(first..=last), lacks_a_key, fetched_until };
    }
}
