//! How long answers have lately waited in queues, beyond their round trip.
//!
//! When most relays are slow, it is their lines or ours that are full. A relay is then not late until it has taken that much
//! longer, and asking a second one would only send the same bytes twice.

use std::time::Duration;

use smallvec::SmallVec;

use crate::{RelayId, SmallMap};

/// An answer counts for this long, unless its relay gives another.
const REMEMBERED: Duration = Duration::from_secs(30);

/// A relay's turn at being asked grows by twice this at most, so even a run of liars leaves time to adopt a rotation.
const LONGEST: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Queueing {
    /// When each relay last answered a small, urgent fetch, and how long that waited.
    answers: SmallMap<RelayId, (Duration, Duration)>,
    usual: Duration,
    /// When that is to be worked out again.
    stale_at: Duration,
}

impl Queueing {
    /// As of the last review.
    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn note(&mut self, relay: RelayId, waited: Duration, now: Duration) {
        self.answers.insert(relay, (now, waited));
        self.stale_at = now;
    }

    /// As many of `relays` as could be lying are left out, slowest first.
    pub fn review(&mut self, relays: usize, now: Duration) {
        if now < self.stale_at {
            return;
        }
        let recent = self.answers.values().filter(|&&(at, _)| now < at + REMEMBERED);
        self.stale_at =
            recent.clone().map(|&(at, _)| at + REMEMBERED).min().unwrap_or(Duration::MAX);
        let mut waits: SmallVec<[_; RelayId::COUNT]> = recent.map(|&(_, waited)| waited).collect();
        waits.sort_unstable();
        self.usual = waits.into_iter().nth_back(relays / 2).unwrap_or_default().min(LONGEST);
    }
}
