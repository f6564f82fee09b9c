//! Several connections in one WebSocket (docs/reference/lanes.md).
//!
//! A lane is a [`Connection`] like any other, with its own limits, passes, turns and window. Only its bytes go through another,
//! the *carrier*, which has the socket and serves nothing itself.

use std::io;
use std::mem::{replace, swap, take};

use folkmoot_feeds::lane::{self, MAX_LANES};

use super::connection::{Connection, Phase, Wire};
use super::output::Wait;
use super::{ConnectionKey, Shard};
use crate::limits::MAX_UNACKNOWLEDGED_BYTES;
use crate::socket::WebSocket;

/// Those of one carrier.
#[derive(Debug)]
pub struct Lanes {
    open: Vec<(u32, ConnectionKey)>,
    /// No number up to this one opens a lane again.
    highest: u32,
}

impl Lanes {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }
}

impl Shard<'_> {
    /// Takes a message for a lane. Gives the carrier, whose is the rest of the socket's input.
    pub(super) fn take_for_lane(
        &mut self,
        key: ConnectionKey,
        number: u32,
        bytes: &[u8],
    ) -> ConnectionKey {
        if self.connections[key].output.is_overflowing() {
            return key;
        }
        let carrier = if self.connections[key].lanes.is_some() { key } else { self.divide(key) };
        let Some(lanes) = &mut self.connections[carrier].lanes else { return carrier };
        let mut lane = lanes.open.iter().find(|lane| lane.0 == number).map(|lane| lane.1);
        if number > lanes.highest {
            lanes.highest = number;
            lane = self.open_lane(carrier, number);
        }
        match lane {
            None => {}
            Some(lane) if bytes.is_empty() => self.end_lane(lane),
            Some(lane) => {
                self.connections[lane].last_active = self.now;
                self.take_input(lane, bytes);
            }
        }
        carrier
    }

    fn lane_of(&self, carrier: ConnectionKey, number: u32) -> Connection {
        let Connection { address, asker, ref output, .. } = self.connections[carrier];
        let wire = Wire::Lane { carrier, number };
        let mut lane = Connection::new(wire, address, &self.shared.config.limits, self.now);
        (lane.asker, lane.phase) = (asker, Phase::Open(WebSocket::default()));
        (lane.output.round_trip, lane.output.far_end) = (output.round_trip, Some(Box::default()));
        lane
    }

    /// Makes a connection lane 0 of a new carrier. It keeps its key, by which its feeds and its unanswered events know it.
    fn divide(&mut self, key: ConnectionKey) -> ConnectionKey {
        self.leave_line(key);
        let carrier = self.connections.insert(self.lane_of(key, 0));
        let Some([new, old]) = self.connections.get_disjoint_mut([carrier, key]) else {
            unreachable!("both were just looked up");
        };
        new.wire = replace(&mut old.wire, Wire::Lane { carrier, number: 0 });
        new.lanes = Some(Box::new(Lanes { open: vec![(0, key)], highest: 0 }));
        swap(&mut new.phase, &mut old.phase);
        swap(&mut new.output, &mut old.output);
        (new.seat, new.hung_up) = (old.seat.take(), old.hung_up);
        (old.output.held, old.output.is_in_backlog) =
            (take(&mut new.output.held), take(&mut new.output.is_in_backlog));
        (new.output.wait, new.output.far_end) = (Wait::Nothing, None);
        (new.has_input, old.has_input) = (true, false);
        self.readable.push(new.address, carrier);
        self.schedule.offer(key, &mut old.output);
        self.schedule.offer(carrier, &mut new.output);
        if let Some(last_large_read) = self.uploaders.remove(&key) {
            self.uploaders.insert(carrier, last_large_read);
        }
        if self.watch(carrier, mio::Registry::reregister).is_err() {
            self.schedule.overflow(carrier, &mut self.connections[carrier].output);
        }
        carrier
    }

    /// It takes a place among its client's WebSockets, so lanes get nobody more than sockets would.
    fn open_lane(&mut self, carrier: ConnectionKey, number: u32) -> Option<ConnectionKey> {
        let mut lane = self.lane_of(carrier, number);
        let limit = self.shared.config.limits.connections_per_client;
        lane.seat = self.shared.clients.seat(lane.address, limit);
        let open = self.connections[carrier].lanes.as_ref()?.open.len();
        if lane.seat.is_none() || open >= MAX_LANES {
            _ = self.carry(carrier, number, &[]);
            return None;
        }
        let lane = self.connections.insert(lane);
        self.connections[carrier].lanes.as_mut()?.open.push((number, lane));
        self.budget.add(size_of::<Connection>());
        Some(lane)
    }

    /// It goes in the next write turn, since the caller may be in the midst of serving it.
    fn end_lane(&mut self, key: ConnectionKey) {
        let output = &mut self.connections[key].output;
        (output.queue, output.unsent_bulk) = Default::default();
        self.begin_closing(key);
    }

    /// For a carrier that closes.
    pub(super) fn end_lanes(&mut self, key: ConnectionKey) {
        let open = self.connections[key].lanes.as_mut().map(|lanes| take(&mut lanes.open));
        open.into_iter().flatten().for_each(|(_, lane)| self.end_lane(lane));
    }

    pub(super) fn leave_carrier(&mut self, carrier: ConnectionKey, number: u32) {
        if let Some(lanes) = self.connections.get_mut(carrier).and_then(|it| it.lanes.as_mut()) {
            lanes.open.retain(|lane| lane.0 != number);
            _ = self.carry(carrier, number, &[]);
            self.resume_reading(carrier);
        }
    }

    /// Gives a carrier one message. The lanes' windows bound what waits there, unless the client lies and so is dropped.
    pub(super) fn carry(
        &mut self,
        carrier: ConnectionKey,
        number: u32,
        bytes: &[u8],
    ) -> io::Result<()> {
        let connection = self.connections.get_mut(carrier);
        let connection = connection.filter(|it| it.is_open() && !it.output.is_overflowing());
        let frames = &mut connection.ok_or(io::ErrorKind::BrokenPipe)?.output.queue.frames;
        let header = lane::header(number);
        frames.binary_header(header.len() + bytes.len());
        frames.0.extend(header);
        frames.0.extend_from_slice(bytes);
        self.budget.add(2 * bytes.len());
        self.flush_soon(carrier);
        Ok(())
    }

    /// Whether so much of the connection's events, or of one of its lanes', is with the writer that it must not be read.
    pub(super) fn is_ahead_of_the_disk(&self, key: ConnectionKey) -> bool {
        let lanes = self.connections[key].lanes.iter().flat_map(|lanes| &lanes.open);
        let mut all = lanes.map(|lane| lane.1).chain([key]).map(|key| &self.connections[key]);
        all.any(|each| each.is_open() && each.unacknowledged > MAX_UNACKNOWLEDGED_BYTES)
    }
}
