//! Working out since when the relays' present stores hold every direct message. No refill gives a new store any.

use std::time::Duration;

use folkmoot_protocol::codec_struct;

use crate::RelayList;
use crate::core::Core;
use crate::limits::{CLOCK_SPREAD_MS, WIPES_APART};
use crate::log::fold::Fold;
use crate::record::Key;

/// Unix seconds, or 0 for never.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Dates {
    /// See [`crate::log::conversations::Conversations::wiped`].
    pub wiped: u64,
    /// When the youngest store was made that this device has refilled while it could still get every message from another.
    bridged: u64,
}

codec_struct!(Dates { wiped, bridged });

#[derive(Debug, Default)]
pub struct Wipes {
    pub dates: Dates,
    /// The dates of the listed relays' stores when we last looked, and of the youngest that has replaced another.
    seen: Vec<Option<u64>>,
    youngest: u64,
    /// What `wiped` is to become, and when it next may.
    due: u64,
    next_change: Duration,
}

impl Wipes {
    pub fn drive(&mut self, core: &mut Core, fold: &Fold) {
        let dates = || core.net.all().iter().map(|relay| core.net.store_made_at(relay));
        if !dates().eq(self.seen.iter().copied()) {
            self.seen = dates().collect();
            let lists = Vec::from_iter(RelayList::history(&fold.authority));
            let renewed = core.net.all().iter().filter_map(|relay| {
                let (url, made) =
                    (core.net.urls_of(relay.into()).pop()?, core.net.store_made_at(relay)?);
                let listed = lists.iter().find(|(_, list)| list.listed.contains(&url))?.0.at();
                (made > listed.saturating_add(CLOCK_SPREAD_MS / 1000))
                    .then(|| made.min(core.io.unix_s()))
            });
            let mut renewed = Vec::from_iter(renewed);
            renewed.sort_unstable_by(|one, other| other.cmp(one));
            self.youngest = renewed.first().copied().unwrap_or(0);
            self.due = renewed.get(core.saved_acks() - 1).copied().unwrap_or(0);
        }
        if self.due > self.dates.wiped && core.io.due(self.next_change) {
            (self.dates.wiped, self.next_change) = (self.due, core.io.now + WIPES_APART);
            core.io.put(Key::Wipes, &self.dates);
        }
    }

    /// Whether this device has been online between the wipes, so that they have cost it no message.
    pub fn are_bridged(&self) -> bool {
        self.due.max(self.dates.wiped) <= self.dates.bridged
    }

    /// It has all that the relays have, and most of them have all that it has.
    pub fn note_restored(&mut self, core: &mut Core) {
        if self.are_bridged() && self.youngest > self.dates.bridged {
            self.dates.bridged = self.youngest;
            core.io.put(Key::Wipes, &self.dates);
        }
    }
}
