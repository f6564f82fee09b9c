//! Which [round](crate::log::rules::round) queued work belongs to.
//!
//! Work carries its round so that a removal ends it. A device that was behind gave it an earlier one than it was made in.

use folkmoot_protocol::ids::Scope;

use crate::core::Core;
use crate::limits::{CLOCK_SPREAD_MS, CLOCK_TOLERANCE_MS, UNCORRECTED_SLACK_S};
use crate::log::fold::Fold;

/// The earliest that work can have been made which has the date `at`, from a clock that no relay could check at the time.
fn earliest(core: &Core, at: u64) -> u64 {
    let fast_ms = core.io.correction_ms.min(0).unsigned_abs() + core.io.set_back_ms;
    let unchecked = if core.net.tells_time() { 0 } else { UNCORRECTED_SLACK_S };
    let at = at.saturating_sub(fast_ms / 1000);
    // A date that has yet to come shows that the clock was faster than we know, but not by how much.
    let is_to_come = at > (core.io.unix_ms() + CLOCK_SPREAD_MS) / 1000;
    if is_to_come { 0 } else { at.saturating_sub(unchecked) }
}

/// Whether what this device dated with the Unix second `at` surely came after the member's last removal from `scope`.
/// In the community it must be after her return too.
pub fn is_of_this_round(core: &Core, fold: &Fold, scope: Scope, at: u64) -> bool {
    let (authority, me) = (&fold.authority, core.key());
    let at = earliest(core, at);
    let Some(removal) = authority.removals(scope, me).pop() else { return true };
    let mut admissions = authority.admissions(scope, me).into_iter();
    let back = admissions.find(|it| authority.in_past(removal.event.id(), it.id()));
    removal.event.at().saturating_add(CLOCK_TOLERANCE_MS / 1000) <= at
        && (scope != Scope::Community || back.is_none_or(|back| back.at() <= at))
}
