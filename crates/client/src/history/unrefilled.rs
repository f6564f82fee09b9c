//! What a channel has lost because every relay was wiped, restored or down, and none was refilled from another in time.
//!
//! Relays that were never given a post answer just as if it had not been sent. A refill copies all of a scope, so one of its
//! envelopes from a time that every store began without shows that there has been one.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::wire::Tag;

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{
    CHAT_LIFETIME, CLOCK_TOLERANCE_MS, LONG_LOSS_S, MARK_SLACK_S, REFILL_SIGN_ADDRESSES,
};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{Purpose, RelayId, RelaySet, Search, SearchId};
use crate::replication::comparison::mark_addresses;
use crate::{Cause, Gap, RelayList, StoreDates};

const CLOCK_TOLERANCE_S: u64 = CLOCK_TOLERANCE_MS / 1000;

#[derive(Debug, Default)]
pub struct Unrefilled {
    search: Option<SearchId>,
    /// For the scope's other channels, if that one finds nothing.
    wider: Option<Search>,
    /// It stands unless either finds something.
    gap: Option<Gap>,
}

/// The time that some relays' stores all began without, in Unix seconds.
pub struct Lack {
    relays: RelaySet,
    /// The start of an outage counts as a backup.
    stores: StoreDates,
    /// The relays that kept their stores and were down instead, and when the first of them was back.
    down: Option<(RelaySet, u64)>,
}

/// The date of a relay's store, if that says that it began without something.
fn surely_lost_before(core: &Core, relay: RelayId) -> Option<u64> {
    let is_sure = |&date: &u64| core.net.emptied_after(relay, date.saturating_sub(1)) == Some(date);
    core.net.lost_before(relay).filter(is_sure)
}

impl Lack {
    /// Each kind of time that `relays` may all lack. The `silent` ones cannot show that they have caught up.
    pub fn all(
        core: &Core,
        fold: &Fold,
        channel: ChannelId,
        relays: RelaySet,
        silent: RelaySet,
    ) -> [Option<Self>; 3] {
        let missed = Self::beside_outages(core, relays).filter(|_| (relays & silent).is_empty());
        let present = Self::of(core, fold, channel.is_private(), relays);
        let earlier = present.as_ref().and_then(|present| present.with_dropped_relays(fold));
        [present, earlier, missed]
    }

    /// The time that the relays in reach all began without, if an envelope from this Unix second would pass for a copy.
    pub fn hidden_by(core: &Core, fold: &Fold, channel: ChannelId, date: u64) -> Option<Self> {
        let lack = Self::of(core, fold, channel.is_private(), core.net.all() & core.net.open())?;
        lack.dates_of_copies(0).contains(&date).then_some(lack)
    }

    /// The time that these relays began without together with some that have gone since. What those gave them is no sign of
    /// a refill of that time.
    fn with_dropped_relays(&self, fold: &Fold) -> Option<Self> {
        let noted = RelayList::history(&fold.authority).filter_map(|(_, list)| list.stores);
        let shared = noted.filter(|then| self.stores.oldest <= then.youngest);
        let stores = shared.max_by_key(|then| (then.last_backup, Reverse(then.oldest)))?;
        (stores != self.stores).then_some(Self { stores, ..*self })
    }

    fn of(core: &Core, fold: &Fold, is_private: bool, relays: RelaySet) -> Option<Self> {
        // One that is merely seen to be empty may be new, and a copy of a folder may be whole.
        let date = |relay| match is_private {
            true => core.net.lost_before(relay),
            false => surely_lost_before(core, relay),
        };
        let youngest_store = relays.iter().filter_map(date).max()?;
        // One that was added later began without all that came before its listing.
        let first_listed = relays.iter().filter_map(|relay| core.net.listed_at(relay)).min();
        let added = |relay| core.net.listed_at(relay).filter(|&at| Some(at) > first_listed);
        let oldest_store = relays.iter().map(|relay| date(relay).or(added(relay))).min()??;
        let last_backup = relays.iter().filter_map(|relay| core.net.backed_up_at(relay)).max();
        // Otherwise the relays may only have started late.
        let was_in_use = || {
            let mut events = fold.authority.events();
            events.any(|it| it.at() <= oldest_store && matches!(it.action(), Action::Admit { .. }))
        };
        let is_real =
            last_backup.map_or_else(|| is_private || was_in_use(), |at| at < oldest_store);
        let stores = StoreDates { last_backup, oldest: oldest_store, youngest: youngest_store };
        is_real.then_some(Self { relays, stores, down: None })
    }

    /// The last time that as many stores as save a message began without, and in which the other relays were down.
    fn beside_outages(core: &Core, relays: RelaySet) -> Option<Self> {
        let lacked = |relay| {
            Some((core.net.backed_up_at(relay).unwrap_or(0), surely_lost_before(core, relay)?))
        };
        let mut youngest_first = Vec::from_iter(relays.iter());
        youngest_first.sort_by_key(|&relay| Reverse(surely_lost_before(core, relay)));
        let youngest_store = surely_lost_before(core, *youngest_first.first()?)?;
        let (mut from, mut until, mut oldest_store) = (0, youngest_store, youngest_store);
        let mut down = RelaySet::default();
        for relay in youngest_first {
            let shared = |(first, last): (u64, u64)| {
                Some((first.max(from), last.min(until))).filter(|(from, until)| from <= until)
            };
            (from, until) = match lacked(relay).filter(|&time| shared(time).is_some()) {
                Some(time @ (_, date)) => {
                    oldest_store = date;
                    shared(time)?
                }
                None => {
                    down.insert(relay);
                    core.net.outages(relay).iter().copied().find_map(shared)?
                }
            };
        }
        let is_real = !down.is_empty() && (relays - down).len() >= core.saved_acks();
        let stores =
            StoreDates { last_backup: Some(from), oldest: oldest_store, youngest: youngest_store };
        is_real.then_some(Self { relays, stores, down: Some((down, until)) })
    }

    fn until(&self) -> u64 {
        self.down.map_or(self.stores.oldest, |(_, until)| until)
    }

    /// The dates of envelopes that neither a backup nor a sender who was still offering them has brought. After an outage,
    /// later ones do too: they show a member who was online while the relays could still be compared.
    fn dates_of_copies(&self, from: u64) -> RangeInclusive<u64> {
        let offered_to = match self.stores.oldest.saturating_sub(from) {
            // The first relay to be back takes what senders still offer, and a refill spreads that.
            _ if self.stores.last_backup.is_some() => self.stores.oldest,
            LONG_LOSS_S.. => self.stores.oldest,
            // All that there was to copy is as new as that.
            ..MARK_SLACK_S if self.stores.oldest < self.stores.youngest => u64::MAX,
            _ => self.stores.youngest,
        };
        let last = offered_to.saturating_sub(CHAT_LIFETIME.as_secs() + CLOCK_TOLERANCE_S);
        let first =
            self.stores.last_backup.map_or(0, |at| at.saturating_add(CLOCK_TOLERANCE_S + 1));
        self.down.map_or(first, |(_, back)| first.min(back))..=last.min(self.stores.oldest)
    }
}

/// See [`crate::Client::store_dates_to_keep`].
pub fn dates_to_keep(core: &Core, fold: &Fold, staying: &[String]) -> Option<StoreDates> {
    let all = core.net.all() & core.net.open();
    let dates = |relays| Lack::of(core, fold, false, relays).map(|lack| lack.stores);
    let (before, after) = (dates(all)?, dates(all & core.net.named(staying))?);
    ((before.last_backup, before.oldest) != (after.last_backup, after.oldest)).then_some(before)
}

impl Unrefilled {
    /// For a page that covers `seconds`, at the addresses `tags`.
    pub fn begin(
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        (channel, tags): (ChannelId, &[Tag]),
        seconds: &RangeInclusive<u64>,
        lack: Lack,
    ) -> Option<Self> {
        let (authority, scope) = (&fold.authority, channel.scope());
        let (made, until) = (authority.first_edit(Field::ChannelName(channel))?.at(), lack.until());
        let from = lack.stores.last_backup.map_or(0, |at| at.saturating_sub(MARK_SLACK_S));
        let gap = Gap { from, until, cause: Cause::Lost { relays: core.net.urls_of(lack.relays) } };
        gap.within(seconds).filter(|_| made < until)?;
        // It would have expired by now, as has any sign of a refill.
        if core.net.kept_from(core.io.unix_s()) > Some(until) {
            return None;
        }
        let secrets_until = |scope, until| {
            let mut all = keys.keyring.addresses(authority, scope);
            all.retain(|&(epoch, _)| authority.event(epoch).is_some_and(|it| it.at() <= until));
            all
        };
        // That time was never ours to read.
        secrets_until(scope, until).first()?;
        // A private channel is too often silent to show by itself that an outage was over in time.
        let scope = if lack.down.is_some() { Scope::Community } else { scope };
        let secrets = secrets_until(scope, lack.stores.oldest);

        let dates = lack.dates_of_copies(from.max(made));
        let search = |tags: Vec<Tag>| {
            let search = Search::new(Purpose::Presence, tags).sample(1);
            // A mark is only on the relay that was down, however slow that is.
            let search =
                if lack.down.is_some() { search.on(lack.relays).patient(true) } else { search };
            (!dates.is_empty()).then(|| search.since(*dates.start()).until(Some(*dates.end())))
        };
        let mut others = rules::channels_ever(authority, scope);
        others.retain(|&other| other != channel);
        others.sort_by_cached_key(|&other| rules::first_second(authority, other));
        let addresses = (secrets.iter().rev())
            .flat_map(|(_, secret)| others.iter().map(|&other| Tag::channel(secret, other)));
        let wider = search(addresses.take(REFILL_SIGN_ADDRESSES).collect());
        let marks = lack.down.map(|(down, _)| mark_addresses(core, fold, keys, down));
        let own = tags.iter().copied().chain(marks.into_iter().flatten());
        Some(Self {
            search: search(own.collect()).map(|own| core.net.search(own, &core.io)),
            wider: wider.filter(|_| !others.is_empty()),
            gap: Some(gap),
        })
    }

    /// Once it is over, gives the gap if there is one.
    pub fn poll(&mut self, core: &mut Core) -> Option<Option<Gap>> {
        while let Some(search) = self.search {
            if core.net.finished(search)?.holders.is_empty() {
                self.search = self.wider.take().map(|wider| core.net.search(wider, &core.io));
            } else {
                *self = Self::default();
            }
        }
        Some(self.gap.clone())
    }

    pub fn is_asking(&self, core: &Core) -> bool {
        self.search.is_some_and(|search| core.net.is_running(search))
    }

    pub fn cancel(&mut self, core: &mut Core) {
        std::mem::take(self).search.into_iter().for_each(|search| core.net.cancel(search));
    }
}
