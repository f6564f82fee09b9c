//! Adds to a plot limited rates, slow lines and slow processors, and strangers who publish junk.
//!
//! The checker excuses none of these, so each stays within what the promises should survive.

use folkmoot_check::{SECOND, Time};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::junk::Junk;
use super::plot::{ACCOUNTS, Deed, Plot, Scene};
use crate::plan::Seed;

/// The first is the strictest that is common on public relays.
const RATE_LIMITS: [RateLimit; 3] = [
    RateLimit { per_s: 1, burst: 30 },
    RateLimit { per_s: 2, burst: 10 },
    RateLimit { per_s: 15, burst: 60 },
];
const RELAY_KBIT: [u32; 2] = [2_000, 10_000];
const MEMBER_KBIT: [u32; 3] = [500, 1_000, 5_000];

/// A fast machine takes about a quarter of a millisecond for a frame.
const FRAME_COSTS: [Time; 2] = [SECOND / 1000, SECOND / 200];

const MOST_VOLLEYS: usize = 8;

/// On a relay without feeds junk may cost time, and must only hide nothing for good. A distant one that gives five events
/// at a time takes seconds for one volley, so the last fetch of history gets this much longer. Nothing else does.
const PAGING_PAST_JUNK: Time = 60 * SECOND;

/// The events that a relay takes from one connection.
#[derive(Debug, Clone, Copy)]
pub struct RateLimit {
    pub per_s: u32,
    pub burst: u32,
}

/// Each list is by relay or by account. Whatever has no entry, or `None`, is not limited.
#[derive(Debug, Clone, Default)]
pub struct Scarcity {
    pub rate_limits: Vec<Option<RateLimit>>,
    /// What a relay sends, to all its clients together.
    pub relay_kbit: Vec<Option<u32>>,
    /// Each way, to all the relays together.
    pub member_kbit: Vec<Option<u32>>,
    /// How long a client's processor takes for each frame or timer.
    pub frame_costs: Vec<Option<Time>>,
}

impl Plot {
    /// They are drawn apart from the rest of the plot, so a seed has all the trouble that it would have without them.
    pub fn with_scarcity(mut self, seed: u64) -> Self {
        let (rng, relays) = (&mut Seed(seed).rng("scarcity", 0), self.relays.len());
        self.scarcity = Scarcity {
            rate_limits: limit_some(rng, relays, &RATE_LIMITS),
            relay_kbit: limit_some(rng, relays, &RELAY_KBIT),
            member_kbit: limit_some(rng, ACCOUNTS, &MEMBER_KBIT),
            frame_costs: limit_some(rng, ACCOUNTS, &FRAME_COSTS),
        };
        // Junk does most harm just after something has been published, which it can bury.
        let moments = Vec::from_iter(self.scenes.iter().map(|(at, _)| *at).filter(|&at| at >= 0));
        let volleys = rng.random_range(0..=MOST_VOLLEYS);
        for _ in 0..volleys {
            let at = moments[rng.random_range(0..moments.len())] + rng.random_range(0..SECOND);
            self.scenes.push((at.min(self.healed), Scene::Junk(Junk::random(rng))));
        }
        if volleys > 0 && self.relays.iter().any(|relay| !relay.feeds) {
            let last_scenes = self.scenes.iter_mut().filter(|(at, _)| *at == self.end);
            last_scenes.for_each(|(at, _)| *at += PAGING_PAST_JUNK);
            (0..ACCOUNTS).for_each(|account| self.deed(self.end, account, Deed::Testify));
            self.first_end.get_or_insert(self.end);
            self.end += PAGING_PAST_JUNK;
        }
        self
    }
}

/// Puts one limit on none of them, on some, or on all.
fn limit_some<T: Copy>(rng: &mut ChaCha8Rng, count: usize, limits: &[T]) -> Vec<Option<T>> {
    let share = [0.0, 0.4, 1.0][rng.random_range(0..3)];
    let limit = limits[rng.random_range(0..limits.len())];
    (0..count).map(|_| rng.random_bool(share).then_some(limit)).collect()
}

/// One connection's use of a [`RateLimit`].
#[derive(Debug)]
pub struct Throttle {
    limit: RateLimit,
    /// When the whole burst is available again.
    rested_at: Time,
}

impl Throttle {
    pub fn new(limit: RateLimit) -> Self {
        Self { limit, rested_at: Time::MIN }
    }

    pub fn takes(&mut self, now: Time) -> bool {
        let gap = SECOND / Time::from(self.limit.per_s);
        let rested_at = self.rested_at.max(now) + gap;
        let takes = rested_at <= now + gap * Time::from(self.limit.burst);
        if takes {
            self.rested_at = rested_at;
        }
        takes
    }
}
