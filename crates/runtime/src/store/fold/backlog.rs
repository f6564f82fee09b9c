//! What the state database knows of the pages: their root, and the events and keys that they lack.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_client::{Saved, epoch_record, unsaved_event};
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::keys;
use folkmoot_protocol::paged::{Folded, PageName, VERSION};
use rusqlite::{OptionalExtension, params};

use crate::Result;
use crate::limits::{FOLD_FROM, FOLD_RUN};
use crate::store::{Record, StateDatabase};

/// The records of epochs move to `paged_epochs` once pages have them, where no start reads them.
pub const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS paged_epochs (serial INTEGER PRIMARY KEY, sealed BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS fold_root (only INTEGER PRIMARY KEY CHECK (only = 0), serial INTEGER NOT NULL, sealed BLOB NOT NULL);
    CREATE TRIGGER IF NOT EXISTS unfold AFTER DELETE ON control BEGIN DELETE FROM fold_root WHERE serial >= old.serial; END";

/// An event and its serial.
pub type Row = (u64, Arc<ControlEvent>);

/// A saved fold, with the last serials that it has of `control` and of `paged_epochs`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Root {
    pub name: PageName,
    pub events: u64,
    pub epochs: u64,
    /// The last serial of `control` whose links its keyring has followed.
    pub links: u64,
}

codec_struct!(Root { name, events, epochs, links });

/// What is stored beyond a root.
pub struct Backlog {
    root: Option<Root>,
    rows: Vec<Row>,
    /// Of `paged_epochs`: the last serial, and those beyond the root.
    paged: (u64, Vec<Record>),
    records: Vec<Record>,
}

/// As much of that as is saved at once.
#[derive(Debug)]
pub struct Slice {
    pub root: Option<Root>,
    rows: Vec<Row>,
    /// The settled rows that make no whole run. A newcomer's only key is often that of a rotation among them.
    pub tail: Vec<Row>,
    pub epochs: Vec<keys::Record>,
    last_paged: u64,
    /// The keys of those of the epochs' records that have yet to move.
    moving: Vec<Vec<u8>>,
}

pub fn epoch_in((key, value): &Record) -> Option<keys::Record> {
    epoch_record(key, value)
}

impl Backlog {
    /// Nothing unless it is worth saving.
    pub fn slice(&self) -> Option<Slice> {
        let slice = self.any_slice();
        let is_worth_it = match self.root {
            // A newcomer's first key leads to all the others, which each start would otherwise find again.
            Some(root) if root.epochs == 0 && !slice.moving.is_empty() => true,
            Some(_) => slice.rows.len().max(slice.moving.len()) >= FOLD_RUN,
            None => slice.rows.len() >= FOLD_FROM,
        };
        is_worth_it.then_some(slice)
    }

    /// It has whole runs, and ends before any event of ours that may yet be discarded.
    pub fn any_slice(&self) -> Slice {
        let unsaved =
            BTreeSet::from_iter(self.records.iter().filter_map(|it| unsaved_event(&it.0)));
        let settled = self.rows.iter().take_while(|(_, it)| !unsaved.contains(&it.id())).count();
        let moving = self.records.iter().filter(|record| epoch_in(record).is_some());
        Slice {
            root: self.root,
            rows: self.rows[..settled - settled % FOLD_RUN].to_vec(),
            tail: self.rows[settled - settled % FOLD_RUN..settled].to_vec(),
            epochs: self.paged.1.iter().chain(&self.records).filter_map(epoch_in).collect(),
            last_paged: self.paged.0,
            moving: moving.map(|(key, _)| key.clone()).collect(),
        }
    }

    /// What is left of it beyond one of its slices.
    pub fn after(mut self, slice: &Slice) -> Self {
        self.rows.drain(..slice.rows.len());
        self.records.retain(|record| epoch_in(record).is_none());
        self.paged.1.clear();
        self
    }

    /// Takes the fold of all that comes before it.
    pub fn into_saved(self, Folded { mut log, keyring }: Folded) -> Saved {
        log.restore_all(self.rows.into_iter().map(|(_, event)| event));
        let mut records = self.records;
        records.extend(self.paged.1);
        records.sort();
        Saved { log: Arc::new(log), keyring, records }
    }
}

impl Slice {
    pub fn runs(&self) -> impl Iterator<Item = &[Row]> {
        self.rows.chunks(FOLD_RUN)
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// What to read the backlog after, for the slice that follows this one.
    pub fn end(&self) -> Root {
        let root = self.root.unwrap_or_default();
        Root { events: self.rows.last().map_or(root.events, |row| row.0), ..root }
    }

    /// This one and the one that follows it.
    pub fn and(mut self, mut later: Self) -> Self {
        self.rows.append(&mut later.rows);
        Self { root: self.root, rows: self.rows, ..later }
    }

    pub fn root_named(&self, name: PageName) -> Root {
        let events = self.end().events;
        let links = self.tail.last().map_or(events, |row| row.0);
        Root {
            name,
            events,
            epochs: self.last_paged.saturating_add(self.moving.len() as u64),
            links,
        }
    }
}

impl StateDatabase {
    /// Nothing if there is none that this version can read.
    pub(super) fn root(&self) -> Result<Option<Root>> {
        let read = |row: &rusqlite::Row<'_>| Ok(row.get::<_, Vec<u8>>(0).ok());
        let sealed = self.database.query_row("SELECT sealed FROM fold_root", [], read).optional();
        let sealed = sealed.map_err(|error| self.named(error.into()))?.flatten();
        let root = sealed.and_then(|sealed| self.unseal::<(String, Root)>(&sealed).ok());
        Ok(root.filter(|(version, _)| version == VERSION).map(|(_, root)| root))
    }

    pub(super) fn forget_root(&self) -> Result<()> {
        Ok(self.database.execute("DELETE FROM fold_root", []).map(drop)?)
    }

    /// It has up to `most` rows.
    pub(super) fn backlog(&self, root: Option<Root>, most: usize) -> Result<Backlog> {
        let Root { events, epochs, .. } = root.unwrap_or_default();
        let last_paged = self.one_value("SELECT ifnull(max(serial), 0) FROM paged_epochs")?;
        let paged = self.records("SELECT sealed FROM paged_epochs WHERE serial > ?", [epochs])?;
        let (records, rows) = (self.records_for_a_start()?, self.events_after(events, most)?);
        Ok(Backlog { root, rows, paged: (last_paged, paged), records })
    }

    /// The records of the epochs that a root has.
    pub(super) fn epochs_under(&self, root: Root) -> Result<Vec<Record>> {
        self.records("SELECT sealed FROM paged_epochs WHERE serial <= ?", [root.epochs])
    }

    /// Whether the slice's rows are still those that follow its root. Messages wait meanwhile, so it decodes none.
    fn still_has(&self, slice: &Slice) -> Result<bool> {
        let sql = "SELECT serial, id FROM control WHERE serial > ? ORDER BY serial LIMIT ?";
        let values = params![slice.root.unwrap_or_default().events, slice.rows.len()];
        let mut select = self.database.prepare_cached(sql)?;
        let rows = select.query_map(values, |row| <(u64, [u8; 32])>::try_from(row))?;
        let expected = slice.rows.iter().map(|(serial, event)| Some((*serial, event.id().0)));
        Ok(rows.map(Result::ok).eq(expected))
    }

    /// Has starts go by the root that a slice has led to. Says no if what it was made of has changed meanwhile.
    pub(super) fn advance(&self, slice: &Slice, root: Root) -> Result<bool> {
        let transaction = self.database.unchecked_transaction()?;
        if !self.still_has(slice)? || slice.root.is_some() && slice.root != self.root()? {
            return Ok(false);
        }
        for (serial, key) in (slice.last_paged.saturating_add(1)..).zip(&slice.moving) {
            let copy = "INSERT INTO paged_epochs SELECT ?, sealed FROM records WHERE tag = ?";
            if transaction.prepare_cached(copy)?.execute(params![serial, self.tag(key)])? == 0 {
                return Ok(false);
            }
            transaction
                .prepare_cached("DELETE FROM records WHERE tag = ?")?
                .execute([self.tag(key)])?;
        }
        let sealed = self.seal(&(VERSION.to_owned(), root));
        transaction
            .execute("REPLACE INTO fold_root VALUES (0, ?, ?)", params![root.events, sealed])?;
        Ok(transaction.commit().map(|()| true)?)
    }
}
