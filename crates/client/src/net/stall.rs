//! Noticing that a copy or a search has stopped getting anywhere.

use std::time::Duration;

use crate::core::Core;
use crate::limits::{IDLE_STRAGGLER_AGAIN, IDLE_STRAGGLER_WAIT};
use crate::net::{RelaySet, SearchId};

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

/// Ends the wait for too few relays to have saved anything, which could keep each of several searches open with made-up ids.
#[derive(Debug, Default)]
pub struct Stragglers {
    stall: Option<(SearchId, Stall)>,
    left: RelaySet,
}

impl Stragglers {
    /// `finds` counts what the search has brought that no relay could have made up.
    pub fn watch(&mut self, core: &mut Core, search: SearchId, finds: usize) {
        let silent = core.net.all() - core.net.so_far(search).unwrap_or_default().answered;
        let are_few = (1..core.saved_acks()).contains(&silent.len());
        self.stall.take_if(|(watched, _)| *watched != search || !are_few);
        if !are_few {
            return;
        }
        let (_, stall) = self.stall.get_or_insert((search, Stall::new(core, finds)));
        let wait = if (silent - self.left).is_empty() {
            IDLE_STRAGGLER_AGAIN
        } else {
            IDLE_STRAGGLER_WAIT
        };
        if stall.has_lasted(core, finds, 1, wait) {
            self.left = self.left | silent;
            core.net.keep_to(search, (core.net.all() | core.net.former()) - silent);
        }
    }
}
