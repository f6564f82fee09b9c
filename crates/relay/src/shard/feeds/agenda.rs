//! What one connection has open, and whose turn it is to be written.

use folkmoot_feeds::{Priority, Resolver};

use super::index::{FeedKey, Index};
use super::ticks::Ticks;
use crate::feeds::{Alert, Job, Millis};
use crate::line::Class;
use crate::shard::ConnectionKey;

/// The time of an alarm that is not set.
pub const NEVER: Millis = Millis::MAX;

#[derive(Debug)]
pub enum Work {
    Feed(FeedKey),
    Alert(u32),
    Request(u32, Box<Job>),
    Sync { request: u32, offset: u64 },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Waiting {
    Until(Millis),
    /// For a reader thread: a request for its envelopes, or a feed or an alert for its pasts.
    ForDisk,
}

#[derive(Debug)]
pub struct Turn {
    pub priority: Priority,
    pub waiting: Waiting,
    pub work: Work,
}

/// What a reader thread is doing for a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Away {
    Pasts,
    Request(u32),
}

#[derive(Debug)]
pub struct Agenda {
    /// The feeds that are awake, and the unanswered requests. One that has been served moves to the end.
    pub turns: Vec<Turn>,
    /// The earliest alarm that is set for this connection.
    pub alarm: Millis,
    pub phase: Millis,
    /// How long an `OK` may wait for the alarm.
    pub ok_interval: Millis,
    /// By number.
    pub feeds: Vec<(u32, FeedKey)>,
    /// Of all its feeds' filters.
    pub values: usize,
    pub alerts: Vec<Alert>,
    pub away: Option<Away>,
    pub resolver: Resolver,
}

impl Agenda {
    pub fn new(phase: Millis) -> Self {
        let (turns, feeds, values, alerts, away, resolver) = Default::default();
        Self { turns, alarm: NEVER, phase, ok_interval: 0, feeds, values, alerts, away, resolver }
    }

    pub fn memory(&self, index: &Index) -> usize {
        let jobs = self.turns.iter().map(|turn| match &turn.work {
            Work::Request(_, job) => job.memory(),
            Work::Feed(_) | Work::Alert(_) | Work::Sync { .. } => 0,
        });
        let feeds = self.feeds.iter().map(|&(_, key)| index.memory(key));
        self.turns.capacity() * size_of::<Turn>()
            + self.resolver.memory()
            + jobs.chain(feeds).chain(self.alerts.iter().map(Alert::memory)).sum::<usize>()
    }

    pub fn feed(&self, number: u32) -> Option<FeedKey> {
        self.feeds.iter().find(|(open, _)| *open == number).map(|&(_, key)| key)
    }

    pub fn alert(&self, number: u32) -> Option<&Alert> {
        self.alerts.iter().find(|alert| alert.number == number)
    }

    /// Whether live chat, its ids or a fetch of it is waiting.
    pub fn has_chat(&self) -> bool {
        self.turns.iter().any(|turn| (Priority::Chat..=Priority::LateChat).contains(&turn.priority))
    }

    /// The numbers of the unanswered requests.
    pub fn requests(&self) -> impl Iterator<Item = u32> {
        let here = self.turns.iter().filter_map(|turn| match turn.work {
            Work::Feed(_) | Work::Alert(_) => None,
            Work::Request(request, _) | Work::Sync { request, .. } => Some(request),
        });
        here.chain(if let Some(Away::Request(request)) = self.away { Some(request) } else { None })
    }

    /// The place in `turns` of the most urgent work that can be written now: in `class`, or in any.
    pub fn next(&self, index: &Index, class: Option<Class>, now: Millis) -> Option<usize> {
        let is_ready = |turn: &Turn| match turn.work {
            _ if class.is_some_and(|class| class != Class::of(turn.priority)) => false,
            Work::Sync { offset, .. } => !self.lags(index, turn.priority, offset),
            _ => matches!(turn.waiting, Waiting::Until(due) if due <= now),
        };
        let ready = self.turns.iter().enumerate().filter(|(_, turn)| is_ready(turn));
        ready.min_by_key(|(_, turn)| turn.priority).map(|(place, _)| place)
    }

    /// Whether a feed of `priority`, or a more urgent one, may have matches left below `offset`.
    fn lags(&self, index: &Index, priority: Priority, offset: u64) -> bool {
        self.turns.iter().any(|turn| {
            turn.priority <= priority
                && matches!(turn.work, Work::Feed(key) if index.feeds[key].offset < offset)
        })
    }

    /// The feeds of `priority`, and the more urgent ones, wait no longer for their intervals.
    pub fn hurry(&mut self, priority: Priority) {
        for turn in self.turns.iter_mut().filter(|turn| turn.priority <= priority) {
            if let Waiting::Until(due) = &mut turn.waiting {
                *due = 0;
            }
        }
    }

    pub fn set_alarm(&mut self, at: Millis, connection: ConnectionKey, ticks: &mut Ticks) {
        if at < self.alarm {
            self.alarm = at;
            ticks.set(at, connection);
        }
    }

    /// The first time after `now` at which a feed becomes due.
    pub fn next_due(&self, now: Millis) -> Millis {
        let due = |turn: &Turn| match turn.waiting {
            Waiting::Until(due) if due > now => due,
            _ => NEVER,
        };
        self.turns.iter().map(due).min().unwrap_or(NEVER)
    }
}
