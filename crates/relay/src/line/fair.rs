//! Shares a full link equally between IP addresses, and an address's share equally between its connections.
//!
//! This is start-time fair queuing, on two levels. Each account has a virtual time up to which it has paid, and the one that
//! has paid least goes next. One that was idle starts at the present virtual time, so a light reader hardly waits.
//!
//! A shard can write only to its own connections. So each has a queue of its own, and may not run far ahead of the others.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv6Addr};

use foldhash::HashMap;
use folkmoot_feeds::Priority;

/// A byte that is less urgent than live chat is charged this many times. So it yields, but never stops altogether.
const BULK_CHARGE: u64 = 64;

/// Accounts that have stopped waiting are forgotten when there are this many more than at the last time.
const SPARE_ACCOUNTS: usize = 4_096;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    Urgent,
    Bulk,
}

impl Class {
    pub const ALL: [Self; 2] = [Self::Urgent, Self::Bulk];

    pub fn of(priority: Priority) -> Self {
        if priority <= Priority::Chat { Self::Urgent } else { Self::Bulk }
    }

    fn charge(self) -> u64 {
        if self == Self::Bulk { BULK_CHARGE } else { 1 }
    }
}

/// An address pays for each class apart, so that its own history does not hold up its chat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Account {
    site: IpAddr,
    pub class: Class,
}

impl Account {
    pub fn new(address: IpAddr, class: Class) -> Self {
        let site = match address.to_canonical() {
            // A /48 is easy to get for nothing.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
            address => address,
        };
        Self { site, class }
    }
}

#[derive(Debug)]
pub struct Turn<C> {
    pub connection: C,
    pub account: Account,
    shard: usize,
}

/// One account on one shard.
#[derive(Debug)]
struct Share<C> {
    paid: u64,
    /// The virtual time among its connections, which are ordered by what each has paid.
    time: u64,
    waiting: BTreeSet<(u64, C)>,
}

#[derive(Debug)]
struct ShardQueue<C> {
    /// The shares in which a connection waits. A turn's connection stays in its place until the turn ends.
    order: BTreeSet<(u64, Account)>,
    shares: HashMap<Account, Share<C>>,
    forget_at: usize,
    /// Bytes written before their turn since the connection that was first of all last had one.
    early_bytes: usize,
}

#[derive(Debug)]
pub struct FairQueue<C> {
    shards: Vec<ShardQueue<C>>,
    time: u64,
}

impl<C: Ord + Copy> FairQueue<C> {
    pub fn new(shards: usize) -> Self {
        let (order, shares, forget_at) = (BTreeSet::new, HashMap::default, SPARE_ACCOUNTS);
        let queue = |_| ShardQueue { order: order(), shares: shares(), forget_at, early_bytes: 0 };
        Self { shards: (0..shards).map(queue).collect(), time: 0 }
    }

    pub fn has_waiting(&self, shard: usize) -> bool {
        !self.shards[shard].order.is_empty()
    }

    /// `paid` is what the connection's last turn in this class returned. Returns its place, by which it can `leave`.
    pub fn join(&mut self, shard: usize, account: Account, connection: C, paid: u64) -> u64 {
        let (queue, time) = (&mut self.shards[shard], self.time);
        if queue.shares.len() >= queue.forget_at {
            queue.shares.retain(|_, share| !share.waiting.is_empty() || share.paid > time);
            queue.forget_at = queue.shares.len() + SPARE_ACCOUNTS;
        }
        let new = || Share { paid: 0, time: paid, waiting: BTreeSet::new() };
        let share = queue.shares.entry(account).or_insert_with(new);
        if share.waiting.is_empty() {
            share.paid = share.paid.max(time);
            queue.order.insert((share.paid, account));
        }
        // What it paid may count from before the share was last forgotten. No turn is larger than this.
        let place = paid.clamp(share.time, share.time + crate::limits::LARGEST_WINDOW_BYTES as u64);
        share.waiting.insert((place, connection));
        place
    }

    pub fn leave(&mut self, shard: usize, account: Account, connection: C, place: u64) {
        let queue = &mut self.shards[shard];
        let Some(share) = queue.shares.get_mut(&account) else { return };
        if share.waiting.remove(&(place, connection)) && share.waiting.is_empty() {
            queue.order.remove(&(share.paid, account));
        }
    }

    /// This shard's first connection, unless another shard's comes before it, and this shard or account is `lead` bytes ahead.
    pub fn next(&mut self, shard: usize, lead: usize) -> Option<Turn<C>> {
        let &(paid, account) = self.shards[shard].order.first()?;
        let &(least, behind) = self.shards.iter().filter_map(|each| each.order.first()).min()?;
        self.time = self.time.max(least);
        let &(_, connection) = self.shards[shard].shares[&account].waiting.first()?;
        if paid == least {
            self.shards.iter_mut().for_each(|queue| queue.early_bytes = 0);
        }
        let may_go = self.shards[shard].early_bytes < lead
            && paid - least <= (lead as u64).saturating_mul(behind.class.charge());
        may_go.then_some(Turn { connection, account, shard })
    }

    /// Charges for `bytes`. Returns what the connection has now paid, which is its place if it waits `again`.
    pub fn end_turn(&mut self, turn: Turn<C>, bytes: usize, again: bool) -> u64 {
        let Turn { connection, account, shard } = turn;
        let waits = |queue: &&ShardQueue<C>| {
            queue.shares.get(&account).is_some_and(|share| !share.waiting.is_empty())
        };
        // An address gains nothing by having connections on several shards.
        let shards = self.shards.iter().filter(waits).count() as u64;
        let queue = &mut self.shards[shard];
        queue.early_bytes += bytes;
        let share = queue.shares.get_mut(&account).expect("a share is kept during its turn");
        let (place, _) = share.waiting.pop_first().expect("a connection waits during its turn");
        queue.order.remove(&(share.paid, account));
        share.time = place;
        share.paid += bytes as u64 * account.class.charge() * shards;
        if again {
            share.waiting.insert((place + bytes as u64, connection));
        }
        if !share.waiting.is_empty() {
            queue.order.insert((share.paid, account));
        }
        place + bytes as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each reader, which always wants more, its part of the bytes. Shard 0 gets to write far more often than shard 1.
    fn parts(readers: &[(&str, Class, usize, usize)]) -> Vec<f64> {
        let (mut queue, mut sent) = (FairQueue::new(2), vec![0; readers.len()]);
        for (reader, &(address, class, shard, _)) in readers.iter().enumerate() {
            queue.join(shard, Account::new(address.parse().unwrap(), class), reader, 0);
        }
        for round in 0..200_000 {
            let Some(turn) = queue.next(usize::from(round % 10 == 0), 5_600) else { continue };
            let bytes = readers[turn.connection].3;
            sent[turn.connection] += bytes;
            queue.end_turn(turn, bytes, true);
        }
        sent.iter().map(|&bytes| bytes as f64 / sent.iter().sum::<usize>() as f64).collect()
    }

    fn assert_near(found: &[f64], expected: &[f64]) {
        let near = |(found, expected): (&f64, &f64)| (found / expected - 1.0).abs() < 0.03;
        assert!(found.iter().zip(expected).all(near), "{found:?}");
    }

    #[test]
    fn addresses_share_by_bytes_whatever_their_connections_shards_and_sizes() {
        let found = parts(&[
            ("192.0.2.1", Class::Urgent, 1, 300),
            ("2001:db8:0:1::1", Class::Urgent, 0, 2_800),
            ("2001:db8:0:2::1", Class::Urgent, 0, 100),
            ("2001:db8:0:3::1", Class::Urgent, 1, 2_800),
        ]);
        assert_near(&found, &[0.5, 0.125, 0.125, 0.25]);
    }

    #[test]
    fn a_light_reader_does_not_wait_for_a_round_of_another_shards_heavy_ones() {
        let account = |host| Account::new([192, 0, 2, host].into(), Class::Urgent);
        let mut queue = FairQueue::new(2);
        for heavy in 1..=100 {
            queue.join(0, account(heavy), heavy, 0);
            let turn = queue.next(0, usize::MAX).unwrap();
            queue.end_turn(turn, 2_800, true);
        }
        queue.join(1, account(0), 0, 0);
        let turns = std::iter::from_fn(|| {
            queue.next(0, 5_600).map(|turn| queue.end_turn(turn, 2_800, true))
        });
        assert!(turns.count() <= 2);
    }

    #[test]
    fn bulk_gets_a_sixty_fourth_of_what_urgent_traffic_gets() {
        let found =
            parts(&[("192.0.2.1", Class::Bulk, 0, 2_800), ("192.0.2.2", Class::Urgent, 1, 2_800)]);
        assert_near(&found, &[1.0 / 65.0, 64.0 / 65.0]);
    }
}
