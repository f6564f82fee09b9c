//! What the dates of a folder's files show of copies and moves.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use super::{VERSION_FILE, journal};
use crate::disk::unless_missing;
use crate::folder::IDENTITY;

/// A network's file system may read its clock twice for one write.
const SAME_WRITE_NS: i128 = 100_000_000;

/// An earlier release's folder has nothing else to tell it from its copies.
#[derive(Debug, Default, Clone, Copy)]
pub struct Traces {
    /// Its files were put there after its last commit.
    pub is_a_copy: bool,
    /// The Unix second of the last change to a file that the engine writes only when it makes a store.
    pub put_here_at: u64,
    pub is_of_a_cluster: bool,
}

impl Traces {
    pub fn of(data: &Path) -> io::Result<Self> {
        let Some((_, newest)) = journal::files(data)?.pop() else { return Ok(Self::default()) };
        let [journal, version] =
            [newest, data.join(VERSION_FILE)].map(|it| unless_missing(it.metadata()));
        let Some((journal, version)) = journal?.zip(version?) else { return Ok(Self::default()) };
        Ok(Self {
            is_a_copy: changed_ns(&version) > written_ns(&journal) || was_put_back(&journal),
            put_here_at: version.ctime().try_into().unwrap_or(0),
            is_of_a_cluster: data.join(IDENTITY).try_exists()?,
        })
    }
}

/// Keeps [`Traces::is_a_copy`] true after the journal has been cut, which gives it a new date.
pub fn stay_a_copy(data: &Path) -> io::Result<()> {
    let newest = journal::files(data)?.pop();
    newest.map_or(Ok(()), |(_, newest)| File::open(newest)?.set_modified(UNIX_EPOCH))
}

/// A write sets both of a file's dates. A tool that restores a copy then sets one of them back.
pub fn was_put_back(about: &Metadata) -> bool {
    changed_ns(about) - written_ns(about) > SAME_WRITE_NS
}

/// Whether the folder has been moved since `file` in it was written. Another store may have served in its place meanwhile.
///
/// A move changes a folder without writing to it, as a new owner or mode does. Unlike those, it writes to the folder above.
pub fn was_moved_since(data: &Path, file: &Metadata) -> io::Result<bool> {
    let (folder, above) = (data.metadata()?, data.join("..").metadata()?);
    Ok(was_put_back(&folder)
        && changed_ns(&folder) > written_ns(file)
        && changed_ns(&folder) - written_ns(&above) <= SAME_WRITE_NS)
}

fn changed_ns(about: &Metadata) -> i128 {
    i128::from(about.ctime()) * 1_000_000_000 + i128::from(about.ctime_nsec())
}

fn written_ns(about: &Metadata) -> i128 {
    i128::from(about.mtime()) * 1_000_000_000 + i128::from(about.mtime_nsec())
}
