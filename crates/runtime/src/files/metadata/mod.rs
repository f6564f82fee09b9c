//! Takes out of a file what a camera wrote into it: the place, the time and the device. No pixel is decoded or changed.
//!
//! Each format's module lists edits, which are applied as the file is read. A picture or video that is not understood in full is refused.

mod boxes;
mod exif;
mod matroska;
mod pictures;
mod raw;
#[cfg(test)]
mod tests;
mod tiff;
mod tracks;

use std::ops::Range;

use file_format::{FileFormat, Kind};

use super::limits::{BLOCK_BYTES, MAX_METADATA_EDITS, MAX_METADATA_WORK};
use super::{FileError, Spool};
use crate::{Error, Result};

/// Small reads come from a window of this size.
const WINDOW_BYTES: u64 = 64 << 10;
/// What each of them counts for against [`MAX_METADATA_WORK`].
const READ_COST: u64 = 128;

/// Puts `with` in place of `bytes`, and then `zeros` zeros.
#[derive(Debug)]
struct Edit {
    bytes: Range<u64>,
    with: Vec<u8>,
    zeros: u64,
}

/// A file that is being looked through. Reading gives nothing beyond its end, or once something has failed.
struct Scan<'a> {
    spool: &'a Spool,
    window: (u64, Vec<u8>),
    edits: Vec<Edit>,
    /// The picture or sound itself, which no edit may touch.
    needed: Vec<Range<u64>>,
    work: u64,
    failure: Option<Error>,
}

impl Scan<'_> {
    fn size(&self) -> u64 {
        self.spool.size()
    }

    /// At least `least` bytes, and whatever else is at hand.
    fn from(&mut self, at: u64, least: u64) -> Option<&[u8]> {
        self.work += READ_COST;
        if self.work > MAX_METADATA_WORK {
            self.failure.get_or_insert(FileError::Tangled.into());
        }
        let end =
            at.checked_add(least).filter(|&end| end <= self.size() && self.failure.is_none())?;
        if at < self.window.0 || end > self.window.0 + self.window.1.len() as u64 {
            self.work += WINDOW_BYTES;
            let read = self.spool.read(at..self.size().min(at + least.max(WINDOW_BYTES)));
            self.window = (at, read.map_err(|error| self.failure = Some(error)).ok()?);
        }
        Some(&self.window.1[(at - self.window.0) as usize..])
    }

    fn array<const N: usize>(&mut self, at: u64) -> Option<[u8; N]> {
        self.from(at, N as u64)?.first_chunk().copied()
    }

    fn has(&mut self, at: u64, bytes: &[u8]) -> bool {
        self.from(at, bytes.len() as u64).is_some_and(|found| found.starts_with(bytes))
    }

    /// A big-endian number of up to eight bytes.
    fn number(&mut self, at: u64, length: u64) -> Option<u64> {
        let bytes = self.from(at, length)?.get(..usize::try_from(length).ok()?.min(8))?;
        Some(bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    fn edit(&mut self, edit: Edit) {
        if self.edits.len() == MAX_METADATA_EDITS {
            self.failure = Some(FileError::Tangled.into());
        } else if edit.bytes.start < edit.bytes.end {
            self.edits.push(edit);
        }
    }

    /// `with` is left out if it is longer, so that a file never grows past its limit.
    fn replace(&mut self, bytes: Range<u64>, with: Vec<u8>) {
        let bytes = bytes.start..bytes.end.min(self.size());
        let with = if bytes.start + with.len() as u64 <= bytes.end { with } else { Vec::new() };
        self.edit(Edit { bytes, with, zeros: 0 });
    }

    /// Keeps the length, for formats that hold offsets. `with` is left out if it does not fit.
    fn blank(&mut self, bytes: Range<u64>, with: &[u8]) {
        let bytes = bytes.start..bytes.end.min(self.size());
        let length = bytes.end.saturating_sub(bytes.start);
        let with = if with.len() as u64 <= length { with.to_vec() } else { Vec::new() };
        self.edit(Edit { bytes, zeros: length - with.len() as u64, with });
    }

    fn need(&mut self, bytes: Range<u64>) -> Option<()> {
        (bytes.end <= self.size()).then(|| self.needed.push(bytes))
    }

    /// Blanks what lies `within`, but for what is needed and for `also`.
    fn blank_unneeded(&mut self, within: Range<u64>, mut also: Vec<Range<u64>>) {
        also.extend(self.needed.iter().cloned());
        also.sort_by_key(|bytes| bytes.start);
        let mut at = within.start;
        for bytes in also {
            self.blank(at..bytes.start.min(within.end), &[]);
            at = at.max(bytes.end);
        }
        self.blank(at..within.end, &[]);
    }

    fn spares_the_needed(&self) -> bool {
        let needed = self.needed.iter().map(|bytes| (bytes, 0));
        let mut all = Vec::from_iter(needed.chain(self.edits.iter().map(|edit| (&edit.bytes, 1))));
        all.retain(|(bytes, _)| !bytes.is_empty());
        all.sort_by_key(|(bytes, _)| bytes.start);
        let mut ends = [0; 2];
        all.into_iter().all(|(bytes, kind)| {
            ends[kind] = bytes.end.max(ends[kind]);
            ends[1 - kind] <= bytes.start
        })
    }
}

/// A text can begin with the letters that mark a format. But each such format has small numbers in its header.
fn is_text(start: &[u8]) -> bool {
    start.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
}

/// Whether a file in none of the formats that we clean, which begins so, is one that a camera or an editor of photos makes.
fn may_have_metadata(start: &[u8]) -> bool {
    use FileFormat::*;
    let has_packets =
        |first: usize, bytes: usize| (0..4).all(|n| start.get(first + n * bytes) == Some(&b'G'));
    let has = |mark: &[u8]| start.windows(mark.len()).any(|found| found == mark);
    match FileFormat::from_bytes(start) {
        // Two letters tell these, which a text can have.
        Mpeg2TransportStream => has_packets(0, 188),
        BdavMpeg2TransportStream => has_packets(4, 192),
        // One word tells this. A real one is made of boxes.
        AppleQuicktime => false,
        // These hold sound alone, unless one of their streams is of pictures.
        AdvancedSystemsFormat => has(b"\xc0\xef\x19\xbc\x4d\x5b\xcf\x11"),
        _ if start.starts_with(b"OggS") => {
            [&b"\x80theora"[..], b"OVP80", b"\x01video", b"BBCD\0"].into_iter().any(has)
        }
        _ if start.starts_with(b"nut/multimedia") => true,
        // Pixels alone.
        WindowsBitmap
        | WindowsIcon
        | WindowsCursor
        | WindowsAnimatedCursor
        | AppleIconImage
        | PortableBitmap
        | PortableGraymap
        | PortablePixmap
        | PortableArbitraryMap
        | PortableFloatmap
        | QuiteOkImage
        | Farbfeld
        | XPixmap
        | PictureExchange
        | MicrosoftDirectdrawSurface
        | SiliconGraphicsImage => false,
        // Drawings, which are documents.
        ScalableVectorGraphics
        | EncapsulatedPostscript
        | EnhancedMetafile
        | WindowsMetafile
        | OpendocumentGraphics
        | OpendocumentGraphicsTemplate
        | FigmaDesign => false,
        format => matches!(format.kind(), Kind::Image | Kind::Video),
    }
}

/// The blocks of a file without its metadata. Making it and reading from it both block.
#[derive(Debug)]
pub(super) struct Cleaned {
    spool: Spool,
    at: u64,
    /// The next is last.
    edits: Vec<Edit>,
    zeros: u64,
}

impl Cleaned {
    pub fn untouched(spool: Spool) -> Self {
        Self { spool, at: 0, edits: Vec::new(), zeros: 0 }
    }

    pub fn new(spool: Spool) -> Result<Self> {
        let (window, edits, needed) = Default::default();
        let mut scan = Scan { spool: &spool, window, edits, needed, work: 0, failure: None };
        let understood = match &scan.array::<12>(0).unwrap_or_default() {
            _ if scan.from(0, spool.size().min(WINDOW_BYTES)).is_some_and(raw::is_sidecar) => None,
            _ if scan.from(0, spool.size().min(WINDOW_BYTES)).is_some_and(is_text) => Some(()),
            [0xff, 0xd8, 0xff, ..] => pictures::jpeg(&mut scan),
            [0x89, b'P', b'N', b'G', ..] => pictures::png(&mut scan),
            [b'R', b'I', b'F', b'F', .., b'W', b'E', b'B', b'P'] => pictures::webp(&mut scan),
            [b'G', b'I', b'F', b'8', ..] => pictures::gif(&mut scan),
            [b'I', b'I', 42, 0, ..] | [b'M', b'M', 0, 42, ..] => tiff::file(&mut scan),
            start if boxes::begins(start) => boxes::file(&mut scan),
            start if start.starts_with(matroska::MAGIC) => matroska::file(&mut scan),
            _ if raw::is_raw(&mut scan) => None,
            _ => scan
                .from(0, spool.size().min(WINDOW_BYTES))
                .filter(|start| !may_have_metadata(start))
                .map(drop),
        };
        let is_clean = understood.is_some() && scan.spares_the_needed();
        let Scan { mut edits, failure, .. } = scan;
        let failure = failure.or_else(|| (!is_clean).then(|| FileError::Tangled.into()));
        edits.sort_by_key(|edit| std::cmp::Reverse(edit.bytes.start));
        failure.map_or(Ok(Self { edits, ..Self::untouched(spool) }), Err)
    }

    fn fill(&mut self, block: &mut Vec<u8>) -> Result<()> {
        while let Some(room @ 1..) = (BLOCK_BYTES as u64).checked_sub(block.len() as u64) {
            if self.zeros > 0 {
                block.resize(block.len() + self.zeros.min(room) as usize, 0);
                self.zeros = self.zeros.saturating_sub(room);
            } else if let Some(edit) = self.edits.pop_if(|edit| edit.bytes.start <= self.at) {
                if edit.bytes.start == self.at {
                    block.extend(edit.with);
                    self.zeros = edit.zeros;
                } else {
                    // It overlaps the last one.
                    self.zeros = edit.bytes.end.saturating_sub(self.at);
                }
                self.at = self.at.max(edit.bytes.end);
            } else if self.at < self.spool.size() {
                let next = self.edits.last().map_or(self.spool.size(), |edit| edit.bytes.start);
                let bytes = self.at..next.min(self.at + room);
                self.at = bytes.end;
                block.append(&mut self.spool.read(bytes)?);
            } else {
                break;
            }
        }
        Ok(())
    }
}

impl Iterator for Cleaned {
    type Item = Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut block = Vec::new();
        self.fill(&mut block).map(|()| (!block.is_empty()).then_some(block)).transpose()
    }
}
