//! Lets a load test start many members from copies of one store. It is compiled with the feature `lab`, and does nothing unless
//! it is called.
//!
//! An old community's store takes hundreds of megabytes and many seconds to make. Where the file system shares blocks, a copy takes neither.

use std::path::Path;
use std::sync::OnceLock;

use folkmoot_client::keyring_record;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::CommunityId;
use rusqlite::params;

use super::{StateDatabase, create_folder, exists};
use crate::{Damage, Error, Result};

pub(super) static FOLD_KEY: OnceLock<Secret> = OnceLock::new();

/// From now on, this process seals every saved fold under one key, which is no secret. Call it before any store is opened.
pub fn use_one_key_for_folds() {
    FOLD_KEY.get_or_init(|| Secret([0; 32]));
}

/// Gives a member a copy of a closed store that has no messages, with no record but its keys. Each is named by its folder and its identity.
pub fn copy_store(
    community: CommunityId,
    (original, maker): (&Path, &SecretKey),
    (folder, member): (&Path, &SecretKey),
) -> Result<()> {
    create_folder(folder)?;
    for name in ["state.db", "fold.db", "messages.db"]
        .into_iter()
        .filter(|name| exists(&original.join(name)))
    {
        std::fs::copy(original.join(name), folder.join(name)).map_err(Error::at(folder))?;
    }
    let old = StateDatabase::open(folder, community, maker)?;
    let (records, old_key) = (old.records_for_a_start()?, old.whereabouts().key);
    drop(old);

    let state = StateDatabase::open(folder, community, member)?;
    let (key, transaction) = (state.whereabouts().key, state.database.unchecked_transaction()?);
    transaction.execute_batch("DELETE FROM records; DELETE FROM card; DELETE FROM origin")?;
    let mut keys = records.iter().filter(|(key, value)| keyring_record(key, value).is_some());
    keys.try_for_each(|record| state.adopt(record))?;
    for table in ["paged_epochs", "fold_root"] {
        let mut select = transaction.prepare(&format!("SELECT rowid, sealed FROM {table}"))?;
        let mut update =
            transaction.prepare(&format!("UPDATE {table} SET sealed = ? WHERE rowid = ?"))?;
        let rows = select.query_map([], |row| <(i64, Vec<u8>)>::try_from(row))?;
        for (row, sealed) in rows.collect::<Result<Vec<_>, _>>()? {
            let plain = old_key.open(&sealed, &[]).map_err(|_| Error::Damaged(Damage::Record))?;
            update.execute(params![key.seal(&plain, &[], &mut rand::rng()), row])?;
        }
    }
    Ok(transaction.commit()?)
}
