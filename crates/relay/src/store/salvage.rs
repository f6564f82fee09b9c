//! Finds the events in a damaged folder. It reads each file by itself, without the engine, and changes nothing.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use lsm_tree::{Cache, Checksum, Table};

use super::envelopes::from_log;
use super::{KEYSPACES, journal, json_of};
use crate::disk::entries;
use crate::error::Error;
use crate::event::Verified;

/// Reports each event that still has a valid signature, in no order, and some of them twice.
pub fn salvage(
    data: &Path,
    mut report: impl FnMut(Verified) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut look_at = |value: &[u8]| event_in(value).map_or(Ok(()), &mut report);
    for folder in entries(&data.join(KEYSPACES))? {
        for path in entries(&folder.join("tables"))? {
            let (unchecked, cache) =
                (Checksum::from_raw(0), Arc::new(Cache::with_capacity_bytes(0)));
            match Table::recover(path.clone(), unchecked, 0, 0, cache, None, false, false) {
                // Each damaged block gives one error in place of its entries.
                Ok(table) => (table.iter().take(table.metadata.item_count as usize).flatten())
                    .try_for_each(|entry| look_at(&entry.value))?,
                Err(error) => tracing::warn!(%error, "cannot read {}", path.display()),
            }
        }
    }
    for (_, path) in journal::files(data)? {
        let bytes = fs::read(path)?;
        let mut rest = &bytes[..];
        while let [_, after_one @ ..] = rest {
            match journal::take_item(&mut rest) {
                Some((_, value)) => look_at(value)?,
                None => rest = after_one,
            }
        }
    }
    Ok(())
}

fn event_in(value: &[u8]) -> Option<Verified> {
    let verify = |json: &[u8]| Verified::parse(str::from_utf8(json).ok()?, usize::MAX).ok();
    verify(value).or_else(|| verify(&json_of(&from_log(0, value).ok()?.0).ok()?))
}
