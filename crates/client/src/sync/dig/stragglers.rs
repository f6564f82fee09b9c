//! How long a list waits for the slower relays.

use std::time::Duration;

use crate::core::Core;
use crate::limits::SLOWER_RELAYS_WAIT;
use crate::net::SearchId;

/// Once a majority has answered, the other relays get as long as after a start. A liar could drag a search out for half a minute.
#[derive(Debug, Default)]
pub struct Stragglers {
    /// When a majority had answered.
    majority_at: Option<Duration>,
}

impl Stragglers {
    pub fn are_late(&mut self, core: &mut Core, search: SearchId) -> bool {
        let is_waiting = core
            .net
            .so_far(search)
            .is_some_and(|found| found.answered.len() >= core.net.majority());
        self.majority_at = self.majority_at.or(Some(core.io.now)).filter(|_| is_waiting);
        self.majority_at.take_if(|at| core.io.due(*at + SLOWER_RELAYS_WAIT)).is_some()
    }
}
