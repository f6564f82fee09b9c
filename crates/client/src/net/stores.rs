//! Noticing that a relay with feeds has restarted or been wiped, whatever has been published on it since.
//!
//! Such a relay names its run on every connection. The name begins with that of its store, which only a wipe changes. We keep
//! the last one on disk. A device that has none goes by the store's date: one that is younger than the relay's place on the
//! owner's list has replaced another.

use std::time::Duration;

use folkmoot_feeds::Incarnation;
use folkmoot_protocol::{codec_enum, codec_struct};
use tracing::debug;

use super::{Memory, Net, Relay, RelayId, RelaySet};
use crate::io::Io;
use crate::limits::MARK_SLACK_S;
use crate::record::Key;
use crate::wake::Change;

/// How the store that a relay has named on this connection compares with the one on our disk.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Store {
    /// Or it has named none.
    #[default]
    Same,
    /// We have none on disk yet, and have not compared its date with the log.
    First,
    /// It may have lost something that we do not know of. The connection began then.
    Replaced(Duration),
    /// We trust it, and have seen no voucher for it, which others may need.
    Unvouched(Trust),
}

/// Why we trust a store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// It has replaced another, and we have since heard from enough witnesses to know whatever that one held.
    MadeUpFor,
    /// It is the first that we have seen at its URL, and nothing says that it has replaced another.
    FirstSeen,
    /// We founded the community on it, so it has lost nothing, though its date says otherwise.
    Founding,
}

codec_enum!(Trust { 0 => MadeUpFor, 1 => FirstSeen, 2 => Founding });

#[derive(Debug, Clone, Copy)]
pub struct KeptStore {
    /// The relay's run when we were last caught up, or when the store was new to us.
    incarnation: [u8; 8],
    /// Unset once it needs no voucher from us.
    unvouched: Option<Trust>,
}

codec_struct!(KeptStore { incarnation, unvouched });

/// How the owner took a former relay off the list.
#[derive(Debug, Clone, Copy)]
pub struct Dropping {
    pub unix_s: u64,
    /// It had surely been given the log by then.
    pub was_filled: bool,
}

impl Net {
    pub fn restore_store(&mut self, url: String, store: KeptStore) {
        self.stores.insert(url, store);
    }

    /// The URLs of all that are kept.
    pub fn named_stores(&self) -> impl Iterator<Item = &String> {
        self.stores.keys()
    }

    /// The present run of a relay with feeds.
    pub fn incarnation(&self, relay: RelayId) -> Option<Incarnation> {
        self.relays.get(&relay)?.incarnation
    }

    /// The same as a number. A stock relay names none, so each connection to it counts as one.
    pub(super) fn run(&self, relay: RelayId) -> Option<u64> {
        let named = self.incarnation(relay).map(|it| u64::from_le_bytes(it.0));
        named.or_else(|| Some(self.connection(relay)?.0))
    }

    /// The Unix second in which a relay's store began, by its own word or as this run has seen.
    pub fn store_began(&self, relay: RelayId) -> Option<u64> {
        let relay = self.relays.get(&relay)?;
        relay.present_date().or(relay.found_wiped_s)
    }

    /// Whether it says that its store began as a copy, or we have known an earlier one.
    pub fn has_had_another_store(&self, relay: RelayId) -> bool {
        self.on_backups().contains(relay)
            || self.relays.get(&relay).is_some_and(|relay| relay.found_wiped_s.is_some())
    }

    /// The date of the backup that its store began as. A copy of a folder gives none, and may be whole.
    pub fn restored_before(&self, relay: RelayId) -> Option<u64> {
        let store = self.relays.get(&relay)?.store_date.filter(|store| store.is_restored)?;
        Some(store.backed_up_at.map_or(u64::MAX, |at| at.saturating_sub(MARK_SLACK_S)))
    }

    /// The same for a copy of a folder, if its original served on after it was made.
    pub fn copied_before(&self, relay: RelayId) -> Option<u64> {
        Some(self.relays.get(&relay)?.store_date?.served_until?.saturating_sub(MARK_SLACK_S))
    }

    /// When the oldest store that a relay's is a copy of began empty.
    pub fn first_began(&self, relay: RelayId) -> Option<u64> {
        self.relays.get(&relay)?.store_date?.first_created_at
    }

    /// The Unix second since which the owner lists a relay, once we have been connected to it.
    pub fn listed_at(&self, relay: RelayId) -> Option<u64> {
        self.relays.get(&relay)?.listed_s
    }

    pub fn date_former_relays(&mut self, dropping: impl Fn(&String) -> Option<Dropping>) {
        for id in self.former().iter() {
            if self.relays[&id].dropping.is_none() {
                let dropping = self.urls_of(id.into()).first().and_then(&dropping);
                self.relays.entry(id).and_modify(|relay| relay.dropping = dropping);
            }
        }
    }

    /// The former relays that should have the start of the log.
    pub fn filled_former(&self) -> RelaySet {
        let was_filled = |id: &RelayId| self.relays[id].dropping.is_some_and(|it| it.was_filled);
        self.former().iter().filter(was_filled).collect()
    }

    /// The date of a relay's store, if that has begun since the Unix second `unix_s` without all that the relay held then.
    pub fn emptied_after(&self, relay: RelayId, unix_s: u64) -> Option<u64> {
        self.relays.get(&relay)?.emptied_after(unix_s)
    }

    /// The former relays that no longer have what they held when they were listed. Nobody refills those.
    pub fn emptied_former(&self) -> RelaySet {
        let is_emptied = |relay: &Relay| {
            relay.memory == Memory::Emptied
                || relay.dropping.and_then(|it| relay.emptied_after(it.unix_s)).is_some()
        };
        self.former().iter().filter(|id| is_emptied(&self.relays[id])).collect()
    }

    pub fn store(&self, relay: RelayId) -> Store {
        self.relays.get(&relay).map_or(Store::Same, |relay| relay.store)
    }

    /// No other member has known any earlier store, so the first ones need no vouchers.
    pub fn note_founding(&mut self, relays: Vec<String>, io: &mut Io) {
        self.is_founding = true;
        self.go_on(relays, io);
    }

    pub fn note_voucher(&mut self, relay: RelayId, io: &mut Io) {
        self.keep_store(relay, Store::Same, io);
    }

    pub fn note_no_voucher(&mut self, relay: RelayId) {
        if self
            .relays
            .get_mut(&relay)
            .is_some_and(|it| !std::mem::replace(&mut it.lacks_voucher, true))
        {
            self.raise(Change::Relays);
        }
    }

    /// Decides on the stores that we see for the first time. `listed_at` gives the Unix second since which the owner lists a URL.
    pub fn judge_first_stores(&mut self, listed_at: impl Fn(&str) -> Option<u64>, io: &mut Io) {
        for id in (self.select(|relay| relay.listed_s.is_none()) & self.open()).iter() {
            let listed_s = self.urls_of(id.into()).pop().and_then(|url| listed_at(&url));
            self.relays.entry(id).and_modify(|relay| relay.listed_s = listed_s);
        }
        for id in (self.select(|relay| relay.store == Store::First) & self.listed).iter() {
            let Some(listed_at) = self.relays[&id].listed_s else { continue };
            match (self.relays[&id].has_store_younger_than(listed_at), self.is_founding) {
                (false, true) => self.keep_store(id, Store::Same, io),
                (false, false) => self.keep_store(id, Store::Unvouched(Trust::FirstSeen), io),
                // It started late, or its clock or ours is wrong. It has lost nothing, but others will want a voucher.
                (true, true) => self.keep_store(id, Store::Unvouched(Trust::Founding), io),
                (true, false) => {
                    debug!(relay = ?id, "a relay's store is younger than its place on the list");
                    let doubt = |relay: &mut Relay| relay.store = Store::Replaced(relay.dialled);
                    self.relays.entry(id).and_modify(doubt);
                    self.raise(Change::Relays);
                }
            }
        }
    }

    /// The Unix second before which a relay has lost what it had stored, if it ever has. It may have been refilled since.
    pub fn lost_before(&self, relay: RelayId) -> Option<u64> {
        self.relays.get(&relay)?.lost_before()
    }

    /// The listed relays that do not say when their stores began.
    pub fn dateless(&self) -> RelaySet {
        self.select(|relay| relay.store_date.is_none()) & self.listed
    }

    /// The listed relays that have lost something from this Unix second or later.
    pub fn renewed_since(&self, unix_s: u64) -> RelaySet {
        self.select(|relay| relay.lost_before() >= Some(unix_s)) & self.listed
    }

    /// The relays whose store began as a backup or a copy. One that has replaced another and gives no date may have.
    pub fn on_backups(&self) -> RelaySet {
        let is_new =
            |store| matches!(store, Store::Replaced(_) | Store::Unvouched(Trust::MadeUpFor));
        self.select(|relay| relay.store_date.map_or(is_new(relay.store), |date| date.is_restored))
    }

    /// The listed relays of which we cannot yet tell whether they have lost anything.
    pub fn unjudged(&self) -> RelaySet {
        let is_dated = |relay: &Relay| relay.present_date().and(relay.listed_s).is_some();
        self.select(|relay| relay.memory == Memory::Unknown && !is_dated(relay)) & self.listed
    }

    /// The relays that have been down since we were last caught up, as far as they say.
    pub fn restarted(&self) -> RelaySet {
        self.select(|relay| relay.has_restarted)
    }

    /// Whatever those relays missed is no longer news to us.
    pub fn forget_restarts(&mut self, io: &mut Io) {
        for id in (self.restarted() - self.replaced()).iter() {
            self.keep_store(id, self.relays[&id].store, io);
        }
    }

    /// Those of the [emptied](Self::emptied) relays that may turn out to have been refilled.
    pub fn awaiting_vouchers(&self) -> RelaySet {
        self.replaced()
            - self.select(|relay| relay.memory == Memory::Emptied || relay.lacks_voucher)
    }

    pub(super) fn replaced(&self) -> RelaySet {
        self.select(|relay| matches!(relay.store, Store::Replaced(_)))
    }

    pub(super) fn with_trusted_stores(&self) -> RelaySet {
        self.select(|relay| matches!(relay.store, Store::Same | Store::Unvouched(_)))
    }

    pub(super) fn introduced(&mut self, id: RelayId, incarnation: Incarnation, io: &Io) {
        let kept = self.urls_of(id.into()).pop().and_then(|url| self.stores.get(&url).copied());
        let Some(relay) = self.relays.get_mut(&id) else { return };
        (relay.incarnation, relay.lacks_voucher) = (Some(incarnation), false);
        relay.has_restarted = kept.is_some_and(|kept| kept.incarnation != incarnation.0);
        relay.store = match kept {
            None => Store::First,
            Some(kept) if Incarnation(kept.incarnation).store() != incarnation.store() => {
                debug!(relay = ?id, "a relay has a new store");
                (relay.found_lacking_s, relay.found_wiped_s) =
                    (Some(io.unix_s()), Some(io.unix_s()));
                Store::Replaced(relay.dialled)
            }
            Some(kept) => kept.unvouched.map_or(Store::Same, Store::Unvouched),
        };
    }

    /// Takes the store that a relay has now for its own from now on.
    fn keep_store(&mut self, id: RelayId, store: Store, io: &mut Io) {
        let url = self.urls_of(id.into()).pop();
        let Some((url, present)) = url.zip(self.incarnation(id)) else { return };
        let unvouched = if let Store::Unvouched(trust) = store { Some(trust) } else { None };
        let kept = KeptStore { incarnation: present.0, unvouched };
        io.put(Key::Store(url.clone()), &kept);
        self.stores.insert(url, kept);
        self.relays
            .entry(id)
            .and_modify(|relay| (relay.store, relay.has_restarted) = (store, false));
        self.raise(Change::Relays);
    }

    pub(super) fn watch_stores(&mut self, io: &mut Io) {
        self.pool.set_emptied(self.emptied());
        for id in self.replaced().iter() {
            if matches!(self.relays[&id].store, Store::Replaced(at) if self.has_witnesses_since(at))
            {
                self.keep_store(id, Store::Unvouched(Trust::MadeUpFor), io);
            }
        }
        // Where many were wiped it takes every relay's answer, which is to be had now and may not be later.
        let is_unasked =
            |relay: &Relay| matches!(relay.store, Store::Replaced(at) if at > self.last_sync);
        if self.replaced().len() > self.most_liars()
            && !self.select(is_unasked).is_empty()
            && self.has_witnesses_since(Duration::ZERO)
        {
            self.sync(io);
        }
    }
}

impl Relay {
    pub(super) fn present_date(&self) -> Option<u64> {
        let (date, run) = self.store_date.zip(self.incarnation)?;
        (date.id == run.store()).then_some(date.created_at)
    }

    fn emptied_after(&self, unix_s: u64) -> Option<u64> {
        let store = self.store_date?;
        let lacks = store.backed_up_at.map_or(!store.is_restored, |at| at <= unix_s);
        self.present_date().filter(|&date| lacks && date > unix_s)
    }

    fn lost_before(&self) -> Option<u64> {
        let is_later = |&date: &u64| self.listed_s.is_some_and(|listed_s| date > listed_s);
        self.present_date().filter(is_later).or(self.found_lacking_s)
    }

    /// Nothing is allowed for clocks that differ: a store that only looks younger gets a voucher.
    fn has_store_younger_than(&self, unix_s: u64) -> bool {
        self.store_date.zip(self.incarnation).is_some_and(|(date, run)| {
            // The date may come from a cached document, and be that of the store before.
            date.id != run.store() || date.created_at > unix_s
        })
    }
}
