//! When a connection's frames are written.
//!
//! A write costs as much as copying dozens of events, so a quiet connection is written to at once,
//! and a busy one on a tick that all of the shard's busy connections share.

use std::time::{Duration, Instant};

use super::proxied::FarEnd;
use super::unsent::Unsent;
use super::{ConnectionKey, Shard};
use crate::config::Config;
use crate::limits::{SLICE_BYTES, STALL_TIMEOUT};
use crate::line::{Class, TURN_TIME};
use crate::tcp::Window;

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
pub enum Wait {
    /// Or only for a turn on the line, or in the backlog.
    Nothing,
    Tick,
    EndOfTurn,
    /// Or for the client beyond a proxy.
    Socket,
    /// Too much has piled up, and the connection is dropped at the end of the turn.
    Overflow,
}

/// A connection's place in the line's queue for one class.
#[derive(Debug, Clone, Copy, Default)]
pub struct Standing {
    pub is_waiting: bool,
    pub paid: u64,
}

#[derive(Debug)]
pub struct Output {
    pub queue: Unsent,
    /// Bytes of live events that its subscriptions hold back until their EOSE.
    pub held: usize,
    pub wait: Wait,
    pub is_in_backlog: bool,
    pub last_write: Instant,
    /// Bytes written since the connection began.
    pub written: u64,
    /// The most that its writes have added to the kernel's memory since the last census.
    pub uncounted: usize,
    /// How much of `queue` was made in a turn of the bulk class. Everything else in it is urgent.
    pub unsent_bulk: usize,
    pub turns: [Standing; Class::ALL.len()],
    /// The shortest that is known.
    pub round_trip: Duration,
    /// As the kernel was last told.
    pub window: Option<Window>,
    pub next_probe: Instant,
    /// Present if the peer is a proxy.
    pub far_end: Option<Box<FarEnd>>,
}

impl Output {
    pub fn new(round_trip: Duration, now: Instant) -> Self {
        Self {
            queue: Unsent::default(),
            held: 0,
            wait: Wait::Nothing,
            is_in_backlog: false,
            last_write: now,
            written: 0,
            uncounted: 0,
            unsent_bulk: 0,
            turns: Default::default(),
            round_trip,
            window: None,
            next_probe: now,
            far_end: None,
        }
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
    /// Whether the line has a rate, and whether any of this shard's connections may be waiting for a turn on it.
    pub takes_turns: bool,
    pub waits_for_line: bool,
}

impl Schedule {
    pub fn new(config: &Config, now: Instant) -> Self {
        let Config { batch_delay, ref limits, .. } = *config;
        // Stored events can take this much more, and must never get a reader dropped.
        let stored = limits.max_event_bytes.saturating_add(3 * SLICE_BYTES);
        let max_backlog = limits.max_backlog_bytes.saturating_add(stored);
        Self {
            batch_delay,
            max_backlog,
            next_tick: now,
            on_tick: vec![],
            at_end_of_turn: vec![],
            takes_turns: limits.egress_mbit.is_some(),
            waits_for_line: false,
        }
    }

    pub fn request(
        &mut self,
        key: ConnectionKey,
        output: &mut Output,
        urgency: Urgency,
        now: Instant,
    ) {
        match (output.wait, urgency) {
            _ if output.unsent() + output.held > self.max_backlog => self.overflow(key, output),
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

    /// Frees the connection's output now, and has it dropped in the next write turn.
    pub fn overflow(&mut self, key: ConnectionKey, output: &mut Output) {
        (output.queue, output.unsent_bulk) = Default::default();
        if std::mem::replace(&mut output.wait, Wait::Overflow) != Wait::Overflow {
            self.at_end_of_turn.push(key);
        }
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<ConnectionKey> {
        let mut due = std::mem::take(&mut self.at_end_of_turn);
        if self.next_tick <= now {
            due.append(&mut self.on_tick);
        }
        due
    }

    /// These were due, and go first in the next turn.
    pub fn put_off(&mut self, keys: Vec<ConnectionKey>) {
        self.at_end_of_turn.splice(..0, keys);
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
            self.waits_for_line.then_some(now + TURN_TIME / 2),
        ];
        deadlines.into_iter().flatten().min()
    }
}

impl Shard<'_> {
    pub(super) fn flush_soon(&mut self, key: ConnectionKey) {
        self.schedule.request(key, &mut self.connections[key].output, Urgency::Reply, self.now);
    }
}
