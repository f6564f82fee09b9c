//! A browser shows no inodes, so a restored profile passes for the original, as a restored snapshot of a disk does.

use std::path::Path;

use rusqlite::Connection;

use crate::Result;

pub(super) const TABLE: &str = "";

pub(super) struct Origin;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Provenance {
    Original,
    Copy,
}

impl Origin {
    pub fn replace(_: &Connection, _: &Path) -> Result<()> {
        Ok(())
    }

    pub fn remove_others(_: &Connection, _: &Path) -> Result<()> {
        Ok(())
    }
}

pub(super) fn provenance(_: &Connection, _: &Path) -> Result<Provenance> {
    Ok(Provenance::Original)
}

pub(crate) fn folder_mark(_: &Path) -> Option<String> {
    None
}
