//! The thread that reads the log into a running process: its feeds, its subscriptions and its store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use folkmoot_feeds::{Envelope, Key, NostrId};

use super::kafka::{Head, Logged, Mark, Tail};
use super::{Identity, Link, Record, append};
use crate::error::Error;
use crate::event::Verified;
use crate::feeds::Compact;
use crate::folder;
use crate::intake::Admission;
use crate::limits::MAX_QUEUED_BYTES;
use crate::mailbox::{Letter, Mailbox, ReturnAddress};
use crate::quota::Charge;
use crate::relay::Shared;
use crate::writer::Submission;

/// How often it looks whether the process is stopping, and whether the writer has caught up.
const QUIET_WAIT: Duration = Duration::from_millis(100);
const BUSY_WAIT: Duration = Duration::from_millis(2);
/// Shards are told of new events after this many, if no pause comes first.
const EVENTS_PER_POST: usize = 64;
/// Enough for 3,000 messages a second, even if a turn of the shard takes 80 ms.
const LEAST_MAIL_BYTES: usize = 256 << 10;

/// Runs the appender beside it. Once either has ended, the process must stop.
pub(super) fn run(
    shared: &Shared,
    identity: Identity,
    (head, tail): (Head, Tail),
    (submissions, to_writer): (Receiver<Submission>, Sender<Submission>),
) {
    let link = shared.cluster.as_ref().expect("a process that has joined has a link");
    let ended = |outcome: Result<(), Error>| {
        link.has_ended.store(true, SeqCst);
        let Err(error) = outcome else { return };
        tracing::error!(%error, "this process must start again");
        if matches!(error, Error::LogDiverged)
            && let Err(error) = folder::mark(&shared.config.data, folder::DIVERGED)
        {
            tracing::error!(%error, "cannot note that the log has lost records");
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(move || ended(append::run(shared, link, head, &submissions)));
        ended(Follower::new(shared, link, identity, to_writer).run(tail));
    });
}

struct Follower<'a> {
    shared: &'a Shared,
    link: &'a Link,
    identity: Identity,
    to_writer: Sender<Submission>,
    /// Takes the offset of every record that is not a new envelope. It has no address, so it matches nothing.
    blank: Arc<Compact>,
    /// Not yet posted to the shards.
    fresh: Vec<Arc<Verified>>,
    /// The bytes given to the writer so far, and how many of them it must have finished before queries see all that has been read.
    submitted: u64,
    unseen_until: u64,
    /// The rounds that have been read back, each with `unseen_until` as it was then.
    barriers: VecDeque<(u64, u64)>,
}

impl<'a> Follower<'a> {
    fn new(
        shared: &'a Shared,
        link: &'a Link,
        identity: Identity,
        to_writer: Sender<Submission>,
    ) -> Self {
        let (addresses, write, content, signature) = Default::default();
        let blank = Envelope {
            ephemeral: true,
            author: Key([0; 32]),
            created_at: 0,
            addresses,
            write,
            bucket: 0,
            content,
            signature,
        };
        let blank = Arc::new(Compact::new(NostrId([0; 32]), blank));
        let (fresh, submitted, unseen_until, barriers) = Default::default();
        Self { shared, link, identity, to_writer, blank, fresh, submitted, unseen_until, barriers }
    }

    fn run(mut self, mut tail: Tail) -> Result<(), Error> {
        while !self.link.has_ended.load(SeqCst) {
            if self.is_ahead_of_the_others() {
                std::thread::sleep(BUSY_WAIT);
            } else {
                let mut wait = if self.barriers.is_empty() { QUIET_WAIT } else { BUSY_WAIT };
                for _ in 0..EVENTS_PER_POST {
                    let Some(logged) = tail.poll(std::mem::take(&mut wait))? else { break };
                    self.take(logged)?;
                }
            }
            self.tell_shards();
        }
        Ok(())
    }

    /// The log can wait, so nothing is refused or dropped for a slow disk or a busy shard.
    fn is_ahead_of_the_others(&self) -> bool {
        let Shared { pending, mailboxes, storage_trouble, config, metrics, .. } = self.shared;
        // A shard queues all its mail for NIP-01 subscribers before it writes any, and would drop them for the memory that takes.
        let most_mail = config.limits.client_memory_bytes / 4 / metrics.subscriptions.get().max(1);
        let most_mail = most_mail.clamp(LEAST_MAIL_BYTES, MAX_QUEUED_BYTES / 2);
        mailboxes.iter().any(|mailbox| mailbox.event_bytes() > most_mail)
            || pending.lock().bytes > MAX_QUEUED_BYTES / 2
            || storage_trouble.read().is_some()
    }

    fn take(&mut self, Logged { mark, record, spent }: Logged) -> Result<(), Error> {
        let (Mark { offset, at, .. }, quotas) = (mark, &self.shared.quotas);
        self.link.followed.write(&mark)?;
        match spent {
            Some((process, _)) if process == self.link.process => quotas.pass_logged(offset),
            Some((_, spent)) => quotas.count_logged(offset, &spent),
            None => {}
        }
        match record {
            Record::Event(json) => self.take_event(Arc::new(Verified::from_log(&json)?), at)?,
            // No later start reads these records again.
            Record::Listing(json) => {
                quotas.take_logged_listing(&json);
                quotas.save_rights()?;
            }
            Record::Listed(signer, listing) => {
                quotas.take_listing(signer, &listing);
                quotas.save_rights()?;
            }
            Record::Barrier { process, round } if process == self.link.process => {
                self.barriers.push_back((round, self.unseen_until));
            }
            Record::Begin(next) | Record::Fill(next)
                if self.identity.generation < next.generation =>
            {
                return Err(Error::Log("another process has found that it lacks records".into()));
            }
            _ => {}
        }
        let mut log = self.shared.log.write();
        if log.head() == offset {
            log.append_at(&self.blank, at);
        }
        Ok(())
    }

    fn take_event(&mut self, event: Arc<Verified>, at: u64) -> Result<(), Error> {
        let Shared { memory, pending, store, log, .. } = self.shared;
        if event.is_ephemeral() {
            let mut log = log.write();
            if let Some(envelope) =
                event.envelope.as_ref().filter(|each| log.find(&each.summary.id.short()).is_none())
            {
                log.append_at(envelope, at);
            }
            self.fresh.push(event);
            return Ok(());
        }
        // Two processes can each be sent the same event. The writer moves an event from the first of these places to the second.
        let is_new = memory.seen.is_new(&event);
        if !is_new
            && (pending.get(&event.position).is_some()
                || store.tables()?.contains(&event.position)?)
        {
            return Ok(());
        }
        let mut pending = pending.lock();
        pending.bytes += event.json.len();
        self.submitted += event.json.len() as u64;
        memory.expect(&event);
        let admission = match is_new || event.envelope.is_some() {
            true => {
                self.fresh.push(event.clone());
                pending.accept(self.shared, &event, at)
            }
            false => Admission::Doubtful { room: Ok(()) },
        };
        if event.envelope.is_none() {
            self.unseen_until = self.submitted;
        }
        let submission = Submission {
            from: ReturnAddress::nobody(),
            event,
            admission,
            charge: Charge::default(),
        };
        self.to_writer.send(submission).map_err(|_| Error::Closed)
    }

    fn tell_shards(&mut self) {
        let finished = self.submitted - self.shared.pending.lock().bytes as u64;
        let passed =
            std::iter::from_fn(|| self.barriers.pop_front_if(|(_, needed)| *needed <= finished));
        let passed = passed.map(|(round, _)| round).max();
        for mailbox in self.shared.mailboxes.iter().filter(|_| !self.fresh.is_empty()) {
            mailbox.post(self.fresh.iter().cloned().map(Letter::Event));
        }
        self.fresh.clear();
        if let Some(round) = passed {
            self.link.passed.fetch_max(round, SeqCst);
            *self.link.passed_at.lock() = Instant::now();
            self.shared.mailboxes.iter().for_each(Mailbox::wake);
        }
    }
}
