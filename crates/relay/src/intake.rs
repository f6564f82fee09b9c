//! Decides whether a published event is taken, and keeps it findable until it is on disk.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::error::Refusal;
use crate::event::{Position, Verified, unix_now};
use crate::filter::Filter;
use crate::limits::MAX_QUEUED_BYTES;
use crate::relay::Shared;
use crate::store::{Outcome, Txn};

#[derive(Debug)]
pub enum Admission {
    /// There is nothing to do but to say OK.
    Known(Outcome),
    /// To be delivered and acknowledged at once.
    Ephemeral,
    /// To be delivered at once, and acknowledged by the writer.
    New,
    /// Already on its way to the disk. The writer acknowledges it once it is there.
    Repeated,
}

pub fn admit(shared: &Shared, event: &Arc<Verified>) -> Result<Admission, Refusal> {
    let limits = &shared.config.limits;
    limits.check_date(event.position.created_at(), unix_now())?;
    if shared.mailboxes.iter().any(|mailbox| mailbox.event_bytes() > MAX_QUEUED_BYTES) {
        return Err(Refusal::Overloaded);
    }
    if event.is_ephemeral() {
        return Ok(Admission::Ephemeral);
    }

    let tables = shared.store.tables()?;
    match Txn::new(&tables).judge(event)?? {
        Outcome::New => {}
        known => return Ok(Admission::Known(known)),
    }
    if let Some(trouble) = &*shared.storage_trouble.read() {
        return Err(trouble.clone());
    }
    let mut pending = shared.pending.0.write();
    let wanted = pending.bytes + event.json.len();
    let Entry::Vacant(place) = pending.events.entry(event.position) else {
        return Ok(Admission::Repeated);
    };
    if wanted > MAX_QUEUED_BYTES {
        return Err(Refusal::Overloaded);
    }
    if limits.max_storage_bytes.is_some_and(|quota| tables.stored_bytes() + wanted as u64 > quota) {
        return Err(Refusal::QuotaFull);
    }
    place.insert(event.clone());
    pending.bytes = wanted;
    // Under the lock, so that no query sees the event in one place and not in the other.
    shared.memory.learn(event);
    Ok(Admission::New)
}

/// Events that subscribers may already have heard of, but that the store does not show yet.
#[derive(Debug, Default)]
pub struct Pending(RwLock<PendingEvents>);

#[derive(Debug, Default)]
struct PendingEvents {
    events: BTreeMap<Position, Arc<Verified>>,
    bytes: usize,
}

impl Pending {
    pub fn get(&self, position: &Position) -> Option<Arc<Verified>> {
        self.0.read().events.get(position).cloned()
    }

    pub fn matches(&self, filter: &Filter) -> Vec<Position> {
        let pending = self.0.read();
        pending
            .events
            .values()
            .filter(|event| filter.matches(event))
            .map(|event| event.position)
            .collect()
    }

    /// Returns whether the event was pending.
    pub fn release(&self, position: &Position) -> bool {
        let mut pending = self.0.write();
        let released = pending.events.remove(position);
        released.inspect(|event| pending.bytes -= event.json.len()).is_some()
    }
}
