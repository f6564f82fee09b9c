//! Choosing the relay that sends envelopes whole. A relay's score is only what went wrong while it was the primary, so
//! nothing that it announces or claims can win it the place.
//!
//! Lateness scores by how long it lasts, so a stall costs an honest relay little however busy the chat is. A conviction for
//! [dropping envelopes](crate::drops) scores far more, so that readers do not go back to liars when honest relays are slow.

use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use tracing::debug;

use crate::budget::{Backoff, Retry};
use crate::context::Context;
use crate::{RelayId, RelaySet};

/// Late envelopes score a point each, but only so many at once, and as many again in each second.
const POINTS_PER_SECOND: u32 = 16;
const POINT_TIME: Duration = Duration::from_micros(1_000_000 / POINTS_PER_SECOND as u64);

/// So many envelopes in time take a point off. A primary that is late less often does not move the 99th percentile.
const PROMPT_PER_POINT: u32 = 128;

/// A convicted relay is tried again once each of the others has been late for a quarter of a minute.
const CONVICTION: u32 = 16 * POINTS_PER_SECOND;

/// A relay has this long to take an envelope in before it is asked about it, since one of its threads may be behind another.
/// The time doubles with each recent eviction, so that relays which are all slow at that soon stop being convicted.
const BENEFIT_OF_THE_DOUBT: Backoff =
    Backoff { first: Duration::from_millis(200), longest: Duration::from_secs(8) };

#[derive(Debug)]
pub struct Primary {
    current: Option<RelayId>,
    /// From when the current one has had our request for whole envelopes.
    responsible_from: Duration,
    is_convicted: bool,
    /// When it may next be replaced for being late, and when for a conviction. Only convictions put off the second, so that an overload shelters no liar.
    change: Retry,
    eviction: Retry,
    records: [Record; RelayId::COUNT],
    /// When the points that lateness has scored will have been earned at their rate.
    scored_until: Duration,
    /// Counts the envelopes that primaries have sent in time.
    prompt: u32,
}

#[derive(Debug, Clone, Copy, Default)]
struct Record {
    /// Envelopes that came late.
    late: u32,
    /// For those, and for lost connections and convictions. Only the first kind wears off.
    points: u32,
    penalties: u32,
    /// Random, so that readers spread over the relays.
    tie_break: u32,
}

impl Record {
    /// The lowest is the best.
    fn score(&self) -> u32 {
        self.points.saturating_add(self.penalties)
    }
}

impl Primary {
    pub fn new(rng: &mut impl Rng) -> Self {
        Self {
            current: None,
            responsible_from: Duration::ZERO,
            is_convicted: false,
            change: Retry::default(),
            eviction: Retry::default(),
            records: std::array::from_fn(|_| Record {
                tie_break: rng.random(),
                ..Record::default()
            }),
            scored_until: Duration::ZERO,
            prompt: 0,
        }
    }

    pub fn current(&self) -> Option<RelayId> {
        self.current
    }

    /// The current one, unless it has dropped envelopes and is about to be replaced.
    pub fn unconvicted(&self) -> Option<RelayId> {
        self.current.filter(|_| !self.is_convicted)
    }

    /// The primary, if it was there to deliver what another relay announced at this time.
    pub fn owing(&self, announced: Duration) -> Option<RelayId> {
        self.current.filter(|_| announced >= self.responsible_from)
    }

    /// How many envelopes came late while this relay was the primary.
    pub fn late(&self, relay: RelayId) -> u32 {
        self.records[relay.index()].late
    }

    /// A relay's place in an order that is random, and stays the same.
    pub fn tie_break(&self, relay: RelayId) -> u32 {
        self.records[relay.index()].tie_break
    }

    /// Counts a late envelope against a relay. Returns whether it scored a point.
    pub fn count_late(&mut self, relay: RelayId, now: Duration) -> bool {
        let record = &mut self.records[relay.index()];
        record.late = record.late.saturating_add(1);
        let until = self.scored_until.max(now) + POINT_TIME;
        let scores = until <= now + POINT_TIME * POINTS_PER_SECOND;
        if scores {
            (self.scored_until, record.points) = (until, record.points.saturating_add(1));
        }
        scores
    }

    /// A late envelope was junk, which an honest primary may never have had.
    pub fn forgive(&mut self, relay: RelayId, has_scored: bool) {
        let record = &mut self.records[relay.index()];
        record.late = record.late.saturating_sub(1);
        if has_scored {
            record.points = record.points.saturating_sub(1);
            self.scored_until = self.scored_until.saturating_sub(POINT_TIME);
        }
    }

    /// The primary has sent an envelope in time.
    pub fn count_prompt(&mut self, relay: RelayId) {
        self.prompt = self.prompt.wrapping_add(1);
        let points = &mut self.records[relay.index()].points;
        *points = points.saturating_sub(self.prompt.is_multiple_of(PROMPT_PER_POINT).into());
    }

    pub fn benefit_of_the_doubt(&self, context: &Context) -> Duration {
        let evictions =
            if has_calmed(&self.eviction, context) { 0 } else { self.eviction.failures };
        BENEFIT_OF_THE_DOUBT.longest_wait(evictions)
    }

    pub fn convict(&mut self, relay: RelayId) {
        debug!(?relay, "a relay has dropped what it owed us");
        self.penalise(relay, CONVICTION);
        self.is_convicted |= self.current == Some(relay);
    }

    fn penalise(&mut self, relay: RelayId, points: u32) {
        let penalties = &mut self.records[relay.index()].penalties;
        *penalties = penalties.saturating_add(points);
    }

    /// The primary and the best other of `candidates`. Their ids of chat do not wait for a full line, or a reader would not learn
    /// that it is behind. Each more would take 3% of that line.
    pub fn scouts(&self, candidates: RelaySet) -> RelaySet {
        let others = candidates.iter().filter(|&relay| Some(relay) != self.current);
        others.min_by_key(|&relay| self.rank(relay)).into_iter().chain(self.current).collect()
    }

    /// The primary and so many others of `candidates`, which send rotations at once whatever the stream's batch. No score has a
    /// say, or liars could have the honest left out.
    pub fn sentries(&self, candidates: RelaySet, others: usize) -> RelaySet {
        let rest = candidates.iter().filter(|&relay| Some(relay) != self.current);
        let mut rest = SmallVec::<[_; RelayId::COUNT]>::from_iter(rest);
        rest.sort_unstable_by_key(|&relay| self.tie_break(relay));
        rest.into_iter().take(others).chain(self.current).collect()
    }

    /// The lowest is the best.
    fn rank(&self, relay: RelayId) -> (u32, u32) {
        (self.records[relay.index()].score(), self.tie_break(relay))
    }

    /// `candidates` are the connected relays that have feeds.
    pub fn choose(&mut self, candidates: RelaySet, context: &mut Context) {
        let margin = context.config.primary_margin;
        if let Some(lost) = self.current.take_if(|current| !candidates.contains(*current)) {
            // Otherwise a relay could stay the favourite by hanging up before it is found out.
            self.penalise(lost, margin);
        }
        let score = |relay: RelayId| self.records[relay.index()].score();
        let Some(best) = candidates.iter().min_by_key(|&relay| self.rank(relay)) else { return };
        let lead = self.current.map(|current| score(current) - score(best));
        let retry = if self.is_convicted { self.eviction } else { self.change };
        let is_replaced = match lead {
            // While no relay is known to be worse, the order of connecting must not decide, or the nearest would get everyone.
            None | Some(0) => self.current != Some(best),
            Some(lead) => {
                lead >= margin
                    && retry.at <= context.now
                    && (self.is_convicted || !context.pacing.is_in_late_run(context.now))
            }
        };
        if is_replaced {
            let retries = [Some(&mut self.change), self.is_convicted.then_some(&mut self.eviction)];
            for retry in retries.into_iter().flatten().filter(|_| lead > Some(0)) {
                if has_calmed(retry, context) {
                    *retry = Retry::default();
                }
                retry.failed(context.config.primary_change, context.now, &mut context.rng);
            }
            debug!(from = ?self.current, ?lead, to = ?best, "changing the primary relay");
            (self.current, self.is_convicted) = (Some(best), false);
            self.responsible_from =
                context.now + context.round_trip + context.config.chat_ids_interval;
        }
    }
}

fn has_calmed(retry: &Retry, context: &Context) -> bool {
    retry.at + 2 * context.config.primary_change.longest < context.now
}
