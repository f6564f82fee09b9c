//! What a connection has yet to be sent.
//!
//! Small frames are copied into one buffer. Large events are written from where they lie: a rotation pushes tens of
//! kilobytes to every member at once, and finding the memory for all those copies stalled chat for 100 ms.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::sync::Arc;

use crate::event::Verified;
use crate::reply::Frames;
use crate::request::Name;

const LARGE_EVENT_BYTES: usize = 2 << 10;
/// Well under the system's limit for one write.
const MOST_SLICES: usize = 256;

#[derive(Debug, Default)]
pub struct Unsent {
    pub frames: Frames,
    /// Each with the place in `frames` where it belongs, which is never the end.
    large: VecDeque<(usize, Arc<Verified>)>,
    /// How much of `frames` has gone, and of the first large event.
    written: (usize, usize),
    /// What is left of all the large events.
    large_bytes: usize,
}

impl Unsent {
    pub fn len(&self) -> usize {
        self.frames.0.len() - self.written.0 + self.large_bytes
    }

    pub fn event(&mut self, name: &Name, event: &Arc<Verified>) {
        if event.json.len() < LARGE_EVENT_BYTES {
            return self.frames.event(name, &event.json);
        }
        self.large.push_back((self.frames.event_without(name, event.json.len()), event.clone()));
        self.large_bytes += event.json.len();
    }

    /// Offers up to `most` bytes in one call, and gives how many it offered and how many were taken.
    pub fn write(&mut self, socket: &mut impl Write, most: usize) -> io::Result<(usize, usize)> {
        let (offered, result) = if most.min(self.len()) == 0 {
            (0, Ok(0))
        } else if self.large.is_empty() {
            let bytes = &self.frames.0[self.written.0..][..most.min(self.len())];
            (bytes.len(), socket.write(bytes))
        } else {
            let slices = self.slices(most);
            (slices.iter().map(|slice| slice.len()).sum(), socket.write_vectored(&slices))
        };
        let taken = match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.advance(taken);
        Ok((offered, taken))
    }

    fn slices(&self, mut most: usize) -> Vec<IoSlice<'_>> {
        let (mut from, mut gone) = self.written;
        let tail = &self.frames.0[self.large.back().map_or(from, |&(place, _)| place)..];
        let parts = self.large.iter().flat_map(|(place, event)| {
            let before = &self.frames.0[std::mem::replace(&mut from, *place)..*place];
            [before, &event.json[std::mem::take(&mut gone)..]]
        });
        let cut = parts.chain([tail]).take(MOST_SLICES).map(|part| {
            let part = &part[..part.len().min(most)];
            most -= part.len();
            IoSlice::new(part)
        });
        cut.collect()
    }

    fn advance(&mut self, mut length: usize) {
        while let Some((place, event)) = self.large.front() {
            let before = length.min(place - self.written.0);
            let within = (length - before).min(event.json.len() - self.written.1);
            self.written = (self.written.0 + before, self.written.1 + within);
            (length, self.large_bytes) = (length - before - within, self.large_bytes - within);
            if self.written.1 < event.json.len() {
                break;
            }
            self.written.1 = 0;
            self.large.pop_front();
        }
        self.written.0 += length;
        // Moving the rest only when it is the lesser part keeps the cost linear.
        if self.written.0 * 2 >= self.frames.0.len() {
            let gone = std::mem::take(&mut self.written.0);
            self.frames.0.drain(..gone);
            self.large.iter_mut().for_each(|(place, _)| *place -= gone);
        }
    }
}
