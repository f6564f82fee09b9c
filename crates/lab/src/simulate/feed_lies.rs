//! Adds to a plot the lies that forge positions, ids and envelopes.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::plot::Plot;
use crate::liar::Trick;
use crate::plan::Seed;

impl Plot {
    /// They are drawn apart from the rest of the plot, so a seed has all the trouble that it would have without them.
    pub(super) fn with_feed_lies(mut self, seed: u64) -> Self {
        let rng = &mut Seed(seed).rng("feed lies", 0);
        for _ in 0..rng.random_range(0..4) {
            let Some(&relay) = self.shaky.choose(rng) else { break };
            let from = if rng.random() { 0 } else { rng.random_range(0..self.healed) };
            let to = if rng.random() { self.healed } else { rng.random_range(from..=self.healed) };
            let share = [0.3, 0.7, 1.0][rng.random_range(0..3)];
            let per_s = [1.0, 20.0][rng.random_range(0..2)];
            let trick = match rng.random_range(0..7) {
                0 => Trick::FalsePositions { share },
                1 => Trick::FalseIncarnations,
                2 => Trick::Invent { per_s },
                3 => Trick::Stall { wait: Duration::from_secs(rng.random_range(1..60)) },
                4 => Trick::Substitute { share },
                5 => Trick::PassOn,
                _ => Trick::Impersonate { per_s },
            };
            self.relays[relay].tricks.push((trick, from..to));
        }
        self
    }
}
