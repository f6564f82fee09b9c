//! Rounds the phases of a shard's connections, so that their ticks fall in batches.
//!
//! Between turns the processor's cache goes cold. The first write of a batch fetches the envelopes, their notes and the kernel's
//! code from memory, and the others find them there. No feed waits any longer for it.

use std::hash::BuildHasher;

use crate::feeds::Millis;

/// An interval has at least so many batches, so a shard that keeps up is done with each well before the next tick.
const LEAST_BATCHES: Millis = 4;
const LONGEST_STEP: Millis = 50;

/// A multiple of every usual interval, and later than any time.
const FAR_TICK: Millis = 60_000 << 40;

/// Each shard's is shifted at random, or all relays would write in the same instant.
#[derive(Debug)]
pub struct Grid(Millis);

impl Grid {
    pub fn random() -> Self {
        Self(foldhash::quality::RandomState::default().hash_one(()) % LONGEST_STEP)
    }

    pub fn round(&self, phase: Millis, interval: Millis) -> Millis {
        let step = (interval / LEAST_BATCHES).clamp(1, LONGEST_STEP);
        (phase + self.0).next_multiple_of(step) - self.0
    }
}

pub fn phase_with_a_tick_at(time: Millis) -> Millis {
    FAR_TICK - time
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ticks_fall_in_a_few_batches_and_long_intervals_in_more() {
        let batches = |interval| {
            BTreeSet::from_iter((0..6_000).map(|phase| Grid(7).round(phase, interval) % interval))
                .len()
        };
        assert_eq!([2, 20, 1_000, 6_000].map(batches), [2, 4, 20, 120]);
    }
}
