//! When and how a connection's frames are written.
//!
//! A write costs as much as copying dozens of events, so a quiet connection is written to at once,
//! and a busy one on a tick that all of the shard's busy connections share.

use std::collections::VecDeque;
use std::net::Shutdown;
use std::time::{Duration, Instant};

use super::connection::Phase;
use super::unsent::Unsent;
use super::{ConnectionKey, Shard};
use crate::config::Config;
use crate::limits::{MESSAGE_BYTES, SLICE_BYTES, STALL_TIMEOUT};

/// Under an egress limit, connections take turns of this many bytes.
const THROTTLED_WRITE_BYTES: usize = 16 << 10;
const THROTTLED_RETRY: Duration = Duration::from_millis(2);
/// An empty buffer is kept for this long after a write.
const KEEP_BUFFER: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// Somebody is waiting for it.
    Reply,
    /// It may wait for the tick, if the connection is busy.
    Live,
}

/// What a connection's frames are waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Wait {
    Nothing,
    Tick,
    EndOfTurn,
    Socket,
    Egress,
    /// Too much has piled up, and the connection is dropped at the end of the turn.
    Overflow,
}

#[derive(Debug)]
pub struct Output {
    pub queue: Unsent,
    /// Bytes of live events that its subscriptions hold back until their EOSE.
    pub held: usize,
    wait: Wait,
    last_write: Instant,
}

impl Output {
    pub fn new(now: Instant) -> Self {
        Self { queue: Unsent::default(), held: 0, wait: Wait::Nothing, last_write: now }
    }

    pub fn unsent(&self) -> usize {
        self.queue.len()
    }

    pub fn since_write(&self, now: Instant) -> Duration {
        now - self.last_write
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.wait == Wait::Socket && self.since_write(now) > STALL_TIMEOUT
    }

    pub fn is_overflowing(&self) -> bool {
        self.wait == Wait::Overflow
    }

    pub fn trim(&mut self, now: Instant) {
        if self.unsent() == 0 && self.since_write(now) > KEEP_BUFFER {
            self.queue = Unsent::default();
        }
    }
}

/// The connections that have something to write, by what they wait for.
#[derive(Debug)]
pub struct Schedule {
    batch_delay: Duration,
    max_backlog: usize,
    next_tick: Instant,
    on_tick: Vec<ConnectionKey>,
    at_end_of_turn: Vec<ConnectionKey>,
    throttled: VecDeque<ConnectionKey>,
}

impl Schedule {
    pub fn new(config: &Config, now: Instant) -> Self {
        let Config { batch_delay, ref limits, .. } = *config;
        // Stored events can take this much more, and must never get a reader dropped.
        let stored = limits.max_event_bytes.saturating_add(3 * SLICE_BYTES);
        let max_backlog = limits.max_backlog_bytes.saturating_add(stored);
        let (on_tick, at_end_of_turn, throttled) = Default::default();
        Self { batch_delay, max_backlog, next_tick: now, on_tick, at_end_of_turn, throttled }
    }

    pub fn request(
        &mut self,
        key: ConnectionKey,
        output: &mut Output,
        urgency: Urgency,
        now: Instant,
    ) {
        match (output.wait, urgency) {
            _ if output.unsent() + output.held > self.max_backlog => {
                output.wait = Wait::Overflow;
                self.at_end_of_turn.push(key);
            }
            _ if output.unsent() == 0 => {}
            (Wait::Nothing, Urgency::Live) if output.since_write(now) < self.batch_delay => {
                if self.on_tick.is_empty() {
                    self.next_tick = output.last_write + self.batch_delay;
                }
                output.wait = Wait::Tick;
                self.on_tick.push(key);
            }
            (Wait::Nothing, _) | (Wait::Tick, Urgency::Reply) => {
                output.wait = Wait::EndOfTurn;
                self.at_end_of_turn.push(key);
            }
            _ => {}
        }
    }

    /// The connection may have records to make.
    pub fn offer(&mut self, key: ConnectionKey, output: &mut Output) {
        if matches!(output.wait, Wait::Nothing | Wait::Tick) {
            output.wait = Wait::EndOfTurn;
            self.at_end_of_turn.push(key);
        }
    }

    pub fn unblock(&mut self, key: ConnectionKey, output: &mut Output) {
        if output.wait == Wait::Socket {
            output.wait = Wait::EndOfTurn;
            self.at_end_of_turn.push(key);
        }
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let deadlines = [
            (!self.at_end_of_turn.is_empty()).then_some(now),
            (!self.on_tick.is_empty()).then_some(self.next_tick),
            (!self.throttled.is_empty()).then_some(now + THROTTLED_RETRY),
        ];
        deadlines.into_iter().flatten().min()
    }
}

impl Shard<'_> {
    pub(super) fn flush_soon(&mut self, key: ConnectionKey) {
        self.schedule.request(key, &mut self.connections[key].output, Urgency::Reply, self.now);
    }

    pub(super) fn write_turn(&mut self) {
        let mut due = std::mem::take(&mut self.schedule.at_end_of_turn);
        if self.schedule.next_tick <= self.now {
            due.append(&mut self.schedule.on_tick);
        }
        for key in due {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            match connection.output.wait {
                Wait::Tick | Wait::EndOfTurn if self.shared.egress.is_some() => {
                    connection.output.wait = Wait::Egress;
                    self.schedule.throttled.push_back(key);
                }
                Wait::Tick | Wait::EndOfTurn => _ = self.write(key, usize::MAX),
                // The client learns from the lost connection that it has to ask again.
                Wait::Overflow => {
                    self.shared.metrics.slow_readers.add(1);
                    self.remove(key);
                }
                Wait::Nothing | Wait::Socket | Wait::Egress => {}
            }
        }

        let Some(egress) = &self.shared.egress else { return };
        while let Some(&key) = self.schedule.throttled.front() {
            let unsent =
                self.connections.get(key).map_or(0, |connection| connection.output.unsent());
            let records = if self.has_records(key) { MESSAGE_BYTES } else { 0 };
            let wanted = (unsent + records).min(THROTTLED_WRITE_BYTES);
            let allowed = egress.lock().take(wanted, self.now);
            if allowed < wanted {
                return egress.lock().give_back(allowed);
            }
            self.schedule.throttled.pop_front();
            let written = self.write(key, allowed);
            egress.lock().give_back(allowed - written);
        }
    }

    /// Makes one system call, and returns how many bytes it took.
    fn write(&mut self, key: ConnectionKey, most: usize) -> usize {
        self.announce_early(key);
        let Some(connection) = self.connections.get(key) else { return 0 };
        self.make_records(key, most.min(MESSAGE_BYTES).saturating_sub(connection.output.unsent()));
        let has_records = self.has_records(key);
        let connection = &mut self.connections[key];
        let output = &mut connection.output;
        let Ok((offered, written)) = output.queue.write(&mut connection.stream, most) else {
            self.remove(key);
            return 0;
        };
        self.shared.metrics.socket_writes.add((offered > 0).into());
        self.shared.metrics.sent_bytes.add(written);
        if written > 0 {
            output.last_write = self.now;
        }
        let has_more = output.unsent() > 0 || has_records;
        output.wait = if written < offered {
            Wait::Socket
        } else if has_more && self.shared.egress.is_none() {
            self.schedule.at_end_of_turn.push(key);
            Wait::EndOfTurn
        } else if has_more {
            self.schedule.throttled.push_back(key);
            Wait::Egress
        } else {
            Wait::Nothing
        };
        let finished = output.wait == Wait::Nothing && matches!(connection.phase, Phase::Closing);
        if finished && connection.stream.shutdown(Shutdown::Write).is_err() {
            self.remove(key);
        } else {
            self.dispatch(key);
        }
        written
    }
}
