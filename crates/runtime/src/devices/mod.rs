//! What one member's devices tell each other through the relays. `docs/reference/devices.md` specifies it.
//!
//! | Part | Its job |
//! | --- | --- |
//! | `shelf` | encrypted slots on one relay, which only the holders of one secret can find |
//! | `record` | what a slot holds: a map that merges to the same result in any order |
//! | `pairing` | hands the account to a new device, by a code and a check of digits |

mod pairing;
mod record;
mod shelf;

use std::io;

use folkmoot_protocol::crypto::Secret;

pub use self::pairing::{Offer, PairingError, Request};
pub use self::record::Record;
pub use self::shelf::{Shelf, ShelfError};
use crate::store::{read_file, write_file};
use crate::{Damage, Error, Home, Result};

/// Sealed under the identity, since it holds the addresses of communities.
const NOTES: &str = "devices";

impl Home {
    fn devices_secret(&self) -> Secret {
        self.identity().key().secret().derive("folkmoot/1/devices", &[])
    }

    /// Reads what the member's devices keep on one relay. `correction_ms` is added to the clock if the relay tells no time.
    pub async fn open_shelf(&self, url: &str, correction_ms: i64) -> Result<Shelf, ShelfError> {
        Shelf::open(&self.sockets(), url, &self.devices_secret(), correction_ms).await
    }

    /// What [`Self::set_device_notes`] was last given.
    pub fn device_notes(&self) -> Result<Option<Vec<u8>>> {
        let path = self.dir().join(NOTES);
        let sealed = match read_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            sealed => sealed.map_err(Error::at(path))?,
        };
        let notes = self.devices_secret().open(&sealed, NOTES.as_bytes());
        notes.map(Some).map_err(|_| Error::Damaged(Damage::Record))
    }

    /// Something that a copy of the home does not share, where the system has such a thing.
    pub fn folder_mark(&self) -> Option<String> {
        crate::store::folder_mark(self.dir())
    }

    pub fn set_device_notes(&self, notes: &[u8]) -> Result<()> {
        let sealed = self.devices_secret().seal(notes, NOTES.as_bytes(), &mut rand::rng());
        let path = self.dir().join(NOTES);
        write_file(&path, &sealed, true).map_err(Error::at(path))
    }
}
