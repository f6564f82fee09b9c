//! Reading the relays as a start does, for a caller who comes to a client that is running.

use std::time::Duration;

use crate::core::Core;
use crate::{Client, Now};

/// A question to every relay, which a quorum has yet to answer.
#[derive(Debug, Clone, Copy)]
pub struct FreshReading {
    began: Duration,
    /// The fewest relays that have been connected since.
    connected: usize,
}

impl Client {
    /// Asks every relay for news, and tries those that are out of reach.
    pub fn read_afresh(&mut self, now: Now) -> FreshReading {
        self.advance(now);
        let Core { net, io, .. } = &mut self.core;
        net.summon_absent(io);
        net.attend(io);
        net.sync(io);
        FreshReading { began: io.now, connected: net.open().len() }
    }

    /// Nothing once a quorum has answered. A line that has turned out to be dead says nothing of its relay, which is tried again.
    pub fn go_on_reading(&mut self, now: Now, reading: FreshReading) -> Option<FreshReading> {
        // Relays that have lost their data show no rotation until they are refilled, and that may wait for this very caller.
        let shows_loss = !self.core.has_witnesses()
            && self.core.net.read_since(reading.began).len() >= self.core.net.quorum();
        if shows_loss || self.core.has_quorum_since(reading.began) {
            None
        } else if self.core.net.open().len() < reading.connected {
            Some(FreshReading { began: reading.began, ..self.read_afresh(now) })
        } else {
            Some(reading)
        }
    }
}
