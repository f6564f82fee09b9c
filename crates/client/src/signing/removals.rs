//! Which queued kicks, bans and unbans can be signed as one event, and how one is divided.

use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::limits::MAX_BATCH;

use crate::StaffCommand::{self, Ban, Kick, Restore, Revoking, Unban};
use crate::log::fold::Fold;
use crate::signing::actions::ended_terms;

/// A removal of staff goes alone and at once, because it holds everyone's sends until its rotation.
pub fn can_share(fold: &Fold, command: &StaffCommand) -> bool {
    let command = if let Revoking { removal, .. } = command { removal } else { command };
    matches!(command, Ban { .. } | Kick { scope: Scope::Community, .. })
        && ended_terms(fold, command).is_empty()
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
        (Revoking { removal, .. }, Revoking { removal: more, .. }) => fits(removal, more),
        (Unban(targets), Unban(more)) | (Restore(targets), Restore(more)) => {
            targets.len() + more.len() <= MAX_BATCH
        }
        _ => false,
    }
}

/// Adds the targets of a removal that [`fits`].
pub fn add(shared: &mut StaffCommand, next: &StaffCommand) {
    if let Revoking { removal, edits } = shared
        && let Revoking { removal: more, edits: also } = next
    {
        add(removal, more);
        edits.extend_from_slice(also);
    } else if let Ban { targets, .. } | Kick { targets, .. } | Unban(targets) | Restore(targets) =
        shared
        && let Ban { targets: more, .. } | Kick { targets: more, .. } | Unban(more) | Restore(more) =
            next
    {
        targets.extend(more);
    }
}

/// A kick or a ban of only those targets that `keep` accepts. Nothing if there are none, or it is another command.
pub fn only(command: &StaffCommand, keep: impl Fn(&MemberKey) -> bool) -> Option<StaffCommand> {
    let mut part = command.clone();
    let removal = match &mut part {
        Revoking { removal, .. } => &mut **removal,
        removal => removal,
    };
    let (Ban { targets, .. } | Kick { targets, .. }) = removal else { return None };
    targets.retain(keep);
    (!targets.is_empty()).then_some(part)
}
