//! Keeping the newest name of each author. Hardly any message changes one, so the rows in use are cached.

use foldhash::HashMap;
use folkmoot_client::Arrival;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::message::Content;
use rusqlite::{OptionalExtension, params};

use super::Archive;
use super::archive::time;
use crate::Result;
use crate::limits::CACHED_NAMES;

/// The date of an unchanged name is kept only to within this, which spares most messages a page of writing.
const ROUGHLY_MS: i64 = 3_600_000;

/// It must be dropped if a transaction that used it fails.
#[derive(Debug, Default)]
pub(super) struct Names {
    rows: HashMap<MemberKey, (String, i64)>,
    /// SQLite changes it whenever another connection has written.
    data_version: i64,
}

impl Names {
    /// Call it at the start of each transaction.
    pub fn check(&mut self, archive: &Archive) -> Result<()> {
        let mut pragma = archive.database.prepare_cached("PRAGMA data_version")?;
        let version = pragma.query_row([], |row| row.get(0))?;
        if std::mem::replace(&mut self.data_version, version) != version
            || self.rows.len() > CACHED_NAMES
        {
            self.rows.clear();
        }
        Ok(())
    }

    /// Call it for each message that was new to the archive.
    pub fn note(&mut self, archive: &Archive, arrival: &Arrival) -> Result<()> {
        let (Content { author, name, .. }, at_ms) = (&arrival.message.content, time(arrival.at_ms));
        let stands = |(stored, since): &(String, i64)| {
            at_ms <= since.saturating_add(if stored == name { ROUGHLY_MS } else { 0 })
        };
        if arrival.hidden.is_some() || self.rows.get(author).is_some_and(stands) {
            return Ok(());
        }
        let mut find =
            archive.database.prepare_cached("SELECT name, at_ms FROM names WHERE member = ?")?;
        let row = find.query_row([author.0], |row| row.try_into()).optional()?.filter(stands);
        if row.is_none() {
            archive.run("REPLACE INTO names VALUES (?, ?, ?)", params![author.0, name, at_ms])?;
        }
        self.rows.insert(*author, row.unwrap_or_else(|| (name.clone(), at_ms)));
        Ok(())
    }
}
