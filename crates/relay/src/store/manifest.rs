//! The one file outside the engine that says what the engine must hold, and whether the store may keep its name.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::stamp::Stamp;
use super::traces::{was_moved_since, was_put_back};
use crate::disk::{self, Slot};

pub const MANIFEST: &str = "manifest";
/// An empty file that the relay never touches again. A copy that is put back over the folder does.
pub const ORIGIN: &str = "origin";
/// Holds a [`Seal`]. It is made when a named store is closed, and deleted before the next commit.
pub const STOPPED: &str = "stopped";

#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    /// That of the folder when the store took its name. A copy of the folder lacks whatever the original has acknowledged since.
    named_in: Option<Birthmark>,
    /// That of the last commit. It is written before the commit is acknowledged, and synced within a second.
    pub stamp: Stamp,
    #[serde(skip)]
    is_sealed: bool,
    /// The folder's dates show a copy or a move.
    #[serde(skip)]
    looks_copied: bool,
}

/// Shows that nothing has been committed since the store was closed, whatever has changed its files' links, owner or mode.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Seal {
    /// The file that holds this. No copy brings that back once it has been deleted.
    own: Inode,
    manifest: Inode,
    commits: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Inode {
    number: u64,
    created_at: Option<Duration>,
}

impl Inode {
    fn of(about: &Metadata) -> Self {
        let created_at = about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        Self { number: about.ino(), created_at }
    }
}

/// What a folder shares with none of its copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Birthmark {
    manifest: Inode,
    origin_changed_at: (i64, i64),
}

impl Birthmark {
    fn of(manifest: &Metadata, origin: &Metadata) -> Self {
        let origin_changed_at = (origin.ctime(), origin.ctime_nsec());
        Self { manifest: Inode::of(manifest), origin_changed_at }
    }
}

#[derive(Debug)]
pub struct Manifest {
    data: PathBuf,
    slot: Slot,
    origin: File,
    birthmark: Birthmark,
    contents: Contents,
    is_synced: bool,
    /// The store had its name when this folder, or the one that it is a copy of, was last open, and has not given it up since.
    pub had_name: bool,
}

impl Manifest {
    pub fn read(data: &Path) -> io::Result<Option<Contents>> {
        let Some(mut found) = Slot::read::<Contents>(data, MANIFEST)? else { return Ok(None) };
        let about = data.join(MANIFEST).metadata()?;
        if let Some(seal) = Slot::read::<Seal>(data, STOPPED)? {
            let file = data.join(STOPPED).metadata()?;
            let (own, manifest) = (Inode::of(&file), Inode::of(&about));
            // Numbers are given out again.
            let is_unique = own.created_at.is_some_and(|at| !at.is_zero());
            // Otherwise the files may have been moved out while another store served here.
            let has_stayed = data.metadata()?.modified()? <= file.modified()?;
            found.is_sealed = is_unique
                && has_stayed
                && seal == Seal { own, manifest, commits: found.stamp.count };
        }
        found.looks_copied =
            (was_put_back(&about) && !found.is_sealed) || was_moved_since(data, &about)?;
        Ok(Some(found))
    }

    /// For a store that has passed its check. If none was `found`, the store keeps its name only if it `predates_manifests`.
    pub fn open(
        data: &Path,
        found: Option<Contents>,
        stamp: Stamp,
        predates_manifests: bool,
    ) -> io::Result<Self> {
        let origin = File::options().append(true).create(true).open(data.join(ORIGIN))?;
        origin.sync_all()?;
        let slot = Slot::open(data, MANIFEST)?;
        let birthmark = Birthmark::of(&slot.0.metadata()?, &origin.metadata()?);
        // A folder from before manifests has no stamp either.
        let had_name = found.as_ref().map_or(stamp.count == 0, |found| found.named_in.is_some());
        let named_in = match found {
            Some(found) if found.looks_copied => None,
            Some(found) if found.is_sealed => found.named_in.and(Some(birthmark)),
            Some(found) => found.named_in,
            None => predates_manifests.then_some(birthmark),
        };
        let contents = Contents { named_in, stamp, is_sealed: false, looks_copied: false };
        let (data, is_synced) = (data.into(), false);
        let mut manifest = Self { data, slot, origin, birthmark, contents, is_synced, had_name };
        manifest.sync()?;
        disk::remove(&manifest.data, STOPPED)?;
        Ok(manifest)
    }

    pub fn stamp(&self) -> &Stamp {
        &self.contents.stamp
    }

    /// If this fails, the next [`Self::sync`] makes up for it.
    pub fn advance(&mut self, stamp: Stamp) -> io::Result<()> {
        (self.contents.stamp, self.is_synced) = (stamp, false);
        self.slot.write(&self.contents)
    }

    /// Whether the store holds all that was acknowledged under the name that it has.
    pub fn is_named(&self) -> bool {
        self.contents.named_in == Some(self.birthmark)
    }

    pub fn set_named(&mut self, is_named: bool) -> io::Result<()> {
        (self.contents.named_in, self.is_synced) = (is_named.then_some(self.birthmark), false);
        self.had_name = is_named;
        self.sync()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        // While the store is open, the stamp in memory is the last, whatever a tool does to the files.
        let about = self.slot.0.metadata()?;
        let birthmark = Birthmark::of(&about, &self.origin.metadata()?);
        if birthmark != self.birthmark || was_put_back(&about) {
            self.contents.named_in = self.is_named().then_some(birthmark);
            (self.birthmark, self.is_synced) = (birthmark, false);
        }
        if !self.is_synced {
            self.slot.write(&self.contents)?;
            self.slot.sync()?;
            self.is_synced = true;
        }
        Ok(())
    }

    fn seal(&self) -> io::Result<()> {
        let slot = Slot::open(&self.data, STOPPED)?;
        let (own, manifest) = (Inode::of(&slot.0.metadata()?), self.birthmark.manifest);
        slot.write(&Seal { own, manifest, commits: self.stamp().count })
    }
}

impl Drop for Manifest {
    fn drop(&mut self) {
        if self.is_named()
            && let Err(error) = self.seal()
        {
            tracing::debug!(%error, "cannot note that the store was closed");
        }
    }
}
