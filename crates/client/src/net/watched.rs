//! The relays that have said that a device of this community may be watching there.

use folkmoot_feeds::push::{UNWATCHED, WATCHED};

use super::{Net, RelaySet};
use crate::Connection;

#[derive(Debug, Default)]
pub struct Watched {
    all: RelaySet,
    /// Those that may lack the gate.
    new: RelaySet,
}

impl Net {
    pub(super) fn note_watching(&mut self, connection: Connection, frame: &str) {
        if frame == WATCHED || frame == UNWATCHED {
            let relay = self.select(|relay| relay.connection == Some(connection));
            let Watched { all, new } = &mut self.watched;
            (*all, *new) = match frame {
                WATCHED => (*all | relay, *new | relay),
                _ => (*all - relay, *new - relay),
            };
        }
    }

    /// One that is out of reach stays among them, so that it gets a ring if it is back soon.
    pub fn watched(&self) -> RelaySet {
        self.watched.all
    }

    pub fn has_newly_watched(&self) -> bool {
        !self.watched.new.is_empty()
    }

    pub fn take_newly_watched(&mut self) -> RelaySet {
        std::mem::take(&mut self.watched.new)
    }
}
