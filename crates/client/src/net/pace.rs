//! How promptly relays are asked to speak.
//!
//! A write to a socket costs both ends more than the event in it, and in a ban wave every member is sent every ban by
//! eight relays. But a busy stream shows up a lying primary within a few events, so while it is busy and the primary
//! has not missed twice, the others can afford to speak seldom.

use std::time::Duration;

use rand::Rng;

use super::Lane;
use crate::io::Io;
use crate::limits::*;

/// What one relay is asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// Whole events, which may wait this many milliseconds for company.
    Whole(u64),
    /// Ids, at most this many milliseconds late.
    Ids(u64),
    /// The same, and acknowledgements may wait for them.
    IdsAndAcks(u64),
}

impl Default for Manner {
    fn default() -> Self {
        Self::Whole(0)
    }
}

impl Manner {
    pub fn lag(self) -> Duration {
        let (Self::Whole(ms) | Self::Ids(ms) | Self::IdsAndAcks(ms)) = self;
        Duration::from_millis(ms)
    }
}

#[derive(Debug, Default)]
pub struct Pace {
    pub busy: bool,
    /// The primary is new, or has missed more than one event lately.
    wary: bool,
    pub for_staff: bool,
    /// Until when the primary is spared writes.
    congested: Option<Duration>,
    /// Events that have come live since `since`, and when to look at that number.
    pub events: u32,
    since: Duration,
    until: Duration,
    /// The share of a busy window's events after which a calm stream need not wait for the window's end.
    enough: f64,
}

impl Pace {
    /// What to ask of the relay that is `place`th among those that can send ids.
    pub fn manner(&self, lane: Lane, place: usize) -> Manner {
        let congested = self.busy && self.congested.is_some();
        let row = if self.busy { 2 - usize::from(self.wary) } else { 0 };
        let (linger, prompt, other) = match lane {
            Lane::Chat if congested => CONGESTED_PACE[0],
            Lane::Chat => CHAT_PACE[row],
            _ if self.for_staff => STAFF_PACE,
            _ if congested => CONGESTED_PACE[1],
            _ => CONTROL_PACE[usize::from(self.busy)],
        };
        match place {
            0 => Manner::Whole(linger),
            1..=PROMPT_RELAYS => Manner::Ids(prompt),
            // The four above are enough to save a message, but staff need a majority for what they sign.
            _ if lane == Lane::Chat && self.busy && !self.for_staff => Manner::IdsAndAcks(other),
            _ => Manner::Ids(other),
        }
    }

    /// The primary has missed something, or is a new one.
    pub fn distrust(&mut self, io: &mut Io) {
        if !std::mem::replace(&mut self.wary, true) {
            self.restart(io);
        }
    }

    /// A relay that is short of packets, or of time for them, recovers only if its readers make do with fewer.
    pub fn note_congestion(&mut self, congested: bool, io: &mut Io) {
        self.congested.take_if(|until| *until <= io.now);
        if congested {
            self.congested = Some(io.now + CONGESTED_FOR + io.up_to(CONGESTED_FOR));
        }
    }

    pub fn update(&mut self, lane: Lane, blameless: bool, io: &mut Io) {
        let busy_at = if lane == Lane::Chat { BUSY_PER_S.0 } else { BUSY_PER_S.1 };
        let surge = f64::from(self.events) > busy_at * PACE_WINDOW.as_secs_f64() * self.enough;
        // A calm stream is looked at when something happens anyway.
        if self.until <= io.now || if self.busy { io.due(self.until) } else { surge && blameless } {
            let rate = f64::from(self.events) / (io.now - self.since).as_secs_f64().max(1.0);
            self.busy = surge || rate >= if self.busy { busy_at / 3.0 } else { busy_at };
            self.wary &= !blameless;
            self.restart(io);
        }
    }

    fn restart(&mut self, io: &mut Io) {
        // Of different lengths, so that not everyone subscribes anew at the same moment.
        (self.events, self.since, self.until) =
            (0, io.now, io.now + PACE_WINDOW + io.up_to(PACE_WINDOW));
        self.enough = io.rng.random_range(1.0..2.0);
    }
}
