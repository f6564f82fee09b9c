//! The clock for patience, which stops while we ourselves are not running.
//!
//! An answer may lie unread in a socket, and a request unsent, so that time is no relay's fault. Whoever is short of processor
//! time would otherwise ask again, and be shorter still. How fresh an answer is goes by the real clock.

use std::ops::Range;
use std::time::Duration;

/// Whoever is this late for its own timer has not been running.
pub const ABSENCE: Duration = Duration::from_millis(250);

/// Older pauses are added together.
const KEPT_APART: usize = 16;

/// The oldest first.
#[derive(Debug, Default)]
pub struct Pauses(Vec<Range<Duration>>);

impl Pauses {
    /// For one who last ran at `ran`, asked to be woken at `due`, and runs again `now`. Says whether that was a pause.
    ///
    /// It may have begun at once. But one who is woken late every time, as a hidden tab is, must still get to its timers.
    pub fn woke(&mut self, ran: Duration, due: Duration, now: Duration) -> bool {
        let due = due.max(ran);
        let is_late = now.saturating_sub(due) >= ABSENCE;
        if is_late {
            let is_always_late = self.ended().is_some_and(|end| ran < end + ABSENCE);
            self.add(if is_always_late { due } else { ran }..now);
        }
        is_late
    }

    /// It must not begin before the last one has ended.
    pub fn add(&mut self, pause: Range<Duration>) {
        if self.0.len() == KEPT_APART {
            let oldest = self.0.remove(0);
            self.0[0].start -= oldest.end - oldest.start;
        }
        self.0.push(pause);
    }

    /// When the last one did, or will.
    pub fn ended(&self) -> Option<Duration> {
        Some(self.0.last()?.end)
    }

    /// When we will have run for `wait` since then, if there is no further pause.
    pub fn after(&self, since: Duration, wait: Duration) -> Duration {
        let later = &self.0[self.0.partition_point(|pause| pause.end <= since)..];
        later.iter().fold(since + wait, |due, pause| match pause.start.max(since) {
            start if start < due => due + (pause.end - start),
            _ => due,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn secs(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn only_the_part_of_a_pause_within_a_wait_lengthens_it() {
        let mut pauses = Pauses::default();
        assert!(!pauses.woke(secs(0), secs(10), secs(10)));
        assert!(pauses.woke(secs(10), secs(14), secs(70)));
        let after = |since, wait| pauses.after(secs(since), secs(wait)).as_secs();
        assert_eq!([after(0, 10), after(8, 4), after(60, 4), after(70, 4)], [10, 72, 74, 74]);
    }

    #[test]
    fn one_who_is_always_late_gets_to_its_timer_and_keeps_the_rest_of_longer_waits() {
        let mut pauses = Pauses::default();
        pauses.woke(secs(0), secs(4), secs(60));
        pauses.woke(secs(60), secs(64), secs(120));
        assert_eq!([4, 15].map(|wait| pauses.after(secs(0), secs(wait))), [secs(64), secs(131)]);
    }

    #[test]
    fn no_pause_is_forgotten() {
        let mut pauses = Pauses::default();
        (0..100).for_each(|each| pauses.add(secs(3 * each + 1)..secs(3 * each + 3)));
        assert_eq!(pauses.after(secs(0), secs(101)), secs(301));
    }
}
