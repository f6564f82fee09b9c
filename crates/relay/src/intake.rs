//! Decides whether a published event is taken, and keeps it findable until it is on disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossbeam_channel::Sender;
use parking_lot::{RwLock, RwLockWriteGuard};

use crate::error::Refusal;
use crate::event::{Position, Verified, unix_now};
use crate::feeds::{Arrival, Millis};
use crate::filter::Filter;
use crate::limits::{MAX_QUEUED_BYTES, PENDING_PER_LOOK};
use crate::mailbox::ReturnAddress;
use crate::quota::{Charge, Payer};
use crate::relay::Shared;
use crate::writer::Submission;

#[derive(Debug, Clone)]
pub enum Admission {
    /// To be delivered and acknowledged at once.
    Ephemeral,
    /// To be delivered at once, and acknowledged by the writer. An envelope has its place in the log.
    New(Option<Arrival>),
    /// Only the store can tell. If the writer finds it new, it is delivered then, or refused if there was no room.
    Doubtful { room: Result<(), Refusal> },
    /// A pass whose listing has been taken. Nobody is sent it, and it is acknowledged once a restart would not undo it.
    Listing,
}

pub fn admit_listing(
    shared: &Shared,
    event: &Arc<Verified>,
    from: ReturnAddress,
    to_writer: &Sender<Submission>,
) -> Result<Admission, Refusal> {
    let (admission, charge) = (Admission::Listing, Charge::default());
    let submission = Submission { from, event: event.clone(), admission, charge };
    match &shared.cluster {
        Some(link) => link.submit(submission, to_writer)?,
        None => {
            shared.pending.lock().bytes += event.json.len();
            to_writer.send(submission).map_err(|_| Refusal::StorageFailed)?;
        }
    }
    Ok(Admission::Listing)
}

/// Passes an event that is to be stored on to the writer. Runs on a shard, so it never reads the store.
pub fn admit(
    shared: &Shared,
    event: &Arc<Verified>,
    from: ReturnAddress,
    payer: Payer<'_>,
    to_writer: &Sender<Submission>,
) -> Result<Admission, Refusal> {
    shared.config.limits.check_date(event, unix_now())?;
    // No crowd may get a ban refused. Anyone can replay one, but only its first copy is new.
    let may_wait =
        || !(shared.quotas.is_by_listed_staff(event) && shared.memory.seen.is_new(event));
    if (shared.mailboxes.iter().any(|mailbox| mailbox.event_bytes() > MAX_QUEUED_BYTES)
        || shared.log.read().excess_bytes() > MAX_QUEUED_BYTES)
        && may_wait()
    {
        return Err(Refusal::Overloaded);
    }
    if let Some(link) = &shared.cluster {
        return link.admit(shared, event, from, payer, to_writer);
    }
    if event.is_ephemeral() {
        if let Some(envelope) = &event.envelope {
            let mut log = shared.log.write();
            // Anyone who has seen it can publish it again, and a feed would carry every copy.
            if log.find(&envelope.summary.id.short()).is_none() {
                log.append(envelope);
            }
        }
        return Ok(Admission::Ephemeral);
    }

    let trouble = shared.storage_trouble.read().clone();
    let mut pending = shared.pending.lock();
    let wanted = pending.bytes + event.json.len();
    if wanted > MAX_QUEUED_BYTES && (wanted > 2 * MAX_QUEUED_BYTES || may_wait()) {
        return Err(Refusal::Overloaded);
    }
    let (room, charge) =
        find_room(shared, trouble, payer, event, pending.stored + pending.bytes as u64);
    let is_new = shared.memory.seen.is_new(event);
    if is_new {
        room.clone()?;
    }
    // All under the lock, so that no event is new to two shards, or seen by a query in one place and not in the other, and
    // so that the writer gets envelopes in the order of their offsets.
    pending.bytes = wanted;
    shared.memory.expect(event);
    let admission = if is_new {
        pending.accept(shared, event, Millis::MAX)
    } else {
        Admission::Doubtful { room }
    };
    let submission =
        Submission { from, event: event.clone(), admission: admission.clone(), charge };
    to_writer.send(submission).map_err(|_| Refusal::StorageFailed)?;
    Ok(admission)
}

/// Holds room for an event, or says why there is none. `taken` is what is stored or on its way.
pub fn find_room(
    shared: &Shared,
    trouble: Option<Refusal>,
    payer: Payer<'_>,
    event: &Verified,
    taken: u64,
) -> (Result<(), Refusal>, Charge) {
    let quota = shared.config.limits.max_storage_bytes;
    let quota_left = quota.map_or(u64::MAX, |quota| quota.saturating_sub(taken));
    let refusal = trouble.or((quota_left < event.json.len() as u64).then_some(Refusal::QuotaFull));
    match refusal.map_or_else(|| shared.quotas.charge(payer, event, quota_left, unix_now()), Err) {
        Ok(charge) => (Ok(()), charge),
        Err(refusal) => (Err(refusal), Charge::default()),
    }
}

/// Events that subscribers may already have heard of, but that the store does not show yet.
#[derive(Debug, Default)]
pub struct Pending(RwLock<PendingEvents>);

#[derive(Debug, Default)]
pub struct PendingEvents {
    events: BTreeMap<Position, Arc<Verified>>,
    /// Of all that is with the writer, the doubtful included.
    pub bytes: usize,
    /// The store's bytes, kept here so that the quota never counts an event in both.
    stored: u64,
}

impl PendingEvents {
    pub fn contains(&self, position: &Position) -> bool {
        self.events.contains_key(position)
    }

    /// Makes an event that is known to be new visible to queries and feeds, as having arrived `at` that time or now if that is sooner.
    pub fn accept(&mut self, shared: &Shared, event: &Arc<Verified>, at: Millis) -> Admission {
        self.events.insert(event.position, event.clone());
        shared.memory.learn(event);
        Admission::New(
            event.envelope.as_ref().map(|envelope| shared.log.write().append_at(envelope, at)),
        )
    }
}

impl Pending {
    /// While this is held, no shard admits an event.
    pub fn lock(&self) -> RwLockWriteGuard<'_, PendingEvents> {
        self.0.write()
    }

    pub fn get(&self, position: &Position) -> Option<Arc<Verified>> {
        self.0.read().events.get(position).cloned()
    }

    /// Lets go of the lock now and then: behind a slow disk there are many, and shards need it for every event.
    pub fn matches(&self, filter: &Filter) -> Vec<Position> {
        let (mut found, mut from) = (vec![], Some(Position::first_of(filter.until)));
        while let Some(first) = from {
            let pending = self.0.read();
            let mut events = (pending.events.range(first..).map(|(_, event)| event))
                .take_while(|event| event.position.created_at() >= filter.since);
            let look = events.by_ref().take(PENDING_PER_LOOK);
            found.extend(look.filter(|event| filter.matches(event)).map(|event| event.position));
            from = events.next().map(|event| event.position);
        }
        found
    }

    pub fn positions(&self) -> Vec<Position> {
        self.0.read().events.keys().copied().collect()
    }

    pub fn release(&self, position: &Position) {
        self.0.write().events.remove(position);
    }

    /// The writer is done with `finished` bytes, and the store now has `stored`, if it is open.
    pub fn account(&self, finished: usize, stored: Option<u64>) {
        let mut pending = self.0.write();
        pending.bytes -= finished;
        pending.stored = stored.unwrap_or(pending.stored);
    }

    /// Of all that is with the writer.
    pub fn bytes(&self) -> usize {
        self.0.read().bytes
    }

    pub fn stored_bytes(&self) -> u64 {
        self.0.read().stored
    }
}
