//! Dating a post after all that its author had seen in the channel, as far as her clock allows. Pages go by dates, so this
//! keeps the order across their edges. Within a page, a post is also listed below [those that it names](super::seen).
//!
//! A message that is soon sealed again keeps its date, so that it stands in one place whichever copy a reader gets.

use std::time::Duration;

use crate::io::Io;
use crate::limits::{CHAT_LIFETIME, CLOCK_SPREAD_MS, CLOCK_TOLERANCE_MS, DATED_AHEAD_MS};

pub fn is_plausible(ms: u64, now_ms: u64) -> bool {
    ms <= now_ms.saturating_add(CLOCK_SPREAD_MS)
}

/// A message's date, and when it was given that.
#[derive(Debug, Clone, Copy)]
pub struct Date {
    pub ms: u64,
    pub given: Duration,
}

/// The dates that this device has given, in Unix milliseconds.
#[derive(Debug, Default)]
pub struct Dates {
    last_ms: u64,
    /// The last that replaced an older one. Whatever was written after that message must move with it.
    replacement_ms: u64,
}

impl Dates {
    /// The date for a message that had the date `before` and follows the posts of `after_ms`.
    pub fn next(&self, before: Option<Date>, after_ms: u64, io: &Io) -> Date {
        let is_fresh =
            |date: &Date| io.now < date.given + CHAT_LIFETIME && date.ms >= self.replacement_ms;
        let now_ms = io.unix_ms();
        let after =
            |ms| if is_plausible(ms, now_ms) { now_ms.max(ms.saturating_add(1)) } else { now_ms };
        let ms =
            after(after_ms).min(now_ms.saturating_add(DATED_AHEAD_MS)).max(after(self.last_ms));
        before.filter(is_fresh).unwrap_or(Date { ms, given: io.now })
    }

    /// How long it is until a message can be dated after the posts of `after_ms`, if it cannot now.
    pub fn wait_to_follow(after_ms: u64, io: &Io) -> Option<Duration> {
        let now_ms = io.unix_ms();
        let wait_ms =
            after_ms.saturating_add(1).saturating_sub(now_ms.saturating_add(DATED_AHEAD_MS));
        (wait_ms > 0 && is_plausible(after_ms, now_ms)).then(|| Duration::from_millis(wait_ms))
    }

    /// The same for a message that must follow all that we have dated. Each takes a millisecond, so a burst runs ahead of the clock.
    pub fn wait_to_go_on(&self, io: &Io) -> Option<Duration> {
        let is_far_ahead = self.last_ms >= io.unix_ms().saturating_add(CLOCK_TOLERANCE_MS);
        Self::wait_to_follow(self.last_ms, io).filter(|_| is_far_ahead)
    }

    pub fn note_sealed(&mut self, before: Option<Date>, date: Date) {
        if before.is_none_or(|before| before.ms != date.ms) {
            self.last_ms = date.ms;
            self.replacement_ms = before.map_or(self.replacement_ms, |_| date.ms);
        }
    }
}
