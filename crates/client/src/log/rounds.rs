//! Which [round](crate::log::rules::round) queued work belongs to.
//!
//! Work carries its round so that a removal ends it. A device that was behind gave it an earlier one than it was made in.

use folkmoot_protocol::ids::Scope;

use crate::core::Core;
use crate::limits::CLOCK_TOLERANCE_MS;
use crate::log::fold::Fold;

/// Whether what this device dated with the Unix second `at` came after the member's last removal from `scope`.
/// In the community it must be after her return too.
pub fn is_of_this_round(core: &Core, fold: &Fold, scope: Scope, at: u64) -> bool {
    let (authority, me) = (&fold.authority, core.key());
    // A fast clock may not have been corrected yet.
    let at = at.saturating_add_signed(core.io.correction_ms.min(0) / 1000);
    let Some(removal) = authority.removals(scope, me).pop() else { return true };
    let mut admissions = authority.admissions(scope, me).into_iter();
    let back = admissions.find(|it| authority.in_past(removal.event.id(), it.id()));
    removal.event.at().saturating_add(CLOCK_TOLERANCE_MS / 1000) <= at
        && (scope != Scope::Community || back.is_none_or(|back| back.at() <= at))
}
