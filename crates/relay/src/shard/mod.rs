//! A thread that owns some of the connections, and their subscriptions, and shares none of it.
//!
//! Each turn of its loop reads what has arrived, matches every new event against its own
//! subscriptions, and only then writes: once for each connection, however many frames there are.

mod acks;
mod backlog;
mod budget;
mod connection;
mod copies;
mod crowding;
mod deliver;
mod feeds;
mod gate;
mod held;
mod lanes;
mod output;
mod proxied;
mod rota;
mod serve;
mod subscriptions;
pub mod unsent;
mod uploads;
mod wide;
mod write;

use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use folkmoot_feeds::lane;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Registry, Token};
use slotmap::{Key, KeyData, SlotMap, new_key_type};
use tungstenite::protocol::frame::coding::CloseCode;

use self::acks::Acks;
use self::backlog::Backlog;
use self::budget::Budget;
use self::connection::{Connection, Phase, Wire};
use self::copies::Copiers;
pub use self::feeds::Errand;
use self::feeds::Feeds;
use self::gate::Gate;
use self::output::Schedule;
use self::rota::Rota;
use self::subscriptions::Subscriptions;
use self::uploads::Uploaders;
use self::wide::Wide;
use crate::event::Verified;
use crate::http::{self, Answer};
use crate::limits::{HANDSHAKE_TIMEOUT, Limits, READ_BYTES, SHUTDOWN_GRACE};
use crate::line::Class;
use crate::listener::Seat;
use crate::mailbox::Letter;
use crate::reader::{Order, Ticket};
use crate::relay::Shared;
use crate::socket::ping_frame;
use crate::socket::{Received, WebSocket};
use crate::writer::Submission;

new_key_type! {
    pub struct ConnectionKey;
    pub struct SubscriptionKey;
    pub struct SyncKey;
}

/// No connection's key is zero.
pub const MAIL: Token = Token(0);
const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// A turn stops reading after this long, so that publishers cannot starve readers.
const READING_TURN: Duration = Duration::from_millis(5);
/// A turn that takes this long has made chat late.
const SLOW_TURN: Duration = Duration::from_millis(20);
/// Being woken costs the waker and us more than a small event does. So once this many turns have come faster than one in
/// this time, the shard sleeps between them and lets the work gather.
const TURNS: (u32, Duration) = (32, Duration::from_millis(2));

pub struct Shard<'a> {
    index: usize,
    shared: &'a Shared,
    poll: Poll,
    to_writer: Sender<Submission>,
    to_readers: Sender<(Ticket, Order)>,
    connections: SlotMap<ConnectionKey, Connection>,
    subscriptions: Subscriptions,
    feeds: Feeds,
    /// Connections that may have something to read, in the order of their turns.
    readable: Rota,
    /// Published here, and not yet passed to the other shards.
    published: Vec<Arc<Verified>>,
    /// In a cluster, the connections whose requests wait for the log, and the last round of barriers that has let some go.
    holding: Vec<ConnectionKey>,
    passed_round: u64,
    backlog: Backlog,
    schedule: Schedule,
    /// Lent to each connection for the time of one write.
    write_buffer: Vec<u8>,
    acks: Acks,
    budget: Budget,
    uploaders: Uploaders,
    wide: Wide,
    copiers: Copiers,
    /// Apart, so that feeds do not wait behind every query of NIP-01.
    task_gate: Gate,
    /// One for each class, so that a rotation does not wait behind everyone's history.
    errand_gates: [Gate; Class::ALL.len()],
    now: Instant,
    next_sweep: Instant,
    stop_by: Option<Instant>,
}

impl<'a> Shard<'a> {
    pub fn new(
        index: usize,
        shared: &'a Shared,
        poll: Poll,
        to_writer: Sender<Submission>,
        to_readers: Sender<(Ticket, Order)>,
    ) -> Self {
        let now = Instant::now();
        Self {
            index,
            shared,
            poll,
            to_writer,
            to_readers,
            connections: SlotMap::with_key(),
            subscriptions: Subscriptions::default(),
            feeds: Feeds::new(shared.log.read().head()),
            readable: Rota::default(),
            published: vec![],
            holding: vec![],
            passed_round: 0,
            backlog: Backlog::default(),
            schedule: Schedule::new(&shared.config, now),
            write_buffer: vec![],
            acks: Acks::new(now),
            budget: Budget::new(
                shared.config.limits.client_memory_bytes / shared.mailboxes.len(),
                now,
            ),
            uploaders: Uploaders::default(),
            wide: Wide::default(),
            copiers: Copiers::default(),
            task_gate: Gate::new(Class::Urgent, &shared.config.limits),
            errand_gates: Class::ALL.map(|class| Gate::new(class, &shared.config.limits)),
            now,
            next_sweep: now,
            stop_by: None,
        }
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(1024);
        let mut buffer = vec![0; READ_BYTES];
        let (mut writing, mut paced) = (Duration::ZERO, self.now);
        while self
            .stop_by
            .is_none_or(|deadline| self.now < deadline && !self.connections.is_empty())
        {
            paced = paced.max(self.now) + TURNS.1;
            if self.readable.is_empty() && self.backlog.is_empty() && !self.copiers.is_ready() {
                let ahead = paced.saturating_duration_since(Instant::now());
                std::thread::sleep(ahead.saturating_sub(TURNS.1 * TURNS.0));
            }
            paced = paced.min(Instant::now() + TURNS.1 * TURNS.0);
            let timeout = self.next_deadline().saturating_duration_since(Instant::now());
            if let Err(error) = self.poll.poll(&mut events, Some(timeout)) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "polling failed: {error}");
            }
            self.now = Instant::now();
            let began = self.now;
            events.iter().for_each(|event| self.on_readiness(event));
            // Under overload the turns lengthen, so that each write carries more and reading keeps up.
            self.read_turn(&mut buffer, READING_TURN.max(2 * writing));
            self.open_mail();
            self.serve_held();
            self.follow_log();
            self.tick();
            if self.next_sweep <= self.now {
                self.sweep();
            }
            self.watch_acks();
            self.watch_budget();
            self.write_turn();
            writing = self.now.elapsed();
            self.work_off_backlog(began.elapsed());
            self.work_off_copies();
            self.report_tally();
            if self.now - began > SLOW_TURN {
                self.shared.metrics.slow_turns.add(1);
            }
        }
    }

    fn next_deadline(&self) -> Instant {
        let busy =
            (!self.readable.is_empty() || !self.backlog.is_empty() || self.budget.is_counting())
                .then_some(self.now);
        let deadlines =
            [busy, self.acks.deadline(), self.schedule.deadline(self.now), self.next_tick()];
        let deadlines = deadlines.into_iter().chain([self.copiers.deadline(self.now)]);
        deadlines.flatten().fold(self.next_sweep, Instant::min)
    }

    fn on_readiness(&mut self, event: &mio::event::Event) {
        let key = KeyData::from_ffi(event.token().0 as u64).into();
        let Some(connection) = self.connections.get_mut(key).filter(|_| event.token() != MAIL)
        else {
            return;
        };
        connection.hung_up |= event.is_read_closed() || event.is_error();
        if event.is_writable() || connection.hung_up {
            self.schedule.unblock(key, &mut connection.output);
        }
        if (event.is_readable() || connection.hung_up) && !connection.has_input {
            connection.has_input = true;
            self.readable.push(connection.address, key);
        }
    }

    fn read_turn(&mut self, buffer: &mut [u8], length: Duration) {
        let until = self.now + length;
        while self.now < until
            && let Some(key) = self.readable.pop()
        {
            self.read(key, buffer);
            self.now = Instant::now();
        }
        self.pass_on_published();
    }

    fn pass_on_published(&mut self) {
        for (shard, mailbox) in self.shared.mailboxes.iter().enumerate() {
            if shard != self.index && !self.published.is_empty() {
                mailbox.post(self.published.iter().cloned().map(Letter::Event));
            }
        }
        self.published.clear();
    }

    fn read(&mut self, key: ConnectionKey, buffer: &mut [u8]) {
        let Some(connection) = self.connections.get(key) else { return };
        if connection.output.is_overflowing() {
            return self.drop_overflowing(key);
        }
        let closing = matches!(connection.phase, Phase::Closing);
        let must_wait = !closing && (self.is_ahead_of_the_disk(key) || self.stop_by.is_some());
        let connection = &mut self.connections[key];
        let Wire::Socket(stream, _) = &mut connection.wire else { return };
        if must_wait {
            connection.paused = true;
            return;
        }
        let length = match stream.read(buffer) {
            Ok(length @ 1..) => length,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                connection.has_input = false;
                return;
            }
            Ok(0) | Err(_) => return self.remove(key),
        };
        // A short read has emptied the socket, which saves the call that would say so.
        connection.has_input = length == buffer.len() || connection.hung_up;
        if connection.has_input {
            self.readable.push(connection.address, key);
        }
        if let Phase::Open(_) = connection.phase {
            connection.last_active = self.now;
        }
        self.shared.metrics.received_bytes.add(length);
        self.note_read(key, length);
        self.take_input(key, &buffer[..length]);
    }

    fn take_input(&mut self, key: ConnectionKey, input: &[u8]) {
        let output = &self.connections[key].output;
        let (unsent, memory) = (output.unsent(), output.queue.own_memory());
        self.receive(key, input);
        let Some(connection) = self.connections.get(key) else { return };
        let replies = connection.output.queue.own_memory().saturating_sub(memory);
        self.budget.add(2 * input.len() + replies);
        self.keep_to_budget();
        if self.connections[key].output.unsent() > unsent {
            self.flush_soon(key);
        }
    }

    fn receive(&mut self, mut key: ConnectionKey, mut input: &[u8]) {
        let max_bytes = self.shared.config.limits.max_message_bytes();
        loop {
            let connection = &mut self.connections[key];
            match &mut connection.phase {
                Phase::Http(_) => return self.greet(key, input),
                Phase::Open(socket) => {
                    match socket.receive(&mut input, &mut connection.output.queue.frames, max_bytes)
                    {
                        Received::Binary(ref message)
                            if !connection.is_lane()
                                && let Some((number, bytes)) = lane::split(message) =>
                        {
                            key = self.take_for_lane(key, number, bytes)
                        }
                        Received::Text(_) | Received::Binary(_) if connection.lanes.is_some() => {
                            return self.close(key, CloseCode::Invalid, "a message names no lane");
                        }
                        message @ (Received::Text(_) | Received::Binary(_)) => {
                            self.take_message(key, message)
                        }
                        Received::Pong(payload) => {
                            if let Some(far_end) = &mut connection.output.far_end {
                                far_end.take_pong(&payload, self.now);
                                self.schedule.unblock(key, &mut connection.output);
                            }
                        }
                        Received::Nothing => return,
                        Received::Closed => return self.begin_closing(key),
                    }
                }
                Phase::Closing => return,
            }
        }
    }

    fn greet(&mut self, key: ConnectionKey, input: &[u8]) {
        let connection = &mut self.connections[key];
        let Phase::Http(received) = &mut connection.phase else { return };
        received.extend_from_slice(input);
        match http::answer(received, connection.address, self.shared) {
            Answer::Wait => {}
            Answer::File(ticket) => self.hand_over(key, ticket),
            Answer::Final(response) => {
                connection.output.queue.frames.0 = response.into();
                self.begin_closing(key);
            }
            Answer::Upgrade { response, length, client, asker, is_proxied, seat } => {
                let early = received.split_off(length);
                connection.output.queue.frames.0 = response.into();
                connection.phase = Phase::Open(WebSocket::default());
                (connection.address, connection.seat) = (client, Some(seat));
                connection.asker = asker;
                connection.output.far_end = is_proxied.then(Box::default);
                self.receive(key, &early);
            }
        }
    }

    fn open_mail(&mut self) {
        for letter in self.shared.mailboxes[self.index].take() {
            match letter {
                Letter::Connection(stream, peer, seat) => self.adopt(stream, peer, seat),
                Letter::Event(event) => self.deliver(&event),
                Letter::Receipt(key, receipt) => self.acknowledge(key, &receipt),
                Letter::Slice(ticket, slice) => self.take_slice(ticket, slice),
                Letter::Errand(ticket, errand, outcome) => {
                    self.take_errand(ticket, errand, outcome)
                }
                Letter::Stop => {
                    self.stop_by = Some(self.now + SHUTDOWN_GRACE);
                    self.next_sweep = self.now;
                }
            }
            self.keep_to_budget();
        }
    }

    fn adopt(&mut self, stream: TcpStream, peer: IpAddr, seat: Seat) {
        let wire = Wire::Socket(stream, seat);
        let connection = Connection::new(wire, peer, &self.shared.config.limits, self.now);
        let key = self.connections.insert(connection);
        if self.watch(key, Registry::register).is_err() {
            self.remove(key);
        }
    }

    fn watch(
        &mut self,
        key: ConnectionKey,
        register: fn(&Registry, &mut TcpStream, Token, Interest) -> io::Result<()>,
    ) -> io::Result<()> {
        let Wire::Socket(stream, _) = &mut self.connections[key].wire else { return Ok(()) };
        let token = Token(key.data().as_ffi() as usize);
        register(self.poll.registry(), stream, token, Interest::READABLE | Interest::WRITABLE)
            .inspect_err(|error| tracing::warn!(%error, "cannot watch a connection"))
    }

    /// Enforces the timeouts, and frees the buffers of connections that have gone quiet.
    fn sweep(&mut self) {
        let stopping = self.stop_by.is_some();
        self.next_sweep = self.now + if stopping { SWEEP_EVERY / 50 } else { SWEEP_EVERY };
        self.take_back_buffers();
        self.take_back_windows();
        self.forget_paid_searches();
        self.send_readers_away_if_cut_off();
        self.make_room();
        let Limits { idle_close, ping_after, .. } = self.shared.config.limits;
        let (mut closed, mut dropped, mut pinged) = (vec![], vec![], vec![]);
        for (key, connection) in &mut self.connections {
            connection.output.trim(self.now);
            let quiet = self.now - connection.last_active;
            let idle = quiet.min(connection.output.since_write(self.now));
            match connection.phase {
                Phase::Open(_) if connection.output.is_stalled(self.now) => {
                    self.shared.metrics.slow_readers.add(1);
                    dropped.push(key);
                }
                Phase::Open(_)
                    if stopping
                        && connection.unacknowledged == 0
                        && connection.lanes.as_ref().is_none_or(|lanes| lanes.is_empty()) =>
                {
                    closed.push((key, CloseCode::Away, "the relay is stopping"));
                }
                Phase::Open(_) if idle_close.is_some_and(|limit| idle > limit) => {
                    closed.push((key, CloseCode::Normal, "idle"));
                }
                Phase::Open(_)
                    if idle_close.is_none()
                        && !connection.is_lane()
                        && connection.output.unsent() == 0
                        && connection.output.since_write(self.now) > ping_after =>
                {
                    ping_frame(&mut connection.output.queue.frames, &[]);
                    pinged.push(key);
                }
                Phase::Open(_) => {}
                _ if quiet > HANDSHAKE_TIMEOUT => dropped.push(key),
                _ if stopping && connection.output.unsent() == 0 && !connection.has_input => {
                    dropped.push(key);
                }
                _ => {}
            }
        }
        closed.into_iter().for_each(|(key, code, reason)| self.close(key, code, reason));
        pinged.into_iter().for_each(|key| self.flush_soon(key));
        dropped.into_iter().for_each(|key| self.remove(key));
    }
}
