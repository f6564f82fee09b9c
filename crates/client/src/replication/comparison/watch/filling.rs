//! How much one relay is given unasked, for whatever reason it is compared.
//!
//! It is given nothing for a while once it has been seen to discard its copies. One that drops them only later looks like a relay
//! that has lost its disk again, so each is given the whole history three times, and then once a day.

use std::time::Duration;

use folkmoot_pool::{Allowance, Budget};

use crate::core::Core;
use crate::limits::*;
use crate::net::RelayId;
use crate::replication::comparison::Copied;

#[derive(Debug, Default)]
pub struct Filling {
    given: Budget,
    /// The most that one comparison has shown there to be.
    history_bytes: usize,
    failures: u32,
    retry_at: Duration,
}

impl Filling {
    fn allowance(&self) -> Allowance {
        let history = u32::try_from(self.history_bytes).unwrap_or(u32::MAX);
        Allowance {
            bytes_per_second: COMPARISONS_CAUSED.bytes_per_second.max(history / REFILL_EVERY_S),
            burst_bytes: COMPARISONS_CAUSED.burst_bytes.max(history.saturating_mul(5) / 2),
        }
    }

    pub fn available_at(&self) -> Duration {
        self.retry_at.max(self.given.available_at(self.allowance()))
    }

    /// For a comparison that has ended, having given the relay so many bytes that it should have had.
    pub fn charge(&mut self, core: &mut Core, relay: RelayId, bytes: usize, copied: &Copied) {
        // A refill that was cut short again and again has listed far more than it has copied.
        let mut counts = Vec::from_iter(copied.listed.values().copied());
        counts.sort_unstable();
        let listed = counts.into_iter().nth_back(core.net.most_liars()).unwrap_or_default();
        let each = copied.copies.get(&relay).and_then(|&copies| bytes.checked_div(copies));
        let listed_bytes = listed.saturating_mul(each.unwrap_or_default().max(SHORT_POST_BYTES));
        self.history_bytes = self.history_bytes.max(bytes).max(listed_bytes);
        self.given.charge(bytes, self.allowance(), core.io.now);
        if copied.discarding.contains(relay) {
            self.retry_at = core.io.now + core.io.backoff(COPY_AGAIN, self.failures);
            self.failures += 1;
        } else if copied.whole.contains_key(&relay) {
            self.failures = 0;
        }
    }
}
