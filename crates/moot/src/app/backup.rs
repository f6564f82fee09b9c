//! Writing a backup to a file.
//!
//! The key never crosses the API, even encrypted, because the caller would choose the passphrase. To get the key,
//! someone who has the token must also be able to read the member's own files.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use folkmoot_session::api::Backup;

/// The member's downloads if there is such a folder, since that is where they will look. Otherwise the home.
fn folder(home: &Path) -> PathBuf {
    let downloads = env::var_os("HOME").map(|user| Path::new(&user).join("Downloads"));
    downloads.filter(|folder| folder.is_dir()).unwrap_or_else(|| home.into())
}

/// Makes a new file that only its owner can read, and never replaces an earlier backup.
pub fn write(home: &Path, backup: &Backup) -> Result<PathBuf> {
    let folder = folder(home);
    let write = || -> Result<PathBuf> {
        let prefix = jiff::Zoned::now().strftime("folkmoot-backup-%Y-%m-%d-%H%M-").to_string();
        let mut file =
            tempfile::Builder::new().prefix(&prefix).suffix(".json").tempfile_in(&folder)?;
        file.write_all(&serde_json::to_vec_pretty(backup)?)?;
        file.as_file().sync_all()?;
        fs::File::open(&folder)?.sync_all()?;
        Ok(file.keep()?.1)
    };
    write().with_context(|| format!("cannot write a backup in {}", folder.display()))
}
