//! Noticing that a copy has stopped getting anywhere.

use std::time::Duration;

use crate::core::Core;

/// A count of work done, and since when it has hardly grown.
#[derive(Debug, Clone, Copy)]
pub struct Stall {
    count: usize,
    since: Duration,
}

impl Stall {
    pub fn new(core: &Core, count: usize) -> Self {
        Self { count, since: core.io.now }
    }

    /// Whether the count has grown by less than `step` for so long, while we were running.
    pub fn has_lasted(
        &mut self,
        core: &mut Core,
        count: usize,
        step: usize,
        patience: Duration,
    ) -> bool {
        if count.abs_diff(self.count) >= step {
            *self = Self::new(core, count);
        }
        core.io.due(self.since.max(core.io.resumed.unwrap_or_default()) + patience)
    }
}
