//! What a reader does about late chat, so that lateness never adds much work.
//!
//! 1. It fetches from another relay what the primary is late with. That hides a liar or a stall, but the envelope may come
//!    twice. So such fetches have a budget, which envelopes that come in time refill. What does not come twice is refunded.
//! 2. When that is spent, it waits for a primary that is working through a backlog.
//! 3. When the backlog is a second long, or the primary goes on sending nothing in time, it has that relay stop, and pulls all chat in large fetches.
//!    Each envelope then comes once, only as fast as the reader takes it, and nothing urgent waits behind a full socket.
//! 4. When pulled chat is too late for [`DELIVERY`], it fetches the newest first, and the rest in the time that is left over.
//!
//! None of this asks whether it is the relay, the line or this machine that is short of time. Each step ends with its cause.

use std::time::Duration;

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

/// And after a [`LateRun`] of this length and size, since on full lines every second copy costs time. After a stall they come at once.
const LATE_RUN: Duration = Duration::from_millis(750);
pub const LATE_RUN_ENVELOPES: u32 = 8;
/// A run ends after such a pause. A full line gives each of hundreds of readers a turn every second or two.
const LATE_RUN_PAUSE: Duration = Duration::from_secs(3);
/// But only if some fetch has been served within this time, or pulling might bring nothing.
const LATELY: Duration = Duration::from_secs(5);

/// The time in which a message is promised. Up to then a backlog is best read in order.
const DELIVERY: Duration = Duration::from_secs(10);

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
    late_run: Option<LateRun>,
    /// When the primary last sent an envelope in time.
    prompt_at: Duration,
    /// When a relay last served a fetch of chat.
    served_at: Option<Duration>,
    pull: Option<Pull>,
    /// Pulling has fallen further behind than [`DELIVERY`]. It lasts through relapses.
    is_overwhelmed: bool,
    /// When pulling last ended, and how often in a row it has soon begun again.
    pushed_since: Option<Duration>,
    relapses: u32,
}

/// Envelopes in a row that the primary has sent late.
#[derive(Debug, Clone, Copy, Default)]
struct LateRun {
    began: Duration,
    latest: Duration,
    envelopes: u32,
    duplicates: u32,
    longest_lag: Duration,
}

impl LateRun {
    /// A shorter backlog is cheaper to wait for.
    fn is_costly(&self) -> bool {
        2 * self.duplicates > self.envelopes || self.longest_lag >= BEHIND_THE_BACKLOG
    }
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
    /// The envelopes of this round: all, the late ones, and those later than [`DELIVERY`].
    all: u32,
    late: u32,
    overdue: u32,
    /// The round before it gave reason to go on.
    may_be_empty: bool,
}

impl Default for Pacing {
    fn default() -> Self {
        Self {
            budget: FULL_BUDGET,
            refilled: Duration::ZERO,
            outstanding: Outstanding::default(),
            debt: 0,
            lag: Default::default(),
            late_run: None,
            prompt_at: Duration::ZERO,
            served_at: None,
            pull: None,
            is_overwhelmed: false,
            pushed_since: None,
            relapses: 0,
        }
    }
}

impl Pacing {
    pub fn is_pulling(&self) -> bool {
        self.pull.is_some()
    }

    /// Whether chat is pulled in the order in which it was announced, however late it is.
    pub fn is_pulling_in_order(&self) -> bool {
        self.is_pulling() && !self.is_overwhelmed
    }

    /// Whether late chat keeps its place in line, since it may be about to be pulled in order.
    pub fn may_pull_soon(&self, now: Duration) -> bool {
        self.is_in_late_run(now) || self.has_just_pulled(now) && !self.is_overwhelmed
    }

    /// Whether pulling only waits for a sign that fetches are served.
    pub fn wants_a_trial(&self, now: Duration) -> bool {
        self.is_in_late_run(now) && !self.was_served_lately(now)
    }

    fn was_served_lately(&self, now: Duration) -> bool {
        self.served_at.is_some_and(|at| now < at + LATELY)
    }

    fn has_just_pulled(&self, now: Duration) -> bool {
        !self.is_pulling() && self.pushed_since.is_some_and(|at| now < at + FIRST_ROUND.longest)
    }

    /// Whether the primary is sending a backlog that may be about to be pulled. A change of primary would lose that queue.
    pub fn is_in_late_run(&self, now: Duration) -> bool {
        !self.is_pulling()
            && self.late_run.is_some_and(|run| run.is_costly() && now < run.latest + LATE_RUN_PAUSE)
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
    pub fn note_duplicate(&mut self, now: Duration) {
        self.outstanding.settle(1);
        self.lengthen_late_run(None, now);
    }

    /// A duplicate has no `lag`.
    fn lengthen_late_run(&mut self, lag: Option<Duration>, now: Duration) {
        self.late_run.take_if(|run| run.latest + LATE_RUN_PAUSE <= now);
        let new = LateRun { began: now, ..LateRun::default() };
        let run = self.late_run.get_or_insert(new);
        (run.latest, run.envelopes) = (now, run.envelopes.saturating_add(1));
        run.duplicates = run.duplicates.saturating_add(lag.is_none().into());
        run.longest_lag = run.longest_lag.max(lag.unwrap_or_default());
    }

    fn earn(&mut self, parts: u32) {
        self.budget = self.budget.saturating_add(parts).min(FULL_BUDGET);
    }

    /// A feed has sent the first copy of an envelope, so long after another announced it.
    pub fn note_pushed(&mut self, lag: Duration, is_prompt: bool, now: Duration) {
        self.earn(is_prompt.into());
        self.outstanding.is_passed |= is_prompt;
        self.debt = 0;
        match is_prompt {
            true => (self.late_run, self.prompt_at) = (None, now),
            false => self.lengthen_late_run(Some(lag), now),
        }
        if lag >= self.lag.0 || now >= self.lag.1 + LAG_WINDOW {
            self.lag = (lag, now);
        }
    }

    /// [`LATE_RUN_ENVELOPES`] that a scout has announced have been missing since then. It shows a backlog between the primary's turns.
    pub fn note_missing(&mut self, since: Duration, now: Duration) {
        if since.max(self.prompt_at) + BEHIND_THE_BACKLOG <= now {
            let (began, longest_lag) = (now.saturating_sub(LATE_RUN), now - since);
            let envelopes = LATE_RUN_ENVELOPES;
            self.late_run =
                Some(LateRun { began, latest: now, envelopes, duplicates: 0, longest_lag });
        }
    }

    /// A fetch has brought the first copy of an envelope, so long after its announcement.
    pub fn note_fetched(&mut self, lag: Duration, round_trip: Duration) {
        let Some(pull) = &mut self.pull else { return };
        pull.all += 1;
        pull.late += u32::from(lag > CAUGHT_UP + round_trip);
        pull.overdue += u32::from(lag > DELIVERY);
    }

    /// The primary has announced chat. A round ends best just now, or that relay would send whole all that it has yet to announce.
    pub fn note_primarys_ids(&mut self, now: Duration) {
        if let Some(pull) = self.pull.as_mut().filter(|pull| pull.round_ends <= now + ROUND) {
            pull.round_ends = now;
        }
    }

    /// A fetch has brought chat, whether first or not.
    pub fn note_served(&mut self, now: Duration) {
        self.served_at = Some(now);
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

    /// Returns whether pulling has begun or ended.
    pub fn review(&mut self, primary: Option<RelayId>, now: Duration, rng: &mut impl Rng) -> bool {
        let has_changed = self.next_mode(primary, now, rng);
        if let seconds @ 1.. = (now - self.refilled).as_secs() {
            self.refill(seconds);
        }
        has_changed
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

    fn is_pushing_in_vain(&self, now: Duration) -> bool {
        let has_backlog = self.lag.0 >= PULLING_LAG && now < self.lag.1 + LAG_WINDOW;
        let is_long = |run: LateRun| {
            run.is_costly()
                && run.latest >= run.began + LATE_RUN
                && run.envelopes >= LATE_RUN_ENVELOPES
        };
        self.is_spent() && has_backlog
            || self.debt >= PULLING_DEBT
            || self.late_run.is_some_and(is_long) && self.was_served_lately(now)
    }

    fn next_mode(&mut self, primary: Option<RelayId>, now: Duration, rng: &mut impl Rng) -> bool {
        // Readers fall behind together, and must not all change back in the same instant.
        let mut end_of = |round: Duration| now + round + ROUND.mul_f64(rng.random_range(0.5..1.0));
        let Some(pull) = self.pull.take_if(|pull| pull.round_ends <= now) else {
            if self.is_pulling() || !self.is_pushing_in_vain(now) {
                return false;
            }
            debug!(lag = ?self.lag.0, self.debt, "pulling chat");
            let is_relapse = self.has_just_pulled(now);
            self.relapses = if is_relapse { self.relapses.saturating_add(1) } else { 0 };
            self.is_overwhelmed &= is_relapse;
            let stopping = primary.map(|relay| (relay, now + STOPPING_TIME));
            // With budget left it is the lines that are full, and the first to pull have them to themselves for a moment.
            let doublings = self.relapses.max((!self.is_spent()).into());
            let round_ends = end_of(FIRST_ROUND.longest_wait(doublings));
            self.pull = Some(Pull { stopping, round_ends, ..Pull::default() });
            return true;
        };
        let stopping = pull.stopping.filter(|&(_, until)| now < until);
        // Most, so that no minority of the relays can keep this up by serving late what it alone has.
        let is_late = 2 * pull.late > pull.all;
        // A reader who waits long for each turn can go a round without an answer.
        let is_unknown = pull.all == 0 && pull.may_be_empty;
        if !is_late && !is_unknown && pull.stopping.is_none() {
            debug!("chat has caught up");
            (self.lag, self.debt, self.late_run) = Default::default();
            self.pushed_since = Some(now);
            return true;
        }
        let (round_ends, may_be_empty) = (end_of(ROUND), is_late || pull.stopping.is_some());
        self.pull = Some(Pull { stopping, round_ends, may_be_empty, ..Pull::default() });
        self.is_overwhelmed |= 2 * pull.overdue > pull.all;
        false
    }
}
