//! The watches on the disk: a file for each, and one for each community's gates.
//!
//! A device renews its watches whenever its app opens, and has three others meanwhile. So one that cannot be read is passed over.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use folkmoot_feeds::Address;

use super::heralds::Saved;
use super::watches::{Order, Record, Watches};
use crate::disk;
use crate::event::{from_hex, to_hex};

/// In the data directory.
pub const FOLDER: &str = "watches";

#[derive(Debug)]
pub enum Contents {
    Watch(Box<Order>),
    Gates(Saved),
}

fn name(record: Record) -> String {
    match record {
        Record::Watch(token) => format!("watch-{}", to_hex(&token)),
        Record::Gates(community) => format!("gates-{}", to_hex(&community.0)),
    }
}

fn record(path: &Path) -> Option<Record> {
    match path.file_name()?.to_str()?.split_once('-')? {
        ("watch", token) => from_hex(token).ok().map(Record::Watch),
        ("gates", community) => from_hex(community).ok().map(|it| Record::Gates(Address(it))),
        _ => None,
    }
}

pub fn load(folder: &Path) -> io::Result<Watches> {
    let files = disk::entries(folder)?.into_iter().filter_map(|path| Some((record(&path)?, path)));
    let (mut files, mut watches, mut unused) = (Vec::from_iter(files), Watches::default(), vec![]);
    // Watches come before gates.
    files.sort();
    for (record, path) in files {
        let bytes = fs::read(&path).unwrap_or_default();
        let read = match record {
            Record::Watch(token) => disk::checked(&bytes).map(|order| watches.watch(token, order)),
            Record::Gates(community) => disk::checked(&bytes).map(|saved| {
                unused.extend((!watches.restore_gates(community, saved)).then_some(record));
            }),
        };
        if read.is_none() {
            tracing::warn!("{} cannot be read, and is passed over", path.display());
        }
    }
    watches.unsaved = unused.into_iter().collect();
    Ok(watches)
}

pub fn contents(watches: &Watches, record: Record) -> Option<Contents> {
    match record {
        Record::Watch(token) => watches.order(token).map(|it| Contents::Watch(it.clone().into())),
        Record::Gates(community) => watches.gates(community).map(Contents::Gates),
    }
}

pub fn save(folder: &Path, record: Record, contents: Option<Contents>) -> io::Result<()> {
    // Whoever reads a watch can push to its device.
    let make = || DirBuilder::new().recursive(true).mode(0o700).create(folder);
    let name = name(record);
    match contents {
        Some(Contents::Watch(it)) => make().and_then(|()| disk::write_value(folder, &name, &it)),
        Some(Contents::Gates(it)) => make().and_then(|()| disk::write_value(folder, &name, &it)),
        None => disk::remove(folder, &name),
    }
}
