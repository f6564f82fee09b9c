//! A voucher's work that goes through the whole fold, and so is done outside the client.

use std::sync::Arc;

use folkmoot_protocol::authority::{Authority, NoCheckpoint};
use folkmoot_protocol::checkpoint::{Checkpoint, Offer};
use folkmoot_protocol::ids::EventId;

#[derive(Debug, Clone)]
pub struct SummaryJob {
    pub(crate) log: Arc<Authority>,
    pub(crate) question: Question,
    /// Whether a [`super::Command::Vouch`] waits for it. A device that is short of memory may drop the others.
    pub is_awaited: bool,
}

#[derive(Debug, Clone)]
pub(crate) enum Question {
    CheckpointAt(EventId),
    BearsOut(Offer),
}

/// For [`crate::Client::handle_summary`].
#[derive(Debug)]
pub struct Summary(pub(crate) Answer);

#[derive(Debug)]
pub(crate) enum Answer {
    Made(Result<Box<Checkpoint>, NoCheckpoint>),
    Judged(Offer, Result<bool, NoCheckpoint>),
}

impl SummaryJob {
    /// It takes about half a second for 200,000 events, so give it a thread.
    pub fn run(self) -> Summary {
        Summary(match self.question {
            Question::CheckpointAt(base) => Answer::Made(self.log.checkpoint(base).map(Box::new)),
            Question::BearsOut(offer) => {
                let verdict = self.log.bears_out(&offer);
                Answer::Judged(offer, verdict)
            }
        })
    }
}
