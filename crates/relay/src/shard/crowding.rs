//! Makes room for newcomers when the relay has all the connections that it can take.

use foldhash::HashMap;

use super::Shard;
use crate::line::{Account, Class};

/// A network keeps so many connections on each shard, whatever happens.
const ALWAYS_KEPT: usize = 4;
/// A sweep drops one in so many.
const DROPPED_PART: usize = 64;

impl Shard<'_> {
    /// Drops the quietest connections of the networks that have most.
    pub(super) fn make_room(&mut self) {
        let shared = self.shared;
        if shared.metrics.connections.get() < shared.connection_capacity
            || shared.config.limits.connections_per_client.is_none()
        {
            return;
        }
        let mut all = Vec::from_iter(self.connections.iter().filter(|(_, it)| !it.is_lane()));
        all.sort_unstable_by_key(|(_, connection)| connection.last_active);
        let (mut counts, mut spare) = (HashMap::<Account, usize>::default(), vec![]);
        for (key, connection) in all.into_iter().rev() {
            let count = counts.entry(Account::new(connection.address, Class::Urgent)).or_default();
            *count += 1;
            spare.extend((*count > ALWAYS_KEPT).then_some((*count, key)));
        }
        spare.sort_unstable();
        let most = self.connections.len().div_ceil(DROPPED_PART);
        spare.into_iter().rev().take(most).for_each(|(_, key)| self.remove(key));
    }
}
