//! One account's machine: its client while that runs, its disk and its clocks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_check::Time;
use folkmoot_client::{Client, Connection, Now, Saved, Task, Write};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::CommunityId;
use folkmoot_runtime::driver::{Memory, Storage};

use super::START_UNIX_MS;
use super::plot::FOUNDED;

#[derive(Debug, Clone, Default)]
pub struct Store {
    pub memory: Memory,
    /// Up to when the client last said that it had received the channels that it follows.
    pub followed_until_ms: Option<u64>,
    log: Vec<Arc<ControlEvent>>,
}

impl Store {
    pub fn write(&mut self, write: Write) {
        match write {
            Write::Control(event) => self.log.push(event),
            Write::Discard(id) => self.log.retain(|event| event.id() != id),
            record => self.memory.write(record),
        }
    }

    /// Folds the log again, as the runtime does, so that whatever the client failed to write is missed.
    pub fn saved(&self, community: CommunityId) -> anyhow::Result<Saved> {
        let mut log = Authority::new(community);
        for event in &self.log {
            log.restore(event.clone())?;
        }
        Ok(Saved::new(Arc::new(log), self.memory.records()))
    }
}

/// What dies with the process.
#[derive(Debug)]
pub struct Process {
    pub client: Client,
    /// For each connection, its relay and its number in the network.
    pub links: BTreeMap<Connection, (usize, usize)>,
    /// For each page of history on its way, the channel and when the first page was asked for.
    pub fetches: BTreeMap<Task, (u32, Time)>,
    pub wakes: Time,
    pub frozen_since: Option<Time>,
}

impl Process {
    pub fn new(client: Client) -> Self {
        Self {
            client,
            links: BTreeMap::new(),
            fetches: BTreeMap::new(),
            wakes: Time::MAX,
            frozen_since: None,
        }
    }
}

#[derive(Debug, Default)]
pub struct Member {
    pub process: Option<Process>,
    pub store: Store,
    pub backup: Store,
    /// Since which Unix millisecond it has followed each channel with this store.
    pub follows: BTreeMap<u32, u64>,
    pub ahead_ms: i64,
    /// What its monotonic clock has missed.
    pub slept: Time,
    /// How long its processor takes for each frame or timer, if it is slow.
    pub frame_cost: Option<Time>,
    busy_until: Option<Time>,
}

impl Member {
    pub fn awake(&mut self) -> Option<&mut Process> {
        self.process.as_mut().filter(|process| process.frozen_since.is_none())
    }

    pub fn is_awake(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.frozen_since.is_none())
    }

    /// When its client can next take a frame or a timer, unless it is frozen or down.
    pub fn ready_at(&self) -> Option<Time> {
        self.is_awake().then_some(self.busy_until.unwrap_or(Time::MIN))
    }

    /// Keeps a slow processor busy for as long as so many frames take it.
    pub fn work(&mut self, now: Time, frames: usize) {
        self.busy_until = self.frame_cost.map(|cost| now + cost * frames as Time);
    }

    pub fn clocks(&self, now: Time) -> Now {
        Now {
            elapsed: Duration::from_micros((now - FOUNDED - self.slept) as u64),
            unix_ms: START_UNIX_MS.saturating_add_signed(now.div_euclid(1000) + self.ahead_ms),
        }
    }

    /// When its monotonic clock will show `elapsed`.
    pub fn time_of(&self, elapsed: Duration) -> Time {
        let micros = Time::try_from(elapsed.as_nanos().div_ceil(1000)).unwrap_or(Time::MAX);
        micros.saturating_add(FOUNDED + self.slept)
    }
}
