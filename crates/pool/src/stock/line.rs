//! How much history to ask of a relay without feeds at a time.
//!
//! Such a relay knows no priorities, and sends a rotation only after all that it was asked for before. So on a line that has
//! shown itself slow, what can wait is asked for a little at a time.

use std::time::Duration;

use folkmoot_feeds::Priority;

/// How long one answer may take to arrive. Eight relays share our line, and each may owe history and a refill.
const ANSWER_TIME: Duration = Duration::from_millis(250);

/// Each request goes back over the last second of the one before, so with fewer events most would come twice.
const FEWEST_EVENTS: usize = 4;

/// Taken for the size of a list's events until some have come. A short message has under half of it.
const ASSUMED_EVENT_BYTES: usize = 2 << 10;

/// Fewer bytes than this may come in one packet, and say nothing of the line.
const MEASURABLE_BYTES: usize = 2 << 10;

/// Events of this size, from several relays at once, are what queues on a slow line.
const LARGE_EVENT_BYTES: usize = 8 << 10;

/// Large events that keep coming at this rate may be all that our line carries. It is 250 kbit/s.
const SLOWEST_BYTES_PER_SECOND: u32 = 31_250;

/// After this long without one, the queue has drained. Eight that share a line of 1 Mbit/s take about as long.
const DRAINED_AFTER: Duration = Duration::from_secs(4);

/// The most that they lengthen any wait, since a relay or a member can keep sending them.
const LONGEST_QUEUE: Duration = Duration::from_secs(45);

/// Whether large events from relays without feeds are filling the line that all of them share. An answer that is late then
/// has probably been sent. To ask again, or to connect afresh, would only put one more copy in the queue.
#[derive(Debug, Default)]
pub struct Congestion {
    until: Duration,
}

impl Congestion {
    pub fn note_event(&mut self, bytes: usize, now: Duration) {
        if bytes > LARGE_EVENT_BYTES {
            let may_take = Duration::from_secs(bytes as u64) / SLOWEST_BYTES_PER_SECOND;
            self.until = (self.until.max(now) + may_take).min(now + DRAINED_AFTER);
        }
    }

    /// When to give up on an answer that would otherwise be `due`.
    pub fn put_off(&self, due: Duration) -> Duration {
        self.until.clamp(due, due + LONGEST_QUEUE)
    }
}

/// The events of one answer, as they arrive.
#[derive(Debug, Default)]
pub struct Transfer {
    events: usize,
    bytes: usize,
    /// The wait for the first is the relay's own, so the line is timed from there.
    first_at: Duration,
    first_bytes: usize,
    last_at: Duration,
}

impl Transfer {
    pub fn add(&mut self, bytes: usize, now: Duration) {
        if self.events == 0 {
            (self.first_at, self.first_bytes) = (now, bytes);
        }
        (self.events, self.bytes, self.last_at) = (self.events + 1, self.bytes + bytes, now);
    }
}

#[derive(Debug, Default)]
pub struct Line {
    /// What it carries in [`ANSWER_TIME`], unless no answer has been seen to take any time.
    bytes: Option<usize>,
}

impl Line {
    pub fn measure(&mut self, answer: &Transfer) {
        let (bytes, took) = (answer.bytes - answer.first_bytes, answer.last_at - answer.first_at);
        if bytes >= MEASURABLE_BYTES {
            let carried = (bytes as u128)
                .saturating_mul(ANSWER_TIME.as_micros())
                .checked_div(took.as_micros());
            self.bytes = carried.and_then(|bytes| bytes.try_into().ok());
        }
    }

    /// How many events a list may ask for at once, after this answer to it.
    pub fn room(&self, priority: Priority, last: &Transfer) -> usize {
        let each = last.bytes.checked_div(last.events).unwrap_or(ASSUMED_EVENT_BYTES).max(1);
        let bytes = self.bytes.filter(|_| priority >= Priority::History);
        bytes.map_or(usize::MAX, |bytes| (bytes / each).max(FEWEST_EVENTS))
    }
}
