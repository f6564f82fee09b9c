//! The one file outside the engine that says what the engine must hold, and whether the store may keep its name.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::stamp::Stamp;
use super::traces::{was_moved_since, was_put_back};
use crate::disk::Slot;

pub const MANIFEST: &str = "manifest";
/// An empty file that the relay never touches again. A copy that is put back over the folder does.
pub const ORIGIN: &str = "origin";

#[derive(Debug, Serialize, Deserialize)]
pub struct Contents {
    /// That of the folder when the store took its name. A copy of the folder lacks whatever the original has acknowledged since.
    named_in: Option<Birthmark>,
    /// That of the last commit. It is written before the commit is acknowledged, and synced within a second.
    pub stamp: Stamp,
}

/// What a folder shares with none of its copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Birthmark {
    /// The manifest's, as is `created_at`.
    inode: u64,
    created_at: Option<Duration>,
    origin_changed_at: (i64, i64),
}

#[derive(Debug)]
pub struct Manifest {
    slot: Slot,
    birthmark: Birthmark,
    contents: Contents,
    is_synced: bool,
}

impl Manifest {
    pub fn read(data: &Path) -> io::Result<Option<Contents>> {
        let Some(mut found) = Slot::read::<Contents>(data, MANIFEST)? else { return Ok(None) };
        let about = data.join(MANIFEST).metadata()?;
        if was_put_back(&about) || was_moved_since(data, &about)? {
            found.named_in = None;
        }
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
        let origin = origin.sync_all().and_then(|()| origin.metadata())?;
        let slot = Slot::open(data, MANIFEST)?;
        let about = slot.0.metadata()?;
        let created_at = about.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let birthmark = Birthmark {
            inode: about.ino(),
            created_at,
            origin_changed_at: (origin.ctime(), origin.ctime_nsec()),
        };
        let named_in =
            found.map_or(predates_manifests.then_some(birthmark), |found| found.named_in);
        let contents = Contents { named_in, stamp };
        let mut manifest = Self { slot, birthmark, contents, is_synced: false };
        manifest.sync()?;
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
        self.sync()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if !self.is_synced {
            self.slot.write(&self.contents)?;
            self.slot.sync()?;
            self.is_synced = true;
        }
        Ok(())
    }
}
