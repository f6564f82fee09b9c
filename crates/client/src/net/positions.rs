//! The positions in the relays' logs up to which the control events and the rotations have been read.

use std::time::Duration;

use folkmoot_feeds::{Position, encode};
use folkmoot_protocol::crypto;

use super::{Net, RelayId, RelaySet, Topic};
use crate::io::Io;
use crate::limits::{RANK_TIERS, SLOWER_RELAYS_WAIT};

fn topics() -> impl Iterator<Item = Topic> {
    (0..=RANK_TIERS).map(Topic::Control).chain([Topic::Rotations])
}

impl Net {
    /// Stands for the filters of those streams, and for the relays. A position holds for no others.
    pub fn control_fingerprint(&self) -> [u8; 16] {
        let mut bytes = Vec::new();
        for topic in topics() {
            encode(&self.pool.stream(topic.id()).map(|stream| &stream.filter), &mut bytes);
        }
        encode(&Vec::from_iter(self.all_urls().map(|(_, url)| url)), &mut bytes);
        crypto::hash("control streams", &[&bytes])
    }

    /// All that those streams want from below it has been delivered. Gives it with the time of the sync that showed that.
    pub fn control_position(&self, relay: RelayId) -> Option<(Position, Duration)> {
        let (incarnation, offset) = self.incarnation(relay).zip(self.pool.synced_offset(relay))?;
        let is_read = self.has_answered(relay) && self.has_shown_rotations(relay);
        Some((Position { incarnation, offset }, self.pool.synced_at(relay).filter(|_| is_read)?))
    }

    /// For a relay that has yet to be connected to.
    pub fn resume_control(&mut self, relay: RelayId, position: Position) {
        topics().for_each(|topic| self.pool.resume_at(topic.id(), relay, position));
    }

    /// Those of these relays that have been synced, and may be about to show a rotation that a member has passed on. A sync does
    /// not wait for that stream, since anyone can fill it, and so neither does this for long.
    pub fn owing_rotations(&self, relays: RelaySet, io: &mut Io) -> RelaySet {
        let is_owing = |&relay: &RelayId| {
            let synced_at = self.pool.synced_at(relay).filter(|_| !self.has_shown_rotations(relay));
            synced_at.is_some_and(|at| !io.due(at + SLOWER_RELAYS_WAIT))
        };
        relays.iter().filter(is_owing).collect()
    }

    fn has_shown_rotations(&self, relay: RelayId) -> bool {
        self.hearing_with_former(Topic::Rotations).contains(relay)
    }
}
