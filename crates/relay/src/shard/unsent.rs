//! What a connection has yet to be sent.
//!
//! Small frames are copied into one buffer. Large events are written from where they lie: a rotation pushes tens of
//! kilobytes to every member at once, and finding the memory for all those copies stalled chat for 100 ms.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::sync::Arc;

use crate::event::{Verified, part_of};
use crate::feeds::{Compact, Excerpt, Records};
use crate::limits::LARGE_EVENT_BYTES;
use crate::reply::Frames;
use crate::request::Name;

/// Well under the system's limit for one write.
const MOST_SLICES: usize = 256;

#[derive(Debug)]
enum Large {
    Event(Arc<Verified>),
    Envelope(Excerpt),
}

impl Large {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Event(event) => &event.json,
            Self::Envelope(excerpt) => excerpt.bytes(),
        }
    }
}

#[derive(Debug, Default)]
pub struct Unsent {
    pub frames: Frames,
    /// Each with the place in `frames` where it belongs.
    large: VecDeque<(usize, Large)>,
    /// How much of `frames` has gone, and of the first large event.
    written: (usize, usize),
    /// What is left of all the large events.
    large_bytes: usize,
}

impl Unsent {
    pub fn len(&self) -> usize {
        self.frames.0.len() - self.written.0 + self.large_bytes
    }

    pub fn memory(&self) -> usize {
        let shared = self.large.iter().map(|(_, large)| match large {
            Large::Event(event) => part_of(event, Verified::memory),
            Large::Envelope(excerpt) => part_of(&excerpt.envelope, Compact::memory),
        });
        self.own_memory() + shared.sum::<usize>()
    }

    /// Without the large events.
    pub fn own_memory(&self) -> usize {
        self.frames.0.capacity() + self.large.capacity() * size_of::<(usize, Large)>()
    }

    /// Moves the frames into `buffer`, and leaves their old one in its place.
    pub fn trade_buffer(&mut self, buffer: &mut Vec<u8>) {
        buffer.clone_from(&self.frames.0);
        std::mem::swap(buffer, &mut self.frames.0);
    }

    /// Adds `records` as one message, and leaves them empty.
    pub fn records(&mut self, records: &mut Records) {
        records.finish(|length, bytes, excerpts| {
            self.frames.binary_header(length);
            for (place, excerpt) in excerpts {
                self.large_bytes += excerpt.bytes().len();
                self.large.push_back((self.frames.0.len() + place, Large::Envelope(excerpt)));
            }
            self.frames.0.extend_from_slice(bytes);
        });
    }

    pub fn event(&mut self, name: &Name, event: &Arc<Verified>) {
        if event.json.len() < LARGE_EVENT_BYTES {
            return self.frames.event(name, &event.json);
        }
        let place = self.frames.event_without(name, event.json.len());
        self.large.push_back((place, Large::Event(event.clone())));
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
            [before, &event.bytes()[std::mem::take(&mut gone)..]]
        });
        let cut = parts.chain([tail]).take(MOST_SLICES).map_while(|part| {
            (most > 0).then_some(())?;
            let part = &part[..part.len().min(most)];
            most -= part.len();
            Some(IoSlice::new(part))
        });
        cut.collect()
    }

    fn advance(&mut self, mut length: usize) {
        while let Some((place, event)) = self.large.front() {
            let before = length.min(place - self.written.0);
            let within = (length - before).min(event.bytes().len() - self.written.1);
            self.written = (self.written.0 + before, self.written.1 + within);
            (length, self.large_bytes) = (length - before - within, self.large_bytes - within);
            if self.written.1 < event.bytes().len() {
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
