//! The stored keys of members who never ran, but whom a load test starts as if they had.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::keys::{Keyring, Record};

use crate::Write;
use crate::record::Key;

/// What a client would have stored of all that `keyring` has learnt.
pub fn keyring_writes(keyring: &mut Keyring) -> Vec<Write> {
    let put = |record: Record| Write::Put {
        key: Key::Keyring(record.key().into()).to_bytes(),
        value: record.to_bytes(),
    };
    keyring.take_records().into_iter().map(put).collect()
}
