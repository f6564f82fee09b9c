//! A queue in which IP addresses take turns, so that one with many connections delays another by only one of them.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::net::IpAddr;

use foldhash::HashMap;

use super::ConnectionKey;
use crate::listener::client_at;

#[derive(Debug, Default)]
pub struct Rota {
    /// Each client with the first of its connections.
    order: VecDeque<(IpAddr, ConnectionKey)>,
    /// The others of each. Most have none, which takes no allocation.
    queues: HashMap<IpAddr, VecDeque<ConnectionKey>>,
}

impl Rota {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn push(&mut self, address: IpAddr, connection: ConnectionKey) {
        let client = client_at(address);
        match self.queues.entry(client) {
            Entry::Occupied(queue) => queue.into_mut().push_back(connection),
            Entry::Vacant(place) => {
                place.insert(VecDeque::new());
                self.order.push_back((client, connection));
            }
        }
    }

    pub fn pop(&mut self) -> Option<ConnectionKey> {
        self.pop_where(|_| true)
    }

    /// The clients that it passes over keep their places.
    pub fn pop_where(&mut self, may_go: impl Fn(&IpAddr) -> bool) -> Option<ConnectionKey> {
        let place = self.order.iter().position(|(client, _)| may_go(client))?;
        let (client, connection) = self.order.remove(place)?;
        let Entry::Occupied(mut queue) = self.queues.entry(client) else { return None };
        match queue.get_mut().pop_front() {
            Some(next) => self.order.push_back((client, next)),
            None => _ = queue.remove(),
        }
        Some(connection)
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn a_member_waits_for_one_of_a_strangers_connections_and_not_for_all() {
        let (mut keys, mut rota) = (SlotMap::<ConnectionKey, ()>::with_key(), Rota::default());
        let strangers = [(); 200].map(|()| keys.insert(()));
        let member = keys.insert(());
        for (host, key) in (1..).zip(strangers) {
            rota.push([0x2001, 0xdb8, 0, 0, 0, 0, 0, host].into(), key);
        }
        rota.push([192, 0, 2, 1].into(), member);
        let order = Vec::from_iter(std::iter::from_fn(|| rota.pop()));
        assert_eq!(order, [&strangers[..1], &[member], &strangers[1..]].concat());
    }
}
