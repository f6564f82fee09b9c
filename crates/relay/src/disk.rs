//! The small files that a relay keeps beside its database.

use std::fs::{self, File};
use std::io;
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

/// A file with one checksummed value that changes often. It fits a sector, so neither a kill nor a power cut tears it.
#[derive(Debug)]
pub struct Slot(pub File);

impl Slot {
    /// `None` if the file is missing or damaged.
    pub fn read<T: DeserializeOwned>(data: &Path, name: &str) -> io::Result<Option<T>> {
        let bytes = unless_missing(fs::read(data.join(name)))?.unwrap_or_default();
        let framed = decode::<(u64, Vec<u8>)>(&bytes).next().and_then(Result::ok);
        let sound = framed.filter(|(checksum, value)| xxh3_64(value) == *checksum);
        Ok(sound.and_then(|(_, value)| decode(&value).next()?.ok()))
    }

    pub fn open(data: &Path, name: &str) -> io::Result<Self> {
        let file =
            File::options().write(true).create(true).truncate(false).open(data.join(name))?;
        File::open(data)?.sync_all()?;
        Ok(Self(file))
    }

    /// The value survives a kill at once, and a power cut after [`Self::sync`].
    pub fn write(&self, value: &impl Serialize) -> io::Result<()> {
        let (mut bytes, mut framed) = (vec![], vec![]);
        encode(value, &mut bytes);
        encode(&(xxh3_64(&bytes), bytes), &mut framed);
        self.0.write_all_at(&framed, 0)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}
