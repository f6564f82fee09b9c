//! Notes when a control event arrives that claims to be from a time at which we were reading the log and did not get it.
//!
//! Signers choose their own dates and parents, so the log alone cannot tell such an event from an old one.

use std::sync::Arc;

use crate::core::Core;
use crate::limits::BACKDATING_SLACK_S;
use crate::record::Key;

#[derive(Debug, Default)]
pub struct Backdated {
    /// The Unix second up to which we had all that a quorum of relays had.
    pub read_until: u64,
    /// We were caught up when we last looked, and have not slept since.
    pub is_listening: bool,
}

impl Backdated {
    pub fn drive(&mut self, core: &mut Core, is_caught_up: bool) {
        let (now, is_connected) = (core.io.unix_s(), core.has_quorum_since(Default::default()));
        if self.is_listening && is_connected {
            self.read_until = now;
        }
        // A mark in the future was made by a wrong clock.
        let read_until = if self.read_until <= now { self.read_until } else { 0 };
        for event in &core.news.placed {
            if event.at().saturating_add(BACKDATING_SLACK_S) < read_until
                && core.authority.event_rank(event.id()).is_some()
            {
                Arc::make_mut(&mut core.backdated).insert(event.id(), now);
                core.io.put(Key::Backdated(event.id()), &now);
            }
        }
        self.is_listening = is_caught_up && is_connected;
        if self.is_listening {
            self.read_until = now;
        }
    }
}
