//! Opening and closing a connection's alerts.

use folkmoot_feeds::limits::{MAX_ALERTS, MAX_CONNECTION_VALUES, MAX_INTERVAL, MIN_ALERT_INTERVAL};
use folkmoot_feeds::{Addresses, Places, Priority};

use super::agenda::{Turn, Waiting, Work};
use crate::error::Refusal;
use crate::feeds::{Alert, Millis};
use crate::shard::{ConnectionKey, Shard};

/// After all of chat, and before history.
const PRIORITY: Priority = Priority::Admission;

/// An ALERT record.
pub struct Arming {
    pub number: u32,
    pub addresses: Addresses,
    pub armed: Places,
    pub since: u64,
    pub from: u64,
    pub interval_ms: Option<u32>,
}

impl Shard<'_> {
    pub(super) fn open_alert(&mut self, key: ConnectionKey, arming: Arming) -> Result<(), Refusal> {
        let Arming { number, addresses, armed, since, from, interval_ms } = arming;
        let (shared, address) = (self.shared, self.connections[key].address);
        let (least, most) = (MIN_ALERT_INTERVAL.as_millis(), MAX_INTERVAL.as_millis());
        if interval_ms.is_some_and(|ms| !(least..=most).contains(&ms.into())) {
            return Err(Refusal::malformed(format_args!("an interval is {least} to {most} ms")));
        } else if self.agenda(key).alerts.len() >= MAX_ALERTS {
            return Err(Refusal::TooManyOpen("alerts", MAX_ALERTS));
        }
        let set = match addresses {
            Addresses::Named(name) => shared.watched_sets.named(&name)?,
            Addresses::Listed(addresses) => {
                if shared.config.limits.connections_per_client.is_some() {
                    self.feeds.searches.charge(address, addresses.len(), shared.clock.at(self.now));
                }
                shared.watched_sets.define(addresses, &shared.log)?
            }
        };
        let agenda = self.agenda(key);
        let watched: usize = agenda.alerts.iter().map(|alert| alert.set.size()).sum();
        if !armed.fits(set.size()) {
            return Err(Refusal::malformed("an alert has more places than addresses"));
        } else if watched + set.size() > MAX_CONNECTION_VALUES {
            return Err(Refusal::TooManyOpen("addresses in alerts", MAX_CONNECTION_VALUES));
        }
        let interval = interval_ms.map(Millis::from);
        let alert = Alert { number, set, armed, since, from, interval, told_below: None };
        let waiting = alert.unknown_pasts().next().map_or(Waiting::Until(0), |_| Waiting::ForDisk);
        let memory = alert.memory();
        agenda.alerts.push(alert);
        agenda.turns.push(Turn { priority: PRIORITY, waiting, work: Work::Alert(number) });
        self.budget.add(memory);
        Ok(())
    }

    pub(super) fn close_alert(&mut self, key: ConnectionKey, number: u32) {
        let Some(agenda) = &mut self.connections[key].agenda else { return };
        agenda.turns.retain(|turn| !matches!(turn.work, Work::Alert(other) if other == number));
        // Its successor is about to name the same set.
        for alert in agenda.alerts.extract_if(.., |alert| alert.number == number) {
            self.shared.watched_sets.keep(alert.set);
        }
    }
}
