//! A connection whose frames take the time that the member's line gives them.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_runtime::driver::{Inbound, Transport};
use futures_util::task::AtomicWaker;
use tokio::time::{Instant, Sleep, sleep_until};

use super::Network;
use super::line::{Line, Way};
use crate::plan::MemberNo;

/// How far ahead one connection may book the line. Beyond it the frames wait in the socket, so that connections take
/// turns and the relay feels a slow reader.
const BOOKING: Duration = Duration::from_millis(10);

/// Frames on their way in one direction.
#[derive(Debug)]
struct Flight<T> {
    frames: VecDeque<(Instant, T)>,
    last_arrives: Instant,
    timer: Option<Pin<Box<Sleep>>>,
}

impl<T> Flight<T> {
    fn new() -> Self {
        Self { frames: VecDeque::new(), last_arrives: Instant::now(), timer: None }
    }

    fn push(&mut self, arrives: Instant, frame: T) {
        self.last_arrives = arrives;
        self.frames.push_back((arrives, frame));
    }

    fn next_arrival(&self) -> Option<Instant> {
        self.frames.front().map(|&(arrives, _)| arrives)
    }

    fn arrived(&mut self, now: Instant) -> Option<T> {
        self.frames.pop_front_if(|(arrives, _)| *arrives <= now).map(|(_, frame)| frame)
    }

    fn poll_until(&mut self, cx: &mut Context<'_>, deadline: Instant) -> Poll<()> {
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        timer.as_mut().poll(cx)
    }
}

/// Across a partition it is silent, as a real one would be: nothing moves and nothing is reset.
#[derive(Debug)]
pub struct Shaped<T> {
    inner: T,
    network: Arc<Network>,
    member: MemberNo,
    relay: usize,
    line: Arc<Line>,
    /// How often the line had been cut when this connection was made.
    cuts: u64,
    waker: Arc<AtomicWaker>,
    down: Flight<io::Result<Inbound>>,
    up: Flight<Frame>,
    /// When to read from `inner` again. `None` once it has failed.
    read_at: Option<Instant>,
}

impl<T> Shaped<T> {
    pub(super) fn new(
        inner: T,
        network: Arc<Network>,
        member: MemberNo,
        relay: usize,
        line: Arc<Line>,
        cuts: u64,
    ) -> Self {
        let (waker, read_at) = (line.watch(), Some(Instant::now()));
        let (down, up) = (Flight::new(), Flight::new());
        Self { inner, network, member, relay, line, cuts, waker, down, up, read_at }
    }

    fn poll_connected(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.waker.register(cx.waker());
        if self.line.cuts.load(Ordering::Relaxed) != self.cuts {
            Poll::Ready(Err(ErrorKind::ConnectionReset.into()))
        } else if self.network.reaches(self.member, self.relay) {
            Poll::Ready(Ok(()))
        } else {
            Poll::Pending
        }
    }
}

impl<T: Transport> Transport for Shaped<T> {
    fn poll_frame(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Inbound>> {
        ready!(self.poll_connected(cx))?;
        if self.line.deaf.load(Ordering::Relaxed) {
            return Poll::Pending;
        }
        loop {
            let now = Instant::now();
            if let Some(frame) = self.down.arrived(now) {
                return Poll::Ready(frame);
            }
            let reading = self.read_at.is_some_and(|at| at <= now);
            if reading && let Poll::Ready(frame) = self.inner.poll_frame(cx) {
                let bytes = frame.as_ref().map_or(0, Inbound::size);
                let passage =
                    self.line.carry(Way::Down, self.relay, bytes, now, self.down.last_arrives);
                self.read_at = frame.is_ok().then(|| passage.sent - BOOKING);
                if passage.arrives <= now && self.down.frames.is_empty() {
                    return Poll::Ready(frame);
                }
                self.down.push(passage.arrives, frame);
                continue;
            }
            let deadlines = [self.down.next_arrival(), self.read_at.filter(|_| !reading)];
            let Some(deadline) = deadlines.into_iter().flatten().min() else {
                return Poll::Pending;
            };
            ready!(self.down.poll_until(cx, deadline));
        }
    }

    fn send(&mut self, frame: Frame) -> io::Result<()> {
        let passage = self.line.carry(
            Way::Up,
            self.relay,
            frame.size(),
            Instant::now(),
            self.up.last_arrives,
        );
        self.up.push(passage.arrives, frame);
        Ok(())
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_connected(cx))?;
        loop {
            let now = Instant::now();
            while let Some(frame) = self.up.arrived(now) {
                self.inner.send(frame)?;
            }
            let flushed = self.inner.poll_flush(cx)?;
            let Some(deadline) = self.up.next_arrival() else { return flushed.map(Ok) };
            ready!(self.up.poll_until(cx, deadline));
        }
    }
}
