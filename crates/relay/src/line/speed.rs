//! Finds the speed of the relay's link from TCP's acknowledgements.
//!
//! A reader's own link can make its acknowledgements late, but only the relay's link makes everyone's late. So if even the
//! quickest was late, the relay slows to just under the rate that was delivered. Otherwise it speeds up.
//! On weaker [evidence](super::strain) it slows down for a trial (journal/finding-the-links-speed.md).

use std::time::{Duration, Instant};

use super::Account;
use super::strain::Strain;

pub const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// An acknowledgement is late if it takes this much longer than the connection's shortest round trip.
pub const LATE_BY: Duration = Duration::from_millis(15);

/// Fewer late connections than this may just be slow themselves.
const LEAST_WITNESSES: usize = 4;

const GROWTH: f64 = 1.03;
/// The rate stays within this much of the best that was delivered while the link seemed full.
const WELL_ABOVE: f64 = 1.15;

/// If this much more is delivered, that finding was wrong or the link has changed. The rate then grows fast, while deliveries follow.
const PROVEN_BY: f64 = 1.08;
const FAST_GROWTH: f64 = 1.25;
const MOST_ABOVE_DELIVERED: f64 = 2.0;

/// In tallies of strain in a row: a trial begins, and it has failed.
const TRIAL: (u32, u32) = (2, 5);
/// Meanwhile each tally that finds a backlog cuts the rate to this much.
const DRAINING: f64 = 0.75;
const BACKLOG_SHOWN_BY: f64 = 1.02;
/// A trial is at this much of what was delivered. Once it is borne out, the rate stays there for this long. Each try beyond it loses packets.
const EASED: f64 = 0.95;
const EASED_FOR: Duration = Duration::from_secs(10);

/// A trial that is not borne out is forgotten this long after the strain. The rate has passed the best by then.
const TRIAL_LAPSES: Duration = Duration::from_secs(7);

/// The best rate counts for this much less after each review that was late at half of it, in case the link has become slower.
const BEST_FADES: f64 = 0.99;

/// The weight of a new count of what was delivered. Acknowledgements come in bunches, and one high count must not become the best.
const SMOOTHING: f64 = 0.3;

/// In bytes a second: 1 Mbit/s.
const LEAST_RATE: f64 = 125_000.0;

/// Measuring what is delivered costs a system call for each busy connection, so it stops this long after the link was full, or was tried for more.
const MEASURE_FOR: Duration = Duration::from_secs(3);

/// The relay stops pacing itself this long after the link was full.
const REMEMBER_FOR: Duration = Duration::from_secs(600);

/// What became of one write that was watched.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    OnTime,
    Late(Duration),
    /// The reader had no room, or may have held its acknowledgement back, as TCP allows.
    Unclear,
    /// Follows one of those, and counts the packets around the write.
    Loss {
        lost: u32,
        packets: u32,
    },
}

#[derive(Debug, Default)]
struct Period {
    on_time: usize,
    late: usize,
    unclear: usize,
    least_delay: Option<Duration>,
    held_back: bool,
}

#[derive(Debug)]
pub struct Speed {
    /// These rates are in bytes a second.
    found: Option<f64>,
    best: f64,
    /// By shard.
    delivered: Vec<Option<f64>>,
    period: Period,
    next_review: Instant,
    last_full: Option<Instant>,
    measured_until: Instant,
    strain: Strain,
    /// The rate is only that of a trial.
    is_on_trial: bool,
    eased_until: Instant,
    /// When a trial last failed.
    last_in_vain: Option<Instant>,
}

impl Speed {
    pub fn new(shards: usize, now: Instant) -> Self {
        let (delivered, period) = (vec![None; shards], Period::default());
        Self {
            found: None,
            best: 0.0,
            delivered,
            period,
            next_review: now,
            last_full: None,
            strain: Strain::new(now),
            is_on_trial: false,
            measured_until: now,
            eased_until: now,
            last_in_vain: None,
        }
    }

    pub fn found(&self) -> Option<f64> {
        self.found
    }

    /// Whether shards should report what is delivered.
    pub fn is_measuring(&self, now: Instant) -> bool {
        now < self.measured_until
    }

    pub fn report_delivered(&mut self, shard: usize, rate: f64) {
        let smoothed = self.delivered[shard].get_or_insert(rate);
        *smoothed += (rate - *smoothed) * SMOOTHING;
    }

    pub fn report(&mut self, to: Account, verdict: Verdict) {
        let period = &mut self.period;
        match verdict {
            Verdict::OnTime => period.on_time += 1,
            Verdict::Unclear => period.unclear += 1,
            Verdict::Loss { lost, packets } => return self.strain.count_loss(to, lost, packets),
            Verdict::Late(delay) => {
                period.late += 1;
                period.least_delay =
                    Some(period.least_delay.map_or(delay, |least| least.min(delay)));
            }
        }
        let delay = if let Verdict::Late(delay) = verdict { delay } else { Duration::ZERO };
        self.strain.count_write(to, delay);
    }

    /// The rate that was found has made a write wait.
    pub fn held_back(&mut self) {
        self.period.held_back = true;
    }

    /// Changes the rate, if a review is due.
    pub fn review(&mut self, now: Instant) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        let Period { on_time, late, unclear, least_delay, held_back } =
            std::mem::take(&mut self.period);
        if !self.is_measuring(now) {
            self.delivered.fill(None);
        }
        let delivered: Option<f64> = self.delivered.iter().copied().sum();
        let is_full = on_time == 0 && late >= LEAST_WITNESSES.max(unclear);
        tracing::trace!(
            on_time,
            late,
            unclear,
            ?least_delay,
            held_back,
            rate = self.found,
            delivered,
            "reviewing the link"
        );
        if self.last_in_vain.take_if(|at| *at + REMEMBER_FOR < now).is_some() {
            self.strain = Strain::new(now);
        }
        let strained = self.strain.review(now);
        let remembered = if self.is_on_trial { TRIAL_LAPSES } else { REMEMBER_FOR };
        if is_full || self.strain.run > 0 {
            (self.last_full, self.measured_until) = (Some(now), now + MEASURE_FOR);
        }
        if let Some(delay) = least_delay.filter(|_| is_full) {
            (self.strain.run, self.is_on_trial) = (0, false);
            if let Some(delivered) = delivered {
                self.slow_down(delivered, delay);
            }
        } else if let Some(delay) = strained {
            delivered.into_iter().for_each(|it| self.try_less(it, delay, held_back, now));
        } else if self.last_full.is_some_and(|full| now > full + remembered) {
            (self.found, self.best, self.last_full) = (None, 0.0, None);
        } else if held_back && (on_time > 0 || late == 0) && self.strain.run == 0 {
            self.speed_up(delivered.unwrap_or(0.0), now);
        }
    }

    fn speed_up(&mut self, delivered: f64, now: Instant) {
        let Some(rate) = &mut self.found else { return };
        let (growth, most) = if now < self.eased_until {
            (GROWTH, self.best * EASED)
        } else if delivered > self.best * PROVEN_BY {
            (FAST_GROWTH, delivered * MOST_ABOVE_DELIVERED)
        } else {
            (GROWTH, self.best * WELL_ABOVE)
        };
        *rate = (*rate * growth).min(most).max(*rate);
        if *rate > self.best {
            self.measured_until = now + MEASURE_FOR;
        }
    }

    /// A tally has shown strain, with this typical delay.
    fn try_less(&mut self, delivered: f64, delay: Duration, held_back: bool, now: Instant) {
        // While all that is written gets through, the link may carry more than that.
        let is_limit = self.found.is_none_or(|rate| held_back && delivered < rate * EASED);
        let best = if is_limit { delivered } else { self.best.max(delivered) };
        match (self.found, self.strain.run) {
            // It has come back with a higher rate, which bears out the trial.
            (Some(rate), 1) if rate > self.best && held_back => {
                (self.best, self.is_on_trial) = (best, false);
                self.slow_down(self.best * EASED, delay);
                self.eased_until = now + EASED_FOR;
            }
            (_, run) if run == TRIAL.0 || run > TRIAL.0 && is_limit => {
                self.is_on_trial |= self.found.is_none();
                self.strain.run = TRIAL.0;
                self.best = best;
                self.slow_down(self.best * EASED, delay);
            }
            // More arrives than is written, so the strain is from what the sockets still hold.
            (Some(rate), run) if run > TRIAL.0 && delivered > rate * BACKLOG_SHOWN_BY => {
                self.found = Some((rate * DRAINING).max(self.best / 2.0).max(LEAST_RATE));
                self.strain.run = TRIAL.0;
            }
            (_, run) if run >= TRIAL.1 => {
                tracing::info!("the network link was not what held readers up");
                self.strain.put_down_to_readers();
                (self.found, self.best, self.last_full) = (None, 0.0, None);
                (self.last_in_vain, self.eased_until) = (Some(now), now);
            }
            _ => {}
        }
    }

    fn slow_down(&mut self, delivered: f64, delay: Duration) {
        self.best = self.best.max(delivered);
        // At this rate the queue in the network is gone in a second.
        let draining = delivered * (1.0 - delay.as_secs_f64());
        if draining < self.best / 2.0 {
            self.best *= BEST_FADES;
        }
        let rate =
            self.found.unwrap_or(f64::MAX).min(draining).max(self.best / 2.0).max(LEAST_RATE);
        if self.found.is_none() {
            tracing::info!(mbit = rate * 8e-6, "the network link is full, so writes take turns");
        }
        self.found = Some(rate);
    }
}

#[cfg(test)]
mod tests;
