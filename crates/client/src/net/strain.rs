//! Telling a relay that withholds from one that is slow because everything is.
//!
//! Asking a second relay for what the first is still going to deliver doubles the load that made it slow. So whatever more
//! relays do than can be liars is put down to strain, and waited out (journal/recovering-from-overload.md).

use std::time::Duration;

use super::stream::STREAMS;
use super::{Lane, Net};
use crate::io::Io;
use crate::limits::*;

#[derive(Debug, Default)]
pub struct Strain {
    /// How much longer than usual the relays take to answer. It is added to every wait for one.
    delay: Duration,
    /// In each stream, the newest date that the primary has delivered, and when it last delivered anything new.
    reached: [(u64, Duration); STREAMS],
}

impl Strain {
    pub fn primary_replaced(&mut self) {
        self.reached = Default::default();
    }

    pub fn primary_delivered(&mut self, lane: Lane, date: u64, now: Duration) {
        if let Some(reached) = self.reached.get_mut(lane as usize) {
            *reached = (reached.0.max(date), now);
        }
    }

    pub fn is_general(&self) -> bool {
        !self.delay.is_zero()
    }

    pub fn is_heavy(&self) -> bool {
        self.delay >= HEAVY_STRAIN
    }

    /// Whether all are slow, and the primary is still at what happened seconds ago.
    pub fn is_behind(&self, lane: Lane, io: &Io) -> bool {
        let is_old = |&(date, _): &(u64, Duration)| date.saturating_add(2) <= io.unix_s();
        self.is_general() && self.reached.get(lane as usize).is_some_and(is_old)
    }
}

/// Tells a standing queue on one connection from a burst, as CoDel does: by the quickest answer in a while.
#[derive(Debug, Default)]
pub struct Queue {
    /// The quickest answer on this connection.
    least: Option<Duration>,
    /// Since when every answer has been slow, and how many there have been.
    slow: Option<(Duration, u32)>,
    standing: bool,
}

impl Queue {
    pub fn sample(&mut self, took: Duration, now: Duration) {
        let least = *self.least.insert(self.least.map_or(took, |least| least.min(took)));
        // Long paths vary more.
        if took <= least + least / 2 + STANDING_QUEUE.2 {
            return self.slow = None;
        }
        let (since, count) = self.slow.get_or_insert((now, 0));
        *count += 1;
        if *count >= STANDING_QUEUE.0 && *since + STANDING_QUEUE.1 <= now {
            (self.standing, self.slow) = (true, None);
        }
    }

    /// Says so once for each time that it is seen.
    pub fn take_standing(&mut self) -> bool {
        std::mem::take(&mut self.standing)
    }
}

impl Net {
    pub(super) fn measure_strain(&mut self, io: &Io) {
        let usual = (self.round_trip() * 2 + USUAL_SLOWNESS.0).min(USUAL_SLOWNESS.1);
        let slow = self.links.iter().map(|link| link.slowness(io.now)).filter(|&time| time > usual);
        let mut slow: Vec<_> = slow.collect();
        slow.sort_unstable();
        let liars = self.links.len().saturating_sub(1) / 2;
        self.strain.delay =
            slow.into_iter().nth_back(liars).map_or(Duration::ZERO, |time| time - usual);
    }

    /// What strain adds to a wait for a relay.
    pub fn allowance(&self, lane: Lane) -> Duration {
        (self.strain.delay * 2).min(longest(lane))
    }

    /// Whether to go on waiting for events of `date`, which were to be fetched at `due`.
    pub(super) fn primary_is_coming(
        &self,
        lane: Lane,
        date: u64,
        due: Duration,
        io: &mut Io,
    ) -> bool {
        let (reached, at) = self.strain.reached[lane as usize];
        // Dates are whole seconds, and an announcement has only its oldest.
        reached <= date.saturating_add(1)
            && self.strain.is_behind(lane, io)
            && !io.due((at + STRAIN_SILENCE).min(due + longest(lane)))
    }
}

fn longest(lane: Lane) -> Duration {
    if lane == Lane::Control { STRAIN_WAIT.1 } else { STRAIN_WAIT.0 }
}
