//! Learning that a relay had no control event that we lack, at the moment when we asked it.
//!
//! The answer to a sync is not enough, because most relays send only ids. The relay counts as synced once everything that
//! it named before that answer has arrived, from anyone. Syncs also keep the connection alive and measure the round trip.

use std::time::Duration;

use folkmoot_feeds::{Priority, Request};

use super::Reading;
use crate::budget::Retry;
use crate::connection::{Channel, MAX_SYNCS};
use crate::context::{Context, Timer};
use crate::patience::Patience;
use crate::stock::Checked;
use crate::stream::Subscription;
use crate::{Class, SmallMap, Stream, StreamId};

type Subscriptions = SmallMap<StreamId, Subscription>;

/// A first answer that is slower than this may have met a stall. Every wait for a fetch goes by it, so it is measured again.
const DOUBTED_ROUND_TRIP: Duration = Duration::from_secs(4);
/// That waits so long, for what the stall has piled up to drain.
const MEASURE_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy)]
struct Question {
    request: u32,
    at: Duration,
    /// It went out behind an unanswered one, so the time that it takes is no round trip.
    is_repeat: bool,
}

#[derive(Debug, Default)]
pub struct Sync {
    /// The oldest first. There are several only if the relay seems to have dropped some.
    unanswered: Vec<Question>,
    patience: Patience,
    passed_over: Option<Duration>,
    /// Answered with this offset, and waiting for what was named before it.
    unsettled: Option<(Question, u64)>,
    synced_at: Option<Duration>,
    /// What that sync was answered with.
    offset: u64,
    last_asked: Option<Duration>,
    /// The quickest answer. The slower ones measure queues, which waiting longer would not help.
    round_trip: Option<Duration>,
    measure_again_at: Option<Duration>,
    retry: Retry,
}

impl Sync {
    pub fn synced_at(&self) -> Option<Duration> {
        self.synced_at
    }

    pub fn synced_offset(&self) -> Option<u64> {
        self.synced_at.map(|_| self.offset)
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.unanswered.first().map(|question| question.at)
    }

    pub fn is_refused(&self) -> bool {
        self.retry.failures > 0
    }

    pub fn is_settling(&self) -> bool {
        self.unsettled.is_some()
    }

    pub fn forget(&mut self) {
        self.synced_at = None;
    }

    /// When the relay showed that it drops things, by answering a sync and not an earlier one.
    pub fn passed_over(&self) -> Option<Duration> {
        self.passed_over
    }

    /// Gives how long the answer took, if we were waiting for it.
    pub fn answered(&mut self, request: u32, offset: u64, now: Duration) -> Option<Duration> {
        let question = self.end(request)?;
        if self.unanswered.first().is_some_and(|other| other.at < question.at) {
            self.passed_over = Some(now);
        }
        let took = now - question.at;
        self.patience.answered(question.at, took, now);
        let round_trip = Some(took).filter(|_| !question.is_repeat);
        if round_trip.is_some() {
            let is_doubted = self.round_trip.is_none() && took > DOUBTED_ROUND_TRIP;
            self.measure_again_at = is_doubted.then_some(now + MEASURE_AGAIN_AFTER);
        }
        self.round_trip = self.round_trip.into_iter().chain(round_trip).min();
        (self.unsettled, self.retry) =
            (self.unsettled.or(Some((question, offset))), Retry::default());
        Some(took)
    }

    fn end(&mut self, request: u32) -> Option<Question> {
        self.unanswered.extract_if(.., |asked| asked.request == request).next()
    }

    /// Returns whether the number was that of our sync.
    pub fn refused(&mut self, request: u32, context: &mut Context) -> bool {
        let refused = self.end(request).is_some();
        if refused {
            self.retry.failed(context.config.refused, context.now, &mut context.rng);
        }
        refused
    }

    /// Returns whether an answer has just come to count.
    pub fn settle(&mut self, subscriptions: &Subscriptions, reading: &Reading) -> bool {
        let Some((question, offset)) = self.unsettled else { return false };
        let mut covered = synced(subscriptions, reading);
        if !covered.clone().all(|(each, stream)| each.precedes(question.request, stream)) {
            self.unsettled = None;
            return false;
        }
        let settled = covered.all(|(each, stream)| {
            each.is_listening(stream) && each.has_all_below(offset, &reading.arrivals)
        });
        if settled {
            (self.unsettled, self.synced_at, self.offset) = (None, Some(question.at), offset);
        }
        settled
    }

    pub fn flush(
        &mut self,
        subscriptions: &Subscriptions,
        reading: &Reading,
        channel: &mut Channel,
        context: &mut Context,
    ) {
        if self.unanswered.len() >= MAX_SYNCS {
            return;
        } else if let Some(due) = self.ask_again_at(channel, context) {
            if due > context.now {
                return context.timers.set(Timer::AskAgain, due);
            }
            self.patience.ran_out();
            return self.ask(subscriptions, reading, channel, context);
        }
        let would_count = || {
            let next = channel.next_number();
            synced(subscriptions, reading).all(|(each, stream)| each.precedes(next, stream))
        };
        let wanted =
            self.synced_at < Some(reading.sync_from) && self.unsettled.is_none() && would_count();
        let keepalive = self.last_asked.filter(|_| !wanted).map(|at| at + context.config.keepalive);
        let due = keepalive.unwrap_or_default().min(self.measure_again_at.unwrap_or(Duration::MAX));
        let due = due.max(self.retry.at);
        if due > context.now {
            return context.timers.set(Timer::Keepalive, due);
        }
        self.ask(subscriptions, reading, channel, context);
    }

    fn ask_again_at(&self, channel: &Channel, context: &Context) -> Option<Duration> {
        let wait = self.patience.wait(Priority::Control, channel.has_feeds(), &context.config);
        Some(channel.after(self.unanswered.last()?.at, wait, context))
    }

    fn ask(
        &mut self,
        subscriptions: &Subscriptions,
        reading: &Reading,
        channel: &mut Channel,
        context: &mut Context,
    ) {
        let request = channel.take_number();
        let checked = (!channel.has_feeds()).then(|| checked(subscriptions, reading, channel));
        match channel.stock().zip(checked) {
            Some((stock, checked)) => stock.sync(request, checked, context),
            None => channel.send(Request::Sync { request, priority: Priority::Control }, context),
        }
        let is_repeat = !self.unanswered.is_empty();
        self.unanswered.push(Question { request, at: context.now, is_repeat });
        self.last_asked = Some(context.now);
        let due = self.ask_again_at(channel, context);
        due.into_iter().for_each(|due| context.timers.set(Timer::AskAgain, due));
    }
}

/// The streams that a sync must ask a relay without feeds about.
fn checked(subscriptions: &Subscriptions, reading: &Reading, channel: &mut Channel) -> Checked {
    let mut checked = Checked::default();
    for (&id, subscription) in subscriptions {
        let Stream { class, filter, .. } = &reading.streams[&id];
        let feed = (!subscription.is_closed()).then(|| channel.feed_number(id));
        match class {
            Class::Rotations => checked.rotations = Some((feed, filter.clone())),
            Class::Control => checked.control.extend(feed.map(|feed| (feed, filter.clone()))),
            _ => {}
        }
    }
    checked
}

/// The subscriptions that a sync waits for.
fn synced<'a>(
    subscriptions: &'a Subscriptions,
    reading: &'a Reading,
) -> impl Iterator<Item = (&'a Subscription, &'a Stream)> + Clone {
    let all = subscriptions.iter().map(|(id, subscription)| (subscription, &reading.streams[id]));
    all.filter(|(_, stream)| stream.class.is_synced())
}
