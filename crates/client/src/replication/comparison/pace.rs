//! How much the passes ask of relays without feeds at a time. Those send envelopes whole, which could fill a slow line.

use std::time::Duration;

use folkmoot_pool::Budget;

use crate::core::Core;
use crate::limits::*;
use crate::net::RelaySet;

#[derive(Debug, Default)]
pub struct Pace {
    doublings: u32,
    /// How many passes there are. They take turns on each connection.
    pub passes: u32,
    /// One of them, which is waiting for no slow relay, is giving a relay all that it lacks. Spot checks and audits wait for that.
    pub is_refilling: bool,
    /// One that was asked for is downloading. All the others wait for that, since they would mostly download the same.
    pub is_serving_request: bool,
    /// What all the audits together have downloaded beyond their bursts.
    pub audits: Budget,
}

impl Pace {
    pub fn page_size(&self) -> usize {
        COMPARISON_SMALL_PAGE << self.doublings
    }

    pub fn note_page(&mut self, core: &Core, relays: RelaySet, took: Duration) {
        if (relays - core.net.with_feeds()).is_empty() {
            return;
        }
        let round_trips =
            core.net.status(relays).into_iter().filter_map(|relay| relay.round_trip_ms);
        let slowest =
            Duration::from_millis(round_trips.max().unwrap_or_default()).min(COMPARISON_QUICK_PAGE);
        let quick = (COMPARISON_QUICK_PAGE + 4 * slowest) * self.passes.max(1);
        // However many passes share the line, a longer queue on it makes relays seem silent.
        if took > quick.min(COMPARISON_PATIENCE) {
            self.doublings = self.doublings.saturating_sub(1);
        } else if self.page_size() < COMPARISON_PAGE {
            self.doublings += 1;
        }
    }
}
