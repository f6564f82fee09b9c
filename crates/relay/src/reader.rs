//! The threads that read the disk for clients, so that shards never wait for it.

use crossbeam_channel::Receiver;

use crate::error::Refusal;
use crate::mailbox::{Letter, ReturnAddress};
use crate::query::{Query, Reach, Reconciliation};
use crate::relay::Shared;
use crate::reply::Frames;
use crate::shard::{SubscriptionKey, SyncKey};

/// Work for one connection. It goes to a reader for one slice, and comes back.
#[derive(Debug)]
pub enum Task {
    Query(SubscriptionKey, Box<Query>),
    Sync(SyncKey, Box<Reconciliation>),
}

#[derive(Debug)]
pub struct Slice {
    pub task: Task,
    pub frames: Frames,
    pub finished: Result<bool, Refusal>,
}

pub fn run(shared: &Shared, tasks: &Receiver<(ReturnAddress, Task)>) {
    for (from, mut task) in tasks {
        let mut frames = Frames::default();
        let finished = match &mut task {
            Task::Query(_, query) => {
                query.step(shared, Reach::Disk, &mut frames).map_err(|error| {
                    tracing::warn!(%error, "a query failed");
                    error.into()
                })
            }
            Task::Sync(_, reconciliation) => reconciliation.step(shared, &mut frames),
        };
        let slice = Slice { task, frames, finished };
        shared.mailboxes[from.shard].post([Letter::Slice(from.connection, slice)]);
    }
}
