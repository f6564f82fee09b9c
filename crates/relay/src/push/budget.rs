//! How much one watch may still be sent.

use std::collections::VecDeque;
use std::time::Duration;

use folkmoot_feeds::Address;
use folkmoot_feeds::push::{RingId, Stamp};

use super::limits::*;

/// Junk at one kind of bell leaves the others' allowance alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// The member's own bell, rung by someone with whom a conversation is open. Nobody can make such a ringer up.
    Peer,
    Stranger,
    Shared,
    Called,
}

/// What a device has made of a push.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Worth {
    Junk,
    /// It does not count as unconfirmed.
    Good,
    /// The app is open, and has shown the post itself.
    Seen,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    Waiting,
    Sent(Lane),
    Over,
}

#[derive(Debug, Default)]
pub struct Budget {
    /// For each lane, its ringers or bells, with when the count of each began.
    sources: [VecDeque<(Address, Duration, u8)>; 4],
    rings: VecDeque<(RingId, Stage)>,
    /// For each lane, when all of its unconfirmed pushes will have been forgiven.
    clear_at: [Duration; 4],
    waiting: usize,
    pub awake: Stamp,
}

impl Budget {
    /// The app has been opened.
    pub fn renew(&mut self) {
        (self.sources, self.clear_at) = Default::default();
    }

    /// The member has rung someone, from whichever device.
    pub fn note_awake(&mut self, stamp: Stamp) {
        if stamp.second > self.awake.second {
            self.awake = stamp;
            self.renew();
        }
    }

    fn stage(&mut self, ring: RingId) -> Option<&mut Stage> {
        self.rings.iter_mut().find(|(id, _)| *id == ring).map(|(_, stage)| stage)
    }

    fn remember(&mut self, ring: RingId, stage: Stage) {
        if self.rings.len() >= RINGS_KEPT + self.waiting {
            let done = self.rings.iter().position(|(_, stage)| *stage != Stage::Waiting);
            done.map(|oldest| self.rings.remove(oldest));
        }
        self.rings.push_back((ring, stage));
    }

    /// Whether a ring may wait for its turn. It counts against its source even if another watcher then sends it.
    pub fn queue(&mut self, ring: RingId, source: Address, lane: Lane, now: Duration) -> bool {
        let room = if lane == Lane::Peer { 2 * MAX_WAITING } else { MAX_WAITING };
        if self.stage(ring).is_some() || self.waiting >= room {
            return false;
        }
        let sources = &mut self.sources[lane as usize];
        while sources.pop_front_if(|(_, began, _)| *began + SOURCE_SPAN <= now).is_some() {}
        let is_full = sources.len() >= SOURCES_KEPT;
        match sources.iter_mut().find(|(known, ..)| *known == source) {
            Some((.., PUSHES_PER_SOURCE)) => return false,
            Some((.., count)) => *count += 1,
            // Forgetting one would start its count afresh. Strangers can be made up, but then get no good pushes.
            None if is_full && lane != Lane::Stranger => return false,
            None => {
                sources.drain(..usize::from(is_full));
                sources.push_back((source, now, 1));
            }
        }
        self.remember(ring, Stage::Waiting);
        self.waiting += 1;
        true
    }

    /// Whether a ring whose turn has come is to be sent.
    pub fn spend(&mut self, ring: RingId, lane: Lane, now: Duration) -> bool {
        self.waiting = self.waiting.saturating_sub(1);
        let clear_at = self.clear_at[lane as usize].max(now) + UNCONFIRMED_EVERY;
        let may = lane == Lane::Peer || clear_at <= now + UNCONFIRMED_EVERY * UNCONFIRMED_PUSHES;
        let Some(stage @ Stage::Waiting) = self.stage(ring) else { return false };
        *stage = if may { Stage::Sent(lane) } else { Stage::Over };
        if may {
            self.clear_at[lane as usize] = clear_at;
        }
        may
    }

    /// The device has had this ring, from whichever watcher. It may have yet to come here.
    pub fn hush(&mut self, ring: RingId, worth: Worth) {
        if worth == Worth::Seen {
            self.renew();
        }
        match self.stage(ring).map(|stage| std::mem::replace(stage, Stage::Over)) {
            Some(Stage::Sent(lane)) if worth == Worth::Good => {
                let clear_at = &mut self.clear_at[lane as usize];
                *clear_at = clear_at.saturating_sub(UNCONFIRMED_EVERY);
            }
            Some(_) => {}
            None => self.remember(ring, Stage::Over),
        }
    }
}
