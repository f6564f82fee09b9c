//! A limit on the events that a relay takes from each connection, as public relays have.

use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Debug)]
pub struct Throttle {
    interval: Duration,
    burst: u32,
    /// When each link will have its whole burst again.
    rested_at: BTreeMap<usize, Duration>,
}

impl Throttle {
    pub fn new(events_per_second: u32, burst: u32) -> Self {
        let interval = Duration::from_secs(1) / events_per_second;
        Self { interval, burst, rested_at: BTreeMap::new() }
    }

    /// Counts an event from `link`, unless it is over the limit.
    pub fn takes(&mut self, link: usize, now: Duration) -> bool {
        let rested_at = self.rested_at.entry(link).or_default();
        let next = now.max(*rested_at) + self.interval;
        let is_taken = next <= now + self.interval * self.burst;
        if is_taken {
            *rested_at = next;
        }
        is_taken
    }
}
