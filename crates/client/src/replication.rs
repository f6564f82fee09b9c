//! Checking that relays hold what they should, and putting back what they lack.
//!
//! Every client has each relay show the current rotation once a connection, and passes it on if it cannot. The first
//! stewards in line also check for the rest of the log, and copy everything to a relay that has lost it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::wire::{Envelope, Place, Received, Tag};

use crate::core::Core;
use crate::holding::Look;
use crate::limits::*;
use crate::net::{Found, Purpose, Rejection, RelayId, RelaySet, Search, SearchId};
use crate::pass_on::{PassOn, envelope_from_disk};
use crate::payload::DecodedPayload;
use crate::rotation_reach::RotationReach;
use crate::{Event, Outcome, Refusal, Task, rules};

#[derive(Debug, Default, Clone)]
struct Proof {
    search: Option<Look>,
    failures: u32,
    due: Duration,
    /// When to pass the rotation on, if nobody else has by then.
    pass_on: Option<Duration>,
}

#[derive(Debug, Default, Clone)]
struct Record {
    /// Refills that have not made the relay pass a replication check. A liar is not worth refilling again and again.
    refills: u32,
    spared_until: Duration,
    /// Whether its last refill was of everything, and whether that was cut short. It may pass a replication check all the same.
    was_empty: bool,
    unfinished: bool,
    /// It would not take some of that refill. Trying again would not help.
    refused: bool,
    /// We had to pass a rotation on to it, so holding that rotation says nothing of what else it has.
    missed_rotation: bool,
}

#[derive(Debug)]
enum Copying {
    /// The log and the keys, and after them the chat if `chat` is set.
    Log {
        chat: bool,
    },
    Chat,
}

#[derive(Debug, Default)]
pub struct Replication {
    proofs: BTreeMap<RelayId, Proof>,
    pub reach: RotationReach,
    pub pass_on: PassOn,
    records: BTreeMap<RelayId, Record>,
    /// A search for the genesis, and one for each of some recent events.
    checks: Vec<Look>,
    found: Vec<Found>,
    checked: (Duration, RelaySet),
    copying: Option<(SearchId, RelaySet, Copying)>,
    /// Refills that the member asked for, and whether the first has begun.
    demands: VecDeque<(Task, Vec<String>)>,
    demand_begun: bool,
}

fn whole_log(core: &Core) -> Search {
    Search::new(Purpose::Copy, vec![core.at(Place::Control), core.at(Place::Archive)])
        .by(core.authors.clone())
}

impl Replication {
    pub fn is_busy(&self) -> bool {
        self.copying.is_some()
    }

    /// For a new list of relays.
    pub fn reset(&mut self) {
        *self = Self { demands: std::mem::take(&mut self.demands), ..Self::default() };
    }

    pub fn demand(&mut self, task: Task, relays: Vec<String>) {
        self.demands.push_back((task, relays));
    }

    fn serve_demand(&mut self, core: &mut Core) {
        let Some((task, relays)) = self.demands.front().filter(|_| self.copying.is_none()) else {
            return;
        };
        let listed = core.net.urls().filter(|(_, url)| relays.contains(url));
        let targets: RelaySet = listed.map(|(relay, _)| relay).collect();
        if !self.demand_begun {
            let in_reach = core.settled && (targets - core.net.open()).is_empty();
            if in_reach && core.net.is_decided(&mut core.io) {
                (self.demand_begun, core.net.copies().needed) = (true, Some(targets.len() / 2 + 1));
                self.start_copying(core, whole_log(core), targets, Copying::Log { chat: true });
            }
        } else if !core.net.is_copying() {
            let is_full = |(link, record): &(&RelayId, &Record)| {
                targets.contains(**link) && !record.unfinished && !record.refused
            };
            let full = self.records.iter().filter(is_full).count();
            let result = match core.net.copies().needed.take() <= Some(full) {
                true => Ok(Outcome::Saved(Vec::new())),
                false => Err(Refusal::RefillUnfinished),
            };
            core.io.emit(Event::Finished { task: *task, result });
            self.demands.pop_front();
            (self.demand_begun, core.net.stirred) = (false, true);
        }
    }

    /// Passes an event on as it is, so that it keeps its id and nobody downloads it twice.
    pub fn copy(&mut self, core: &mut Core, event: &Received) {
        let Some((_, targets, copying)) = &self.copying else { return };
        let ours = match copying {
            Copying::Log { .. } => core.address.control.open(&event.content).is_ok(),
            Copying::Chat => true,
        };
        if let Some(envelope) = event.authenticate().ok().filter(|_| ours) {
            core.net.post_copy(envelope, *targets, &core.io);
        }
    }

    /// `place_in_line` is set for a steward.
    pub fn drive(&mut self, core: &mut Core, place_in_line: Option<u32>) {
        if self.proofs.len() != core.net.count() {
            self.proofs = core.net.all().iter().map(|relay| (relay, Proof::default())).collect();
            self.records = core.net.all().iter().map(|relay| (relay, Record::default())).collect();
        }
        let Some(epoch) = core.authority.epoch(Scope::Community) else { return };
        let unfilled = core.net.take_unfilled();
        self.give_up(core, unfilled);
        self.prove(core, epoch, place_in_line);
        for relay in self.reach.drive(core, &mut self.pass_on).iter() {
            self.records.entry(relay).or_default().missed_rotation = true;
        }
        self.pass_on.drive(core);
        if let Some(turn) = place_in_line.filter(|&turn| turn < 2 && !self.demand_begun) {
            self.check_relays(core, epoch, turn);
        }
        self.finish_copying(core);
        for Rejection { relay, envelope, was_copy } in core.net.take_rejections() {
            self.records.entry(relay).or_default().refused |=
                redate(core, relay, &envelope).is_none() && was_copy;
        }
        self.serve_demand(core);
    }

    fn prove(&mut self, core: &mut Core, epoch: EventId, place_in_line: Option<u32>) {
        let (unproven, mut lacking) = (core.net.unproven(), RelaySet::default());
        for (&link, proof) in &mut self.proofs {
            if let Some(look) = &mut proof.search
                && let Some(found) = look.finished(core)
            {
                self.reach.note_shown(look.event, found.holders);
                core.net.proved(found.holders);
                core.net.stirred = true;
                let due = core.io.now + core.io.backoff(PROVE_AGAIN, proof.failures);
                *proof = Proof {
                    search: None,
                    failures: proof.failures + 1,
                    due,
                    pass_on: proof.pass_on,
                };
                if found.holders.is_empty() && found.answered.contains(link) && core.informed {
                    let wait = if place_in_line.is_some() {
                        Duration::ZERO
                    } else {
                        core.crowd_delay(SEARCH_AGAIN.1)
                    };
                    let pass_on = *proof.pass_on.get_or_insert(core.io.now + wait);
                    if pass_on <= core.io.now {
                        proof.pass_on = Some(
                            core.io.now
                                + core.io.backoff(
                                    (PASS_ON_AGAIN, REPLICATION_CHECK.1),
                                    proof.failures / 4,
                                ),
                        );
                        lacking.insert(link);
                    }
                }
            } else if !unproven.contains(link) {
                if proof.search.is_none() && proof.failures > 0 {
                    *proof = Proof::default();
                }
            } else if proof.search.is_none() && core.io.due(proof.due) {
                proof.search = Some(Look::start(core, epoch, link.into()));
            }
        }
        self.reach.note_offered(epoch, lacking);
        self.pass_on.event(core, epoch, lacking);
    }

    fn start_copying(
        &mut self,
        core: &mut Core,
        search: Search,
        targets: RelaySet,
        copying: Copying,
    ) {
        if let Copying::Log { chat } = copying {
            for (_, record) in self.records.iter_mut().filter(|(link, _)| targets.contains(**link))
            {
                (record.was_empty, record.unfinished, record.refused) = (chat, false, false);
                record.missed_rotation = false;
            }
        }
        let sources = core.net.open() - targets;
        self.copying = Some((core.net.search(search.on(sources), &core.io), targets, copying));
    }

    /// Leaves these relays for a later refill, so that they hold up no others.
    fn give_up(&mut self, core: &mut Core, unfilled: RelaySet) {
        let records = self.records.iter_mut();
        records.for_each(|(&link, record)| record.unfinished |= unfilled.contains(link));
        if let Some((search, targets, _)) = &mut self.copying {
            *targets = *targets - unfilled;
            if targets.is_empty() {
                core.net.cancel(*search);
                self.copying = None;
            }
        }
    }

    fn check_relays(&mut self, core: &mut Core, epoch: EventId, turn: u32) {
        if self.checks.is_empty() && self.found.is_empty() {
            let open = core.net.open();
            let newly_open = !(open - self.checked.1).is_empty();
            let wait = if newly_open { UNRESOLVED_HEAD_WAIT / 4 } else { REPLICATION_CHECK.0 }
                * (1 + 8 * turn);
            self.checked.1 = self.checked.1 & open;
            if self.copying.is_none() && core.io.due(self.checked.0 + wait) {
                self.checked = (core.io.now, open);
                // The very newest may still be on their way.
                let settled = core.authority.events().rev().find(|event| {
                    event.at().saturating_add(UNRESOLVED_HEAD_WAIT.as_secs()) < core.io.unix_s()
                        && core.authority.event_rank(event.id()).is_some()
                });
                let recent = settled.map(|event| event.id()).into_iter().chain([epoch]);
                let ids: Vec<_> =
                    [core.address.community.genesis()].into_iter().chain(recent).collect();
                self.checks = ids.into_iter().rev().map(|id| Look::start(core, id, open)).collect();
            }
            return;
        }
        while let Some(found) = self.checks.last_mut().and_then(|look| look.finished(core)) {
            self.checks.pop();
            self.found.push(found);
        }
        if !self.checks.is_empty() || self.copying.is_some() {
            return;
        }
        let found = std::mem::take(&mut self.found);
        let lacks =
            |found: &Found, link| found.answered.contains(link) && !found.holders.contains(link);
        let (mut empty, mut behind) = (RelaySet::default(), RelaySet::default());
        for (&link, record) in &mut self.records {
            let unfinished = record.unfinished && found[0].answered.contains(link);
            let is_suspect = record.missed_rotation && found[0].answered.contains(link);
            if !unfinished && !is_suspect && !found.iter().any(|found| lacks(found, link)) {
                record.refills = record.refills.saturating_sub(1);
            } else if record.spared_until <= core.io.now
                || (lacks(&found[0], link) && record.refills < 3)
            {
                record.spared_until = core.io.now
                    + core
                        .io
                        .backoff((REPLICATION_CHECK.0 * 2, REPLICATION_CHECK.1), record.refills);
                record.refills += 1;
                let is_empty = lacks(&found[0], link) || (unfinished && record.was_empty);
                if is_empty { &mut empty } else { &mut behind }.insert(link);
            }
        }
        let search = whole_log(core);
        if !empty.is_empty() {
            self.start_copying(core, search, empty, Copying::Log { chat: true });
        } else if !behind.is_empty() {
            self.start_copying(
                core,
                search.sample(REFILL_BEHIND),
                behind,
                Copying::Log { chat: false },
            );
        }
    }

    fn finish_copying(&mut self, core: &mut Core) {
        let Some(found) = self.copying.as_ref().and_then(|(search, ..)| core.net.finished(*search))
        else {
            return;
        };
        let Some((_, targets, copying)) = self.copying.take() else { return };
        core.net.stirred = true;
        let had_sources = targets.len() < core.net.count();
        let none_served =
            had_sources && found.answered.is_empty() && (found.failed & found.holders).is_empty();
        let broke_off = !(found.holders - found.answered).is_empty();
        let sources_failed = none_served || (broke_off && self.demand_begun);
        if sources_failed {
            self.give_up(core, targets);
        }
        if !matches!(copying, Copying::Log { chat: true }) {
            return;
        }
        // No other relay can be counted on to have had it all, so the log also goes from our own disk.
        if found.holders.len() < core.saved_acks() {
            for envelope in log_from_disk(core) {
                core.net.post_copy(envelope, targets, &core.io);
            }
        }
        // Sources that all still owe an answer cannot be asked for more. The refill is unfinished anyway.
        if !(none_served && found.failed.is_empty()) {
            let search = Search::new(Purpose::Copy, chat_addresses(core));
            self.start_copying(core, search, targets, Copying::Chat);
        }
    }
}

/// The whole log in packs, and the events that a client asks for first in envelopes of their own.
fn log_from_disk(core: &mut Core) -> Vec<Envelope> {
    let authority = core.authority.clone();
    let mut events: Vec<_> = authority.events().cloned().collect();
    events.sort_by_key(|event| authority.offset(event.id()));
    let (publisher, rng) = core.as_staff();
    let mut envelopes = publisher.packs(&events, &authority, rng);
    let loose = [authority.community().genesis()]
        .into_iter()
        .chain(authority.epoch(Scope::Community))
        .chain(authority.heads());
    envelopes.extend(loose.filter_map(|id| envelope_from_disk(core, id)));
    envelopes
}

fn head_envelope(core: &mut Core, id: EventId) -> Option<Envelope> {
    let head = core.authority.heads().find(|&head| head == id)?;
    envelope_from_disk(core, head)
}

/// Every address that a channel we are in has ever had.
fn chat_addresses(core: &Core) -> Vec<Tag> {
    let mut tags = Vec::new();
    for &scope in &core.scopes {
        for (_, secret) in core.keyring.addresses(&core.authority, scope).iter().rev() {
            tags.extend(core.authority.editions().filter_map(|(field, ..)| match field {
                Field::ChannelName(channel) if channel.scope() == scope => {
                    Some(Tag::channel(secret, channel))
                }
                _ => None,
            }));
        }
    }
    tags
}

/// Puts a copied payload in an envelope of today, for a relay that takes no old dates. It goes only where it will be
/// looked for, so that nobody takes it for news. Only a head of the log goes to the control address, in one envelope.
fn redate(core: &mut Core, link: RelayId, envelope: &Envelope) -> Option<()> {
    let old = envelope.created_at.saturating_add(STALE_S) < core.io.unix_s();
    let event = Received::parse(envelope.json()).ok().filter(|_| old)?;
    let route = match DecodedPayload::open(&event.content, &core.address)? {
        DecodedPayload::Piece(_) => {
            event.addresses.last().copied().filter(|_| event.addresses.len() > 2)
        }
        DecodedPayload::Event(control) => {
            // If this is the one that we made, the relay gets no second.
            if let Some(head) = head_envelope(core, control.id()).filter(|head| head.id != event.id)
            {
                core.net.post_copy(head, link.into(), &core.io);
                return Some(());
            }
            None
        }
        _ => None,
    };
    let mut addresses = event.addresses.clone();
    addresses.retain(|&address| Some(address) != route && address != core.at(Place::Control));
    // Our key gets an envelope past filters on authors, so it goes only on what could pass them before.
    let is_staff =
        [core.key(), event.pubkey].iter().all(|&key| rules::is_staff(&core.authority, key));
    let redate = |publisher: folkmoot_protocol::publish::Publisher<'_>| {
        Envelope::new(
            publisher.key,
            folkmoot_protocol::wire::KIND,
            publisher.date,
            &addresses,
            &event.content,
        )
    };
    let envelope = if is_staff {
        redate(core.as_staff().0)
    } else {
        core.anonymously(|publisher, _| redate(publisher))
    };
    core.net.post_copy(envelope, link.into(), &core.io);
    Some(())
}
