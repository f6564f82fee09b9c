//! Passing single control events on to relays that lack them, with what a reader needs to make use of them.
//!
//! The signers' own envelopes are fetched from the other relays and published as they are. They then keep their ids,
//! so nobody downloads them twice, and they get past the filters on authors.

use std::iter::successors;

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Field, Unverified};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::{Piece, PieceName, SignedHeader};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Envelope, OFFSET_BUCKET_BYTES, Payload, Place, Received};
use rand_chacha::ChaCha20Rng;
use tracing::debug;

use crate::core::Core;
use crate::holding::{reissue, shows};
use crate::limits::{CONTROL_LIFETIME, PROOF_SAMPLE};
use crate::net::{Purpose, RelaySet, Search, SearchId};
use crate::rules;

/// How much of an event's past goes with it. A relay that missed more is left to the stewards, since a liar can make
/// every member pay this once for each rotation.
const RECENT_PAST: usize = 32;

#[derive(Debug)]
struct Job {
    search: SearchId,
    targets: RelaySet,
    events: Vec<EventId>,
    piece: Option<PieceName>,
    /// The event that goes from our own disk, unless a relay serves its envelope first.
    fallback: Option<EventId>,
}

#[derive(Debug, Default)]
pub struct PassOn(Vec<Job>);

impl PassOn {
    pub fn is_busy(&self) -> bool {
        !self.0.is_empty()
    }

    /// Passes on an event and the grants that its signer acts under. With those, a member who has never heard of the
    /// signer can tell the event from a stranger's.
    pub fn event(&mut self, core: &mut Core, id: EventId, mut targets: RelaySet) {
        for job in self.0.iter().filter(|job| job.fallback == Some(id)) {
            targets = targets - job.targets;
        }
        if !targets.is_empty() && core.may_pass_on(id) {
            let events = with_grants(&core.authority, id).collect();
            self.start(core, targets, events, None, Some(id));
        }
    }

    /// Passes on the newest events in an event's past, and for a rotation its top piece. In a community of up to a
    /// thousand members that is the only piece.
    pub fn past(&mut self, core: &mut Core, id: EventId, targets: RelaySet) {
        if targets.is_empty() || id == core.address.community.genesis() {
            return;
        }
        let header = core.authority.event(id).and_then(|event| SignedHeader::of(event).ok());
        let events = recent_past(&core.authority, id);
        self.start(core, targets, events, header.and_then(|signed| signed.header.top), None);
    }

    fn start(
        &mut self,
        core: &mut Core,
        targets: RelaySet,
        events: Vec<EventId>,
        piece: Option<PieceName>,
        fallback: Option<EventId>,
    ) {
        debug!(?targets, events = events.len(), "passing control events on");
        let mut addresses: Vec<_> = events.iter().map(|&id| core.at(Place::Event(id))).collect();
        addresses.extend(piece.map(|name| core.address.control.piece_address(name)));
        let signers = events.iter().filter_map(|&id| Some(core.authority.event(id)?.signer()));
        let count = PROOF_SAMPLE + addresses.len() as u32;
        let search = Search::new(Purpose::PassOn, addresses).by(signers.collect()).sample(count);
        let search = core.net.search(search.on(core.net.reachable() - targets), &core.io);
        self.0.push(Job { search, targets, events, piece, fallback });
    }

    pub fn receive(&mut self, core: &mut Core, received: &Received) {
        let payload = core.address.control.open(&received.content);
        let (Ok(payload), Ok(envelope)) = (payload, received.authenticate()) else { return };
        let held = if let Payload::Control(event) = &payload { Some(event.id()) } else { None };
        for job in &mut self.0 {
            let is_wanted = match &payload {
                Payload::Control(event) => {
                    let id = event.id();
                    let is_shown = job.events.contains(&id) && shows(core, received, id);
                    job.fallback.take_if(|fallback| is_shown && *fallback == id);
                    is_shown
                }
                Payload::Piece(bytes) => job.piece == Some(Piece::new(bytes).name()),
                _ => false,
            };
            if is_wanted {
                post(core, held, envelope.clone(), job.targets);
            }
        }
    }

    pub fn drive(&mut self, core: &mut Core) {
        let is_over = |job: &mut Job| core.net.finished(job.search).is_some();
        for job in Vec::from_iter(self.0.extract_if(.., is_over)) {
            if let Some(envelope) = job.fallback.and_then(|id| envelope_from_disk(core, id)) {
                post(core, job.fallback, envelope, job.targets);
            }
        }
    }
}

/// An event, the grant that it acts under, the grant that that acts under, and so on.
pub fn with_grants(authority: &Authority, id: EventId) -> impl Iterator<Item = EventId> {
    let granted = |&id: &EventId| authority.event(id)?.under();
    successors(Some(id), move |id| granted(id).filter(|&grant| is_grant(authority, grant)))
}

pub fn is_grant(authority: &Authority, id: EventId) -> bool {
    authority.event(id).is_some_and(|event| matches!(event.action(), Action::Grant { .. }))
}

/// `event` is the one that the envelope holds, if any.
fn post(core: &mut Core, event: Option<EventId>, envelope: Envelope, targets: RelaySet) {
    let expires = core.io.now + CONTROL_LIFETIME;
    match event.filter(|&id| is_grant(&core.authority, id)) {
        Some(grant) => core.net.post_grant(grant, envelope, targets, expires),
        None => core.net.post(Priority::Rotation, envelope, targets, expires),
    }
}

/// The event itself comes first, since its signer published the pieces. The genesis is left out, because stewards take
/// its absence as the sign that a relay has lost everything.
fn recent_past(authority: &Authority, id: EventId) -> Vec<EventId> {
    let newest_first = authority.events().skip(1).rev().map(|event| event.id());
    let past = newest_first.filter(|&other| other == id || authority.in_past(other, id));
    past.take(1 + RECENT_PAST).collect()
}

/// For a placed event whose own envelope no relay serves.
pub fn envelope_from_disk(core: &mut Core, id: EventId) -> Option<Envelope> {
    let authority = core.authority.clone();
    let (event, offset) = (authority.event(id)?, authority.offset(id)?);
    // Old events in envelopes of today would push the newest out of sight, so they go only where they are looked for.
    let is_news = authority.heads().any(|head| head == id)
        || core.scopes.iter().any(|&scope| authority.epoch(scope) == Some(id))
        || authority.epoch(Scope::Community) == Some(id)
        || authority.edition(Field::Relays).is_some_and(|(_, edit)| edit == id);
    let places = [Place::Event(id), Place::Loose(offset / OFFSET_BUCKET_BYTES), Place::Archive];
    let make = |publisher: Publisher<'_>, rng: &mut ChaCha20Rng| match is_news {
        true => publisher.control(event, offset, rng),
        false => {
            publisher.payload(&Payload::Control(Box::new(Unverified::clone(event))), &places, rng)
        }
    };
    Some(reissue(core, id, |core| match rules::is_staff(&authority, core.key()) {
        true => {
            let (publisher, rng) = core.as_staff();
            make(publisher, rng)
        }
        false => core.anonymously(make),
    }))
}
