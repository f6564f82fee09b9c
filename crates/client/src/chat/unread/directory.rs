//! The sets of addresses that alerts name, and what a relay's alerts say of a channel.
//!
//! A public set has all the public channels, read or not. So every member names the same one, and few have to upload it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::limits::MAX_FILTER_VALUES;
use folkmoot_feeds::{Address, AddressSet};
use folkmoot_pool::Alert;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::wire::Tag;

use super::Secrets;
use super::rows::Rows;
use crate::keys::{Keys, address_use};
use crate::limits::{ALERTED_SECRETS, UNREAD_REVIEW};
use crate::log::fold::Fold;
use crate::log::rules;

/// What the sets are made from: the channels in order, and the newest address secrets of each scope.
type Basis = (Vec<ChannelId>, BTreeMap<Scope, Vec<[u8; 32]>>);

#[derive(Debug, Default)]
pub struct Directory {
    pub secrets: Secrets,
    /// Unless the log or the keys change first. The dates of secrets can move without that.
    current_until: Duration,
    basis: Basis,
    /// The basis has the channels of the log. To list them again is most of what an update costs.
    has_channels: bool,
    /// Counts the changes of the sets.
    pub version: u64,
    /// Where each channel's addresses are, in the order of the basis, and newest first.
    places: Vec<[Option<Place>; ALERTED_SECRETS]>,
    /// A public one has the number of secrets that are newer than its own.
    sets: Vec<(Option<usize>, Arc<AddressSet>)>,
    /// For each scope that has older secrets, the last Unix second in which one of those may have been used.
    uncovered_until: BTreeMap<Scope, u64>,
}

/// One of the sets, and a place in it.
#[derive(Debug, Clone, Copy)]
struct Place {
    set: u16,
    within: u16,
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
    pub fn outdate(&mut self, fold: &Fold) {
        self.current_until = Duration::ZERO;
        self.has_channels &= !fold.news.has(|action| matches!(action, Action::Edit { .. }));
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
        let newest = BTreeMap::from_iter(newest);
        if std::mem::replace(&mut self.has_channels, true) && newest == self.basis.1 {
            return;
        }
        let readable = rules::channels(&fold.authority);
        let readable = readable.filter(|channel| self.secrets.contains_key(&channel.scope()));
        let mut basis: Basis = (readable.collect(), newest);
        basis.0.sort_unstable();
        if basis != self.basis {
            (self.basis, self.version) = (basis, self.version.saturating_add(1));
            self.make_sets();
        }
    }

    fn make_sets(&mut self) {
        let mut groups = BTreeMap::<_, Vec<(Address, usize, usize)>>::new();
        for (index, &channel) in self.basis.0.iter().enumerate() {
            let newest = self.secrets[&channel.scope()].iter().rev().take(ALERTED_SECRETS);
            for (age, used) in newest.enumerate() {
                let address = Tag::channel(&used.span.secret, channel).into();
                let public_age = (channel.scope() == Scope::Community).then_some(age);
                groups.entry(public_age).or_default().push((address, index, age));
            }
        }
        (self.sets, self.places) = (Vec::new(), vec![[None; _]; self.basis.0.len()]);
        for (public_age, mut addresses) in groups {
            for some in addresses.chunks_mut(MAX_FILTER_VALUES) {
                some.sort_unstable();
                for (within, &(_, index, age)) in (0..).zip(&*some) {
                    self.places[index][age] = Some(Place { set: self.sets.len() as u16, within });
                }
                let set = AddressSet::new(some.iter().map(|&(address, ..)| address).collect());
                self.sets.push((public_age, Arc::new(set)));
            }
        }
    }

    /// Gives the places of each channel's addresses, newest first, if it is asked in rising order.
    fn places(&self) -> impl FnMut(ChannelId) -> Option<[Option<Place>; ALERTED_SECRETS]> {
        let mut rows = Rows::of(&self.basis.0);
        move |channel| Some(self.places[rows.find(channel)?])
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

    /// Where the addresses of these channels, which are in order, are in a set.
    fn places_in(&self, set: &AddressSet, channels: &[ChannelId]) -> impl Iterator<Item = u32> {
        let index = self.sets.iter().position(|(_, it)| it.name() == set.name());
        let places = channels.iter().copied().filter_map(self.places()).flatten().flatten();
        places.filter(move |it| Some(it.set.into()) == index).map(|place| place.within.into())
    }

    pub fn alerts(&self, channels: &[ChannelId], terms: Terms) -> Vec<Alert> {
        let Terms { since, from, interval } = terms;
        let alert = |set: &Arc<AddressSet>| {
            let armed = self.places_in(set, channels).collect();
            Alert { set: set.clone(), armed, since, from, interval }
        };
        self.sets_since(since).map(alert).collect()
    }

    /// The same alert, but armed for none except these channels.
    pub fn narrowed(&self, alert: &Alert, channels: &[ChannelId]) -> Alert {
        let armed = self.places_in(&alert.set, channels).filter(|&it| alert.armed.contains(it));
        Alert { armed: armed.collect(), set: alert.set.clone(), ..*alert }
    }

    /// Says whether these alerts would have told of any envelope in a channel that is dated from a Unix second on, if it is asked
    /// in rising order.
    pub fn quiet_by(&self, alerts: &[Alert]) -> impl FnMut(ChannelId, u64) -> bool {
        let on = |set: &AddressSet| alerts.iter().find(|alert| alert.set.name() == set.name());
        let (alerts, mut places) =
            (Vec::from_iter(self.sets.iter().map(|it| on(&it.1))), self.places());
        move |channel, since| {
            let Some(places) = places(channel) else { return false };
            let is_armed = |place: Place| {
                alerts[usize::from(place.set)]
                    .is_some_and(|it| it.since <= since && it.armed.contains(place.within.into()))
            };
            let mut newest =
                self.secrets[&channel.scope()].iter().rev().zip(places.iter().flatten());
            self.uncovered_until.get(&channel.scope()).is_none_or(|&until| until < since)
                && newest.all(|(used, &place)| used.until < since || is_armed(place))
        }
    }
}
