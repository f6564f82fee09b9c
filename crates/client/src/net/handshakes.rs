//! Tells a relay whose packets are being dropped from one that is merely far away.
//!
//! Such a relay neither opens a connection nor refuses it, so whatever waits for every relay in reach would wait to its deadline.
//! Only ever one is given up on. Two could be all the honest relays that hold a saved rotation.

use std::time::Duration;

use folkmoot_pool::{RelayId, RelaySet};

use super::Net;
use crate::io::Io;
use crate::limits::{HANDSHAKE_SLACK, PAGE_CONNECT_WAIT};
use crate::wake::Change;

/// A relay's last attempt to connect.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Handshake {
    began: Duration,
    took: Option<Duration>,
    /// It has taken far longer than those of most relays, or the one before did and never ended.
    hangs: bool,
}

impl Handshake {
    pub fn begin(&mut self, now: Duration) {
        (self.began, self.took) = (now, None);
    }

    pub fn succeed(&mut self, now: Duration) {
        (self.took, self.hangs) = (Some(now.saturating_sub(self.began)), false);
    }

    /// The attempt has failed, or the connection has ended.
    pub fn end(&mut self, now: Duration) {
        self.hangs &= now >= self.began + PAGE_CONNECT_WAIT;
    }
}

impl Net {
    pub(super) fn watch_handshakes(&mut self, io: &mut Io) {
        let open = self.open();
        if open.len() < self.majority() {
            // The trouble may be at our end.
            return self.relays.values_mut().for_each(|relay| relay.handshake.hangs = false);
        }
        let Some(id) = self.lone_attempt().filter(|id| !self.relays[id].handshake.hangs) else {
            return;
        };
        // Liars are the quickest, but are too few to decide this.
        let mut times =
            Vec::from_iter(open.iter().filter_map(|id| self.relays[&id].handshake.took));
        times.sort_unstable();
        let Some(&usual) = times.get(self.majority() - 1) else { return };
        if io.has_waited(self.relays[&id].handshake.began, 2 * usual + HANDSHAKE_SLACK) {
            self.relays.entry(id).and_modify(|relay| relay.handshake.hangs = true);
            self.raise(Change::Relays);
        }
    }

    fn lone_attempt(&self) -> Option<RelayId> {
        let connecting = self.pool.connecting() & self.listed;
        connecting.iter().next().filter(|_| connecting.len() == 1)
    }

    /// The relay that catching up does not wait for, if there is one.
    pub(super) fn hanging(&self) -> RelaySet {
        self.lone_attempt().into_iter().filter(|id| self.relays[id].handshake.hangs).collect()
    }

    /// The same between its attempts, if a page can be whole without all that are not connected.
    pub(super) fn hung(&self) -> RelaySet {
        let (hung, absent) = (self.select(|it| it.handshake.hangs), self.listed - self.open());
        let can_do_without = absent.len() < super::saved_acks_among(self.count());
        if hung.len() == 1 && can_do_without { hung } else { RelaySet::default() }
    }
}
