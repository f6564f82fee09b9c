//! What every database is given when it is opened.

use folkmoot_sqlite::Pages;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, TransactionBehavior};

use crate::limits::{LOCK_PATIENCE, LOG_EMPTYING_PATIENCE};
use crate::{Error, Result};

/// The oldest format that is read. Each upgrade of a database adds one.
const FIRST_FORMAT: usize = 4;

/// Later than any release reads.
pub(super) const SIGNPOST: usize = 1_000_000;

/// One kind of database.
#[derive(Debug)]
pub(super) struct Layout {
    pub schema: &'static str,
    pub upgrades: &'static [&'static str],
    pub synchronous: &'static str,
    /// How its pages are stored in a home without a passphrase.
    pub least_pages: Pages,
    /// Whether the rows of a damaged page can be fetched again. If not, each row must have a check of its own. Those of the
    /// pages are then left unread, since a flipped bit would cost a whole page.
    pub may_lose_rows: bool,
    /// The tables that `schema` and each copy begin with. They are at the second page and those after it, so they can be found
    /// without a schema. Only the last may have an index in its definition.
    pub first_tables: &'static [&'static str],
    /// Whether it is the one by which earlier releases tell a folder's format. They would call it damaged once it is encrypted.
    /// So it then takes another name, and leaves its own to an empty database of the format [`SIGNPOST`].
    pub leaves_a_signpost: bool,
    /// Runs on each new connection.
    pub set_up: fn(&Connection) -> Result<()>,
}

impl Layout {
    /// For a database whose every commit is synced.
    pub const fn durable(schema: &'static str, upgrades: &'static [&'static str]) -> Self {
        let (synchronous, least_pages) = ("FULL", Pages::Bare);
        Self {
            schema,
            upgrades,
            synchronous,
            least_pages,
            may_lose_rows: false,
            first_tables: &[],
            leaves_a_signpost: false,
            set_up: |_| Ok(()),
        }
    }
}

/// The write-ahead log holds earlier versions of pages, and so what has been deleted from them.
pub(super) fn empty_log(database: &Connection) -> Result<()> {
    let is_busy = database.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
    if is_busy { Err(Error::Busy) } else { Ok(()) }
}

/// The same, for a caller that holds others up, and would rather try again than wait for a reader.
pub(super) fn empty_log_soon(database: &Connection) -> Result<()> {
    database.busy_timeout(LOG_EMPTYING_PATIENCE)?;
    let emptied = empty_log(database);
    database.busy_timeout(LOCK_PATIENCE)?;
    emptied
}

/// Gives a new database its schema, and any one the upgrades that it lacks.
pub(super) fn prepare(database: &mut Connection, layout: &Layout) -> Result<()> {
    let &Layout { schema, upgrades, synchronous, set_up, .. } = layout;
    database.busy_timeout(LOCK_PATIENCE)?;
    database.set_transaction_behavior(TransactionBehavior::Immediate);
    database.set_prepared_statement_cache_capacity(32);
    // Otherwise the planner reads bound values, and a cached statement is parsed again each time that it is used.
    database.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    database.pragma_update(None, "synchronous", synchronous)?;
    // A freed page could otherwise keep a copy of the recovery key, or of deleted words.
    database.pragma_update(None, "secure_delete", "ON")?;
    set_up(database)?;
    let format = number(database)?;
    let steps = if format == 0 {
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

pub(super) fn number(database: &Connection) -> Result<usize> {
    Ok(database.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

/// A database in memory, in that format.
pub(super) fn empty(layout: &Layout, format: usize) -> Result<Connection> {
    let done = format.checked_sub(FIRST_FORMAT).and_then(|done| layout.upgrades.get(..done));
    let mut empty = Connection::open_in_memory()?;
    prepare(&mut empty, &Layout { upgrades: done.ok_or(Error::OtherFormat)?, ..*layout })?;
    Ok(empty)
}
