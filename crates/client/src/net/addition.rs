//! Counting on relays that have just been listed, before they are filled.
//!
//! They look like relays that have lost their disks. But a disk is lost only between two connections, so on our first one they hold
//! all that they have acknowledged. What was saved before them is on the list that they joined.

use std::time::Duration;

use super::{Net, RelayId, RelaySet};

#[derive(Debug, Clone, Copy)]
pub struct Addition {
    /// A later connection comes too long after their listing.
    pub until: Duration,
    /// No earlier list has had these, and we have lost no connection to them.
    pub new: RelaySet,
    /// What we still use of the list before, and how long that was.
    pub old: RelaySet,
    pub old_count: usize,
}

impl Net {
    /// It lasts until the next list.
    pub fn note_addition(&mut self, addition: Addition) {
        self.addition = Some(addition);
    }

    /// Whether we saw the present list bring this relay, and have lost no connection to it since.
    pub fn was_just_added(&self, relay: RelayId) -> bool {
        self.addition.is_some_and(|addition| addition.new.contains(relay))
    }

    /// Whether `relays` leave no majority, of either list, that could have saved something which they lack.
    pub(super) fn has_enough_with_the_added(&self, relays: RelaySet) -> bool {
        self.addition.is_some_and(|Addition { until, new, old, old_count }| {
            let unbroken =
                new & self.select(|relay| relay.dialled <= until) & self.with_trusted_stores();
            let witnesses = relays & self.witnesses();
            2 * (old & witnesses).len() >= old_count
                && (self.listed - witnesses - (relays & unbroken)).len() < self.majority()
        })
    }
}
