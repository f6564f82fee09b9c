//! A community's small files. They are sealed whenever its databases are to be encrypted.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use folkmoot_protocol::crypto::Secret;

use super::encryption;
use super::files::{read_file, write_file};
use crate::{Error, Result};

/// No plain note begins so.
const SEALED: &[u8] = b"\0folkmoot sealed\0";

#[derive(Debug, Clone, Copy)]
pub(crate) enum Note {
    /// The ids of the void actions that the member has been told of.
    VoidActionsTold,
    /// The servers to which this home has last carried files, and then the serial of the last post that it went through.
    TendedServers,
    /// Those servers, the date of the change, and then the ids of the files that have been read back from them.
    ReadBack,
    /// A change of servers and the file that is being read back, and then each server's count of sound chunks.
    ReadSoFar,
    DeletedFiles,
    /// The Unix second up to which the edits and deletions of all stored channels have been asked for.
    AmendmentsWatched,
    /// Not empty once the relays have a note of each file that the member had posted.
    FilesNoted,
}

impl Note {
    const ALL: [Self; 7] = [
        Self::VoidActionsTold,
        Self::TendedServers,
        Self::ReadBack,
        Self::ReadSoFar,
        Self::DeletedFiles,
        Self::AmendmentsWatched,
        Self::FilesNoted,
    ];

    fn file(self) -> &'static str {
        match self {
            Self::VoidActionsTold => "void-actions-told",
            Self::TendedServers => "file-servers",
            Self::ReadBack => "files-read-back",
            Self::ReadSoFar => "file-read-so-far",
            Self::DeletedFiles => "deleted-files",
            Self::AmendmentsWatched => "amendments-watched",
            Self::FilesNoted => "files-noted",
        }
    }
}

/// Those of one community. Its methods block.
#[derive(Debug, Clone)]
pub(crate) struct Notes {
    folder: PathBuf,
    key: Secret,
}

impl Notes {
    pub(super) fn new(folder: &Path, page_key: &Secret) -> Self {
        Self { folder: folder.into(), key: page_key.derive("folkmoot/1/notes", &[]) }
    }

    /// Empty if it cannot be read. Each only saves work, or a repeated warning.
    pub fn read(&self, note: Note) -> Vec<u8> {
        let stored = read_file(self.folder.join(note.file())).unwrap_or_default();
        match stored.strip_prefix(SEALED) {
            Some(sealed) => self.key.open(sealed, note.file().as_bytes()).unwrap_or_default(),
            None => stored,
        }
    }

    pub fn write(&self, note: Note, contents: &[u8]) -> Result<()> {
        let path = self.folder.join(note.file());
        let stored = match encryption::is_wanted_in(&self.folder) {
            true => [SEALED, &self.key.seal(contents, note.file().as_bytes(), &mut rand::rng())]
                .concat(),
            false => contents.into(),
        };
        write_file(&path, &stored, true).map_err(Error::at(path))
    }

    /// Seals those that are plain.
    pub(super) fn seal(&self) -> Result<()> {
        Note::ALL.into_iter().try_for_each(|note| {
            let path = self.folder.join(note.file());
            match read_file(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                Err(error) => Err(Error::at(path)(error)),
                Ok(stored) if stored.starts_with(SEALED) => Ok(()),
                Ok(plain) => self.write(note, &plain),
            }
        })
    }
}
