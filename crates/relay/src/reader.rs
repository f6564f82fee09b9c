//! The threads that read the disk for clients, so that shards never wait for it.

use std::net::IpAddr;

use crossbeam_channel::Receiver;

use crate::error::{Error, Refusal};
use crate::mailbox::{Letter, ReturnAddress};
use crate::query::{Query, Reach, Reconciliation};
use crate::relay::Shared;
use crate::reply::Frames;
use crate::shard::{Errand, SubscriptionKey, SyncKey};

/// Goes to a reader with an order, and comes back with the result.
#[derive(Debug, Clone, Copy)]
pub struct Ticket {
    pub from: ReturnAddress,
    pub address: IpAddr,
    /// The memory that the order held when it left.
    pub bytes: usize,
}

/// What a reader is asked to do: for NIP-01 and NIP-77, or for the feeds extension.
#[derive(Debug)]
pub enum Order {
    Task(Task),
    Errand(Errand),
}

/// Work for one connection. It goes to a reader for one slice, and comes back.
#[derive(Debug)]
pub enum Task {
    Query(SubscriptionKey, Box<Query>),
    Sync(SyncKey, Box<Reconciliation>),
}

impl Task {
    pub fn memory(&self) -> usize {
        match self {
            Self::Query(_, query) => query.memory(),
            Self::Sync(_, reconciliation) => reconciliation.memory(),
        }
    }
}

#[derive(Debug)]
pub struct Slice {
    pub task: Task,
    pub frames: Frames,
    pub finished: Result<bool, Refusal>,
}

pub fn run(shared: &Shared, orders: &Receiver<(Ticket, Order)>) {
    for (ticket, order) in orders {
        let letter = match order {
            Order::Task(task) => Letter::Slice(ticket, slice(shared, task)),
            Order::Errand(mut errand) => {
                let outcome = errand.run(shared).map_err(|error| refusal(shared, error));
                Letter::Errand(ticket, errand, outcome)
            }
        };
        shared.mailboxes[ticket.from.shard].post([letter]);
    }
}

fn slice(shared: &Shared, mut task: Task) -> Slice {
    let mut frames = Frames::default();
    let finished = match &mut task {
        Task::Query(_, query) => {
            query.step(shared, Reach::Disk, &mut frames).map_err(|error| refusal(shared, error))
        }
        Task::Sync(_, reconciliation) => reconciliation.step(shared, &mut frames),
    };
    Slice { task, frames, finished }
}

fn refusal(shared: &Shared, error: Error) -> Refusal {
    tracing::warn!(%error, "a query failed");
    shared.refusal(error)
}
