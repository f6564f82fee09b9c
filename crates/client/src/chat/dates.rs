//! Dating a post after all that its author had seen in the channel, though her clock may be behind the others'.
//!
//! This is a hybrid logical clock with two bounds. A date that no honest clock can show is ignored. And none is given more than
//! [`CLOCK_TOLERANCE_MS`] ahead of our own clock, or a restriction that came just after the post would hide it. The rest is
//! waited out.
//!
//! A message that is soon sealed again keeps its date, so that it stands in one place whichever copy a reader gets.

use std::time::Duration;

use folkmoot_protocol::ids::ChannelId;

use crate::io::{Io, Map};
use crate::limits::{CHAT_LIFETIME, CLOCK_SPREAD_MS, CLOCK_TOLERANCE_MS};

pub fn is_plausible(ms: u64, now_ms: u64) -> bool {
    ms <= now_ms + CLOCK_SPREAD_MS
}

/// The date of the newest post that the member has been shown in each channel.
#[derive(Debug, Default)]
pub struct Newest(Map<ChannelId, u64>);

impl Newest {
    pub fn note(&mut self, channel: ChannelId, at_ms: u64, now_ms: u64) {
        let newest = self.0.entry(channel).or_default();
        // Our own clock may have been set back since.
        if at_ms > *newest || !is_plausible(*newest, now_ms) {
            *newest = at_ms;
        }
    }

    pub fn of(&self, channel: ChannelId) -> u64 {
        self.0.get(&channel).copied().unwrap_or(0)
    }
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
    /// The date for a message that had the date `before` and follows the posts of `after_ms`, or else how long to wait for one.
    pub fn next(&self, before: Option<Date>, after_ms: u64, io: &Io) -> Result<Date, Duration> {
        let is_fresh =
            |date: &Date| io.now < date.given + CHAT_LIFETIME && date.ms >= self.replacement_ms;
        match before.filter(is_fresh) {
            Some(date) => Ok(date),
            None => Ok(Date { ms: after([after_ms, self.last_ms], io.unix_ms())?, given: io.now }),
        }
    }

    pub fn note_sealed(&mut self, before: Option<Date>, date: Date) {
        if before.is_none_or(|before| before.ms != date.ms) {
            self.last_ms = date.ms;
            self.replacement_ms = before.map_or(self.replacement_ms, |_| date.ms);
        }
    }
}

/// The date for a message that must follow those of `earlier`, or else how long to wait for one.
fn after(earlier: [u64; 2], now_ms: u64) -> Result<u64, Duration> {
    let next = earlier.into_iter().filter(|&ms| is_plausible(ms, now_ms)).map(|ms| ms + 1);
    let date = next.fold(now_ms, u64::max);
    match date.saturating_sub(now_ms + CLOCK_TOLERANCE_MS) {
        0 => Ok(date),
        wait => Err(Duration::from_millis(wait)),
    }
}
