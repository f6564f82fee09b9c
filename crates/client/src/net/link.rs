//! One relay: the connection to it, what it owes us, and how it has behaved.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::wire::{Filter, NostrId, ShortId, close_frame, req_frame};
use rand::Rng;

use super::Lane;
use super::probe::Vetting;
use super::strain::Queue;
use super::stream::{Listening, STREAMS};
use crate::io::Io;
use crate::limits::*;
use crate::{Connection, Output, RelayInfo, RelayStatus};

/// A set of links, by their places in the relay list.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Links(u32);

impl Links {
    pub const ALL: Self = Self(u32::MAX);

    pub fn only(link: usize) -> Self {
        Self(1 << link)
    }

    pub fn has(self, link: usize) -> bool {
        self.0 >> link & 1 == 1
    }

    pub fn add(&mut self, link: usize) {
        self.0 |= 1 << link;
    }

    pub fn with(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<usize> for Links {
    fn from_iter<I: IntoIterator<Item = usize>>(links: I) -> Self {
        Self(links.into_iter().fold(0, |set, link| set | 1 << link))
    }
}

/// A subscription's name says what it is for, so that frames still on their way after a `CLOSE` are not wasted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subscription(pub u64);

impl Subscription {
    fn new(serial: u64, lane: Lane, live: bool) -> Self {
        Self(serial * 16 + lane as u64 * 2 + u64::from(live))
    }

    pub fn lane(self) -> Option<Lane> {
        Lane::ALL.get((self.0 % 16 / 2) as usize).copied()
    }

    pub fn is_live(self) -> bool {
        self.0 % 2 == 1
    }
}

/// Whose question a subscription is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Asker {
    Stream,
    Search(super::SearchId),
    Fetch,
}

/// A subscription whose stored events have not all come.
#[derive(Debug)]
pub struct Question {
    pub asker: Asker,
    pub sent: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// `leisure` is added while the other relays are enough.
    Waiting {
        until: Duration,
        leisure: Duration,
    },
    Connecting {
        connection: Connection,
        since: Duration,
    },
    Open {
        connection: Connection,
        since: Duration,
    },
}

#[derive(Debug)]
pub struct Link {
    pub url: String,
    pub state: State,
    pub info: RelayInfo,
    /// The relay's clock less ours.
    pub clock_ms: Option<i64>,
    /// The relay's clock at the start of our own that never goes back. It moves on by as long as we sleep.
    origin_s: Option<i64>,
    failures: u32,
    /// Searches wait for the present attempt to connect, though earlier ones failed.
    pub summoned: bool,
    serial: u64,
    pub round_trip: Option<Duration>,
    pub queue: Queue,
    /// The longest that it has lately taken over a question, and when.
    slowest: (Duration, Duration),
    pub last_heard: Duration,
    pub last_sent: Duration,
    /// Until when its deadline is put off, because we were late for it ourselves.
    pub last_look: Duration,
    pub keepalive: Duration,
    /// The share of that which passes before the first, or all who connected together would go on probing together.
    pub first_keepalive: Option<f64>,
    /// The relay has answered something that we sent at this time. Frames alone prove less: they may have sat in a
    /// buffer while we slept.
    pub answered: Option<Duration>,
    /// We hold the newest control events that the relay had at this time.
    pub fresh: Option<Duration>,
    /// On this connection, it has shown the newest rotation that we knew.
    pub shown: bool,
    pub probe: Option<super::SearchId>,
    pub probe_soon: bool,
    pub vetting: Vetting,
    /// How often vetting has started over on this connection, and whether the staff has changed since it last did.
    pub revetted: (usize, bool),
    pub questions: BTreeMap<Subscription, Question>,
    pub listening: [Listening; STREAMS],
    /// What is to be published, and what can wait behind that.
    pub unsent: [VecDeque<NostrId>; 2],
    /// When each unacknowledged event was sent, and its size.
    pub in_flight: BTreeMap<NostrId, (Duration, usize)>,
    pub in_flight_bytes: usize,
    /// How many may be in flight. Shrinks when the relay says that we are too fast.
    pub window: usize,
    /// No questions before this, and no events before that.
    pub paused_until: Duration,
    pub throttled_until: Duration,
    refusals: u32,
    throttles: u32,
    pub refusal: Option<String>,
    /// How many of its announcements are waiting to be fetched.
    pub wanted: usize,
    /// Orders relays of equal standing, differently for each client, to spread the readers.
    pub luck: u32,
    /// How often it has lately been caught out.
    pub demerits: u32,
    pub misses: u32,
    /// When it may next be blamed for a miss, and next earn some of that back.
    judged: (Duration, Duration),
    /// The event over which it was last replaced as primary, until it shows that it has it after all.
    pub failed_on: Option<(ShortId, Duration)>,
    /// It has credit while this is not too far in the future.
    indebted_until: Duration,
    pub withheld: u64,
    pub damaged: u64,
}

impl Link {
    pub fn new(url: String, io: &mut Io) -> Self {
        Self {
            url,
            state: State::Waiting { until: io.now, leisure: Duration::ZERO },
            info: RelayInfo::default(),
            clock_ms: None,
            origin_s: None,
            failures: 0,
            summoned: false,
            serial: 0,
            round_trip: None,
            queue: Queue::default(),
            slowest: Default::default(),
            last_heard: io.now,
            last_sent: io.now,
            last_look: Duration::ZERO,
            keepalive: KEEPALIVE.1.mul_f64(io.rng.random_range(0.8..1.0)),
            first_keepalive: None,
            answered: None,
            fresh: None,
            shown: false,
            probe: None,
            probe_soon: false,
            vetting: Vetting::Due,
            revetted: (0, false),
            questions: BTreeMap::new(),
            listening: Default::default(),
            unsent: Default::default(),
            in_flight: BTreeMap::new(),
            in_flight_bytes: 0,
            paused_until: Duration::ZERO,
            window: WINDOW.0,
            throttled_until: Duration::ZERO,
            refusals: 0,
            throttles: 0,
            refusal: None,
            wanted: 0,
            luck: io.rng.random(),
            demerits: 0,
            misses: 0,
            judged: Default::default(),
            failed_on: None,
            indebted_until: Duration::ZERO,
            withheld: 0,
            damaged: 0,
        }
    }

    pub fn connection(&self) -> Option<Connection> {
        match self.state {
            State::Waiting { .. } => None,
            State::Connecting { connection, .. } | State::Open { connection, .. } => {
                Some(connection)
            }
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    /// Open, or with no reason yet to think that it will not be.
    pub fn is_expected(&self) -> bool {
        self.is_open() || self.failures == 0 || self.summoned
    }

    /// Whether it has shown the newest rotation that we knew, and every control event that it had at `time`.
    pub fn vouches_since(&self, time: Duration) -> bool {
        self.shown && self.has_answered_since(time)
    }

    /// Whether it has shown every control event that it had at `time`.
    pub fn has_answered_since(&self, time: Duration) -> bool {
        matches!(self.vetting, Vetting::Done) && self.fresh >= Some(time)
    }

    /// It has failed so often that the waits between attempts have stopped growing.
    pub fn is_long_gone(&self) -> bool {
        RECONNECT.0 * (1 << self.failures.min(16)) >= RECONNECT.1
    }

    pub fn announces(&self) -> bool {
        self.info.max_have_limit.is_some()
    }

    /// How many results to ask for, as ids or whole.
    pub fn page(&self, as_ids: bool) -> usize {
        match self.info.max_have_limit.filter(|_| as_ids) {
            Some(limit) => limit.clamp(1, PAGE.1),
            None => self.info.max_limit.unwrap_or(UNSTATED_PAGE).clamp(1, PAGE.0),
        }
    }

    /// Whether one more question fits, leaving `spare` for more urgent ones.
    pub fn can_ask(&self, spare: usize, io: &mut Io) -> bool {
        let asked =
            self.questions.values().filter(|question| question.asker != Asker::Stream).count();
        let streams =
            self.listening.iter().filter(|listening| listening.subscription.is_some()).count();
        // One more is needed for a moment whenever a stream is replaced.
        let room = self
            .info
            .max_subscriptions
            .unwrap_or(UNSTATED_SUBSCRIPTIONS)
            .saturating_sub(streams + 1 + spare);
        self.is_open() && asked < room.max(1) && io.due(self.paused_until)
    }

    /// The Unix second on the relay's own clock. No other relay can then make us ask it for the wrong times.
    pub fn unix_s(&self, io: &Io) -> u64 {
        io.local_ms().saturating_add_signed(self.clock_ms.unwrap_or(io.correction_ms)) / 1000
    }

    /// How far back to look for something that it announced live with this date.
    pub fn age_s(&self, date: u64, io: &Io) -> u64 {
        self.unix_s(io).saturating_sub(date).min(STALE_S)
    }

    /// How much earlier than its arrival an event on this relay may be dated.
    pub fn slack_s(&self) -> u64 {
        if self.clock_ms.is_some() { RESUME_SLACK_S } else { UNCORRECTED_SLACK_S }
    }

    /// Whether something of this date is no news, whatever the relay says.
    pub fn is_stale(&self, date: u64, io: &Io) -> bool {
        date.saturating_add(STALE_S.max(self.slack_s() * 4)) < io.unix_s()
    }

    pub fn opened(&mut self, connection: Connection, info: RelayInfo, io: &mut Io) {
        self.clock_ms = info
            .unix_ms
            .map(|ms| (ms.min(i64::MAX as u64) as i64).saturating_sub(io.local_ms() as i64));
        let origin_s = info.unix_ms.map(|ms| (ms / 1000) as i64 - io.now.as_secs() as i64);
        if let Some((new, old)) = origin_s.zip(std::mem::replace(&mut self.origin_s, origin_s)) {
            self.slept(u64::try_from(new - old).unwrap_or(0));
        }
        self.info = info;
        self.first_keepalive = Some(io.rng.random_range(0.2..1.0));
        self.state = State::Open { connection, since: io.now };
        self.last_heard = io.now;
    }

    fn slept(&mut self, seconds: u64) {
        self.listening.iter_mut().for_each(|listening| listening.sleep(seconds));
    }

    /// Only a relay that does not tell the time leaves us to guess from the jump how long we slept.
    pub fn clock_jumped(&mut self, jump_ms: i64) {
        self.clock_ms = None;
        if self.origin_s.is_none() {
            self.slept(u64::try_from(jump_ms / 1000).unwrap_or(0));
        }
    }

    pub fn closed(&mut self, io: &mut Io) {
        if let State::Open { since, .. } = self.state {
            if io.now - since > SILENCE {
                self.failures = 0;
            }
            let idle = io.now - self.last_sent;
            if self.questions.is_empty()
                && idle > KEEPALIVE.0
                && io.now - self.last_heard > idle / 2
            {
                self.keepalive = self.keepalive.min(idle.mul_f64(0.8)).max(KEEPALIVE.0);
            }
        }
        // Attempts out of turn must not add up, or a few pages of history would make a relay long gone in a moment.
        let counts = !self.summoned || self.is_open() || self.failures == 0;
        let until = io.now + io.backoff(RECONNECT, self.failures);
        self.state = State::Waiting { until, leisure: io.up_to(RECONNECT_AT_LEISURE) };
        (self.failures, self.summoned) = (self.failures + u32::from(counts), false);
        for listening in &mut self.listening {
            listening.interrupt(self.answered, io.now);
        }
        (self.answered, self.fresh, self.shown, self.probe) = (None, None, false, None);
        (self.revetted, self.queue) = Default::default();
        self.questions.clear();
        self.unsent = Default::default();
        self.in_flight.clear();
        self.in_flight_bytes = 0;
    }

    pub fn send(&mut self, frame: Arc<str>, io: &mut Io) {
        if let State::Open { connection, .. } = self.state {
            self.last_sent = io.now;
            io.outputs.push_back(Output::Send { connection, frame });
        }
    }

    pub fn ask(
        &mut self,
        asker: Asker,
        lane: Lane,
        live: bool,
        filters: &[Filter],
        io: &mut Io,
    ) -> Subscription {
        self.serial += 1;
        let subscription = Subscription::new(self.serial, lane, live);
        self.send(req_frame(subscription.0, filters).into(), io);
        self.questions.insert(subscription, Question { asker, sent: io.now });
        subscription
    }

    pub fn close(&mut self, subscription: Subscription, io: &mut Io) {
        self.questions.remove(&subscription);
        self.send(close_frame(subscription.0).into(), io);
    }

    /// Notes an answer to what was sent at `sent`. One that we let wait says nothing of how quick the relay is.
    fn heard_back(&mut self, sent: Duration, waited: bool, io: &Io) {
        self.answered = self.answered.max(Some(sent));
        self.refusals = 0;
        if waited {
            return;
        }
        // Falls at once and rises slowly, because many answers are long or wait for a disk.
        let sample = io.now - sent;
        self.queue.sample(sample, io.now);
        self.round_trip =
            Some(self.round_trip.map_or(sample, |usual| sample.min((usual * 7 + sample) / 8)));
    }

    /// The same for a question, which unlike an event does not wait for the relay's disk.
    pub fn question_answered(&mut self, sent: Duration, io: &Io) {
        self.heard_back(sent, false, io);
        if io.now - sent >= self.slowest.0 || io.now > self.slowest.1 + SLOWNESS_LASTS {
            self.slowest = (io.now - sent, io.now);
        }
    }

    /// How long questions take at present, going by those that are still open too.
    pub fn slowness(&self, now: Duration) -> Duration {
        let lately = Some(self.slowest.0).filter(|_| now <= self.slowest.1 + SLOWNESS_LASTS);
        let open = self.questions.values().next().map(|oldest| now - oldest.sent);
        lately.max(open).unwrap_or_default()
    }

    /// When to give up on a relay that owes an answer: soon if it says nothing at all, and later if it only stalls.
    pub fn deadline(&self) -> Option<Duration> {
        let asked = self.questions.values().map(|question| question.sent);
        let owed = asked.chain(self.in_flight.values().map(|(sent, _)| *sent).take(1)).min()?;
        Some((owed.max(self.last_heard) + SILENCE).min(owed + STALLING))
    }

    pub fn note_refusal(&mut self, reason: &str) {
        self.refusal = Some(reason.chars().filter(|c| !c.is_control()).take(200).collect());
    }

    /// The relay would not answer a question. One pause answers a whole burst of refusals.
    pub fn refused(&mut self, reason: &str, io: &mut Io) {
        self.note_refusal(reason);
        if self.paused_until <= io.now {
            self.paused_until = io.now + io.backoff(REFUSED_PAUSE, self.refusals);
            self.refusals += 1;
        }
    }

    /// The relay would not take an event just now.
    pub fn throttled(&mut self, reason: &str, io: &mut Io) {
        self.note_refusal(reason);
        if self.throttled_until <= io.now {
            self.throttled_until = io.now + io.backoff(REFUSED_PAUSE, self.throttles);
            self.throttles += 1;
            self.window = self.window.div_ceil(4);
        }
    }

    pub fn accepted(&mut self, sent: Duration, io: &Io) {
        self.heard_back(sent, self.listening[Lane::Chat as usize].delays_acks(), io);
        self.throttles = 0;
        self.window = WINDOW.0.min(self.window + 1);
    }

    /// Counts a miss, unless one has just been counted.
    pub fn missed(&mut self, now: Duration) {
        if self.judged.0 <= now {
            (self.misses, self.judged.0) = (self.misses + MISS_WEIGHT, now + JUDGED_EVERY.0);
        }
    }

    pub fn delivered(&mut self, now: Duration) {
        if self.misses > 0 && self.judged.1 <= now {
            // What lingered comes all at once, and counts for the time that it took.
            let from =
                self.judged.1.max(now.saturating_sub(Duration::from_millis(CONTROL_PACE[1].0)));
            (self.misses, self.judged.1) = (self.misses - 1, from + JUDGED_EVERY.1);
        }
    }

    pub fn has_credit(&self, now: Duration) -> bool {
        self.indebted_until < now + CREDIT_EVERY * CREDIT
    }

    /// Charges the relay for announcements that were useless.
    pub fn charge(&mut self, count: u32, now: Duration) {
        let debt = self.indebted_until.max(now) + CREDIT_EVERY * count.min(2 * CREDIT);
        self.indebted_until = debt.min(now + CREDIT_EVERY * 2 * CREDIT);
    }

    pub fn status(&self, primary: bool) -> RelayStatus {
        RelayStatus {
            url: self.url.clone(),
            connected: self.is_open(),
            connecting: !self.is_open() && self.failures == 0,
            caught_up: self.fresh.is_some() && self.shown,
            primary: self.is_open() && (primary || !self.announces()),
            round_trip_ms: self.round_trip.map(|time| time.as_millis() as u64),
            withheld: self.withheld,
            damaged: self.damaged,
            refusal: self.refusal.clone(),
        }
    }
}
