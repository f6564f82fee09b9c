//! What a relay writes down outside its folder, so that a rollback of the folder does not take it along.
//!
//! One note for each store says how far it had come, and one for each address which store served there last. A missing note
//! proves nothing (journal/notes-outside-the-folder.md).

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use folkmoot_feeds::{Position, StoreId};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::{self, Slot};
use crate::error::Error;
use crate::event::to_hex;
use crate::store::Tables;

/// A note whose file has changed longer than this after the date in it has been put back from a copy.
const SAME_WRITE: Duration = Duration::from_millis(250);

/// What the notes say of a folder that is about to serve.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    /// It has all that was acknowledged under its name, whatever has been done to its files.
    Whole,
    /// Its store went on after this state, or another has served in its place since.
    Behind,
    Unknown,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Contents {
    address: String,
    /// The run, and the offset below which every envelope was on the disk.
    reached: Position,
    commits: u64,
    /// Since the Unix epoch.
    written_at: Duration,
}

/// The note of an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Place {
    LastServedBy([u8; 4]),
    /// Two stores have served there at once, so the notes are shared between machines or containers.
    Shared,
}

fn of_store(store: StoreId) -> String {
    format!("store-{}", to_hex(&store.0))
}

fn of_address(address: &str) -> String {
    format!("address-{}", address.replace(|it: char| !it.is_ascii_alphanumeric(), "-"))
}

impl Contents {
    fn is_untouched(&self, file: &std::fs::Metadata) -> bool {
        let changed = u64::try_from(file.ctime()).map(Duration::from_secs).unwrap_or_default()
            + Duration::from_nanos(file.ctime_nsec().unsigned_abs());
        changed.abs_diff(self.written_at) <= SAME_WRITE
    }
}

/// A service's account often has a home that it cannot use.
fn read<T: DeserializeOwned>(folder: &Path, name: &str) -> Option<T> {
    let warn = |error: &io::Error| tracing::warn!(%error, "cannot read in {}", folder.display());
    Slot::read(folder, name).inspect_err(warn).ok()?
}

/// Notes inside `data` would go back with it, and then call an old state whole. A service's account often has its home there.
pub fn is_apart(folder: &Path, data: &Path) -> bool {
    let folder = std::path::absolute(folder).unwrap_or_else(|_| folder.into());
    let nearest = folder.ancestors().find_map(|it| it.canonicalize().ok());
    let is_inside =
        nearest.zip(data.canonicalize().ok()).is_some_and(|(it, data)| it.starts_with(data));
    if is_inside {
        tracing::warn!(
            "keeping no notes, since {} is inside --data; give --notes",
            folder.display()
        );
    }
    !is_inside
}

pub fn examine(folder: &Path, address: SocketAddr, tables: &Tables) -> Result<Finding, Error> {
    let Some(run) = tables.last_run()? else { return Ok(Finding::Unknown) };
    let (name, address) = (of_store(run.store()), address.to_string());
    let Some(note) = read::<Contents>(folder, &name) else { return Ok(Finding::Unknown) };
    let last_here = match read(folder, &of_address(&address)) {
        Some(Place::LastServedBy(store)) => Some(StoreId(store)),
        Some(Place::Shared) | None => None,
    };
    // A store that is new to this address has had no place here for another to take.
    let was_here = note.address == address;
    if !tables.has_reached(note.reached)?
        || tables.commits()? < note.commits
        || was_here && last_here.is_some_and(|it| it != run.store())
    {
        return Ok(Finding::Behind);
    }
    // A copy that serves elsewhere must not take the name from its original.
    let is_whole = was_here
        && last_here.is_some()
        && note.reached.incarnation == run
        && note.is_untouched(&folder.join(name).metadata()?);
    Ok(if is_whole { Finding::Whole } else { Finding::Unknown })
}

/// The note of the store that is serving.
#[derive(Debug)]
pub struct Note {
    folder: PathBuf,
    store: StoreId,
    /// `None` once it has failed.
    state: Mutex<Option<State>>,
}

#[derive(Debug)]
struct State {
    slot: Slot,
    contents: Contents,
    is_synced: bool,
}

impl State {
    fn write(&mut self) -> io::Result<()> {
        self.contents.written_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.is_synced = false;
        self.slot.write(&self.contents)
    }

    fn sync(&mut self) -> io::Result<()> {
        if !self.contents.is_untouched(&self.slot.0.metadata()?) {
            self.write()?;
        }
        if !std::mem::replace(&mut self.is_synced, true) {
            self.slot.sync()?;
        }
        Ok(())
    }
}

impl Note {
    /// For a store that has begun the run which starts at `reached`, and has yet to serve anyone.
    pub fn begin(
        folder: &Path,
        address: SocketAddr,
        reached: Position,
        commits: u64,
    ) -> io::Result<Self> {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let (store, address) = (reached.incarnation.store(), address.to_string());
        let (slot, place) = (Slot::open(folder, &of_store(store))?, of_address(&address));
        let contents = Contents { address, reached, commits, written_at: Duration::ZERO };
        let mut state = State { slot, contents, is_synced: false };
        state.sync()?;
        if read(folder, &place) != Some(Place::Shared)
            && let Err(error) = disk::write_value(folder, &place, &Place::LastServedBy(store.0))
        {
            return disk::remove(folder, &of_store(store)).and(Err(error));
        }
        Ok(Self { folder: folder.into(), store, state: Some(state).into() })
    }

    /// To be called between a commit and its acknowledgement.
    pub fn advance(&self, tables: &Tables) {
        self.attempt(|state| {
            (state.contents.reached.offset, state.contents.commits) =
                (tables.next_offset()?, tables.commits()?);
            Ok(state.write()?)
        });
    }

    /// To be called every second or so.
    pub fn sync(&self) {
        self.attempt(|state| {
            let place = of_address(&state.contents.address);
            let last_here = Slot::read(&self.folder, &place)?;
            if matches!(last_here, Some(Place::LastServedBy(store)) if store != self.store.0) {
                disk::write_value(&self.folder, &place, &Place::Shared)?;
            }
            Ok(state.sync()?)
        });
    }

    /// The relay serves on without its note. One that had stopped short would call an old copy whole.
    fn attempt(&self, work: impl FnOnce(&mut State) -> Result<(), Error>) {
        let mut state = self.state.lock();
        if let Some(Err(error)) = state.as_mut().map(work) {
            let path = self.folder.join(of_store(self.store));
            tracing::warn!(%error, "cannot keep {} up to date", path.display());
            *state = None;
            if let Err(error) = std::fs::remove_file(&path) {
                tracing::error!(%error, "delete {} before the next start", path.display());
            }
        }
    }
}

#[cfg(test)]
mod tests;
