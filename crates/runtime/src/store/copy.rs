//! Copies a database row by row, and round any damaged pages.

use rusqlite::{Connection, params_from_iter};

use super::format::Layout;
use crate::{Error, Result};

/// The copy of a database that may lose rows has this table. It has a row for each table that has lost some, with the greatest
/// rowid that an index still knew of.
pub(super) const LOSSES: &str = "losses";

/// Fills an empty database, and syncs it. It needs no journal, since nothing reads it unless this succeeds.
///
/// A search index is left empty. Part of one is worth nothing. A `pattern` stands in for a damaged schema, and then no
/// table is known to be whole.
pub(super) fn all(
    from: &Connection,
    to: &Connection,
    pattern: Option<&Connection>,
    layout: &Layout,
) -> Result<()> {
    let sql = "SELECT type, name, sql, rootpage FROM sqlite_schema WHERE sql NOT NULL AND name NOT GLOB 'sqlite_*'
        ORDER BY type != 'table', type = 'table' AND rootpage > 0, rowid";
    let schema: Vec<(String, String, String, u32)> = pattern
        .unwrap_or(from)
        .prepare(sql)?
        .query_map([], |row| row.try_into())?
        .collect::<Result<_, _>>()?;
    to.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = FULL; BEGIN")?;
    let (mut losses, may_lose) = (Vec::new(), layout.may_lose_rows);
    for first in layout.first_tables {
        let mut definitions = schema.iter().filter(|(_, name, ..)| name == first);
        definitions.try_for_each(|(_, _, sql, _)| to.execute_batch(sql))?;
    }
    for (kind, name, sql, root_page) in &schema {
        if !layout.first_tables.contains(&name.as_str()) {
            // A virtual table has come before it, and has made the tables that hold its rows.
            if kind == "table" && to.table_exists(None, name.as_str())? {
                continue;
            }
            to.execute_batch(sql)?;
        }
        if kind == "table" && *root_page > 0 {
            let table = Table::new(from, to, name)?;
            if pattern.is_some() && from.prepare(&table.select).is_err() {
                losses.push((name, None));
                continue;
            }
            match table.copy("", &mut 0) {
                Ok(()) if pattern.is_some() => losses.push((name, None)),
                Err(error) if may_lose && error.is_corruption() => {
                    losses.push((name, table.salvage()?))
                }
                copied => copied?,
            }
        }
    }
    if may_lose {
        to.execute_batch(&format!(
            "CREATE TABLE IF NOT EXISTS {LOSSES} (name TEXT, last INTEGER)"
        ))?;
    }
    if !losses.is_empty() {
        tracing::warn!("the stored messages were damaged. What the relays hold is fetched again");
    }
    for loss in losses {
        to.execute(&format!("INSERT INTO {LOSSES} VALUES (?, ?)"), loss)?;
    }
    to.pragma_update(None, "user_version", super::format::number(pattern.unwrap_or(from))?)?;
    Ok(to.execute_batch("COMMIT; PRAGMA journal_mode = WAL")?)
}

/// Lets [`all`] read the [first tables](Layout::first_tables) of a database whose schema is damaged.
pub(super) fn find_first_tables(
    from: &Connection,
    pattern: &Connection,
    layout: &Layout,
) -> Result<()> {
    for (root, &name) in (2..).zip(layout.first_tables) {
        let sql = "SELECT sql FROM sqlite_schema WHERE name = ?";
        let create: String = pattern.query_row(sql, [name], |row| row.get(0))?;
        folkmoot_sqlite::assume_table(from, root, &create.replacen(name, &found(name), 1))?;
    }
    Ok(())
}

/// The damaged schema may still have a table of the true name.
fn found(name: &str) -> String {
    format!("found_{name}")
}

struct Table<'a> {
    from: &'a Connection,
    to: &'a Connection,
    name: &'a str,
    has_rowid: bool,
    select: String,
    insert: String,
}

impl<'a> Table<'a> {
    fn new(from: &'a Connection, to: &'a Connection, name: &'a str) -> Result<Self> {
        let has_rowid = to.prepare(&format!("SELECT rowid FROM `{name}`")).is_ok();
        let all = to.prepare(&format!("SELECT * FROM `{name}`"))?;
        let columns = has_rowid.then_some("rowid").into_iter().chain(all.column_names());
        let columns = Vec::from_iter(columns.map(|column| format!("`{column}`")));
        let (values, columns) = (vec!["?"; columns.len()].join(", "), columns.join(", "));
        let is_found = from.prepare(&format!("SELECT 1 FROM `{}`", found(name))).is_ok();
        let source = if is_found { found(name) } else { name.into() };
        let select = format!("SELECT {columns} FROM `{source}` NOT INDEXED");
        let insert = format!("INSERT OR IGNORE INTO `{name}` ({columns}) VALUES ({values})");
        Ok(Self { from, to, name, has_rowid, select, insert })
    }

    /// Copies the rows that `clause` picks, up to the first that fails. Leaves the rowid of the last in `reached`.
    fn copy(&self, clause: &str, reached: &mut i64) -> Result<()> {
        let mut select = self.from.prepare(&format!("{} {clause}", self.select))?;
        let (mut insert, columns) = (self.to.prepare_cached(&self.insert)?, select.column_count());
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let values = (0..columns).map(|at| row.get_ref_unwrap(at));
            insert.execute(params_from_iter(values))?;
            if self.has_rowid {
                *reached = row.get(0)?;
            }
        }
        Ok(())
    }

    /// The same, and says whether it came to the end without meeting damage.
    fn try_copy(&self, clause: &str, reached: &mut i64) -> Result<bool> {
        match self.copy(clause, reached) {
            Err(error) if error.is_corruption() => Ok(false),
            copied => copied.map(|()| true),
        }
    }

    /// Copies what lies beyond the damage, and gives the greatest rowid that is known to have been used.
    fn salvage(&self) -> Result<Option<i64>> {
        if !self.has_rowid {
            let sql = "SELECT group_concat('`' || name || '` DESC' ORDER BY pk) FROM pragma_table_info(?) WHERE pk";
            let key: String = self.to.query_row(sql, [self.name], |row| row.get(0))?;
            return self.try_copy(&format!("ORDER BY {key}"), &mut 0).map(|_| None);
        }
        // It leaps ever further past the damage, and goes both ways from where it lands.
        let (mut reached, mut leap) = (0_i64, Some(1_i64));
        while let Some(landing) = leap.and_then(|leap| reached.checked_add(leap)) {
            let before = reached;
            let skipped =
                format!("WHERE rowid > {before} AND rowid < {landing} ORDER BY rowid DESC");
            self.try_copy(&skipped, &mut 0)?;
            if self.try_copy(&format!("WHERE rowid >= {landing} ORDER BY rowid"), &mut reached)? {
                break;
            }
            leap =
                if reached > before { Some(1) } else { leap.and_then(|leap| leap.checked_mul(2)) };
        }
        let sql = "SELECT name FROM pragma_index_list(?) WHERE NOT partial";
        let mut indexes = self.from.prepare(sql)?;
        let last_in = |index: String| {
            let sql = format!("SELECT max(+rowid) FROM `{}` INDEXED BY `{index}`", self.name);
            self.from.query_row(&sql, [], |row| row.get(0)).ok()
        };
        let indexes = indexes.query_map([self.name], |row| row.get(0))?;
        let indexes = indexes.collect::<Result<Vec<_>, _>>().map_err(Error::from)?;
        Ok(indexes.into_iter().find_map(last_in))
    }
}
