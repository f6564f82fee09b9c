//! What a relay writes down outside its folder, so that a rollback of the folder does not take it along.
//!
//! One note for each store says how far it had come, and one for each address which stores lack nothing that was saved there. Notes can show that
//! a folder is behind, but never that it is whole: it may have served without them (journal/notes-outside-the-folder.md).

use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use folkmoot_feeds::{Position, StoreId};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::{self, Slot};
use crate::error::Error;
use crate::event::to_hex;
use crate::store::Tables;

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Contents {
    address: String,
    /// The run, and the offset below which every envelope was on the disk.
    reached: Position,
    commits: u64,
}

/// The note of an address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Place {
    /// It has saved something there, and no other has started there since.
    SavedBy([u8; 4]),
    /// Two stores have served there at once, so the notes are shared between machines or containers.
    Shared,
    /// The last that saved something there, and those that have started there since, in the order of their last starts.
    ServedBy(Vec<[u8; 4]>),
}

/// `None` if the address is shared.
fn stores(place: Option<Place>) -> Option<Vec<[u8; 4]>> {
    match place {
        None => Some(Vec::new()),
        Some(Place::SavedBy(store)) => Some(vec![store]),
        Some(Place::ServedBy(stores)) => Some(stores),
        Some(Place::Shared) => None,
    }
}

fn of_store(store: StoreId) -> String {
    format!("store-{}", to_hex(&store.0))
}

fn of_address(address: &str) -> String {
    format!("address-{}", address.replace(|it: char| !it.is_ascii_alphanumeric(), "-"))
}

/// A service's account often has a home that it cannot use.
fn read<T: DeserializeOwned>(folder: &Path, name: &str) -> Option<T> {
    let warn = |error: &io::Error| tracing::warn!(%error, "cannot read in {}", folder.display());
    Slot::read(folder, name).inspect_err(warn).ok()?
}

/// Notes inside `data` would go back with it, and so show nothing. A service's account often has its home there.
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

/// Whether the folder's store went on after this state, or another has saved something in its place since.
pub fn is_behind(folder: &Path, address: SocketAddr, tables: &Tables) -> Result<bool, Error> {
    let Some(run) = tables.last_run()? else { return Ok(false) };
    let Some(note) = read::<Contents>(folder, &of_store(run.store())) else { return Ok(false) };
    // A store that is new to this address has had no place here for another to take.
    let is_replaced = note.address == address.to_string()
        && stores(read(folder, &of_address(&note.address)))
            .is_some_and(|all| !all.is_empty() && !all.contains(&run.store().0));
    Ok(is_replaced || !tables.has_reached(note.reached)? || tables.commits()? < note.commits)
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
    has_saved: bool,
}

impl State {
    fn write(&mut self) -> io::Result<()> {
        self.is_synced = false;
        self.slot.write(&self.contents)
    }

    fn sync(&mut self) -> io::Result<()> {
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
        let contents = Contents { address, reached, commits };
        let mut state = State { slot, contents, is_synced: false, has_saved: false };
        state.write().and_then(|()| state.sync())?;
        if let Some(mut all) = stores(read(folder, &place)) {
            all.retain(|&other| other != store.0);
            all.push(store.0);
            disk::write_value(folder, &place, &Place::ServedBy(all))?;
        }
        Ok(Self { folder: folder.into(), store, state: Some(state).into() })
    }

    /// To be called between a commit and its acknowledgement.
    pub fn advance(&self, tables: &Tables) {
        self.attempt(|state| {
            (state.contents.reached.offset, state.contents.commits) =
                (tables.next_offset()?, tables.commits()?);
            state.write()?;
            if !std::mem::replace(&mut state.has_saved, true) {
                let place = of_address(&state.contents.address);
                if self.has_its_place(&place)? {
                    disk::write_value(&self.folder, &place, &Place::SavedBy(self.store.0))?;
                }
            }
            Ok(())
        });
    }

    /// To be called every second or so.
    pub fn sync(&self) {
        self.attempt(|state| {
            self.has_its_place(&of_address(&state.contents.address))?;
            Ok(state.sync()?)
        });
    }

    /// If another store has started at its address meanwhile, that is marked as shared.
    fn has_its_place(&self, place: &str) -> io::Result<bool> {
        let Some(all) = stores(Slot::read(&self.folder, place)?) else { return Ok(false) };
        let is_shared = all.last().is_some_and(|&last| last != self.store.0);
        if is_shared {
            disk::write_value(&self.folder, place, &Place::Shared)?;
        }
        Ok(!is_shared)
    }

    /// The relay serves on without its note. What that says so far stays true.
    fn attempt(&self, work: impl FnOnce(&mut State) -> Result<(), Error>) {
        let mut state = self.state.lock();
        if let Some(Err(error)) = state.as_mut().map(work) {
            let path = self.folder.join(of_store(self.store));
            tracing::warn!(%error, "cannot keep {} up to date", path.display());
            *state = None;
        }
    }
}

#[cfg(test)]
mod tests;
