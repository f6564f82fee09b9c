//! The keyring that a client starts with.

use std::sync::Arc;

use folkmoot_protocol::keys::{EpochSecret, Keyring, Record, Refusal};

use super::OWNER;
use crate::core::Core;

/// Takes the secret of the genesis that we have just signed.
pub fn found(core: &mut Core, secret: &EpochSecret) -> Result<(), Refusal> {
    let genesis = core.address.community.genesis();
    Arc::make_mut(core.keyring.edit(OWNER)).accept(&core.authority, genesis, secret).map(drop)
}

pub fn restore(core: &mut Core, records: Vec<Record>) {
    *core.keyring.edit(OWNER) = Arc::new(Keyring::restore(records, &core.authority));
}
