//! The directory: the log's admissions by account, and the accounts by [tags](Tag) of their names.
//!
//! It is a cache, and has only what cannot change. It covers the past of one admission, its *mark*. Whatever lies beyond that, or was
//! under a key that had not come, is read from the fold. So a directory that is behind or missing costs time, and changes no answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkmoot_client::{Admitted, Member, View};
use folkmoot_protocol::control::{ControlEvent, Field};
use folkmoot_protocol::ids::{EventId, InviteId, MemberKey, PublicKey};
use folkmoot_protocol::paged;
use folkmoot_session::name_tags::Tag;
use rusqlite::{OptionalExtension, Row, params};

use super::Archive;
use super::archive::time;
use crate::Result;

pub(super) const TABLES: &str = "
    CREATE TABLE admitted (
        member BLOB NOT NULL, event BLOB NOT NULL, name TEXT NOT NULL, at INTEGER NOT NULL, invite BLOB, PRIMARY KEY (member, event)
    ) WITHOUT ROWID;
    CREATE TABLE bearers (tag INTEGER NOT NULL, member BLOB NOT NULL, PRIMARY KEY (tag, member)) WITHOUT ROWID;
    CREATE TABLE unopened (event BLOB PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE directory (only INTEGER PRIMARY KEY CHECK (only = 0), version TEXT NOT NULL, mark BLOB)";

/// Each release may give a name other tags.
const VERSION: [&str; 2] = [env!("CARGO_PKG_VERSION"), paged::VERSION];

/// The start of an event's id. It only tells one account's admissions apart.
pub(crate) type ShortId = [u8; 12];

pub(crate) fn short(EventId(id): EventId) -> ShortId {
    std::array::from_fn(|at| id[at])
}

/// One write to the directory.
#[derive(Debug)]
pub(crate) enum Entry {
    Begin,
    Admitted(Vec<(ShortId, Admitted)>),
    Bearers(Vec<(Tag, MemberKey)>),
    /// All that it covers has been given, but for the admissions that are `unopened`.
    Mark {
        mark: Option<EventId>,
        unopened: Vec<EventId>,
    },
}

/// What the directory has of one fold.
#[derive(Debug, Clone, Default)]
pub(crate) struct Coverage {
    /// If not, none of its rows count.
    pub is_valid: bool,
    pub mark: Option<EventId>,
    pub unopened: Vec<EventId>,
}

impl Coverage {
    fn rest<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Arc<ControlEvent>> {
        let log = view.authority();
        let unopened = self.unopened.iter().filter_map(|&id| log.event(id));
        unopened.chain(log.admissions_beyond(self.mark, 0))
    }
}

impl Archive {
    pub fn coverage(&self, view: &View) -> Result<Coverage> {
        let mut select =
            self.database.prepare_cached("SELECT mark FROM directory WHERE version = ?")?;
        let mark =
            select.query_row([VERSION.concat()], |row| row.get::<_, Option<_>>(0)).optional()?;
        let is_placed = |mark: &Option<_>| mark.is_none_or(|id| view.authority().is_placed(id));
        let Some(mark) = mark.map(|mark| mark.map(EventId)).filter(is_placed) else {
            return Ok(Coverage::default());
        };
        let mut select = self.database.prepare_cached("SELECT event FROM unopened")?;
        let unopened = select.query_map([], |row| row.get(0).map(EventId))?;
        Ok(Coverage { is_valid: true, mark, unopened: unopened.collect::<Result<_, _>>()? })
    }

    /// At least all accounts that have joined under a name with one of these tags, or whose latest stored name has one.
    pub fn bearers(&self, view: &View, tags: &BTreeSet<Tag>) -> Result<BTreeSet<MemberKey>> {
        let (coverage, mut found) = (self.coverage(view)?, BTreeSet::new());
        let is_sought = |name: &str| Tag::of(name).any(|tag| tags.contains(&tag));
        if coverage.is_valid {
            let mut select =
                self.database.prepare_cached("SELECT member FROM bearers WHERE tag = ?")?;
            for tag in tags {
                for member in select.query_map([tag.0], |row| row.get(0))? {
                    found.insert(PublicKey(member?));
                }
            }
        } else {
            found.extend(
                self.stored_names()?.into_iter().filter(|it| is_sought(&it.1)).map(|it| it.0),
            );
        }
        if view.keyring().text_keys_known() > 0 {
            let rest = coverage.rest(view).flat_map(|event| view.admitted_by(event));
            found.extend(
                rest.filter(|it| it.name.as_deref().is_some_and(is_sought)).map(|it| it.key),
            );
        }
        found.extend(view.authority().all_edits(Field::OwnerName).map(|edit| edit.signer()));
        Ok(found)
    }

    /// What [`View::accounts`] gives for most of these, and the others, which only the fold can tell of.
    pub fn accounts(
        &self,
        view: &View,
        keys: &[MemberKey],
    ) -> Result<(Vec<Member>, Vec<MemberKey>)> {
        let coverage = self.coverage(view)?;
        let void = BTreeSet::from_iter(view.authority().void_events().map(|it| short(it.id())));
        let mut rest = BTreeMap::<_, Vec<_>>::new();
        for event in coverage.rest(view) {
            for admitted in view.admitted_by(event) {
                rest.entry(admitted.key).or_default().push((short(event.id()), admitted));
            }
        }
        // One read lock for all.
        let _reading = self.database.is_autocommit().then(|| self.begin_reading()).transpose()?;
        let sql = "SELECT event, name, at, invite FROM admitted WHERE member = ? AND ?";
        let mut select = self.database.prepare_cached(sql)?;
        let (mut known, mut others) = (Vec::new(), Vec::new());
        for &key in keys {
            let read = |row: &Row<'_>| {
                let (event, name, at, invite): (_, _, _, Option<_>) = row.try_into()?;
                Ok((event, Admitted { key, name, at, invite: invite.map(InviteId) }))
            };
            let mut all = rest.remove(&key).unwrap_or_default();
            for row in select.query_map(params![key.0, coverage.is_valid], read)? {
                all.push(row?);
            }
            let only = all.pop().filter(|(event, _)| {
                all.iter().all(|(other, _)| other == event) && !void.contains(event)
            });
            match only.and_then(|(_, admitted)| view.member_by(admitted)) {
                Some(member) => known.push(member),
                None => others.push(key),
            }
        }
        Ok((known, others))
    }

    fn begin_reading(&self) -> rusqlite::Result<rusqlite::Transaction<'_>> {
        rusqlite::Transaction::new_unchecked(
            &self.database,
            rusqlite::TransactionBehavior::Deferred,
        )
    }

    pub(super) fn stored_names(&self) -> Result<Vec<(MemberKey, String)>> {
        let mut select = self.database.prepare_cached("SELECT member, name FROM names")?;
        let names = select.query_map([], |row| Ok((PublicKey(row.get(0)?), row.get(1)?)))?;
        Ok(names.collect::<Result<_, _>>()?)
    }

    pub(super) fn note_bearer(&self, member: MemberKey, name: &str) -> Result<()> {
        self.enter(&Entry::Bearers(Tag::of(name).map(|tag| (tag, member)).collect()))
    }

    pub(super) fn enter(&self, entry: &Entry) -> Result<()> {
        match entry {
            Entry::Begin => {
                self.database.execute_batch(
                    "DELETE FROM admitted; DELETE FROM bearers; DELETE FROM unopened",
                )?;
                self.run("REPLACE INTO directory VALUES (0, ?, NULL)", [VERSION.concat()])?;
                for (member, name) in self.stored_names()? {
                    self.note_bearer(member, &name)?;
                }
            }
            Entry::Admitted(rows) => {
                let sql = "INSERT OR IGNORE INTO admitted VALUES (?, ?, ?, ?, ?)";
                let mut insert = self.database.prepare_cached(sql)?;
                for (event, Admitted { key, name, at, invite }) in rows {
                    let values = params![key.0, event, name, time(*at), invite.map(|it| it.0)];
                    insert.execute(values)?;
                }
            }
            Entry::Bearers(rows) => {
                let sql = "INSERT OR IGNORE INTO bearers VALUES (?, ?)";
                let mut insert = self.database.prepare_cached(sql)?;
                for (tag, member) in rows {
                    insert.execute(params![tag.0, member.0])?;
                }
            }
            Entry::Mark { mark, unopened } => {
                // There is no row if the archive has been mended meanwhile.
                self.run("UPDATE directory SET mark = ?", [mark.map(|id| id.0)])?;
                self.run("DELETE FROM unopened", [])?;
                for id in unopened {
                    self.run("INSERT OR IGNORE INTO unopened VALUES (?)", [id.0])?;
                }
            }
        }
        Ok(())
    }
}
