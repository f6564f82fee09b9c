//! Limits the work that a shard has with the reader threads.
//!
//! Work that is in their queue cannot be taken back, even when its connection has gone. So most of it waits here, in its
//! connection, where it counts against the budget and ends when the connection does.

use std::collections::hash_map::Entry;
use std::net::IpAddr;

use foldhash::{HashMap, HashSet};

use super::ConnectionKey;
use super::rota::Rota;
use crate::limits::Limits;
use crate::line::Class;
use crate::listener::client_at;
use crate::reader::Ticket;

/// Enough to keep the readers busy between two turns of the shard.
const MOST_OUT: usize = 32;
const MOST_BYTES_OUT: usize = 8 << 20;
/// The readers serve in order, so this is how much of one address's work another can find before it.
const MOST_OUT_FOR_A_CLIENT: usize = 4;
/// And this is how much of a shard's bulk work a more urgent request can find before it.
const MOST_BULK_OUT: usize = 6;
const MOST_BULK_OUT_FOR_A_CLIENT: usize = 2;

#[derive(Debug)]
pub struct Gate {
    out: usize,
    bytes: usize,
    out_by_client: HashMap<IpAddr, usize>,
    most: usize,
    most_for_a_client: usize,
    order: Rota,
    waiting: HashSet<ConnectionKey>,
}

impl Gate {
    pub fn new(class: Class, limits: &Limits) -> Self {
        let (most, most_for_a_client) = match class {
            Class::Urgent => (MOST_OUT, MOST_OUT_FOR_A_CLIENT),
            Class::Bulk => (MOST_BULK_OUT, MOST_BULK_OUT_FOR_A_CLIENT),
        };
        let most_for_a_client = limits.connections_per_client.map_or(most, |_| most_for_a_client);
        let (out, bytes, out_by_client, order, waiting) = Default::default();
        Self { out, bytes, out_by_client, most, most_for_a_client, order, waiting }
    }

    fn is_open(&self) -> bool {
        self.out < self.most && self.bytes < MOST_BYTES_OUT
    }

    /// Whether the connection may send work now. If not, `next` gives it when it may.
    pub fn admits(&mut self, address: IpAddr, connection: ConnectionKey) -> bool {
        let out = self.out_by_client.get(&client_at(address));
        let may_go = self.is_open() && out.is_none_or(|&out| out < self.most_for_a_client);
        if !may_go && self.waiting.insert(connection) {
            self.order.push(address, connection);
        }
        may_go
    }

    pub fn sent(&mut self, ticket: &Ticket) {
        (self.out, self.bytes) = (self.out + 1, self.bytes + ticket.bytes);
        *self.out_by_client.entry(client_at(ticket.address)).or_default() += 1;
    }

    pub fn returned(&mut self, ticket: &Ticket) {
        (self.out, self.bytes) = (self.out - 1, self.bytes - ticket.bytes);
        if let Entry::Occupied(mut out) = self.out_by_client.entry(client_at(ticket.address)) {
            *out.get_mut() -= 1;
            if *out.get() == 0 {
                out.remove();
            }
        }
    }

    pub fn next(&mut self) -> Option<ConnectionKey> {
        if !self.is_open() {
            return None;
        }
        let has_room = |client: &IpAddr| {
            self.out_by_client.get(client).is_none_or(|&out| out < self.most_for_a_client)
        };
        self.order.pop_where(has_room).inspect(|connection| _ = self.waiting.remove(connection))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;
    use crate::mailbox::ReturnAddress;

    #[test]
    fn one_address_cannot_fill_the_readers_queue_and_all_its_work_still_goes() {
        let (mut keys, mut gate) =
            (SlotMap::with_key(), Gate::new(Class::Urgent, &Limits::DEFAULT));
        let (stranger, member) = ([192, 0, 2, 1].into(), [192, 0, 2, 2].into());
        let from = ReturnAddress { shard: 0, connection: keys.insert(()) };
        let ticket = Ticket { from, address: stranger, bytes: 1 };
        for _ in 0..200 {
            if gate.admits(stranger, keys.insert(())) {
                gate.sent(&ticket);
            }
        }
        assert_eq!((gate.out, gate.next()), (MOST_OUT_FOR_A_CLIENT, None));
        assert!(gate.admits(member, keys.insert(())));
        for _ in MOST_OUT_FOR_A_CLIENT..200 {
            gate.returned(&ticket);
            let next = gate.next().unwrap();
            assert!(gate.admits(stranger, next));
            gate.sent(&ticket);
        }
        assert!(gate.waiting.is_empty());
    }
}
