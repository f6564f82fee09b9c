//! Finds the speed of the relay's link from TCP's acknowledgements.
//!
//! A reader's own link can make its acknowledgements late, but only the relay's link makes everyone's late. So if even the
//! quickest was late, the relay slows to just under the rate that was delivered. Otherwise it speeds up.

use std::time::{Duration, Instant};

pub const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// An acknowledgement is late if it takes this much longer than the connection's shortest round trip.
pub const LATE_BY: Duration = Duration::from_millis(15);

/// Fewer late connections than this may just be slow themselves.
const LEAST_WITNESSES: usize = 4;

const GROWTH: f64 = 1.03;
/// Well above the best that was delivered while the link seemed full, that finding was wrong or the link has changed.
const FAST_GROWTH: f64 = 1.25;
const WELL_ABOVE: f64 = 1.25;

/// The best rate counts for this much less after each review that was late at half of it, in case the link has become slower.
const BEST_FADES: f64 = 0.99;

/// The weight of a new count of what was delivered. Acknowledgements come in bunches, and one high count must not become the best.
const SMOOTHING: f64 = 0.3;

/// In bytes a second: 1 Mbit/s.
const LEAST_RATE: f64 = 125_000.0;

/// Measuring what is delivered costs a system call for each busy connection, so it stops this long after the link was full.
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
}

impl Speed {
    pub fn new(shards: usize, now: Instant) -> Self {
        let (delivered, period) = (vec![None; shards], Period::default());
        Self { found: None, best: 0.0, delivered, period, next_review: now, last_full: None }
    }

    pub fn found(&self) -> Option<f64> {
        self.found
    }

    /// Whether shards should report what is delivered.
    pub fn is_measuring(&self, now: Instant) -> bool {
        self.last_full.is_some_and(|full| now < full + MEASURE_FOR)
    }

    pub fn report_delivered(&mut self, shard: usize, rate: f64) {
        let smoothed = self.delivered[shard].get_or_insert(rate);
        *smoothed += (rate - *smoothed) * SMOOTHING;
    }

    pub fn report(&mut self, verdict: Verdict) {
        let period = &mut self.period;
        match verdict {
            Verdict::OnTime => period.on_time += 1,
            Verdict::Unclear => period.unclear += 1,
            Verdict::Late(delay) => {
                period.late += 1;
                period.least_delay =
                    Some(period.least_delay.map_or(delay, |least| least.min(delay)));
            }
        }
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
        if let Some(delay) = least_delay.filter(|_| is_full) {
            self.last_full = Some(now);
            if let Some(delivered) = delivered {
                self.slow_down(delivered, delay);
            }
        } else if self.last_full.is_some_and(|full| now > full + REMEMBER_FOR) {
            (self.found, self.best, self.last_full) = (None, 0.0, None);
        } else if let Some(rate) =
            self.found.as_mut().filter(|_| held_back && (on_time > 0 || late == 0))
        {
            *rate *= if *rate > self.best * WELL_ABOVE { FAST_GROWTH } else { GROWTH };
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
mod tests {
    use super::*;

    /// A link with a queue before it, which a relay with endless demand writes to.
    struct Link {
        speed: Speed,
        now: Instant,
        queued: f64,
    }

    impl Link {
        fn new() -> Self {
            let now = Instant::now();
            Self { speed: Speed::new(1, now), now, queued: 0.0 }
        }

        /// Returns the share of the link that was used, and the longest delay.
        fn run(&mut self, capacity: f64, periods: usize) -> (f64, Duration) {
            let (step, mut used, mut longest) = (REVIEW_EVERY.as_secs_f64(), 0.0, Duration::ZERO);
            for _ in 0..periods {
                self.queued += self.speed.found().unwrap_or(5.0 * capacity) * step;
                let delivered = self.queued.min(capacity * step);
                self.queued -= delivered;
                let delay = Duration::from_secs_f64(self.queued / capacity);
                let verdict = if delay > LATE_BY { Verdict::Late(delay) } else { Verdict::OnTime };
                (0..10).for_each(|_| self.speed.report(verdict));
                self.speed.held_back();
                self.now += REVIEW_EVERY;
                if self.speed.is_measuring(self.now) {
                    self.speed.report_delivered(0, delivered / step);
                }
                self.speed.review(self.now);
                (used, longest) = (used + delivered, longest.max(delay));
            }
            (used / (capacity * step * periods as f64), longest)
        }
    }

    #[test]
    fn it_fills_the_link_without_a_queue_and_follows_when_the_link_changes() {
        let mut link = Link::new();
        for (capacity, periods_to_settle) in [(2e6, 50), (1e8, 80), (6e7, 50)] {
            link.run(capacity, periods_to_settle);
            let (used, longest) = link.run(capacity, 300);
            assert!(used > 0.9 && longest < Duration::from_millis(60), "{used} {longest:?}");
        }
    }

    #[test]
    fn slow_readers_do_not_slow_the_relay_while_one_is_quick_or_they_are_few() {
        let late = Verdict::Late(Duration::from_secs(1));
        let with = |count, other, others| [vec![late; count], vec![other; others]].concat();
        for verdicts in
            [with(99, Verdict::OnTime, 1), with(3, late, 0), with(9, Verdict::Unclear, 10)]
        {
            let Link { mut speed, mut now, .. } = Link::new();
            for _ in 0..10 {
                verdicts.iter().for_each(|&verdict| speed.report(verdict));
                speed.report_delivered(0, 1_000.0);
                now += REVIEW_EVERY;
                speed.review(now);
            }
            assert_eq!(speed.found(), None);
        }
    }
}
