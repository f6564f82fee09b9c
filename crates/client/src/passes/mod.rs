//! Telling the relays that carry only some communities that we belong to one, and as staff, who else does.
//!
//! A member shows the current write key, and only when there is something to publish, so a rotation costs such a relay nothing
//! for those who only read. Staff send their listing as soon as it changes, ahead of the rotation or grant that changed it.

mod appointments;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::{Listing, Pass, Priority};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope, NostrId};

use self::appointments::Appointments;
use crate::Connection;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{LISTING_DATED_BY, PASS_AGAIN};
use crate::log::fold::Fold;
use crate::log::{invites, rules};
use crate::net::RelayId;

/// What a relay has been shown on one connection.
#[derive(Debug)]
struct Shown {
    connection: Connection,
    at: Duration,
    epoch: Option<EventId>,
    /// The value of [`Passes::listings`].
    listing: u64,
    appointments: Option<NostrId>,
}

#[derive(Debug, Default)]
pub struct Passes {
    listing: Option<Listing>,
    /// How often that has changed.
    listings: u64,
    /// The size of the log, and the epoch whose key we held, when it was last worked out.
    listed_for: Option<(usize, Option<EventId>)>,
    shown: BTreeMap<RelayId, Shown>,
    pub appointments: Appointments,
}

impl Passes {
    /// To be called just before anything is sent, so that the passes go first.
    pub fn show(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let relays = core.net.taking_passes();
        if relays.is_empty() {
            return;
        }
        let current = fold.authority.epoch(Scope::Community);
        let epoch = current.filter(|&epoch| keys.keyring.text_key(epoch).is_some());
        self.update_listing(core, fold, keys, epoch);
        self.update_appointments(core, fold);
        let enclosed = self.appointments.newest().filter(|_| self.listing.is_some());
        let appointments = enclosed.map(|envelope| envelope.id);
        let (publishing, failing) = (core.net.publishing(), core.net.failing());
        for relay in relays.iter() {
            let Some(connection) = core.net.connection(relay) else { continue };
            // A relay that refuses us may have refused the pass too, or have learned only since that we are staff.
            let stands = |shown: &&Shown| {
                shown.connection == connection
                    && (!failing.contains(relay) || core.io.now < shown.at + PASS_AGAIN)
            };
            let shown = self.shown.get(&relay).filter(stands);
            let enclosed =
                enclosed.filter(|_| shown.is_none_or(|it| it.appointments != appointments));
            let owes_listing = enclosed.is_some()
                || self.listing.is_some() && shown.is_none_or(|it| it.listing != self.listings);
            let owes_key = epoch.is_some() && shown.is_none_or(|shown| shown.epoch != epoch);
            if !(owes_listing || owes_key && publishing.contains(relay)) {
                continue;
            }
            // A relay remembers the last two keys, so staff show both each time.
            if let Some(text_key) = epoch.and_then(|epoch| keys.keyring.text_key(epoch)) {
                post(core, relay, &text_key.write_key(), None, None);
            }
            if self.listing.is_some() {
                post(core, relay, &core.me.clone(), self.listing.clone(), enclosed);
            }
            if let Some(envelope) = enclosed.and(self.appointments.sealed.as_ref()) {
                core.net.post(
                    Priority::Control,
                    envelope.clone(),
                    relay.into(),
                    core.io.now + PASS_AGAIN,
                );
            }
            let (at, listing) = (core.io.now, self.listings);
            self.shown.insert(relay, Shown { connection, at, epoch, listing, appointments });
        }
    }

    fn update_appointments(&mut self, core: &mut Core, fold: &Fold) {
        let Some((own, owner)) = self.listing.as_ref().zip(fold.authority.owner()) else { return };
        let is_new = |relay| {
            let shown = self.shown.get(&relay).map(|shown| shown.connection);
            core.net.connection(relay).is_some_and(|connection| shown != Some(connection))
        };
        if core.net.taking_passes().iter().any(is_new) {
            self.appointments.note_connection();
        }
        self.appointments.fetch(core, owner);
        self.appointments.renew(core, own);
    }

    fn update_listing(&mut self, core: &Core, fold: &Fold, keys: &Keys, epoch: Option<EventId>) {
        let state = Some((fold.authority.events().len(), epoch));
        if !fold.is_informed() || std::mem::replace(&mut self.listed_for, state) == state {
            return;
        }
        let listing = rules::has_powers(&fold.authority, core.key())
            .then(|| listing(core, fold, keys, epoch));
        let undated = |each: &Listing| Listing { version: (0, 0), ..each.clone() };
        self.listings = self.listings.saturating_add(u64::from(
            listing.as_ref().map(undated) != self.listing.as_ref().map(undated),
        ));
        self.listing = listing;
    }
}

fn listing(core: &Core, fold: &Fold, keys: &Keys, epoch: Option<EventId>) -> Listing {
    let (authority, now) = (&*fold.authority, core.io.unix_s());
    let rank = authority.rank(core.key());
    let mut juniors = authority.staff();
    juniors.retain(|&(key, theirs)| theirs < rank && rules::has_powers(authority, key));
    let juniors = juniors.into_iter().map(|(key, rank)| (key.into(), rank.0));
    let dates = authority.events().rev().take(LISTING_DATED_BY).map(|event| event.at());
    Listing {
        version: (dates.max().unwrap_or(0).min(now), authority.frontier()),
        rank: rank.0,
        juniors: juniors.take(Listing::MAX_JUNIORS).collect(),
        write_key: epoch.and_then(|epoch| keys.keyring.write_key(epoch)).map(Into::into),
        invites: invites::live_keys(authority, now).take(Listing::MAX_INVITES).collect(),
    }
}

fn post(
    core: &mut Core,
    relay: RelayId,
    signer: &SecretKey,
    listing: Option<Listing>,
    appointments: Option<&Envelope>,
) {
    let Some(url) = core.net.urls_of(relay.into()).pop() else { return };
    let pass = Pass { relay: url, listing };
    let content =
        appointments.map_or_else(|| pass.to_content(), |it| pass.to_content_with(it.json()));
    let envelope = Envelope::new(signer, EPHEMERAL_KIND, core.io.unix_s(), &[], &content);
    core.net.post_first(envelope, relay, core.io.now + PASS_AGAIN);
}
