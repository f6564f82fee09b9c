//! How much a pass lists and fetches at a time. With small steps, round trips would hold a long copy far below the line's speed.

use std::time::Duration;

use crate::core::Core;
use crate::limits::*;
use crate::net::{Copier, RelaySet};

#[derive(Debug)]
pub struct Stride {
    pub page: usize,
    pub batch: usize,
    /// When the last batch began, if it was a full one.
    full_batch_began: Option<Duration>,
    /// Since when some target has had nothing to take, while others are behind.
    idle_since: Option<Duration>,
}

impl Default for Stride {
    fn default() -> Self {
        let (page, batch) = (COMPARISON_PAGE, COMPARISON_PAGE);
        Self { page, batch, full_batch_began: None, idle_since: None }
    }
}

impl Stride {
    /// For a page that the relays took so long to list, beyond its round trips.
    pub fn note_page(&mut self, took: Duration, may_grow: bool) {
        self.page = resized(self.page, may_grow && took <= COMPARISON_QUICK_PAGE, BULK_PAGE);
    }

    /// Gives the size of the next batch. It follows the slowest of the line, the processor and the targets, since a batch begins
    /// only when they have room.
    pub fn next_batch(&mut self, now: Duration, may_grow: bool) -> usize {
        match self.full_batch_began.take().map(|began| now - began) {
            _ if !may_grow => self.batch = COMPARISON_PAGE,
            Some(took) if !(QUICK_BATCH..=2 * QUICK_BATCH).contains(&took) => {
                self.batch = resized(self.batch, took < QUICK_BATCH, BULK_BATCH)
            }
            _ => {}
        }
        self.batch
    }

    pub fn note_full_batch(&mut self, now: Duration) {
        self.full_batch_began = Some(now);
    }

    /// The targets that the next batch leaves behind. `None` if it has to wait.
    ///
    /// Each that is left behind downloads everything again. Those that take copies in bulk share our line and are all about as
    /// far, so they stay together unless that keeps one idle.
    pub fn left_behind(
        &mut self,
        core: &mut Core,
        copier: Copier,
        targets: RelaySet,
    ) -> Option<RelaySet> {
        let waiting = |relay| core.net.copies(copier, relay);
        let window = self.batch.max(REFILL_WINDOW);
        let behind: RelaySet = targets.iter().filter(|&relay| waiting(relay) >= window).collect();
        let is_one_idle = !behind.is_empty() && targets.iter().any(|relay| waiting(relay) == 0);
        self.idle_since = self.idle_since.or(Some(core.io.now)).filter(|_| is_one_idle);
        let may_go = behind.is_empty()
            || behind != targets && !(targets - core.net.with_bulk()).is_empty()
            || self.idle_since.is_some_and(|since| core.io.has_waited(since, IDLE_TARGET_WAIT));
        may_go.then_some(behind)
    }
}

fn resized(size: usize, grows: bool, most: usize) -> usize {
    (if grows { size * 2 } else { size / 2 }).clamp(COMPARISON_PAGE, most)
}
