//! How long to wait for a relay's answer before asking again.
//!
//! A relay may drop any request, and a slow one looks the same until it answers. So the wait grows each time that it runs
//! out, and it stays well above what the relay's last answer took. A slow relay is then asked twice only when it first slows.

use std::time::Duration;

use folkmoot_feeds::Priority;

use crate::Config;

/// The next answer may be this many times slower than the last.
const MARGIN: u32 = 3;

#[derive(Debug, Clone, Copy, Default)]
pub struct Patience {
    /// Waits that have run out since the last answer.
    misses: u32,
    /// The longest that the last answer kept us waiting.
    last_wait: Duration,
}

impl Patience {
    pub fn wait(&self, priority: Priority, config: &Config) -> Duration {
        let is_urgent = priority <= Priority::Control;
        let first = if is_urgent { config.urgent_patience } else { config.patience };
        let doubled = first.saturating_mul(2_u32.saturating_pow(self.misses));
        let learned = (self.last_wait * MARGIN).min(config.answer_timeout);
        doubled.min(config.longest_patience).max(learned)
    }

    pub fn ran_out(&mut self) {
        self.misses = self.misses.saturating_add(1);
    }

    pub fn answered(&mut self, wait: Duration) {
        *self = Self { misses: 0, last_wait: wait };
    }
}
