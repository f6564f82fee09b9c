//! Moves events in and out of a relay's data directory, as JSON lines.

use std::fmt;
use std::io::{self, BufRead, Write};
use std::path::Path;

use rayon::prelude::*;

use crate::backup::export_from_running;
use crate::error::{Error, Refusal};
use crate::event::Verified;
use crate::store::{Outcome, Store, Txn, all_positions};

/// Events are verified together, and then committed together, up to this much JSON.
const GROUP_BYTES: usize = 4 << 20;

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
        verify: impl Fn(&str) -> Result<Verified, Refusal> + Sync,
    ) -> Result<Vec<(usize, Refusal)>, Error> {
        let verified: Vec<_> = events
            .par_iter()
            .map(|json| verify(str::from_utf8(json.as_ref()).map_err(Refusal::malformed)?))
            .collect();
        let tables = store.tables()?;
        let mut txn = Txn::new(&tables);
        let mut failures = vec![];
        for (index, event) in verified.iter().enumerate() {
            if txn.is_full() {
                std::mem::replace(&mut txn, Txn::new(&tables)).commit()?;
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
    let store = Store::open(data)?;
    store.tables()?.begin_incarnation()?;
    let mut imported = Imported::default();
    let mut lines = input.split(b'\n').zip(1_u64..).peekable();
    while lines.peek().is_some() {
        let (mut group, mut numbers, mut bytes) = (vec![], vec![], 0);
        while bytes < GROUP_BYTES
            && let Some((line, number)) = lines.next()
        {
            let line = line?;
            if !line.trim_ascii().is_empty() {
                bytes += line.len();
                group.push(line);
                numbers.push(number);
            }
        }
        for (index, why) in
            imported.add(&store, &group, |json| Verified::parse(json, usize::MAX))?
        {
            tracing::warn!("line {}: {why}", numbers[index]);
        }
    }
    let tables = store.tables()?;
    tables.end_incarnation(tables.next_offset()?)?;
    Ok(imported)
}

/// Writes every stored event to `output`, oldest first, and returns how many there were. The relay may be running.
pub fn export(data: &Path, output: impl Write) -> Result<u64, Error> {
    let mut output = io::BufWriter::with_capacity(1 << 20, output);
    let count = match Store::open_existing(data) {
        Err(Error::InUse(_)) => export_from_running(data, &mut output)?,
        store => export_from(&store?, &mut output)?,
    };
    output.flush()?;
    Ok(count)
}

pub(crate) fn export_from(store: &Store, output: &mut impl Write) -> Result<u64, Error> {
    let mut count = 0;
    for entry in store.tables()?.oldest_first(all_positions()) {
        output.write_all(&entry?.1)?;
        output.write_all(b"\n")?;
        count += 1;
    }
    Ok(count)
}
