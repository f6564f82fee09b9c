//! What the envelopes of one look say about each channel.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::wire::ShortId;

use crate::limits::UNREAD_BYTES_OF_ONE;

/// What was known of a channel before the look.
#[derive(Debug, Clone, Copy)]
pub struct Watch {
    /// The Unix millisecond up to which it has been read.
    pub read_ms: u64,
    /// The relay has shown that it has no unread post from before this Unix second.
    pub quiet_before: Option<u64>,
    /// That was in its last answer.
    pub is_current: bool,
    /// See [`super::watched::Entry::place`].
    pub place: Option<u32>,
}

impl Watch {
    /// The first Unix second that may have news.
    pub fn since(self) -> u64 {
        (self.read_ms / 1000).max(self.quiet_before.unwrap_or_default())
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Seen {
    Post {
        author: MemberKey,
        id: MessageId,
        sent_ms: u64,
    },
    Deletion {
        author: MemberKey,
        of: MessageId,
    },
    /// It is the member's to read, and may be a post.
    Unopened,
}

/// The latest Unix millisecond that a channel's news may be from, with the author and id of its post unless it could not be opened.
pub type News = (u64, Option<(MemberKey, MessageId)>);

#[derive(Debug, Default)]
pub struct Tally {
    /// The channels with no news so far, each with the bytes that it has brought.
    quiet: BTreeMap<ChannelId, (Watch, usize)>,
    counted: BTreeSet<ShortId>,
    /// The unread posts of the present answer, which may yet bring their deletions.
    posts: Vec<(ChannelId, (MemberKey, MessageId), u64)>,
    deleted: BTreeSet<(ChannelId, (MemberKey, MessageId))>,
    news: BTreeMap<ChannelId, News>,
}

impl Tally {
    pub fn new(watches: BTreeMap<ChannelId, Watch>) -> Self {
        let quiet = watches.into_iter().map(|(channel, watch)| (channel, (watch, 0)));
        Self { quiet: quiet.collect(), ..Self::default() }
    }

    /// The Unix second from which a channel must be read, unless it has shown news.
    pub fn since(&self, channel: ChannelId) -> Option<u64> {
        self.quiet.get(&channel).map(|(watch, _)| watch.since())
    }

    /// Gives up on the other channels, which then count as neither quiet nor unread.
    pub fn keep_to(&mut self, is_wanted: impl Fn(&ChannelId) -> bool) {
        self.quiet.retain(|channel, _| is_wanted(channel));
    }

    /// Says whether an envelope is worth opening.
    pub fn count(&mut self, channel: ChannelId, id: ShortId, date: u64) -> bool {
        self.since(channel).is_some_and(|since| since <= date) && self.counted.insert(id)
    }

    /// A channel with more than can be read through may have a post under it.
    pub fn charge(&mut self, channel: ChannelId, size: usize) {
        let Some((_, bytes)) = self.quiet.get_mut(&channel) else { return };
        *bytes += size;
        if *bytes > UNREAD_BYTES_OF_ONE {
            self.note(channel, Seen::Unopened);
        }
    }

    pub fn note(&mut self, channel: ChannelId, seen: Seen) {
        let Some((watch, _)) = self.quiet.get(&channel) else { return };
        match seen {
            Seen::Post { sent_ms, .. } if sent_ms <= watch.read_ms => {}
            Seen::Post { author, id, sent_ms } => self.posts.push((channel, (author, id), sent_ms)),
            Seen::Deletion { author, of } => _ = self.deleted.insert((channel, (author, of))),
            Seen::Unopened => self.add_news(channel, (u64::MAX, None)),
        }
    }

    /// Answers go back in time, so no later one has the deletion of a post in this one.
    pub fn end_answer(&mut self) {
        for (channel, post, sent_ms) in std::mem::take(&mut self.posts) {
            if !self.deleted.contains(&(channel, post)) {
                self.add_news(channel, (sent_ms, Some(post)));
            }
        }
    }

    fn add_news(&mut self, channel: ChannelId, news: News) {
        self.quiet.remove(&channel);
        let newest = self.news.entry(channel).or_default();
        *newest = news.max(*newest);
    }

    /// The channels that have shown news since the last call.
    pub fn take_news(&mut self) -> BTreeMap<ChannelId, News> {
        std::mem::take(&mut self.news)
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_protocol::ids::PublicKey;

    use super::*;

    const HALL: ChannelId = ChannelId([1; 16]);
    const ANN: MemberKey = PublicKey([1; 32]);
    const BO: MemberKey = PublicKey([2; 32]);
    const POST: MessageId = MessageId([7; 20]);

    fn read_until(read_ms: u64) -> Tally {
        let watch = Watch { read_ms, quiet_before: None, is_current: false, place: None };
        Tally::new([(HALL, watch)].into())
    }

    fn has_news(seen: &[Seen]) -> bool {
        let mut tally = read_until(5_400);
        seen.iter().for_each(|&seen| tally.note(HALL, seen));
        tally.end_answer();
        let has_news = tally.take_news().contains_key(&HALL);
        assert_eq!(tally.since(HALL).is_none(), has_news);
        has_news
    }

    fn post(sent_ms: u64) -> Seen {
        Seen::Post { author: ANN, id: POST, sent_ms }
    }

    #[test]
    fn the_millisecond_decides_within_the_second_that_was_last_read() {
        assert!(read_until(5_400).count(HALL, ShortId([0; 12]), 5));
        assert!(!read_until(5_400).count(HALL, ShortId([0; 12]), 4));
        assert_eq!([5_399, 5_400, 5_401].map(|ms| has_news(&[post(ms)])), [false, false, true]);
    }

    #[test]
    fn only_its_authors_deletion_takes_a_post_back_in_whichever_order_they_come() {
        for (author, stays) in [(ANN, false), (BO, true)] {
            let deletion = Seen::Deletion { author, of: POST };
            assert_eq!(has_news(&[post(6_000), deletion]), stays);
            assert_eq!(has_news(&[deletion, post(6_000)]), stays);
        }
    }

    #[test]
    fn a_channel_with_too_much_to_read_through_may_have_news_but_repeats_do_not_count() {
        let mut tally = read_until(0);
        assert_eq!([(); 3].map(|()| tally.count(HALL, ShortId([1; 12]), 9)), [true, false, false]);
        tally.charge(HALL, UNREAD_BYTES_OF_ONE);
        assert!(tally.take_news().is_empty());
        tally.charge(HALL, 1);
        assert!(!tally.count(HALL, ShortId([2; 12]), 9));
        assert!(tally.take_news().contains_key(&HALL));
    }
}
