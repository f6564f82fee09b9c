//! An open database, and how its file is replaced by a better copy while programs run.
//!
//! A file is *unfit* if it is less protected than it should be, or has been marked as damaged. Whoever has it open is woken,
//! notices that in [`Database::is_ready`], and closes it. The first to find it closed everywhere rewrites it. A copy takes the file's
//! name only once it is whole and synced, so a crash leaves one or the other.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use folkmoot_protocol::crypto::Secret;
use folkmoot_sqlite::Pages;
use rusqlite::Connection;

use super::files::{self, Shared, exists, read_file, remove_file, take_turn};
use super::format::{self, Layout, SIGNPOST};
use super::{copy, encryption};
use crate::host::lane::{self, Instant};
use crate::limits::{REWRITE_AGAIN, REWRITE_LOOK, REWRITE_PATIENCE, REWRITE_POLL};
use crate::{Damage, Error, Result};

#[derive(Debug)]
pub(super) struct Opened {
    pub connection: Connection,
    pub pages: Pages,
}

/// All that it takes to open a database.
#[derive(Debug, Clone)]
pub(super) struct Location {
    pub path: PathBuf,
    pub layout: &'static Layout,
    /// Nothing for a database that holds only ciphertext, or that is needed to get the key.
    pub key: Option<Secret>,
}

#[derive(Debug, Clone, Copy)]
enum State {
    Open {
        next_look: Instant,
    },
    /// It is still unfit, and is used as it is for a while.
    GaveUp {
        until: Instant,
    },
    /// The connection is a stand-in without tables.
    Closed {
        since: Instant,
    },
}

#[derive(Debug)]
pub(crate) struct Database {
    opened: Shared,
    pub(super) location: Location,
    state: State,
    /// How often it has been opened again.
    reopenings: u64,
}

impl Deref for Database {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.opened.connection
    }
}

/// The path of a file that belongs to a database. Whoever deletes the database and its logs deletes these too.
pub(super) fn beside(database: &Path, suffix: &str) -> PathBuf {
    let mut path = database.as_os_str().to_owned();
    path.push(format!("-{suffix}"));
    path.into()
}

pub(super) fn draft_of(database: &Path) -> PathBuf {
    beside(database, "draft")
}

impl Location {
    pub fn open(self) -> Result<Database> {
        // Two threads that switch a new database to WAL at once can fail without waiting for each other.
        let _turn = self.take_turn()?;
        let opened = match self.prepared() {
            Ok(opened) if opened.pages >= self.wanted_pages() && !self.is_marked() => opened,
            Err(error) if !(error.is_corruption() && self.layout.may_lose_rows) => {
                return Err(error);
            }
            unfit => {
                drop(unfit);
                match self.rewrite() {
                    Ok(()) | Err(Error::Busy) => {}
                    Err(error) => tracing::warn!("cannot rewrite {}: {error}", self.path.display()),
                }
                self.prepared()?
            }
        };
        let state = State::Open { next_look: Instant::now() };
        Ok(Database { opened, location: self, state, reopenings: 0 })
    }

    /// Returns once the file is fit, if whoever has it open gives way in time. For a lane to wait for.
    pub async fn make_fit(&self) -> Result<()> {
        let began = Instant::now();
        loop {
            match self.rewrite_if_unfit() {
                // They may be slow to look, and wait for as long again themselves.
                Err(Error::Busy) if began.elapsed() < 2 * REWRITE_PATIENCE => {}
                outcome => return outcome,
            }
            lane::pause(REWRITE_POLL).await;
        }
    }

    fn take_turn(&self) -> Result<files::Turn> {
        take_turn(&self.path.with_file_name("opening.lock"))
    }

    fn wanted_pages(&self) -> Pages {
        let is_encrypted =
            self.key.is_some() && self.path.parent().is_some_and(encryption::is_wanted_in);
        if is_encrypted { Pages::Encrypted } else { self.layout.least_pages }
    }

    /// The file that has the rows.
    fn file(&self) -> PathBuf {
        let is_new = || !exists(&self.path) && self.wanted_pages() == Pages::Encrypted;
        let moved = self.behind_signpost().filter(|moved| exists(moved) || is_new());
        moved.unwrap_or_else(|| self.path.clone())
    }

    /// Where they are once they are encrypted, if it [leaves a signpost](Layout::leaves_a_signpost).
    fn behind_signpost(&self) -> Option<PathBuf> {
        let real = || files::resolved(&self.path).unwrap_or_else(|_| self.path.clone());
        self.layout.leaves_a_signpost.then(|| beside(&real(), "encrypted"))
    }

    /// If the rows have moved, puts the signpost in place of whatever else has their old name. A crash can leave them there.
    fn put_up_signpost(&self) -> Result<()> {
        let connect = |path| files::connect(path, self.key(), Pages::Bare).map(|it| it.connection);
        let stands =
            || connect(&self.path).and_then(|it| format::number(&it)).ok() == Some(SIGNPOST);
        if self.file() == self.path || stands() {
            return Ok(());
        }
        let file = files::resolved(&self.path)?;
        let draft = draft_of(&file);
        _ = remove_file(&draft);
        let sql = format!("PRAGMA journal_mode = OFF; PRAGMA user_version = {SIGNPOST}");
        connect(&draft)?.execute_batch(&sql)?;
        files::replace_database(&draft, &file).map_err(Error::at(&file))
    }

    fn mark(&self) -> PathBuf {
        beside(&self.path, "damaged")
    }

    fn is_marked(&self) -> bool {
        self.layout.may_lose_rows && read_file(self.mark()).is_ok()
    }

    /// Checksums are added only if nobody has the file open, and nobody is asked to close it for them.
    fn is_unfit(&self, pages: Pages) -> bool {
        pages < Pages::Encrypted && self.wanted_pages() == Pages::Encrypted || self.is_marked()
    }

    fn key(&self) -> &[u8; 32] {
        self.key.as_ref().map_or(&[0; _], |key| &key.0)
    }

    fn connect(&self, path: &Path, new: Pages) -> Result<Opened> {
        let opened = files::connect(path, self.key(), new)?;
        if !self.layout.may_lose_rows {
            self.check_pages(&opened, false)?;
        }
        Ok(opened)
    }

    fn check_pages(&self, Opened { connection, pages }: &Opened, on: bool) -> Result<()> {
        Ok(folkmoot_sqlite::check_pages(connection, self.key(), *pages, on)?)
    }

    /// Opens the file, and keeps everyone else out of it. If its schema is damaged, it also gives a sound one.
    fn seize(&self) -> Result<(Opened, Option<Connection>)> {
        let lock = |old: &Opened, first: &str, read: &str| -> Result<()> {
            old.connection.busy_timeout(Duration::ZERO)?;
            let sql = format!(
                "{first} PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT; SELECT {read}"
            );
            Ok(old.connection.execute_batch(&sql)?)
        };
        let old = self.connect(&self.file(), Pages::Bare)?;
        let damage = match lock(&old, "", "count(sql) FROM sqlite_schema") {
            Err(error) if error.is_corruption() && self.layout.may_lose_rows => error,
            locked => return locked.map(|()| (old, None)),
        };
        drop(old);
        // Only the damaged schema says where most tables are. So it is read unchecked, as far as it goes, and the connection
        // remembers that.
        let old = self.connect(&self.file(), Pages::Bare)?;
        self.check_pages(&old, false)?;
        lock(&old, "PRAGMA writable_schema = ON;", "1 FROM sqlite_schema WHERE 0")?;
        let format = format::number(&old.connection)?;
        let pattern = format::empty(self.layout, format).map_err(|_| damage)?;
        // Every transaction reads the first page. Writing it gives it a check that holds.
        files::open_file(&self.mark()).map_err(Error::at(self.mark()))?;
        old.connection.pragma_update(None, "user_version", format)?;
        self.check_pages(&old, true)?;
        // The releases that wrote bare pages made the tables in another order.
        if old.pages > Pages::Bare {
            copy::find_first_tables(&old.connection, &pattern, self.layout)?;
        }
        Ok((old, Some(pattern)))
    }

    fn prepared(&self) -> Result<Shared> {
        let file = self.file();
        files::share(&file, || {
            let mut opened = self.connect(&file, self.wanted_pages())?;
            match format::prepare(&mut opened.connection, self.layout) {
                // What it pointed to has gone.
                Err(Error::OtherFormat) if format::number(&opened.connection)? == SIGNPOST => {
                    return Err(Error::Damaged(Damage::Record));
                }
                prepared => prepared?,
            }
            if let Err(error) = self.put_up_signpost() {
                tracing::warn!("cannot replace {}: {error}", self.path.display());
            }
            Ok(opened)
        })
    }

    fn rewrite_if_unfit(&self) -> Result<()> {
        let (_turn, file) = (self.take_turn()?, self.file());
        let pages = match files::shared_pages(&file) {
            Some(pages) => pages,
            None => self.connect(&file, self.wanted_pages())?.pages,
        };
        if self.is_unfit(pages) { self.rewrite() } else { self.put_up_signpost() }
    }

    /// Fails with [`Error::Busy`] while anyone has the file open, and wakes them.
    fn rewrite(&self) -> Result<()> {
        self.rewrite_alone().inspect_err(|error| {
            if matches!(error, Error::Busy) {
                super::sleepers::wake_all();
            }
        })
    }

    fn rewrite_alone(&self) -> Result<()> {
        if files::shared_pages(&self.file()).is_some() {
            return Err(Error::Busy);
        }
        let ((old, pattern), file) = (self.seize()?, files::resolved(&self.file())?);
        if format::number(&old.connection)? == SIGNPOST {
            return Err(Error::Damaged(Damage::Record));
        }
        let pages = old.pages.max(self.wanted_pages());
        let draft = draft_of(&file);
        // The log must go before the copy takes the name, and a crash may come in between.
        if let Err(error) = format::empty_log(&old.connection)
            && !(error.is_corruption() && self.layout.may_lose_rows)
        {
            return Err(error);
        }
        _ = remove_file(&draft);
        let written = self.connect(&draft, pages).and_then(|new| {
            copy::all(&old.connection, &new.connection, pattern.as_ref(), self.layout)
        });
        if written.is_err() {
            _ = remove_file(&draft);
        }
        drop(old);
        written?;
        let file = self.behind_signpost().filter(|_| pages == Pages::Encrypted).unwrap_or(file);
        files::replace_database(&draft, &file).map_err(Error::at(&file))?;
        let mark = self.mark();
        _ = remove_file(&mark);
        self.put_up_signpost()
    }
}

impl Database {
    /// Call it before each use and when [woken](super::Sleeper), outside any transaction. While it says no, the database is closed: ask again soon.
    pub(super) fn is_ready(&mut self) -> Result<bool> {
        let now = Instant::now();
        let since = match self.state {
            State::Closed { since } => since,
            State::Open { next_look } if now < next_look => return Ok(true),
            _ if !self.location.is_unfit(self.opened.pages) => {
                self.state = State::Open { next_look: now + REWRITE_LOOK };
                return Ok(true);
            }
            State::GaveUp { until } if now < until => return Ok(true),
            _ => {
                self.opened = files::share(Path::new(""), || {
                    Ok(Opened { connection: Connection::open_in_memory()?, pages: Pages::Bare })
                })?;
                self.state = State::Closed { since: now };
                now
            }
        };
        let state = match self.location.rewrite_if_unfit() {
            Ok(()) => State::Open { next_look: now },
            Err(Error::Busy) if since.elapsed() < REWRITE_PATIENCE => return Ok(false),
            Err(error) => {
                tracing::warn!("cannot rewrite {}: {error}", self.location.path.display());
                State::GaveUp { until: now + REWRITE_AGAIN }
            }
        };
        let _turn = self.location.take_turn()?;
        (self.opened, self.state) = (self.location.prepared()?, state);
        self.reopenings = self.reopenings.saturating_add(1);
        Ok(true)
    }

    /// The same, for a lane to wait for.
    pub(super) async fn ready(&mut self) -> Result<()> {
        while !self.is_ready()? {
            lane::pause(REWRITE_POLL).await;
        }
        Ok(())
    }

    pub(super) fn reopenings(&self) -> u64 {
        self.reopenings
    }

    /// Has the file rewritten if `outcome` shows damage. Says whether to try again once it is ready.
    pub(super) fn note_damage<T>(&mut self, outcome: &Result<T>) -> bool {
        let is_damaged = outcome.as_ref().is_err_and(Error::is_corruption)
            && files::open_file(&self.location.mark()).is_ok();
        if let (true, State::Open { next_look }) = (is_damaged, &mut self.state) {
            *next_look = Instant::now();
        }
        is_damaged
    }
}
