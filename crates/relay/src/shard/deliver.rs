//! Fan-out: each live event goes to its subscribers in full, or into their next HAVE frame.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use slotmap::SlotMap;

use super::connection::Connection;
use super::output::{Schedule, Urgency};
use super::subscriptions::{Subscription, Subscriptions};
use super::{ConnectionKey, Shard, SubscriptionKey};
use crate::event::{ShortId, Verified};
use crate::limits::{MAX_IDS_PER_HAVE, SLICE_BYTES};
use crate::query::Query;

/// Deadlines are brought forward onto a grid, so that thousands of them share a wake-up.
const GRID: Duration = Duration::from_millis(8);

/// Subscriptions that may wait this long each keep a beat of their own. Otherwise one event would start thousands of equal
/// waits, which would end together for ever after, and hold up everyone else's writes.
const OWN_BEAT: Duration = Duration::from_millis(250);

/// How many of those are written to in each step, when one event ends a quiet spell for them all.
const ROUSED_PER_STEP: u32 = 64;

/// The subscriptions that have short ids gathered or events lingering, by when those are due.
#[derive(Debug)]
pub struct HaveTimers {
    origin: Instant,
    by_step: BTreeMap<u64, Vec<SubscriptionKey>>,
    phases: foldhash::quality::RandomState,
}

impl HaveTimers {
    pub fn new(origin: Instant) -> Self {
        Self { origin, by_step: BTreeMap::new(), phases: Default::default() }
    }

    /// Gives the step for which it is set.
    fn set(&mut self, key: SubscriptionKey, latest: Instant) -> u64 {
        // The poll's timeout is rounded up to a millisecond.
        let millis = ((latest - self.origin).as_millis() as u64).saturating_sub(1);
        let step = millis / GRID.as_millis() as u64;
        self.by_step.entry(step).or_default().push(key);
        step
    }

    /// When a subscription that may wait for `period` is next due, unless that is too short to be worth spreading.
    fn beat(&self, key: SubscriptionKey, period: Duration, now: Instant) -> Option<Instant> {
        let millis = (period >= OWN_BEAT).then_some(period.as_millis() as u64)?;
        // A timer goes off a little early, and must not then be set for the same beat.
        let soonest = now + period / 10;
        let place = (soonest - self.origin).as_millis() as u64 + self.phases.hash_one(key) % millis;
        Some((soonest + Duration::from_millis(millis - place % millis)).min(now + period))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.by_step.first_key_value().map(|(&step, _)| self.time_of(step))
    }

    fn time_of(&self, step: u64) -> Instant {
        self.origin + Duration::from_millis(step * GRID.as_millis() as u64)
    }

    fn pop_due(&mut self, now: Instant) -> Option<(u64, Vec<SubscriptionKey>)> {
        self.deadline().filter(|deadline| *deadline <= now)?;
        self.by_step.pop_first()
    }
}

/// The parts of a shard that sending needs, borrowed apart from its subscriptions.
struct Fanout<'a> {
    connections: &'a mut SlotMap<ConnectionKey, Connection>,
    schedule: &'a mut Schedule,
    timers: &'a mut HaveTimers,
    now: Instant,
    events: usize,
    ids: usize,
    roused: u32,
    /// The memory that has been added, and how much may be before connections with a backlog are dropped.
    added: usize,
    most_added: usize,
}

impl Fanout<'_> {
    fn send(
        &mut self,
        key: SubscriptionKey,
        subscription: &mut Subscription,
        event: &Arc<Verified>,
    ) {
        if let (Some(wait), None, false) =
            (subscription.have, &subscription.held, event.is_ephemeral())
        {
            self.ids += 1;
            self.added += 2 * size_of::<ShortId>();
            subscription.haves.push(&event.position);
            match subscription.haves.count() {
                1 => {
                    subscription.gathering_since = self.now;
                    let on_beat = !std::mem::take(&mut subscription.went_early);
                    let beat = self.timers.beat(key, wait, self.now).filter(|_| on_beat);
                    subscription.due = self.timers.set(key, beat.unwrap_or(self.now + wait));
                }
                MAX_IDS_PER_HAVE => self.announce(subscription),
                _ => {}
            }
            return;
        }
        let output = &mut self.connections[subscription.connection].output;
        if self.added > self.most_added && output.unsent() > 2 * event.json.len() {
            self.schedule.overflow(subscription.connection, output);
        }
        if output.is_overflowing() {
            return;
        }
        if let Some(held) = &mut subscription.held {
            output.held += event.json.len();
            self.added += 2 * size_of_val(event);
            held.push(event.clone());
        } else {
            self.events += 1;
            let before = output.queue.own_memory();
            output.queue.event(&subscription.name, event);
            self.added += output.queue.own_memory() - before;
            if let Some(linger) = subscription.linger.filter(|_| output.unsent() < SLICE_BYTES) {
                if subscription.lingering {
                    return;
                }
                let due = match linger.checked_sub(output.since_write(self.now)) {
                    Some(wait) => {
                        Some(self.timers.beat(key, linger, self.now).unwrap_or(self.now + wait))
                    }
                    None if linger < OWN_BEAT => None,
                    None => {
                        self.roused += 1;
                        let wait = (GRID * (self.roused / ROUSED_PER_STEP)).min(linger);
                        (!wait.is_zero()).then(|| self.now + wait)
                    }
                };
                if let Some(due) = due {
                    (subscription.lingering, subscription.due) = (true, self.timers.set(key, due));
                    return;
                }
            }
        }
        self.schedule.request(subscription.connection, output, Urgency::Live, self.now);
    }

    fn announce(&mut self, subscription: &mut Subscription) {
        let output = &mut self.connections[subscription.connection].output;
        if subscription.haves.count() > 0 {
            output.queue.frames.have(&subscription.name, &mut subscription.haves);
        }
        subscription.lingering = false;
        self.schedule.request(subscription.connection, output, Urgency::Reply, self.now);
    }
}

impl Shard<'_> {
    fn fan_out(&mut self, run: impl FnOnce(&mut Fanout<'_>, &mut Subscriptions)) {
        let mut fanout = Fanout {
            connections: &mut self.connections,
            schedule: &mut self.schedule,
            timers: &mut self.have_timers,
            now: self.now,
            events: 0,
            ids: 0,
            roused: 0,
            added: 0,
            most_added: self.budget.most_for_one_event(),
        };
        run(&mut fanout, &mut self.subscriptions);
        self.budget.add(fanout.added);
        self.shared.metrics.delivered_events.add(fanout.events);
        self.shared.metrics.announced_ids.add(fanout.ids);
    }

    pub(super) fn deliver(&mut self, event: &Arc<Verified>) {
        self.budget.add(event.memory());
        self.fan_out(|fanout, subscriptions| {
            subscriptions
                .each_match(event, |key, subscription| fanout.send(key, subscription, event));
        });
    }

    /// Sends the live events that came while `query` ran, unless it found them too.
    pub(super) fn release_held(&mut self, key: SubscriptionKey, query: &Query) {
        self.fan_out(|fanout, subscriptions| {
            let subscription = &mut subscriptions.all[key];
            for event in subscription.held.take().into_iter().flatten() {
                fanout.connections[subscription.connection].output.held -= event.json.len();
                if !query.has_sent(&event.position) {
                    fanout.send(key, subscription, &event);
                }
            }
        });
    }

    /// The connection is about to be written to. What has waited half its time goes along, and saves a write of its own.
    pub(super) fn announce_early(&mut self, key: ConnectionKey) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        for &key in &connection.subscriptions {
            let subscription = &mut self.subscriptions.all[key];
            subscription.lingering = false;
            let waited = self.now - subscription.gathering_since;
            if subscription.haves.count() > 0 && subscription.have <= Some(waited * 2) {
                connection.output.queue.frames.have(&subscription.name, &mut subscription.haves);
                subscription.went_early = self.now < self.have_timers.time_of(subscription.due);
            }
        }
    }

    pub(super) fn announce_due(&mut self) {
        while let Some((step, keys)) = self.have_timers.pop_due(self.now) {
            self.fan_out(|fanout, subscriptions| {
                for key in keys {
                    // A write may have taken along what this was set for.
                    let due = subscriptions.all.get_mut(key).filter(|each| each.due == step);
                    due.into_iter().for_each(|due| fanout.announce(due));
                }
            });
        }
    }
}
