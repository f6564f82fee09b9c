//! Noticing that our line has died in the middle of a ban wave.
//!
//! The keepalive takes up to 45 s to find a connection dead, and a rotation is likely in that time. But a busy log does not stop
//! on every relay at once. If it does, we ask them, and if not one of them answers, we connect afresh.

use std::time::Duration;

use tracing::debug;

use super::Net;
use crate::io::Io;
use crate::limits::{BUSY_LOG_EVENTS, BUSY_LOG_SPAN, LULL, LULL_UNANSWERED};

#[derive(Debug, Default)]
pub struct Lull {
    /// When any relay last sent anything.
    heard: Duration,
    /// How many live control events have come, and since when.
    counted: (u32, Duration),
    /// When enough had last come for the log to count as busy.
    busy_at: Option<Duration>,
    /// When we asked, if nothing has come since.
    asked: Option<Duration>,
}

impl Lull {
    pub fn note_frame(&mut self, now: Duration) {
        (self.heard, self.asked) = (now, None);
    }

    pub fn note_control_event(&mut self, now: Duration) {
        let (count, since) = &mut self.counted;
        if *count == 0 || now > *since + BUSY_LOG_SPAN {
            (*count, *since) = (0, now);
        }
        *count += 1;
        if *count == BUSY_LOG_EVENTS {
            (*count, self.busy_at) = (0, Some(now));
        }
    }
}

impl Net {
    /// When enough control events last came together for the log to count as busy.
    pub fn log_last_busy(&self) -> Option<Duration> {
        self.lull.busy_at
    }

    pub(super) fn watch_for_a_lull(&mut self, io: &mut Io) {
        let Lull { heard, busy_at, asked, .. } = self.lull;
        // Relays without feeds can fill a slow line, so that no frame ends for many seconds.
        if busy_at.is_none_or(|at| at + BUSY_LOG_SPAN < heard)
            || self.reachable().is_empty()
            || self.reachable() != self.with_feeds()
        {
            return;
        }
        match asked {
            None if io.has_waited(heard, LULL) => {
                self.sync(io);
                self.lull.asked = Some(io.now);
                io.wake_at(io.now + LULL_UNANSWERED);
            }
            Some(asked) if io.has_waited(asked, LULL_UNANSWERED + self.round_trip()) => {
                debug!("every relay has fallen silent while the log was busy");
                self.lull = Lull::default();
                self.restart_connections(io);
            }
            _ => {}
        }
    }
}
