//! The file that keeps the ledger and the listings over a restart.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use folkmoot_feeds::{Key, decode, encode};
use serde::{Deserialize, Serialize};

use super::community::Listings;
use super::ledger::Extract;
use crate::error::Error;

pub const FILE_NAME: &str = "quotas";
const VERSION: u8 = 1;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Saved {
    pub ledger: Extract,
    /// By the community's owner.
    pub listings: BTreeMap<Key, Listings>,
}

impl Saved {
    pub fn read(data: &Path) -> Result<Self, Error> {
        let path = data.join(FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            bytes => bytes?,
        };
        match decode::<(u8, Self)>(&bytes).next() {
            Some(Ok((VERSION, saved))) => Ok(saved),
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
        let (draft, mut bytes) = (data.join(FILE_NAME).with_extension("new"), vec![]);
        encode(&(VERSION, self), &mut bytes);
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        fs::rename(draft, data.join(FILE_NAME))
    }
}
