//! Giving relays back the events that they have lost and we still hold: the past of an event that we have had to publish from our
//! disk, and the heads of our log that a restore has taken.
//!
//! No steward who holds those need be online. We ask our way back, one stretch at a time, until we meet what the relay has, and
//! then give the stretches oldest first. So a relay that shows one has all its past, and anyone can go on where another stopped.
//! Every member who holds them is in the same position, so each waits a random time, and publishes only where nobody has yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::pack::unpack;
use folkmoot_protocol::wire::{Payload, Place, Received};

use super::pass_on::envelope_from_disk;
use super::{holding, refill};
use crate::Connection;
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::gate;
use crate::net::{Purpose, RelayId, RelaySet, Search, SearchId};
use crate::wake::{Change, Part};

/// Does a relay have this event?
#[derive(Debug, Clone, Copy)]
struct Question {
    event: EventId,
    /// The event that we have gone back from. Readers look there, and keep no pack whose past is lacking.
    top: EventId,
    due: Duration,
    search: Option<SearchId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Answer {
    Shown,
    Lacking,
    Silent,
}

/// An event that a relay lacks, and as much of its past as makes a pack.
#[derive(Debug)]
struct Stretch {
    question: Question,
    /// Oldest first.
    events: Vec<Arc<ControlEvent>>,
    /// How often it has been given, or asked about in vain.
    tries: u32,
}

/// What we have done on one connection.
#[derive(Debug)]
struct Visit {
    connection: Connection,
    /// The events that it has been asked about, or that are in a stretch.
    settled: BTreeSet<EventId>,
    questions: Vec<Question>,
    /// By their newest events' places in the log.
    owed: BTreeMap<(u64, EventId), Stretch>,
    /// It has not kept what it was given, so it gets no more.
    is_given_up: bool,
}

#[derive(Debug, Default)]
pub struct LostPast {
    visits: BTreeMap<RelayId, Visit>,
    /// What a relay was still owed when its connection ended.
    unfinished: BTreeMap<RelayId, BTreeSet<EventId>>,
    /// The connection on which each relay was first seen since our heads were last checked.
    checked_on: BTreeMap<RelayId, Connection>,
    /// The heads that we have given back. Nothing cites them, so the stewards have to be told.
    pub untold: BTreeSet<EventId>,
}

impl LostPast {
    pub fn is_busy(&self) -> bool {
        self.visits.values().any(|visit| !visit.questions.is_empty() || !visit.owed.is_empty())
    }

    pub fn offer_past(&mut self, core: &mut Core, fold: &Fold, of: EventId, relays: RelaySet) {
        parents(fold, of).iter().for_each(|&parent| self.offer(core, fold, parent, relays));
    }

    /// A head that was saved is on a majority until that many relays are restored or wiped. We wait until they have been
    /// refilled, which brings it back if the staff have it.
    pub fn offer_heads(&mut self, core: &mut Core, fold: &Fold) {
        if core.net.renewed_since(0).len() < core.net.majority() || !fold.is_settled() {
            return;
        }
        let heads = fold.authority.heads().filter_map(|head| fold.authority.event(head));
        for head in heads.take(HEADS_CHECKED) {
            let renewed = core.net.renewed_since(head.at());
            if renewed.len() >= core.net.majority() && fold.is_member() {
                self.offer(core, fold, head.id(), renewed & core.net.witnesses());
            }
        }
    }

    /// Whether a majority may have been restored since this last said so. A stock relay shows that by a new connection at most.
    pub fn may_have_lost_heads(&mut self, core: &Core) -> bool {
        let stock = core.net.open() & core.net.dateless();
        let mut is_new = |&relay: &RelayId| {
            core.net
                .connection(relay)
                .is_some_and(|it| *self.checked_on.entry(relay).or_insert(it) != it)
        };
        let reconnected = RelaySet::from_iter(stock.iter().filter(&mut is_new));
        let may_have = !reconnected.is_empty()
            && (reconnected | core.net.renewed_since(0)).len() >= core.net.majority();
        if may_have {
            self.checked_on.retain(|relay, _| !reconnected.contains(*relay));
            let present = |relay| Some((relay, core.net.connection(relay)?));
            self.checked_on.extend(reconnected.iter().filter_map(present));
        }
        may_have
    }

    fn offer(&mut self, core: &mut Core, fold: &Fold, event: EventId, relays: RelaySet) {
        if fold.authority.is_provisional() {
            return;
        }
        self.follow_connections(core);
        for relay in relays.iter() {
            let Some(connection) = core.net.connection(relay) else { continue };
            let (settled, questions, owed, is_given_up) = Default::default();
            let visit = Visit { connection, settled, questions, owed, is_given_up };
            let visit = self.visits.entry(relay).or_insert(visit);
            if visit.needs_asking(core, fold, event) {
                let due = core.io.now + core.crowd_delay(fold, LOST_PAST_SPREAD);
                visit.ask(core, Question { event, top: event, due, search: None });
            }
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold) {
        self.follow_connections(core);
        let is_back = |&relay: &RelayId, _: &mut _| core.net.connection(relay).is_some();
        for (relay, tops) in Vec::from_iter(self.unfinished.extract_if(.., is_back)) {
            tops.into_iter().for_each(|top| self.offer(core, fold, top, relay.into()));
        }
        for (&relay, visit) in &mut self.visits {
            for lacking in visit.take_lacking(core, fold, relay) {
                let event = lacking.event;
                if !is_head(fold, event) {
                    visit.owe(core, fold, lacking);
                } else if let Some(head) = envelope_from_disk(core, fold, event) {
                    let expires = core.io.now + CONTROL_LIFETIME;
                    core.net.post(Priority::Rotation, head, relay.into(), expires);
                    parents(fold, event).iter().for_each(|&it| visit.go_back(core, fold, it, it));
                    self.untold.insert(event);
                }
            }
            visit.give(core, fold, relay);
        }
    }

    fn follow_connections(&mut self, core: &mut Core) {
        let has_ended = |&relay: &RelayId, visit: &mut Visit| {
            core.net.connection(relay) != Some(visit.connection)
        };
        for (relay, visit) in Vec::from_iter(self.visits.extract_if(.., has_ended)) {
            for question in visit.questions.iter().chain(visit.owed.values().map(|it| &it.question))
            {
                question.search.into_iter().for_each(|search| core.net.cancel(search));
                self.unfinished.entry(relay).or_default().insert(question.top);
            }
        }
    }
}

impl Question {
    /// Asks when that is due, and gives the answer once.
    fn poll(&mut self, core: &mut Core, fold: &Fold, relay: RelayId) -> Option<Answer> {
        if self.search.is_none() && core.io.due(self.due) {
            let address = vec![core.at(Place::Event(self.event))];
            // A member publishes a head before its past, so only the staff's envelope says that the relay has both.
            let search = match fold.authority.event(self.event).filter(|it| is_head(fold, it.id()))
            {
                Some(head) => {
                    let staff =
                        holding::copiers(fold).into_iter().filter(|&it| it != head.signer());
                    let authors = [head.signer()].into_iter().chain(staff).take(FILTER_AUTHORS);
                    Search::new(Purpose::Proof(self.event), address).by(authors.collect())
                }
                None => Search::new(Purpose::ProofOfPast(self.event), address),
            };
            self.search =
                Some(core.net.search(search.sample(PROOF_SAMPLE).on(relay.into()), &core.io));
        }
        let found = core.net.finished(self.search?)?;
        self.search = None;
        Some(match (found.holders.contains(relay), found.lacking().contains(relay)) {
            (true, _) => Answer::Shown,
            (_, true) => Answer::Lacking,
            _ => Answer::Silent,
        })
    }
}

impl Visit {
    fn needs_asking(&self, core: &Core, fold: &Fold, event: EventId) -> bool {
        // Anything at a marker's address would make an emptied relay pass for a witness.
        !self.is_given_up
            && !self.settled.contains(&event)
            && !fold.unpublished.contains(&event)
            && ![core.address.community.genesis(), refill::marker(core, fold)].contains(&event)
    }

    fn ask(&mut self, core: &mut Core, question: Question) {
        self.settled.insert(question.event);
        self.questions.push(question);
        core.io.raise(Change::Progress(Part::Replication));
    }

    fn go_back(&mut self, core: &mut Core, fold: &Fold, event: EventId, top: EventId) {
        if self.needs_asking(core, fold, event) {
            self.ask(core, Question { event, top, due: core.io.now, search: None });
        }
    }

    fn take_lacking(&mut self, core: &mut Core, fold: &Fold, relay: RelayId) -> Vec<Question> {
        let mut lacking = Vec::new();
        self.questions.retain_mut(|question| {
            let answer = question.poll(core, fold, relay);
            lacking.extend((answer == Some(Answer::Lacking)).then_some(*question));
            answer.is_none()
        });
        lacking
    }

    /// Notes the stretch that ends in an event that the relay lacks, and asks about what that cites.
    fn owe(&mut self, core: &mut Core, fold: &Fold, lacking: Question) {
        let place = |id| Some((fold.authority.offset(id)?, id));
        let Some(tip) = place(lacking.event) else { return };
        let (mut cited, mut events, mut bytes) = (BTreeSet::from([tip]), Vec::new(), 0);
        while let Some(event) = cited.last().and_then(|&(_, id)| fold.authority.event(id))
            && (events.is_empty() || bytes + event.size() <= PACK_AT_BYTES)
        {
            cited.pop_last();
            bytes += event.size();
            self.settled.insert(event.id());
            let unsettled = event.parents().iter().filter(|id| !self.settled.contains(id));
            cited.extend(unsettled.copied().filter_map(place));
            events.push(event.clone());
        }
        events.reverse();
        cited.into_iter().for_each(|(_, id)| self.go_back(core, fold, id, lacking.top));
        let due = core.io.now + core.crowd_delay(fold, LOST_PAST_SPREAD);
        self.owed.insert(tip, Stretch { question: Question { due, ..lacking }, events, tries: 0 });
    }

    /// Gives the oldest stretch unless the relay shows it, and goes on to the next once it does.
    fn give(&mut self, core: &mut Core, fold: &Fold, relay: RelayId) {
        let Some(mut oldest) = self.owed.first_entry().filter(|_| self.questions.is_empty()) else {
            return;
        };
        let Stretch { question, events, tries } = oldest.get_mut();
        let Some(answer) = question.poll(core, fold, relay) else { return };
        core.io.raise(Change::Progress(Part::Replication));
        if answer == Answer::Shown {
            oldest.remove();
            if let Some(next) = self.owed.values_mut().next() {
                next.question.due = core.io.now + core.crowd_delay(fold, LOST_PAST_SPREAD);
            }
            return;
        } else if *tries == LOST_PAST_TRIES {
            self.is_given_up = true;
            let owed = std::mem::take(&mut self.owed).into_values();
            return owed.filter_map(|it| it.question.search).for_each(|it| core.net.cancel(it));
        } else if answer == Answer::Lacking {
            let places =
                BTreeSet::from([question.event, question.top]).into_iter().map(Place::Event);
            for pack in gate::packs_at(core, fold, events, &Vec::from_iter(places)) {
                core.net.post(
                    Priority::Rotation,
                    pack,
                    relay.into(),
                    core.io.now + CONTROL_LIFETIME,
                );
            }
        }
        let bytes: usize = events.iter().map(|event| event.size()).sum();
        let upload = Duration::from_secs(1) * bytes as u32 / LOST_PAST_BYTES_PER_S;
        question.due = core.io.now + (upload + LOST_PAST_RECHECK) * (1 << *tries);
        *tries += 1;
    }
}

/// Whether an envelope holds this event with its signature, by itself or in a pack.
pub fn shows(core: &Core, fold: &Fold, envelope: &Received, event: EventId) -> bool {
    let shown = match core.address.control.open(&envelope.content) {
        Ok(Payload::Control(shown)) => vec![*shown],
        Ok(Payload::Pack(bytes)) => unpack(&bytes, core.address.community).unwrap_or_default(),
        _ => return false,
    };
    let held = fold.authority.event(event);
    shown
        .iter()
        .any(|it| it.id() == event && held.is_some_and(|held| held.signature() == it.signature()))
}

fn is_head(fold: &Fold, event: EventId) -> bool {
    fold.authority.heads().any(|head| head == event)
}

fn parents(fold: &Fold, event: EventId) -> &[EventId] {
    fold.authority.event(event).map_or(&[], |event| event.parents())
}
