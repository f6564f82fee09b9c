//! What a sync asks of a relay without feeds.
//!
//! Such a relay may drop live events for a slow reader without saying so, and it cannot say how far it has sent. So every
//! sync asks it for the rotations that it has stored since the last one, and now and then for the other control events.
//!
//! The question for anyone's rotations is short, and usually all that is needed. But anyone can fill its answer. Then each
//! tier of staff is asked about by name, and nobody can bury a senior's rotation.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::{Filter, Key};

use super::frames;
use super::listing::Slice;
use crate::context::Context;

/// The newest envelopes that one question takes. Control events lead to those before them.
const NEWEST: usize = 4;

/// An answer with more bytes than this has something in it other than rotations.
const USUAL_BYTES: usize = 8 << 10;

/// How long the short question is left out after its answer was crowded.
const CROWDED: Duration = Duration::from_secs(120);

/// The least time between questions for all control events, and the time for each member of staff that they must name.
const SWEEP: Duration = Duration::from_secs(20);
const SWEEP_PER_AUTHOR: Duration = Duration::from_millis(500);

/// The streams that a sync checks, with the numbers of their feeds.
#[derive(Debug, Default)]
pub struct Checked {
    /// It has no feed while junk has paused it.
    pub rotations: Option<(Option<u32>, Arc<Filter>)>,
    pub control: Vec<(u32, Arc<Filter>)>,
}

#[derive(Debug)]
struct Question {
    feed: u32,
    filter: Filter,
    is_for_anyone: bool,
}

/// How far the answered syncs of a connection have reached.
#[derive(Debug, Default)]
pub struct Rechecked {
    /// When the last was asked, in Unix milliseconds.
    checked_ms: Option<u64>,
    /// The same of the last that asked for all control events, and by our other clock too.
    swept: Option<(u64, Duration)>,
    crowded_until: Duration,
}

/// The questions of one sync.
#[derive(Debug)]
pub struct Recheck {
    pub asked_ms: u64,
    /// When it was asked, if it asks for all control events.
    sweeps: Option<Duration>,
    streams: Checked,
    /// The date from which it asks for rotations.
    since: u64,
    limit: usize,
    /// The last is the one that has been asked.
    questions: Vec<Question>,
    answer: Answer,
}

/// What has come for one question.
#[derive(Debug, Default)]
struct Answer {
    count: usize,
    bytes: usize,
    has_stranger: bool,
}

impl Recheck {
    pub fn new(
        streams: Checked,
        page_size: usize,
        done: &mut Rechecked,
        context: &Context,
    ) -> Self {
        let checked_ms = *done.checked_ms.get_or_insert(context.unix_ms);
        let (swept_ms, swept_at) = *done.swept.get_or_insert((context.unix_ms, context.now));
        let authors: usize = streams.control.iter().map(|(_, each)| each.authors.len()).sum();
        let sweeps = context.now >= swept_at + SWEEP.max(SWEEP_PER_AUTHOR * authors as u32);
        let questions = streams.control.iter().filter(|_| sweeps).map(|(feed, filter)| Question {
            feed: *feed,
            filter: Filter { since: since(swept_ms, context), ..Filter::clone(filter) },
            is_for_anyone: false,
        });
        let mut recheck = Self {
            asked_ms: context.unix_ms,
            sweeps: sweeps.then_some(context.now),
            since: since(checked_ms, context),
            limit: NEWEST.min(page_size),
            questions: questions.collect(),
            answer: Answer::default(),
            streams,
        };
        match &recheck.streams.rotations {
            Some((Some(feed), filter)) if context.now >= done.crowded_until => {
                let filter = Filter { since: recheck.since, ..Filter::clone(filter) };
                recheck.questions.push(Question { feed: *feed, filter, is_for_anyone: true });
            }
            _ => recheck.ask_each_tier(),
        }
        recheck
    }

    fn ask_each_tier(&mut self) {
        let Some((_, rotations)) = &self.streams.rotations else { return };
        let since = self.since;
        self.questions.extend(self.streams.control.iter().map(|(feed, tier)| Question {
            feed: *feed,
            filter: Filter { since, authors: tier.authors.clone(), ..Filter::clone(rotations) },
            is_for_anyone: false,
        }));
    }

    /// The next `REQ`.
    pub fn ask(&mut self, subscription: u64) -> String {
        self.answer = Answer::default();
        let Some(Question { filter, .. }) = self.questions.last() else {
            return frames::nothing(subscription);
        };
        let slice = Slice { since: filter.since, until: None, buckets: None, limit: self.limit };
        frames::stored(subscription, filter, &slice)
    }

    /// Counts an event of the answer. Gives the feed that should have brought it, unless it is more than was asked for.
    pub fn count(&mut self, author: Option<Key>, bytes: usize) -> Option<u32> {
        let feed = self.questions.last().filter(|_| self.answer.count < self.limit)?.feed;
        let is_staff = |key| self.streams.control.iter().any(|(_, of)| of.authors.contains(&key));
        self.answer.has_stranger |= !author.is_some_and(is_staff);
        self.answer.count += 1;
        self.answer.bytes += bytes;
        Some(feed)
    }

    /// An answer has ended. Returns whether there is more to ask.
    pub fn answered(&mut self, done: &mut Rechecked, context: &Context) -> bool {
        let Answer { count, bytes, has_stranger } = self.answer;
        let is_crowded = count == self.limit || bytes > USUAL_BYTES || has_stranger;
        if self.questions.pop().is_some_and(|question| question.is_for_anyone) && is_crowded {
            done.crowded_until = context.now + CROWDED;
            self.ask_each_tier();
        }
        if self.questions.is_empty() {
            done.checked_ms = Some(self.asked_ms);
            done.swept = self.sweeps.map(|at| (self.asked_ms, at)).or(done.swept);
        }
        !self.questions.is_empty()
    }
}

/// The earliest date of an envelope that arrived after `unix_ms`.
fn since(unix_ms: u64, context: &Context) -> u64 {
    (unix_ms.min(context.unix_ms) / 1000).saturating_sub(context.config.clock_slack.as_secs())
}
