//! What every database is given when it is opened.

use rusqlite::{Connection, TransactionBehavior};

use crate::limits::{LOCK_PATIENCE, PAGE_BYTES};
use crate::{Error, Result};

/// The oldest format that is read. Each upgrade of a database adds one.
const FIRST_FORMAT: usize = 4;

/// Gives a new database `schema`, and any one those of `upgrades` that it lacks.
pub(super) fn prepare(
    database: &mut Connection,
    schema: &str,
    upgrades: &[&str],
    synchronous: &str,
) -> Result<()> {
    database.busy_timeout(LOCK_PATIENCE)?;
    database.set_transaction_behavior(TransactionBehavior::Immediate);
    database.set_prepared_statement_cache_capacity(32);
    database.pragma_update(None, "synchronous", synchronous)?;
    // A freed page could otherwise keep a copy of the recovery key, or of deleted words.
    database.pragma_update(None, "secure_delete", "ON")?;
    let format: usize = database.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let steps = if format == 0 {
        database.pragma_update(None, "page_size", PAGE_BYTES)?;
        database.pragma_update(None, "journal_mode", "WAL")?;
        [&[schema], upgrades].concat()
    } else {
        let lacking = format.checked_sub(FIRST_FORMAT).and_then(|done| upgrades.get(done..));
        lacking.ok_or(Error::OtherFormat)?.to_vec()
    };
    if !steps.is_empty() {
        let transaction = database.transaction()?;
        steps.iter().try_for_each(|step| transaction.execute_batch(step))?;
        transaction.pragma_update(None, "user_version", FIRST_FORMAT + upgrades.len())?;
        transaction.commit()?;
    }
    Ok(())
}
