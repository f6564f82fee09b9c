//! Making room to fetch a community again whose files are damaged, without erasing what cannot be fetched.

use std::path::{Path, PathBuf};

use folkmoot_protocol::ids::CommunityId;

use crate::driver::{Clock, SystemClock};
use crate::store::{StateDatabase, create_folder, names_in, remove_file, rename_file};
use crate::{Damage, Error, Home, Result, blocking};

/// The folder in a home for state databases that could not be read.
const DAMAGED: &str = "damaged";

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
        let now_ms = SystemClock::default().now().unix_ms;
        let aside = self.dir().join(DAMAGED).join(format!("{id}-{now_ms}"));
        let (from, to) = (folder.clone(), aside.clone());
        let paper = blocking(move || {
            let paper = StateDatabase::open(&from, id, home.identity().key())
                .ok()
                .and_then(|state| state.readable_recovery_key());
            create_folder(&to)?;
            for name in files_of(&StateDatabase::path_in(&from))? {
                rename_file(&from.join(&name), &to.join(&name)).map_err(Error::at(&from))?;
            }
            Ok(paper)
        });
        let paper = paper.await?;
        self.forget(id).await?;
        if let Some(paper) = paper {
            crate::store::make_room().await?;
            let (home, aside) = (self.clone(), aside.clone());
            blocking(move || {
                create_folder(&folder)?;
                let open = |folder| StateDatabase::open(folder, id, home.identity().key());
                open(&folder)?.adopt(&paper)?;
                // Once the member has written the key down, no copy of it may be left.
                if let Err(error) = open(&aside).and_then(|old| old.erase(&paper)) {
                    tracing::warn!("{} still holds the recovery key: {error}", aside.display());
                }
                Ok(())
            })
            .await?;
        }
        Ok(Some(aside))
    }
}
