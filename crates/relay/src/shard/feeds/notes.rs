//! The newest matches of all a shard's audiences, in one ring. Each note points to the one before it of the same audience.

use std::collections::VecDeque;

/// In 4 MB. At Tidewater's peak they go back several times as far as the longest interval.
const MOST_NOTES: usize = 1 << 18;

/// Notes are numbered in the order in which they are made, which is also that of their offsets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NoteNumber(u64);

impl NoteNumber {
    /// Comes before every note.
    pub const NONE: Self = Self(0);
}

#[derive(Debug)]
struct Note {
    offset: u64,
    previous: NoteNumber,
}

#[derive(Debug, Default)]
pub struct Notes {
    ring: VecDeque<Note>,
    dropped: u64,
}

impl Notes {
    pub fn add(&mut self, offset: u64, previous: NoteNumber) -> NoteNumber {
        if self.ring.len() == MOST_NOTES {
            self.ring.pop_front();
            self.dropped += 1;
        }
        self.ring.push_back(Note { offset, previous });
        NoteNumber(self.dropped + self.ring.len() as u64)
    }

    pub fn reach_back_to(&self, first: NoteNumber) -> bool {
        first.0 > self.dropped
    }

    /// The offsets of one audience, from its `newest` note back to no further than `first`, which the ring must still reach.
    pub fn chain(&self, mut newest: NoteNumber, first: NoteNumber) -> impl Iterator<Item = u64> {
        std::iter::from_fn(move || {
            let note =
                (newest >= first).then(|| &self.ring[(newest.0 - self.dropped - 1) as usize])?;
            newest = note.previous;
            Some(note.offset)
        })
    }
}
