//! How other threads reach a shard.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use mio::Waker;
use mio::net::TcpStream;
use parking_lot::Mutex;

use crate::error::Refusal;
use crate::event::Verified;
use crate::listener::Seat;
use crate::reader::{Slice, Ticket};
use crate::shard::{ConnectionKey, Errand};
use crate::writer::Receipt;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct ReturnAddress {
    pub shard: usize,
    pub connection: ConnectionKey,
}

impl ReturnAddress {
    /// For an event that came from a cluster's log.
    #[cfg(feature = "kafka")]
    pub fn nobody() -> Self {
        Self { shard: usize::MAX, connection: ConnectionKey::default() }
    }
}

#[derive(Debug)]
pub enum Letter {
    Connection(TcpStream, IpAddr, Seat),
    /// Published on another shard, or found by the writer to be new.
    Event(Arc<Verified>),
    Receipt(ConnectionKey, Receipt),
    Slice(Ticket, Slice),
    Errand(Ticket, Errand, Result<(), Refusal>),
    Stop,
}

#[derive(Debug)]
pub struct Mailbox {
    letters: Mutex<Vec<Letter>>,
    event_bytes: AtomicUsize,
    waker: Waker,
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self { letters: Mutex::default(), event_bytes: AtomicUsize::new(0), waker }
    }

    pub fn post(&self, new: impl IntoIterator<Item = Letter>) {
        let mut letters = self.letters.lock();
        let was_empty = letters.is_empty();
        letters.extend(new.into_iter().inspect(|letter| {
            if let Letter::Event(event) = letter {
                self.event_bytes.fetch_add(event.json.len(), Ordering::Relaxed);
            }
        }));
        let first = was_empty && !letters.is_empty();
        drop(letters);
        if first {
            self.wake();
        }
    }

    pub fn wake(&self) {
        if let Err(error) = self.waker.wake() {
            tracing::error!(%error, "cannot wake a shard");
        }
    }

    pub fn take(&self) -> Vec<Letter> {
        let mut letters = self.letters.lock();
        self.event_bytes.store(0, Ordering::Relaxed);
        std::mem::take(&mut letters)
    }

    /// How far the shard is behind the others' events.
    pub fn event_bytes(&self) -> usize {
        self.event_bytes.load(Ordering::Relaxed)
    }
}
