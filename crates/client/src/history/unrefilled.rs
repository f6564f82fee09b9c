//! What a channel has lost because every relay was wiped or restored, and none was refilled from another in time.
//!
//! Relays that were never given a post answer just as if it had not been sent. A refill copies all of a scope, so one of its
//! envelopes from a time that every store began without shows that there has been one.

use std::ops::RangeInclusive;

use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::wire::Tag;

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{
    CHAT_LIFETIME, CLOCK_TOLERANCE_MS, LONG_LOSS_S, MARK_SLACK_S, REFILL_SIGN_ADDRESSES,
};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{Purpose, RelaySet, Search, SearchId};
use crate::{Cause, Gap};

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
struct Lack {
    /// Unset if they all began empty.
    last_backup: Option<u64>,
    oldest_store: u64,
    youngest_store: u64,
}

impl Lack {
    fn of(core: &Core, fold: &Fold, channel: ChannelId, relays: RelaySet) -> Option<Self> {
        // One that is merely seen to be empty may be new, and a copy of a folder may be whole.
        let date = |relay| match channel.is_private() {
            true => core.net.lost_before(relay),
            false => core.net.lost_before(relay).filter(|&date| {
                core.net.emptied_after(relay, date.saturating_sub(1)) == Some(date)
            }),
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
        let is_real = last_backup
            .map_or_else(|| channel.is_private() || was_in_use(), |at| at < oldest_store);
        is_real.then_some(Self { last_backup, oldest_store, youngest_store })
    }

    /// The dates of envelopes that neither a backup nor a sender who was still offering them has brought.
    fn dates_of_copies(&self, from: u64) -> RangeInclusive<u64> {
        let offered_to = match self.oldest_store.saturating_sub(from) {
            LONG_LOSS_S.. => self.oldest_store,
            // All that there was to copy is as new as that.
            ..MARK_SLACK_S if self.oldest_store < self.youngest_store => u64::MAX,
            _ => self.youngest_store,
        };
        let last = offered_to.saturating_sub(CHAT_LIFETIME.as_secs() + CLOCK_TOLERANCE_S);
        self.last_backup.map_or(0, |at| at.saturating_add(CLOCK_TOLERANCE_S + 1))
            ..=last.min(self.oldest_store)
    }
}

impl Unrefilled {
    /// For a page that covers `seconds`, at the addresses `tags`. It goes by the stores of `relays`.
    pub fn begin(
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        (channel, tags): (ChannelId, &[Tag]),
        seconds: &RangeInclusive<u64>,
        relays: RelaySet,
    ) -> Option<Self> {
        let (authority, scope) = (&fold.authority, channel.scope());
        let lack = Lack::of(core, fold, channel, relays)?;
        let (made, until) =
            (authority.first_edit(Field::ChannelName(channel))?.at(), lack.oldest_store);
        let from = lack.last_backup.map_or(0, |at| at.saturating_sub(MARK_SLACK_S));
        let gap = Gap { from, until, cause: Cause::Lost { relays: core.net.urls_of(relays) } };
        gap.within(seconds).filter(|_| made < until)?;
        // It would have expired by now, as has any sign of a refill.
        if core.net.kept_from(core.io.unix_s()) > Some(until) {
            return None;
        }
        let mut secrets = keys.keyring.addresses(authority, scope);
        secrets.retain(|&(epoch, _)| authority.event(epoch).is_some_and(|it| it.at() <= until));
        // That time was never ours to read.
        secrets.first()?;

        let dates = lack.dates_of_copies(from.max(made));
        let search = |tags: Vec<Tag>| {
            let search = Search::new(Purpose::Presence, tags).sample(1);
            (!dates.is_empty()).then(|| search.since(*dates.start()).until(Some(*dates.end())))
        };
        let mut others = rules::channels_ever(authority, scope);
        others.retain(|&other| other != channel);
        others.sort_by_cached_key(|&other| rules::first_second(authority, other));
        let addresses = (secrets.iter().rev())
            .flat_map(|(_, secret)| others.iter().map(|&other| Tag::channel(secret, other)));
        let wider = search(addresses.take(REFILL_SIGN_ADDRESSES).collect());
        Some(Self {
            search: search(tags.to_vec()).map(|own| core.net.search(own, &core.io)),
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

    pub fn cancel(&mut self, core: &mut Core) {
        std::mem::take(self).search.into_iter().for_each(|search| core.net.cancel(search));
    }
}
