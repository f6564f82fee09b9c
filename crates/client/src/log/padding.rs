//! Keys that nothing is sent under, because hostile staff have padded the events behind them.
//!
//! An attestation carries a rotation and its grants, so that their signers cannot hide it by having the relays delete those.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Permissions, Rank};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::limits::MAX_CONTROL_EVENT_BYTES;

use super::rules::with_grants;
use crate::limits::{ATTESTED_GRANTS, HONEST_ROTATION_BYTES};

/// Whether the current epoch's grants do not fit an attestation of it.
pub fn is_unattestable(authority: &Authority, scope: Scope) -> bool {
    let rotation = authority.epoch(scope).and_then(|epoch| authority.event(epoch));
    rotation.is_some_and(|it| it.under().is_some_and(|grant| !fits(authority, grant, it.size())))
}

/// Whether that could be so of a rotation by `member`, who must then leave rotating to others.
pub fn has_padded_grant(authority: &Authority, member: MemberKey) -> bool {
    let mut terms = authority.terms(member).into_iter();
    let acting = terms.find(|term| term.permissions.contains(Permissions::ROTATE));
    acting.is_some_and(|term| !fits(authority, term.grant, HONEST_ROTATION_BYTES))
        && authority.owner() != Some(member)
}

fn fits(authority: &Authority, grant: EventId, rotation_bytes: usize) -> bool {
    let grants = with_grants(authority, grant).filter_map(|id| authority.event(id));
    let deletable = grants.filter(|grant| authority.event_rank(grant.id()) < Some(Rank::OWNER));
    let sizes = Vec::from_iter(deletable.map(|grant| grant.size()));
    sizes.len() <= ATTESTED_GRANTS
        && rotation_bytes + sizes.iter().sum::<usize>() <= MAX_CONTROL_EVENT_BYTES
}
