//! Noticing a store that has come back under its old name, after another has served in its place.
//!
//! Its relay takes that time for an outage. But the log has a reset for the other store, dated inside it.

use super::{Net, RelayId, RelaySet};
use crate::wake::Change;

impl Net {
    /// `reset_at` gives the Unix second in which the log last has a new store begin at a URL.
    pub fn find_former_stores(&mut self, is_log_edited: bool, reset_at: impl Fn(&str) -> u64) {
        let unchecked = self.select(|relay| {
            (is_log_edited || !relay.has_checked_outages)
                && relay.outages.newest_first().next().is_some()
        });
        for id in (unchecked & self.open()).iter() {
            let reset_s = self.urls_of(id.into()).pop().map_or(0, |url| reset_at(&url));
            let Some(relay) = self.relays.get_mut(&id) else { continue };
            let is_older = relay.store_date.is_some_and(|store| store.created_at < reset_s);
            let outage = relay.outages.newest_first().find(|it| (it.0..it.1).contains(&reset_s));
            let returned_s = outage.filter(|_| is_older).map(|(_, until)| until);
            relay.has_checked_outages = true;
            if std::mem::replace(&mut relay.returned_s, returned_s) != returned_s {
                self.raise(Change::Relays);
            }
        }
    }

    /// The Unix second in which such a store came back. A reset for that second ends the doubt.
    pub fn returned_at(&self, relay: RelayId) -> Option<u64> {
        self.relays.get(&relay)?.returned_s
    }

    /// The relays that say that they were down in any of these Unix seconds.
    pub fn away_in(&self, seconds: std::ops::RangeInclusive<u64>) -> RelaySet {
        let overlaps = |(from, until)| from <= *seconds.end() && until >= *seconds.start();
        self.select(|relay| relay.outages.newest_first().any(overlaps))
    }

    pub(super) fn on_former_stores(&self) -> RelaySet {
        self.select(|relay| relay.returned_s.is_some()) & self.open()
    }

    /// The connected relays that may have lost something that they helped to save.
    pub fn doubted(&self) -> RelaySet {
        self.emptied() | self.on_former_stores()
    }
}
