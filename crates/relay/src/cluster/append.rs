//! The thread that appends a process's events and barriers to the log, and says OK once the brokers have synced them.
//!
//! One batch is under way at a time, and the next gathers meanwhile. A broker serves a connection's requests one by one, and syncs
//! its disk for each, so more would only stand in line.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, never, select};
use foldhash::HashMap;

use super::kafka::{Delivery, Head, SpentAt};
use super::{Link, Record};
use crate::error::{Error, Refusal};
use crate::event::{Class, Event, Id, Verified};
use crate::intake::Admission;
use crate::mailbox::Letter;
use crate::rate::Bucket;
use crate::relay::Shared;
use crate::store::{Outcome, Txn, Verdict};
use crate::writer::{Receipt, Submission};

/// Barriers start at least this far apart, however many requests wait, since the log keeps each for good.
const BARRIER_GAP: Duration = Duration::from_millis(10);
/// And at most this far, so that a quiet process notices an outage.
const HEARTBEAT: Duration = Duration::from_secs(1);

/// The log keeps every version of a replaceable event, so only this much of them is free. It is about what barriers can add.
const FREE_REWRITE_BYTES_PER_S: f64 = 8e3;
const FREE_REWRITE_BYTES_AT_ONCE: f64 = 8e6;

/// Stands for the records whose answer nobody waits for.
const UNWATCHED: usize = 0;

/// An event that this process has appended, and may not have read back yet.
enum Appended {
    /// The first of these pays for it.
    Awaited(Vec<Submission>),
    Acknowledged,
}

struct Appender<'a> {
    shared: &'a Shared,
    link: &'a Link,
    head: Head,
    /// The next batch, with the number of each record.
    gathered: Vec<(usize, Record, Option<SpentAt>)>,
    /// How many records of the last one are unanswered.
    under_way: usize,
    appended: HashMap<Id, Appended>,
    /// What each number was sent with, and when.
    sent: HashMap<usize, (Id, Instant)>,
    last_number: usize,
    /// By rising offset.
    acknowledged: VecDeque<(u64, Id)>,
    free_rewrites: Bucket,
}

/// Ends when the last shard has dropped its sender.
pub(super) fn run(
    shared: &Shared,
    link: &Link,
    head: Head,
    submissions: &Receiver<Submission>,
) -> Result<(), Error> {
    let deliveries = head.deliveries.clone();
    let (gathered, under_way, appended, sent, acknowledged) = Default::default();
    let last_number = UNWATCHED;
    let mut appender = Appender {
        shared,
        link,
        head,
        gathered,
        under_way,
        appended,
        sent,
        last_number,
        acknowledged,
        free_rewrites: Bucket::full(
            FREE_REWRITE_BYTES_PER_S,
            FREE_REWRITE_BYTES_AT_ONCE,
            Instant::now(),
        ),
    };
    let (mut started_at, mut is_wanted, unwatched) = (Instant::now(), true, never());
    loop {
        if appender.under_way == 0 {
            submissions.try_iter().take(submissions.len()).for_each(|each| appender.submit(each));
            if started_at.elapsed() >= gap(is_wanted) {
                appender.start_round()?;
                (started_at, is_wanted) = (Instant::now(), false);
            }
            appender.send_batch();
        }
        let wait = match appender.under_way {
            0 => gap(is_wanted).saturating_sub(started_at.elapsed()),
            _ => HEARTBEAT,
        };
        select! {
            recv(submissions) -> submission => match submission {
                Ok(submission) => appender.submit(submission),
                Err(_) => return Ok(()),
            },
            recv(deliveries) -> delivery => delivery.into_iter().for_each(|each| appender.delivered(each)),
            recv(if is_wanted { &unwatched } else { &link.wanted.1 }) -> _ => is_wanted = true,
            default(wait) => {}
        }
    }
}

fn gap(is_wanted: bool) -> Duration {
    if is_wanted { BARRIER_GAP } else { HEARTBEAT }
}

impl Appender<'_> {
    fn start_round(&mut self) -> Result<(), Error> {
        // Whoever asks from here on wants the round after this one, and leaves a new token.
        _ = self.link.wanted.1.try_recv();
        let round = self.link.started.fetch_add(1, SeqCst) + 1;
        self.gathered.push((
            UNWATCHED,
            Record::Barrier { process: self.link.process, round },
            None,
        ));
        self.forget_what_was_read_back();
        self.head.fatal_error().map_or(Ok(()), Err)
    }

    fn send_batch(&mut self) {
        self.under_way = self.gathered.len();
        self.gathered
            .drain(..)
            .for_each(|(number, record, spent)| self.head.send(number, &record, spent.as_ref()));
    }

    fn submit(&mut self, mut submission: Submission) {
        let id = submission.event.position.id;
        let verdict = match self.appended.get_mut(&id) {
            Some(Appended::Awaited(waiting)) => return waiting.push(submission),
            Some(Appended::Acknowledged) => Ok(Outcome::Duplicate),
            None if submission.event.json.len() > self.head.max_event_bytes => {
                Err(Refusal::TooLarge(self.head.max_event_bytes))
            }
            None => self
                .judge(&submission.event)
                .unwrap_or_else(|error| Err(self.shared.refusal(error))),
        };
        match (verdict, &submission.admission) {
            (Ok(Outcome::New), Admission::Doubtful { room: Err(full) }) => {
                self.answer(&submission, Err(full.clone()))
            }
            (Ok(Outcome::New), _) => {
                self.last_number += 1;
                let json = String::from_utf8_lossy(&submission.event.json).into_owned();
                let record = match submission.admission {
                    Admission::Listing => Record::Listing(json),
                    _ => Record::Event(json),
                };
                if let Some(replaced) = self.replaced_by(&submission.event) {
                    submission.charge.deduct(&replaced, &mut self.free_rewrites);
                }
                let spent = submission.charge.spent().map(|spent| (self.link.process, spent));
                self.gathered.push((self.last_number, record, spent));
                self.sent.insert(self.last_number, (id, Instant::now()));
                self.appended.insert(id, Appended::Awaited(vec![submission]));
            }
            (verdict, _) => self.answer(&submission, verdict),
        }
    }

    /// What the store would say. All that it holds is in the log, so a replay need not make the log longer.
    fn judge(&self, event: &Verified) -> Result<Verdict, Error> {
        let Shared { memory, pending, store, config, log, .. } = self.shared;
        if event.is_ephemeral() {
            let is_known = event
                .envelope
                .iter()
                .any(|each| log.read().find(&each.summary.id.short()).is_some());
            Ok(Ok(if is_known { Outcome::Duplicate } else { Outcome::New }))
        } else if memory.seen.is_new(event) && !matches!(event.class, Class::Deletion(_)) {
            Ok(Ok(Outcome::New))
        } else if pending.get(&event.position).is_some() {
            Ok(Ok(Outcome::Duplicate))
        } else {
            // It is never committed.
            Txn::new(&*store.tables()?).within(&config.limits).add(event)
        }
    }

    /// [`Self::judge`] has just read the same, and reported any failure.
    fn replaced_by(&self, event: &Event) -> Option<Event> {
        let Class::Replaceable(slot) = &event.class else { return None };
        Txn::new(&*self.shared.store.tables().ok()?).holder(slot).ok()?
    }

    fn delivered(&mut self, (number, offset): Delivery) {
        self.under_way -= 1;
        let Some((id, sent_at)) = self.sent.remove(&number) else { return };
        let Some(Appended::Awaited(waiting)) = self.appended.remove(&id) else { return };
        let mut verdict = match offset {
            Ok(offset) => {
                self.shared.metrics.log_appends.add(1);
                self.shared
                    .metrics
                    .log_append_microseconds
                    .add(sent_at.elapsed().as_micros() as usize);
                self.appended.insert(id, Appended::Acknowledged);
                self.acknowledged.push_back((offset, id));
                Ok(Outcome::New)
            }
            Err(error) => {
                tracing::debug!(%error, "cannot append an event");
                Err(Refusal::LogOutOfReach)
            }
        };
        for submission in &waiting {
            self.answer(submission, verdict.clone());
            verdict = verdict.map(|_| Outcome::Duplicate);
        }
    }

    fn forget_what_was_read_back(&mut self) {
        let read = self.shared.log.read().head();
        while let Some((_, id)) = self.acknowledged.pop_front_if(|(offset, _)| *offset < read) {
            self.appended.remove(&id);
        }
    }

    fn answer(&self, Submission { from, event, charge, .. }: &Submission, verdict: Verdict) {
        charge.settle(verdict == Ok(Outcome::New));
        let (id, bytes) = (event.position.id, event.json.len());
        self.link.queued_bytes.fetch_sub(bytes, SeqCst);
        self.shared.mailboxes[from.shard]
            .post([Letter::Receipt(from.connection, Receipt { id, bytes, verdict })]);
    }
}
