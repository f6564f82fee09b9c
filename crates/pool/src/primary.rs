//! Choosing the relay that sends envelopes whole. The only score is how many envelopes came late while a relay was the
//! primary, so nothing that a relay announces or claims can win it the place.

use std::time::Duration;

use rand::Rng;
use tracing::debug;

use crate::budget::Retry;
use crate::context::Context;
use crate::{RelayId, RelaySet};

#[derive(Debug)]
pub struct Primary {
    current: Option<RelayId>,
    /// From when the current one has had our request for whole envelopes.
    responsible_from: Duration,
    /// When it may next be replaced for being late.
    change: Retry,
    scores: [Score; RelayId::COUNT],
    /// The part of each score that stands for lost connections.
    penalties: [u32; RelayId::COUNT],
}

/// The lowest is the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    late: u32,
    /// Random, so that readers spread over the relays.
    tie_break: u32,
}

impl Primary {
    pub fn new(rng: &mut impl Rng) -> Self {
        let scores = std::array::from_fn(|_| Score { late: 0, tie_break: rng.random() });
        Self {
            current: None,
            responsible_from: Duration::ZERO,
            change: Retry::default(),
            scores,
            penalties: [0; _],
        }
    }

    pub fn current(&self) -> Option<RelayId> {
        self.current
    }

    /// How many envelopes came late while this relay was the primary.
    pub fn late(&self, relay: RelayId) -> u32 {
        self.scores[relay.index()].late.saturating_sub(self.penalties[relay.index()])
    }

    /// A relay's place in an order that is random, and stays the same.
    pub fn tie_break(&self, relay: RelayId) -> u32 {
        self.scores[relay.index()].tie_break
    }

    /// Counts a late envelope against the primary, if that relay was there to deliver it. Returns that relay.
    pub fn count_late(&mut self, announced: Duration) -> Option<RelayId> {
        let relay = self.current.filter(|_| announced >= self.responsible_from)?;
        self.scores[relay.index()].late = self.scores[relay.index()].late.saturating_add(1);
        Some(relay)
    }

    /// A late envelope was junk, which an honest primary may never have had.
    pub fn forgive(&mut self, relay: RelayId) {
        self.scores[relay.index()].late = self.scores[relay.index()].late.saturating_sub(1);
    }

    /// Whether more primaries have lately been replaced for being late than there can be liars among so many relays.
    pub fn are_all_late(&self, relays: usize, context: &Context) -> bool {
        self.change.failures as usize > relays.saturating_sub(1) / 2 && !self.has_calmed(context)
    }

    fn has_calmed(&self, context: &Context) -> bool {
        self.change.at + 2 * context.config.primary_change.longest < context.now
    }

    /// `candidates` are the connected relays that have feeds.
    pub fn choose(&mut self, candidates: RelaySet, context: &mut Context) {
        let margin = context.config.primary_margin;
        if let Some(lost) = self.current.take_if(|current| !candidates.contains(*current)) {
            // Otherwise a relay could stay the favourite by hanging up before it is found out.
            for count in [&mut self.scores[lost.index()].late, &mut self.penalties[lost.index()]] {
                *count = count.saturating_add(margin);
            }
        }
        let score = |relay: RelayId| self.scores[relay.index()];
        let Some(best) = candidates.iter().min_by_key(|&relay| score(relay)) else { return };
        // While no relay is known to be worse, the order of connecting must not decide, or the nearest would get everyone.
        let lead = self.current.map(|current| score(current).late - score(best).late);
        let is_replaced = match lead {
            None | Some(0) => self.current != Some(best),
            Some(lead) => lead >= margin && self.change.at <= context.now,
        };
        if is_replaced {
            let late = self.current.map(|current| score(current).late);
            if lead > Some(0) {
                let backoff = context.config.primary_change;
                if self.has_calmed(context) {
                    self.change = Retry::default();
                }
                self.change.failed(backoff, context.now, &mut context.rng);
            }
            debug!(from = ?self.current, ?late, to = ?best, "changing the primary relay");
            self.current = Some(best);
            self.responsible_from =
                context.now + context.round_trip + context.pace().chat_ids_interval;
        }
    }
}
