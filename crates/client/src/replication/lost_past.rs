//! Giving relays back the events that they have lost and we still hold: the past of a rotation that we have had to publish
//! from our disk, and the heads of our log that a restore has taken.
//!
//! No steward who holds those need be online. Every member who does is in the same position, so each waits a random time,
//! and publishes only where nobody has yet. It goes back one stretch at a time, until it meets what the relay has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::Place;

use super::pass_on::envelope_from_disk;
use super::{crossing, refill};
use crate::Connection;
use crate::core::Core;
use crate::limits::{CARRIED_BRANCH_BYTES, CONTROL_LIFETIME, HEADS_CHECKED, LOST_PAST_SPREAD};
use crate::log::fold::Fold;
use crate::net::{Purpose, RelayId, RelaySet, Search, SearchId};
use crate::wake::{Change, Part};

/// Does a relay have anything at this event's address?
#[derive(Debug, Clone, Copy)]
struct Question {
    event: EventId,
    /// The event that we have gone back from. Readers look there, and keep no pack whose past is lacking.
    top: EventId,
    due: Duration,
    search: Option<SearchId>,
}

/// What we have done on one connection. It bounds what a relay that keeps nothing can cost.
#[derive(Debug)]
struct Visit {
    connection: Connection,
    /// The events that it has been asked about or given.
    settled: BTreeSet<EventId>,
    given_bytes: usize,
    questions: Vec<Question>,
}

#[derive(Debug, Default)]
pub struct LostPast {
    visits: BTreeMap<RelayId, Visit>,
    /// The heads that we have given back. Nothing cites them, so the stewards have to be told.
    pub untold: BTreeSet<EventId>,
}

impl LostPast {
    pub fn is_busy(&self) -> bool {
        self.visits.values().any(|visit| !visit.questions.is_empty())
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

    fn offer(&mut self, core: &mut Core, fold: &Fold, event: EventId, relays: RelaySet) {
        self.follow_connections(core);
        for relay in relays.iter() {
            let Some(connection) = core.net.connection(relay) else { continue };
            let (settled, given_bytes, questions) = Default::default();
            let visit = Visit { connection, settled, given_bytes, questions };
            self.visits.entry(relay).or_insert(visit).ask(core, fold, event, event);
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold) {
        self.follow_connections(core);
        for (&relay, visit) in &mut self.visits {
            for lacking in visit.take_lacking(core, relay) {
                let event = lacking.event;
                if fold.authority.heads().all(|head| head != event) {
                    visit.give(core, fold, relay, lacking);
                } else if let Some(head) = envelope_from_disk(core, fold, event) {
                    let expires = core.io.now + CONTROL_LIFETIME;
                    core.net.post(Priority::Rotation, head, relay.into(), expires);
                    parents(fold, event).iter().for_each(|&it| visit.ask(core, fold, it, it));
                    self.untold.insert(event);
                }
            }
        }
    }

    fn follow_connections(&mut self, core: &mut Core) {
        self.visits.retain(|&relay, visit| {
            let is_open = core.net.connection(relay) == Some(visit.connection);
            let ended = visit.questions.iter().filter(|_| !is_open);
            ended.filter_map(|question| question.search).for_each(|it| core.net.cancel(it));
            is_open
        });
    }
}

impl Visit {
    fn ask(&mut self, core: &mut Core, fold: &Fold, event: EventId, top: EventId) {
        // Anything at a marker's address would make an emptied relay pass for a witness.
        if self.given_bytes < CARRIED_BRANCH_BYTES
            && !self.settled.contains(&event)
            && self.questions.iter().all(|question| question.event != event)
            && ![core.address.community.genesis(), refill::marker(core, fold)].contains(&event)
        {
            let due = core.io.now + core.crowd_delay(fold, LOST_PAST_SPREAD);
            self.questions.push(Question { event, top, due, search: None });
            core.io.raise(Change::Progress(Part::Replication));
        }
    }

    /// Asks what is due, and hands over the questions to which the relay has said no.
    fn take_lacking(&mut self, core: &mut Core, relay: RelayId) -> Vec<Question> {
        let mut lacking = Vec::new();
        self.questions.retain_mut(|question| {
            if question.search.is_none() && core.io.due(question.due) {
                let address = core.at(Place::Event(question.event));
                let search = Search::new(Purpose::Presence, vec![address]).sample(1);
                question.search = Some(core.net.search(search.on(relay.into()), &core.io));
            }
            let Some(found) = question.search.and_then(|it| core.net.finished(it)) else {
                return true;
            };
            if self.settled.insert(question.event) && found.lacking().contains(relay) {
                lacking.push(*question);
            }
            false
        });
        lacking
    }

    fn give(&mut self, core: &mut Core, fold: &Fold, relay: RelayId, lacking: Question) {
        if self.given_bytes >= CARRIED_BRANCH_BYTES {
            return;
        }
        let events = crossing::newest_of_branch(&fold.authority, lacking.event, None);
        let places = BTreeSet::from([lacking.event, lacking.top]).into_iter().map(Place::Event);
        for pack in crossing::packs(core, &events, &Vec::from_iter(places)) {
            core.net.post(Priority::Rotation, pack, relay.into(), core.io.now + CONTROL_LIFETIME);
        }
        self.given_bytes += events.iter().map(|event| event.size()).sum::<usize>();
        self.settled.extend(events.iter().map(|event| event.id()));
        for &parent in events.iter().flat_map(|event| event.parents()) {
            self.ask(core, fold, parent, lacking.top);
        }
    }
}

fn parents(fold: &Fold, event: EventId) -> &[EventId] {
    fold.authority.event(event).map_or(&[], |event| event.parents())
}
