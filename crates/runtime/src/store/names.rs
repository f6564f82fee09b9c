//! Keeping the newest name of each author. Hardly any message changes one, so the rows in use are cached.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use folkmoot_client::{Arrival, View};
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::message::Content;
use folkmoot_session::name_tags::Tag;
use rusqlite::{OptionalExtension, params};

use super::Archive;
use super::archive::time;
use crate::Result;
use crate::limits::CACHED_NAMES;

/// The date of an unchanged name is at first stored only to within this, which spares most messages a page of writing.
const ROUGHLY_MS: i64 = 3_600_000;

impl Archive {
    /// The latest names of at least those present and former members whom an author's `@` in `text` may mean.
    pub(super) fn names_in(
        &self,
        text: &str,
        view: Option<&View>,
    ) -> Result<HashMap<MemberKey, String>> {
        let Some(view) = view else { return Ok(self.stored_names()?.into_iter().collect()) };
        let mut stored = self.database.prepare_cached("SELECT name FROM names WHERE member = ?")?;
        let mut all = HashMap::default();
        for key in self.bearers(view, &Tag::mentioned_in(text))? {
            let joined_as = || Some(view.member(key).filter(|_| view.can_be_named(key))?.name);
            let name = stored.query_row([key.0], |row| row.get(0)).optional()?.or_else(joined_as);
            all.extend(name.map(|name| (key, name)));
        }
        all.retain(|&key, _| !view.is_purged(key));
        Ok(all)
    }
}

/// Whose stored names have changed while this process has run, numbered in order.
#[derive(Debug, Default)]
pub(super) struct Renamings {
    numbers: HashMap<MemberKey, u64>,
    by_number: BTreeMap<u64, MemberKey>,
}

impl Renamings {
    fn count(&self) -> u64 {
        self.by_number.last_key_value().map_or(0, |(&number, _)| number)
    }

    pub fn note(&mut self, member: MemberKey) {
        let number = self.count().saturating_add(1);
        if let Some(earlier) = self.numbers.insert(member, number) {
            self.by_number.remove(&earlier);
        }
        self.by_number.insert(number, member);
    }

    /// Those after the first `known`, and how many there have been.
    pub fn since(&self, known: u64) -> (BTreeSet<MemberKey>, u64) {
        (
            self.by_number.range(known.saturating_add(1)..).map(|(_, &member)| member).collect(),
            self.count(),
        )
    }
}

/// It must be dropped if a transaction that used it fails.
#[derive(Debug, Default)]
pub(super) struct Names {
    rows: HashMap<MemberKey, (String, i64)>,
    /// The true dates of those rows that are behind.
    unstored: HashMap<MemberKey, i64>,
    /// SQLite changes it whenever another connection has written.
    data_version: i64,
    /// Whose rows the open transaction has changed.
    pub written: Vec<MemberKey>,
}

impl Names {
    /// Call it at the start of each transaction.
    pub fn check(&mut self, archive: &Archive) -> Result<()> {
        let mut pragma = archive.database.prepare_cached("PRAGMA data_version")?;
        let version = pragma.query_row([], |row| row.get(0))?;
        if std::mem::replace(&mut self.data_version, version) != version
            || self.rows.len() > CACHED_NAMES
        {
            self.store(archive)?;
        }
        Ok(())
    }

    pub fn has_unstored(&self) -> bool {
        !self.unstored.is_empty()
    }

    /// Empties the cache.
    pub fn store(&mut self, archive: &Archive) -> Result<()> {
        let sql = "UPDATE names SET name = ?2, at_ms = ?3 WHERE member = ?1 AND at_ms < ?3";
        for (member, (name, _)) in self.rows.drain() {
            if let Some(at_ms) = self.unstored.remove(&member) {
                archive.run(sql, params![member.0, name, at_ms])?;
                self.written.push(member);
            }
        }
        Ok(())
    }

    /// Call it for each message that is stored, or was already.
    pub fn note(&mut self, archive: &Archive, arrival: &Arrival) -> Result<()> {
        let (Content { author, name, .. }, at_ms) = (&arrival.message.content, time(arrival.at_ms));
        if !arrival.is_plain() {
            return Ok(());
        }
        let (known, stored_ms) = match self.rows.entry(*author) {
            Entry::Occupied(row) => row.into_mut(),
            Entry::Vacant(place) => {
                let sql = "SELECT name, at_ms FROM names WHERE member = ?";
                let mut find = archive.database.prepare_cached(sql)?;
                let row = find.query_row([author.0], |row| row.try_into()).optional()?;
                place.insert(row.unwrap_or((String::new(), i64::MIN)))
            }
        };
        if at_ms <= *self.unstored.get(author).unwrap_or(stored_ms) {
            return Ok(());
        } else if known == name && at_ms <= stored_ms.saturating_add(ROUGHLY_MS) {
            self.unstored.insert(*author, at_ms);
        } else {
            archive.run("REPLACE INTO names VALUES (?, ?, ?)", params![author.0, name, at_ms])?;
            if known != name {
                archive.note_bearer(*author, name)?;
            }
            (*known, *stored_ms) = (name.clone(), at_ms);
            self.unstored.remove(author);
            self.written.push(*author);
        }
        Ok(())
    }
}
