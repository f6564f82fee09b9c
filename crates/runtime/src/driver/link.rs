//! One connection of a driver, polled only when it has news.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use folkmoot_client::{Client, Connection, RelayInfo};
use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;

use super::{Clock, Transport};
use crate::limits::TURN;

/// Wakes the driver, and remembers which link asked.
struct Bell {
    rung: AtomicBool,
    driver: Arc<AtomicWaker>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.rung.store(true, Ordering::Release);
        self.driver.wake();
    }
}

enum State<T> {
    Dialling(BoxFuture<'static, io::Result<(T, RelayInfo)>>),
    Open(T),
    Failed(io::Error),
}

pub(super) struct Link<T> {
    pub connection: Connection,
    url: String,
    state: State<T>,
    unflushed: bool,
    bell: Arc<Bell>,
    waker: Waker,
}

impl<T: Transport> Link<T> {
    pub fn new(
        connection: Connection,
        url: String,
        dial: BoxFuture<'static, io::Result<(T, RelayInfo)>>,
        driver: Arc<AtomicWaker>,
    ) -> Self {
        let bell = Arc::new(Bell { rung: AtomicBool::new(false), driver });
        let waker = Waker::from(bell.clone());
        waker.wake_by_ref();
        Self { connection, url, state: State::Dialling(dial), unflushed: false, bell, waker }
    }

    /// Gives the client whatever has arrived. False once the link has ended.
    pub fn feed(&mut self, client: &mut Client, clock: &impl Clock) -> bool {
        if !self.bell.rung.swap(false, Ordering::Acquire) {
            return true;
        }
        let (now, cx) = (clock.now(), &mut Context::from_waker(&self.waker));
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
            match transport.poll_frame(cx) {
                Poll::Ready(Ok(frame)) => client.handle_frame(now, self.connection, &frame),
                Poll::Ready(Err(error)) => self.state = State::Failed(error),
                Poll::Pending if tokio::task::coop::has_budget_remaining() => break,
                Poll::Pending => {
                    client.handle_backlog(self.connection);
                    break;
                }
            }
            if taken == TURN {
                client.handle_backlog(self.connection);
                self.waker.wake_by_ref();
            }
        }
        let State::Failed(error) = &self.state else { return true };
        tracing::debug!("no connection to {}: {error}", self.url);
        client.handle_disconnected(now, self.connection);
        false
    }

    pub fn send(&mut self, frame: Arc<str>) {
        if let State::Open(transport) = &mut self.state {
            self.unflushed = true;
            transport.send(frame).unwrap_or_else(|error| self.fail(error));
        }
    }

    pub fn flush(&mut self) {
        if self.unflushed
            && let State::Open(transport) = &mut self.state
            && let Poll::Ready(result) = transport.poll_flush(&mut Context::from_waker(&self.waker))
        {
            self.unflushed = false;
            result.unwrap_or_else(|error| self.fail(error));
        }
    }

    /// The client hears of it at the next `feed`, because it must not be fed while it is being drained.
    fn fail(&mut self, error: io::Error) {
        self.state = State::Failed(error);
        self.waker.wake_by_ref();
    }
}
