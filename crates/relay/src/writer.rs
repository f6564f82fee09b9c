//! The one thread that changes the store. It commits events in groups, and only then says OK.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};

use crate::error::{Error, Refusal};
use crate::event::{Event, Id, Position, Verified, unix_now};
use crate::intake::Admission;
use crate::mailbox::{Letter, ReturnAddress};
use crate::relay::Shared;
use crate::store::{Outcome, Txn, Verdict};
use crate::term::Term;

/// When several publishers are at work, commits start at least this far apart: a sync costs far
/// more than an event does, and readers do not wait for it.
const COMMIT_GAP: Duration = Duration::from_millis(20);
const MAX_EVENTS_PER_COMMIT: usize = 4_096;
/// How often the disk's state and the age of events are looked at.
const UPKEEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Submission {
    pub from: ReturnAddress,
    pub event: Arc<Verified>,
    pub admission: Admission,
}

#[derive(Debug)]
pub struct Receipt {
    pub id: Id,
    pub bytes: usize,
    pub verdict: Verdict,
}

pub struct Writer<'a> {
    shared: &'a Shared,
    /// Why the last write failed, until the store has been opened afresh.
    failure: Option<Refusal>,
    /// Every event before this second is gone, so sweeps need not wade through its tombstones.
    expired_before: u64,
    /// The first stored tag that the horizon has not been told of.
    unsurveyed: Option<Term>,
    next_upkeep: Instant,
}

impl<'a> Writer<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self {
            shared,
            failure: None,
            expired_before: 0,
            unsurveyed: Some(Term::FIRST_TAG),
            next_upkeep: Instant::now(),
        }
    }

    pub fn run(mut self, submissions: &Receiver<Submission>) {
        let mut last_lone = None;
        loop {
            if self.next_upkeep <= Instant::now() {
                self.upkeep();
            }
            let first = match submissions.recv_deadline(self.next_upkeep) {
                Ok(first) => first,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let started = Instant::now();
            let rest = submissions.try_iter().take(MAX_EVENTS_PER_COMMIT - 1);
            let group: Vec<_> = [first].into_iter().chain(rest).collect();
            self.save(&group);
            let lone = (group.len() == 1).then_some(group[0].from);
            // One client that waits for each OK before it sends again would only be slowed down.
            let in_lockstep = std::mem::replace(&mut last_lone, lone) == lone && lone.is_some();
            if !in_lockstep && group.len() < MAX_EVENTS_PER_COMMIT {
                std::thread::sleep(COMMIT_GAP.saturating_sub(started.elapsed()));
            }
        }
    }

    fn save(&mut self, group: &[Submission]) {
        // An event admitted just before it came of age may belong to a second that has been swept.
        let dates = group.iter().map(|submission| submission.event.position.created_at());
        self.expired_before = dates.fold(self.expired_before, u64::min);

        let committed = match self.failure.clone() {
            Some(failure) => Err(failure),
            None => self.commit(group).map_err(|error| self.fail(error)),
        };
        let (verdicts, removed) =
            committed.unwrap_or_else(|failure| (vec![Err(failure); group.len()], vec![]));

        self.account(group.iter().map(|submission| submission.event.json.len()).sum());
        let Shared { pending, memory, .. } = self.shared;
        let mut undelivered = vec![];
        for (Submission { event, admission, .. }, verdict) in group.iter().zip(&verdicts) {
            if let Admission::New = admission {
                pending.release(&event.position);
            }
            match (admission, verdict) {
                (Admission::New, Ok(Outcome::New | Outcome::Duplicate)) => {}
                (Admission::New, _) => memory.forget(event),
                // If it is pending, this copy has overtaken one that was delivered.
                (_, Ok(Outcome::New)) if pending.get(&event.position).is_none() => {
                    memory.learn(event);
                    undelivered.push(event);
                }
                _ => {}
            }
        }
        // Only now, because some may have been pending too.
        removed.iter().for_each(|event| memory.forget(event));
        for mailbox in self.shared.mailboxes.iter().filter(|_| !undelivered.is_empty()) {
            mailbox.post(undelivered.iter().map(|&event| Letter::Event(event.clone())));
        }
        for (shard, mailbox) in self.shared.mailboxes.iter().enumerate() {
            let own = group
                .iter()
                .zip(&verdicts)
                .filter(|(submission, _)| submission.from.shard == shard);
            mailbox.post(own.map(|(Submission { from, event, .. }, verdict)| {
                let (id, bytes) = (event.position.id, event.json.len());
                Letter::Receipt(from.connection, Receipt { id, bytes, verdict: verdict.clone() })
            }));
        }
    }

    fn account(&self, finished: usize) {
        let stored = self.shared.store.tables().map(|tables| tables.stored_bytes());
        self.shared.pending.account(finished, stored.ok());
    }

    /// Also returns the events that were replaced or deleted.
    fn commit(&self, group: &[Submission]) -> Result<(Vec<Verdict>, Vec<Event>), Error> {
        let started = Instant::now();
        let tables = self.shared.store.tables()?;
        let mut txn = Txn::new(&tables);
        let verdicts = group.iter().map(|Submission { event, admission, .. }| match admission {
            Admission::Doubtful { room: Err(full) } => Ok(match txn.judge(event)? {
                Ok(Outcome::New) => Err(full.clone()),
                known => known,
            }),
            _ => txn.add(event),
        });
        let verdicts = verdicts.collect::<Result<_, _>>()?;
        let removed = txn.commit()?;
        self.shared.metrics.commits.add(1);
        self.shared.metrics.commit_microseconds.add(started.elapsed().as_micros() as usize);
        Ok((verdicts, removed))
    }

    fn fail(&mut self, error: Error) -> Refusal {
        tracing::error!(%error, "cannot write; refusing events until the database reopens");
        self.shared.metrics.storage_failures.add(1);
        let failure = self.failure.insert(error.into()).clone();
        *self.shared.storage_trouble.write() = Some(failure.clone());
        failure
    }

    fn upkeep(&mut self) {
        let Shared { store, config, storage_trouble, .. } = self.shared;
        let lacks = |reserve| store.has_room(reserve).is_ok_and(|room| !room);
        // A failed engine can still be read, so it stays until there is room to recover.
        let full = lacks(config.limits.min_free_bytes) || (self.failure.is_some() && lacks(None));
        if self.failure.is_some() && !full {
            match store.reopen() {
                Ok(()) => {
                    self.failure = None;
                    // The commit that failed may have reached the disk after all.
                    self.shared.memory.clear();
                }
                Err(error) => _ = self.fail(error),
            }
        }
        let trouble = full.then_some(Refusal::DiskFull).or_else(|| self.failure.clone());
        if std::mem::replace(&mut *storage_trouble.write(), trouble.clone()) != trouble {
            match trouble {
                Some(trouble) => tracing::warn!(%trouble, "refusing events"),
                None => tracing::info!("taking events again"),
            }
        }
        self.next_upkeep = Instant::now() + UPKEEP_EVERY;
        if let (Some(retention), None) = (config.limits.retention, &self.failure)
            && let Err(error) = self.expire(unix_now().saturating_sub(retention.as_secs()))
        {
            self.fail(error);
        }
        self.account(0);
        if let Err(error) = self.survey() {
            tracing::warn!(%error, "cannot read the index");
        }
    }

    /// Enters a few milliseconds' worth of the stored tags into the horizon.
    fn survey(&mut self) -> Result<(), Error> {
        let horizon = &self.shared.memory.horizon;
        let until = Instant::now() + COMMIT_GAP / 2;
        while let Some(from) = self.unsurveyed {
            if until < Instant::now() {
                self.next_upkeep = until;
                return Ok(());
            }
            let tables = self.shared.store.tables()?;
            self.unsurveyed = tables.survey_tags(from, |term, date| horizon.raise(term, date))?;
        }
        horizon.set_complete();
        Ok(())
    }

    /// Removes one commit's worth of the events before `second`, oldest first.
    fn expire(&mut self, second: u64) -> Result<(), Error> {
        let from = self.expired_before;
        if second <= from {
            return Ok(());
        }
        let tables = self.shared.store.tables()?;
        let mut txn = Txn::new(&tables);
        let old = tables.events(Position::first_of(second - 1)..=Position::last_of(from));
        let (mut count, mut reached) = (0, second);
        for entry in old.rev() {
            let (position, json) = entry?;
            if count == MAX_EVENTS_PER_COMMIT {
                reached = position.created_at();
                self.next_upkeep = Instant::now();
                break;
            }
            txn.remove(Event::from_stored(&json).ok_or(Error::Damaged)?)?;
            count += 1;
        }
        txn.commit()?.iter().for_each(|removed| self.shared.memory.forget(removed));
        self.expired_before = reached;
        self.shared.metrics.expired_events.add(count);
        Ok(())
    }
}
