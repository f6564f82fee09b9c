use super::*;
use crate::line::Class;

/// The writes that are watched between two reviews. Each goes to an address of its own.
const WATCHED: u8 = 40;

fn reader(number: u8) -> Account {
    Account::new([192, 0, 2, number].into(), Class::Urgent)
}

/// A link with a queue before it, which a relay writes to.
struct Link {
    speed: Speed,
    now: Instant,
    queued: f64,
    turn: u8,
    /// What the queue holds, in seconds. The rest is dropped.
    depth: f64,
    /// The readers who are always prompt, and those whose own links lose every write.
    near: u8,
    lossy: u8,
    /// What the relay has to write in each period, as a multiple of what the link carries.
    demand: f64,
}

/// Shares of the link, and of what was written.
#[derive(Debug, Default)]
struct Outcome {
    used: f64,
    dropped: f64,
    longest: Duration,
}

impl Link {
    fn new() -> Self {
        let now = Instant::now();
        let speed = Speed::new(1, now);
        Self { speed, now, queued: 0.0, turn: 0, depth: f64::MAX, near: 0, lossy: 0, demand: 5.0 }
    }

    fn run(&mut self, capacity: f64, periods: usize) -> Outcome {
        let (step, mut outcome) = (REVIEW_EVERY.as_secs_f64(), Outcome::default());
        for _ in 0..periods {
            let written = self.speed.found().unwrap_or(f64::MAX).min(self.demand * capacity) * step;
            let delivered = (self.queued + written).min(capacity * step);
            let waiting = self.queued + written - delivered;
            self.queued = waiting.min(self.depth * capacity);
            let dropped = (waiting - self.queued) / written;
            let delay = Duration::from_secs_f64(self.queued / capacity);
            for number in 0..WATCHED {
                let is_lost = WATCHED - number <= self.lossy.max((dropped * WATCHED as f64) as u8);
                let is_prompt = !is_lost && (number < self.near || delay <= LATE_BY);
                let verdicts = [
                    if is_prompt { Verdict::OnTime } else { Verdict::Late(delay.max(LATE_BY)) },
                    Verdict::Loss { lost: is_lost.into(), packets: 1 },
                ];
                // Losses hit other readers each time.
                let to = reader(number.wrapping_add(self.turn));
                verdicts.into_iter().for_each(|verdict| self.speed.report(to, verdict));
            }
            self.turn = self.turn.wrapping_add(WATCHED);
            self.speed.held_back();
            self.now += REVIEW_EVERY;
            if self.speed.is_measuring(self.now) {
                self.speed.report_delivered(0, delivered / step);
            }
            self.speed.review(self.now);
            outcome.used += delivered / (capacity * step * periods as f64);
            outcome.dropped += dropped / periods as f64;
            outcome.longest = outcome.longest.max(delay);
        }
        outcome
    }
}

#[test]
fn it_fills_the_link_without_a_queue_and_follows_when_the_link_changes() {
    let mut link = Link::new();
    for (capacity, periods_to_settle) in [(2e6, 50), (1e8, 80), (6e7, 50)] {
        link.run(capacity, periods_to_settle);
        let Outcome { used, longest, .. } = link.run(capacity, 300);
        assert!(used > 0.9 && longest < Duration::from_millis(60), "{used} {longest:?}");
    }
}

#[test]
fn it_finds_a_link_that_drops_what_it_cannot_carry_and_follows_when_that_changes() {
    let mut link = Link { depth: 0.005, ..Link::new() };
    for capacity in [1e7, 1e8, 2e7] {
        link.run(capacity, 250);
        let outcome = link.run(capacity, 600);
        assert!(outcome.used > 0.9 && outcome.dropped < 0.02, "{capacity}: {outcome:?}");
    }
}

#[test]
fn a_quarter_of_the_readers_who_are_always_prompt_do_not_hide_a_queue() {
    let mut link = Link { depth: 2.0, near: WATCHED / 4, ..Link::new() };
    link.run(1e7, 100);
    let outcome = link.run(1e7, 600);
    assert!(outcome.used > 0.9 && outcome.longest < Duration::from_millis(500), "{outcome:?}");
}

#[test]
fn bursts_on_a_link_that_is_mostly_idle_do_not_raise_the_rate() {
    let mut link = Link::new();
    link.run(1e7, 100);
    link.demand = 0.3;
    link.run(1e7, 1_000);
    assert!(link.speed.found().unwrap() < 1.4e7, "{:?}", link.speed.found());
}

#[test]
fn losses_on_readers_own_links_slow_the_relay_only_for_a_short_trial() {
    let mut link = Link { lossy: WATCHED / 4, demand: 0.5, ..Link::new() };
    let is_paced = |_: &usize| {
        link.run(1e7, 1);
        link.speed.found().is_some()
    };
    assert!((1..=50).contains(&(0..5_000).filter(is_paced).count()));
}

#[test]
fn strain_that_passes_leaves_no_limit_behind() {
    let mut link = Link { lossy: WATCHED / 4, demand: 0.1, ..Link::new() };
    link.run(1e7, 25);
    assert!(link.speed.found().is_some());
    link.lossy = 0;
    link.run(1e7, 100);
    assert_eq!(link.speed.found(), None);
}

#[test]
fn slow_readers_do_not_slow_the_relay_while_one_is_quick_or_they_are_few() {
    let late = Verdict::Late(Duration::from_secs(1));
    let with = |count, other, others| [vec![late; count], vec![other; others]].concat();
    for verdicts in [with(99, Verdict::OnTime, 1), with(3, late, 0), with(9, Verdict::Unclear, 10)]
    {
        let Link { mut speed, mut now, .. } = Link::new();
        for _ in 0..100 {
            let addresses = (0..7).cycle().map(reader);
            addresses.zip(&verdicts).for_each(|(to, &verdict)| speed.report(to, verdict));
            speed.report_delivered(0, 1_000.0);
            now += REVIEW_EVERY;
            speed.review(now);
            assert_eq!(speed.found(), None);
        }
    }
}
