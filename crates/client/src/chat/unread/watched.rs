//! The channels that are being watched, out of those that the caller has listed.
//!
//! In a busy community the first unread channel of a list is near its head. So the rest of a list is watched only once a relay
//! has had nothing for the head.

use std::collections::BTreeSet;

use folkmoot_protocol::ids::ChannelId;

use super::rows::Rows;
use crate::Watchlist;
use crate::limits::UNREAD_LIST_HEAD;

#[derive(Debug, Clone, Copy)]
pub struct Entry {
    /// The Unix millisecond up to which it has been read.
    pub read_ms: u64,
    /// Its nearest place in a list, unless it is wanted for its own sake.
    pub place: Option<u32>,
    added: Round,
}

/// Counts the times that channels have been added.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round(u32);

#[derive(Debug, Default)]
pub struct Change {
    pub added: usize,
    pub has_shrunk: bool,
    /// The channels whose read marks are earlier than they were.
    pub moved_back: BTreeSet<ChannelId>,
}

#[derive(Debug, Default)]
pub struct Watched {
    listed: Watchlist,
    /// In order, with an entry for each.
    channels: Box<[ChannelId]>,
    entries: Box<[Entry]>,
    pub round: Round,
    /// A relay has answered for all that was added up to this one.
    answered: Round,
    /// Some list is not watched to its end.
    has_tails: bool,
}

impl Watched {
    /// In order.
    pub fn channels(&self) -> &[ChannelId] {
        &self.channels
    }

    pub fn iter(&self) -> impl Iterator<Item = (ChannelId, Entry)> {
        self.channels.iter().copied().zip(self.entries.iter().copied())
    }

    pub fn get(&self, channel: ChannelId) -> Option<Entry> {
        Some(self.entries[self.channels.binary_search(&channel).ok()?])
    }

    pub fn set(&mut self, listed: Watchlist) -> Change {
        self.listed = listed;
        self.choose()
    }

    /// These have been found unread.
    pub fn strike(&mut self, channels: &BTreeSet<ChannelId>) -> Change {
        self.listed.each.retain(|(channel, _)| !channels.contains(channel));
        for list in &mut self.listed.first_of {
            if let Some(first) = list.iter().position(|(channel, _)| channels.contains(channel)) {
                list.truncate(first);
                list.shrink_to_fit();
            }
        }
        self.choose()
    }

    /// A look has ended that began in this round.
    pub fn note_answered(&mut self, round: Round) -> Change {
        let is_news = round > self.answered;
        self.answered = self.answered.max(round);
        if is_news && self.has_tails { self.choose() } else { Change::default() }
    }

    fn choose(&mut self) -> Change {
        // Each comes with whether it is in a tail that is not due yet, and with its place.
        let mut wanted = Vec::from_iter(self.listed.each.iter().map(|&mark| (mark, false, None)));
        for list in &self.listed.first_of {
            let is_answered = |it| self.get(it).is_some_and(|entry| entry.added <= self.answered);
            let is_head_quiet = list.iter().take(UNREAD_LIST_HEAD).all(|it| is_answered(it.0));
            wanted.extend(list.iter().enumerate().map(|(place, &mark)| {
                (mark, !is_head_quiet && place >= UNREAD_LIST_HEAD, Some(place as u32))
            }));
        }
        wanted.sort_by_key(|&((channel, _), can_wait, place)| (channel, can_wait, place));
        wanted.dedup_by_key(|((channel, _), ..)| *channel);
        let (next, mut change) = (Round(self.round.0 + 1), Change::default());
        let (mut rows, mut has_tails) = (Rows::of(&self.channels), false);
        let chosen = wanted.into_iter().filter_map(|((channel, read_ms), can_wait, place)| {
            let before = rows.find(channel).map(|row| self.entries[row]);
            if can_wait && before.is_none() {
                has_tails = true;
                return None;
            }
            change.added += usize::from(before.is_none());
            change.moved_back.extend(before.filter(|it| read_ms < it.read_ms).map(|_| channel));
            Some((channel, Entry { read_ms, place, added: before.map_or(next, |it| it.added) }))
        });
        let (channels, entries): (Vec<_>, Vec<_>) = chosen.unzip();
        change.has_shrunk = channels.len() - change.added < self.channels.len();
        (self.channels, self.entries) = (channels.into(), entries.into());
        self.has_tails = has_tails;
        if change.added > 0 {
            self.round = next;
        }
        change
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn channel(number: usize) -> ChannelId {
        ChannelId((number as u128).to_be_bytes())
    }

    fn list(numbers: std::ops::Range<usize>) -> Vec<(ChannelId, u64)> {
        numbers.map(|number| (channel(number), 0)).collect()
    }

    #[test]
    fn a_list_is_watched_past_its_head_once_that_is_quiet_and_ends_at_its_first_mark() {
        let mut watched = Watched::default();
        let change = watched.set(Watchlist { each: list(500..502), first_of: vec![list(0..900)] });
        assert_eq!(change.added, UNREAD_LIST_HEAD + 2);
        assert_eq!(watched.note_answered(watched.round).added, 900 - UNREAD_LIST_HEAD - 2);
        assert_eq!([1, 500].map(|it| watched.get(channel(it)).unwrap().place), [Some(1), None]);
        assert!(watched.strike(&[channel(2), channel(501)].into()).has_shrunk);
        assert_eq!(watched.channels(), [0, 1, 500].map(channel));
    }

    #[test]
    fn a_new_head_does_not_drop_a_tail_that_is_watched_already() {
        let mut watched = Watched::default();
        watched.set(Watchlist { each: Vec::new(), first_of: vec![list(1..900)] });
        watched.note_answered(watched.round);
        let change = watched.set(Watchlist { each: Vec::new(), first_of: vec![list(0..900)] });
        assert_eq!((change.added, change.has_shrunk, watched.entries.len()), (1, false, 900));
    }
}
