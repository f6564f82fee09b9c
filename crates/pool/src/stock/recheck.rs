//! What a sync asks of a relay without feeds.
//!
//! Such a relay may drop live events for a slow reader without saying so, and it cannot say how far it has sent. So every
//! sync asks it for the rotations that it has stored since the last one, and now and then for the other control events.
//!
//! The question for anyone's rotations is short, and usually all that is needed. But anyone can fill its answer. Then the staff
//! are asked about by name. If they fill that answer too, each tier is, and nobody can bury a senior's rotation. Whoever fills
//! a tier's answer, or makes it large, is left out of it, and asked about apart from the date of what we have seen. So it does
//! not all come again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::{Filter, Key};

use super::frames;
use super::listing::Slice;
use super::pages::{Answer, Hint, Pages};
use crate::context::Context;
use crate::stream::{Seen, burst_page};

/// The newest envelopes that one question takes. Control events lead to those before them.
const NEWEST: usize = 4;

/// An answer with more bytes than this has something in it other than rotations.
const USUAL_BYTES: usize = 8 << 10;

/// Times that one sync asks about a tier again without whoever filled the answer.
const PASSED_OVER: usize = 3;

/// Authors that one sync asks about apart, seniors first.
const APART: usize = 4;

/// The most staff that one question names together, so that it fits 64 KB.
const STAFF_TOGETHER: usize = 900;

/// How long the short question is left out after its answer was crowded.
const CROWDED: Duration = Duration::from_secs(120);

/// The least time between questions for all control events, and the time for each member of staff that they must name. It counts
/// from their last answer. They take a round trip for each tier, so on a slow line no quick sync would otherwise come in between.
const SWEEP: Duration = Duration::from_secs(20);
const SWEEP_PER_AUTHOR: Duration = Duration::from_millis(500);

/// The streams that a sync checks, with the numbers of their feeds.
#[derive(Debug, Default)]
pub struct Checked {
    /// It has no feed while junk has paused it.
    pub rotations: Option<(Option<u32>, Arc<Filter>)>,
    pub control: Vec<(u32, Arc<Filter>)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    AnyonesRotations,
    /// Those of all the tiers. It takes one round trip, so strangers cannot make a sync on a slow line too old to count.
    StaffsRotations,
    Rotations,
    Control,
}

#[derive(Debug)]
struct Question {
    subject: Subject,
    /// Unset if that depends on the author's tier.
    feed: Option<u32>,
    filter: Filter,
    limit: usize,
    passed_over: usize,
}

/// How far the answered syncs of a connection have reached.
#[derive(Debug, Default)]
pub struct Rechecked {
    /// When the last was asked, in Unix milliseconds.
    checked_ms: Option<u64>,
    /// The same of the last that asked for all control events, and when it was answered.
    swept: Option<(u64, Duration)>,
    crowded_until: Duration,
    /// Those who have crowded an answer, with the date of the newest that they had in it.
    busy: BTreeMap<(Subject, Key), u64>,
}

impl Rechecked {
    fn has_busy_staff(&self, since: u64) -> bool {
        let mut busy = self.busy.iter();
        busy.any(|(&(subject, _), &date)| subject == Subject::Rotations && date >= since)
    }

    /// For an event by staff that has come in another way. If it is large, no sync need bring it again.
    pub fn note(&mut self, seen: Seen, is_among_rotations: bool) {
        let subjects = [Some(Subject::Control), is_among_rotations.then_some(Subject::Rotations)];
        for subject in subjects.into_iter().flatten().filter(|_| seen.bytes > USUAL_BYTES) {
            let newest = self.busy.entry((subject, seen.author)).or_default();
            *newest = seen.date.max(*newest);
        }
    }
}

/// The questions of one sync.
#[derive(Debug)]
pub struct Recheck {
    pub asked_ms: u64,
    /// It asks for all control events.
    sweeps: bool,
    streams: Checked,
    /// The date from which it asks for rotations.
    since: u64,
    page_size: usize,
    /// The last is the one that has been asked.
    questions: Vec<Question>,
    answer: Vec<Seen>,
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
        let mut recheck = Self {
            asked_ms: context.unix_ms,
            sweeps,
            streams,
            since: since(checked_ms, context),
            page_size,
            questions: Vec::new(),
            answer: Vec::new(),
        };
        if sweeps {
            recheck.ask_each_tier(Subject::Control, since(swept_ms, context), done, context);
        }
        let is_crowded = context.now < done.crowded_until || done.has_busy_staff(recheck.since);
        match &recheck.streams.rotations {
            Some((Some(feed), filter)) if !is_crowded => recheck.questions.push(Question {
                subject: Subject::AnyonesRotations,
                feed: Some(*feed),
                filter: Filter { since: recheck.since, ..Filter::clone(filter) },
                limit: NEWEST.min(page_size),
                passed_over: 0,
            }),
            _ => recheck.ask_staff(done, context),
        }
        recheck
    }

    fn ask_staff(&mut self, done: &mut Rechecked, context: &Context) {
        let tiers = self.streams.control.iter().map(|(_, tier)| &tier.authors);
        let authors: BTreeSet<_> = tiers.clone().flatten().copied().collect();
        let is_together = tiers.len() > 1
            && tiers.clone().all(|tier| !tier.is_empty())
            && authors.len() <= STAFF_TOGETHER
            && !done.has_busy_staff(self.since);
        match &self.streams.rotations {
            Some((_, rotations)) if is_together => self.questions.push(Question {
                subject: Subject::StaffsRotations,
                feed: None,
                filter: Filter { since: self.since, authors, ..Filter::clone(rotations) },
                limit: NEWEST.min(self.page_size),
                passed_over: 0,
            }),
            _ => self.ask_each_tier(Subject::Rotations, self.since, done, context),
        }
    }

    fn ask_each_tier(
        &mut self,
        subject: Subject,
        since: u64,
        done: &mut Rechecked,
        context: &Context,
    ) {
        done.busy.retain(|&(of, _), date| of != subject || *date >= since);
        let latest = (context.unix_ms / 1000).saturating_add(context.config.clock_slack.as_secs());
        let (mut apart, limit) = (Vec::new(), NEWEST.min(self.page_size));
        for (feed, tier) in &self.streams.control {
            let place = match (subject, &self.streams.rotations) {
                (Subject::Control, _) => tier,
                (_, Some((_, rotations))) => rotations,
                (_, None) => return,
            };
            let question = |since, authors| {
                let filter = Filter { since, authors, ..Filter::clone(place) };
                Question { subject, feed: Some(*feed), filter, limit, passed_over: 0 }
            };
            let mut rest = tier.authors.clone();
            for (&(_, author), &date) in done.busy.iter().filter(|((of, _), _)| *of == subject) {
                // Whoever dates things far ahead hides nothing but their own events.
                if rest.remove(&author) && date < latest && apart.len() < APART {
                    apart.push(question(date.saturating_add(1), [author].into()));
                }
            }
            if !rest.is_empty() || tier.authors.is_empty() {
                self.questions.push(question(since, rest));
            }
        }
        self.questions.extend(apart);
    }

    /// The next `REQ`.
    pub fn ask(&mut self, subscription: u64) -> String {
        self.answer.clear();
        let Some(Question { filter, limit, .. }) = self.questions.last() else {
            return frames::nothing(subscription);
        };
        let slice = Slice { since: filter.since, until: None, buckets: None, limit: *limit };
        frames::stored(subscription, filter, &slice)
    }

    /// Counts an event of the answer. Gives the feed that should have brought it, unless it was not asked for.
    pub fn count(&mut self, seen: Seen) -> Option<u32> {
        let Question { feed, filter, limit, .. } = self.questions.last()?;
        let is_asked_for = self.answer.len() < *limit
            && seen.date >= filter.since
            && (filter.authors.is_empty() || filter.authors.contains(&seen.author));
        let mut tiers = self.streams.control.iter();
        let of_tier = tiers.find(|(_, tier)| tier.authors.contains(&seen.author));
        let feed = feed.or(of_tier.map(|&(feed, _)| feed)).filter(|_| is_asked_for)?;
        self.answer.push(seen);
        Some(feed)
    }

    /// An answer has ended. Returns whether there is more to ask.
    pub fn answered(
        &mut self,
        (pages, hint): (&mut Pages, Option<Hint>),
        done: &mut Rechecked,
        context: &Context,
    ) -> bool {
        let (count, limit) = (self.answer.len(), self.questions.last().map(|asked| asked.limit));
        let is_full = limit
            .is_some_and(|limit| pages.ended(Answer { limit, count, hint, is_one_second: false }));
        let longer = burst_page(&self.answer)
            .filter(|&longer| limit == Some(count) && longer <= self.page_size);
        let is_large = self.answer.iter().map(|seen| seen.bytes).sum::<usize>() > USUAL_BYTES;
        let is_staff = |seen: &Seen| {
            self.streams.control.iter().any(|(_, tier)| tier.authors.contains(&seen.author))
        };
        let has_stranger = !self.answer.iter().all(is_staff);
        match self.questions.pop() {
            Some(Question { subject: Subject::AnyonesRotations, .. })
                if is_full || is_large || has_stranger =>
            {
                done.crowded_until = context.now + CROWDED;
                match has_stranger {
                    true => self.ask_staff(done, context),
                    false => self.ask_each_tier(Subject::Rotations, self.since, done, context),
                }
            }
            Some(Question { subject: Subject::StaffsRotations, .. }) if is_full || is_large => {
                self.ask_each_tier(Subject::Rotations, self.since, done, context);
            }
            Some(question @ Question { subject: Subject::Rotations, .. }) if longer.is_some() => {
                self.questions.extend(longer.map(|limit| Question { limit, ..question }));
            }
            Some(question) if is_full || is_large => self.pass_over(question, is_full, done),
            _ => {}
        }
        if self.questions.is_empty() {
            done.checked_ms = Some(self.asked_ms);
            done.swept = self.sweeps.then_some((self.asked_ms, context.now)).or(done.swept);
        }
        !self.questions.is_empty()
    }

    /// Sets apart whoever did most to crowd an answer. If it was full, the rest are asked about again.
    fn pass_over(&mut self, mut question: Question, is_full: bool, done: &mut Rechecked) {
        let mut shares = BTreeMap::<Key, (usize, u64)>::new();
        for seen in &self.answer {
            let (share, newest) = shares.entry(seen.author).or_default();
            *share += if is_full { 1 } else { seen.bytes };
            *newest = seen.date.max(*newest);
        }
        let busiest = shares.iter().min_by_key(|(_, share)| Reverse(**share));
        let Some((&author, &(_, newest))) = busiest else { return };
        if !question.filter.authors.remove(&author) {
            return;
        }
        done.busy.insert((question.subject, author), newest);
        // Enough different authors have had the last word for one of them to cite what lies below.
        let heard = question.passed_over + shares.len();
        if is_full && heard <= PASSED_OVER && !question.filter.authors.is_empty() {
            (question.limit, question.passed_over) =
                (NEWEST.min(self.page_size), question.passed_over + 1);
            self.questions.push(question);
        }
    }
}

/// The earliest date of an envelope that arrived after `unix_ms`.
fn since(unix_ms: u64, context: &Context) -> u64 {
    (unix_ms.min(context.unix_ms) / 1000).saturating_sub(context.config.clock_slack.as_secs())
}
