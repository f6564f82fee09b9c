//! Encrypting a home's databases, for when it has a passphrase.
//!
//! Their keys derive from the identity, which the passphrase protects. So a database opens in the same way with or without
//! one, and changing or removing a passphrase rewrites nothing. A file in the home says that they are to be encrypted.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::CommunityId;

use super::files::{exists, read_file, remove_file, write_file};
use super::{Archive, Notes, StateDatabase};
use crate::{Damage, Error, Result};

const MARK: &str = "encrypt-databases";
/// What it holds once no plain one is left.
const DONE: &[u8] = b"done\n";

/// The key of one community's databases.
pub(crate) fn page_key(identity: &SecretKey, community: CommunityId) -> Secret {
    identity.secret().derive("folkmoot/1/pages", &[&community.0])
}

/// A community's folder is `HOME/communities/ID`.
pub(crate) fn is_wanted_in(folder: &Path) -> bool {
    folder.ancestors().nth(2).is_some_and(|home| read_file(home.join(MARK)).is_ok())
}

/// Encrypts the databases and notes in the `folders`, also under programs that have them open, and all that are made from now on.
/// One that fails keeps no other plain. One that is too damaged to be copied is given to `vacate`, and `seal_rest` comes last.
/// For a lane to wait for.
pub(crate) async fn encrypt_home(
    home: &Path,
    identity: &SecretKey,
    folders: impl FnOnce() -> Result<Vec<(CommunityId, PathBuf)>>,
    vacate: impl Fn(CommunityId, &Damage) -> Result<()>,
    seal_rest: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let mark = home.join(MARK);
    if read_file(&mark).is_ok_and(|note| note == DONE) {
        return Ok(());
    }
    write_file(&mark, b"", true).map_err(Error::at(&mark))?;
    let mut outcome = Ok(());
    for (id, folder) in folders()? {
        let key = page_key(identity, id);
        // They would not give way.
        if let Err(error) = super::refuse_earlier_programs(&folder) {
            outcome = outcome.and(Err(error));
            continue;
        }
        outcome = outcome.and(Notes::new(&folder, &key).seal());
        let state = (StateDatabase::location(&folder, &key), Damage::State as fn(_) -> _);
        for (location, damage) in [state, (Archive::location(&folder, &key), Damage::Archive)] {
            if exists(&location.path) {
                let made = location.make_fit().await;
                outcome =
                    outcome.and(match made.map_err(Error::or_damaged(|| damage(location.path))) {
                        Err(Error::Damaged(damage)) => vacate(id, &damage),
                        made => made,
                    });
            }
        }
    }
    outcome.and(seal_rest()).and_then(|()| write_file(&mark, DONE, true).map_err(Error::at(&mark)))
}

/// Databases that are made from now on are plain. The others stay as they are.
pub(crate) fn stop_encrypting(home: &Path) -> Result<()> {
    let mark = home.join(MARK);
    match remove_file(&mark) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::at(mark)(error)),
        _ => Ok(()),
    }
}
