//! Waiting for an open community's updates, and for a message to be saved.

use folkmoot_client::{Hold, Progress};
use folkmoot_protocol::ids::MessageId;
use folkmoot_session::timeline::{Acks, Update};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};

use crate::Result;
use crate::driver::Stopped;

/// One subscriber's updates.
#[derive(Debug)]
pub struct Updates {
    receiver: broadcast::Receiver<Update>,
    closed: watch::Receiver<Option<Result<()>>>,
    has_left: watch::Receiver<bool>,
}

impl Updates {
    pub(super) fn new(
        receiver: broadcast::Receiver<Update>,
        closed: watch::Receiver<Option<Result<()>>>,
        has_left: watch::Receiver<bool>,
    ) -> Self {
        Self { receiver, closed, has_left }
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
            Ok(_) = self.has_left.wait_for(|has_left| *has_left) => None,
        }
    }
}

/// A message in the outbox.
#[derive(Debug, Clone)]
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

    /// How it has ended, if it has.
    pub fn ending(&self) -> Option<Progress> {
        match &*self.progress.borrow() {
            Progress::Queued(_) | Progress::Sending { .. } => None,
            ending => Some(ending.clone()),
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
