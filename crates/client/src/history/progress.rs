//! Whether fetches are getting anywhere. A read's patience counts only the time since they last did.

use crate::net::Incoming;

/// So much counts as progress. A relay that sends less within a reader's patience wins no time.
const STEP_BYTES: usize = 4 << 10;

#[derive(Debug, Default)]
pub struct Progress {
    bytes: usize,
}

impl Progress {
    /// Says whether that completes a step.
    pub fn note(&mut self, incoming: &Incoming) -> bool {
        let before = self.steps();
        self.bytes = self.bytes.wrapping_add(incoming.event.size());
        self.steps() != before
    }

    /// Old keys can take longer to come than the page that needs them.
    pub fn note_key(&mut self) {
        self.bytes = self.bytes.wrapping_add(STEP_BYTES);
    }

    pub fn steps(&self) -> usize {
        self.bytes / STEP_BYTES
    }
}
