//! How long to wait for a relay's answer before asking again.
//!
//! A relay may drop any request, and a slow one looks the same until it answers. So the wait grows each time that it runs
//! out, and it stays well above what the relay's last answer took. A slow relay is then asked twice only when it first slows.
//!
//! A stall holds up syncs too. One slow answer beside a slow sync may only have met one, so it counts in full
//! once a request that was sent after it has been slow too.
//! A relay without feeds is believed at once. Its whole envelopes may be what fills our line, and it would send them again.

use std::time::Duration;

use folkmoot_feeds::Priority;

use crate::Config;

/// The next answer may be this many times slower than the last.
const MARGIN: u32 = 3;

/// A sync that takes so long may have met a stall.
pub const STALL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, Default)]
pub struct Patience {
    /// Waits that have run out since the last answer.
    misses: u32,
    /// The longest that the last answer kept us waiting.
    last_wait: Duration,
    /// Requests that were under way together make a round, since one stall delays them all. This is when the last round was
    /// first answered, and the last wait of the round before.
    round_answered: Duration,
    earlier_wait: Duration,
}

impl Patience {
    pub fn wait(&self, priority: Priority, may_have_stalled: bool, config: &Config) -> Duration {
        let is_urgent = priority <= Priority::Control;
        let first = if is_urgent { config.urgent_patience } else { config.patience };
        let doubled = first.saturating_mul(2_u32.saturating_pow(self.misses));
        let believed = if may_have_stalled {
            (self.earlier_wait * MARGIN).max(2 * first)
        } else {
            Duration::MAX
        };
        let learned = (self.last_wait * MARGIN).min(believed).min(config.answer_timeout);
        doubled.min(config.longest_patience).max(learned)
    }

    /// About when the wait for the last answer began.
    pub fn waited_from(&self) -> Duration {
        self.round_answered.saturating_sub(self.last_wait)
    }

    pub fn ran_out(&mut self) {
        self.misses = self.misses.saturating_add(1);
    }

    pub fn answered(&mut self, asked_at: Duration, wait: Duration, now: Duration) {
        if asked_at >= self.round_answered {
            (self.round_answered, self.earlier_wait) = (now, self.last_wait);
        }
        (self.misses, self.last_wait) = (0, wait);
    }
}
