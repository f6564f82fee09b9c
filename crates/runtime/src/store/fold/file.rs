//! The database of pages. It is always encrypted, so a first passphrase need not rewrite it under its readers.
//! Each page is also sealed with its name, so one that is damaged or misplaced cannot be taken for sound.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::paged::{Folded, Page, PageName};
use folkmoot_sqlite::Pages;
use rusqlite::{Connection, OptionalExtension, params};

use crate::limits::{FOLD_PAGE_BYTES, FOLD_WRITING_CACHE_BYTES};
use crate::store::database::{Database, Location, beside};
use crate::store::format::{Layout, empty_log_soon};
use crate::store::{exists, remove_file};
use crate::{Error, Result};

/// A page is deleted once no root and no other page uses it.
const SCHEMA: &str = "
    CREATE TABLE pages (name BLOB NOT NULL UNIQUE, sealed BLOB NOT NULL);
    CREATE TABLE uses (name BLOB PRIMARY KEY, count INTEGER NOT NULL, children BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE roots (name BLOB PRIMARY KEY) WITHOUT ROWID;
";

const LAYOUT: Layout =
    Layout { set_up, least_pages: Pages::Encrypted, ..Layout::durable(SCHEMA, &[]) };

fn set_up(database: &Connection) -> Result<()> {
    database.pragma_update(None, "page_size", FOLD_PAGE_BYTES)?;
    Ok(database.pragma_update(None, "secure_delete", "OFF")?)
}

#[derive(Debug)]
pub struct PageFile {
    path: PathBuf,
    pub key: Secret,
}

impl PageFile {
    pub fn new(folder: &Path, key: Secret) -> Self {
        Self { path: folder.join("fold.db"), key }
    }

    pub fn folder(&self) -> &Path {
        self.path.parent().expect("it is in a folder")
    }

    fn create(&self) -> Result<Database> {
        let key = Some(self.key.derive("folkmoot/1/fold-file", &[]));
        Location { path: self.path.clone(), layout: &LAYOUT, key }.open()
    }

    pub fn open(&self) -> Result<Database> {
        match exists(&self.path) {
            true => self.create(),
            false => Err(Error::at(&self.path)(ErrorKind::NotFound.into())),
        }
    }

    /// Its logs go first. Left behind by a crash, they would be taken for those of the next.
    pub fn remove(&self) -> Result<()> {
        let logs = ["journal", "wal", "shm"].map(|suffix| beside(&self.path, suffix));
        let mut files = logs.iter().chain([&self.path]).filter(|file| exists(file));
        files.try_for_each(|file| remove_file(file).map_err(Error::at(file)))
    }

    pub fn read(&self, database: &Database, name: PageName) -> Result<Vec<u8>> {
        let mut select = database.prepare_cached("SELECT sealed FROM pages WHERE name = ?")?;
        let opened =
            select.query_row([name], |row| Ok(self.key.open(row.get_ref(0)?.as_blob()?, &name)));
        opened?.map_err(|_| Error::invalid("it is not as it was written"))
    }

    /// Every page, as far as they can be read.
    pub fn read_all(&self, database: &Database) -> Result<Vec<(PageName, Vec<u8>)>> {
        let mut select = database.prepare("SELECT name FROM pages")?;
        let names = select.query_map([], |row| row.get(0))?.map_while(Result::ok);
        Ok(names.filter_map(|name| Some((name, self.read(database, name).ok()?))).collect())
    }

    /// Adds a fold's new pages and its root, and deletes what only other roots than those `in_use` lead to.
    pub fn write(&self, folded: &Folded, in_use: &[PageName]) -> Result<PageName> {
        // It may read pages, which in a browser takes the same connection.
        folded.log.fingerprint();
        let database = self.create()?;
        let usual: i64 = database.pragma_query_value(None, "cache_size", |row| row.get(0))?;
        database.pragma_update(None, "cache_size", FOLD_WRITING_CACHE_BYTES / FOLD_PAGE_BYTES)?;
        let written = self.commit(&database, folded, in_use);
        // In a browser, those who read have the same connection.
        database.pragma_update(None, "cache_size", usual)?;
        // On a full disk too, the log gives its room back.
        if let Err(error) = empty_log_soon(&database) {
            tracing::debug!("the log of the saved fold stays: {error}");
        }
        written
    }

    fn commit(
        &self,
        database: &Database,
        folded: &Folded,
        in_use: &[PageName],
    ) -> Result<PageName> {
        let transaction = database.unchecked_transaction()?;
        let run =
            |sql, values: &[&dyn rusqlite::ToSql]| transaction.prepare_cached(sql)?.execute(values);
        let hold = |name: &PageName| {
            run("UPDATE uses SET count = count + 1 WHERE name = ?", &[name]).map(drop)
        };
        let add = |Page { name, bytes, children }: &Page| -> Result<()> {
            if run(
                "INSERT OR IGNORE INTO uses VALUES (?, 0, ?)",
                params![name, children.as_flattened()],
            )? > 0
            {
                let sealed = self.key.seal(bytes, name, &mut rand::rng());
                run("REPLACE INTO pages VALUES (?, ?)", params![name, sealed])?;
                children.iter().try_for_each(hold)?;
            }
            Ok(())
        };
        let mut added = Ok(());
        let root = folded.save_to(&self.key, &mut |page| {
            if added.is_ok() {
                added = add(&page);
            }
        });
        added?;
        if run("INSERT OR IGNORE INTO roots VALUES (?)", &[&root])? > 0 {
            hold(&root)?;
        }

        let mut select = transaction.prepare("SELECT name FROM roots")?;
        let mut released: Vec<PageName> =
            select.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?;
        drop(select);
        released.retain(|name| *name != root && !in_use.contains(name));
        for name in &released {
            run("DELETE FROM roots WHERE name = ?", &[name])?;
        }
        while let Some(name) = released.pop() {
            run("UPDATE uses SET count = count - 1 WHERE name = ?", &[&name])?;
            let mut delete = transaction.prepare_cached(
                "DELETE FROM uses WHERE name = ? AND count = 0 RETURNING children",
            )?;
            if let Some(children) =
                delete.query_row([name], |row| row.get::<_, Vec<u8>>(0)).optional()?
            {
                run("DELETE FROM pages WHERE name = ?", &[&name])?;
                released.extend(children.as_chunks().0);
            }
        }
        Ok(transaction.commit().map(|()| root)?)
    }
}
