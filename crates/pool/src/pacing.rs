//! What a reader does about late chat, so that lateness never adds much work.
//!
//! 1. It fetches from another relay what the primary is late with. That hides a liar or a stall, but the envelope may come
//!    twice. So such fetches have a budget, which envelopes that come in time refill. What does not come twice is refunded.
//! 2. When that is spent, it waits for a primary that is working through a backlog.
//! 3. When the backlog is a second long, or the primary sends nothing in time, it has that relay stop, and pulls all chat in large fetches.
//!    Each envelope then comes once, only as fast as the reader takes it, and nothing urgent waits behind a full socket.
//!
//! None of this asks whether it is the relay, the line or this machine that is short of time. Each step ends with its cause.

use std::time::Duration;

use folkmoot_feeds::limits::CHAT_SKIP_AFTER;
use rand::Rng;
use tracing::debug;

use crate::wants::Terms;
use crate::{Backoff, RelayId};

/// The budget is counted in these parts of a fetched envelope. One that comes in time earns one.
const PARTS: u32 = 8;
/// It covers a stall of half a second in very busy chat.
const FULL_BUDGET: u32 = 256 * PARTS;
/// So a few envelopes are always fetched, and show whether the primary drops them.
const REFILL_PER_SECOND: u32 = 4 * PARTS;

/// Without a budget, an envelope is fetched once it is this much later than those that the primary is sending.
const BEHIND_THE_BACKLOG: Duration = Duration::from_millis(500);
/// The primary's lag is that of the latest envelope which it sent within this time, since its feeds take turns.
const LAG_WINDOW: Duration = Duration::from_millis(500);
/// The lag at which pulling begins. No wait allows for more, so this bounds what a liar gains by feigning a backlog.
const PULLING_LAG: Duration = Duration::from_secs(1);

/// It also begins once so many have been fetched without a budget. The primary may yet send every one of them.
const PULLING_DEBT: usize = 64;

/// The first round of pulling is longer each time that pushing has failed again within the longest such round.
const FIRST_ROUND: Backoff = Backoff { first: ROUND, longest: Duration::from_secs(4) };

/// Pulling goes on while most envelopes in a round of about this length come later than this and a round trip.
const ROUND: Duration = Duration::from_secs(1);
const CAUGHT_UP: Duration = Duration::from_millis(400);

/// How long the primary has to confirm that it has stopped. Until then its copies may still be on their way.
const STOPPING_TIME: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub struct Pacing {
    budget: u32,
    refilled: Duration,
    outstanding: Outstanding,
    /// Envelopes that have been fetched without a budget, since the primary last sent one first.
    debt: usize,
    /// How long after its announcement the primary has lately sent an envelope, and when.
    lag: (Duration, Duration),
    pull: Option<Pull>,
    /// When pulling last ended, and how often in a row it has soon begun again.
    pushed_since: Duration,
    relapses: u32,
}

/// Fetched envelopes that the primary may yet send: those since the last refill, and those from before it.
#[derive(Debug, Default)]
struct Outstanding {
    newer: u32,
    older: u32,
    /// The primary has sent something in time since that refill, so the older ones are not in its queue.
    is_passed: bool,
}

impl Outstanding {
    /// Takes out up to so many, the oldest first, and returns how many there were.
    fn settle(&mut self, most: u32) -> u32 {
        let older = most.min(self.older);
        let newer = (most - older).min(self.newer);
        (self.older, self.newer) = (self.older - older, self.newer - newer);
        older + newer
    }
}

#[derive(Debug, Default)]
struct Pull {
    /// The relay that has been told to stop sending envelopes whole, and until when we wait for it.
    stopping: Option<(RelayId, Duration)>,
    round_ends: Duration,
    /// The envelopes of this round: all, the late ones, and those that a feed would have skipped.
    all: u32,
    late: u32,
    overdue: u32,
}

impl Default for Pacing {
    fn default() -> Self {
        let (refilled, outstanding, debt, lag, pull, pushed_since, relapses) = Default::default();
        Self { budget: FULL_BUDGET, refilled, outstanding, debt, lag, pull, pushed_since, relapses }
    }
}

/// What [`Pacing::review`] has found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change {
    /// Pulling has begun or ended.
    Mode,
    /// The backlog is too long to be read in order, so new chat goes first.
    Skip,
}

impl Pacing {
    pub fn is_pulling(&self) -> bool {
        self.pull.is_some()
    }

    /// Whether late chat is left to the primary.
    pub fn is_spent(&self) -> bool {
        self.budget < PARTS
    }

    /// On what terms a relay may be asked for late chat. `None` if no other copy can be on its way.
    pub fn terms(&self, is_primary: bool) -> Option<Terms> {
        // The primary sends an id only in place of the envelope.
        let is_free = self.pull.as_ref().map_or(is_primary, |pull| pull.stopping.is_none());
        let terms = Terms { takes_a_second_look: true, ..Terms::FREE };
        (!is_free).then(|| match self.budget / PARTS {
            0 => Terms { wait: BEHIND_THE_BACKLOG + self.lag.0.min(PULLING_LAG), ..terms },
            most => Terms { most: most as usize, ..terms },
        })
    }

    pub fn charge(&mut self, envelopes: usize) {
        self.debt += if self.is_spent() { envelopes } else { 0 };
        self.budget = self.budget.saturating_sub(envelopes as u32 * PARTS);
        self.outstanding.newer = self.outstanding.newer.saturating_add(envelopes as u32);
    }

    /// For fetched envelopes that the primary was never going to send.
    pub fn refund(&mut self, envelopes: u32) {
        let envelopes = self.outstanding.settle(envelopes);
        self.earn(envelopes.saturating_mul(PARTS));
    }

    /// A feed has sent an envelope that had already come.
    pub fn note_duplicate(&mut self) {
        self.outstanding.settle(1);
    }

    fn earn(&mut self, parts: u32) {
        self.budget = self.budget.saturating_add(parts).min(FULL_BUDGET);
    }

    /// A feed has sent the first copy of an envelope, so long after another announced it.
    pub fn note_pushed(&mut self, lag: Duration, is_prompt: bool, now: Duration) {
        self.earn(is_prompt.into());
        self.outstanding.is_passed |= is_prompt;
        self.debt = 0;
        if lag >= self.lag.0 || now >= self.lag.1 + LAG_WINDOW {
            self.lag = (lag, now);
        }
    }

    /// The same for a fetch.
    pub fn note_fetched(&mut self, lag: Duration, round_trip: Duration) {
        let Some(pull) = &mut self.pull else { return };
        pull.all += 1;
        pull.late += u32::from(lag > CAUGHT_UP + round_trip);
        pull.overdue += u32::from(lag > CHAT_SKIP_AFTER);
    }

    /// A relay has opened a feed of chat, so all that it sent on the one before has come.
    pub fn note_opened(&mut self, relay: RelayId) {
        if let Some(pull) = &mut self.pull {
            pull.stopping.take_if(|(stopping, _)| *stopping == relay);
        }
    }

    /// When [`Self::review`] is next needed, if nothing comes.
    pub fn deadline(&self) -> Option<Duration> {
        Some(self.pull.as_ref()?.round_ends)
    }

    pub fn review(
        &mut self,
        primary: Option<RelayId>,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<Change> {
        let change = self.next_mode(primary, now, rng);
        if let seconds @ 1.. = (now - self.refilled).as_secs() {
            self.refill(seconds);
        }
        change
    }

    fn refill(&mut self, seconds: u64) {
        self.refilled += Duration::from_secs(seconds);
        self.earn(u32::try_from(seconds).unwrap_or(u32::MAX).saturating_mul(REFILL_PER_SECOND));
        if self.outstanding.is_passed && self.lag.0 < BEHIND_THE_BACKLOG {
            self.refund(self.outstanding.older);
        }
        let older = self.outstanding.older.saturating_add(self.outstanding.newer);
        self.outstanding = Outstanding { older, ..Outstanding::default() };
    }

    fn next_mode(
        &mut self,
        primary: Option<RelayId>,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<Change> {
        // Readers fall behind together, and must not all change back in the same instant.
        let mut end_of = |round: Duration| now + round.mul_f64(rng.random_range(0.75..1.25));
        let Some(pull) = self.pull.take_if(|pull| pull.round_ends <= now) else {
            let has_backlog = self.lag.0 >= PULLING_LAG && now < self.lag.1 + LAG_WINDOW;
            if self.is_pulling() || !(self.is_spent() && has_backlog || self.debt >= PULLING_DEBT) {
                return None;
            }
            debug!(lag = ?self.lag.0, self.debt, "pulling chat");
            let is_relapse = now < self.pushed_since + FIRST_ROUND.longest;
            self.relapses = if is_relapse { self.relapses.saturating_add(1) } else { 0 };
            let stopping = primary.map(|relay| (relay, now + STOPPING_TIME));
            let round_ends = end_of(FIRST_ROUND.longest_wait(self.relapses));
            self.pull = Some(Pull { stopping, round_ends, ..Pull::default() });
            return Some(Change::Mode);
        };
        let stopping = pull.stopping.filter(|&(_, until)| now < until);
        // Most, so that no minority of the relays can keep this up by serving late what it alone has.
        if 2 * pull.late <= pull.all && pull.stopping.is_none() {
            debug!("chat has caught up");
            (self.lag, self.debt, self.pushed_since) = (Default::default(), 0, now);
            return Some(Change::Mode);
        }
        self.pull = Some(Pull { stopping, round_ends: end_of(ROUND), ..Pull::default() });
        (2 * pull.overdue > pull.all).then_some(Change::Skip)
    }
}
