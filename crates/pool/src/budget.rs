//! Two ways to limit what a relay can cost: a budget of bytes, and a backoff between attempts.

use std::time::Duration;

use rand::Rng;

/// How many useless bytes are tolerated.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Allowance {
    pub bytes_per_second: u32,
    pub burst_bytes: u32,
}

impl Allowance {
    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs(bytes as u64) / self.bytes_per_second.max(1)
    }
}

/// How much of an allowance has been used.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Budget {
    /// When everything charged so far will have been paid off.
    paid_at: Duration,
}

impl Budget {
    pub fn charge(&mut self, bytes: usize, allowance: Allowance, now: Duration) {
        self.paid_at = self.paid_at.max(now) + allowance.time_for(bytes);
    }

    /// Forgives whatever is owed beyond the burst.
    pub fn limit_debt(&mut self, allowance: Allowance, now: Duration) {
        self.paid_at = self.paid_at.min(now + allowance.time_for(allowance.burst_bytes as usize));
    }

    /// From this time on, what is owed is within the burst.
    pub fn available_at(&self, allowance: Allowance) -> Duration {
        self.paid_at.saturating_sub(allowance.time_for(allowance.burst_bytes as usize))
    }
}

/// A wait that doubles with each failure in a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    /// Less a random part, so that clients who failed together do not try again together.
    pub fn wait(&self, earlier_failures: u32, rng: &mut impl Rng) -> Duration {
        self.longest_wait(earlier_failures).mul_f64(rng.random_range(0.6..1.0))
    }

    pub(crate) fn longest_wait(&self, earlier_failures: u32) -> Duration {
        self.first.saturating_mul(2_u32.saturating_pow(earlier_failures)).min(self.longest)
    }
}

/// When something that failed may be tried again.
#[derive(Debug, Clone, Copy, Default)]
pub struct Retry {
    pub failures: u32,
    pub at: Duration,
}

impl Retry {
    pub fn failed(&mut self, backoff: Backoff, now: Duration, rng: &mut impl Rng) {
        self.at = now + backoff.wait(self.failures, rng);
        self.failures = self.failures.saturating_add(1);
    }

    /// An attempt that is made early does not lengthen the next wait, or hurrying would make a short outage a long one.
    pub fn skip_wait(&mut self, now: Duration) {
        if std::mem::take(&mut self.at) > now {
            self.failures = self.failures.saturating_sub(1);
        }
    }
}
