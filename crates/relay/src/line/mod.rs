//! The relay's network link, which all shards share: how fast it may be written to, and whose turn it is.
//!
//! If the relay wrote faster than its link, a queue would form in the network, where no priority reaches. So the relay holds
//! the queue itself. While no ceiling is set and the link has never been full, none of this is in the way of a write.

mod fair;
mod speed;
mod strain;

use std::time::{Duration, Instant};

pub use self::fair::{Account, Class, FairQueue, Turn};
pub use self::speed::{LATE_BY, REVIEW_EVERY, Speed, Verdict};
use crate::limits::BURST_TIME;
use crate::shard::ConnectionKey;

/// A turn is this much of the link's time, but at least two packets. Shards look at the line about this often.
pub const TURN_TIME: Duration = Duration::from_millis(2);
const LEAST_TURN_BYTES: usize = 2_800;

/// How much unused time may be saved up. At the link's own speed, more would make acknowledgements late.
const BURST_AT_FOUND_SPEED: Duration = Duration::from_millis(10);
const BURST_AT_CEILING: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub struct Line {
    /// The operator's, in bytes a second.
    ceiling: Option<f64>,
    pub speed: Speed,
    pub queue: FairQueue<ConnectionKey>,
    /// Bytes that may be written now. A turn may take it below zero.
    allowance: f64,
    filled_at: Instant,
}

impl Line {
    pub fn new(ceiling: Option<f64>, shards: usize, now: Instant) -> Self {
        let (speed, queue) = (Speed::new(shards, now), FairQueue::new(shards));
        Self { ceiling, speed, queue, allowance: 0.0, filled_at: now }
    }

    /// In bytes a second. `None` if writes need not wait for a turn.
    pub fn rate(&self) -> Option<f64> {
        self.speed.found().into_iter().chain(self.ceiling).reduce(f64::min)
    }

    /// The next turn, if it is one of this shard's and the link has room, with the most that it may write.
    pub fn next_turn(
        &mut self,
        shard: usize,
        now: Instant,
    ) -> Option<(Turn<ConnectionKey>, usize)> {
        let Some(rate) = self.rate() else {
            return Some((self.queue.next(shard, usize::MAX)?, usize::MAX));
        };
        self.fill(rate, now);
        if self.allowance <= 0.0 {
            if Some(rate) != self.ceiling && self.queue.has_waiting(shard) {
                self.speed.held_back();
            }
            return None;
        }
        let bytes = ((TURN_TIME.as_secs_f64() * rate) as usize).max(LEAST_TURN_BYTES);
        Some((self.queue.next(shard, 2 * bytes)?, bytes))
    }

    /// Returns the most that may be saved up.
    fn fill(&mut self, rate: f64, now: Instant) -> f64 {
        let burst =
            if Some(rate) == self.ceiling { BURST_AT_CEILING } else { BURST_AT_FOUND_SPEED };
        let earned = now.saturating_duration_since(self.filled_at).as_secs_f64() * rate;
        self.allowance = (self.allowance + earned).min(burst.as_secs_f64() * rate);
        self.filled_at = self.filled_at.max(now);
        burst.as_secs_f64() * rate
    }

    /// The bytes that a file may write now: only what events have left saved up for a while, so that none waits for a file.
    pub fn spare(&mut self, now: Instant) -> usize {
        let Some(rate) = self.rate() else { return usize::MAX };
        let kept = self.fill(rate, now) / 2.0;
        if self.allowance < kept + 1.0 && Some(rate) != self.ceiling {
            self.speed.held_back();
        }
        match (self.allowance - kept) as usize {
            0 => 0,
            spare => spare.max(LEAST_TURN_BYTES),
        }
    }

    pub fn spend(&mut self, bytes: usize) {
        if self.rate().is_some() {
            self.allowance -= bytes as f64;
        }
    }

    /// Ends a turn in which `bytes` were written. `again` puts the connection back in the queue.
    pub fn end_turn(
        &mut self,
        turn: Turn<ConnectionKey>,
        bytes: usize,
        took: Duration,
        again: bool,
    ) -> u64 {
        self.spend(bytes);
        // Or a search that finds nothing would be free, and would always be next.
        let searching = if took < BURST_TIME { 0 } else { LEAST_TURN_BYTES };
        self.queue.end_turn(turn, bytes.max(searching), again)
    }
}
