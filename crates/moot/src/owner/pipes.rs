//! The pipes and devices that a command names. Their bytes pass only once, so the guest has them, and outlasts any owner.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use folkmoot_runtime::Error;
use folkmoot_runtime::files::{NewFile, Spool};

#[derive(Default)]
pub struct Pipes {
    /// All that came from each, by its place among the command's files.
    read: BTreeMap<usize, Result<Spool, String>>,
    /// A command writes to one at most. It stays open between runs, or its reader would take that for the end.
    written: Option<File>,
}

/// The command names the file.
fn cause(error: Error) -> String {
    match error {
        Error::File { error, .. } => error.to_string(),
        other => other.to_string(),
    }
}

impl Pipes {
    /// The first call reads it to its end.
    pub fn read(
        &mut self,
        number: usize,
        path: &Path,
        at: u64,
        length: usize,
    ) -> Result<Vec<u8>, String> {
        let drain = || NewFile::open(path).map(|file| file.contents).map_err(cause);
        let contents = self.read.entry(number).or_insert_with(drain).clone()?;
        let end = contents.size().min(at.saturating_add(length as u64));
        contents.read(at.min(end)..end).map_err(cause)
    }

    pub fn write(&mut self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let pipe = match self.written.take() {
            Some(pipe) => pipe,
            None => File::options().append(true).open(path)?,
        };
        self.written.insert(pipe).write_all(bytes)
    }
}
