//! Hands a connection's work on the disk to a reader thread, one piece at a time, and takes it back.

use std::sync::Arc;

use folkmoot_feeds::Priority;

use super::agenda::{Away, Turn, Waiting, Work};
use crate::error::{Error, Refusal};
use crate::feeds::{Alert, Job, Past};
use crate::line::Class;
use crate::mailbox::ReturnAddress;
use crate::reader::{Order, Ticket};
use crate::relay::Shared;
use crate::shard::{ConnectionKey, Shard};

/// A few milliseconds of lookups.
const PASTS_PER_ERRAND: usize = 256;

#[derive(Debug)]
pub enum Errand {
    Pasts(Priority, Vec<Arc<Past>>),
    Request(u32, Priority, Box<Job>),
}

impl Errand {
    fn class(&self) -> Class {
        let (Self::Pasts(priority, _) | Self::Request(_, priority, _)) = *self;
        Class::of(priority)
    }

    fn memory(&self) -> usize {
        match self {
            Self::Pasts(_, pasts) => size_of_val(&pasts[..]),
            Self::Request(_, _, job) => job.memory(),
        }
    }

    /// Runs on a reader thread.
    pub fn run(&mut self, shared: &Shared) -> Result<(), Error> {
        match self {
            Self::Pasts(_, pasts) => pasts.iter().try_for_each(|past| past.look_up(shared)),
            Self::Request(_, _, job) => job.read_disk(shared),
        }
    }
}

impl Shard<'_> {
    /// Sends off the most urgent work that waits for the disk, unless some is away already.
    pub(super) fn send_errand(&mut self, key: ConnectionKey) {
        let address = self.connections[key].address;
        let agenda = self.connections[key].agenda.as_mut();
        let Some(agenda) = agenda.filter(|agenda| agenda.away.is_none()) else { return };
        let waiting = agenda.turns.iter().enumerate();
        let waiting = waiting.filter(|(_, turn)| turn.waiting == Waiting::ForDisk);
        let Some((place, first)) = waiting.clone().min_by_key(|(_, turn)| turn.priority) else {
            return;
        };
        let gate = &mut self.errand_gates[Class::of(first.priority) as usize];
        if !gate.admits(address, key) {
            return;
        }
        let errand = if let Work::Feed(_) = first.work {
            let feeds = waiting.filter_map(|(_, turn)| match turn.work {
                Work::Feed(feed) => Some(&self.feeds.index.feeds[feed]),
                _ => None,
            });
            let pasts = feeds.flat_map(|feed| feed.unknown_pasts()).take(PASTS_PER_ERRAND);
            agenda.away = Some(Away::Pasts);
            Errand::Pasts(first.priority, pasts.cloned().collect())
        } else if let Work::Alert(number) = first.work {
            let pasts = agenda.alert(number).into_iter().flat_map(Alert::unknown_pasts);
            let pasts = pasts.take(PASTS_PER_ERRAND).cloned().collect();
            agenda.away = Some(Away::Pasts);
            Errand::Pasts(first.priority, pasts)
        } else {
            let Turn { priority, work: Work::Request(number, job), .. } =
                agenda.turns.remove(place)
            else {
                unreachable!("a sync never waits for the disk");
            };
            agenda.away = Some(Away::Request(number));
            Errand::Request(number, priority, job)
        };
        let from = ReturnAddress { shard: self.index, connection: key };
        let ticket = Ticket { from, address, bytes: errand.memory() };
        gate.sent(&ticket);
        if self.to_readers.send((ticket, Order::Errand(errand))).is_err() {
            tracing::error!("the reader threads have stopped");
        }
    }

    pub(in crate::shard) fn take_errand(
        &mut self,
        ticket: Ticket,
        errand: Errand,
        outcome: Result<(), Refusal>,
    ) {
        let class = errand.class() as usize;
        self.errand_gates[class].returned(&ticket);
        while let Some(waiting) = self.errand_gates[class].next() {
            if self.connections.contains_key(waiting) {
                self.send_errand(waiting);
            }
        }
        self.budget.add(errand.memory());
        let key = ticket.from.connection;
        let connection = self.connections.get_mut(key);
        let Some(agenda) = connection.and_then(|connection| connection.agenda.as_mut()) else {
            return;
        };
        agenda.away = None;
        let mut failed = vec![];
        match errand {
            Errand::Request(number, ..) if outcome.is_err() => failed.push(number),
            Errand::Request(number, priority, job) => {
                let work = Work::Request(number, job);
                agenda.turns.push(Turn { priority, waiting: Waiting::Until(0), work });
            }
            Errand::Pasts(..) => {
                for turn in agenda.turns.iter_mut().filter(|turn| turn.waiting == Waiting::ForDisk)
                {
                    let (number, is_known) = match turn.work {
                        Work::Feed(feed) => {
                            let feed = &self.feeds.index.feeds[feed];
                            (feed.number, feed.unknown_pasts().next().is_none())
                        }
                        Work::Alert(number) => {
                            let own = agenda.alerts.iter().filter(|alert| alert.number == number);
                            (number, own.flat_map(Alert::unknown_pasts).next().is_none())
                        }
                        Work::Request(..) | Work::Sync { .. } => continue,
                    };
                    if is_known {
                        turn.waiting = Waiting::Until(0);
                    } else {
                        failed.push(number);
                    }
                }
            }
        }
        if let Err(why) = outcome {
            for number in failed {
                self.close_feed(key, number);
                self.close_alert(key, number);
                self.refuse(key, number, &why);
            }
            self.flush_replies(key);
        }
        self.send_errand(key);
        self.schedule.offer(key, &mut self.connections[key].output);
    }
}
