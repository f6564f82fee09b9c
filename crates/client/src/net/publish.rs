//! What we have published: who has acknowledged each envelope, and for how long it stays on offer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::{self as feeds, Priority};
use folkmoot_pool::{Pool, RelayId, RelaySet};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::{Envelope, NostrId};

use super::Net;
use crate::io::Io;
use crate::wake::{Change, Part, Parts};

/// The expiry of an envelope that is on offer only as part of a refill.
const NEVER: Duration = Duration::MAX;

#[derive(Debug)]
struct Publication {
    envelope: Envelope,
    priority: Priority,
    kind: Kind,
    /// The relays that have yet to accept or reject it.
    lacking: RelaySet,
    acks: RelaySet,
    /// Those of them whose acknowledgement has been confirmed to count.
    confirmed: RelaySet,
    refusals: RelaySet,
    /// When to stop offering it. `None` while someone is waiting for its acknowledgements.
    expires: Option<Duration>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    Ordinary,
    /// Its acknowledgements are reported, since they say how far a ban has taken effect.
    Rotation(EventId),
    /// No more copies are sent, but those that have gone may still be acknowledged.
    Halted,
}

/// An envelope that a relay will never take.
#[derive(Debug)]
pub struct Rejection {
    pub relay: RelayId,
    pub envelope: Envelope,
    /// Set if it was offered as a copy.
    pub copier: Option<Copier>,
}

/// The parts of the client that copy envelopes to a relay. Each waits for its own copies, and can withdraw only those.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Copier {
    Refill,
    Comparison,
    /// A comparison of the log that the member asked for. Its copies go first, since sends may wait until a new relay has them.
    RequestedLog,
    Direct,
    Tallies,
}

impl Copier {
    const ALL: [Self; 5] =
        [Self::Refill, Self::Comparison, Self::RequestedLog, Self::Direct, Self::Tallies];
    pub const COMPARING: [Self; 2] = [Self::Comparison, Self::RequestedLog];
}

/// The copies that one relay has yet to answer for. They stay on offer however long that takes.
#[derive(Debug)]
struct Copies {
    /// For each [`Copier`].
    ids: [BTreeSet<feeds::NostrId>; Copier::ALL.len()],
    /// When it last answered for one, or else when it was offered the first.
    progress: Duration,
}

impl Copies {
    fn contains(&self, id: &feeds::NostrId) -> bool {
        self.ids.iter().any(|ids| ids.contains(id))
    }
}

#[derive(Debug, Default)]
pub struct Publications {
    all: BTreeMap<feeds::NostrId, Publication>,
    expiries: BTreeSet<(Duration, feeds::NostrId)>,
    copies: BTreeMap<RelayId, Copies>,
    rejections: Vec<Rejection>,
    rotation_acks: Vec<(EventId, RelayId)>,
    /// When each relay last refused an envelope for now.
    throttled: BTreeMap<RelayId, Duration>,
    /// The relays that have said that they cannot store an envelope, and have accepted none since.
    pub failing: RelaySet,
    /// For each copier, the relays that have rejected a copy since it last asked.
    rejecting: [RelaySet; Copier::ALL.len()],
}

impl Publication {
    fn offer(&self, pool: &mut Pool, relays: RelaySet) {
        let Envelope { id, frame, .. } = &self.envelope;
        pool.publish_framed(((*id).into(), self.envelope.shared(), frame), self.priority, relays);
    }
}

/// The parts that follow what is published at this priority.
fn owners(priority: Priority) -> Parts {
    use Part::*;
    Parts::of(match priority {
        Priority::Chat => &[Outbox],
        Priority::Refill => &[Net, Direct, Steward, Signer, Replication, Moving],
        _ => &Part::ALL,
    })
}

impl Publications {
    /// A relay's answer also concerns whoever waits for it to take a copy, or for nothing to be on its way.
    pub fn owners(&self, id: &feeds::NostrId) -> Parts {
        let is_copy = self.copies.values().any(|copies| copies.contains(id));
        let publication =
            self.all.get(id).filter(|_| !is_copy || self.all[id].priority == Priority::Refill);
        publication.map_or(Parts::ALL, |each| owners(each.priority))
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn copies(&self, copier: Copier, relay: RelayId) -> usize {
        self.copies.get(&relay).map_or(0, |copies| copies.ids[copier as usize].len())
    }

    fn remove(&mut self, id: &feeds::NostrId) -> Option<Publication> {
        let publication = self.all.remove(id)?;
        self.copies
            .values_mut()
            .flat_map(|copies| &mut copies.ids)
            .for_each(|ids| _ = ids.remove(id));
        publication.expires.inspect(|&expires| {
            self.expiries.remove(&(expires, *id));
        });
        Some(publication)
    }

    /// Returns those to whom the relay was owing an answer for this envelope as a copy.
    fn settle_copy(&mut self, id: &feeds::NostrId, relay: RelayId, now: Duration) -> Vec<Copier> {
        let Some(copies) = self.copies.get_mut(&relay) else { return Vec::new() };
        let all = Copier::ALL.into_iter();
        let copiers = Vec::from_iter(all.filter(|&copier| copies.ids[copier as usize].remove(id)));
        copies.progress = if copiers.is_empty() { copies.progress } else { now };
        copiers
    }

    fn set_expiry(&mut self, id: feeds::NostrId, expires: Duration) {
        let Some(publication) = self.all.get_mut(&id) else { return };
        publication.expires.replace(expires).inspect(|&earlier| {
            self.expiries.remove(&(earlier, id));
        });
        self.expiries.insert((expires, id));
        if publication.lacking.is_empty() {
            self.remove(&id);
        }
    }

    /// Forgets an envelope that every relay has answered for, unless someone is waiting for its acknowledgements.
    fn answered(&mut self, id: feeds::NostrId, relay: RelayId) {
        let Some(publication) = self.all.get_mut(&id) else { return };
        publication.lacking = publication.lacking - relay.into();
        if publication.lacking.is_empty() && publication.expires.is_some() {
            self.remove(&id);
        }
    }

    pub fn accepted(&mut self, id: feeds::NostrId, relay: RelayId, now: Duration) {
        self.failing = self.failing - relay.into();
        let Some(publication) = self.all.get_mut(&id) else { return };
        publication.acks.insert(relay);
        if let Kind::Rotation(rotation) = publication.kind {
            self.rotation_acks.push((rotation, relay));
        }
        self.settle_copy(&id, relay, now);
        self.answered(id, relay);
    }

    pub fn rejected(&mut self, id: feeds::NostrId, relay: RelayId, now: Duration) {
        let copiers = self.settle_copy(&id, relay, now);
        copiers.iter().for_each(|&copier| _ = self.rejecting[copier as usize].insert(relay));
        if let Some(Publication { envelope, refusals, .. }) = self.all.get_mut(&id) {
            refusals.insert(relay);
            let rejection = |copier| Rejection { relay, envelope: envelope.clone(), copier };
            let all = copiers.iter().copied().map(Some).chain(copiers.is_empty().then_some(None));
            self.rejections.extend(all.map(rejection));
        }
        self.answered(id, relay);
    }

    pub fn throttled(&mut self, relay: RelayId, now: Duration) {
        self.throttled.insert(relay, now);
    }

    pub fn expire(&mut self, pool: &mut Pool, io: &mut Io) {
        while let Some(&(_, id)) = self.expiries.first().filter(|(expires, _)| io.due(*expires)) {
            let owing = self.copies.iter().filter(|(_, copies)| copies.contains(&id));
            let kept: RelaySet = owing.map(|(&relay, _)| relay).collect();
            pool.withdraw(&id, RelaySet::ALL - kept);
            self.all.entry(id).and_modify(|publication| publication.lacking = kept);
            self.set_expiry(id, NEVER);
        }
    }

    /// Starts every publication afresh, on a new list of relays.
    pub fn retarget(&mut self, pool: &mut Pool, listed: RelaySet) {
        // A pass has no address. Any other relay could spend with it at the one that it names.
        let ended = self.all.iter().filter(|(_, each)| {
            each.expires == Some(NEVER) || each.envelope.compact().addresses.is_empty()
        });
        for id in ended.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.remove(&id);
        }
        (self.copies, self.rejections, self.rotation_acks, self.throttled) = Default::default();
        self.failing = RelaySet::default();
        // The relays' numbers are reused, so an old relay's acknowledgement would pass for a new one's.
        for each in self.all.values_mut() {
            (each.acks, each.confirmed, each.refusals) = Default::default();
        }
        let mut all: Vec<_> =
            self.all.values_mut().filter(|each| each.kind != Kind::Halted).collect();
        all.sort_by_key(|each| each.envelope.created_at);
        for publication in all {
            publication.lacking = listed;
            publication.offer(pool, listed);
        }
    }
}

impl Net {
    /// Publishes to every relay, until `release` or `withdraw`.
    pub fn publish(&mut self, priority: Priority, envelope: Envelope) -> NostrId {
        self.publish_to(priority, envelope, self.listed)
    }

    /// The same to some of them.
    pub fn publish_to(&mut self, priority: Priority, envelope: Envelope, to: RelaySet) -> NostrId {
        self.offer(envelope, priority, Kind::Ordinary, to)
    }

    /// The same, with its acknowledgements reported by `take_rotation_acks`.
    pub fn publish_rotation(&mut self, rotation: EventId, envelope: Envelope) -> NostrId {
        self.offer(envelope, Priority::Rotation, Kind::Rotation(rotation), self.listed)
    }

    /// Publishes to `relays` without waiting to hear how it went.
    pub fn post(
        &mut self,
        priority: Priority,
        envelope: Envelope,
        relays: RelaySet,
        expires: Duration,
    ) {
        let id = self.offer(envelope, priority, Kind::Ordinary, relays);
        self.release(id, expires);
    }

    /// The same for a grant that a rotation acts under, with its acknowledgements reported by `take_rotation_acks`.
    pub fn post_grant(
        &mut self,
        grant: EventId,
        envelope: Envelope,
        relays: RelaySet,
        expires: Duration,
    ) {
        let id = self.offer(envelope, Priority::Rotation, Kind::Rotation(grant), relays);
        self.release(id, expires);
    }

    /// Publishes part of a refill, until the relay answers or `withdraw_copies`.
    pub fn post_copy(&mut self, copier: Copier, envelope: Envelope, relay: RelayId, io: &Io) {
        let has_expired = || self.expired_at(envelope.created_at, io.unix_s()).contains(relay);
        if envelope.compact().write.is_some() && has_expired() {
            return;
        }
        // It may be on its way already, and someone may be waiting for it.
        let is_new = !self.publications.all.contains_key(&envelope.id.into());
        let id = self.offer(envelope, Priority::Refill, Kind::Ordinary, relay.into()).into();
        if is_new {
            self.publications.set_expiry(id, NEVER);
        }
        if copier == Copier::RequestedLog {
            self.pool.move_ahead(&id, relay);
        }
        let none = Copies { ids: Default::default(), progress: io.now };
        let copies = self.publications.copies.entry(relay).or_insert(none);
        if copies.ids.iter().all(BTreeSet::is_empty) {
            copies.progress = io.now;
        }
        copies.ids[copier as usize].insert(id);
    }

    fn offer(
        &mut self,
        envelope: Envelope,
        priority: Priority,
        kind: Kind,
        relays: RelaySet,
    ) -> NostrId {
        let (id, none, Publications { all, .. }) =
            (envelope.id, RelaySet::default(), &mut self.publications);
        let publication = all.entry(id.into()).or_insert_with(|| Publication {
            envelope,
            priority,
            kind,
            lacking: none,
            acks: none,
            confirmed: none,
            refusals: none,
            expires: None,
        });
        publication.priority = publication.priority.min(priority);
        if matches!(kind, Kind::Rotation(_)) {
            publication.kind = kind;
        }
        publication.lacking = publication.lacking | (relays & self.pool.relays());
        publication.offer(&mut self.pool, relays);
        self.raise(Change::Publication(owners(priority)));
        id
    }

    /// Has an envelope that is being published go out at this priority, if that is more urgent than its own.
    pub fn hurry(&mut self, id: &NostrId, priority: Priority) {
        let publication = self.publications.all.get_mut(&(*id).into());
        if let Some(publication) = publication.filter(|each| priority < each.priority) {
            publication.priority = priority;
            publication.offer(&mut self.pool, publication.lacking);
        }
    }

    /// Has an envelope that is being published go out before all others.
    pub fn put_first(&mut self, id: &NostrId) {
        self.hurry(id, Priority::Rotation);
        self.listed.iter().for_each(|relay| self.pool.move_ahead(&(*id).into(), relay));
    }

    /// How many different relays have acknowledged.
    pub fn acks(&self, id: &NostrId) -> usize {
        self.publications.all.get(&(*id).into()).map_or(0, |each| (each.acks & self.listed).len())
    }

    /// How many will never take it.
    pub fn refusals(&self, id: &NostrId) -> usize {
        let publication = self.publications.all.get(&(*id).into());
        publication.map_or(0, |each| (each.refusals & self.listed).len())
    }

    /// Confirms the acknowledgements that have come from `relays`, and returns how many are confirmed by now.
    pub fn confirm_acks(&mut self, id: &NostrId, relays: RelaySet) -> usize {
        let Some(publication) = self.publications.all.get_mut(&(*id).into()) else { return 0 };
        publication.confirmed = publication.confirmed | (publication.acks & relays);
        (publication.confirmed & self.listed).len()
    }

    /// Whether every relay in reach has answered, one way or the other.
    pub fn is_answered(&self, id: &NostrId) -> bool {
        !self.pool.is_owed_by(&(*id).into(), self.open())
    }

    pub fn is_owed_by(&self, id: &NostrId, relay: RelayId) -> bool {
        self.pool.is_owed_by(&(*id).into(), relay.into())
    }

    /// [`Self::is_answered`], but for those that cannot store anything at present.
    pub fn is_answered_by_the_sound(&self, id: &NostrId) -> bool {
        !self.pool.is_owed_by(&(*id).into(), self.open() - self.publications.failing)
    }

    /// How many of the relays in reach it is no use waiting for, since they have rejected the envelope or cannot store it.
    pub fn unwilling(&self, id: &NostrId) -> usize {
        let Publications { all, failing, .. } = &self.publications;
        all.get(&(*id).into())
            .map_or(0, |each| (((each.refusals | *failing) - each.acks) & self.open()).len())
    }

    /// Whether most relays are in reach and have yet to answer.
    pub fn is_awaiting_most(&self, id: &NostrId) -> bool {
        (self.pool.owing(&(*id).into()) & self.open()).len() >= self.majority()
    }

    /// Whether each envelope can still get `count` acknowledgements, from relays in reach that have yet to answer for it.
    pub fn may_reach(&self, ids: &[NostrId], count: usize) -> bool {
        let open = self.open();
        let hopeful =
            |each: &Publication| ((each.acks & self.listed) | (each.lacking & open)).len() >= count;
        ids.iter().all(|&id| self.publications.all.get(&id.into()).is_some_and(hopeful))
    }

    /// Goes on offering an envelope to the relays that lack it until `expires`, and then forgets it.
    pub fn release(&mut self, id: NostrId, expires: Duration) {
        self.publications.set_expiry(id.into(), expires);
        self.raise(Change::Progress(Part::Net));
    }

    /// The same, but behind everything else.
    pub fn release_at_leisure(&mut self, id: NostrId, expires: Duration) {
        if let Some(publication) = self.publications.all.get_mut(&id.into()) {
            publication.priority = Priority::Refill;
            self.pool.withdraw(&id.into(), RelaySet::ALL);
            publication.offer(&mut self.pool, publication.lacking);
        }
        self.release(id, expires);
    }

    /// Sends no more copies of an envelope, but still counts the acknowledgements of those that have gone.
    pub fn halt(&mut self, id: &NostrId) {
        self.pool.withdraw(&(*id).into(), RelaySet::ALL);
        self.publications.all.entry((*id).into()).and_modify(|each| each.kind = Kind::Halted);
    }

    pub fn withdraw(&mut self, id: &NostrId) {
        self.pool.withdraw(&(*id).into(), RelaySet::ALL);
        self.publications.remove(&(*id).into());
    }

    /// Whether anything is on its way to a relay that is connected.
    pub fn is_publishing(&self) -> bool {
        !(self.pool.publishing() & self.open()).is_empty()
    }

    /// Whether most relays have refused an envelope for now, since `time`.
    pub fn is_throttled_since(&self, time: Duration) -> bool {
        self.throttling_since(time).len() >= self.majority()
    }

    pub fn throttling_since(&self, time: Duration) -> RelaySet {
        let recent = self.publications.throttled.iter().filter(|&(_, &at)| at >= time);
        recent.map(|(&relay, _)| relay).collect()
    }

    /// The relays in reach that take copies and serve refills in bulk.
    pub fn with_bulk(&self) -> RelaySet {
        self.pool.with_bulk()
    }

    /// How many copies a relay has yet to answer for.
    pub fn copies(&self, copier: Copier, relay: RelayId) -> usize {
        self.publications.copies(copier, relay)
    }

    /// Since when a relay has answered for nobody's copies, if it has any of this copier's left.
    pub fn copies_stalled_since(&self, copier: Copier, relay: RelayId) -> Option<Duration> {
        let copies = self.publications.copies.get(&relay)?;
        (!copies.ids[copier as usize].is_empty()).then_some(copies.progress)
    }

    /// Whether a relay has rejected any of this copier's copies since the last call.
    pub fn take_has_rejected(&mut self, copier: Copier, relay: RelayId) -> bool {
        let rejecting = &mut self.publications.rejecting[copier as usize];
        std::mem::replace(rejecting, *rejecting - relay.into()).contains(relay)
    }

    pub fn withdraw_copies(&mut self, copier: Copier, relay: RelayId) {
        let Some(copies) = self.publications.copies.get_mut(&relay) else { return };
        let mut ids = std::mem::take(&mut copies.ids[copier as usize]);
        ids.retain(|id| !copies.contains(id));
        for id in ids {
            if self.publications.all.get(&id).is_some_and(|each| each.expires == Some(NEVER)) {
                self.pool.withdraw(&id, relay.into());
                self.publications.answered(id, relay);
            }
        }
    }

    /// For whoever can put them in new envelopes.
    pub fn take_rejections(&mut self) -> Vec<Rejection> {
        std::mem::take(&mut self.publications.rejections)
    }

    /// Rotations that we have published, each with a relay that has just acknowledged it.
    pub fn take_rotation_acks(&mut self) -> Vec<(EventId, RelayId)> {
        let acks = self.publications.rotation_acks.drain(..);
        acks.filter(|&(_, relay)| self.listed.contains(relay)).collect()
    }
}
