//! Seeing the queue's drafts saved: fetching a report's evidence, and then sealing a copy to each reader.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::report::{Entry, Kind};
use folkmoot_protocol::wire::NostrId;

use super::drafts;
use super::evidence::Evidence;
use super::places::{self, Destination, with_author};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{FILING_LIFETIME, FILINGS_AT_ONCE};
use crate::log::fold::Fold;
use crate::net::Incoming;
use crate::queue::Queue;
use crate::sync::Readiness;
use crate::{Draft, Event, Matter, Outcome, Refusal, Task, Work, WorkId};

#[derive(Debug)]
struct Flight {
    envelope: NostrId,
    copy: (usize, Destination),
    /// It is sealed afresh if it is not saved by then, so that a reader need not look further back for it.
    expires: Duration,
}

/// What goes out for a draft, while the staff stay as they are.
#[derive(Debug)]
struct Copies {
    staff: [u8; 32],
    entries: Vec<Entry>,
    /// Each with its place among the entries.
    left: VecDeque<(usize, Destination)>,
    flights: Vec<Flight>,
}

#[derive(Debug)]
struct Job {
    draft: Draft,
    evidence: Evidence,
    has_evidence: bool,
    copies: Option<Copies>,
}

/// An item that the queue must now end, or hold.
#[derive(Debug)]
pub struct Ended {
    pub id: WorkId,
    pub result: Result<Vec<Entry>, Refusal>,
}

#[derive(Debug, Default)]
pub struct Sending {
    jobs: BTreeMap<WorkId, Job>,
    tasks: BTreeMap<WorkId, Task>,
    /// Drafts wait for nothing but the relays' answers.
    pub is_working: bool,
}

impl Sending {
    pub fn note_task(&mut self, id: WorkId, task: Task) {
        self.tasks.insert(id, task);
    }

    /// Whether a copy may have gone out in this run.
    pub fn has_sealed(&self, id: WorkId) -> bool {
        self.jobs.get(&id).is_some_and(|job| job.copies.is_some())
    }

    pub fn receive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, incoming: &Incoming) {
        for Job { draft, evidence, .. } in self.jobs.values_mut() {
            if let Matter::Report(reported) = &draft.matter {
                evidence.receive((core, fold, keys), reported, incoming);
            }
        }
    }

    /// For an item that is cancelled, held or saved. A task ends with the last of its items, or with the first that fails.
    pub fn end(&mut self, core: &mut Core, id: WorkId, result: Result<Outcome, Refusal>) {
        if let Some(mut job) = self.jobs.remove(&id) {
            job.evidence.cancel(core);
            job.take_back(core);
        }
        let Some(task) = self.tasks.remove(&id) else { return };
        if result.is_err() || !self.tasks.values().any(|&other| other == task) {
            self.tasks.retain(|_, other| *other != task);
            core.io.emit(Event::Finished { task, result });
        }
    }

    pub fn drive(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        queue: &Queue,
        readiness: &Readiness,
    ) -> Vec<Ended> {
        let drafts = queue.active().filter_map(|item| match &item.work {
            Work::File(draft) if queue.is_read(item.id) => Some((item.id, draft)),
            _ => None,
        });
        for (id, draft) in drafts.take(FILINGS_AT_ONCE) {
            let new = || {
                let (draft, evidence) = ((**draft).clone(), Evidence::default());
                Job { draft, evidence, has_evidence: false, copies: None }
            };
            self.jobs.entry(id).or_insert_with(new);
        }
        self.is_working = !self.jobs.is_empty()
            && core.net.open().len() >= core.net.quorum()
            && !fold.authority.is_request_key_stale();
        let may_seal = self.is_working && readiness.may_sign() && readiness.knows_request_key();
        if self.is_working {
            core.net.attend(&core.io);
        }
        let ended = self.jobs.iter_mut().filter_map(|(&id, job)| {
            Some(Ended { id, result: job.advance((core, fold, keys), may_seal)? })
        });
        ended.collect()
    }
}

impl Job {
    fn advance(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        may_seal: bool,
    ) -> Option<Result<Vec<Entry>, Refusal>> {
        let staff = fold.authority.staff_version();
        if self.copies.as_ref().is_some_and(|copies| copies.staff != staff) {
            self.take_back(core);
        }
        if may_seal && self.copies.is_none() {
            if let Err(refusal) = drafts::check(&fold.authority, core.key(), &self.draft.matter) {
                return Some(Err(refusal));
            }
            if let Matter::Report(reported) = &self.draft.matter {
                // Without a write key nobody would copy it.
                keys.newest_write_key(fold)?;
                self.has_evidence =
                    self.has_evidence || self.evidence.poll(core, fold, keys, reported);
                self.has_evidence.then_some(())?;
            }
            let (entries, mut left) = (self.entries(core, fold), VecDeque::new());
            for (place, entry) in entries.iter().enumerate() {
                let all = places::to_write((core, fold, keys), entry, self.appellant(core))?;
                left.extend(all.into_iter().map(|destination| (place, destination)));
            }
            self.copies = Some(Copies { staff, entries, left, flights: Vec::new() });
        }
        let Copies { entries, left, flights, .. } = self.copies.as_mut()?;
        let enough = core.saved_acks().max(core.net.quorum());
        flights.retain(|flight| {
            if core.io.due(flight.expires) {
                core.net.withdraw(&flight.envelope);
                left.push_back(flight.copy);
            } else if core.net.acks(&flight.envelope) >= enough {
                core.net.release(flight.envelope, flight.expires);
            } else {
                return true;
            }
            false
        });
        while may_seal
            && flights.len() < FILINGS_AT_ONCE
            && let Some(copy @ (place, destination)) = left.pop_front()
        {
            // Staff can appoint something that is no key.
            if let Some(envelope) = places::seal((core, fold, keys), &entries[place], destination) {
                let expires = core.io.now + FILING_LIFETIME;
                core.io.wake_at(expires);
                let envelope = core.net.publish(Priority::Admission, envelope);
                flights.push(Flight { envelope, copy, expires });
            }
        }
        (left.is_empty() && flights.is_empty()).then(|| Ok(std::mem::take(entries)))
    }

    fn take_back(&mut self, core: &mut Core) {
        let flights = self.copies.take().into_iter().flat_map(|copies| copies.flights);
        flights.for_each(|flight| core.net.withdraw(&flight.envelope));
    }

    fn appellant(&self, core: &Core) -> Option<MemberKey> {
        match self.draft.matter {
            Matter::Appeal(_) => Some(core.key()),
            Matter::Decision { appellant, .. } => appellant,
            _ => None,
        }
    }

    /// A report has one for each version of its post, since two need not fit an envelope.
    fn entries(&self, core: &Core, fold: &Fold) -> Vec<Entry> {
        let (Draft { nonce, at_ms, text, matter }, author) = (self.draft.clone(), core.key());
        let seniors = |about| places::seniors_of(&fold.authority, about);
        let (readers, kinds) = match matter {
            Matter::Report(reported) => {
                let (about, post) = (reported.author, reported.post);
                let kinds = reported.versions.iter().map(|&(version, _)| {
                    let proof = self.evidence.proofs.get(&version).cloned().map(Box::new);
                    Kind::Report { about, post, version, proof }
                });
                (seniors(about), kinds.collect())
            }
            Matter::Appeal(ban) => (Vec::new(), vec![Kind::Appeal { ban }]),
            Matter::Decision { ruling, on, mut readers, .. } => {
                let is_for_all = readers.is_empty();
                readers.retain(|&key| fold.authority.has_powers(key));
                // Whatever a report says of its readers, this one could open it.
                if !is_for_all && !readers.contains(&author) {
                    readers = vec![author];
                }
                (readers, vec![Kind::Decision { ruling, on }])
            }
            Matter::Note(about) => {
                (with_author(seniors(about), author), vec![Kind::Note { about }])
            }
            Matter::Strike(about, note) => {
                (with_author(seniors(about), author), vec![Kind::Strike { about, note }])
            }
        };
        let entry = |kind| Entry {
            author,
            nonce,
            at_ms,
            readers: readers.clone(),
            text: text.clone(),
            kind,
        };
        kinds.into_iter().map(entry).collect()
    }
}
