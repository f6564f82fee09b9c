//! How often the other relays announce chat.
//!
//! A write costs both ends more than the ids in it, and in busy chat the announcements would be a third of a reader's writes.
//! So they are made rarer once a primary has carried it for longer than it takes to convict a liar. Lateness does not undo
//! that, or a shortage would add work. A stall shows without them, as a pause in the chat, and another relay is then asked.

use std::time::Duration;

use crate::RelayId;

const ROUND: Duration = Duration::from_secs(2);

/// Chat becomes busy with the first number of envelopes in a round, and stays so down to the second.
const BUSY: (u32, u32) = (128, 32);

/// A pause of so many average gaps is hardly ever chance.
const GAPS_IN_A_PAUSE: u32 = 8;
/// The shortest is three of the primary's intervals, and the longest the usual interval of announcements.
const PAUSE: (Duration, Duration) = (Duration::from_millis(60), Duration::from_millis(250));

/// While it lasts, one relay is asked this often.
const PROBE_EVERY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Trust {
    primary: Option<RelayId>,
    round_began: Duration,
    envelopes: u32,
    /// Set while announcements are rare.
    watch: Option<Watch>,
    /// The relay that is to be asked for the ids that it is holding.
    pub probed: Option<RelayId>,
}

#[derive(Debug, Clone, Copy)]
struct Watch {
    pause: Duration,
    probe_at: Duration,
}

impl Trust {
    pub fn is_earned(&self) -> bool {
        self.watch.is_some()
    }

    /// Counts the first copy of a live envelope of chat.
    pub fn note_chat(&mut self, is_pushed: bool, now: Duration) {
        self.envelopes = self.envelopes.saturating_add(1);
        if let Some(watch) = self.watch.as_mut().filter(|_| is_pushed) {
            watch.probe_at = now + watch.pause;
        }
    }

    /// `primary` is unset if it has been convicted. Returns whether [`Self::is_earned`] has changed.
    pub fn review(&mut self, primary: Option<RelayId>, now: Duration) -> bool {
        let (lasted, is_same) = (now - self.round_began, primary == self.primary);
        if lasted < ROUND && is_same {
            return false;
        }
        let least = if self.is_earned() { BUSY.1 } else { BUSY.0 };
        let is_earned = is_same && primary.is_some() && ROUND * self.envelopes >= lasted * least;
        let watch = is_earned.then(|| {
            let pause = (lasted * GAPS_IN_A_PAUSE / self.envelopes).clamp(PAUSE.0, PAUSE.1);
            Watch { pause, probe_at: self.deadline().unwrap_or(now + pause) }
        });
        let next = Self { primary, round_began: now, watch, ..Self::default() };
        std::mem::replace(self, next).is_earned() != is_earned
    }

    /// When a probe is due, if the primary sends nothing more.
    pub fn deadline(&self) -> Option<Duration> {
        Some(self.watch?.probe_at)
    }

    /// Returns whether one is due now, and then sets the time of the next.
    pub fn take_probe(&mut self, now: Duration) -> bool {
        let due = self.watch.as_mut().filter(|watch| watch.probe_at <= now);
        due.map(|watch| watch.probe_at = now + PROBE_EVERY).is_some()
    }
}
