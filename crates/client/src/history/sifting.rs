//! Finding out which of many addresses have anything recent, for a few bytes. The relays know the addresses by a name.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::AddressSet;
use folkmoot_feeds::limits::MAX_FILTER_VALUES;
use folkmoot_pool::{Alert, Alerts};
use folkmoot_protocol::wire::Tag;

use crate::core::Core;
use crate::limits::{FEWEST_SIFTED, SLOWER_RELAYS_WAIT};
use crate::net::{AlertFor, Need, RelaySet};

#[derive(Debug, Clone, Copy)]
pub struct Sifting {
    since: u64,
    deadline: Duration,
}

impl Sifting {
    /// Nothing if the addresses are better searched at once. `since` is a Unix second.
    pub fn begin(core: &mut Core, addresses: &BTreeSet<Tag>, since: u64) -> Option<Self> {
        let relays = core.net.reachable();
        let lacks_alerts =
            |relay| matches!(core.net.alerts(relay, AlertFor::Amendments), Alerts::Unavailable);
        if !(FEWEST_SIFTED..=MAX_FILTER_VALUES).contains(&addresses.len())
            || relays.iter().any(lacks_alerts)
            || !are_enough(core, relays)
        {
            return None;
        }
        let set = Arc::new(AddressSet::new(addresses.iter().map(|&tag| tag.into()).collect()));
        let armed = (0..addresses.len() as u32).collect();
        let alert = Alert { set, armed, since, from: 0, interval: None };
        for relay in relays.iter() {
            core.net.set_alerts(relay, AlertFor::Amendments, vec![alert.clone()], &core.io);
        }
        Some(Self { since, deadline: core.io.now + SLOWER_RELAYS_WAIT })
    }

    /// Once it has ended, gives those of `addresses` that must be searched. That is all of them unless every relay has answered.
    pub fn poll(self, core: &mut Core, addresses: &BTreeSet<Tag>) -> Option<Vec<Tag>> {
        let (relays, mut rest) = (core.net.reachable(), addresses.clone());
        let mut quiet = if are_enough(core, relays) { addresses.clone() } else { BTreeSet::new() };
        for relay in relays.iter() {
            match core.net.alerts(relay, AlertFor::Amendments) {
                Alerts::Standing { alerts: [alert], .. } if alert.since <= self.since => {
                    quiet.retain(|&tag| alert.is_armed(&tag.into()))
                }
                Alerts::Unanswered(_) if !core.io.due(self.deadline) => return None,
                _ => quiet.clear(),
            }
        }
        rest.retain(|tag| !quiet.contains(tag));
        Some(rest.into_iter().collect())
    }
}

fn are_enough(core: &Core, relays: RelaySet) -> bool {
    core.net.suffice(relays & core.net.all(), Need::Savers)
}
