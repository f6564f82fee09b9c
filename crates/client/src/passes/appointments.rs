//! The owner's word of who is staff. With it they can list the community on a relay that was wiped while she is away.
//!
//! It lies, encrypted, on the relays that take passes. Staff fetch it from there, and give it back to each.

use folkmoot_feeds::{Listing, Pass};
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::{Envelope, KIND, Place, Received, pad, unpad};

use crate::core::Core;
use crate::net::{Purpose, Search, SearchId};

#[derive(Debug, Default)]
pub struct Appointments {
    owner: Option<MemberKey>,
    newest: Option<(Listing, Envelope)>,
    /// The same as it is stored, where strangers can fetch it.
    pub sealed: Option<Envelope>,
    search: Option<SearchId>,
    /// A search has begun since the last relay connected.
    has_asked: bool,
    has_read: bool,
    /// The version of our own listing when we last compared the two.
    compared: Option<(u64, u64)>,
}

impl Appointments {
    pub fn newest(&self) -> Option<&Envelope> {
        self.newest.as_ref().map(|(_, envelope)| envelope)
    }

    pub fn note_connection(&mut self) {
        self.has_asked = false;
    }

    pub fn receive(&mut self, core: &Core, event: &Received) {
        if Some(event.pubkey) == self.owner
            && let Ok(sealed) = event.authenticate()
            && let Some(envelope) = open(core, &sealed)
            && let Some(listing) = Pass::appointed_by(envelope.compact())
            && self.newest.as_ref().is_none_or(|(known, _)| known.version < listing.version)
        {
            (self.newest, self.compared) = (Some((listing, envelope)), None);
            self.sealed = Some(sealed);
        }
    }

    /// For one of the staff.
    pub fn fetch(&mut self, core: &mut Core, owner: MemberKey) {
        if self.owner != Some(owner) {
            self.search.into_iter().for_each(|search| core.net.cancel(search));
            *self = Self { owner: Some(owner), ..Self::default() };
        }
        self.has_read |= self.search.take_if(|it| core.net.finished(*it).is_some()).is_some();
        if self.search.is_none() && !std::mem::replace(&mut self.has_asked, true) {
            let search = Search::new(Purpose::Appointments, vec![core.at(Place::Appointments)]);
            let relays = core.net.taking_passes() & core.net.reachable();
            self.search =
                Some(core.net.search(search.by(vec![owner]).sample(1).on(relays), &core.io));
        }
    }

    /// Signs new ones if we are the owner, and our `own` listing names other staff.
    pub fn renew(&mut self, core: &mut Core, own: &Listing) {
        if self.owner != Some(core.key())
            || !self.has_read
            || self.compared.replace(own.version) == Some(own.version)
        {
            return;
        }
        let is_outdated = self.newest.as_ref().map_or(!own.juniors.is_empty(), |(known, _)| {
            known.version < own.version && known.juniors != own.juniors
        });
        if is_outdated {
            // A relay gives the one with the latest date.
            let after = self.newest().map_or(0, |last| last.created_at.saturating_add(1));
            let (date, at) = (core.io.unix_s().max(after), [core.at(Place::Appointments)]);
            let envelope = Envelope::new(&core.me, KIND, date, &at, &Pass::appointments(own));
            let content = key(core).seal(&pad(envelope.json().into()), &[], &mut core.io.rng);
            self.sealed = Some(Envelope::new(&core.me, KIND, date, &at, &content));
            self.newest = Some((own.clone(), envelope));
        }
    }
}

fn key(core: &Core) -> Secret {
    core.address.control.0.derive("folkmoot/1/appointments", &[])
}

fn open(core: &Core, sealed: &Envelope) -> Option<Envelope> {
    let padded = key(core).open(&sealed.compact().content, &[]).ok()?;
    let json = std::str::from_utf8(unpad(&padded).ok()?).ok()?;
    Received::parse(json).ok()?.authenticate().ok()
}
