//! What a shard knows of one connection, and how a connection ends.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use slotmap::SlotMap;
use socket2::SockRef;
use tungstenite::protocol::frame::coding::CloseCode;

use super::copies;
use super::feeds::Agenda;
use super::held::Held;
use super::lanes::Lanes;
use super::output::Output;
use super::{ConnectionKey, Shard, SubscriptionKey, SyncKey};
use crate::files::{Ticket, Visit};
use crate::filter::Asker;
use crate::limits::Limits;
use crate::listener::Seat;
use crate::query::Reconciliation;
use crate::quota::Passes;
use crate::rate::Bucket;
use crate::reader::Task;
use crate::request::Name;
use crate::socket::{WebSocket, close_frame};
use crate::tcp;

/// The kernel goes on trying to send what a closed socket held, where no budget counts it. More than this is thrown away.
const MOST_LEFT_BEHIND: usize = 4 << 10;

#[derive(Debug)]
pub enum Phase {
    /// Holds as much of the first request as has come.
    Http(Vec<u8>),
    Open(WebSocket),
    /// Sends what is left and waits for the client to hang up. Closing the socket with input
    /// unread would reset it, and the client could lose its last replies.
    Closing,
}

/// An open NIP-77 reconciliation.
#[derive(Debug)]
pub struct OpenSync {
    pub name: Name,
    /// `None` while a message is being answered.
    pub waiting: Option<Box<Reconciliation>>,
}

/// Where a connection's bytes go.
#[derive(Debug)]
pub enum Wire {
    /// With its place among its address's sockets.
    Socket(TcpStream, Seat),
    Lane {
        carrier: ConnectionKey,
        number: u32,
    },
}

impl Wire {
    pub fn socket(&self) -> Option<&TcpStream> {
        if let Self::Socket(stream, _) = self { Some(stream) } else { None }
    }
}

#[derive(Debug)]
pub struct Connection {
    pub wire: Wire,
    /// Present once it carries some.
    pub lanes: Option<Box<Lanes>>,
    /// The peer's, or what a trusted proxy gave as the client's.
    pub address: IpAddr,
    pub asker: Asker,
    pub phase: Phase,
    pub output: Output,
    /// Present once it has used the feeds extension.
    pub agenda: Option<Agenda>,
    /// Among its client's WebSockets, once upgraded.
    pub seat: Option<Seat>,
    /// When it was accepted, last sent a frame, or began to close.
    pub last_active: Instant,
    /// The socket may hold input, so the connection is in `Shard::readable` unless it is `paused`.
    pub has_input: bool,
    pub paused: bool,
    pub hung_up: bool,
    pub event_allowance: Option<Bucket>,
    pub passes: Passes,
    /// See [`crate::push::Watcher::has_news`].
    pub told_of_watches: u64,
    pub held: Option<Box<Held>>,
    pub has_requests_in_backlog: bool,
    pub copies: Option<Box<copies::Waiting>>,
    /// Bytes of its events that are with the writer.
    pub unacknowledged: usize,
    pub subscriptions: Vec<SubscriptionKey>,
    pub syncs: Option<Box<SlotMap<SyncKey, OpenSync>>>,
    /// Waiting for their turn with a reader, which has at most one task of each connection.
    pub tasks: VecDeque<Task>,
    pub task_is_out: bool,
}

impl Connection {
    pub fn new(wire: Wire, address: IpAddr, limits: &Limits, now: Instant) -> Self {
        let allowance = |rate| Bucket::full(rate, limits.burst_events.into(), now);
        let round_trip =
            wire.socket().and_then(tcp::progress).map(|progress| progress.least_round_trip);
        Self {
            wire,
            lanes: None,
            address,
            asker: Asker::Anyone,
            phase: Phase::Http(vec![]),
            output: Output::new(round_trip.unwrap_or_default(), now),
            agenda: None,
            seat: None,
            last_active: now,
            has_input: false,
            paused: false,
            hung_up: false,
            event_allowance: limits.events_per_connection_s.map(allowance),
            passes: Passes::default(),
            told_of_watches: 0,
            held: None,
            has_requests_in_backlog: false,
            copies: None,
            unacknowledged: 0,
            subscriptions: vec![],
            syncs: None,
            tasks: VecDeque::new(),
            task_is_out: false,
        }
    }

    /// Of its input, its queries and its reconciliations.
    pub fn memory(&self) -> usize {
        let input = match &self.phase {
            Phase::Http(received) => received.capacity(),
            Phase::Open(socket) => socket.memory(),
            Phase::Closing => 0,
        };
        let syncs = self.syncs.iter().flat_map(|syncs| syncs.values());
        let syncs = syncs.filter_map(|sync| sync.waiting.as_deref()).map(Reconciliation::memory);
        let held = self.held.as_ref().map_or(0, |held| held.memory())
            + self.copies.as_ref().map_or(0, |copies| copies.memory());
        // Sockets are bounded by the limit on open files, and lanes only by the budget.
        let own = if self.is_lane() { size_of::<Self>() } else { 0 };
        own + input + held + syncs.chain(self.tasks.iter().map(Task::memory)).sum::<usize>()
    }

    pub fn is_lane(&self) -> bool {
        matches!(self.wire, Wire::Lane { .. })
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }
}

impl Shard<'_> {
    pub(super) fn close(&mut self, key: ConnectionKey, code: CloseCode, reason: &'static str) {
        close_frame(&mut self.connections[key].output.queue.frames, code, reason);
        self.begin_closing(key);
    }

    pub(super) fn begin_closing(&mut self, key: ConnectionKey) {
        self.end_subscriptions(key);
        self.end_lanes(key);
        self.resume_reading(key);
        let connection = &mut self.connections[key];
        connection.phase = Phase::Closing;
        connection.last_active = self.now;
        connection.tasks.clear();
        (connection.syncs, connection.copies) = (None, None);
        // It takes no more pongs, and has no hang-up to wait for.
        if connection.is_lane() {
            self.schedule.unblock(key, &mut connection.output);
            self.schedule.offer(key, &mut connection.output);
        }
        self.flush_soon(key);
    }

    pub(super) fn resume_reading(&mut self, key: ConnectionKey) {
        let key = match self.connections[key].wire {
            Wire::Lane { carrier, .. } => carrier,
            Wire::Socket(..) => key,
        };
        if let Some(connection) = self.connections.get_mut(key)
            && std::mem::take(&mut connection.paused)
        {
            self.readable.push(connection.address, key);
        }
    }

    pub(super) fn remove(&mut self, key: ConnectionKey) {
        self.end_subscriptions(key);
        self.end_lanes(key);
        self.leave_line(key);
        let stream = match self.connections.remove(key).map(|connection| connection.wire) {
            Some(Wire::Socket(stream, _)) => stream,
            Some(Wire::Lane { carrier, number }) => return self.leave_carrier(carrier, number),
            None => return,
        };
        if self.stop_by.is_none()
            && tcp::buffered(&stream).sent > MOST_LEFT_BEHIND
            && let Err(error) = SockRef::from(&stream).set_linger(Some(Duration::ZERO))
        {
            tracing::debug!(%error, "cannot reset a connection");
        }
        self.shared.metrics.connections.subtract(1);
    }

    /// Gives the server of files a connection that has sent only its first request. It still counts as open.
    pub(super) fn hand_over(&mut self, key: ConnectionKey, ticket: Ticket) {
        let Some(Connection {
            wire: Wire::Socket(mut stream, seat),
            phase: Phase::Http(received),
            ..
        }) = self.connections.remove(key)
        else {
            unreachable!("only a first request asks for a file");
        };
        if let Err(error) = self.poll.registry().deregister(&mut stream) {
            tracing::debug!(%error, "cannot stop watching a connection");
        }
        self.shared.files.take(Visit { stream: stream.into(), received, ticket, seat });
    }

    fn end_subscriptions(&mut self, key: ConnectionKey) {
        self.end_feeds(key);
        for subscription in std::mem::take(&mut self.connections[key].subscriptions) {
            self.subscriptions.remove(subscription);
            self.shared.metrics.subscriptions.subtract(1);
        }
    }
}
