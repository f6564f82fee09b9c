//! The small files that a relay keeps beside its database.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use folkmoot_feeds::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Nothing, if there is no such folder.
pub fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        listed => listed?.map(|entry| Ok(entry?.path())).collect(),
    }
}

/// Those [`entries`] whose names pass. File managers and backup tools leave others in any folder.
pub fn entries_named(folder: &Path, is_ours: fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut found = entries(folder)?;
    found.retain(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_ours));
    Ok(found)
}

/// The file at `name` in the folder `data` appears whole and synced, or not at all.
pub fn write_whole<E: From<io::Error>>(
    data: &Path,
    name: impl AsRef<Path>,
    write: impl FnOnce(&mut File) -> Result<(), E>,
) -> Result<(), E> {
    // Beside the folder that `name` may lead into, so that nobody takes it for one of that folder's files.
    let first = name.as_ref().iter().next().unwrap_or_default();
    let (draft, path) = (data.join(first).with_extension("new"), data.join(&name));
    let mut file = File::create(&draft)?;
    write(&mut file).inspect_err(|_| _ = fs::remove_file(&draft))?;
    file.sync_all()?;
    fs::rename(draft, &path)?;
    Ok(File::open(path.parent().unwrap_or(data))?.sync_all()?)
}

/// Returns once the file, if there was one, would stay gone after a power cut.
pub fn remove(data: &Path, name: &str) -> io::Result<()> {
    match unless_missing(fs::remove_file(data.join(name)))? {
        Some(()) => File::open(data)?.sync_all(),
        None => Ok(()),
    }
}

/// Does [`write_whole`] for a file of one value, which [`checked`] reads.
pub fn write_value(data: &Path, name: &str, value: &impl Serialize) -> io::Result<()> {
    write_whole(data, name, |file| file.write_all(&with_checksum(value)))
}

fn with_checksum(value: &impl Serialize) -> Vec<u8> {
    let (mut bytes, mut framed) = (vec![], vec![]);
    encode(value, &mut bytes);
    encode(&(xxh3_64(&bytes), bytes), &mut framed);
    framed
}

/// The value in a file, unless that is damaged.
pub fn checked<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
    decode(&without_checksum(file)?).next()?.ok()
}

/// Whether a relay wrote the file, with a value of any type.
pub fn is_intact(file: &[u8]) -> bool {
    without_checksum(file).is_some()
}

fn without_checksum(file: &[u8]) -> Option<Vec<u8>> {
    let (checksum, value) = decode::<(u64, Vec<u8>)>(file).next()?.ok()?;
    (xxh3_64(&value) == checksum).then_some(value)
}

/// A file with one checksummed value that changes often. It fits a sector, so neither a kill nor a power cut tears it.
#[derive(Debug)]
pub struct Slot(pub File);

impl Slot {
    /// `None` if the file is missing or damaged.
    pub fn read<T: DeserializeOwned>(data: &Path, name: &str) -> io::Result<Option<T>> {
        Ok(unless_missing(fs::read(data.join(name)))?.and_then(|bytes| checked(&bytes)))
    }

    pub fn open(data: &Path, name: &str) -> io::Result<Self> {
        let file =
            File::options().write(true).create(true).truncate(false).open(data.join(name))?;
        File::open(data)?.sync_all()?;
        Ok(Self(file))
    }

    /// The value survives a kill at once, and a power cut after [`Self::sync`].
    pub fn write(&self, value: &impl Serialize) -> io::Result<()> {
        self.0.write_all_at(&with_checksum(value), 0)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
