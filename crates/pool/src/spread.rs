//! Pulled chat that any relay may be asked for, so that a backlog drains at the speed of all their lines together.
//!
//! A relay is otherwise asked only for what it has named. On full lines only the scouts' names come in time, and the others most
//! likely have the envelopes too. One that lacks some puts its own names first, so a scout that invents ids wastes only spare turns.

use std::collections::VecDeque;
use std::time::Duration;

use folkmoot_feeds::ShortId;

use crate::{SmallMap, StreamId};

/// For each stream, the ids with when they are due, oldest first. They stay among the scouts' own wants too.
#[derive(Debug, Default)]
pub struct Spread(SmallMap<StreamId, VecDeque<(ShortId, Duration)>>);

impl Spread {
    /// The oldest make room beyond `most`.
    pub fn push(&mut self, stream: StreamId, (id, due): (ShortId, Duration), most: usize) {
        let ids = self.0.get_or_insert_with(stream, VecDeque::new);
        if ids.len() >= most {
            ids.pop_front();
        }
        ids.insert(ids.partition_point(|&(_, other)| other <= due), (id, due));
    }

    /// The oldest that was due from `cutoff` until `now`.
    pub fn pop(&mut self, stream: StreamId, cutoff: Duration, now: Duration) -> Option<ShortId> {
        let ids = self.0.get_mut(&stream)?;
        while ids.pop_front_if(|(_, due)| *due < cutoff).is_some() {}
        ids.pop_front_if(|(_, due)| *due <= now).map(|(id, _)| id)
    }

    /// When the next is due.
    pub fn due(&self, stream: StreamId) -> Option<Duration> {
        Some(self.0.get(&stream)?.front()?.1)
    }

    pub fn forget(&mut self, stream: StreamId) {
        self.0.remove(&stream);
    }
}
