//! Telling from a file's own bytes whether it is a picture that every browser shows, and that none can run.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use imagesize::ImageType;

use super::Spool;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Format {
    pub media_type: &'static str,
    pub pixels: u64,
}

impl Format {
    /// A GIF's frames can be far larger than its header says, so one is never shown unasked.
    pub fn may_be_preview(self) -> bool {
        self.media_type != "image/gif" && self.pixels <= super::MAX_PREVIEW_PIXELS
    }
}

/// It reads only the header, and blocks.
pub(crate) fn sniff(spool: &Spool) -> Option<Format> {
    let mut reader = BufReader::new(Cursor::new(spool));
    let kind = imagesize::reader_type(&mut reader).ok()?;
    let media_type = match kind {
        ImageType::Gif => "image/gif",
        ImageType::Jpeg => "image/jpeg",
        ImageType::Png => "image/png",
        ImageType::Webp => "image/webp",
        _ => return None,
    };
    let size = kind.reader_size(&mut reader).ok()?;
    let pixels = (size.width as u64).saturating_mul(size.height as u64);
    (1..=super::MAX_PICTURE_PIXELS).contains(&pixels).then_some(Format { media_type, pixels })
}

/// A spool as libraries read it.
pub(super) struct Cursor<'a> {
    spool: &'a Spool,
    at: u64,
}

impl<'a> Cursor<'a> {
    pub fn new(spool: &'a Spool) -> Self {
        Self { spool, at: 0 }
    }
}

impl Read for Cursor<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let start = self.at.min(self.spool.size());
        let bytes =
            self.spool.read(start..self.spool.size().min(start.saturating_add(into.len() as u64)));
        let length = bytes.map_err(io::Error::other)?.as_slice().read(into)?;
        self.at = self.at.saturating_add(length as u64);
        Ok(length)
    }
}

impl Seek for Cursor<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let at = match to {
            SeekFrom::Start(at) => Some(at),
            SeekFrom::End(by) => self.spool.size().checked_add_signed(by),
            SeekFrom::Current(by) => self.at.checked_add_signed(by),
        };
        self.at = at.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.at)
    }
}
