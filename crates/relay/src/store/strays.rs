//! Tells a relay's own files from others in its folder, before anything is deleted or called a loss.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use super::manifest::{MANIFEST, ORIGIN, STOPPED};
use super::{KEYSPACES, VERSION_FILE, journal};
use crate::disk::{entries, is_intact, unless_missing};
use crate::error::Error;
use crate::folder::{self, DISCARDING, DIVERGED, FOLLOWED, IDENTITY, JOINING, Purpose};
use crate::quota;

/// The files that a relay overwrites or deletes. Each of its own is empty, or has a checksum.
const OWN_FILES: [&str; 8] =
    [MANIFEST, ORIGIN, STOPPED, IDENTITY, FOLLOWED, DIVERGED, JOINING, DISCARDING];

/// So much of a journal's start is looked at to tell it from another file.
const JOURNAL_HEAD_BYTES: u64 = 4_096;

/// Refuses a folder with files that would be obeyed or deleted as a cluster's, and that no cluster has left.
pub fn check_cluster_files(data: &Path, purpose: Purpose) -> Result<(), Error> {
    let (mut intact, mut empty, mut others) = (vec![], vec![], vec![]);
    for name in [IDENTITY, FOLLOWED, DIVERGED, JOINING, DISCARDING] {
        let path = data.join(name);
        if path.is_dir() {
            others.push(name);
        } else if path.is_file() {
            match fs::read(path)? {
                bytes if bytes.is_empty() => empty.push(name),
                bytes if name != DISCARDING && is_intact(&bytes) => intact.push(name),
                _ => others.push(name),
            }
        }
    }
    let has_set_aside = !folder::unlogged(data)?.is_empty();
    // Beside a cluster's own files they are damaged ones, and joining names those or does without them.
    if purpose == Purpose::Join || has_set_aside || !intact.is_empty() {
        others.retain(|&name| name == DISCARDING);
    }
    // A store is discarded only while joining, and once its events have been set aside.
    if empty.contains(&DISCARDING) && !has_set_aside && !intact.contains(&JOINING) {
        others.push(DISCARDING);
    }
    refuse(others.into_iter().map(|name| data.join(name)).collect())
}

/// Refuses a folder with something that the engine would take for its own, and then delete, or fail or panic on.
pub fn check_names(data: &Path) -> Result<(), Error> {
    let is_journal =
        |path: &Path| path.extension().is_some_and(|it| it.eq_ignore_ascii_case("jnl"));
    let journals = own_journals(data)?;
    let mut strays = entries(data)?;
    strays.retain(|path| is_journal(path) && !journals.contains(path));
    for table in entries(&data.join(KEYSPACES))?.into_iter().filter(|path| path.is_dir()) {
        if !is_numbered(&table) {
            strays.push(table);
            continue;
        }
        let files = table_files(&table)?.into_iter().chain(listed(&table.join("blobs"))?);
        strays.extend(files.filter(|file| file.is_dir() || !is_numbered(file)));
        // The engine clears a folder without this file, and takes any name that begins with `v` for an old list of files.
        let is_cleared = !table.join("current").try_exists()?;
        let is_at_risk = |path: &Path| is_cleared || name(path).starts_with('v') && !path.is_dir();
        strays.extend(listed(&table)?.into_iter().filter(|it| is_at_risk(it) && !is_engines(it)));
    }
    refuse(strays)
}

/// One that does not begin like a journal is still ours, and damaged, if it is the only one, or has a neighbour and is no text.
fn own_journals(data: &Path) -> Result<Vec<PathBuf>, Error> {
    let (all, mut own) = (journal::files(data)?, vec![]);
    for (number, path) in all.iter().filter(|(_, path)| !path.is_dir()) {
        let mut head = vec![];
        File::open(path)?.take(JOURNAL_HEAD_BYTES).read_to_end(&mut head)?;
        let has_neighbour = all.iter().any(|(other, _)| other.abs_diff(*number) == 1);
        if matches!(head.first(), None | Some(&(0 | journal::START)))
            || all.len() == 1
            || has_neighbour && head.contains(&0)
        {
            own.push(path.clone());
        }
    }
    Ok(own)
}

/// Whether the engine gives this name to something in a table's folder.
fn is_engines(path: &Path) -> bool {
    let name = name(path);
    matches!(name, "tables" | "blobs" | "current")
        || name.starts_with(".tmp")
        || name.strip_prefix('v').is_some_and(|number| number.parse::<u64>().is_ok())
}

/// The files of entries in a table's folder.
pub fn table_files(table: &Path) -> Result<Vec<PathBuf>, Error> {
    listed(&table.join("tables"))
}

/// Like the engine, it passes over the files that macOS leaves.
fn listed(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut files = entries(folder)?;
    files.retain(|file| name(file) != ".DS_Store" && !name(file).starts_with("._"));
    Ok(files)
}

/// Refuses to clear a folder in which no store was made, if it has other files under the names that a relay uses.
///
/// The engine makes an empty `keyspaces` and a journal of zeros before it writes `version`, and `version` is deleted last.
pub fn check_clearing(data: &Path) -> Result<(), Error> {
    let (version, keyspaces) = (data.join(VERSION_FILE), data.join(KEYSPACES));
    if !version.is_dir()
        && unless_missing(fs::read(&version))?.is_some_and(|it| it == journal::FORMAT)
    {
        return Ok(());
    }
    let mut strays = entries(&keyspaces)?;
    strays.extend(keyspaces.is_file().then_some(keyspaces));
    let mut expect = |path: PathBuf, is_ours: fn(&[u8]) -> bool| {
        if path.is_dir() || unless_missing(fs::read(&path))?.is_some_and(|it| !is_ours(&it)) {
            strays.push(path);
        }
        Ok::<(), Error>(())
    };
    expect(version, |bytes| journal::FORMAT.starts_with(bytes))?;
    expect(data.join(quota::FILE_NAME), quota::is_saved_in)?;
    for (_, path) in journal::files(data)? {
        expect(path, |bytes| bytes.iter().all(|&byte| byte == 0))?;
    }
    for name in OWN_FILES {
        expect(data.join(name), |bytes| bytes.is_empty() || is_intact(bytes))?;
    }
    refuse(strays)
}

fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

fn is_numbered(path: &Path) -> bool {
    name(path).parse::<u64>().is_ok()
}

fn refuse(mut strays: Vec<PathBuf>) -> Result<(), Error> {
    strays.sort();
    if strays.is_empty() { Ok(()) } else { Err(Error::Strays(strays)) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Store;

    fn put(data: &Path, name: &str, bytes: &[u8]) -> PathBuf {
        let path = data.join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, bytes)).unwrap();
        path
    }

    #[track_caller]
    fn assert_blamed(data: &Path, purpose: Purpose, stray: &Path) {
        let error = folder::open(data, purpose).err().expect("the folder was opened");
        assert!(matches!(&error, Error::Strays(all) if stray.starts_with(&all[0])), "{error}");
        assert_eq!(fs::read(stray).unwrap(), b"mine");
    }

    #[test]
    fn a_first_start_changes_none_of_the_operators_files() {
        let others = [
            "version",
            "version/notes",
            "keyspaces",
            "keyspaces/club.cql",
            "keyspaces/7/x",
            "3.jnl",
        ];
        for name in OWN_FILES.into_iter().chain(others).chain([quota::FILE_NAME]) {
            for purpose in [Purpose::Serve, Purpose::Import] {
                let data = tempfile::tempdir().unwrap();
                assert_blamed(data.path(), purpose, &put(data.path(), name, b"mine"));
            }
        }
    }

    #[test]
    fn a_first_start_that_was_cut_short_is_made_again() {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(data.path().join(KEYSPACES)).unwrap();
        put(data.path(), "0.jnl", &[0; 4_096]);
        put(data.path(), VERSION_FILE, b"FJ");
        let notes = put(data.path(), "notes.txt", b"mine");
        Store::open(data.path()).unwrap();
        assert!(notes.exists());
    }

    #[test]
    fn a_stray_file_in_a_whole_store_is_named_and_not_called_a_loss() {
        let data = tempfile::tempdir().unwrap();
        drop(Store::open(data.path()).unwrap());
        for name in ["._0.jnl", "0.JNL", "keyspaces/1/tables/Thumbs.db", "keyspaces/@eaDir/x"] {
            let stray = put(data.path(), name, b"mine");
            assert_blamed(data.path(), Purpose::Serve, &stray);
            fs::remove_file(stray).unwrap();
        }
        fs::remove_dir(data.path().join("keyspaces/@eaDir")).unwrap();
        for name in
            [".DS_Store", "keyspaces/._1", "keyspaces/1/tables/.DS_Store", "unlogged/._a.jsonl"]
        {
            put(data.path(), name, b"mine");
        }
        folder::open(data.path(), Purpose::Export).unwrap();
        folder::open(data.path(), Purpose::Serve).unwrap();
        assert!(data.path().join("unlogged/._a.jsonl").exists());
    }

    #[test]
    fn a_used_folder_obeys_and_deletes_no_stray() {
        let in_the_engines = [
            "keyspaces/2024/a.txt",
            "keyspaces/1/video.mp4",
            "keyspaces/1/blobs/a.txt",
            "1.jnl",
            "2024.jnl",
        ];
        let data = tempfile::tempdir().unwrap();
        let data = data.path();
        drop(Store::open(data).unwrap());
        // It goes if the store is deleted.
        let witness = put(data, "keyspaces/1/notes.txt", b"mine");
        for name in
            [DISCARDING, JOINING, DIVERGED, FOLLOWED, IDENTITY].iter().chain(&in_the_engines)
        {
            let stray = put(data, name, b"mine");
            assert_blamed(data, Purpose::Serve, &stray);
            fs::remove_file(stray).unwrap();
        }
        let empty = put(data, DISCARDING, b"");
        assert!(matches!(folder::open(data, Purpose::Serve), Err(Error::Strays(_))));
        fs::remove_file(empty).unwrap();

        let events = put(data, "unlogged/a.jsonl", b"mine");
        folder::open(data, Purpose::Serve).unwrap();
        assert!(events.exists() && witness.exists());
    }
}
