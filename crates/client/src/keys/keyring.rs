//! The keyring that a client starts with.

use std::sync::Arc;

use folkmoot_protocol::keys::{EpochSecret, Keyring, Record, Refusal};

use super::OWNER;
use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;

/// Takes the secret of the genesis that we have just signed.
pub fn found(
    core: &mut Core,
    fold: &Fold,
    keys: &mut Keys,
    secret: &EpochSecret,
) -> Result<(), Refusal> {
    let genesis = core.address.community.genesis();
    Arc::make_mut(keys.keyring.edit(OWNER)).accept(&fold.authority, genesis, secret).map(drop)
}

pub fn restore(fold: &Fold, keys: &mut Keys, saved: Keyring, records: Vec<Record>) {
    *keys.keyring.edit(OWNER) = Arc::new(saved.resume(records, &fold.authority));
}
