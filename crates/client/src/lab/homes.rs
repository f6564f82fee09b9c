//! The records of members who never ran, but whom a load test starts as if they had.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, ControlEvent};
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

/// What a client would have stored of how far it had read, had it last run at the Unix second `until`.
pub fn progress_writes(log: &Authority, until: u64) -> Vec<Write> {
    let is_mark = |event: &&Arc<ControlEvent>| *event.action() == Action::Merge { packed: true };
    let mark = log.events().rfind(is_mark).map(|mark| (Key::PacksChecked, mark.at()));
    let put =
        |(key, second): (Key, u64)| Write::Put { key: key.to_bytes(), value: second.to_bytes() };
    mark.into_iter().chain([(Key::Mentions, until)]).map(put).collect()
}
