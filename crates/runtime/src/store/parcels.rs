//! The ciphertext of files that queued posts wait for. Each is a database, since that is the one kind of file that a browser has too.

use std::path::{Path, PathBuf};

use folkmoot_protocol::file::{Blob, sealed_size};
use rusqlite::{OptionalExtension, params};

use super::database::{Database, Location};
use super::format::Layout;
use super::{exists, make_room, names_in, remove_file};
use crate::files::{BLOCK_BYTES, Spool, SpoolWriter};
use crate::{Error, Result, blocking};

const PREFIX: &str = "upload-";
const LAYOUT: Layout =
    Layout::durable("CREATE TABLE blocks (at INTEGER PRIMARY KEY, bytes BLOB NOT NULL)", &[]);

pub(crate) fn name(blob: &Blob) -> String {
    format!("{PREFIX}{}.db", blob.hash)
}

async fn open(path: PathBuf) -> Result<Database> {
    blocking(move || Location { path, layout: &LAYOUT, key: None }.open()).await
}

pub(crate) async fn keep(folder: &Path, (blob, sealed): &(Blob, Spool)) -> Result<()> {
    make_room().await?;
    let mut database = open(folder.join(name(blob))).await?;
    // Each write is a call to another process in some browsers. No post names the file until it is whole, so it needs no log.
    let few_writes = "PRAGMA journal_mode = OFF; PRAGMA page_size = 65536; VACUUM";
    database = blocking(move || Ok(database.execute_batch(few_writes).map(|()| database)?)).await?;
    for at in (0..sealed.size()).step_by(BLOCK_BYTES) {
        let sealed = sealed.clone();
        database = blocking(move || {
            let bytes =
                sealed.read(at..sealed.size().min(at.saturating_add(BLOCK_BYTES as u64)))?;
            database.execute("REPLACE INTO blocks VALUES (?, ?)", params![at, bytes])?;
            Ok(database)
        })
        .await?;
    }
    Ok(())
}

/// Nothing unless all of it is there.
pub(crate) async fn read(folder: &Path, blob: &Blob) -> Result<Option<Spool>> {
    let (path, size) = (folder.join(name(blob)), sealed_size(blob.size));
    if !exists(&path) {
        return Ok(None);
    }
    let mut work = (open(path).await?, SpoolWriter::new(folder, size).await?);
    for at in (0..size).step_by(BLOCK_BYTES) {
        let copy = move || {
            let select = "SELECT bytes FROM blocks WHERE at = ?";
            let bytes: Option<Vec<u8>> =
                work.0.query_row(select, [at], |row| row.get(0)).optional()?;
            bytes.map(|bytes| work.1.write(&bytes).map(|()| work)).transpose()
        };
        let Some(further) = blocking(copy).await? else { return Ok(None) };
        work = further;
    }
    work.1.finish().await.map(Some)
}

/// The files of all of them.
pub(crate) fn files(folder: &Path) -> Result<Vec<String>> {
    let names = names_in(folder).map_err(Error::at(folder))?;
    Ok(names.into_iter().filter(|name| name.starts_with(PREFIX)).collect())
}

/// Deletes those with these names, and their journals.
pub(crate) fn remove(folder: &Path, names: &[String]) -> Result<()> {
    for file in files(folder)? {
        if names.iter().any(|name| file.starts_with(name)) {
            let path = folder.join(file);
            remove_file(&path).map_err(Error::at(path))?;
        }
    }
    Ok(())
}
