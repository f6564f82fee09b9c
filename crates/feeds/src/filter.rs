//! Which envelopes a feed or a list is for.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Address, Envelope, Key};

/// An envelope must meet every condition. No authors means any author, and no write keys means any key or none.
/// No addresses means no envelopes: nobody may list what a relay holds without knowing where to look.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub addresses: BTreeSet<Address>,
    pub authors: BTreeSet<Key>,
    pub write_keys: BTreeMap<Key, WriteKey>,
    /// The earliest and the latest `created_at`, both included.
    pub since: u64,
    pub until: Option<u64>,
}

/// How much of what was written under a write key is wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKey {
    Open,
    /// Only what reached the relay within [`CLOSES_AFTER`](crate::limits::CLOSES_AFTER) of the first envelope at this
    /// address, or earlier. While the relay has no such envelope, the key is open.
    ClosedBy(Address),
}

impl Filter {
    pub fn at(addresses: impl IntoIterator<Item = Address>) -> Self {
        Self { addresses: addresses.into_iter().collect(), ..Self::default() }
    }

    /// Checks everything but whether the write key had closed, which only the relay knows.
    pub fn matches(&self, envelope: &Envelope) -> bool {
        let has_key = || envelope.write_key().is_some_and(|key| self.write_keys.contains_key(&key));
        envelope.addresses.iter().any(|address| self.addresses.contains(address))
            && (self.authors.is_empty() || self.authors.contains(&envelope.author))
            && (self.write_keys.is_empty() || has_key())
            && (self.since..=self.until.unwrap_or(u64::MAX)).contains(&envelope.created_at)
    }

    /// The write key that a feed with this filter leaves out of its envelopes.
    pub fn only_write_key(&self) -> Option<Key> {
        self.write_keys.keys().next().copied().filter(|_| self.write_keys.len() == 1)
    }

    /// What counts toward [`MAX_FILTER_VALUES`](crate::limits::MAX_FILTER_VALUES).
    pub fn values(&self) -> usize {
        self.addresses.len() + self.authors.len() + self.write_keys.len()
    }
}
