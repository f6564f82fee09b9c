//! The events of a discarded store, which wait in a file until the log is known to have them.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;

use super::Record;
use super::join::random;
use super::kafka::{GROUP_BYTES, Head};
use crate::disk::write_whole;
use crate::error::{Error, Refusal};
use crate::event::Verified;
use crate::folder::{self, DISCARDING, Purpose, UNLOGGED};
use crate::store::{Outcome, Store, Txn, all_positions};

/// Sets the store's events aside, and gives an empty one. If the log could not take one of them, the store stays as it is.
pub(super) fn set_aside(store: Store, data: &Path, head: &Head) -> Result<Store, Error> {
    if store.tables()?.stored_bytes() > 0 {
        tracing::warn!("building this store again from the log, and appending what the log lacks");
        fs::create_dir_all(data.join(UNLOGGED))?;
        let name = format!("{UNLOGGED}/{:016x}.jsonl", u64::from_le_bytes(random()?));
        write_whole(data, name, |file| {
            let mut output = io::BufWriter::new(file);
            for entry in store.tables()?.oldest_first(all_positions()) {
                let (_, json) = entry?;
                head.check_size(&json)?;
                output.write_all(&[&json[..], b"\n"].concat())?;
            }
            Ok::<(), Error>(output.flush()?)
        })?;
    }
    folder::mark(data, DISCARDING)?;
    drop(store);
    folder::open(data, Purpose::Join)
}

/// Those of a file's events that would be new to the store, a group at a time. No group is empty.
pub(super) fn lacking<'a>(
    file: &'a Path,
    store: &'a Store,
) -> io::Result<impl Iterator<Item = Result<Vec<Record>, Error>> + use<'a>> {
    let mut lines = BufReader::new(File::open(file)?).split(b'\n');
    let mut next_group = move || {
        let (mut records, mut bytes, tables) = (vec![], 0, store.tables()?);
        while bytes < GROUP_BYTES
            && let Some(line) = lines.next().transpose()?
        {
            let (event, json) = sound(line).ok_or_else(|| Error::DamagedAside(file.into()))?;
            if Txn::new(&tables).judge(&event)? == Ok(Outcome::New) {
                bytes += json.len();
                records.push(Record::Event(json));
            }
        }
        Ok(Some(records).filter(|records| !records.is_empty()))
    };
    Ok(std::iter::from_fn(move || next_group().transpose()))
}

/// Every process believes the log, for good. What only breaks a later release's rules has been acknowledged all the same.
fn sound(line: Vec<u8>) -> Option<(Verified, String)> {
    let json = String::from_utf8(line).ok()?;
    let event = match Verified::parse(&json, usize::MAX) {
        Err(Refusal::WrongWriteProof | Refusal::TooMany(..)) => Verified::from_log(&json).ok(),
        event => event.ok(),
    };
    event.zip(Some(json))
}
