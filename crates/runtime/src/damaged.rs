//! Making room to fetch a community again whose files are damaged, without erasing what cannot be fetched.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use folkmoot_protocol::ids::CommunityId;

use crate::driver::{Clock, SystemClock};
use crate::store::{
    Record, StateDatabase, create_folder, names_in, read_closed, remove_file, rename_file,
    resolved, write_file,
};
use crate::{Damage, Error, Home, Result, blocking};

/// The folder in a home for databases that could not be read.
const DAMAGED: &str = "damaged";
/// Ends the name of a file there that a passphrase protects.
const SEALED: &str = ".sealed";

/// The files of one database, its logs first. Left behind by a crash, they would be taken for those of the next.
fn files_of(database: &Path) -> Result<Vec<String>> {
    let (folder, name) = database.parent().zip(database.file_name()).expect("it is in a folder");
    let mut names = names_in(folder).map_err(Error::at(folder))?;
    names.retain(|each| each.as_bytes().starts_with(name.as_encoded_bytes()));
    names.sort_by(|one, other| other.cmp(one));
    Ok(names)
}

impl Home {
    /// For a community that cannot be opened because of this `damage`.
    ///
    /// If only its messages are damaged, only they go, and it can be opened again. Otherwise its state is moved to the folder
    /// that this gives, and it has to be [recovered](Self::recover). A recovery key that can still be read is then there again.
    pub async fn set_aside(&self, id: CommunityId, damage: &Damage) -> Result<Option<PathBuf>> {
        let (home, folder) = (self.clone(), self.folder_of(id));
        let _owner = self.own()?;
        if let Damage::Archive(archive) = damage.clone() {
            for file in files_of(&archive)?.iter().map(|name| folder.join(name)) {
                remove_file(&file).map_err(Error::at(file))?;
            }
            return Ok(None);
        }
        let mover = home.clone();
        let (aside, paper) = blocking(move || mover.move_state_aside(id)).await?;
        self.forget(id).await?;
        if paper.is_some() {
            crate::store::make_room().await?;
        }
        blocking(move || {
            paper.map_or(Ok(()), |paper| home.hand_on(id, &aside, &paper))?;
            if home.is_protected() {
                home.seal_damaged(true)?;
            }
            Ok(Some(aside))
        })
        .await
    }

    /// Moves away a database that is too damaged to be encrypted. If that is its state, the community is still called damaged,
    /// and keeps a recovery key that can be read.
    pub(crate) fn vacate(&self, id: CommunityId, damage: &Damage) -> Result<()> {
        let aside = if let Damage::Archive(archive) = damage {
            self.move_aside(id, archive)?
        } else {
            self.note_card(id);
            let (aside, paper) = self.move_state_aside(id)?;
            paper.map_or(Ok(()), |paper| self.hand_on(id, &aside, &paper))?;
            aside
        };
        tracing::warn!("a damaged database has been moved to {}", aside.display());
        Ok(())
    }

    fn move_aside(&self, id: CommunityId, database: &Path) -> Result<PathBuf> {
        let now_ms = SystemClock::default().now().unix_ms;
        let (from, to) =
            (self.folder_of(id), self.dir().join(DAMAGED).join(format!("{id}-{now_ms}")));
        create_folder(&to)?;
        for name in files_of(database)? {
            rename_file(&from.join(&name), &to.join(&name)).map_err(Error::at(&from))?;
        }
        Ok(to)
    }

    /// It also gives the record of a recovery key that is not written down yet.
    fn move_state_aside(&self, id: CommunityId) -> Result<(PathBuf, Option<Record>)> {
        let folder = self.folder_of(id);
        let paper = StateDatabase::open(&folder, id, self.identity().key())
            .ok()
            .and_then(|state| state.readable_recovery_key());
        Ok((self.move_aside(id, &StateDatabase::path_in(&folder))?, paper))
    }

    fn hand_on(&self, id: CommunityId, aside: &Path, paper: &Record) -> Result<()> {
        let folder = self.folder_of(id);
        create_folder(&folder)?;
        let open = |folder| StateDatabase::open(folder, id, self.identity().key());
        open(&folder)?.adopt(paper)?;
        // Once the member has written the key down, no copy of it may be left.
        if let Err(error) = open(aside).and_then(|old| old.erase(paper)) {
            tracing::warn!("{} still holds the recovery key: {error}", aside.display());
        }
        Ok(())
    }

    /// Seals each file that has been put aside, or opens it again. SQLite cannot copy them, so their bytes are taken as they are.
    pub(crate) fn seal_damaged(&self, on: bool) -> Result<()> {
        let key = self.identity().key().secret().derive("folkmoot/1/damaged", &[]);
        let list = |folder: PathBuf| match names_in(&folder) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Ok(Vec::new())
            }
            names => names.map_err(Error::at(folder)),
        };
        let all = self.dir().join(DAMAGED);
        for folder in list(all.clone())?.iter().map(|name| all.join(name)) {
            let mut names = list(folder.clone())?;
            // A browser gives out no database while it has a log.
            names.sort_by(|one, other| other.cmp(one));
            for name in names.iter().filter(|name| name.ends_with(SEALED) != on) {
                let path = folder.join(name);
                // A link may lead nowhere since it was moved.
                let Ok(file) = resolved(&path) else { continue };
                let bytes = read_closed(&file).map_err(Error::at(&file))?;
                let (name, bytes) = match name.strip_suffix(SEALED) {
                    None => (format!("{name}{SEALED}"), key.seal(&bytes, &[], &mut rand::rng())),
                    Some(plain) => match key.open(&bytes, &[]) {
                        Ok(bytes) => (plain.into(), bytes),
                        Err(_) => continue,
                    },
                };
                write_file(&folder.join(name), &bytes, true).map_err(Error::at(&folder))?;
                remove_file(&file).map_err(Error::at(&file))?;
                _ = remove_file(&path);
            }
        }
        Ok(())
    }
}
