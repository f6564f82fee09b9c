//! The alerts on one connection. They end with it, and the caller sets them again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::{Address, AddressSet, Addresses, Places, Request, SetName};

use crate::connection::Channel;
use crate::context::Context;

/// The name of a set takes as many bytes as two addresses, and may cost a round trip.
const FEWEST_NAMED: usize = 8;

/// The caller's name for some alerts, which are set and replaced together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AlertGroup(pub u8);

/// Has a relay say once, of each armed address, that it has an envelope which is dated from `since` on and whose offset is `from` or more.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Alert {
    pub set: Arc<AddressSet>,
    pub armed: Places,
    pub since: u64,
    pub from: u64,
    /// How long the relay may keep news back. With none, it waits for our next sync.
    pub interval: Option<Duration>,
}

impl Alert {
    pub fn is_armed(&self, address: &Address) -> bool {
        self.set.place(address).is_some_and(|place| self.armed.contains(place))
    }
}

/// How a group of alerts stands on one relay.
#[derive(Debug, Clone, Copy)]
pub enum Alerts<'a> {
    /// The relay is out of reach, lacks the extension, or has refused one on this connection.
    Unavailable,
    Unset,
    /// They were set at this time.
    Unanswered(Duration),
    Standing {
        /// Less the places that the relay has named.
        alerts: &'a [Alert],
        /// It had no other news at this time.
        as_of: Duration,
        /// The highest that it has given with its news.
        offset: u64,
    },
}

#[derive(Debug)]
struct Group {
    alerts: Vec<Alert>,
    /// For each, its number, and whether the relay has answered it.
    sent: Vec<(u32, bool)>,
    asked_at: Duration,
    offset: u64,
}

#[derive(Debug)]
pub struct AlertBook {
    is_available: bool,
    groups: BTreeMap<AlertGroup, Group>,
    /// The sets that we have listed. None is listed twice, or a relay could have us upload without end.
    listed: BTreeSet<SetName>,
}

impl AlertBook {
    pub fn new(is_available: bool) -> Self {
        Self { is_available, groups: BTreeMap::new(), listed: BTreeSet::new() }
    }

    /// `synced_at` is when the newest answered sync was sent.
    pub fn get(&self, group: AlertGroup, synced_at: Option<Duration>) -> Alerts<'_> {
        match self.groups.get(&group) {
            _ if !self.is_available => Alerts::Unavailable,
            None => Alerts::Unset,
            Some(it) if it.sent.iter().any(|(_, is_answered)| !is_answered) => {
                Alerts::Unanswered(it.asked_at)
            }
            Some(it) => Alerts::Standing {
                alerts: &it.alerts,
                as_of: it.asked_at.max(synced_at.unwrap_or_default()),
                offset: it.offset,
            },
        }
    }

    pub fn set(
        &mut self,
        group: AlertGroup,
        alerts: Vec<Alert>,
        channel: &mut Channel,
        context: &mut Context,
    ) {
        self.groups.remove(&group).into_iter().for_each(|old| close(old, channel, context));
        if self.is_available && !alerts.is_empty() {
            let is_small = |alert: &Alert| alert.set.addresses().len() < FEWEST_NAMED;
            let sent = alerts.iter().map(|it| (send(it, is_small(it), channel, context), false));
            let sent = sent.collect();
            self.groups.insert(group, Group { alerts, sent, asked_at: context.now, offset: 0 });
        }
    }

    /// Returns whether it has told us anything.
    pub fn news(&mut self, number: u32, offset: u64, places: &[u32]) -> bool {
        let Some((group, index)) = find(&mut self.groups, number) else { return false };
        let armed = &mut group.alerts[index].armed;
        let named = places.iter().filter(|&&place| armed.remove(place)).count();
        group.offset = group.offset.max(offset);
        !std::mem::replace(&mut group.sent[index].1, true) || named > 0
    }

    /// Returns whether the number was that of an alert. The relay may not have known its set, so that is listed once.
    pub fn refused(&mut self, number: u32, channel: &mut Channel, context: &mut Context) -> bool {
        let Some((group, index)) = find(&mut self.groups, number) else { return false };
        let alert = &group.alerts[index];
        if self.listed.insert(alert.set.name()) {
            group.sent[index] = (send(alert, true, channel, context), false);
        } else {
            self.is_available = false;
            let all = std::mem::take(&mut self.groups).into_values();
            all.for_each(|group| close(group, channel, context));
        }
        true
    }
}

fn find(groups: &mut BTreeMap<AlertGroup, Group>, number: u32) -> Option<(&mut Group, usize)> {
    groups.values_mut().find_map(|group| {
        let index = group.sent.iter().position(|&(each, _)| each == number)?;
        Some((group, index))
    })
}

/// Gives its number.
fn send(alert: &Alert, lists_set: bool, channel: &mut Channel, context: &mut Context) -> u32 {
    let number = channel.take_number();
    let request = Request::Alert {
        alert: number,
        addresses: match lists_set {
            true => Addresses::Listed(alert.set.addresses().iter().copied().collect()),
            false => Addresses::Named(alert.set.name()),
        },
        armed: alert.armed.clone(),
        since: alert.since,
        from: alert.from,
        interval_ms: alert.interval.map(|interval| interval.as_millis() as u32),
    };
    channel.send(request, context);
    number
}

fn close(group: Group, channel: &mut Channel, context: &mut Context) {
    group.sent.into_iter().for_each(|(feed, _)| channel.send(Request::Close { feed }, context));
}
