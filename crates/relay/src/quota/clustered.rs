//! What the processes of a cluster tell each other through their log, so that together they keep to one set of shares.

use std::time::Instant;

use folkmoot_feeds::{Envelope, Key, Listing, Pass};
use serde::{Deserialize, Serialize};

use super::community::Community;
use super::ledger::{Account, Cost, Extract};
use super::{Charge, Quotas, bytes_of};
use crate::event::{Event, unix_now};
use crate::rate::Bucket;

/// What an event took from a share. It names no IP address, since the log is kept for good.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spent(Account, Cost);

impl Charge {
    /// Has an event pay only for what it adds to the one that it replaces, as far as `allowance` goes.
    pub fn deduct(&mut self, replaced: &Event, allowance: &mut Bucket) {
        let Some((ledger, account, cost)) = &mut self.spent else { return };
        let bytes = bytes_of(replaced).min(cost.bytes);
        let bytes = allowance.take(bytes as usize, Instant::now()) as u64;
        ledger.lock().refund(account, Cost { bytes, ..*cost });
        cost.bytes -= bytes;
    }

    pub fn spent(&self) -> Option<Spent> {
        let (_, account, cost) = self.spent.as_ref()?;
        account.size.map(|_| Spent(Account::clone(account), Cost { client: None, ..*cost }))
    }
}

impl Quotas {
    /// Takes in a pass whose listing some process has taken.
    pub fn take_logged_listing(&self, json: &str) {
        if let Ok((_, envelope)) = Envelope::from_json(json)
            && let Some(listing) = Pass::of(&envelope).and_then(|pass| pass.listing)
        {
            self.take_shown(&envelope, &listing);
        }
    }

    pub fn carries_more_than_before(&self) -> bool {
        self.has_a_new_community
    }

    pub fn save_now(&self) -> std::io::Result<()> {
        self.save_if(|| true)
    }

    pub fn counts(&self) -> Extract {
        self.ledger.lock().totals()
    }

    pub fn count_at_least(&self, counts: &Extract) {
        self.ledger.lock().raise_to(counts);
        self.save_soon(unix_now());
    }

    /// Each with its signer, in an order in which they can be taken.
    pub fn listings(&self) -> Vec<(Key, Listing)> {
        self.communities.lock().iter_mut().flat_map(Community::listings).collect()
    }

    /// Counts what another process charged for the record at `offset`, unless that has been read before.
    pub fn count_logged(&self, offset: u64, Spent(account, cost): &Spent) {
        let mut ledger = self.ledger.lock();
        if offset >= ledger.counted_below {
            ledger.record(account, *cost);
            ledger.counted_below = offset + 1;
            self.save_soon(unix_now());
        }
    }

    /// Notes that this process charged for the record at `offset` itself.
    pub fn pass_logged(&self, offset: u64) {
        self.ledger.lock().counted_below = offset + 1;
        self.save_soon(unix_now());
    }

    /// A log that has lost records gives their offsets to others.
    pub fn rewind_log_to(&self, end: u64) {
        let mut ledger = self.ledger.lock();
        if end < ledger.counted_below {
            ledger.counted_below = end;
            self.save_soon(unix_now());
        }
    }
}
