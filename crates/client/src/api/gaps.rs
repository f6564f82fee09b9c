//! A table of what a device may lack of one channel.
//!
//! The client keeps one to know what to fetch, and whatever stores messages keeps one beside them. Both apply the same changes.

use std::ops::RangeInclusive;

use crate::{Cause, Gap, GapChange};

/// Oldest first. Gaps of different causes may overlap, and those of one cause neither overlap nor touch.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gaps(Vec<Gap>);

impl Gaps {
    /// For a channel of which nothing has been fetched.
    pub fn unfetched() -> Self {
        Self(vec![Gap { from: 0, until: u64::MAX, cause: Cause::Unfetched }])
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Gap> {
        self.0.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The parts of them that lie in `seconds`.
    pub fn within(&self, seconds: &RangeInclusive<u64>) -> Self {
        Self(self.iter().filter_map(|gap| gap.within(seconds)).collect())
    }

    pub fn apply(&mut self, change: &GapChange) {
        match change {
            GapChange::Opened(gap) => self.extend([gap.clone()]),
            GapChange::Fetched { seconds, left } => {
                self.close(seconds, |_| true);
                self.extend(left.iter().cloned());
            }
        }
    }

    /// For seconds that have been followed. What a follower passes over has gaps of its own.
    pub fn receive(&mut self, seconds: &RangeInclusive<u64>) {
        self.close(seconds, |cause| *cause == Cause::Unfetched);
    }

    /// What an answer lacks that has just had these seconds fetched. The last few stay unfetched in the store, but only for what
    /// is still on its way to the relays, which was not saved when the answer was asked for.
    pub fn after_fetching(mut self, seconds: &RangeInclusive<u64>) -> Self {
        self.receive(seconds);
        self
    }

    /// The parts of the firm ones that lie in firm ones of `other`.
    pub fn shared_with(&self, other: &Self) -> Self {
        let firm = other.iter().filter(|gap| gap.is_firm());
        firm.flat_map(|gap| self.within(&gap.seconds())).filter(Gap::is_firm).collect()
    }

    /// Takes `seconds` out of the gaps whose cause `is_over`.
    pub fn close(&mut self, seconds: &RangeInclusive<u64>, is_over: impl Fn(&Cause) -> bool) {
        let before = seconds.start().checked_sub(1).map(|last| 0..=last);
        let after = seconds.end().checked_add(1).map(|first| first..=u64::MAX);
        let is_cut = |gap: &mut Gap| is_over(&gap.cause) && gap.within(seconds).is_some();
        let cut = Vec::from_iter(self.0.extract_if(.., is_cut));
        let sides = before.iter().chain(&after);
        self.extend(sides.flat_map(|side| cut.iter().filter_map(|gap| gap.within(side))));
    }
}

impl Extend<Gap> for Gaps {
    fn extend<I: IntoIterator<Item = Gap>>(&mut self, gaps: I) {
        self.0.extend(gaps.into_iter().filter(|gap| gap.from <= gap.until));
        self.0.sort_by(|a, b| (&a.cause, a.from).cmp(&(&b.cause, b.from)));
        self.0.dedup_by(|later, earlier| {
            let joins =
                later.cause == earlier.cause && later.from <= earlier.until.saturating_add(1);
            if joins {
                earlier.until = earlier.until.max(later.until);
            }
            joins
        });
        self.0.sort();
    }
}

impl FromIterator<Gap> for Gaps {
    fn from_iter<I: IntoIterator<Item = Gap>>(gaps: I) -> Self {
        let mut all = Self::default();
        all.extend(gaps);
        all
    }
}

impl IntoIterator for Gaps {
    type Item = Gap;
    type IntoIter = std::vec::IntoIter<Gap>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn gap(seconds: RangeInclusive<u64>, cause: Cause) -> Gap {
        Gap { from: *seconds.start(), until: *seconds.end(), cause }
    }

    #[test]
    fn a_fetch_from_the_middle_leaves_both_ends_and_what_it_could_not_read() {
        let mut gaps = Gaps::unfetched();
        let left = vec![gap(10..=20, Cause::NoKey)];
        gaps.apply(&GapChange::Fetched { seconds: 10..=20, left });
        let [older, newer] = [0..=9, 21..=u64::MAX].map(|seconds| gap(seconds, Cause::Unfetched));
        assert_eq!(gaps.0, [older, gap(10..=20, Cause::NoKey), newer]);

        gaps.apply(&GapChange::Fetched { seconds: 0..=u64::MAX, left: Vec::new() });
        assert!(gaps.is_empty());
    }

    #[test]
    fn any_number_of_pages_beside_a_dead_relay_leave_one_gap() {
        let dead = Cause::Unread { relays: vec!["wss://dead.example".into()], could_save: false };
        let mut gaps = Gaps::default();
        for seconds in (0..100).rev().map(|page| page * 10..=page * 10 + 9) {
            let left = vec![gap(seconds.clone(), dead.clone())];
            gaps.apply(&GapChange::Fetched { seconds, left });
        }
        assert_eq!(gaps.0, [gap(0..=999, dead)]);
    }

    fn change() -> impl Strategy<Value = GapChange> {
        let seconds = || (0..30_u64, 0..30_u64).prop_map(|(from, until)| from..=until);
        let causes = || prop::sample::select(vec![Cause::Skipped, Cause::NoKey, Cause::Buried]);
        let gaps = || (seconds(), causes()).prop_map(|(seconds, cause)| gap(seconds, cause));
        prop_oneof![
            gaps().prop_map(GapChange::Opened),
            (seconds(), prop::collection::vec(gaps(), 0..3))
                .prop_map(|(seconds, left)| GapChange::Fetched { seconds, left }),
        ]
    }

    fn each_second(gap: &Gap) -> impl Iterator<Item = (u64, Cause)> {
        gap.seconds().map(|second| (second, gap.cause.clone()))
    }

    proptest! {
        #[test]
        fn the_table_agrees_with_a_set_of_seconds(changes in prop::collection::vec(change(), 0..30)) {
            let (mut gaps, mut model) = (Gaps::default(), BTreeSet::new());
            for change in &changes {
                gaps.apply(change);
                match change {
                    GapChange::Opened(gap) => model.extend(each_second(gap)),
                    GapChange::Fetched { seconds, left } => {
                        model.retain(|(second, _)| !seconds.contains(second));
                        model.extend(left.iter().flat_map(each_second));
                    }
                }
                let mut seconds = Vec::from_iter(gaps.iter().flat_map(each_second));
                seconds.sort();
                prop_assert_eq!(seconds, Vec::from_iter(model.clone()));
            }
        }
    }
}
