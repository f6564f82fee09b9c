//! Files on the disk, as `ab/HASH/UPLOADER`. Each uploader has a copy of their own, so none can delete another's.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use super::Denial;
use super::limits::{FILE_OVERHEAD_BYTES, FREE_FOR_EVENTS_BYTES};
use crate::disk::entries_named;
use crate::event::{Author, from_hex, to_hex};
use crate::limits::USUAL_FREE_BYTES;

pub type Hash = [u8; 32];

const INCOMING: &str = "incoming";
/// Begins the name of each file there.
const UNFINISHED: &str = ".tmp";

#[derive(Debug)]
pub struct Shelf {
    root: PathBuf,
    stored_bytes: AtomicU64,
    /// What uploads under way have said that they will bring.
    reserved_bytes: AtomicU64,
    /// Held while a file's folder is made, filled or emptied.
    changing: Mutex<()>,
}

/// An upload under way. Dropping it frees its place on the disk and in the quota.
#[derive(Debug)]
pub struct Incoming {
    file: NamedTempFile,
    hasher: Sha256,
    room: Room,
}

#[derive(Debug)]
pub struct Room(Arc<Shelf>, u64);

impl Drop for Room {
    fn drop(&mut self) {
        self.0.reserved_bytes.fetch_sub(self.1, Ordering::Relaxed);
    }
}

impl Shelf {
    /// It is not counted until the first [`Self::sweep`].
    pub fn open(root: PathBuf) -> io::Result<Self> {
        for unfinished in entries_named(&root.join(INCOMING), |it| it.starts_with(UNFINISHED))? {
            fs::remove_file(unfinished)?;
        }
        let (stored_bytes, reserved_bytes, changing) = Default::default();
        Ok(Self { root, stored_bytes, reserved_bytes, changing })
    }

    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes.load(Ordering::Relaxed)
    }

    fn folder(&self, hash: &Hash) -> PathBuf {
        self.root.join(to_hex(&hash[..1])).join(to_hex(hash))
    }

    /// Whether the operator has put a plain file in the place of its folder.
    pub fn is_taken_down(&self, hash: &Hash) -> bool {
        self.folder(hash).is_file()
    }

    /// The newest copy, and its size. Uploading a file again thus mends one that the disk has damaged.
    pub fn find(&self, hash: &Hash) -> io::Result<Option<(PathBuf, u64)>> {
        let copies = keyed(&self.folder(hash))?.into_iter();
        let copies = copies.filter_map(|path| Some((path.metadata().ok()?, path)));
        let newest = copies.max_by_key(|(about, _)| about.modified().ok());
        Ok(newest.map(|(about, path)| (path, about.len())))
    }

    pub fn reserve(
        self: &Arc<Self>,
        size: u64,
        quota: u64,
        min_free_bytes: Option<u64>,
    ) -> Result<Room, Denial> {
        let cost = size + FILE_OVERHEAD_BYTES;
        let reserved = self.reserved_bytes.fetch_add(cost, Ordering::Relaxed) + cost;
        let room = Room(self.clone(), cost);
        let nearest = self.root.ancestors().find(|folder| folder.exists()).unwrap_or(&self.root);
        let disk = rustix::fs::statvfs(nearest).map_err(io::Error::from)?;
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        let tenth = bytes(disk.f_blocks) / 10;
        let for_events = min_free_bytes.unwrap_or(USUAL_FREE_BYTES.min(tenth));
        let kept_free = for_events.saturating_add(FREE_FOR_EVENTS_BYTES.min(tenth));
        let fits = self.stored_bytes() + reserved <= quota
            && kept_free.saturating_add(reserved) <= bytes(disk.f_bavail);
        fits.then_some(room).ok_or(Denial::Full)
    }

    /// Deletes one uploader's copy, and says whether there was one.
    pub fn delete(&self, hash: &Hash, uploader: &Author) -> io::Result<bool> {
        self.remove_if(&self.folder(hash).join(to_hex(uploader)), |_| true)
    }

    fn remove_if(&self, copy: &Path, is_due: impl Fn(&Path) -> bool) -> io::Result<bool> {
        let _changing = self.changing.lock();
        let Some(cost) = cost(copy).filter(|_| is_due(copy)) else { return Ok(false) };
        fs::remove_file(copy)?;
        self.uncount(cost);
        match copy.parent().map(fs::remove_dir) {
            Some(Err(error)) if error.kind() != io::ErrorKind::DirectoryNotEmpty => Err(error),
            _ => Ok(true),
        }
    }

    fn uncount(&self, cost: u64) {
        let less = |stored: u64| Some(stored.saturating_sub(cost));
        _ = self.stored_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, less);
    }

    /// Deletes what is older than `retention`, and counts the rest afresh, since an operator may delete files by hand.
    pub fn sweep(&self, retention: Option<Duration>) -> io::Result<()> {
        let (mut found, mut expired, before) = (0, Vec::new(), self.stored_bytes());
        let has_expired = |copy: &Path| {
            let age = || copy.metadata().ok()?.modified().ok()?.elapsed().ok();
            retention.is_some_and(|kept| age().is_some_and(|age| age > kept))
        };
        // One folder that cannot be read or emptied does not keep the others from being swept.
        let mut outcome = Ok(());
        let mut list = |folder: &Path| keyed(folder).map_err(|error| outcome = Err(error));
        for group in groups(&self.root)? {
            for folder in list(&group).unwrap_or_default() {
                for copy in list(&folder).unwrap_or_default() {
                    found += cost(&copy).unwrap_or(0);
                    expired.extend(has_expired(&copy).then_some(copy));
                }
            }
        }
        // What came meanwhile may be counted twice until the next sweep, but never left out.
        self.stored_bytes.fetch_add(found, Ordering::Relaxed);
        self.uncount(before);
        // One may have been uploaded again meanwhile.
        expired
            .iter()
            .map(|copy| self.remove_if(copy, has_expired).map(drop))
            .fold(outcome, Result::and)
    }
}

impl Incoming {
    pub fn begin(room: Room) -> io::Result<Self> {
        let folder = room.0.root.join(INCOMING);
        fs::create_dir_all(&folder)?;
        Ok(Self {
            file: NamedTempFile::with_prefix_in(UNFINISHED, folder)?,
            hasher: Sha256::new(),
            room,
        })
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.file.write_all(bytes)
    }

    pub fn hash(&self) -> Hash {
        self.hasher.clone().finalize().into()
    }

    /// Returns once the file would survive a power cut, and says whether the relay lacked it.
    pub fn keep(self, uploader: &Author) -> io::Result<bool> {
        let shelf = &self.room.0;
        let folder = shelf.folder(&self.hash());
        let copy = folder.join(to_hex(uploader));
        self.file.as_file().sync_data()?;
        let changing = shelf.changing.lock();
        let (is_new, replaced) = (keyed(&folder)?.is_empty(), cost(&copy));
        fs::create_dir_all(&folder)?;
        self.file.persist(&copy)?;
        shelf.stored_bytes.fetch_add(cost(&copy).unwrap_or(0), Ordering::Relaxed);
        shelf.uncount(replaced.unwrap_or(0));
        drop(changing);
        // Up to the data folder: any of these may be new.
        folder.ancestors().take(4).try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(is_new)
    }
}

fn cost(copy: &Path) -> Option<u64> {
    Some(copy.metadata().ok()?.len() + FILE_OVERHEAD_BYTES)
}

/// The folders under `root` that hold files. If it is a volume of its own it has others too, such as `lost+found`.
pub fn groups(root: &Path) -> io::Result<Vec<PathBuf>> {
    entries_named(root, |name| from_hex::<1>(name).is_ok())
}

/// The folders of a group, or the copies of a file.
fn keyed(folder: &Path) -> io::Result<Vec<PathBuf>> {
    entries_named(folder, |name| from_hex::<32>(name).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stray_file_is_neither_served_counted_nor_deleted() {
        let root = tempfile::tempdir().unwrap();
        let folder = Shelf::open(root.path().into()).unwrap().folder(&[1; 32]);
        let copy = folder.join(to_hex(&[2; 32]));
        let within = |name| root.path().join(name);
        let strays = [folder.join(".DS_Store"), within("incoming/scan.pdf"), within("01/a/b.txt")];
        for (file, age) in strays.iter().map(|it| (it, 0)).chain([(&copy, 1)]) {
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, [0])).unwrap();
            let date = std::time::UNIX_EPOCH + Duration::from_secs(9 - age);
            File::open(file).unwrap().set_modified(date).unwrap();
        }
        let shelf = Shelf::open(root.path().into()).unwrap();
        shelf.sweep(None).unwrap();
        assert_eq!(shelf.find(&[1; 32]).unwrap(), Some((copy, 1)));
        assert_eq!(shelf.stored_bytes(), 1 + FILE_OVERHEAD_BYTES);
        shelf.sweep(Some(Duration::from_secs(1))).unwrap();
        assert_eq!(shelf.find(&[1; 32]).unwrap(), None);
        assert!(strays.iter().all(|stray| stray.exists()));
    }

    #[test]
    fn lost_and_found_or_a_folder_that_cannot_be_read_does_not_stop_file_expiry() {
        let root = tempfile::tempdir().unwrap();
        let shelf = Shelf::open(root.path().into()).unwrap();
        let [old, new] = [[1; 32], [2; 32]].map(|hash| shelf.folder(&hash).join(to_hex(&hash)));
        for copy in [&old, &new] {
            fs::create_dir_all(copy.parent().unwrap()).and_then(|()| fs::write(copy, [0])).unwrap();
        }
        File::open(&old).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        // Not even root can read a link to itself.
        let spoil = |name| std::os::unix::fs::symlink(name, root.path().join(name)).unwrap();
        spoil("lost+found");
        shelf.sweep(None).unwrap();
        spoil("00");
        shelf.sweep(Some(Duration::from_secs(3_600))).unwrap_err();
        assert_eq!((old.exists(), shelf.stored_bytes()), (false, 1 + FILE_OVERHEAD_BYTES));
    }
}
