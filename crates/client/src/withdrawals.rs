//! Queued work that was cancelled or refused, and that a disk which is rolled back would bring back.
//!
//! Such a disk cannot know what came after it, but the relays can. So the member tells them of each withdrawal, and work that
//! is read from a disk waits until they have been asked. Nothing is sent while no work is withdrawn or read back.
//!
//! Moves and refills copy the members' lists with the community's chat, and those that staff archive with the log. A member who
//! has withdrawn anything also asks each relay once on every connection, and gives it the names that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{MemberKey, PublicKey, Scope};
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Envelope, NostrId, Payload, Place, Received};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tracing::debug;

use crate::core::Core;
use crate::io::Notice;
use crate::keys::Keys;
use crate::keys::attester::attestation_key;
use crate::limits::{CONTROL_LIFETIME, SEARCH_AGAIN, WITHDRAWALS_IN_A_LIST};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{Need, Purpose, RelayId, Search, SearchId};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{Connection, Refusal};

/// Stands for one piece of work, and means nothing without the member's secret key.
pub type Name = [u8; 16];

pub fn name(core: &Core, work: &impl Codec) -> Name {
    core.me.secret().tag("folkmoot/1/withdrawal", &[&work.to_bytes()])
}

/// What the names of markers begin with. A marker withdraws nothing, and says that something of some kind was done at some date.
const MARKER: [u8; 4] = [0; 4];

pub fn marker_kind(core: &Core, what: &impl Codec) -> Name {
    let mut kind = name(core, what);
    kind[..MARKER.len()].copy_from_slice(&MARKER);
    kind
}

fn marker(mut kind: Name, at: u64) -> Name {
    let date = u32::try_from(at).unwrap_or(u32::MAX).to_be_bytes();
    *kind.last_chunk_mut().expect("a name is longer than a date") = date;
    kind
}

/// It names no member, since only staff may know who has asked for what. So nobody copies it, and whoever needs it to last posts
/// it again. That makes the same envelope.
pub fn post_marker(core: &mut Core, kind: Name, at: u64) {
    let (key, name) = (key(core), marker(kind, at));
    let mut rng = ChaCha20Rng::from_seed(key.secret().derive("folkmoot/1/marker", &[&name]).0);
    let date = at.min(core.io.unix_s());
    let publisher = Publisher { control: &core.address.control, key: &key, date };
    let places = [Place::Withdrawals(key.public())];
    let list = publisher.payload(&Payload::Withdrawals(vec![name]), &places, &mut rng);
    core.post(Priority::Admission, list);
}

/// Notes that some work must never be done.
pub fn withdraw(core: &mut Core, name: Name) {
    core.io.put(Key::Withdrawn(name), &true);
    core.io.notify(Notice::Withdrawn(name));
    core.io.raise(Change::Progress(Part::Queue));
}

pub fn refusal() -> Refusal {
    Refusal::Invalid(
        "it was cancelled or refused before this home was put back to an earlier state".into(),
    )
}

/// Names the address of the member's lists, and signs them while the member has no write key. Nobody else can work it out.
fn key(core: &Core) -> SecretKey {
    SecretKey::from_seed(&core.me.secret().derive("folkmoot/1/withdrawals", &[]))
}

/// Those who have never been staff do not show the relays their member key.
fn authors(core: &Core, fold: &Fold) -> Vec<PublicKey> {
    let (authority, me) = (&fold.authority, core.key());
    let has_served = authority.has_served(me);
    let own = [key(core).public()].into_iter().chain(signer(core, me));
    Vec::from_iter(own.chain(has_served.then_some(me)))
}

/// The key under which the lists of `member` are copied.
pub fn signer(core: &Core, member: MemberKey) -> Option<PublicKey> {
    member.tweaked(&core.address.control.attestation_tweak(member)).ok()
}

/// Whose list an envelope is, if that is a present or former member. Its signature has yet to be checked.
pub fn member_of(core: &Core, fold: &Fold, event: &Received) -> Option<MemberKey> {
    let is_there = event.addresses.contains(&core.at(Place::AllWithdrawals));
    let payload = is_there.then(|| core.address.control.open(&event.content))?.ok()?;
    let Payload::MembersWithdrawals { member, .. } = payload else { return None };
    let has_belonged = fold.authority.is_member(Scope::Community, member)
        || !fold.authority.admissions(Scope::Community, member).is_empty();
    (has_belonged && signer(core, member) == Some(event.pubkey)).then_some(member)
}

fn search(core: &Core, fold: &Fold, purpose: Purpose) -> Search {
    Search::new(purpose, vec![core.at(Place::Withdrawals(key(core).public()))])
        .by(authors(core, fold))
}

/// It goes before the other list, so a relay that has acknowledged that has been offered this.
fn archive(core: &mut Core, names: &[Name], expires: Duration) {
    let places = [Place::Withdrawals(key(core).public()), Place::Archive];
    let (publisher, rng) = core.as_staff();
    let list = publisher.payload(&Payload::Withdrawals(names.to_vec()), &places, rng);
    core.net.post(Priority::Admission, list, core.net.all(), expires);
}

/// Copiers ask only for what has a write key, which keeps strangers out. That of any epoch will do.
fn write_key(fold: &Fold, keys: &Keys) -> Option<SecretKey> {
    let all = fold.authority.rotations(Scope::Community).rev();
    let mut counting = all.filter(|rotation| rotation.verdict.counts());
    counting.find_map(|rotation| Some(keys.keyring.text_key(rotation.event.id())?.write_key()))
}

fn seal(core: &mut Core, fold: &Fold, keys: &Keys, names: &[Name]) -> Envelope {
    let (key, me, names) = (key(core), core.key(), names.to_vec());
    let for_copiers = attestation_key(core).zip(write_key(fold, keys));
    let publisher = Publisher { control: &core.address.control, key: &key, date: core.io.unix_s() };
    let (address, rng) = (key.public(), &mut core.io.rng);
    match &for_copiers {
        Some((key, write_key)) => {
            Publisher { key, ..publisher }.withdrawals(me, address, names, write_key, rng)
        }
        None => {
            publisher.payload(&Payload::Withdrawals(names), &[Place::Withdrawals(address)], rng)
        }
    }
}

/// The names in one of our lists. Anything else has none.
fn open(core: &Core, event: &Received) -> Vec<Name> {
    let is_ours = [key(core).public(), core.key()].contains(&event.pubkey);
    match core.address.control.open(&event.content) {
        Ok(Payload::Withdrawals(names)) if is_ours => names,
        Ok(Payload::MembersWithdrawals { names, .. })
            if signer(core, core.key()) == Some(event.pubkey) =>
        {
            names
        }
        _ => {
            debug!(envelope = %event.id, "dropping a list of withdrawals that is not ours");
            Vec::new()
        }
    }
}

/// The withdrawals that this client knows of.
#[derive(Debug, Default, Clone)]
pub struct Withdrawn {
    all: BTreeSet<Name>,
    /// Those that are not on their way to the relays yet.
    untold: BTreeSet<Name>,
}

impl Withdrawn {
    /// Returns whether it is news.
    pub fn note(&mut self, name: Name) -> bool {
        self.all.insert(name) && self.untold.insert(name)
    }

    pub fn contains(&self, name: Name) -> bool {
        self.all.contains(&name)
    }

    /// The date of the last marker of a kind.
    pub fn last_marker(&self, kind: Name) -> Option<u64> {
        let last = self.all.range(marker(kind, 0)..=marker(kind, u64::MAX)).next_back()?;
        Some(u32::from_be_bytes(*last.last_chunk()?).into())
    }
}

#[derive(Debug)]
struct Telling {
    envelope: NostrId,
    names: Vec<Name>,
    expires: Duration,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Check {
    /// No work has come into doubt since the relays were last asked.
    #[default]
    Done,
    Due(Duration),
    Asking(SearchId),
}

/// The question whether one relay still has our lists.
#[derive(Debug)]
struct Audit {
    search: SearchId,
    /// The names that it has not shown yet.
    lacking: BTreeSet<Name>,
}

#[derive(Debug, Default)]
pub struct Withdrawals {
    pub withdrawn: Withdrawn,
    /// The names that the relays have had, and must go on having.
    pub told: BTreeSet<Name>,
    /// The connection on which each relay was last asked for them, or had nothing to be asked for.
    audited: BTreeMap<RelayId, Connection>,
    audits: BTreeMap<RelayId, Audit>,
    telling: Option<Telling>,
    check: Check,
    failures: u32,
}

impl Withdrawals {
    /// Has the relays asked afresh.
    pub fn doubt(&mut self, core: &mut Core) {
        core.io.raise(Change::Progress(Part::Queue));
        if let Check::Asking(search) = std::mem::replace(&mut self.check, Check::Due(core.io.now)) {
            core.net.cancel(search);
        }
    }

    /// Whether queued work must wait.
    pub fn is_in_doubt(&self) -> bool {
        self.check != Check::Done
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.check, Check::Asking(_))
    }

    /// The pool has checked the envelope's signature.
    pub fn receive(&mut self, core: &mut Core, event: &Received) {
        for name in open(core, event) {
            self.withdrawn.all.insert(name);
            if !name.starts_with(&MARKER) {
                self.keep(core, name);
            }
        }
    }

    /// Takes in a relay's answer to its audit. A forged one only keeps that relay from being given the names.
    pub fn receive_shown(&mut self, core: &Core, relay: RelayId, event: &Received) {
        if let Some(audit) = self.audits.get_mut(&relay) {
            open(core, event).iter().for_each(|name| _ = audit.lacking.remove(name));
        }
    }

    fn keep(&mut self, core: &mut Core, name: Name) {
        if self.told.insert(name) {
            core.io.put(Key::Told(name), &true);
        }
    }

    /// A relay that is new to the list, or has lost its disk, is always on a new connection.
    fn audit(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        // Until then we may have the wrong time, or the wrong relays.
        if !fold.is_informed() {
            return;
        }
        for relay in core.net.open().iter() {
            let Some(connection) = core.net.connection(relay) else { continue };
            let is_new = self.audited.insert(relay, connection) != Some(connection);
            if is_new && !self.told.is_empty() {
                let search = search(core, fold, Purpose::KeptWithdrawals(relay)).on(relay.into());
                let search = core.net.search(search, &core.io);
                let earlier =
                    self.audits.insert(relay, Audit { search, lacking: self.told.clone() });
                earlier.into_iter().for_each(|audit| core.net.cancel(audit.search));
            } else if let Some(audit) = self.audits.get(&relay)
                && core.net.finished(audit.search).is_some()
            {
                let lacking = Vec::from_iter(audit.lacking.iter().copied());
                self.audits.remove(&relay);
                for names in lacking.chunks(WITHDRAWALS_IN_A_LIST) {
                    let (list, expires) =
                        (seal(core, fold, keys, names), core.io.now + CONTROL_LIFETIME);
                    core.net.post(Priority::Admission, list, relay.into(), expires);
                }
            }
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        self.audit(core, fold, keys);
        self.tell(core, fold, keys);
        match self.check {
            Check::Due(at) if core.net.open().len() >= core.net.quorum() && core.io.due(at) => {
                let search = search(core, fold, Purpose::Withdrawals).enough(core.net.quorum());
                self.check = Check::Asking(core.net.search(search, &core.io));
            }
            // Until then we cannot tell whose answers count, and no work is done anyway.
            Check::Asking(_) if !core.has_witnesses() => {}
            Check::Asking(search) => match core.net.finished(search) {
                Some(found) if found.meets(Need::Witnessed, &core.net) => {
                    (self.check, self.failures) = (Check::Done, 0);
                    core.io.raise(Change::Progress(Part::Queue));
                }
                Some(_) => {
                    let again = core.io.now + core.io.backoff(SEARCH_AGAIN, self.failures);
                    core.io.wake_at(again);
                    (self.check, self.failures) = (Check::Due(again), self.failures + 1);
                }
                None => {}
            },
            Check::Due(_) | Check::Done => {}
        }
    }

    fn tell(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if let Some(Telling { envelope, names, expires }) = self.telling.take() {
            if core.net.acks(&envelope) >= core.net.majority() {
                for name in names {
                    self.keep(core, name);
                    core.io.delete(Key::Withdrawn(name));
                }
                core.net.release(envelope, expires);
            } else if core.io.due(expires) {
                core.net.withdraw(&envelope);
                self.withdrawn.untold.extend(names);
            } else {
                return self.telling = Some(Telling { envelope, names, expires });
            }
        }
        // Until then we may have the wrong time, or the wrong relays.
        if self.withdrawn.untold.is_empty() || !fold.is_informed() || core.net.open().is_empty() {
            return;
        }
        let untold = std::iter::from_fn(|| self.withdrawn.untold.pop_first());
        let names = Vec::from_iter(untold.take(WITHDRAWALS_IN_A_LIST));
        let expires = core.io.now + CONTROL_LIFETIME;
        if rules::is_staff(&fold.authority, core.key()) {
            archive(core, &names, expires);
        }
        let envelope = seal(core, fold, keys, &names);
        let envelope = core.net.publish(Priority::Admission, envelope);
        core.io.wake_at(expires);
        self.telling = Some(Telling { envelope, names, expires });
    }
}
