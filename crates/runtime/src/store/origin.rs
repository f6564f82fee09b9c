//! Noticing that a state database is a copy, or has been restored from one.
//!
//! The database names an empty file beside it, with that file's inode and change time, which no copy shares. The file is replaced
//! whenever work is withdrawn. So a database from before then names one that is gone or has been made again, whichever files
//! were restored with it, and however.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rusqlite::{Connection, OptionalExtension, params};

use super::files::{open_file, sync_name};
use crate::{Error, Result};

pub(super) const TABLE: &str = "CREATE TABLE origin (
    only INTEGER PRIMARY KEY CHECK (only = 0), file TEXT NOT NULL, birthmark TEXT NOT NULL
)";

/// Earlier versions had one file for good, and noted its birthmark in another.
const OLD_FILE: &str = "origin";
const OLD_NOTE: &str = "origin.stamp";

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Origin {
    file: String,
    birthmark: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// It is no copy, and needs a new origin.
    New,
    Original,
    Copy,
}

fn unless_missing<T>(result: io::Result<T>, path: &Path) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(Error::at(path)),
    }
}

/// The inode and change time, and where the file system knows its time of birth, that and who may use the file.
fn birthmark(path: &Path) -> io::Result<String> {
    let file = fs::metadata(path)?;
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let rest = born.map(|born| {
        format!(" {} {}:{}:{:o}", born.as_nanos(), file.uid(), file.gid(), file.mode())
    });
    Ok(format!("{} {} {}{}", file.ino(), file.ctime(), file.ctime_nsec(), rest.unwrap_or_default()))
}

/// The folder's time of birth, or else its inode.
pub(crate) fn folder_mark(path: &Path) -> Option<String> {
    let folder = fs::metadata(path).ok()?;
    let born = folder.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Some(born.map_or(folder.ino().into(), |born| born.as_nanos()).to_string())
}

fn compare(noted: &str, found: &str) -> Provenance {
    let [noted, found] = [noted, found].map(|mark| Vec::from_iter(mark.split(' ')));
    match (&noted[..], &found[..]) {
        _ if noted.get(..3) == found.get(..3) => Provenance::Original,
        // `chown` or `chmod` accounts for the change time.
        ([inode, _, _, born, access], [same_inode, _, _, same_birth, new_access])
            if (inode, born) == (same_inode, same_birth) && access != new_access =>
        {
            Provenance::New
        }
        _ => Provenance::Copy,
    }
}

impl Origin {
    pub fn read(database: &Connection, folder: &Path) -> Result<Option<Self>> {
        let row = database.query_row("SELECT file, birthmark FROM origin", [], |row| {
            Ok(Self { file: row.get(0)?, birthmark: row.get(1)? })
        });
        if let Some(origin) = row.optional()? {
            return Ok(Some(origin));
        }
        let note = folder.join(OLD_NOTE);
        let noted = unless_missing(fs::read_to_string(&note), &note)?;
        Ok(noted.map(|birthmark| Self { file: OLD_FILE.into(), birthmark }))
    }

    /// Call it in a transaction, and [`Self::remove_others`] after the commit.
    pub fn replace(database: &Connection, folder: &Path) -> Result<()> {
        Self::remove_others(database, folder)?;
        let file = format!("{OLD_FILE}-{:x}", rand::random::<u64>());
        let path = folder.join(&file);
        let make = || {
            open_file(&path)?.sync_all()?;
            sync_name(&path)?;
            birthmark(&path)
        };
        let birthmark = make().map_err(Error::at(&path))?;
        database.execute("REPLACE INTO origin VALUES (0, ?, ?)", params![file, birthmark])?;
        Ok(())
    }

    /// Removes the files of earlier origins, and those that a failed commit has left. Call it in a transaction, so that no other
    /// process is in the middle of making one.
    pub fn remove_others(database: &Connection, folder: &Path) -> Result<()> {
        let Some(origin) = Self::read(database, folder)? else { return Ok(()) };
        for entry in fs::read_dir(folder).map_err(Error::at(folder))? {
            let name = entry.map_err(Error::at(folder))?.file_name();
            let name = name.to_string_lossy();
            if name.starts_with(OLD_FILE) && name != OLD_NOTE && name != origin.file {
                let path = folder.join(&*name);
                fs::remove_file(&path).map_err(Error::at(path))?;
            }
        }
        Ok(())
    }
}

pub(super) fn provenance(database: &Connection, folder: &Path) -> Result<Provenance> {
    loop {
        let Some(origin) = Origin::read(database, folder)? else { return Ok(Provenance::New) };
        let path = folder.join(&origin.file);
        if let Some(found) = unless_missing(birthmark(&path), &path)?
            && let own @ (Provenance::Original | Provenance::New) =
                compare(&origin.birthmark, &found)
        {
            return Ok(own);
        }
        // Another process may just have replaced it.
        if Origin::read(database, folder)? == Some(origin) {
            return Ok(Provenance::Copy);
        }
    }
}
