//! The file that keeps the ledger and the listings over a restart.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use folkmoot_feeds::{Key, decode, encode};
use serde::{Deserialize, Serialize};

use super::community::Listings;
use super::ledger::Extract;
use crate::disk::write_whole;
use crate::error::Error;

pub const FILE_NAME: &str = "quotas";
const VERSION: u8 = 1;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Saved {
    pub ledger: Extract,
    /// By the community's owner.
    pub listings: BTreeMap<Key, Listings>,
    /// In a cluster, the ledger has the records below this offset. It follows the rest, where earlier releases wrote nothing.
    #[serde(skip)]
    pub counted_below: u64,
}

impl Saved {
    pub fn read(data: &Path) -> Result<Self, Error> {
        let path = data.join(FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            bytes => bytes?,
        };
        match decode::<(u8, Self, u64)>(&[&bytes[..], &[0]].concat()).next() {
            Some(Ok((VERSION, saved, counted_below))) => Ok(Self { counted_below, ..saved }),
            // Staff send their listings again. Only the count of what has been stored is lost, which is no reason to stay down.
            _ => {
                tracing::warn!(file = %path.display(), "cannot read the quotas; counting from zero");
                Ok(Self::default())
            }
        }
    }

    /// Replaces the file whole, or not at all.
    pub fn write(&self, data: &Path) -> io::Result<()> {
        if self.ledger.is_empty() && self.listings.is_empty() && !data.join(FILE_NAME).exists() {
            return Ok(());
        }
        let mut bytes = vec![];
        encode(&(VERSION, self, self.counted_below), &mut bytes);
        write_whole(data, FILE_NAME, |file| file.write_all(&bytes))
    }
}
