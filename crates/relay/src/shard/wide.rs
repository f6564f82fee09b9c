//! Lends large windows, both ways, to the few connections that are moving history in bulk. The usual ones carry about 1 MB a second.
//!
//! Nothing urgent can overtake what is in a window, so the client has to ask for no more than its line carries promptly.

use std::time::{Duration, Instant};

use super::connection::Wire;
use super::{ConnectionKey, Shard};
use crate::limits::MAX_WIDE;
use crate::listener::client_at;

/// A large window is taken back this long after it was last of use.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// The connections that have one, each with that time.
pub type Wide = Vec<(ConnectionKey, Instant)>;

impl Shard<'_> {
    /// A carrier is wide while one of its lanes is.
    pub(super) fn is_wide(&self, key: ConnectionKey) -> bool {
        self.wide.iter().any(|&(other, _)| other == key || self.carrier_of(other) == key)
    }

    /// Itself, unless it is a lane.
    fn carrier_of(&self, key: ConnectionKey) -> ConnectionKey {
        match self.connections.get(key).map(|connection| &connection.wire) {
            Some(&Wire::Lane { carrier, .. }) => carrier,
            _ => key,
        }
    }

    /// One address gets at most half of the shard's.
    pub(super) fn widen(&mut self, key: ConnectionKey) {
        if let Some((_, used_at)) = self.wide.iter_mut().find(|(other, _)| *other == key) {
            *used_at = self.now;
            return;
        }
        let client_of = |key| self.connections.get(key).map(|each| client_at(each.address));
        let same = self.wide.iter().filter(|&&(other, _)| client_of(other) == client_of(key));
        let most = MAX_WIDE.div_ceil(self.shared.mailboxes.len());
        if self.wide.len() < most && 2 * same.count() < most {
            self.wide.push((key, self.now));
            self.fit_receive_buffer(self.carrier_of(key));
        }
    }

    pub(super) fn take_back_windows(&mut self) {
        let now = self.now;
        for (key, _) in Vec::from_iter(self.wide.extract_if(.., |(_, at)| *at + KEPT_FOR <= now)) {
            self.fit_receive_buffer(self.carrier_of(key));
        }
    }
}
