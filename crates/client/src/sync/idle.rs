//! A member with nothing on screen takes control events in batches of a few seconds, since each write costs more than what it
//! carries. A message that comes meanwhile waits until the relays have sent what they were holding, which may be its author's ban.
//! So does any member's chat from a relay whose control events have yet to be read on a new connection.

use std::time::Duration;

use tracing::debug;

use crate::core::Core;
use crate::limits::{IDLE_SYNC_GAP, SLOWER_RELAYS_WAIT};
use crate::net::Incoming;
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Idle {
    /// See [`crate::Command::Idle`].
    pub declared: bool,
    pub doze: super::doze::Doze,
    /// When we last ran again after missing a [`PULSE`](crate::limits::PULSE).
    pub resumed: Option<Duration>,
    /// Some chat has been held because of a pause.
    pub is_for_pause: bool,
    /// Chat that came after the last sync was sent.
    waiting: Vec<Incoming>,
    /// Chat that the last sync covers, until it is answered.
    covered: Vec<Incoming>,
    synced: Option<Duration>,
}

impl Idle {
    pub fn hold(&mut self, core: &mut Core, chat: Incoming) {
        if self.waiting.is_empty() {
            core.io.raise(Change::Progress(Part::Intake));
        }
        self.waiting.push(chat);
    }

    /// All that is held, oldest first.
    pub fn take_all(&mut self) -> Vec<Incoming> {
        self.is_for_pause = false;
        self.covered.drain(..).chain(self.waiting.drain(..)).collect()
    }

    pub fn holds_chat(&self) -> bool {
        !self.waiting.is_empty() || !self.covered.is_empty()
    }

    /// Returns the chat that may now be read, and when its sync was sent if that has gone unanswered for too long.
    pub fn release(&mut self, core: &mut Core) -> (Vec<Incoming>, Option<Duration>) {
        let (mut released, mut unanswered) = (Vec::new(), None);
        if let Some(at) = self.synced.filter(|_| !self.covered.is_empty()) {
            let answers = core.net.read_since(at).len();
            if answers < core.net.quorum() && !core.io.due(at + SLOWER_RELAYS_WAIT) {
                return (released, None);
            }
            debug!(answers, messages = self.covered.len(), "reading chat that came while idle");
            released = std::mem::take(&mut self.covered);
            unanswered = core.awaits_answers(at).then_some(at);
        }
        // One who has just woken needs only one more.
        let is_time = |at| Some(at) < self.doze.woke || core.io.due(at + IDLE_SYNC_GAP);
        if !self.waiting.is_empty() && self.synced.is_none_or(is_time) {
            (self.covered, self.synced) = (std::mem::take(&mut self.waiting), Some(core.io.now));
            core.net.sync(&core.io);
            core.io.wake_at(core.io.now + SLOWER_RELAYS_WAIT);
        }
        (released, unanswered)
    }
}
