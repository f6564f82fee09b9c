//! Choosing the relay that sends envelopes whole. The only score is how many envelopes came late while a relay was the
//! primary, so nothing that a relay announces or claims can win it the place.
//!
//! A clock cannot tell a relay that has stalled from one that drops envelopes. A sync can, since the answer comes after all
//! that the relay had for us. So the primary is asked for one when chat is late, and what it has not sent by then counts
//! for far more. Otherwise a few stalls would make honest relays look as bad as liars, and readers would go back to those.

use std::ops::Range;
use std::time::Duration;

use folkmoot_feeds::ShortId;
use rand::Rng;
use tracing::debug;

use crate::budget::Retry;
use crate::context::Context;
use crate::{RelayId, RelaySet};

/// A primary is convicted once it has dropped this many envelopes. Each then counts as so many late ones.
const DROPS_TO_CONVICT: u32 = 16;
const LATE_PER_DROP: u32 = 32;

/// So many envelopes in time make up for one that was dropped, since its sender may have been slow to reach that relay.
const PROMPT_PER_DROP: u32 = 16;
/// And so many for one that was late. A primary that is late less often does not move the 99th percentile.
const PROMPT_PER_LATE: u32 = 128;

/// Late envelopes that may wait to be asked about.
const MAX_DOUBTS: usize = 128;

/// Lateness that lasts this long, with no pause as long, is more than a stall.
const LASTING: Duration = Duration::from_secs(1);
/// It is taken to be over this long after its last sign. Each change of pace opens the feeds of chat again.
const OVER_AFTER: Duration = Duration::from_secs(5);

/// So many envelopes that were fetched elsewhere are watched for the primary's own copy, each for [`LASTING`].
const WATCHED: usize = 16;

#[derive(Debug)]
pub struct Primary {
    current: Option<RelayId>,
    /// From when the current one has had our request for whole envelopes.
    responsible_from: Duration,
    /// When it may next be replaced for being late.
    change: Retry,
    scores: [Score; RelayId::COUNT],
    /// The part of each score that stands for lost connections and convictions.
    penalties: [u32; RelayId::COUNT],
    /// Late chat, with the primary that has yet to be asked about it.
    doubts: Vec<(RelayId, ShortId)>,
    /// What each relay has dropped since it was last convicted.
    dropped: [u32; RelayId::COUNT],
    /// The current one has been convicted, and when it may be replaced for that.
    is_convicted: bool,
    eviction: Retry,
    /// Counts the envelopes that primaries have sent in time.
    prompt: u32,
    /// With when each came from another relay.
    watched: Vec<(ShortId, Duration)>,
    /// The first and the last of the latest run of envelopes that primaries have sent late. What they never send is no sign of load.
    spell: Range<Duration>,
    /// Until when the last such run that was more than a stall counts.
    slow_until: Duration,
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
            doubts: Vec::new(),
            dropped: [0; _],
            is_convicted: false,
            eviction: Retry::default(),
            prompt: 0,
            watched: Vec::new(),
            spell: Range::default(),
            slow_until: Duration::ZERO,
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

    /// The primary has sent an envelope in time.
    pub fn count_prompt(&mut self) {
        let Some(index) = self.current.map(RelayId::index) else { return };
        self.prompt = self.prompt.wrapping_add(1);
        if self.prompt.is_multiple_of(PROMPT_PER_DROP) {
            self.dropped[index] = self.dropped[index].saturating_sub(1);
        }
        let late = &mut self.scores[index].late;
        if self.prompt.is_multiple_of(PROMPT_PER_LATE) && *late > self.penalties[index] {
            *late -= 1;
        }
    }

    /// The primary is to be asked about a late envelope. Returns whether it is the first to wait for that.
    pub fn doubt(&mut self, id: ShortId) -> bool {
        let relay = self.current.filter(|_| self.doubts.len() < MAX_DOUBTS);
        self.doubts.extend(relay.map(|relay| (relay, id)));
        self.doubts.len() == 1
    }

    pub fn drop_doubt(&mut self, id: ShortId) {
        self.doubts.retain(|&(_, doubted)| doubted != id);
    }

    pub fn take_doubts(&mut self, relay: RelayId) -> Vec<ShortId> {
        self.doubts.extract_if(.., |(owing, _)| *owing == relay).map(|(_, id)| id).collect()
    }

    /// A relay has answered a sync without having sent so many envelopes that it owed.
    pub fn count_dropped(&mut self, relay: RelayId, count: u32) {
        let index = relay.index();
        self.dropped[index] += count;
        if self.dropped[index] >= DROPS_TO_CONVICT {
            let penalty = std::mem::take(&mut self.dropped[index]) * LATE_PER_DROP;
            for count in [&mut self.scores[index].late, &mut self.penalties[index]] {
                *count = count.saturating_add(penalty);
            }
            self.is_convicted |= self.current == Some(relay);
        }
    }

    /// A late envelope was junk, which an honest primary may never have had.
    pub fn forgive(&mut self, relay: RelayId) {
        self.scores[relay.index()].late = self.scores[relay.index()].late.saturating_sub(1);
    }

    /// Another relay has delivered what the primary owed.
    pub fn note_overtaken(&mut self, id: ShortId, now: Duration) {
        self.watched.retain(|&(_, at)| now < at + LASTING);
        self.watched.extend((self.watched.len() < WATCHED).then_some((id, now)));
    }

    /// Holds more than its lateness against a relay.
    pub fn penalise(&mut self, relay: RelayId, points: u32) {
        for count in [&mut self.scores[relay.index()].late, &mut self.penalties[relay.index()]] {
            *count = count.saturating_add(points);
        }
    }

    /// A feed has sent an envelope that we had.
    pub fn note_copy(&mut self, id: ShortId, relay: RelayId, now: Duration) {
        if self.current == Some(relay) && self.watched.iter().any(|&(each, _)| each == id) {
            self.note_slow(now);
        }
    }

    /// The primary has sent an envelope later than it may at the usual pace.
    pub fn note_slow(&mut self, now: Duration) {
        let began = if now < self.spell.end + LASTING { self.spell.start } else { now };
        self.spell = began..now;
        if began + LASTING <= now {
            self.slow_until = now + OVER_AFTER;
        }
    }

    /// Whether more primaries have lately been replaced for being late than there can be liars among so many relays, and
    /// the present one is late too.
    pub fn are_all_late(&self, relays: usize, context: &Context) -> bool {
        let are_many = |change: &Retry| {
            change.failures as usize > relays.saturating_sub(1) / 2 && !has_calmed(change, context)
        };
        // A relay that is slow to take envelopes in is convicted too.
        (are_many(&self.change) || are_many(&self.eviction)) && context.now < self.slow_until
    }

    /// `candidates` are the connected relays that have feeds.
    pub fn choose(&mut self, candidates: RelaySet, context: &mut Context) {
        let margin = context.config.primary_margin;
        if let Some(lost) = self.current.take_if(|current| !candidates.contains(*current)) {
            // Otherwise a relay could stay the favourite by hanging up before it is found out.
            self.penalise(lost, margin);
            self.doubts.clear();
        }
        let score = |relay: RelayId| self.scores[relay.index()];
        let Some(best) = candidates.iter().min_by_key(|&relay| score(relay)) else { return };
        // While no relay is known to be worse, the order of connecting must not decide, or the nearest would get everyone.
        let lead = self.current.map(|current| score(current).late - score(best).late);
        let change = if self.is_convicted { &mut self.eviction } else { &mut self.change };
        let is_replaced = match lead {
            None | Some(0) => self.current != Some(best),
            Some(lead) => lead >= margin && change.at <= context.now,
        };
        if is_replaced {
            let late = self.current.map(|current| score(current).late);
            if lead > Some(0) {
                let backoff = context.config.primary_change;
                if has_calmed(change, context) {
                    *change = Retry::default();
                }
                change.failed(backoff, context.now, &mut context.rng);
            }
            debug!(from = ?self.current, ?late, to = ?best, "changing the primary relay");
            (self.current, self.is_convicted) = (Some(best), false);
            self.responsible_from =
                context.now + context.round_trip + context.pace().chat_ids_interval;
        }
    }
}

fn has_calmed(change: &Retry, context: &Context) -> bool {
    change.at + 2 * context.config.primary_change.longest < context.now
}
