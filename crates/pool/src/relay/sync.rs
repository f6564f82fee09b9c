//! Learning that a relay had no control event that we lack, at the moment when we asked it.
//!
//! The answer to a sync is not enough, because most relays send only ids. The relay counts as synced once everything that
//! it named before that answer has arrived, from anyone. Syncs also keep the connection alive and measure the round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::{Priority, Request};

use super::Reading;
use crate::budget::Retry;
use crate::connection::Channel;
use crate::context::{Context, Timer};
use crate::stream::Subscription;
use crate::{Stream, StreamId};

type Subscriptions = BTreeMap<StreamId, Subscription>;

#[derive(Debug, Clone, Copy)]
struct Question {
    request: u32,
    at: Duration,
}

#[derive(Debug, Default)]
pub struct Sync {
    unanswered: Option<Question>,
    /// Answered with this offset, and waiting for what was named before it.
    unsettled: Option<(Question, u64)>,
    synced_at: Option<Duration>,
    last_asked: Option<Duration>,
    /// The quickest answer. The slower ones measure queues, which waiting longer would not help.
    round_trip: Option<Duration>,
    retry: Retry,
}

impl Sync {
    pub fn synced_at(&self) -> Option<Duration> {
        self.synced_at
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.unanswered.map(|question| question.at)
    }

    pub fn is_settling(&self) -> bool {
        self.unsettled.is_some()
    }

    pub fn forget(&mut self) {
        self.synced_at = None;
    }

    /// Returns whether we were waiting for it.
    pub fn answered(&mut self, request: u32, offset: u64, now: Duration) -> bool {
        let Some(question) = self.unanswered.take_if(|asked| asked.request == request) else {
            return false;
        };
        self.round_trip = self.round_trip.into_iter().chain([now - question.at]).min();
        (self.unsettled, self.retry) =
            (self.unsettled.or(Some((question, offset))), Retry::default());
        true
    }

    /// Returns whether the number was that of our sync.
    pub fn refused(&mut self, request: u32, context: &mut Context) -> bool {
        let refused = self.unanswered.take_if(|asked| asked.request == request).is_some();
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
            (self.unsettled, self.synced_at) = (None, Some(question.at));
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
        if self.unanswered.is_some() {
            return;
        }
        let would_count = || {
            let next = channel.next_number();
            synced(subscriptions, reading).all(|(each, stream)| each.precedes(next, stream))
        };
        let wanted =
            self.synced_at < Some(reading.sync_from) && self.unsettled.is_none() && would_count();
        let keepalive = self.last_asked.filter(|_| !wanted).map(|at| at + context.config.keepalive);
        let due = keepalive.unwrap_or_default().max(self.retry.at);
        if due > context.now {
            return context.timers.set(Timer::Keepalive, due);
        }
        let request = channel.take_number();
        channel.send(Request::Sync { request, priority: Priority::Control }, context);
        self.unanswered = Some(Question { request, at: context.now });
        self.last_asked = Some(context.now);
    }
}

/// The subscriptions that a sync waits for.
fn synced<'a>(
    subscriptions: &'a Subscriptions,
    reading: &'a Reading,
) -> impl Iterator<Item = (&'a Subscription, &'a Stream)> + Clone {
    let all = subscriptions.iter().map(|(id, subscription)| (subscription, &reading.streams[id]));
    all.filter(|(_, stream)| stream.class.is_synced())
}
