//! Gives `rusqlite` [SQLite3 Multiple Ciphers](https://utelle.github.io/SQLite3MultipleCiphers/), and opens databases whose pages
//! are encrypted or checksummed. The same goes for the pages in their logs and journals.
#![expect(unsafe_code, reason = "rusqlite has no calls for ciphers, or for a database's raw bytes")]

mod checksum;
#[cfg(unix)]
mod failed_reads;

use std::ffi::c_int;
use std::path::Path;

use rusqlite::{Connection, Error, OpenFlags, Result, ffi};

/// A browser's files are behind a VFS that is installed later, so the one with ciphers is not the default there.
const VFS: &str = if cfg!(target_family = "wasm") {
    "multipleciphers-opfs-sahpool"
} else {
    "multipleciphers-unix"
};

/// Where a database's header says how many bytes end each page unused by SQLite. No cipher hides it.
const RESERVED_AT: usize = 20;
/// ChaCha20-Poly1305's nonce and tag.
const CIPHER_BYTES: u8 = 32;

/// How a database's pages are stored, from the least protected. Reading one that fails its check is `SQLITE_CORRUPT`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pages {
    Bare,
    /// Any SQLite can read these. One that it writes fails its check.
    Checksummed,
    /// With ChaCha20-Poly1305.
    Encrypted,
}

/// Opens a database, and says how its pages are stored. An empty one gets pages of the kind `new`, and of `page_bytes`.
pub fn open(
    path: &Path,
    key: &[u8; 32],
    new: Pages,
    page_bytes: u32,
) -> Result<(Connection, Pages)> {
    checksum::register();
    #[cfg(unix)]
    failed_reads::register();
    let flags = OpenFlags::default() - OpenFlags::SQLITE_OPEN_URI;
    let database = Connection::open_with_flags_and_vfs(path, flags, VFS)?;
    let reserved = reserved_bytes(&database)?;
    let pages = match reserved {
        None => new,
        Some(CIPHER_BYTES) => Pages::Encrypted,
        Some(checksum::BYTES) => Pages::Checksummed,
        Some(_) => Pages::Bare,
    };
    if reserved.is_none() {
        database.pragma_update(None, "page_size", page_bytes)?;
    }
    check_pages(&database, key, pages, true).map(|()| (database, pages))
}

/// Sets whether a page that fails its check is refused, or read as it is. The library takes that only together with the key.
pub fn check_pages(database: &Connection, key: &[u8; 32], pages: Pages, on: bool) -> Result<()> {
    let (cipher, key) = match pages {
        Pages::Bare => return Ok(()),
        Pages::Checksummed => (checksum::NAME.to_string_lossy(), "none".into()),
        Pages::Encrypted => ("chacha20".into(), format!("raw:{}", hex::encode(key))),
    };
    database.pragma_update(None, "cipher", cipher)?;
    database.pragma_update(None, "hmac_check", on)?;
    database.pragma_update(None, "key", key)
}

/// Opens a database that is not encrypted, and keeps up its checksums if it has them.
pub fn open_plain(path: &Path) -> Result<Connection> {
    Ok(open(path, &[0; _], Pages::Bare, 0)?.0)
}

/// Has this connection take the rows at page `root` for the table that `create` describes, whatever the schema says.
/// It writes nothing. The schema must have been read, as far as it can be.
pub fn assume_table(database: &Connection, root: c_int, create: &str) -> Result<()> {
    let assume = |on: c_int, root: c_int| {
        let (control, main) = (ffi::SQLITE_TESTCTRL_IMPOSTER, c"main".as_ptr());
        // SAFETY: these are the arguments that this control reads, and the connection is open.
        unsafe { sqlite3_test_control(control, database.handle(), main, on, root) }
    };
    assume(1, root);
    let created = database.execute_batch(create);
    assume(0, 0);
    // Until some statement has ended well, the first that meets damage would have the schema read again.
    created.and_then(|()| database.query_row("PRAGMA user_version", [], |_| Ok(())))
}

unsafe extern "C" {
    fn sqlite3_test_control(control: c_int, ...) -> c_int;
}

/// Nothing if the file is empty. Only SQLite may open it, since closing any descriptor drops all of a process's locks.
fn reserved_bytes(database: &Connection) -> Result<Option<u8>> {
    let (mut file, mut byte) = (std::ptr::null_mut::<ffi::sqlite3_file>(), 0u8);
    // SAFETY: the connection is open on a file, which it keeps for longer than this call, and `byte` has room for the one that is read.
    let code = unsafe {
        let pointer = ffi::SQLITE_FCNTL_FILE_POINTER;
        let (main, answer) = (c"main".as_ptr(), (&raw mut file).cast());
        check(ffi::sqlite3_file_control(database.handle(), main, pointer, answer))?;
        let read = (*(*file).pMethods).xRead.expect("every VFS can read");
        read(file, (&raw mut byte).cast(), 1, RESERVED_AT as i64)
    };
    if code == ffi::SQLITE_IOERR_SHORT_READ { Ok(None) } else { check(code).map(|()| Some(byte)) }
}

fn check(code: c_int) -> Result<()> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}
