//! The lock that makes one process the owner of a home. The kernel releases it however the process ends.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::files::{names_in, open_file};
use crate::{Error, Result};

/// The same for every path that leads to one home, and different for a copy of it.
pub(crate) type LockId = (u64, u64);

#[derive(Debug)]
pub(crate) struct Lock {
    pub id: LockId,
    path: PathBuf,
    file: File,
}

impl Lock {
    pub fn open(path: PathBuf) -> Result<Self> {
        let file = open_file(&path).map_err(Error::at(&path))?;
        let metadata = file.metadata().map_err(Error::at(&path))?;
        Ok(Self { id: (metadata.dev(), metadata.ino()), path, file })
    }

    /// Holds it until this is dropped, or fails with [`Error::Owned`].
    pub fn take(&self) -> Result<()> {
        match self.file.try_lock() {
            Ok(()) => Ok(()),
            Err(TryLockError::WouldBlock) => Err(Error::Owned(Holder(self.path.clone()))),
            Err(TryLockError::Error(error)) => Err(Error::at(&self.path)(error)),
        }
    }
}

/// Whoever has locked this file. It is looked up when it is shown.
#[derive(Debug, Clone)]
pub struct Holder(PathBuf);

impl Holder {
    fn name(&self) -> Option<String> {
        let locked = self.0.metadata().ok()?;
        let holds = |process: &Path, descriptor: &String| {
            let file = process.join("fd").join(descriptor);
            fs::read_link(&file).is_ok_and(|it| it.file_name() == self.0.file_name())
                && file
                    .metadata()
                    .is_ok_and(|it| (it.dev(), it.ino()) == (locked.dev(), locked.ino()))
                && fs::read_to_string(process.join("fdinfo").join(descriptor))
                    .is_ok_and(|info| info.contains("FLOCK"))
        };
        names_in(Path::new("/proc")).ok()?.iter().find_map(|id| {
            let process = Path::new("/proc").join(id.parse::<u32>().ok()?.to_string());
            names_in(&process.join("fd")).ok()?.iter().find(|it| holds(&process, it))?;
            let program = fs::read_to_string(process.join("comm")).ok()?;
            Some(format!("process {id} ({})", program.trim_end()))
        })
    }
}

impl std::fmt::Display for Holder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.name().unwrap_or_else(|| "another program".into()))
    }
}

/// Earlier releases knew no owner. Each of their processes locks a numbered file in the folder of a community that it has open,
/// and its databases must not be upgraded under it.
pub(crate) fn refuse_earlier_programs(community: &Path) -> Result<()> {
    let paths = (0..).map(|number| community.join(format!("seat-{number}.lock")));
    for path in paths.take_while(|path| path.exists()) {
        match Lock::open(path)?.take() {
            Err(Error::Owned(holder)) => return Err(Error::EarlierProgram(holder)),
            taken => taken?,
        }
    }
    Ok(())
}

/// Deletes the files of a community that is not open.
pub(crate) fn remove_community(folder: &Path) -> Result<()> {
    // Left by a crash without `state.db`, they would be in no list, and could not be forgotten.
    for name in names_in(folder).map_err(Error::at(folder))? {
        if name.starts_with("messages.db") || name.starts_with("fold.db") {
            fs::remove_file(folder.join(name)).map_err(Error::at(folder))?;
        }
    }
    fs::remove_dir_all(folder).map_err(Error::at(folder))
}
