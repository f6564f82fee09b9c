//! One connection of a driver, polled only when it has news.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use folkmoot_client::{Client, Connection, Frame, RelayInfo};
use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;

use super::{Clock, Inbound, Transport};
use crate::limits::{TURN, TURN_BYTES};

/// Wakes the driver, and remembers which links asked. It is one word, so that a wake-up touches no idle link's memory.
#[derive(Default)]
pub(super) struct Bells {
    rung: AtomicU64,
    pub driver: AtomicWaker,
}

impl Bells {
    /// A waker that rings this bell, and has just done so.
    pub fn waker(self: Arc<Self>, bell: u64) -> Waker {
        let waker = Waker::from(Arc::new(Bell(self, bell)));
        waker.wake_by_ref();
        waker
    }

    pub fn take_rung(&self) -> u64 {
        self.rung.swap(0, Ordering::Acquire)
    }
}

struct Bell(Arc<Bells>, u64);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.rung.fetch_or(self.1, Ordering::Release);
        self.0.driver.wake();
    }
}

/// The bell of the calls from the handle, which no link has.
pub(super) const CALLS_BELL: u64 = 1 << 63;

/// Two links that share one are only polled more often.
pub(super) fn bell_of(connection: Connection) -> u64 {
    1 << (connection.0 % 63)
}

enum State<T> {
    Dialling(BoxFuture<'static, io::Result<(T, RelayInfo)>>),
    Open(T),
    Failed(io::Error),
}

pub(super) struct Link<T> {
    connection: Connection,
    url: String,
    state: State<T>,
    waker: Waker,
}

impl<T: Transport> Link<T> {
    pub fn new(
        connection: Connection,
        url: String,
        dial: BoxFuture<'static, io::Result<(T, RelayInfo)>>,
        bells: Arc<Bells>,
    ) -> Self {
        let waker = bells.waker(bell_of(connection));
        Self { connection, url, state: State::Dialling(dial), waker }
    }

    /// Gives the client whatever has arrived, and says how many bytes that was. `None` once the link has ended.
    pub fn feed(&mut self, client: &mut Client, clock: &impl Clock) -> Option<usize> {
        let (now, cx, mut fed) = (clock.now(), &mut Context::from_waker(&self.waker), 0);
        if let State::Dialling(dial) = &mut self.state
            && let Poll::Ready(result) = dial.as_mut().poll(cx)
        {
            self.state = result.map_or_else(State::Failed, |(transport, info)| {
                client.handle_connected(now, self.connection, info);
                State::Open(transport)
            });
        }
        for taken in 1..=TURN {
            let State::Open(transport) = &mut self.state else { break };
            match transport.poll_frame(cx).map(|frame| frame.inspect(|frame| fed += frame.size())) {
                Poll::Ready(Ok(Inbound::Text(text))) => {
                    client.handle_text(now, self.connection, &text)
                }
                Poll::Ready(Ok(Inbound::Binary(message))) => {
                    client.handle_binary(now, self.connection, &message)
                }
                Poll::Ready(Ok(Inbound::Control(bytes))) => {
                    client.handle_waste(now, self.connection, bytes)
                }
                Poll::Ready(Err(error)) => self.state = State::Failed(error),
                Poll::Pending => break,
            }
            if taken == TURN || fed >= TURN_BYTES {
                self.waker.wake_by_ref();
                break;
            }
        }
        let State::Failed(error) = &self.state else { return Some(fed) };
        tracing::debug!("no connection to {}: {error}", self.url);
        client.handle_disconnected(now, self.connection);
        None
    }

    pub fn send(&mut self, frame: Frame) {
        if let State::Open(transport) = &mut self.state {
            transport.send(frame).unwrap_or_else(|error| self.fail(error));
        }
    }

    /// Says whether some is left. The link then rings when it can take more.
    pub fn flush(&mut self) -> bool {
        let State::Open(transport) = &mut self.state else { return false };
        let flushed = transport.poll_flush(&mut Context::from_waker(&self.waker));
        flushed.map(|result| result.unwrap_or_else(|error| self.fail(error))).is_pending()
    }

    /// The client hears of it at the next `feed`, because it must not be fed while it is being drained.
    fn fail(&mut self, error: io::Error) {
        self.state = State::Failed(error);
        self.waker.wake_by_ref();
    }
}
