//! Writing a backup to a file.
//!
//! The key never crosses the API, even encrypted, because the caller would choose the passphrase. To get the key,
//! someone who has the token must also be able to read the member's own files.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use folkmoot_session::api::Backup;

/// The member's downloads, since that is where they will look, or else their own folder. Never the home, which a backup
/// has to outlive.
fn folder(home: &Path, user: Option<PathBuf>) -> Result<PathBuf> {
    let home = home.canonicalize()?;
    let theirs = user.into_iter().flat_map(|user| [user.join("Downloads"), user]);
    let mut folders =
        theirs.chain([home.join("..")]).filter_map(|folder| folder.canonicalize().ok());
    folders
        .find(|folder| folder.is_dir() && !folder.starts_with(&home))
        .context("there is no folder outside the home to write a backup in")
}

/// Makes a new file that only its owner can read, and never replaces an earlier backup.
pub fn write(home: &Path, backup: &Backup) -> Result<PathBuf> {
    let folder = folder(home, env::var_os("HOME").map(PathBuf::from))?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_is_never_inside_the_home() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path().canonicalize().unwrap();
        let (user, home) = (root.join("ana"), root.join("ana/data/folkmoot"));
        fs::create_dir_all(home.join("Downloads")).unwrap();
        assert_eq!(folder(&home, Some(user.clone())).unwrap(), user);
        assert_eq!(folder(&home, Some(home.clone())).unwrap(), user.join("data"));
        assert_eq!(folder(&home, None).unwrap(), user.join("data"));
        fs::create_dir(user.join("Downloads")).unwrap();
        assert_eq!(folder(&home, Some(user.clone())).unwrap(), user.join("Downloads"));
    }
}
