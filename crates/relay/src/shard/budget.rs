//! One budget for all the memory that a shard's clients make the relay and the kernel hold.
//!
//! Keeping an exact total would slow every delivery, and the kernel frees its part without saying so. So the shard takes a
//! *census* of its connections now and then, and between two of them adds up the most that can have been added.
//!
//! When buffers take a quarter of the budget, every connection's window shrinks, which is enough for readers of feeds however
//! slow they are. When the budget is nearly spent, the connections that hold most are dropped.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::gate::Gate;
use super::{ConnectionKey, Shard};
use crate::limits::{
    MAX_UPLOADERS, RECEIVE_BUFFER_BYTES, UPLOAD_BUFFER_BYTES, WIDE_RECEIVE_BUFFER_BYTES,
};
use crate::line::{Account, Class};
use crate::tcp;

/// A census is taken at least this often, since a peer can fill the kernel's buffers without the shard being told.
const CENSUS_EVERY: Duration = Duration::from_secs(2);
/// While the budget has room for all of those, a large shard waits this long for each of its connections instead.
const CENSUS_GAP_PER_CONNECTION: Duration = Duration::from_millis(2);
/// A census that is not urgent counts this many connections in a turn, which takes about half a millisecond.
const COUNTED_PER_TURN: usize = 256;

#[derive(Debug, Default)]
struct Census {
    uncounted: Vec<ConnectionKey>,
    held: Vec<(ConnectionKey, usize)>,
    /// The part that waits to be sent or acknowledged.
    buffers: usize,
    /// `Budget::added` when it began.
    added_before: usize,
}

#[derive(Debug)]
pub struct Budget {
    limit: usize,
    /// What the last census found, and the most that has been added since that census began.
    counted: usize,
    added: usize,
    counted_at: Instant,
    census: Option<Census>,
    is_tight: bool,
}

impl Budget {
    pub fn new(limit: usize, now: Instant) -> Self {
        Self { limit, counted: 0, added: 0, counted_at: now, census: None, is_tight: false }
    }

    pub fn add(&mut self, bytes: usize) {
        self.added += bytes;
    }

    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    pub fn is_counting(&self) -> bool {
        self.census.is_some()
    }

    /// The most that one event may add before readers with a backlog are dropped, as no census can interrupt its delivery.
    pub fn most_for_one_event(&self) -> usize {
        self.limit / 8
    }

    /// What a census may leave. The rest is for what is added before the next one ends.
    fn target(&self) -> usize {
        self.limit / 8 * 7
    }
}

impl Shard<'_> {
    /// To be called after anything that may have added much. Connections that it drops last until the next write turn.
    pub(super) fn keep_to_budget(&mut self) {
        let Budget { limit, counted, added, .. } = self.budget;
        if counted + added > limit {
            self.budget.census = None;
            self.take_census(usize::MAX);
        }
    }

    /// Once in each turn, starts or continues a census if one is called for.
    pub(super) fn watch_budget(&mut self) {
        let Budget { limit, counted, added, counted_at, .. } = self.budget;
        let unseen = self.connections.len() * RECEIVE_BUFFER_BYTES
            + self.wide.len() * WIDE_RECEIVE_BUFFER_BYTES
            + MAX_UPLOADERS * UPLOAD_BUFFER_BYTES / self.shared.mailboxes.len();
        let patience = CENSUS_GAP_PER_CONNECTION * self.connections.len() as u32;
        let may_wait = counted + added + unseen < limit && self.now < counted_at + patience;
        if self.budget.is_counting()
            || added > (limit / 4).min(limit.saturating_sub(counted) / 2)
            || counted_at + CENSUS_EVERY <= self.now && !may_wait
        {
            self.take_census(COUNTED_PER_TURN);
        }
    }

    fn take_census(&mut self, most: usize) {
        let mut census = self.budget.census.take().unwrap_or_else(|| Census {
            uncounted: self.connections.keys().collect(),
            added_before: self.budget.added,
            ..Census::default()
        });
        for key in census.uncounted.split_off(census.uncounted.len().saturating_sub(most)) {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.output.uncounted = 0;
            if !connection.output.is_overflowing() {
                let kernel = connection.wire.socket().map(tcp::buffered).unwrap_or_default();
                let buffers = kernel.sent + connection.output.queue.memory();
                census.buffers += buffers;
                census.held.push((key, buffers + kernel.received + self.other_memory(key)));
            }
        }
        if !census.uncounted.is_empty() {
            self.budget.census = Some(census);
            return;
        }

        let Census { held, buffers, added_before, .. } = census;
        let away =
            self.task_gate.bytes() + self.errand_gates.iter().map(Gate::bytes).sum::<usize>();
        let total = away + self.drop_largest(held, self.budget.target().saturating_sub(away));
        let budget = &mut self.budget;
        self.shared.metrics.client_memory_bytes.add(total);
        self.shared.metrics.client_memory_bytes.subtract(budget.counted);
        (budget.counted, budget.counted_at) = (total, Instant::now());
        budget.added -= added_before;
        // Smaller windows soon bring the buffers down, and should not grow again at the first sign of that.
        budget.is_tight = buffers > budget.limit / if budget.is_tight { 8 } else { 4 };
    }

    /// What a connection holds apart from its output and the kernel's buffers.
    fn other_memory(&self, key: ConnectionKey) -> usize {
        let connection = &self.connections[key];
        let subscriptions = connection.subscriptions.iter();
        connection.memory()
            + subscriptions.map(|&each| self.subscriptions.all[each].memory()).sum::<usize>()
            + self.feeds_memory(key)
    }

    /// Drops connections that hold more than an equal share, until the rest fit into `room`. Those of the address that is furthest
    /// over go first, so that many connections from one place cannot push out one honest download. Returns what is left.
    fn drop_largest(&mut self, mut held: Vec<(ConnectionKey, usize)>, room: usize) -> usize {
        held.retain(|&(key, _)| self.connections.contains_key(key));
        let mut left = held.iter().map(|&(_, bytes)| bytes).sum();
        if left <= room {
            return left;
        }
        let share = room / held.len();
        held.retain(|&(_, bytes)| bytes > share);
        let site = |address: IpAddr| Account::new(address, Class::Urgent);
        let mut over: HashMap<Account, usize> = HashMap::default();
        for &(key, bytes) in &held {
            *over.entry(site(self.connections[key].address)).or_default() += bytes - share;
        }
        held.sort_by_cached_key(|&(key, bytes)| {
            Reverse((over[&site(self.connections[key].address)], bytes))
        });

        for (key, bytes) in held {
            if left <= room {
                break;
            }
            tracing::debug!(connection = ?key, bytes, "dropping a connection for its memory");
            self.schedule.overflow(key, &mut self.connections[key].output);
            // Its socket goes in the next write turn, which may be far off. All else must go now, since it is no longer counted.
            self.begin_closing(key);
            self.shared.metrics.dropped_for_memory.add(1);
            left -= bytes;
        }
        left
    }
}
