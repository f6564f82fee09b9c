//! One member's access line, which all its connections share: when a frame put on it comes out at the other end.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures_util::task::AtomicWaker;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use crate::plan::{MemberNo, Plan};
use crate::scenario::Class;

/// What one packet carries on an ordinary network. Each is lost or not by itself.
const PACKET_BYTES: usize = 1448;

/// TCP's, IP's and Ethernet's headers on each packet.
const HEADER_BYTES: usize = 66;

/// An idle line passes this long a burst at once. Timers tick in milliseconds, so a shorter wait would be overpaid.
const BURST: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, Copy)]
pub enum Way {
    Down,
    Up,
}

/// When a frame has left the line, and when it has arrived.
#[derive(Debug, Clone, Copy)]
pub struct Passage {
    pub sent: Instant,
    pub arrives: Instant,
}

#[derive(Debug)]
pub struct Line {
    class: Class,
    /// By relay.
    round_trips: Vec<Duration>,
    state: Mutex<State>,
    pub deaf: AtomicBool,
    pub cut: AtomicBool,
    pub cuts: AtomicU64,
}

#[derive(Debug)]
struct State {
    /// By [`Way`]: when the line has carried all that it was given.
    free_at: [Instant; 2],
    rng: ChaCha8Rng,
    connections: Vec<Weak<AtomicWaker>>,
}

fn milliseconds(count: f64) -> Duration {
    Duration::try_from_secs_f64(count / 1000.0).unwrap_or_default()
}

impl Line {
    pub fn new(plan: &Plan, member: MemberNo, relays: usize) -> Self {
        let network = &plan.scenario.network;
        let class = network.classes[plan.members[member as usize].class].clone();
        let extra = |relay| network.relay_extra_rtt_ms.get(relay).copied().unwrap_or(0.0);
        let state = State {
            free_at: [Instant::now() - BURST; 2],
            rng: plan.seed().rng("line", member.into()),
            connections: Vec::new(),
        };
        Self {
            round_trips: (0..relays)
                .map(|relay| milliseconds(class.rtt_ms + extra(relay)))
                .collect(),
            class,
            state: Mutex::new(state),
            deaf: false.into(),
            cut: false.into(),
            cuts: 0.into(),
        }
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn round_trip(&self, relay: usize) -> Duration {
        self.round_trips[relay]
    }

    /// Gives a connection its means of hearing that a switch or a partition has changed.
    pub fn watch(&self) -> Arc<AtomicWaker> {
        let waker = Arc::new(AtomicWaker::new());
        let connections = &mut self.state().connections;
        connections.retain(|connection| connection.strong_count() > 0);
        connections.push(Arc::downgrade(&waker));
        waker
    }

    pub fn wake(&self) {
        self.state().connections.iter().filter_map(Weak::upgrade).for_each(|waker| waker.wake());
    }

    /// Carries a frame that must not overtake one that arrives at `after`.
    pub fn carry(
        &self,
        way: Way,
        relay: usize,
        bytes: usize,
        now: Instant,
        after: Instant,
    ) -> Passage {
        let Class { down_mbit, up_mbit, jitter_ms, loss_percent, .. } = self.class;
        let State { free_at, rng, .. } = &mut *self.state();
        let packets = bytes.div_ceil(PACKET_BYTES);
        let bits = 8.0 * (bytes + packets * HEADER_BYTES) as f64;
        let free_at = &mut free_at[way as usize];
        let takes = milliseconds(bits / 1000.0 / [down_mbit, up_mbit][way as usize]);
        *free_at = (*free_at).max(now - BURST) + takes;

        let (sent, round_trip) = ((*free_at).max(now), self.round_trips[relay]);
        let mut arrives = sent + round_trip / 2;
        if jitter_ms > 0.0 {
            arrives += milliseconds(rng.random_range(0.0..jitter_ms / 2.0));
        }
        arrives = arrives.max(after);
        if loss_percent > 0.0 {
            let lost = (0..packets).filter(|_| rng.random_range(0.0..100.0) < loss_percent).count();
            arrives += round_trip * lost as u32;
        }
        Passage { sent, arrives }
    }
}
