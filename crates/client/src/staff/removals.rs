//! Which queued kicks and bans can be signed as one event.

use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::limits::MAX_BATCH;

use super::actions::ended_terms;
use crate::StaffCommand::{self, Ban, Kick};
use crate::core::Core;

/// A removal of staff goes alone and at once, because it holds everyone's sends until its rotation.
pub fn can_share(core: &Core, command: &StaffCommand) -> bool {
    matches!(command, Ban { .. } | Kick { scope: Scope::Community, .. })
        && ended_terms(core, command).is_empty()
}

/// Whether two removals have the same terms, and one event has room for the targets of both.
pub fn fits(shared: &StaffCommand, next: &StaffCommand) -> bool {
    match (shared, next) {
        (Ban { targets, purge, reason }, Ban { targets: more, purge: also, reason: why }) => {
            (purge, reason) == (also, why) && targets.len() + more.len() <= MAX_BATCH
        }
        (Kick { scope, targets, reason }, Kick { scope: from, targets: more, reason: why }) => {
            (scope, reason) == (from, why) && targets.len() + more.len() <= MAX_BATCH
        }
        _ => false,
    }
}

/// Adds the targets of a removal that [`fits`].
pub fn add(shared: &mut StaffCommand, next: &StaffCommand) {
    if let Ban { targets, .. } | Kick { targets, .. } = shared
        && let Ban { targets: more, .. } | Kick { targets: more, .. } = next
    {
        targets.extend(more);
    }
}
