//! A file of short ids through which a liar's processes tell each other whose events they have seen published.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use folkmoot_feeds::ShortId;

use crate::liar::Liar;

#[derive(Debug)]
pub struct Marks {
    writer: File,
    reader: File,
    unread: Vec<u8>,
}

impl Marks {
    pub fn open(path: &Path) -> io::Result<Self> {
        let writer = File::options().create(true).append(true).open(path)?;
        Ok(Self { writer, reader: File::open(path)?, unread: Vec::new() })
    }

    /// Must come before the relay is given the events, so that no process can see one before its mark.
    pub fn write(&mut self, liar: &mut Liar) -> io::Result<()> {
        self.writer.write_all(&Vec::from_iter(liar.take_marks().iter().flat_map(|id| id.0)))
    }

    pub fn read(&mut self, liar: &mut Liar) -> io::Result<()> {
        self.reader.read_to_end(&mut self.unread)?;
        let (whole, rest) = self.unread.as_chunks();
        liar.add_marks(whole.iter().copied().map(ShortId));
        self.unread = rest.to_vec();
        Ok(())
    }
}
