//! What relays say of their terms: how long they keep chat, and whether they carry only some communities.

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::wire::Envelope;

use super::{Net, RelayId, RelaySet};

impl Net {
    /// The relays that have deleted, and would refuse, whatever has a write key and is dated `date` or earlier.
    pub fn expired_at(&self, date: u64, now_s: u64) -> RelaySet {
        self.select(|relay| relay.retention_s.is_some_and(|kept| date < now_s.saturating_sub(kept)))
    }

    /// The Unix second before which most of the listed relays keep no chat. Liars alone cannot set it.
    pub fn kept_from(&self, now_s: u64) -> Option<u64> {
        let kept = self.listed.iter().filter_map(|id| self.relays.get(&id)?.retention_s);
        let mut kept = Vec::from_iter(kept);
        kept.sort_unstable();
        now_s.checked_sub(*kept.get(self.majority() - 1)?)
    }

    /// The seconds for which most of the listed relays are known to keep chat. It is 0 until so many have said.
    pub fn chat_kept_s(&self) -> u64 {
        let told = self.listed.iter().filter_map(|id| self.relays.get(&id));
        let told = told.filter(|relay| relay.has_told_terms);
        let mut kept = Vec::from_iter(told.map(|relay| relay.retention_s.unwrap_or(u64::MAX)));
        kept.sort_unstable();
        kept.into_iter().nth_back(self.majority() - 1).unwrap_or(0)
    }

    /// With the former relays, which are given the move and its past.
    pub fn taking_passes(&self) -> RelaySet {
        self.takes_passes
    }

    /// The relays that something is on its way to.
    pub fn publishing(&self) -> RelaySet {
        self.pool.publishing()
    }

    /// The relays that have said that they cannot store an envelope, and have accepted none since.
    pub fn failing(&self) -> RelaySet {
        self.publications.failing
    }

    /// Publishes to one relay, ahead of everything that waits for it.
    pub fn post_first(&mut self, envelope: Envelope, relay: RelayId, expires: Duration) {
        let id = envelope.id.into();
        self.post(Priority::Rotation, envelope, relay.into(), expires);
        self.pool.move_ahead(&id, relay);
    }
}
