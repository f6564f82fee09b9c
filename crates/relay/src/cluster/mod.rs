//! One relay on several machines. docs/guides/cluster.md describes it, and journal/a-relay-on-several-machines.md has the reasons.
//!
//! The processes share one Kafka partition. Each verifies what it is sent, and `append`s it there. Each also `follow`s the partition
//! into its own store, which serves its readers. An envelope's offset is its offset in the partition, so a position holds on every
//! process. Before a process listens, it has to `join`.
//!
//! A process knows that it has reached the log's end only by appending a *barrier*, and reading that back. Requests wait for one.
#![cfg_attr(not(feature = "kafka"), allow(dead_code))]

#[cfg(feature = "kafka")]
mod append;
#[cfg(feature = "kafka")]
mod follow;
#[cfg(feature = "kafka")]
mod join;
#[cfg(feature = "kafka")]
mod kafka;
#[cfg(feature = "kafka")]
mod unlogged;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use folkmoot_feeds::{Incarnation, Key, Listing, Position};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

#[cfg(feature = "kafka")]
pub use self::join::join;
use crate::disk::Slot;
use crate::error::Refusal;
use crate::event::Verified;
use crate::intake::{Admission, find_room};
use crate::limits::MAX_QUEUED_BYTES;
use crate::mailbox::ReturnAddress;
use crate::quota::{Extract, Payer};
use crate::relay::Shared;
use crate::store::Birth;
use crate::writer::Submission;

/// Losing a broker stops the log for up to 3 s. After this long a process sends its readers away, to find one that still has it.
const OUT_OF_REACH: Duration = Duration::from_secs(4);

/// Where the processes of one relay keep their shared log.
#[derive(Debug, Clone)]
pub struct Kafka {
    /// `host:port` of each broker, with commas between.
    pub brokers: String,
    /// It is made if need be.
    pub topic: String,
}

/// Names one history of the log. Offsets may be reused after a loss, so every loss begins a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    generation: u64,
    incarnation: Incarnation,
    created_at: u64,
}

/// Says that a history began with events, though not with every one that its URL may have acknowledged.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Restored {
    history: Identity,
    backed_up_at: Option<u64>,
}

/// Appends the shards' submissions, and passes what the log holds to the writer, until the shards have stopped or that fails.
pub type Run = Box<dyn FnOnce(&Shared, Receiver<Submission>, Sender<Submission>) + Send>;

/// A process that has caught up with the log.
pub struct Member {
    /// The cluster's incarnation, and the offset from which this process follows the log.
    pub position: Position,
    pub birth: Birth,
    /// When the backup was made that the history began as.
    pub backed_up_at: Option<u64>,
    pub link: Link,
    pub run: Run,
}

#[cfg(not(feature = "kafka"))]
pub fn join(_: &crate::Config, _: &Kafka) -> Result<(crate::store::Store, Member), crate::Error> {
    Err(crate::Error::Log(
        "this program was built without Kafka; build it with `make build FEATURES=kafka`".into(),
    ))
}

/// What the log holds.
#[derive(Debug, Serialize, Deserialize)]
enum Record {
    /// The JSON of a verified event.
    Event(String),
    /// The same for a pass whose listing was taken.
    Listing(String),
    Barrier {
        process: u64,
        round: u64,
    },
    /// It counts only if its generation is the highest so far, so any number of processes can propose the next one.
    Begin(Identity),
    /// The same, by a process that has events to append. Nobody serves that history until it is [`Self::Filled`].
    Fill(Identity),
    Filled(Identity),
    /// A listing that the filling process had taken, with its signer.
    Listed(Key, Listing),
    /// What it had charged to the shares.
    Counted(Extract),
    /// It comes just before the proposal that it is about.
    Restored(Restored),
}

/// What a process's threads know of the log.
#[derive(Debug)]
pub struct Link {
    /// A random name for this run of this process.
    process: u64,
    /// The last round of barriers that has been appended, and the last that has been read back.
    started: AtomicU64,
    passed: AtomicU64,
    passed_at: Mutex<Instant>,
    /// Holds a token while a request waits for a round that has not started.
    wanted: (Sender<()>, Receiver<()>),
    /// Of the events that have been admitted, and not yet answered.
    queued_bytes: AtomicUsize,
    /// This process will read no more of the log.
    has_ended: AtomicBool,
    /// Names the last record that has been read, so that the next start can tell whether the log still has it.
    pub followed: Slot,
}

impl Link {
    fn new(process: u64, followed: Slot) -> Self {
        let (started, passed, queued_bytes, has_ended) = Default::default();
        let (passed_at, wanted) = (Mutex::new(Instant::now()), crossbeam_channel::bounded(1));
        Self { process, started, passed, passed_at, wanted, queued_bytes, has_ended, followed }
    }

    /// Once [`Self::passed`] has reached the result, this process has all that any process had acknowledged by now.
    pub fn next_round(&self) -> u64 {
        let round = self.started.load(SeqCst) + 1;
        _ = self.wanted.0.try_send(());
        round
    }

    pub fn passed(&self) -> u64 {
        self.passed.load(SeqCst)
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(SeqCst)
    }

    pub fn is_out_of_reach(&self) -> bool {
        self.has_ended() || self.passed_at.lock().elapsed() > OUT_OF_REACH
    }

    /// Passes an event on to be appended. Nobody is sent it before it has come back from the log.
    pub fn admit(
        &self,
        shared: &Shared,
        event: &Arc<Verified>,
        from: ReturnAddress,
        payer: Payer<'_>,
        to_appender: &Sender<Submission>,
    ) -> Result<Admission, Refusal> {
        let queued = self.queued_bytes.load(SeqCst);
        if self.is_out_of_reach() {
            return Err(Refusal::LogOutOfReach);
        } else if queued
            > MAX_QUEUED_BYTES * (1 + usize::from(shared.quotas.is_by_listed_staff(event)))
        {
            return Err(Refusal::Overloaded);
        }
        // The log keeps ephemeral events too, so they are charged like any other.
        let (trouble, taken) =
            (shared.storage_trouble.read().clone(), shared.pending.stored_bytes() + queued as u64);
        let (room, charge) = find_room(shared, trouble, payer, event, taken);
        let admission = Admission::Doubtful { room };
        let submission =
            Submission { from, event: event.clone(), admission: admission.clone(), charge };
        self.submit(submission, to_appender).map(|()| admission)
    }

    pub fn submit(
        &self,
        submission: Submission,
        to_appender: &Sender<Submission>,
    ) -> Result<(), Refusal> {
        self.queued_bytes.fetch_add(submission.event.json.len(), SeqCst);
        to_appender.send(submission).map_err(|_| Refusal::LogOutOfReach)
    }
}
