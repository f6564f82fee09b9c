//! Fan-out: each live event goes to its subscribers.

use std::sync::Arc;
use std::time::Instant;

use slotmap::SlotMap;

use super::connection::Connection;
use super::output::{Schedule, Urgency};
use super::subscriptions::{Subscription, Subscriptions};
use super::{ConnectionKey, Shard, SubscriptionKey};
use crate::event::Verified;
use crate::query::Query;

/// The parts of a shard that sending needs, borrowed apart from its subscriptions.
struct Fanout<'a> {
    connections: &'a mut SlotMap<ConnectionKey, Connection>,
    schedule: &'a mut Schedule,
    now: Instant,
    events: usize,
    /// The memory that has been added, and how much may be before connections with a backlog are dropped.
    added: usize,
    most_added: usize,
}

impl Fanout<'_> {
    fn send(&mut self, subscription: &mut Subscription, event: &Arc<Verified>) {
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
        }
        self.schedule.request(subscription.connection, output, Urgency::Live, self.now);
    }
}

impl Shard<'_> {
    fn fan_out(&mut self, run: impl FnOnce(&mut Fanout<'_>, &mut Subscriptions)) {
        let mut fanout = Fanout {
            connections: &mut self.connections,
            schedule: &mut self.schedule,
            now: self.now,
            events: 0,
            added: 0,
            most_added: self.budget.most_for_one_event(),
        };
        run(&mut fanout, &mut self.subscriptions);
        self.budget.add(fanout.added);
        self.shared.metrics.delivered_events.add(fanout.events);
    }

    pub(super) fn deliver(&mut self, event: &Arc<Verified>) {
        if self.subscriptions.all.is_empty() {
            return;
        }
        self.budget.add(event.memory());
        self.fan_out(|fanout, subscriptions| {
            subscriptions.each_match(event, |subscription| fanout.send(subscription, event));
        });
    }

    /// Sends the live events that came while `query` ran, unless it found them too.
    pub(super) fn release_held(&mut self, key: SubscriptionKey, query: &Query) {
        self.fan_out(|fanout, subscriptions| {
            let subscription = &mut subscriptions.all[key];
            for event in subscription.held.take().into_iter().flatten() {
                fanout.connections[subscription.connection].output.held -= event.json.len();
                if !query.has_sent(&event.position) {
                    fanout.send(subscription, &event);
                }
            }
        });
    }
}
