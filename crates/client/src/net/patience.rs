//! Whether we have waited long enough, for work that should end sooner than its [search](super::Search) would.
//!
//! A liar can keep a search alive for half a minute with made-up ids. No one timeout suits all work, so each kind has a rule here.

use std::time::Duration;

use super::{Net, RelaySet, SearchId, saved_acks_among};
use crate::io::Io;
use crate::limits::*;

/// A wait, which progress begins afresh.
#[derive(Debug, Default, Clone, Copy)]
pub struct Patience {
    /// Unset while nothing is being waited for.
    since: Option<Duration>,
    /// How much had been done by then.
    progress: usize,
    search: Option<SearchId>,
    /// The relays that an earlier search has gone on without.
    left: RelaySet,
}

impl Patience {
    /// A wait that begins now, with so much done.
    pub fn begun(io: &Io, progress: usize) -> Self {
        Self { since: Some(io.now), progress, ..Self::default() }
    }

    pub fn renew(&mut self, io: &Io) {
        self.since = Some(io.now);
    }

    pub fn has_run_out(&self, io: &mut Io, wait: Duration) -> bool {
        self.since.is_some_and(|since| io.has_waited(since, wait))
    }

    /// Whether `progress` has grown by less than `step` for so long, while we were running. The first call begins the wait.
    pub fn is_stalled(
        &mut self,
        io: &mut Io,
        progress: usize,
        step: usize,
        wait: Duration,
    ) -> bool {
        if self.since.is_none() || progress.abs_diff(self.progress) >= step {
            (self.since, self.progress) = (Some(io.now), progress);
        }
        self.has_run_out(io, wait)
    }

    /// Whether a majority has answered, and the other relays have since had as long as after a start. Proven liars get no time.
    pub fn is_past_majority(&mut self, net: &Net, io: &mut Io, search: SearchId) -> bool {
        let answered = net.so_far(search).unwrap_or_default().answered;
        let has_majority = answered.len() >= net.majority();
        (has_majority && net.are_all_liars(net.in_reach() - answered))
            || self.runs_out_while(io, has_majority, SLOWER_RELAYS_WAIT)
    }

    fn runs_out_while(&mut self, io: &mut Io, is_waiting: bool, wait: Duration) -> bool {
        self.since = self.since.or(Some(io.now)).filter(|_| is_waiting);
        self.has_run_out(io, wait) && self.since.take().is_some()
    }

    /// Has a search go on without too few relays to have saved anything, once they bring nothing. `finds` counts what it has
    /// brought that no relay could have made up. Later searches wait less for the same relays.
    pub fn leave_stragglers(&mut self, net: &mut Net, io: &mut Io, search: SearchId, finds: usize) {
        let silent = net.all() - net.so_far(search).unwrap_or_default().answered;
        let are_few = (1..saved_acks_among(net.count())).contains(&silent.len());
        if self.search.replace(search) != Some(search) || !are_few {
            self.since = None;
        }
        let were_left = (silent - self.left).is_empty();
        let wait = if were_left { IDLE_STRAGGLER_AGAIN } else { IDLE_STRAGGLER_WAIT };
        if are_few && self.is_stalled(io, finds, 1, wait) {
            self.left = self.left | silent;
            net.keep_to(search, (net.all() | net.former()) - silent);
        }
    }

    /// When a reader stops waiting for traces. It has waited `since` then, and `began` to read earlier. Every relay without
    /// feeds is given each trace, so a few can be done without.
    pub fn for_traces(
        io: &Io,
        (since, began): (Duration, Duration),
        may_hide: bool,
        has_read_most: bool,
    ) -> Duration {
        let after = |since, wait| io.pauses.after(since, wait);
        match (may_hide, has_read_most) {
            (true, _) => after(since, TRACES_WAIT),
            (false, true) => after(since, STRAGGLER_WAIT),
            (false, false) => after(since, STRAGGLER_WAIT).max(after(began, PAGE_STRAGGLER_WAIT)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{io, secs, sleep_until, wait_until};

    #[test]
    fn a_trickle_is_a_stall_and_a_full_step_is_not() {
        let (mut io, mut patience) = (io(), Patience::default());
        for (second, progress, is_stalled) in [
            (0, 0, false),
            (9, 5, false),
            (10, 9, true),
            (11, 10, false),
            (20, 19, false),
            (21, 19, true),
        ] {
            wait_until(&mut io, secs(second));
            assert_eq!(
                patience.is_stalled(&mut io, progress, 10, secs(10)),
                is_stalled,
                "{second}"
            );
        }
    }

    #[test]
    fn our_own_sleep_is_no_stall() {
        let mut io = io();
        let mut patience = Patience::begun(&io, 0);
        sleep_until(&mut io, secs(60));
        assert!(!patience.is_stalled(&mut io, 0, 1, secs(10)));
        wait_until(&mut io, secs(70));
        assert!(patience.is_stalled(&mut io, 0, 1, secs(10)));
    }

    #[test]
    fn a_wait_that_is_broken_off_begins_again() {
        let (mut io, mut patience) = (io(), Patience::default());
        for (second, is_waiting, runs_out) in [
            (0, true, false),
            (2, false, false),
            (4, true, false),
            (6, true, false),
            (7, true, true),
        ] {
            wait_until(&mut io, secs(second));
            assert_eq!(patience.runs_out_while(&mut io, is_waiting, secs(3)), runs_out, "{second}");
        }
    }

    #[test]
    fn traces_are_awaited_longest_while_the_silent_relays_could_hide_one() {
        let deadline =
            |may_hide, most| Patience::for_traces(&io(), (secs(5), secs(4)), may_hide, most);
        assert!(deadline(false, true) < deadline(false, false));
        assert!(deadline(false, false) < deadline(true, true));
    }
}
