//! Opens a relay's data folder for some purpose, whatever state a cluster has left it in.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::disk::{self, entries_named, unless_missing};
use crate::error::Error;
use crate::event::Id;
use crate::store::{Store, strays};
use crate::transfer::import_into;

/// What a process of a cluster keeps beside its store. The first file names the history of the log that the store follows.
pub const IDENTITY: &str = "cluster";
/// The last record that was read from the log.
pub const FOLLOWED: &str = "followed";
/// It says that the store may hold what the log lacks, or hold it at other offsets. The next start in a cluster sets it aside.
/// After an import it holds the store's [`LastLogged`] from before.
pub const DIVERGED: &str = "diverged";
/// It says that the store is being built from the log, and has only a part.
pub const JOINING: &str = "joining";
/// It says that the store's events have been set aside, and that it is being deleted.
pub const DISCARDING: &str = "discarding";
/// Has a file of events for each store that has been discarded, named by a random `u64` in 16 hex digits.
pub const UNLOGGED: &str = "unlogged";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// To serve as a single relay, now or after a mirror.
    Serve,
    Import,
    Export,
    Join,
}

pub fn open(data: &Path, purpose: Purpose) -> Result<Store, Error> {
    strays::check_cluster_files(data, purpose)?;
    let has = |name| data.join(name).try_exists();
    match purpose {
        Purpose::Export if has(JOINING)? || has(DISCARDING)? || !unlogged(data)?.is_empty() => {
            return Err(Error::Joining(data.into()));
        }
        Purpose::Export => return Store::open_existing(data),
        Purpose::Import => Store::check_owner(data)?,
        Purpose::Serve | Purpose::Join => {}
    }
    if has(DISCARDING)? {
        Store::delete(data)?;
        [IDENTITY, FOLLOWED, DIVERGED, DISCARDING]
            .iter()
            .try_for_each(|name| disk::remove(data, name))?;
    }
    let store = Store::open(data)?;
    match purpose {
        Purpose::Serve => leave_cluster(data, &store)?,
        Purpose::Import if has(IDENTITY)? => {
            disk::write_value(data, DIVERGED, &last_logged(data, &store)?)?
        }
        _ => {}
    }
    Ok(store)
}

/// The last envelope that a store has had from its cluster's log.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LastLogged {
    pub offset: u64,
    pub id: Id,
}

/// `None` also once the log has been seen to lose records.
pub fn last_logged(data: &Path, store: &Store) -> Result<Option<LastLogged>, Error> {
    if let Some(bytes) = unless_missing(fs::read(data.join(DIVERGED)))? {
        return Ok(disk::checked(&bytes).flatten());
    }
    let last = store.tables()?.last_envelope()?;
    Ok(last.map(|(it, arrival)| LastLogged { offset: arrival.offset, id: it.summary.id.0 }))
}

/// Makes an empty file, which says something by being there.
pub fn mark(data: &Path, name: &str) -> io::Result<()> {
    disk::write_whole(data, name, |_| Ok(()))
}

pub fn unlogged(data: &Path) -> io::Result<Vec<PathBuf>> {
    let is_ours = |name: &str| {
        let stem = name.strip_suffix(".jsonl").unwrap_or_default();
        u64::from_str_radix(stem, 16).is_ok_and(|number| format!("{number:016x}") == stem)
    };
    entries_named(&data.join(UNLOGGED), is_ours)
}

/// The other processes may have acknowledged more, so the store cannot go on under the cluster's name.
fn leave_cluster(data: &Path, store: &Store) -> Result<(), Error> {
    let unlogged = unlogged(data)?;
    if data.join(IDENTITY).try_exists()? || !unlogged.is_empty() {
        tracing::warn!("this folder was a cluster's; it goes on alone, as a new store");
        store.tables()?.forfeit_name()?;
    }
    for file in unlogged {
        if import_into(store, BufReader::new(File::open(&file)?))?.invalid > 0 {
            tracing::warn!("some events in {} were damaged", file.display());
        }
        fs::remove_file(file)?;
    }
    Ok([JOINING, FOLLOWED, IDENTITY, DIVERGED]
        .iter()
        .try_for_each(|name| disk::remove(data, name))?)
}
