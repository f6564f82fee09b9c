//! The little that a feed must know of envelopes that are no longer in memory.
//!
//! It is read from the disk once, kept up to date by the log, and shared by everyone who asks. So thousands of readers who
//! open a feed under the same new write key cost one lookup between them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use folkmoot_feeds::{Address, Key};

use super::{Arrival, Compact, Millis};
use crate::error::Error;
use crate::relay::Shared;

/// Something that envelopes are looked up by.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Topic {
    Address(Address),
    WriteKey(Key),
}

impl Topic {
    pub fn all_of(envelope: &Compact) -> impl Iterator<Item = Self> {
        let addresses = envelope.addresses.iter().copied().map(Self::Address);
        addresses.chain(envelope.summary.write_key.map(Self::WriteKey))
    }
}

/// Ephemeral envelopes leave no past.
#[derive(Debug)]
pub struct Past {
    topic: Topic,
    /// The log has reported every envelope from this offset on. Earlier ones are for the disk to tell.
    watched_from: u64,
    known: AtomicBool,
    first_arrival: AtomicU64,
    dropped_end: AtomicU64,
    /// For an address: the latest date there, and the offset after its last envelope.
    latest_date: AtomicU64,
    end: AtomicU64,
}

impl Past {
    pub(super) fn new(topic: Topic, watched_from: u64) -> Self {
        Self {
            topic,
            watched_from,
            known: AtomicBool::new(watched_from == 0),
            first_arrival: AtomicU64::new(Millis::MAX),
            dropped_end: AtomicU64::new(0),
            latest_date: AtomicU64::new(0),
            end: AtomicU64::new(0),
        }
    }

    /// Until this is true, the other answers are incomplete.
    pub fn is_known(&self) -> bool {
        self.known.load(Ordering::Acquire)
    }

    /// When the first envelope at an address arrived, or the end of time.
    pub fn first_arrival(&self) -> Millis {
        self.first_arrival.load(Ordering::Acquire)
    }

    /// Every envelope from this offset on is still in memory.
    pub fn dropped_end(&self) -> u64 {
        self.dropped_end.load(Ordering::Acquire)
    }

    /// False only if no envelope at an address is dated from `since` on and has an offset of `from` or more.
    pub fn may_have(&self, since: u64, from: u64) -> bool {
        self.end.load(Ordering::Acquire) > from && self.latest_date.load(Ordering::Acquire) >= since
    }

    /// Whether it is known that no envelope at an address is dated after this.
    pub(super) fn ends_by(&self, date: u64) -> bool {
        self.is_known() && self.latest_date.load(Ordering::Acquire) <= date
    }

    pub(super) fn note_arrival(&self, arrival: Arrival, date: u64) {
        self.first_arrival.fetch_min(arrival.at, Ordering::AcqRel);
        self.latest_date.fetch_max(date, Ordering::AcqRel);
        self.end.fetch_max(arrival.offset + 1, Ordering::AcqRel);
    }

    pub(super) fn note_dropped(&self, offset: u64) {
        self.dropped_end.fetch_max(offset + 1, Ordering::AcqRel);
    }

    /// Reads the disk, unless another thread has done so meanwhile.
    pub fn look_up(&self, shared: &Shared) -> Result<(), Error> {
        if self.is_known() {
            return Ok(());
        }
        shared.metrics.feed_lookups.add(1);
        let tables = shared.store.tables()?;
        if let Some([first, last]) =
            tables.envelopes.first_and_last(self.topic, self.watched_from)?
        {
            let date = match self.topic {
                Topic::Address(address) => tables.envelopes.latest_date(address)?,
                Topic::WriteKey(_) => None,
            };
            [first, last]
                .into_iter()
                .for_each(|it| self.note_arrival(it, date.unwrap_or_default()));
            self.note_dropped(last.offset);
        }
        self.known.store(true, Ordering::Release);
        Ok(())
    }
}
