//! A connection that uses only what chat leaves of the link, and that ends when its client is too slow.

use std::io;
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use super::limits::{LEAST_BYTES_PER_S, TRANSFER_GRACE};
use crate::line::TURN_TIME;
use crate::relay::Shared;

pub struct Paced<'a> {
    stream: &'a TcpStream,
    /// What the shard has read already.
    received: &'a [u8],
    shared: &'a Shared,
    /// Each byte puts this off.
    deadline: Pin<Box<Sleep>>,
    turn: Pin<Box<Sleep>>,
}

impl<'a> Paced<'a> {
    pub fn new(stream: &'a TcpStream, received: &'a [u8], shared: &'a Shared) -> Self {
        let (deadline, turn) = (Box::pin(sleep(TRANSFER_GRACE)), Box::pin(sleep(Duration::ZERO)));
        Self { stream, received, shared, deadline, turn }
    }

    /// Gives nothing if the socket was not ready after all.
    fn moved(&mut self, tried: io::Result<usize>) -> Option<io::Result<usize>> {
        let bytes = match tried {
            Err(error) => return (error.kind() != io::ErrorKind::WouldBlock).then_some(Err(error)),
            Ok(bytes) => bytes,
        };
        let earned = Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S as f64);
        let deadline = (self.deadline.deadline() + earned).min(Instant::now() + TRANSFER_GRACE);
        self.deadline.as_mut().reset(deadline);
        Some(Ok(bytes))
    }

    fn wait<T>(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<T>> {
        self.deadline.as_mut().poll(cx).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl AsyncRead for Paced<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.received.is_empty() {
            return Pin::new(&mut self.received).poll_read(cx, into);
        }
        while self.stream.poll_read_ready(cx)?.is_ready() {
            let tried = self.stream.try_read_buf(into);
            if let Some(outcome) = self.moved(tried) {
                return Poll::Ready(outcome.map(drop));
            }
        }
        self.wait(cx)
    }
}

impl AsyncWrite for Paced<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        while self.stream.poll_write_ready(cx)?.is_ready() {
            let spare = self.shared.line.lock().spare(std::time::Instant::now());
            if spare == 0 {
                self.turn.as_mut().reset(Instant::now() + TURN_TIME);
                ready!(self.turn.as_mut().poll(cx));
                continue;
            }
            let tried = self.stream.try_write(&bytes[..spare.min(bytes.len())]);
            if let Some(written) = self.moved(tried).transpose()? {
                self.shared.line.lock().spend(written);
                self.shared.metrics.file_sent_bytes.add(written);
                return Poll::Ready(Ok(written));
            }
        }
        self.wait(cx)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(self.stream).shutdown(Shutdown::Write))
    }
}
