//! The one budget for work that nobody is waiting for.
//!
//! While urgent work is late, on the line or on this machine, such queries ask for more only a fifth of the time. What they bring
//! is what their owners check, fold and upload, so all that slows with them. It never stops, whatever keeps up the pressure.

use std::time::Duration;

use crate::{ABSENCE, Pauses};

/// How long they are held back at a time, and how long they may go on in between.
const HOLD: Duration = Duration::from_secs(1);
const TURN: Duration = Duration::from_millis(250);

/// An urgent answer is late after two round trips and this.
pub const LATE_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Leisure {
    /// The last may still be going on. They are no relay's fault either.
    pub holds: Pauses,
    /// When the next may begin. It is set once we have run since the last.
    next_hold: Option<Duration>,
    /// When the first input came that has not been acted on.
    input_at: Option<Duration>,
}

impl Leisure {
    pub fn note_input(&mut self, now: Duration) {
        self.input_at.get_or_insert(now);
    }

    /// For each flush. `is_pressed` says whether urgent work is late, if there is any other to hold back.
    pub fn review(&mut self, now: Duration, own: &Pauses, is_pressed: Option<bool>) {
        let has_overrun = self.input_at.take().is_some_and(|at| at + ABSENCE <= now);
        let held_until = self.holds.ended();
        if held_until > Some(now) {
            return;
        }
        let turn = held_until.map_or(Duration::ZERO, |_| TURN);
        let was_absent = own.ended().is_some_and(|at| now < at + HOLD);
        if *self.next_hold.get_or_insert(now + turn) <= now
            && is_pressed.is_some_and(|is_pressed| is_pressed || has_overrun || was_absent)
        {
            self.holds.add(now..now + HOLD);
            self.next_hold = None;
        }
    }
}
