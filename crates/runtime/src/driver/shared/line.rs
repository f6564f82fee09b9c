//! A socket and its lanes.
//!
//! Until a second community joins, the first reads and writes the socket itself, and the wire has nothing of lanes. From then on
//! a task does, so that a busy community holds up no other, and a frame wakes only the one that it is for.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker};

use bytes::BytesMut;
use folkmoot_client::{Frame, RelayInfo};
use folkmoot_feeds::lane::{self, MAX_LANES};
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::frames;
use crate::driver::dial::Moment;
use crate::driver::{Inbound, Transport, WebSocket};
use crate::limits::{
    ENDED_LANE_BYTES, LANE_BYTES_PER_PING, LANE_FRAME_BYTES, MAX_LANE_BYTES, TURN,
    WRITE_BATCH_BYTES,
};
use crate::lock;

/// By RFC 6455.
const MAX_PING_BYTES: usize = 125;

pub struct Line {
    state: Mutex<State>,
    info: RelayInfo,
    opened: Moment,
}

struct State {
    /// `None` once it has ended.
    socket: Option<WebSocket>,
    /// By the order of joining.
    inboxes: BTreeMap<u32, Inbox>,
    joined: u32,
    /// The highest number that a lane has on the wire. They must first appear in rising order, so each gets its own when it first sends.
    numbered: u32,
    /// What may still be on its way to lanes that we have ended.
    in_flight: usize,
    /// Nobody else may join.
    is_private: bool,
    pump: Option<Waker>,
}

#[derive(Default)]
struct Inbox {
    number: Option<u32>,
    /// What came for lane 0 before the relay knew of another.
    plain: VecDeque<Inbound>,
    plain_bytes: usize,
    bytes: BytesMut,
    /// Bytes on the socket that were for no lane. Some pool must count them, or a relay could send any amount.
    waste: usize,
    since_ping: usize,
    has_ended: bool,
    waker: Option<Waker>,
}

impl Inbox {
    fn note_news(&mut self) {
        if self.plain_bytes + self.bytes.len() > MAX_LANE_BYTES {
            *self = Self { number: self.number, waker: self.waker.take(), ..Self::default() };
            self.has_ended = true;
        }
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl Line {
    pub fn open(socket: WebSocket, info: RelayInfo) -> Lane {
        let state = State {
            socket: Some(socket),
            inboxes: [(0, Inbox { number: Some(0), ..Inbox::default() })].into(),
            joined: 0,
            numbered: 0,
            in_flight: 0,
            is_private: false,
            pump: None,
        };
        Lane {
            line: Arc::new(Self { state: Mutex::new(state), info, opened: Moment::now() }),
            id: 0,
        }
    }

    /// Nothing if the socket has ended or is full, or if the machine has slept since it was opened.
    pub fn join(self: Arc<Self>) -> Option<(Lane, RelayInfo)> {
        let (age, mut state) = (self.opened.age()?, lock(&self.state));
        if state.socket.is_none() || state.is_private || state.inboxes.len() >= MAX_LANES {
            return None;
        }
        state.joined += 1;
        let id = state.joined;
        state.inboxes.insert(id, Inbox::default());
        drop(state);
        if id == 1 {
            let pump = Pump(self.clone());
            crate::host::spawn(poll_fn(move |cx| pump.poll(cx)));
        }
        let unix_ms = self.info.unix_ms.map(|then| then.saturating_add(age.as_millis() as u64));
        let info = RelayInfo { unix_ms, ..self.info };
        Some((Lane { line: self, id }, info))
    }

    /// Ends the socket if it has been shared, and otherwise leaves it to its one community.
    pub fn part(&self) {
        let mut state = lock(&self.state);
        state.is_private = true;
        if state.joined > 0 {
            state.end();
        }
    }
}

impl State {
    fn socket(&mut self) -> io::Result<&mut WebSocket> {
        Ok(self.socket.as_mut().ok_or(ErrorKind::ConnectionAborted)?)
    }

    fn end(&mut self) {
        self.socket = None;
        self.inboxes.values_mut().for_each(Inbox::note_news);
        self.wake_pump();
    }

    fn wake_pump(&mut self) {
        self.pump.take().into_iter().for_each(Waker::wake);
    }

    fn route(&mut self, frame: Inbound) {
        let wrapped =
            if let Inbound::Binary(message) = &frame { lane::split(message) } else { None };
        let number = match frame {
            Inbound::Control(_) => None,
            _ => Some(wrapped.map_or(0, |(number, _)| number)),
        };
        let mut open = self.inboxes.values_mut().filter(|inbox| !inbox.has_ended);
        let Some(inbox) = open.find(|inbox| number.is_some() && inbox.number == number) else {
            let bytes = LANE_FRAME_BYTES + frame.size();
            if number.is_some_and(|number| number <= self.numbered) && bytes <= self.in_flight {
                self.in_flight -= bytes;
            } else if let Some(oldest) = self.inboxes.values_mut().next() {
                oldest.waste = oldest.waste.saturating_add(bytes);
                oldest.note_news();
            }
            return;
        };
        match wrapped {
            Some((_, [])) => inbox.has_ended = true,
            Some((_, bytes)) => inbox.bytes.extend_from_slice(bytes),
            None => {
                inbox.plain_bytes += LANE_FRAME_BYTES + frame.size();
                inbox.plain.push_back(frame);
            }
        }
        inbox.note_news();
    }

    fn send_in_lane(&mut self, id: u32, opcode: OpCode, payload: &[u8]) -> io::Result<()> {
        let inbox = self.inboxes.get_mut(&id).ok_or(ErrorKind::NotConnected)?;
        let header = lane::header(*inbox.number.get_or_insert_with(|| {
            self.numbered += 1;
            self.numbered
        }));
        for part in frames::frame(opcode, payload).chunks(WRITE_BATCH_BYTES) {
            // Half a frame may be queued, so no lane can go on.
            let sent = self.socket()?.send(Frame::Binary([&header, part].concat()));
            sent.inspect_err(|_| self.end())?;
        }
        Ok(())
    }

    fn next_of(&mut self, id: u32) -> io::Result<Option<Inbound>> {
        loop {
            let inbox = self.inboxes.get_mut(&id).ok_or(ErrorKind::NotConnected)?;
            if inbox.waste > 0 {
                return Ok(Some(Inbound::Control(std::mem::take(&mut inbox.waste))));
            } else if let Some(frame) = inbox.plain.pop_front() {
                inbox.plain_bytes -= LANE_FRAME_BYTES + frame.size();
                return Ok(Some(frame));
            }
            let Some((opcode, payload)) = frames::take(&mut inbox.bytes)? else {
                let has_ended = inbox.has_ended || self.socket.is_none();
                return if has_ended { Err(ErrorKind::ConnectionAborted.into()) } else { Ok(None) };
            };
            inbox.since_ping += payload.len();
            return Ok(Some(match opcode {
                OpCode::Data(Data::Binary) => Inbound::Binary(payload),
                OpCode::Data(Data::Text) => {
                    Inbound::Text(payload.try_into().map_err(|_| ErrorKind::InvalidData)?)
                }
                // The answer opens the lane's window, so a community that falls behind is sent no more than that.
                OpCode::Control(Control::Ping) if payload.len() <= MAX_PING_BYTES => {
                    let is_paid_for = std::mem::take(&mut inbox.since_ping) >= LANE_BYTES_PER_PING;
                    // If the socket has ended, what came before that is still to be read.
                    _ = self.send_in_lane(id, OpCode::Control(Control::Pong), &payload);
                    self.wake_pump();
                    if is_paid_for {
                        continue;
                    }
                    Inbound::Control(LANE_FRAME_BYTES + payload.len())
                }
                _ => return Err(ErrorKind::ConnectionAborted.into()),
            }));
        }
    }
}

/// Reads and flushes a shared socket. The socket ends with it.
struct Pump(Arc<Line>);

impl Pump {
    fn poll(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut state = lock(&self.0.state);
        let mut turn = || -> io::Result<()> {
            _ = state.socket()?.poll_flush(cx)?;
            for _ in 0..TURN {
                let Poll::Ready(frame) = state.socket()?.poll_frame(cx)? else { return Ok(()) };
                state.route(frame);
            }
            cx.waker().wake_by_ref();
            Ok(())
        };
        if let Err(error) = turn() {
            tracing::debug!("a shared socket has ended: {error}");
            return Poll::Ready(());
        }
        state.pump = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Pump {
    fn drop(&mut self) {
        lock(&self.0.state).end();
    }
}

/// One community's connection to a relay.
pub struct Lane {
    line: Arc<Line>,
    id: u32,
}

impl Lane {
    pub fn line(&self) -> Weak<Line> {
        Arc::downgrade(&self.line)
    }
}

impl Transport for Lane {
    fn poll_frame(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Inbound>> {
        let mut state = lock(&self.line.state);
        let next = match state.joined {
            0 => state.socket()?.poll_frame(cx),
            _ => state.next_of(self.id).transpose().map_or(Poll::Pending, Poll::Ready),
        };
        match (&next, state.joined) {
            (Poll::Ready(Err(_)), 0) => state.end(),
            // Also while it is alone, since the pump may take over before the socket next has anything.
            (Poll::Pending, _) => {
                state.inboxes.entry(self.id).or_default().waker = Some(cx.waker().clone())
            }
            _ => {}
        }
        next
    }

    fn send(&mut self, frame: Frame) -> io::Result<()> {
        let mut state = lock(&self.line.state);
        match (state.joined, frame) {
            (0, frame) => state.socket()?.send(frame),
            (_, Frame::Text(text)) => {
                state.send_in_lane(self.id, OpCode::Data(Data::Text), text.as_bytes())
            }
            (_, Frame::Binary(message)) => {
                state.send_in_lane(self.id, OpCode::Data(Data::Binary), &message)
            }
        }
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = lock(&self.line.state);
        if state.joined == 0 {
            return state.socket()?.poll_flush(cx);
        }
        state.wake_pump();
        Poll::Ready(Ok(()))
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        let mut state = lock(&self.line.state);
        let number = state.inboxes.remove(&self.id).and_then(|inbox| inbox.number);
        if number.is_some() {
            state.in_flight =
                (state.in_flight + ENDED_LANE_BYTES).min(MAX_LANES * ENDED_LANE_BYTES);
        }
        let end = |number| Frame::Binary(lane::header(number));
        let is_of_use = !state.inboxes.is_empty()
            && number.is_none_or(|it| state.socket().and_then(|to| to.send(end(it))).is_ok());
        if is_of_use { state.wake_pump() } else { state.end() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn what_was_on_its_way_to_an_ended_lane_is_no_other_communitys_waste() {
        let (ours, _theirs) = tokio::io::duplex(64);
        let first = Line::open(WebSocket::new(Box::new(ours), &[]), RelayInfo::default());
        let (mut second, _) = first.line.clone().join().unwrap();
        second.send(Frame::Binary(vec![0])).unwrap();
        drop(second);
        let waste_after = |number, bytes| {
            let (mut state, frame) =
                (lock(&first.line.state), [lane::header(number), vec![0; bytes]].concat());
            state.route(Inbound::Binary(frame.into()));
            std::mem::take(&mut state.inboxes.get_mut(&0).unwrap().waste)
        };
        assert!(waste_after(2, 1_000) > 1_000, "that lane never was");
        assert_eq!(waste_after(1, 128 << 10), 0);
        assert!(waste_after(1, ENDED_LANE_BYTES) > ENDED_LANE_BYTES);
    }
}
