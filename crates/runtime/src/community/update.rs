//! What an open community tells its member.

use std::sync::Arc;

use folkmoot_client::{Hold, Progress};
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{ChannelId, EventId, MessageId, Scope};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};

use crate::driver::Stopped;
use crate::{Acks, Post, Result};

#[derive(Debug, Clone)]
pub enum Update {
    /// A post that this home had never stored, the member's own included. `live` is false for history.
    Posted { post: Arc<Post>, live: bool },
    /// A post was edited, deleted or reacted to.
    Changed(Arc<Post>),
    /// One of the member's own messages has moved on.
    Outbox { id: MessageId, channel: ChannelId, progress: Progress },
    /// This event is now part of the fold, whether or not it counts, so the view may have changed.
    Control(Arc<ControlEvent>),
    /// The member holds the key of the current epoch, which is now this one.
    Adopted { scope: Scope, epoch: EventId },
    /// The status or the approval queue has changed.
    Status,
    /// A followed channel's backlog is stored, and a quorum of relays is sending the rest.
    Following(ChannelId),
    /// More was said during an absence than is fetched unasked. The rest, from this Unix second back, is history.
    Gap { until: u64 },
    /// There is news in a channel given to `Command::WatchUnread`.
    Unread(ChannelId),
    /// Why the disk is refusing writes, or nothing once it takes them again.
    Disk(Option<String>),
    /// This subscriber fell behind and missed updates. The store has all that they said.
    Lagged,
}

/// One subscriber's updates.
#[derive(Debug)]
pub struct Updates {
    receiver: broadcast::Receiver<Update>,
    closed: watch::Receiver<Option<Result<()>>>,
}

impl Updates {
    pub(super) fn new(
        receiver: broadcast::Receiver<Update>,
        closed: watch::Receiver<Option<Result<()>>>,
    ) -> Self {
        Self { receiver, closed }
    }

    /// Nothing once the community has been closed. Safe to cancel.
    pub async fn next(&mut self) -> Option<Update> {
        tokio::select! {
            biased;
            update = self.receiver.recv() => match update {
                Ok(update) => Some(update),
                Err(RecvError::Lagged(_)) => Some(Update::Lagged),
                Err(RecvError::Closed) => None,
            },
            _ = self.closed.wait_for(Option::is_some) => None,
        }
    }
}

/// A message in the outbox.
#[derive(Debug)]
pub struct Sent {
    pub id: MessageId,
    progress: watch::Receiver<Progress>,
}

impl Sent {
    pub(super) fn new(id: MessageId, progress: watch::Receiver<Progress>) -> Self {
        Self { id, progress }
    }

    /// Why the message has not been sealed, if it has not.
    pub fn hold(&self) -> Option<Hold> {
        match *self.progress.borrow() {
            Progress::Queued(hold) => Some(hold),
            _ => None,
        }
    }

    /// Waits, without limit, until enough relays have acknowledged it. Safe to cancel.
    pub async fn saved(&mut self) -> Result<Acks> {
        loop {
            match &*self.progress.borrow_and_update() {
                &Progress::Saved { acks, relays } => return Ok(Acks { acks, relays }),
                Progress::Refused(refusal) => return Err(refusal.clone().into()),
                Progress::Unconfirmed(why) => {
                    return Err(crate::Error::Unconfirmed { id: self.id, reason: why.to_string() });
                }
                Progress::Queued(_) | Progress::Sending { .. } => {}
            }
            self.progress.changed().await.map_err(|_| Stopped)?;
        }
    }
}
