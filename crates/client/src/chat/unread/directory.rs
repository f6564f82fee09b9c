//! The sets of addresses that alerts name, and what a relay's alerts say of a channel.
//!
//! A public set has all the public channels, read or not. So every member names the same one, and few have to upload it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::limits::MAX_FILTER_VALUES;
use folkmoot_feeds::{Address, AddressSet};
use folkmoot_pool::Alert;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::wire::Tag;

use super::Secrets;
use crate::keys::{Keys, address_use};
use crate::limits::{ALERTED_SECRETS, UNREAD_REVIEW};
use crate::log::fold::Fold;
use crate::log::rules;

/// What the sets are made from: the channels, and the newest address secrets of each scope.
type Basis = (Vec<ChannelId>, BTreeMap<Scope, Vec<[u8; 32]>>);

#[derive(Debug, Default)]
pub struct Directory {
    pub secrets: Secrets,
    /// Unless the log or the keys change first. The dates of secrets can move without that.
    current_until: Duration,
    basis: Basis,
    /// Counts the changes of the sets.
    pub version: u64,
    /// Each channel's, newest first.
    addresses: BTreeMap<ChannelId, Vec<Address>>,
    /// A public one has the number of secrets that are newer than its own.
    sets: Vec<(Option<usize>, Arc<AddressSet>)>,
    /// For each scope that has older secrets, the last Unix second in which one of those may have been used.
    uncovered_until: BTreeMap<Scope, u64>,
}

/// From where alerts are to tell of envelopes, and how soon. The fields are those of [`Alert`].
#[derive(Debug, Clone, Copy)]
pub struct Terms {
    pub since: u64,
    pub from: u64,
    pub interval: Option<Duration>,
}

impl Directory {
    /// The log or the keys have changed.
    pub fn outdate(&mut self) {
        self.current_until = Duration::ZERO;
    }

    pub fn update(&mut self, fold: &Fold, keys: &Keys, now: Duration) {
        if now < self.current_until {
            return;
        }
        self.current_until = now + UNREAD_REVIEW;
        self.secrets =
            fold.scopes.iter().map(|&scope| (scope, address_use::of(fold, keys, scope))).collect();
        let older = self.secrets.iter().filter_map(|(&scope, all)| {
            Some((scope, all.iter().rev().skip(ALERTED_SECRETS).map(|it| it.until).max()?))
        });
        self.uncovered_until = older.collect();
        let newest = self.secrets.iter().map(|(&scope, all)| {
            (scope, all.iter().rev().take(ALERTED_SECRETS).map(|it| it.span.secret.0).collect())
        });
        let readable = rules::channels(&fold.authority);
        let readable = readable.filter(|channel| self.secrets.contains_key(&channel.scope()));
        let basis = (readable.collect(), newest.collect());
        if basis != self.basis {
            (self.basis, self.version) = (basis, self.version + 1);
            self.make_sets();
        }
    }

    fn make_sets(&mut self) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.addresses.clear();
        for &channel in &self.basis.0 {
            let newest = self.secrets[&channel.scope()].iter().rev().take(ALERTED_SECRETS);
            for (age, used) in newest.enumerate() {
                let address = Tag::channel(&used.span.secret, channel).into();
                self.addresses.entry(channel).or_default().push(address);
                let public_age = (channel.scope() == Scope::Community).then_some(age);
                groups.entry(public_age).or_default().push(address);
            }
        }
        self.sets.clear();
        for (age, addresses) in groups {
            let sets = addresses.chunks(MAX_FILTER_VALUES);
            let sets = sets.map(|some| AddressSet::new(some.iter().copied().collect()));
            self.sets.extend(sets.map(|set| (age, Arc::new(set))));
        }
    }

    /// Those that may have been used since this Unix second.
    fn sets_since(&self, since: u64) -> impl Iterator<Item = &Arc<AddressSet>> {
        let public = self.secrets.get(&Scope::Community).map_or(&[][..], Vec::as_slice);
        let is_used = move |age| public.iter().rev().nth(age).is_some_and(|it| it.until >= since);
        self.sets.iter().filter(move |(age, _)| age.is_none_or(is_used)).map(|(_, set)| set)
    }

    /// Whether these alerts name every set that may have been used since this Unix second.
    pub fn is_named_by(&self, alerts: &[Alert], since: u64) -> bool {
        self.sets_since(since).all(|set| alerts.iter().any(|it| it.set.name() == set.name()))
    }

    pub fn alerts(&self, channels: impl Iterator<Item = ChannelId>, terms: Terms) -> Vec<Alert> {
        let Terms { since, from, interval } = terms;
        let wanted = channels.filter_map(|channel| self.addresses.get(&channel)).flatten();
        let wanted = BTreeSet::from_iter(wanted);
        let alert = |set: &Arc<AddressSet>| {
            let places = (0..).zip(set.addresses()).filter(|(_, it)| wanted.contains(it));
            let armed = places.map(|(place, _)| place).collect();
            Alert { set: set.clone(), armed, since, from, interval }
        };
        self.sets_since(since).map(alert).collect()
    }

    /// Whether these alerts would have told of any envelope in a channel that is dated from this Unix second on.
    pub fn is_quiet(&self, alerts: &[Alert], channel: ChannelId, since: u64) -> bool {
        let Some(addresses) = self.addresses.get(&channel) else { return false };
        let is_armed = |address| alerts.iter().any(|it| it.since <= since && it.is_armed(address));
        let mut newest = self.secrets[&channel.scope()].iter().rev().zip(addresses);
        self.uncovered_until.get(&channel.scope()).is_none_or(|&until| until < since)
            && newest.all(|(used, address)| used.until < since || is_armed(address))
    }
}
