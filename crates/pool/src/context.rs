//! What every part of the pool needs: the time, the settings, and somewhere to put its effects.

use std::collections::VecDeque;
use std::time::Duration;

use rand_chacha::ChaCha20Rng;

use crate::{Config, Event, Now, Output};

/// Every reason that the pool has to wake up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    Reconnect,
    /// A relay has been silent, or has owed an `OK`, for too long.
    GiveUp,
    Keepalive,
    /// A refusal's backoff ends, or a junk budget allows more.
    Resume,
    /// An announced id becomes late.
    Late,
    AskElsewhere,
    Throttled,
    Overlap,
}

/// Each flush works out afresh what the pool is waiting for, so only the earliest timer is kept.
#[derive(Debug, Default)]
pub struct Timers(Option<(Duration, Timer)>);

impl Timers {
    pub fn set(&mut self, timer: Timer, at: Duration) {
        self.0 = Some(self.0.map_or((at, timer), |earliest| earliest.min((at, timer))));
    }

    pub fn earliest(&self) -> Option<Duration> {
        self.0.map(|(at, _)| at)
    }
}

#[derive(Debug)]
pub struct Context {
    pub config: Config,
    pub now: Duration,
    pub unix_ms: u64,
    /// The median over the relays, so that a minority cannot stretch our waits.
    pub round_trip: Duration,
    pub rng: ChaCha20Rng,
    pub timers: Timers,
    pub events: VecDeque<Event>,
    pub outputs: VecDeque<Output>,
}

impl Context {
    pub fn advance(&mut self, now: Now) {
        (self.now, self.unix_ms) = (self.now.max(now.elapsed), now.unix_ms);
    }
}
