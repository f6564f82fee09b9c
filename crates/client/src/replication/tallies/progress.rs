//! What this device has read and tallied of some channels, which it keeps on disk.
//!
//! A tally for each silent channel in each round would cost more than the chat. So a silence is signed only when its channel
//! next speaks, or when [`Progress::sign_silences`] is called.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::tally::{Read, Source, Tally};
use folkmoot_protocol::wire::ShortId;

use crate::limits::KEPT_READS;

/// What one round has found.
#[derive(Debug)]
pub struct Findings {
    pub seconds: RangeInclusive<u64>,
    pub read: Vec<Read>,
    /// It has every channel that was asked about.
    pub ids: BTreeMap<ChannelId, Vec<(u64, ShortId)>>,
}

impl Findings {
    /// Takes out the time after the Unix second `last`, and gives its tallies.
    pub fn take_after(&mut self, last: u64) -> Vec<Tally> {
        let (from, until) = self.seconds.clone().into_inner();
        let later = from.max(last.saturating_add(1))..=until;
        let tallies = self.ids.iter().filter(|_| !later.is_empty()).flat_map(|(&channel, ids)| {
            Tally::new(channel, later.clone(), self.read.clone(), ids.clone()).cut()
        });
        let tallies = tallies.collect();
        self.seconds = from..=until.min(last);
        self.read = self.read.iter().filter_map(|read| read.within(&self.seconds)).collect();
        self.ids.values_mut().for_each(|ids| ids.retain(|(date, _)| *date <= last));
        tallies
    }
}

#[derive(Debug, Default, Clone)]
pub struct Progress {
    /// The first Unix second that no round has come to.
    pub next_s: u64,
    /// How many of the scope's rotations from before that we could open. If there are more now, the rounds have passed some chat over.
    pub rotations: u64,
    /// The value of `next_s` when the silences were last signed, or when the first round ended.
    pub signed_s: u64,
    /// The first second that not every channel has a tally for. It is after `next_s` if the last moments were tallied early.
    pub claimed_s: u64,
    /// In order, and none touches another of its source.
    read: Vec<Read>,
    /// For each channel, the second since which it has been silent and has had no tally.
    silent_from: Vec<(ChannelId, u64)>,
}

codec_struct!(Progress { next_s, rotations, signed_s, claimed_s, read, silent_from });

impl Progress {
    /// Those of `channels` that no round has asked about.
    pub fn unasked(&self, channels: &[ChannelId]) -> impl Iterator<Item = ChannelId> {
        let is_asked = |channel| self.silent_from.binary_search_by_key(channel, |it| it.0).is_ok();
        channels.iter().filter(move |channel| !is_asked(channel)).copied()
    }

    /// Leaves the other channels to another record.
    pub fn keep_to(mut self, channels: &[ChannelId]) -> Self {
        self.silent_from.retain(|(channel, _)| channels.contains(channel));
        self
    }

    /// Takes in a round that has reached the present, and gives the tallies of the channels that spoke.
    pub fn go_on(&mut self, Findings { seconds, read, ids }: Findings) -> Vec<Tally> {
        let (from, until) = seconds.into_inner();
        // Nobody knows whether a silence has lasted through time that was passed over.
        let mut tallies = if from > self.next_s { self.sign_silences() } else { Vec::new() };
        let silent_from = BTreeMap::from_iter(std::mem::take(&mut self.silent_from));
        let is_continued = from == self.next_s;
        self.signed_s = if self.next_s == 0 { until } else { self.signed_s };
        self.next_s = until.saturating_add(1);
        self.add(read);
        for (channel, ids) in ids {
            let from = silent_from.get(&channel).copied().filter(|_| is_continued).unwrap_or(from);
            self.silent_from.push((channel, if ids.is_empty() { from } else { self.next_s }));
            if !ids.is_empty() {
                tallies.extend(Tally::new(channel, from..=until, self.read.clone(), ids).cut());
            }
        }
        tallies
    }

    /// Takes in a round of time that earlier ones have come to. Those may have found what the relays have since lost, so its
    /// tallies claim only what it has read itself.
    pub fn go_back(&mut self, Findings { seconds, read, ids }: Findings) -> Vec<Tally> {
        let (from, until) = seconds.into_inner();
        let mut tallies = self.sign_silences();
        for (channel, ids) in ids {
            tallies.extend(Tally::new(channel, from..=until, read.clone(), ids).cut());
        }
        self.add(read);
        tallies
    }

    pub fn sign_silences(&mut self) -> Vec<Tally> {
        let mut tallies = Vec::new();
        for (channel, from) in self.silent_from.iter_mut().filter(|it| it.1 < self.next_s) {
            let (channel, from) = (*channel, std::mem::replace(from, self.next_s));
            let (until, read) = (self.next_s.saturating_sub(1), self.read.clone());
            tallies.extend(Tally::new(channel, from..=until, read, Vec::new()).cut());
        }
        (self.signed_s, self.claimed_s) = (self.next_s, self.claimed_s.max(self.next_s));
        tallies
    }

    fn add(&mut self, more: Vec<Read>) {
        self.read.extend(more);
        self.read.sort_unstable();
        self.read.dedup_by(|later, earlier| {
            let touches =
                later.source == earlier.source && later.from <= earlier.until.saturating_add(1);
            earlier.until = if touches { earlier.until.max(later.until) } else { earlier.until };
            touches
        });
        if self.read.len() > KEPT_READS {
            self.read.sort_unstable_by_key(|read| {
                std::cmp::Reverse(read.until.saturating_sub(read.from))
            });
            self.read.truncate(KEPT_READS);
            self.read.sort_unstable();
        }
    }

    /// The newest stretch of the time before `next_s` in which `is_wanted` holds throughout. That is given a second and the sources
    /// that have been read for it, and must depend on no dates but `turns`, at each of which its answer may change.
    pub fn newest(
        &self,
        turns: impl IntoIterator<Item = u64>,
        is_wanted: impl Fn(u64, &BTreeSet<Source>) -> bool,
    ) -> Option<RangeInclusive<u64>> {
        let own = self.read.iter().flat_map(|read| [read.from, read.until.saturating_add(1)]);
        let starts = BTreeSet::from_iter(own.chain(turns).chain([0]));
        let (mut end, mut found) = (self.next_s, None::<RangeInclusive<u64>>);
        for &start in starts.range(..self.next_s).rev() {
            if is_wanted(start, &self.sources_at(start)) {
                found = Some(start..=found.map_or(end.saturating_sub(1), |later| *later.end()));
            } else if found.is_some() {
                break;
            }
            end = start;
        }
        found
    }

    pub fn sources_at(&self, second: u64) -> BTreeSet<Source> {
        let covering = self.read.iter().filter(|read| read.seconds().contains(&second));
        covering.map(|read| read.source).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HALL: ChannelId = ChannelId([1; 16]);
    const ATTIC: ChannelId = ChannelId([2; 16]);

    /// The relays with these numbers were read, and the hall spoke at these seconds.
    fn findings(seconds: RangeInclusive<u64>, sources: &[u8], said: &[u64]) -> Findings {
        let (from, until) = seconds.clone().into_inner();
        let read = sources.iter().map(|&n| Read { source: Source([n; 8]), from, until }).collect();
        let said = said.iter().map(|&second| (second, ShortId([second as u8; 12]))).collect();
        Findings { seconds, read, ids: [(HALL, said), (ATTIC, Vec::new())].into() }
    }

    fn claims(tallies: &[Tally], channel: ChannelId) -> Vec<(u8, u64, u64)> {
        let read = tallies.iter().filter(|it| it.channel == channel).flat_map(|it| &it.read);
        read.map(|read| (read.source.0[0], read.from, read.until)).collect()
    }

    #[test]
    fn a_silence_is_signed_with_the_next_word_or_on_request() {
        let mut progress = Progress::default();
        assert!(progress.go_on(findings(0..=9, &[1, 2], &[])).is_empty());
        let spoken = progress.go_on(findings(10..=19, &[1], &[15]));
        assert_eq!((claims(&spoken, HALL), spoken.len()), (vec![(1, 0, 19), (2, 0, 9)], 1));
        let silent = progress.sign_silences();
        assert_eq!((claims(&silent, ATTIC), silent.len()), (vec![(1, 0, 19), (2, 0, 9)], 1));
        assert!(progress.sign_silences().is_empty());
    }

    #[test]
    fn no_silence_is_claimed_across_time_that_was_passed_over() {
        let mut progress = Progress::default();
        progress.go_on(findings(0..=9, &[1], &[]));
        assert_eq!(claims(&progress.go_on(findings(50..=59, &[1], &[])), HALL), [(1, 0, 9)]);
        assert_eq!(
            claims(&progress.go_back(findings(10..=49, &[1], &[20])), HALL),
            [(1, 50, 59), (1, 10, 49)]
        );
        assert!(progress.sign_silences().is_empty());
    }

    #[test]
    fn a_second_reading_does_not_repeat_a_claim_whose_ids_it_may_lack() {
        let mut progress = Progress::default();
        progress.go_on(findings(0..=9, &[1], &[5]));
        assert_eq!(claims(&progress.go_back(findings(0..=9, &[2], &[])), HALL), [(2, 0, 9)]);
    }

    #[test]
    fn the_last_moments_are_tallied_apart_and_read_again() {
        let (mut progress, mut found) = (Progress::default(), findings(0..=39, &[1], &[35]));
        let early = found.take_after(9);
        assert_eq!([HALL, ATTIC].map(|it| claims(&early, it)), [[(1, 10, 39)]; 2]);
        assert!(progress.go_on(found).is_empty());
        assert_eq!((progress.next_s, progress.sources_at(10).len()), (10, 0));
    }

    #[test]
    fn the_newest_stretch_that_is_wanted_is_found_whole() {
        let mut progress = Progress::default();
        for (seconds, sources) in
            [(0..=9, &[][..]), (10..=19, &[1, 2]), (20..=29, &[2]), (30..=39, &[]), (40..=49, &[1])]
        {
            progress.go_on(findings(seconds, sources, &[]));
        }
        let lacks_first = |_, read: &BTreeSet<Source>| !read.contains(&Source([1; 8]));
        assert_eq!(progress.newest([], lacks_first), Some(20..=39));
        assert_eq!(
            progress.newest([5], |second, read| second < 5 && lacks_first(0, read)),
            Some(0..=4)
        );
    }
}
