//! Work that comes for thousands of connections at once, and must not hold up chat: writing a rotation to idle members, and the
//! requests that follow a rotation, a demotion or another relay's failure. Each turn of a shard does a slice of it.

use std::time::{Duration, Instant};

use super::output::Wait;
use super::rota::Rota;
use super::{ConnectionKey, Shard};

/// Requests and writes each get a quarter of what the rest of the turn took, within these bounds, so no amount of chat starves them.
const SHORTEST_SLICE: Duration = Duration::from_millis(1);
const LONGEST_SLICE: Duration = Duration::from_millis(25);

#[derive(Debug, Default)]
pub struct Backlog {
    /// Connections whose requests are held.
    pub requests: Rota,
    writes: Rota,
    /// What this turn has spent on requests that were not held.
    pub spent_on_requests: Duration,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.writes.is_empty()
    }

    pub fn has_time_for_a_request(&self) -> bool {
        self.requests.is_empty() && self.spent_on_requests < SHORTEST_SLICE
    }
}

impl Shard<'_> {
    pub(super) fn write_later(&mut self, key: ConnectionKey) {
        let connection = &mut self.connections[key];
        connection.output.wait = Wait::Nothing;
        if !std::mem::replace(&mut connection.output.is_in_backlog, true) {
            self.backlog.writes.push(connection.address, key);
        }
    }

    pub(super) fn work_off_backlog(&mut self, turn_so_far: Duration) {
        let slice = (turn_so_far / 4).clamp(SHORTEST_SLICE, LONGEST_SLICE);
        self.backlog.spent_on_requests = Duration::ZERO;
        self.now = Instant::now();
        let until = self.now + slice;
        while self.now < until
            && let Some(key) = self.backlog.writes.pop()
        {
            if let Some(connection) = self.connections.get_mut(key) {
                connection.output.is_in_backlog = false;
                self.write_now(key);
            }
            self.now = Instant::now();
        }
        let until = self.now + slice;
        while self.now < until
            && let Some(key) = self.backlog.requests.pop()
        {
            if let Some(connection) = self.connections.get_mut(key) {
                connection.has_requests_in_backlog = false;
                self.release(key, u64::MAX);
            }
            self.now = Instant::now();
        }
    }
}
