//! The member's end of each connection: records every frame, and can stop a rotation half-way out.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use folkmoot_client::{Frame, RelayInfo};
use folkmoot_protocol::control::Action;
use folkmoot_protocol::wire::{FromRelay, NostrId, Payload, Received};
use folkmoot_runtime::driver::{Connector, Inbound, Transport, WebSockets};
use futures_util::future::BoxFuture;
use tokio::time::Sleep;

use super::Worker;
use super::cues::Cue;
use super::witness::Witness;
use crate::network::{Access, source};
use crate::plan::MemberNo;
use crate::simulate::Observation;

/// How long the second half of the relays is kept from a rotation: long enough for the cue to reach every worker.
const HELD_FOR: Duration = Duration::from_secs(1);

type Line = Access<WebSockets>;

/// A steward's watch for the rotation that a step waits for.
#[derive(Debug, Clone, Copy, Default)]
enum Trap {
    #[default]
    Off,
    Set {
        step: usize,
    },
    /// The rotation has gone to `relays` of them so far, and is half published once one acknowledges it.
    Sprung {
        step: usize,
        envelope: NostrId,
        relays: usize,
    },
}

#[derive(Clone)]
pub struct Wiretap {
    worker: Arc<Worker>,
    member: MemberNo,
    witness: Witness,
    pub line: Line,
    /// By relay. Each connection holds a clone, which is how they are counted.
    connections: Arc<[Arc<()>]>,
    /// Only for members whom a step may catch rotating.
    trap: Option<Arc<Mutex<Trap>>>,
}

impl Wiretap {
    pub fn new(worker: Arc<Worker>, member: MemberNo, witness: Witness) -> Self {
        let (plan, key) = (&worker.run.plan, worker.run.past.members[member as usize]);
        let sockets = source::sockets_from(&worker.sockets, source::of_member(member));
        let line = worker.network.attach(member, key, sockets);
        let watched = plan.members[member as usize].stewards
            && plan.steps.iter().any(|step| step.rotation.is_some());
        let connections = worker.run.args.relays.iter().map(|_| Arc::default()).collect();
        Self { worker, member, witness, line, connections, trap: watched.then(Arc::default) }
    }

    /// The same line, for connections that relays would not count with the client's.
    pub fn as_another_client(&self) -> Self {
        let connections = self.connections.iter().map(|_| Arc::default()).collect();
        Self { connections, ..self.clone() }
    }

    pub fn watch_rotation(&self, step: usize) {
        if let Some(mut trap) = self.trap() {
            *trap = Trap::Set { step };
        }
    }

    fn trap(&self) -> Option<MutexGuard<'_, Trap>> {
        Some(self.trap.as_ref()?.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Whether this frame is the watched rotation, and half of the relays have it already.
    fn holds_back(&self, frame: &Frame) -> Option<bool> {
        let Frame::Text(frame) = frame else { return None };
        let mut trap = self.trap().filter(|trap| !matches!(**trap, Trap::Off))?;
        let event = Received::parse(frame.strip_prefix("[\"EVENT\",")?.strip_suffix(']')?).ok()?;
        if let Trap::Set { step } = *trap
            && self.worker.cues.rotator(step).is_none()
            && let Ok(Payload::Control(control)) =
                self.worker.run.past.address().control.open(&event.content)
            && matches!(control.action(), Action::Rotate { .. })
            && control.signer() == self.worker.run.past.members[self.member as usize]
        {
            *trap = Trap::Sprung { step, envelope: event.id, relays: 0 };
        }
        let Trap::Sprung { envelope, relays, .. } = &mut *trap else { return None };
        *relays += usize::from(*envelope == event.id);
        Some(*envelope == event.id && *relays > (self.worker.run.args.relays.len() / 2).max(1))
    }

    fn overhear(&self, frame: &str) {
        if let Some(mut trap) = self.trap()
            && let Trap::Sprung { step, envelope, .. } = *trap
            && matches!(FromRelay::parse(frame), Some(FromRelay::Ok { id, .. }) if id == envelope)
        {
            *trap = Trap::Off;
            self.worker.cues.give(Cue::HalfPublished { step: step as u32, by: self.member });
        }
    }
}

impl Connector for Wiretap {
    type Transport = Tapped;

    fn connect(&self, url: &str) -> BoxFuture<'static, io::Result<(Tapped, RelayInfo)>> {
        let tap = self.clone();
        let relay = tap.worker.run.past.address().relays.iter().position(|name| name == url);
        Box::pin(async move {
            let relay = relay.ok_or(ErrorKind::HostUnreachable)?;
            let _counted = tap.connections[relay].clone();
            let most = tap.worker.run.plan.scenario.relay_limits.connections_per_client;
            if most.is_some_and(|most| Arc::strong_count(&_counted) as u64 - 1 > most) {
                return Err(ErrorKind::ConnectionRefused.into());
            }
            let (inner, info) = tap.line.connect(&tap.worker.run.args.relays[relay]).await?;
            Ok((Tapped { inner, relay, tap, hold: None, held: Vec::new(), _counted }, info))
        })
    }
}

pub struct Tapped {
    inner: <Line as Connector>::Transport,
    relay: usize,
    tap: Wiretap,
    /// While it runs, frames are held back.
    hold: Option<Pin<Box<Sleep>>>,
    held: Vec<Frame>,
    _counted: Arc<()>,
}

impl Transport for Tapped {
    fn poll_frame(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Inbound>> {
        let frame = ready!(self.inner.poll_frame(cx))?;
        self.tap.witness.note(|recorder, now| match &frame {
            Inbound::Text(text) => recorder.received_text(now, self.relay, text),
            Inbound::Binary(message) => recorder.received_binary(now, self.relay, message),
            Inbound::Control(bytes) => recorder.received_control(now, *bytes),
        });
        self.tap.witness.trace(|| match &frame {
            Inbound::Text(text) => {
                Observation::Received(self.relay, Frame::Text(text.as_str().into()))
            }
            Inbound::Binary(it) => Observation::Received(self.relay, Frame::Binary(it.to_vec())),
            Inbound::Control(_) => Observation::Note(format!("pinged by {}", self.relay)),
        });
        if let Some(text) = frame.text() {
            self.tap.overhear(text);
        }
        Poll::Ready(Ok(frame))
    }

    fn send(&mut self, frame: Frame) -> io::Result<()> {
        self.tap.witness.note(|recorder, now| recorder.sent(now, self.relay, &frame));
        self.tap.witness.trace(|| Observation::Sent(self.relay, frame.clone()));
        if self.hold.is_none() && self.tap.holds_back(&frame) == Some(true) {
            self.hold = Some(Box::pin(tokio::time::sleep(HELD_FOR)));
        }
        match self.hold {
            Some(_) => self.held.push(frame),
            None => self.inner.send(frame)?,
        }
        Ok(())
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.hold.take_if(|hold| hold.as_mut().poll(cx).is_ready()).is_some() {
            self.held.drain(..).try_for_each(|frame| self.inner.send(frame))?;
        }
        ready!(self.inner.poll_flush(cx))?;
        if self.hold.is_some() { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}
