//! The client's stored records, read as a thief would read them: without knowing their layout.

use std::collections::BTreeMap;

use folkmoot_client::Write;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::keys::{EpochSecret, SignedHeader};
use folkmoot_protocol::message::{EpochRef, epoch_ref};
use memchr::memmem;

#[derive(Debug, Default)]
pub struct Disk(BTreeMap<Vec<u8>, Vec<u8>>);

impl Disk {
    pub fn write(&mut self, write: &Write) {
        match write {
            Write::Put { key, value } => _ = self.0.insert(key.clone(), value.clone()),
            Write::Delete { key } => _ = self.0.remove(key),
            Write::Control(_) | Write::Discard(_) => {}
        }
    }

    /// Every run of 32 bytes in a record that names the epoch.
    pub fn guesses(&self, epoch: EpochRef) -> impl Iterator<Item = EpochSecret> {
        let names = move |bytes: &[u8]| memmem::find(bytes, &epoch).is_some();
        let records = self.0.iter().filter(move |(key, value)| names(key) || names(value));
        let windows = records.flat_map(|(_, value)| value.windows(32).rev());
        windows.filter_map(|window| Some(EpochSecret(Secret(window.try_into().ok()?))))
    }

    /// The secrets that it holds of these rotations.
    pub fn epoch_secrets<'a>(
        &self,
        rotations: impl Iterator<Item = &'a ControlEvent>,
    ) -> Vec<[u8; 32]> {
        let secret = |header: SignedHeader| {
            self.guesses(epoch_ref(header.id)).find(|guess| header.commits_to(&guess.text_key()))
        };
        let headers = rotations.filter_map(|rotation| SignedHeader::of(rotation).ok());
        headers.filter_map(secret).map(|secret| secret.0.0).collect()
    }
}
