//! The file that keeps the ledger and the listings over a restart.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::Path;

use folkmoot_feeds::{Key, decode};
use serde::{Deserialize, Serialize};

use super::community::Listings;
use super::ledger::Extract;
use crate::disk::{checked, unless_missing, write_value};
use crate::error::Error;

pub const FILE_NAME: &str = "quotas";

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Saved {
    pub ledger: Extract,
    /// By the community's owner.
    pub listings: BTreeMap<Key, Listings>,
    /// In a cluster, the ledger has the records below this offset.
    pub counted_below: u64,
    pub write_keys: BTreeMap<Key, Vec<Key>>,
}

/// Whether a file is one that a relay wrote.
pub fn is_saved_in(bytes: &[u8]) -> bool {
    Saved::parse(bytes).is_some()
}

impl Saved {
    pub fn read(data: &Path) -> Result<Self, Error> {
        let path = data.join(FILE_NAME);
        let Some(bytes) = unless_missing(fs::read(&path))? else { return Ok(Self::default()) };
        // Staff send their listings again. Only the count of what has been stored is lost, which is no reason to stay down.
        Ok(Self::parse(&bytes).unwrap_or_else(|| {
            tracing::warn!(file = %path.display(), "cannot read the quotas; counting from zero");
            Self::default()
        }))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        checked(bytes).or_else(|| Self::of_an_earlier_release(bytes))
    }

    /// That wrote a version and no checksum, and lacked the last two fields.
    fn of_an_earlier_release(bytes: &[u8]) -> Option<Self> {
        decode(&[bytes.strip_prefix(&[1])?, &[0, 0]].concat()).next()?.ok()
    }

    /// Replaces the file whole, or not at all.
    pub fn write(&self, data: &Path) -> io::Result<()> {
        if self.ledger.is_empty() && self.listings.is_empty() && !data.join(FILE_NAME).exists() {
            return Ok(());
        }
        write_value(data, FILE_NAME, self)
    }
}
