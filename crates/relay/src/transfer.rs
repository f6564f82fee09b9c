//! Moves events in and out of a relay's data directory, as JSON lines.

use std::fmt;
use std::io::{self, BufRead, Write};
use std::path::Path;

use rayon::prelude::*;

use crate::backup::export_from_running;
use crate::error::{Error, Refusal};
use crate::event::{Position, Verified};
use crate::folder::{self, Purpose};
use crate::limits::Limits;
use crate::store::{Birth, Outcome, Store, Txn, all_positions, salvage};

/// Events are verified together, and then committed together, up to this much JSON.
const GROUP_BYTES: usize = 4 << 20;

/// Editors on Windows begin a file with it.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// What became of the events of an import.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Imported {
    pub stored: u64,
    /// Valid, but already held, replaced, deleted or ephemeral.
    pub skipped: u64,
    pub invalid: u64,
}

impl fmt::Display for Imported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} stored, {} skipped, {} invalid", self.stored, self.skipped, self.invalid)
    }
}

impl Imported {
    /// Verifies `events` on all cores and stores the valid ones. Returns why each other one failed.
    pub(crate) fn add(
        &mut self,
        store: &Store,
        events: &[impl AsRef<[u8]> + Sync],
        limits: Option<&Limits>,
        verify: impl Fn(&str) -> Result<Verified, Refusal> + Sync,
    ) -> Result<Vec<(usize, Refusal)>, Error> {
        let verified: Vec<_> = events
            .par_iter()
            .map(|json| verify(str::from_utf8(json.as_ref()).map_err(Refusal::malformed)?))
            .collect();
        let tables = store.tables()?;
        let begin = || limits.into_iter().fold(Txn::new(&tables), Txn::within);
        let mut txn = begin();
        let mut failures = vec![];
        for (index, event) in verified.iter().enumerate() {
            if txn.is_full() {
                std::mem::replace(&mut txn, begin()).commit()?;
            }
            match event {
                Ok(event) => match txn.add(event)? {
                    Ok(Outcome::New) if !event.is_ephemeral() => self.stored += 1,
                    // A deletion that was not carried out.
                    Err(why @ Refusal::TooMany(..)) => failures.push((index, why)),
                    _ => self.skipped += 1,
                },
                Err(why) => failures.push((index, why.clone())),
            }
        }
        txn.commit()?;
        self.invalid += failures.len() as u64;
        Ok(failures)
    }
}

/// Stores one event from each line of `input`, whatever its date or size. An invalid line is logged,
/// counted and passed over.
pub fn import(data: &Path, input: impl BufRead) -> Result<Imported, Error> {
    import_into(&folder::open(data, Purpose::Import)?, input)
}

pub(crate) fn import_into(store: &Store, input: impl BufRead) -> Result<Imported, Error> {
    store.tables()?.begin_filling()?;
    let mut imported = Imported::default();
    let mut lines = input.split(b'\n').zip(1_u64..).peekable();
    while lines.peek().is_some() {
        let (mut group, mut numbers, mut bytes) = (vec![], vec![], 0);
        while bytes < GROUP_BYTES
            && let Some((line, number)) = lines.next()
        {
            let mut line = line?;
            if line.starts_with(BYTE_ORDER_MARK) {
                line.drain(..BYTE_ORDER_MARK.len());
            }
            if !line.trim_ascii().is_empty() {
                bytes += line.len();
                group.push(line);
                numbers.push(number);
            }
        }
        for (index, why) in
            imported.add(store, &group, None, |json| Verified::parse(json, usize::MAX))?
        {
            tracing::warn!("line {}: {why}", numbers[index]);
        }
    }
    let tables = store.tables()?;
    tables.end_incarnation(tables.next_offset()?)?;
    Ok(imported)
}

/// Names a store that has not served yet, for a caller who knows that it holds all that its URL has acknowledged since the Unix
/// second `since`. Its first start would otherwise date it, and clients would take it for a restored one.
pub fn vouch_for(data: &Path, since: u64) -> Result<(), Error> {
    let store = folder::open(data, Purpose::Import)?;
    store.tables()?.begin_serving(Birth { created_at: since, is_restored: false }).map(drop)
}

/// Takes the operator's word that this folder has all that its store ever acknowledged. Returns whether it had a name to keep.
pub fn keep_name(data: &Path) -> Result<bool, Error> {
    // This makes no store where there is none.
    drop(folder::open(data, Purpose::Export)?);
    Store::check_owner(data)?;
    let store = Store::open(data)?;
    let tables = store.tables()?;
    tables.keep_name()?;
    Ok(tables.name()?.is_some())
}

/// Writes every stored event to `output`, oldest first, and returns how many there were. The relay may be running.
///
/// From a stopped relay's damaged store it writes what can still be read, in no order, and fails with [`Error::PartialExport`].
pub fn export(data: &Path, output: impl Write) -> Result<u64, Error> {
    let mut export = Export::to(output);
    match export.folder(data) {
        Err(error) if error.is_damage() => {
            tracing::error!(%error, "looking through the files for what is left");
            let newest = export.newest;
            salvage(data, |event| match newest.is_none_or(|newest| event.position < newest) {
                true => export.line(&event.json),
                false => Ok(()),
            })?;
            Err(Error::PartialExport(export.finish()?))
        }
        outcome => outcome.and_then(|()| export.finish()),
    }
}

pub(crate) struct Export<W: Write> {
    output: io::BufWriter<W>,
    count: u64,
    /// The last that has been read from a store.
    newest: Option<Position>,
}

impl<W: Write> Export<W> {
    pub fn to(output: W) -> Self {
        Self { output: io::BufWriter::with_capacity(1 << 20, output), count: 0, newest: None }
    }

    pub fn folder(&mut self, data: &Path) -> Result<(), Error> {
        match folder::open(data, Purpose::Export) {
            Err(Error::InUse(_)) => export_from_running(data, |json| self.line(json)),
            store => self.store(&store?),
        }
    }

    pub fn store(&mut self, store: &Store) -> Result<(), Error> {
        for entry in store.tables()?.oldest_first(all_positions()) {
            let (position, json) = entry?;
            self.line(&json)?;
            self.newest = Some(position);
        }
        Ok(())
    }

    fn line(&mut self, json: &[u8]) -> Result<(), Error> {
        self.count += 1;
        self.output.write_all(json)?;
        Ok(self.output.write_all(b"\n")?)
    }

    /// Returns how many events there were.
    pub fn finish(mut self) -> Result<u64, Error> {
        self.output.flush()?;
        Ok(self.count)
    }
}
