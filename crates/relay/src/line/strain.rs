//! Evidence of a full link that does not make every acknowledgement late.
//!
//! A link with a short queue drops packets instead, and some readers are on our side of the link or connected into its queue.
//! But readers' own links lose packets and queue them too. So this is only a reason to try a lower rate, and see if it helps.

use std::time::{Duration, Instant};

use foldhash::HashSet;

use super::Account;

/// A tally lasts this long, since a loss shows only when TCP's timer has run out.
const TALLY_TIME: Duration = Duration::from_secs(1);

/// Phones' acknowledgements are often late by less.
const LONG_DELAY: Duration = Duration::from_millis(50);

/// The link is strained if this share of the writes is that late, or this share of their packets is lost, or partly each.
const LATE_SHARE: f64 = 0.5;
const LOST_SHARE: f64 = 0.04;

/// A delay that falls by this much from one tally to the next shows a queue that is draining.
const DRAINING: Duration = Duration::from_millis(100);

/// They must go to this many IP addresses, so that a few readers cannot slow the rest.
const LEAST_ADDRESSES: usize = 8;

/// Strain that was not our link's doing must grow by this much to count again.
const ABOVE_USUAL: f64 = 1.5;

#[derive(Debug)]
pub struct Strain {
    ends: Instant,
    tally: Tally,
    /// Of the last tally. From 1 on it is strain.
    level: f64,
    delay: Duration,
    usual: f64,
    /// The tallies in a row that have shown strain, but for those in which a queue was draining.
    pub run: u32,
}

#[derive(Debug, Default)]
struct Tally {
    writes: usize,
    delays: Vec<Duration>,
    lost: f64,
    packets: f64,
    addresses: HashSet<Account>,
}

impl Strain {
    pub fn new(now: Instant) -> Self {
        Self {
            ends: now,
            tally: Tally::default(),
            level: 0.0,
            delay: Duration::ZERO,
            usual: 0.0,
            run: 0,
        }
    }

    pub fn count_write(&mut self, to: Account, delay: Duration) {
        self.tally.writes += 1;
        if delay >= LONG_DELAY {
            self.tally.delays.push(delay);
            self.tally.addresses.insert(to);
        }
    }

    pub fn count_loss(&mut self, to: Account, lost: u32, packets: u32) {
        self.tally.lost += f64::from(lost);
        self.tally.packets += f64::from(packets);
        self.tally.addresses.extend((lost > 0).then_some(to));
    }

    /// If a tally has just ended and shows strain, gives the delay that half of its writes had, or 0 if that was short.
    pub fn review(&mut self, now: Instant) -> Option<Duration> {
        if now < self.ends {
            return None;
        }
        self.ends = now + TALLY_TIME;
        let Tally { writes, mut delays, lost, packets, addresses } =
            std::mem::take(&mut self.tally);
        self.level = delays.len() as f64 / writes.max(1) as f64 / LATE_SHARE
            + lost / packets.max(1.0) / LOST_SHARE;
        let is_strained =
            addresses.len() >= LEAST_ADDRESSES && self.level >= (self.usual * ABOVE_USUAL).max(1.0);
        delays.sort_unstable();
        let delay = delays.into_iter().nth_back(writes / 2).unwrap_or_default();
        let is_draining = delay + DRAINING < std::mem::replace(&mut self.delay, delay);
        self.run = if is_strained { self.run + u32::from(!is_draining) } else { 0 };
        is_strained.then_some(delay).filter(|_| !is_draining)
    }

    /// A lower rate has not helped.
    pub fn put_down_to_readers(&mut self) {
        (self.usual, self.run) = (self.level, 0);
    }
}
