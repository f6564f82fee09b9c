//! Which of the staff are flooding: how many bytes each has signed lately, and where.
//!
//! Only what is known to be by its author may be charged, or a relay could frame anyone. Each meter has its own allowance, and
//! what follows from exceeding it is for the caller. Muting a busy signer everywhere would hide their rotations.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_pool::{Allowance, Budget};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::MemberKey;

use crate::limits::{STAFF_BUSY, STAFF_COPIES, STAFF_FLOOD, WAITING_FLOOD};
use crate::log::rules;

/// Where an envelope was published. Anyone can write among keys, so junk there pauses the stream and loses nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Among {
    Control,
    Rotations,
    Keys,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Meter {
    /// A junior's control events.
    Flood,
    /// All that a junior has on any stream.
    Busy,
    /// The copies that relays without feeds send, of each envelope that is published there.
    Copies(Among),
}

impl Meter {
    fn allowance(self) -> Allowance {
        match self {
            Self::Flood => STAFF_FLOOD,
            Self::Busy => STAFF_BUSY,
            Self::Copies(_) => STAFF_COPIES,
        }
    }
}

#[derive(Debug, Default)]
pub struct Ledger(BTreeMap<(MemberKey, Meter), Budget>);

impl Ledger {
    pub fn charge(&mut self, author: MemberKey, meter: Meter, bytes: usize, now: Duration) {
        self.0.entry((author, meter)).or_default().charge(bytes, meter.allowance(), now);
    }

    pub fn is_over(&self, author: MemberKey, meter: Meter, now: Duration) -> bool {
        let budget = self.0.get(&(author, meter));
        budget.is_some_and(|budget| budget.available_at(meter.allowance()) > now)
    }

    /// Those who have ever been charged on this meter.
    pub fn authors(&self, meter: Meter) -> impl Iterator<Item = MemberKey> {
        self.0.keys().filter(move |&&(_, each)| each == meter).map(|&(author, _)| author)
    }
}

/// The staff who have a flood of events waiting for their past.
pub fn flooders(authority: &Authority) -> impl Iterator<Item = MemberKey> {
    let mut bytes = BTreeMap::<_, usize>::new();
    authority.waiting().for_each(|each| *bytes.entry(each.signer()).or_default() += each.size());
    let floods = |&(key, bytes): &_| bytes > WAITING_FLOOD && rules::is_staff(authority, key);
    bytes.into_iter().filter(floods).map(|(key, _)| key)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{key, secs};

    #[test]
    fn a_flood_is_held_against_one_author_on_one_meter_until_it_is_paid_off() {
        let (mut ledger, meg, ann) = (Ledger::default(), key(1).public(), key(2).public());
        let (keys, rotations) = (Meter::Copies(Among::Keys), Meter::Copies(Among::Rotations));
        ledger.charge(meg, keys, STAFF_COPIES.burst_bytes as usize, secs(100));
        assert!(!ledger.is_over(meg, keys, secs(100)));
        ledger.charge(meg, keys, 5 * STAFF_COPIES.bytes_per_second as usize, secs(100));
        assert!(ledger.is_over(meg, keys, secs(104)));
        assert!(!ledger.is_over(meg, rotations, secs(104)));
        assert!(!ledger.is_over(ann, keys, secs(104)));
        assert!(!ledger.is_over(meg, keys, secs(105)));
    }

    #[test]
    fn a_steady_stream_is_busy_long_before_it_is_a_flood() {
        let (mut ledger, meg) = (Ledger::default(), key(1).public());
        for second in 0..600 {
            for meter in [Meter::Busy, Meter::Flood] {
                ledger.charge(meg, meter, STAFF_FLOOD.bytes_per_second as usize, secs(second));
            }
        }
        assert!(ledger.is_over(meg, Meter::Busy, secs(600)));
        assert!(!ledger.is_over(meg, Meter::Flood, secs(600)));
        assert!(ledger.authors(Meter::Busy).eq([meg]));
    }
}
