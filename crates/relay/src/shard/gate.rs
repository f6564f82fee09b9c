//! Limits the work that a shard has with the reader threads.
//!
//! Work that is in their queue cannot be taken back, even when its connection has gone. So most of it waits here, in its
//! connection, where it counts against the budget and ends when the connection does.

use std::collections::VecDeque;

use foldhash::HashSet;

use super::ConnectionKey;

/// Enough to keep the readers busy between two turns of the shard.
const MOST_OUT: usize = 32;
const MOST_BYTES_OUT: usize = 8 << 20;

#[derive(Debug, Default)]
pub struct Gate {
    out: usize,
    bytes: usize,
    order: VecDeque<ConnectionKey>,
    waiting: HashSet<ConnectionKey>,
}

impl Gate {
    fn is_open(&self) -> bool {
        self.out < MOST_OUT && self.bytes < MOST_BYTES_OUT
    }

    /// Whether the connection may send work now. If not, `next` gives it when it may.
    pub fn admits(&mut self, connection: ConnectionKey) -> bool {
        if !self.is_open() && self.waiting.insert(connection) {
            self.order.push_back(connection);
        }
        self.is_open()
    }

    pub fn sent(&mut self, bytes: usize) {
        (self.out, self.bytes) = (self.out + 1, self.bytes + bytes);
    }

    pub fn returned(&mut self, bytes: usize) {
        (self.out, self.bytes) = (self.out - 1, self.bytes - bytes);
    }

    pub fn next(&mut self) -> Option<ConnectionKey> {
        let is_open = self.is_open();
        self.order
            .pop_front_if(|_| is_open)
            .inspect(|connection| _ = self.waiting.remove(connection))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
