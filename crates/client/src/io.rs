//! What every part of the client shares: the time, randomness and the queue of effects.

use std::collections::VecDeque;
use std::time::Duration;

use folkmoot_pool::{Backoff, Pauses};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::{ChannelId, EventId, MessageId, Scope};
use folkmoot_protocol::wire::ShortId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::limits::{CLOCK_JUMP_MS, CLOCK_SPREAD_MS, PAUSE};
use crate::record::Key;
use crate::wake::{Agenda, Change};
use crate::{Event, Now, Output, Write};

/// For tables that are only looked into. Whatever is iterated is ordered, so that a seed replays a run exactly.
pub type Map<K, V> = foldhash::HashMap<K, V>;

/// A message in a direct conversation has been read, or saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Said {
    pub channel: ChannelId,
    pub envelope: ShortId,
    /// The envelope's.
    pub date: u64,
    /// When it was sent, if it is a post.
    pub post_ms: Option<u64>,
    pub written_ms: u64,
    pub is_own: bool,
    /// The envelope is on our disk.
    pub is_kept: bool,
    pub is_history: bool,
}

/// What a reaction does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Toggle {
    /// A hash of it.
    pub emoji: [u8; 16],
    pub on: bool,
}

folkmoot_protocol::codec_struct!(Toggle { emoji, on });

/// An edit, a deletion or a reaction by this member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Amended {
    pub id: MessageId,
    pub post: MessageId,
    pub written_ms: u64,
    pub is_deletion: bool,
    pub toggle: Option<Toggle>,
}

/// A post or an edit that may be part of a flood.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Suspect {
    pub author: folkmoot_protocol::ids::MemberKey,
    pub post: MessageId,
    pub sent_ms: u64,
    pub written_ms: u64,
    /// A hash of them, if it has any.
    pub links: Option<u32>,
    /// A hash of all of it.
    pub text: u32,
    pub channel: folkmoot_protocol::ids::ChannelId,
    pub is_filtered: bool,
}

/// What a part has found out for another, whose state it may not touch. It is handed over before any other part runs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    /// A message or a request has named a control event, which we may lack.
    HeadNamed(EventId),
    Said(Said),
    /// A majority of the relays has our note of this Unix millisecond, which opens this conversation.
    Announced(ChannelId, u64),
    /// The queued work of this name must never be done.
    Withdrawn([u8; 16]),
    /// A message of the outbox is saved, or never will be.
    Ended(MessageId),
    /// This device has asked, with this date, to be in or out of a scope.
    Decided(Scope, u64),
    /// A post of ours has just been saved. It follows the channel's posts of this Unix millisecond.
    Posted(std::sync::Arc<folkmoot_protocol::message::Message>, u64),
    /// These three have come from the relays.
    Found(MessageId),
    Amended(Amended),
    Chosen(folkmoot_protocol::direct::Choice),
    /// A post that mentions us as one of many has been passed on, so its call needs no fetch.
    CrowdMentioned(folkmoot_protocol::ids::MessageId),
    /// A saved message of ours needs this [call](crate::chat::calls) in the log.
    Call(folkmoot_protocol::control::Field, Box<folkmoot_protocol::roles::Call>),
    KeyWanted(KeyWanted),
    Suspect(Suspect),
    /// A rotation has been dealt with the reader's count of junk in mind, so that begins again.
    JunkWeighed,
    /// Something waits that a fold which began from a checkpoint cannot answer. It is verified at full speed.
    #[allow(dead_code)]
    WholeLogWanted,
    /// A member cannot find a chain of old events.
    PacksMissing,
}

/// We lack an epoch's key, and have a use for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KeyWanted {
    pub epoch: EventId,
    /// If our own wraps do not open it.
    pub may_ask_stewards: bool,
}

#[derive(Debug)]
pub struct Io {
    /// Never goes back, and may stand still while the machine sleeps.
    pub now: Duration,
    pub rng: ChaCha20Rng,
    pub outputs: VecDeque<Output>,
    /// What to add to the local clock to agree with the relays.
    pub correction_ms: i64,
    /// What that would be if the relays that have told the time were enough.
    pub suspected_correction_ms: i64,
    /// When the client last ran again after being suspended, or starved of processor time. What it knew may be stale since.
    pub resumed: Option<Duration>,
    /// Every wait for a relay goes by this.
    pub pauses: Pauses,
    pub agenda: Agenda,
    pub notices: VecDeque<Notice>,
    local_ms: u64,
    paused: bool,
}

impl Io {
    pub fn new(now: Now, seed: [u8; 32]) -> Self {
        Self {
            now: now.elapsed,
            rng: ChaCha20Rng::from_seed(seed),
            outputs: VecDeque::new(),
            correction_ms: 0,
            suspected_correction_ms: 0,
            resumed: None,
            pauses: Pauses::default(),
            notices: VecDeque::new(),
            local_ms: now.unix_ms,
            agenda: Agenda::new(now.elapsed),
            paused: false,
        }
    }

    /// Moves time on, and says how many milliseconds the wall clock jumped, if it did. `due` is when we asked to be woken.
    pub fn advance(&mut self, now: Now, due: Duration) -> Option<i64> {
        let passed = now.elapsed.saturating_sub(self.now);
        let jump_ms = (now.unix_ms as i64)
            .saturating_sub(self.local_ms as i64)
            .saturating_sub(passed.as_millis() as i64);
        if self.pauses.woke(self.now, due, now.elapsed) {
            self.resumed = Some(now.elapsed);
        }
        (self.now, self.local_ms) = (self.now + passed, now.unix_ms);
        self.paused &= passed.is_zero();
        (jump_ms.saturating_abs() >= CLOCK_JUMP_MS).then_some(jump_ms)
    }

    pub fn pool_now(&self) -> folkmoot_pool::Now {
        folkmoot_pool::Now { elapsed: self.now, unix_ms: self.unix_ms() }
    }

    pub fn local_ms(&self) -> u64 {
        self.local_ms
    }

    pub fn unix_ms(&self) -> u64 {
        self.local_ms().saturating_add_signed(self.correction_ms)
    }

    /// The latest date that an honest member can have given a message by now. Ours may be the clock that is wrong.
    pub fn latest_date_ms(&self) -> u64 {
        let correction_ms = self.correction_ms.max(self.suspected_correction_ms);
        self.local_ms().saturating_add_signed(correction_ms).saturating_add(CLOCK_SPREAD_MS)
    }

    pub fn unix_s(&self) -> u64 {
        self.unix_ms() / 1000
    }

    /// Whether `time` has come. If not, the part that is running will be woken for it.
    pub fn due(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.agenda.set(time);
        }
        time <= self.now
    }

    /// The same for a wait for others, which counts only the time in which we have been running.
    pub fn has_waited(&mut self, since: Duration, wait: Duration) -> bool {
        self.due(self.pauses.after(since, wait))
    }

    /// [`Self::due`] for work that is not worth waking the client for. The part runs the first time that any does after `time`.
    pub fn due_lazily(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.agenda.set_lazily(time);
        }
        time <= self.now
    }

    /// For a part that waits for something of which no [`Change`] tells. It runs whenever any part does.
    pub fn look_again(&mut self) {
        self.agenda.set_lazily(self.now);
    }

    pub fn notify(&mut self, notice: Notice) {
        self.notices.push_back(notice);
    }

    /// Wakes the parts that must act on this.
    pub fn raise(&mut self, change: Change) {
        self.agenda.wake(change.wakes());
    }

    pub fn expire_timers(&mut self) {
        if self.timeout() <= self.now {
            self.agenda.expire(self.now);
        }
    }

    pub fn wake_at(&mut self, time: Duration) {
        self.agenda.set(time);
    }

    /// Does nothing more until the driver has carried out what is queued, because long work is about to start.
    pub fn pause(&mut self) {
        self.paused = true;
        self.wake_at(self.now + PAUSE);
    }

    pub fn is_paused(&self) -> bool {
        self.paused
    }

    pub fn timeout(&self) -> Duration {
        self.agenda.earliest()
    }

    /// A wait that doubles with each attempt between two bounds, less a random part so that clients spread out.
    pub fn backoff(&mut self, backoff: Backoff, attempts: u32) -> Duration {
        backoff.wait(attempts, &mut self.rng)
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.rng.random())
    }

    pub fn emit(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn put(&mut self, key: Key, value: &impl Codec) {
        // Room for most records, which would otherwise be moved several times as they grow.
        let mut bytes = Vec::with_capacity(256);
        value.encode(&mut bytes);
        self.outputs.push_back(Output::Store(Write::Put { key: key.to_bytes(), value: bytes }));
    }

    pub fn delete(&mut self, key: Key) {
        self.outputs.push_back(Output::Store(Write::Delete { key: key.to_bytes() }));
    }
}

/// Remembers at least the last `size` keys, and at most twice as many.
#[derive(Debug)]
pub struct Recent<K, V> {
    new: Map<K, V>,
    old: Map<K, V>,
    size: usize,
}

impl<K: Eq + std::hash::Hash, V> Recent<K, V> {
    pub fn new(size: usize) -> Self {
        Self { new: Default::default(), old: Default::default(), size }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.new.get(key).or_else(|| self.old.get(key))
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.new.remove(key).into_iter().chain(self.old.remove(key)).next()
    }

    /// In no order, and some of them twice.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.new.keys().chain(self.old.keys())
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.new.len() >= self.size {
            std::mem::swap(&mut self.new, &mut self.old);
            self.new.clear();
        }
        self.new.insert(key, value);
    }
}
