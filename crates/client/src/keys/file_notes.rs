//! Sealing and opening [file notes](FileNote), by our own text keys or lent ones.

use folkmoot_protocol::file::FileNote;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::KeyRef;
use folkmoot_protocol::wire::{Envelope, Received};

use super::Keys;
use crate::core::Core;
use crate::log::fold::Fold;

/// Under the newest epoch of `scope` that we know.
pub fn seal(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    scope: Scope,
    note: &FileNote,
) -> Option<Envelope> {
    let counting = fold.authority.rotations(scope).rev().filter(|it| it.verdict.counts());
    let mut epochs =
        fold.authority.epoch(scope).into_iter().chain(counting.map(|it| it.event.id()));
    let known = epochs.find_map(|epoch| Some((epoch, keys.keyring.text_key(epoch)?)))?;
    let (address, date) = (keys.keyring.address(&fold.authority, known.0)?, core.io.unix_s());
    Some(note.seal(known, &address, &core.address.control, date, &mut core.io.rng))
}

pub fn open(core: &Core, keys: &Keys, envelope: &Received) -> Option<FileNote> {
    let named = KeyRef::of(&envelope.content, &core.address.control).ok()?.community;
    let own = keys.keyring.epoch_starting_with(&named).and_then(|it| keys.keyring.text_key(it));
    let text_key = own.or_else(|| keys.borrowed.text_key_starting_with(&named))?;
    FileNote::open(&envelope.content, text_key).ok()
}
