//! How the processes on one home know of each other. The kernel releases these locks however a process ends.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use super::files::{names_in, open_file};
use crate::{Error, Result};

fn try_lock(path: &Path) -> Result<Option<File>> {
    let file = open_file(path).map_err(Error::at(path))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(Error::at(path)(error)),
    }
}

/// A number that no other running process has for this community. Unsent work is filed under it.
#[derive(Debug)]
pub(crate) struct Seat {
    pub number: u32,
    _lock: File,
}

impl Seat {
    fn path(folder: &Path, number: u32) -> PathBuf {
        folder.join(format!("seat-{number}.lock"))
    }

    /// Takes the lowest vacant seat.
    pub fn take(folder: &Path) -> Result<Self> {
        let mut seats = (0..).filter_map(|number| Self::if_vacant(folder, number).transpose());
        seats.next().unwrap_or(Err(Error::InUse))
    }

    pub fn if_vacant(folder: &Path, number: u32) -> Result<Option<Self>> {
        Ok(try_lock(&Self::path(folder, number))?.map(|lock| Self { number, _lock: lock }))
    }

    /// Whether a process other than the caller's has a seat.
    pub fn has_company(folder: &Path) -> Result<bool> {
        let mut taken = 0;
        for number in Self::used(folder) {
            taken += usize::from(Self::if_vacant(folder, number)?.is_none());
        }
        Ok(taken > 1)
    }

    fn used(folder: &Path) -> impl Iterator<Item = u32> {
        (0..).take_while(|&number| Self::path(folder, number).exists())
    }

    /// Deletes a community's files, unless a process has it open.
    pub fn remove_all(folder: &Path) -> Result<()> {
        let held =
            Self::used(folder).map(|number| Self::if_vacant(folder, number)?.ok_or(Error::InUse));
        let _held = held.collect::<Result<Vec<_>>>()?;
        // Left by a crash without `state.db`, they would be in no list, and could not be forgotten.
        for name in names_in(folder).map_err(Error::at(folder))? {
            if name.starts_with("messages.db") {
                fs::remove_file(folder.join(name)).map_err(Error::at(folder))?;
            }
        }
        fs::remove_dir_all(folder).map_err(Error::at(folder))
    }
}

/// Says that a process which means to stay online is doing this member's steward work.
#[derive(Debug)]
pub(crate) struct Stewardship {
    _lock: File,
}

impl Stewardship {
    const FILE: &str = "steward.lock";

    pub fn claim(folder: &Path) -> Result<Self> {
        let path = folder.join(Self::FILE);
        let lock = open_file(&path).and_then(|file| file.lock_shared().map(|()| file));
        Ok(Self { _lock: lock.map_err(Error::at(path))? })
    }

    pub fn is_claimed(folder: &Path) -> Result<bool> {
        Ok(try_lock(&folder.join(Self::FILE))?.is_none())
    }
}
