//! Checks that a folder holds every commit that was acknowledged, before the engine sees it.
//!
//! The engine takes what it cannot read for unfinished work. It would cut a journal at the damage, or delete a whole table.

use std::fs;
use std::path::{Path, PathBuf};

use lsm_tree::AbstractTree;
use xxhash_rust::xxh3::xxh3_128;

use super::journal::{self, Commit, Journal};
use super::stamp::{Reach, Stamp};
use super::{KEYSPACES, VERSION_FILE, strays};
use crate::disk::{entries, unless_missing};
use crate::error::Error;

/// The folder of the table in which the engine lists the others.
const LIST_OF_TABLES: &str = "0";

/// Flushes and compactions take sequence numbers too, but never this many while one commit is being written.
const MOST_SKIPPED_NUMBERS: u64 = 1 << 20;

/// Gives the journals, or `None` if nothing was ever committed. `acknowledged` is the manifest's stamp.
pub fn check(data: &Path, acknowledged: Option<&Stamp>) -> Result<Option<Vec<Journal>>, Error> {
    let acknowledged = acknowledged.filter(|stamp| stamp.count > 0);
    let journals = journal::journals(data)?;
    check_order(&journals)?;
    let last = journals.iter().rev().find_map(last_stamp);
    let newest = journals.iter().rfind(|journal| !journal.commits.is_empty());
    if let Some(acknowledged) = acknowledged {
        check_reach(&journals, acknowledged)?;
    } else {
        for journal in &journals {
            let is_older = newest.is_some_and(|newest| journal.number < newest.number);
            if journal.goes_on_after_its_end()? || (is_older && has_a_torn_end(journal)?) {
                return Err(cut_short(journal));
            }
        }
    }

    let list = data.join(KEYSPACES).join(LIST_OF_TABLES);
    let folders = match acknowledged.or(last) {
        Some(stamp) => stamp.tables.iter().map(|reach| folder(data, reach)).collect(),
        None => flushed_tables(data)?,
    };
    if newest.is_none() && folders.is_empty() {
        return Ok(None);
    } else if journals.is_empty() {
        return Err(damaged(data, "has no journal"));
    }
    let version = data.join(VERSION_FILE);
    if unless_missing(fs::read(&version))?.is_none_or(|format| format != journal::FORMAT) {
        return Err(damaged(&version, "is missing or damaged"));
    }
    folders.iter().chain([&list]).try_for_each(|folder| check_list_of_files(folder))?;

    check_flushed(data, &journals, acknowledged, |reach| {
        let tree =
            lsm_tree::Config::new(folder(data, reach), Default::default(), Default::default());
        Ok(tree.open().map_err(fjall::Error::from)?.get_highest_persisted_seqno())
    })?;
    Ok(Some(journals))
}

/// For a store that is open, and had made the commit `acknowledged` before this call. Later ones may be half written.
pub fn check_running(
    data: &Path,
    acknowledged: &Stamp,
    flushed: impl Fn(&Reach) -> Result<Option<u64>, Error>,
) -> Result<(), Error> {
    let mut journals = journal::journals(data)?;
    // The engine deletes the oldest files once the tables have all of them, perhaps while they were being read.
    let deleted = journals.iter().rposition(|journal| !journal.path.exists());
    journals.drain(..deleted.map_or(0, |index| index + 1));
    check_order(&journals)?;
    check_reach(&journals, acknowledged)?;
    check_flushed(data, &journals, Some(acknowledged), flushed)
}

fn last_stamp(journal: &Journal) -> Option<&Stamp> {
    journal.commits.iter().rev().find_map(|commit| commit.stamp.as_ref())
}

fn check_reach(journals: &[Journal], acknowledged: &Stamp) -> Result<(), Error> {
    match journals.iter().rev().find_map(|journal| Some((journal, last_stamp(journal)?))) {
        Some((newest, last)) if last.count < acknowledged.count => Err(cut_short(newest)),
        _ => Ok(()),
    }
}

/// What the journal does not reach back to must have been flushed. `flushed` gives a table's highest sequence number on disk.
fn check_flushed(
    data: &Path,
    journals: &[Journal],
    acknowledged: Option<&Stamp>,
    flushed: impl Fn(&Reach) -> Result<Option<u64>, Error>,
) -> Result<(), Error> {
    let first = journals.iter().flat_map(|journal| &journal.commits).next();
    let needed = match (first.and_then(|first| first.stamp.as_ref()), acknowledged) {
        (Some(first), _) => Vec::from_iter(first.tables.iter().map(|it| (it, it.before))),
        (None, Some(stamp)) if journals.iter().all(|journal| last_stamp(journal).is_none()) => {
            Vec::from_iter(stamp.tables.iter().map(|it| (it, it.after)))
        }
        (None, _) => vec![],
    };
    for (reach, needed) in needed.into_iter().filter(|(_, needed)| *needed > 0) {
        if flushed(reach)?.is_none_or(|highest| highest + 1 < needed) {
            return Err(damaged(&folder(data, reach), "lacks commits that no journal has"));
        }
    }
    Ok(())
}

fn folder(data: &Path, reach: &Reach) -> PathBuf {
    data.join(KEYSPACES).join(reach.table.to_string())
}

/// The engine's checksum leaves a commit's sequence number out, and nothing of its own joins one file to the next.
fn check_order(journals: &[Journal]) -> Result<(), Error> {
    if let Some([before, _]) = journals.windows(2).find(|two| two[0].number + 1 != two[1].number) {
        return Err(damaged(&before.path, "is not followed by the next journal"));
    }
    let (mut least, mut stamped) = (0, None::<(&Journal, u64)>);
    for journal in journals {
        for Commit { start, sequence_number, stamp, .. } in &journal.commits {
            let numbers = stamp.as_ref().map_or(least..u64::MAX, |stamp| {
                let own = stamp.least_sequence_number();
                own.max(least)..own + MOST_SKIPPED_NUMBERS
            });
            if !numbers.contains(sequence_number) {
                let what = format!("has commits out of order after {start} bytes");
                return Err(damaged(&journal.path, what));
            }
            least = sequence_number + 1;
            if let Some(stamp) = stamp
                && let Some((earlier, count)) = stamped.replace((journal, stamp.count))
                && count + 1 != stamp.count
            {
                return Err(cut_short(earlier));
            }
        }
    }
    Ok(())
}

/// The engine sets room aside, which reads as zeros.
fn has_a_torn_end(journal: &Journal) -> Result<bool, Error> {
    Ok(fs::read(&journal.path)?.iter().skip(journal.end() as usize).any(|&byte| byte != 0))
}

/// The folders of our tables that have any files of entries.
fn flushed_tables(data: &Path) -> Result<Vec<PathBuf>, Error> {
    let mut folders = vec![];
    for folder in entries(&data.join(KEYSPACES))? {
        if !folder.ends_with(LIST_OF_TABLES) && !strays::table_files(&folder)?.is_empty() {
            folders.push(folder);
        }
    }
    Ok(folders)
}

/// A table's file `current` names the list of its other files, with a checksum that the engine does not look at.
fn check_list_of_files(folder: &Path) -> Result<(), Error> {
    let marker = folder.join("current");
    let current = unless_missing(fs::read(&marker))?.unwrap_or_default();
    let parts = current.split_first_chunk().and_then(|(number, rest)| {
        Some((u64::from_le_bytes(*number), u128::from_le_bytes(*rest.first_chunk()?)))
    });
    let (number, checksum) = parts.ok_or_else(|| damaged(&marker, "is missing or damaged"))?;
    let list = folder.join(format!("v{number}"));
    match unless_missing(fs::read(&list))? {
        Some(bytes) if xxh3_128(&bytes) == checksum => Ok(()),
        _ => Err(damaged(&list, "is missing or damaged")),
    }
}

fn cut_short(journal: &Journal) -> Error {
    damaged(&journal.path, format!("is damaged or cut off after {} bytes", journal.end()))
}

pub fn damaged(path: &Path, what: impl Into<String>) -> Error {
    Error::DamagedStore { path: path.into(), what: what.into() }
}
