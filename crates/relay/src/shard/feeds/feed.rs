//! One feed: an offset in the log, and the rules for sending and skipping what lies after it.

use std::sync::Arc;

use folkmoot_feeds::limits::{SKIP_AFTER, skip_after};
use folkmoot_feeds::{Form, Reply};
use parking_lot::RwLock;

use super::ticks::FeedMode;
use crate::allowance::Claim;
use crate::feeds::{Direction, Entry, Log, Millis, Past, Records, Selector, Topic};
use crate::shard::ConnectionKey;

/// A feed that has to skip what is no longer in memory still sends what arrived this recently.
const STILL_SENT_MS: Millis = 1_000;

/// A reader who is too slow for a busy address is still sent this many envelopes from the quiet ones.
const SPARED_BY_A_SKIP: usize = 16;

/// A feed with more addresses or write keys than this skips without asking whether anything older matches.
const MOST_PASTS: usize = 64;

#[derive(Debug)]
pub struct Feed {
    pub connection: ConnectionKey,
    pub number: u32,
    pub mode: FeedMode,
    pub form: Form,
    pub selector: Selector,
    /// Every match below this has been sent or skipped.
    pub offset: u64,
    /// Until the feed has first caught up.
    pub opened_at: Option<Millis>,
    /// Until the feed is first read: pasts that between them cover every match. `None` if there would be too many.
    pub pasts: Option<Box<[Arc<Past>]>>,
    pub claim: Option<Box<Claim>>,
}

/// Where a feed finds its matches.
#[derive(Debug)]
pub struct Source<'a> {
    pub log: &'a Log,
    /// Those that the index has noted, if it has them all, and the offset up to which it has followed the log.
    pub noted: Option<(&'a [u64], u64)>,
}

/// What a shard's feeds have sent, for the metrics.
#[derive(Debug, Default)]
pub struct Tally {
    pub envelopes: usize,
    pub ids: usize,
    pub skips: usize,
    pub visits: usize,
    pub stirs: usize,
}

impl Feed {
    /// Picks the pasts that can show that nothing which the log has dropped matches.
    pub fn consult_pasts(&mut self, log: &RwLock<Log>) {
        let Selector { addresses, conditions, .. } = &self.selector;
        // A feed from the beginning is usually for a new write key at old addresses, one of which is the reader's own.
        let topics: Vec<_> = match self.offset == 0 && conditions.write_keys().len() > 0 {
            true => conditions.write_keys().copied().map(Topic::WriteKey).collect(),
            false => addresses.iter().copied().map(Topic::Address).collect(),
        };
        if topics.len() <= MOST_PASTS {
            let mut log = log.write();
            self.pasts = Some(topics.into_iter().map(|topic| log.past(topic)).collect());
        }
    }

    /// The feed cannot be read until these have been looked up.
    pub fn unknown_pasts(&self) -> impl Iterator<Item = &Arc<Past>> {
        let all = self.pasts.iter().flatten().chain(self.selector.conditions.pasts());
        all.filter(|past| !past.is_known())
    }

    /// Writes records until `records` holds `room` bytes. Returns whether the feed has caught up with the log.
    pub fn send(
        &mut self,
        Source { log, noted }: Source<'_>,
        now: Millis,
        room: usize,
        records: &mut Records,
        tally: &mut Tally,
        visits: &mut usize,
    ) -> bool {
        let (pasts, offset) = (self.pasts.take(), self.offset);
        let noted = noted.filter(|_| offset >= log.floor());
        let nothing_dropped =
            pasts.is_some_and(|pasts| pasts.iter().all(|past| past.dropped_end() <= offset));
        if offset < log.floor() && !nothing_dropped {
            let recent = log.offset_at(now.saturating_sub(STILL_SENT_MS));
            self.skip(recent, "it is no longer in memory", records, tally);
        }

        // A reader who has just come back should see what is new before what it missed.
        let patience = self.opened_at.map_or(skip_after(self.mode.priority), |_| SKIP_AFTER);
        let patience = self.mode.interval + patience.as_millis() as Millis;
        let takes_ephemeral = self.mode.priority.carries_ephemeral();
        let is_carried = |entry: &&Entry| takes_ephemeral || !entry.ephemeral;
        let end = noted.map_or(log.head(), |(_, end)| end);
        let searched = (noted.is_none())
            .then(|| log.matches(&self.selector, self.offset..end, Direction::OldestFirst, visits));
        let noted = noted.map_or(&[][..], |(offsets, _)| offsets).iter().map(|&at| log.entry(at));
        let noted = noted.filter(|entry| self.selector.dates.contains(&entry.created_at));
        let matches = noted.chain(searched.into_iter().flatten());
        let mut matches = matches.filter(is_carried).peekable();
        let Some(waiting_since) = matches.peek().map(|oldest| oldest.arrival.at) else {
            self.offset = end;
            return true;
        };
        if now > waiting_since.max(self.opened_at.unwrap_or(0)) + patience {
            drop(matches);
            let spared = log.quietest(&self.selector, self.offset..log.head(), SPARED_BY_A_SKIP);
            for entry in spared.into_iter().filter(is_carried) {
                self.write(entry, room, records, tally);
            }
            self.skip(log.head(), "the reader is too slow", records, tally);
            return true;
        }

        while let Some(entry) = matches.next_if(|_| records.len() < room) {
            self.write(entry, room, records, tally);
        }
        self.offset = matches.peek().map_or(end, |next| next.arrival.offset);
        self.mode.last_sent_at = now;
        records.reply(&Reply::Reached { feed: self.number, offset: self.offset });
        self.offset == end
    }

    fn write(&self, entry: &Entry, room: usize, records: &mut Records, tally: &mut Tally) {
        let fits = records.len() < room;
        if fits
            && (entry.ephemeral || self.form.takes_whole(entry.content_bytes) && !entry.refilled)
        {
            let with_key = self.selector.conditions.write_keys().len() != 1;
            let with_signature = entry.ephemeral || self.form.signatures;
            records.event(self.number, &entry.envelope, with_key, with_signature);
            tally.envelopes += 1;
        } else if !entry.ephemeral {
            records.id(self.number, entry.id);
            tally.ids += 1;
        }
    }

    fn skip(&mut self, offset: u64, why: &str, records: &mut Records, tally: &mut Tally) {
        let Self {
            connection, number: feed, mode: FeedMode { priority, .. }, offset: from, ..
        } = *self;
        tracing::debug!(?connection, feed, ?priority, from, to = offset, "skipping: {why}");
        tally.skips += 1;
        self.offset = offset;
        records.reply(&Reply::Skipped { feed, offset });
    }
}
