//! The run's clock. Every process is told when the timed part starts, and counts from there.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// Microseconds from the start of the timed part; negative during the warm-up.
pub type Micros = i64;

pub const SECOND: Micros = 1_000_000;

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

pub fn unix_micros() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
}

/// Reads the wall clock once and is monotonic after that, so setting the machine's clock does not disturb a run.
#[derive(Debug, Clone, Copy)]
pub struct RunClock {
    start_unix_ms: u64,
    anchor: Instant,
    anchor_at: Micros,
}

impl RunClock {
    pub fn starting_at(start_unix_ms: u64) -> Self {
        let anchor_at = unix_micros() - start_unix_ms as i64 * 1000;
        Self { start_unix_ms, anchor: Instant::now(), anchor_at }
    }

    pub fn advance(&mut self, by: Micros) {
        self.anchor_at += by;
    }

    pub fn now(&self) -> Micros {
        self.anchor_at + self.anchor.elapsed().as_micros() as Micros
    }

    pub fn unix_ms(&self, at: Micros) -> u64 {
        self.start_unix_ms.saturating_add_signed(at.div_euclid(1000))
    }

    /// Times from before this process started are all its start.
    pub fn instant(&self, at: Micros) -> Instant {
        self.anchor + Duration::from_micros(at.saturating_sub(self.anchor_at).max(0) as u64)
    }

    pub async fn sleep_until(&self, at: Micros) {
        tokio::time::sleep_until(self.instant(at).into()).await;
    }
}
