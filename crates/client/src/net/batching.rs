//! When the next batch of one kind of staff work may be published.
//!
//! Relays limit events rather than bytes, so work that waits a moment and shares an event is done sooner than work that
//! queues one event at a time.

use std::time::Duration;

use crate::limits::*;
use crate::net::Net;

/// Whether most relays have lately refused an event of ours for coming too fast.
pub fn is_throttled(net: &Net, now: Duration) -> bool {
    net.is_throttled_since(now.saturating_sub(THROTTLE_REMEMBERED))
}

#[derive(Debug, Default, Clone, Copy)]
pub struct Batches {
    last: Option<Duration>,
    /// When all so far will have had a [`BATCH_INTERVAL`] each.
    paid_at: Duration,
}

impl Batches {
    /// The first batch may go at once. Later ones are `interval` apart, or further while we are throttled.
    pub fn next(self, net: &Net, interval: Duration) -> Duration {
        match self.last {
            None => Duration::ZERO,
            Some(last) if is_throttled(net, last) => last + interval.max(THROTTLED_BATCH_INTERVAL),
            Some(last) => last + interval,
        }
    }

    /// For work that should wait little unless it keeps coming. Batches are a [`BATCH_INTERVAL`] apart only on average.
    pub fn next_prompt(self, net: &Net) -> Duration {
        let earned = self.paid_at.saturating_sub(BATCH_INTERVAL * PROMPT_BATCHES);
        match self.last {
            Some(last) if !is_throttled(net, last) => earned.max(last + BATCH_INTERVAL / 2),
            _ => self.next(net, BATCH_INTERVAL),
        }
    }

    pub fn any_since(self, time: Duration) -> bool {
        self.last >= Some(time)
    }

    pub fn published(&mut self, now: Duration) {
        self.last = Some(now);
        self.paid_at = self.paid_at.clamp(now, now + BATCH_INTERVAL * PROMPT_BATCHES);
        self.paid_at += BATCH_INTERVAL;
    }
}
