//! The one file outside the engine that says what the engine must hold, and whether the store may keep its name.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::stamp::Stamp;
use super::{VERSION_FILE, journal};
use crate::disk::{Slot, unless_missing};

pub const MANIFEST: &str = "manifest";
/// An empty file that the relay never touches again. A copy that is put back over the folder does.
pub const ORIGIN: &str = "origin";
/// A network's file system may read its clock twice for one write.
const SAME_WRITE_MS: i64 = 100;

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

/// Whether the folder's files were put there after its last commit. An earlier release's folder has nothing else to go by.
pub fn was_copied_since_it_served(data: &Path) -> io::Result<bool> {
    let Some((_, newest)) = journal::files(data)?.pop() else { return Ok(false) };
    let [journal, version] =
        [newest, data.join(VERSION_FILE)].map(|it| unless_missing(it.metadata()));
    Ok(journal?.zip(version?).is_some_and(|(journal, version)| {
        (version.ctime(), version.ctime_nsec()) > (journal.mtime(), journal.mtime_nsec())
            || was_put_back(&journal)
    }))
}

/// Keeps [`was_copied_since_it_served`] true after the journal has been cut, which gives it a new date.
pub fn stay_a_copy(data: &Path) -> io::Result<()> {
    let newest = journal::files(data)?.pop();
    newest.map_or(Ok(()), |(_, newest)| File::open(newest)?.set_modified(UNIX_EPOCH))
}

/// A write sets both of a file's dates. A tool that restores a copy then sets one of them back.
fn was_put_back(about: &Metadata) -> bool {
    let later_ms = (about.ctime() - about.mtime()) * 1_000
        + (about.ctime_nsec() - about.mtime_nsec()) / 1_000_000;
    later_ms > SAME_WRITE_MS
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
        found.named_in.take_if(|_| was_put_back(&about));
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
