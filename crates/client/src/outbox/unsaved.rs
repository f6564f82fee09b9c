//! Tells another process's unsaved messages from its other records.

use folkmoot_protocol::codec::Codec;

use super::Stored;
use crate::record::Key;

/// Whether a record is a message that the relays have yet to save.
pub fn is_unsaved_message(key: &[u8], value: &[u8]) -> bool {
    matches!(Key::from_bytes(key), Ok(Key::Outbox(_)))
        && Stored::read(value).is_ok_and(|stored| stored.is_unsaved())
}
