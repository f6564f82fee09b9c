//! Restrictions that reached the relays long after they were signed.
//!
//! Readers hide what is dated under a timeout, a lockdown or an announcement-only channel. But nobody could know of such an
//! edit while it was on our disk alone, so it is signed again, to start now.

use folkmoot_protocol::control::{Action, ControlEvent, Edit, Field, Value};

use super::Signer;
use super::actions::{check, editions};
use crate::core::Core;
use crate::limits::LATE_RESTRICTION_S;
use crate::{Refusal, Setting, StaffCommand};

/// Whether an event of ours that has only now been saved must be [started again](restart).
pub fn is_late(core: &Core, event: &ControlEvent) -> bool {
    event.at().saturating_add(LATE_RESTRICTION_S) < core.io.unix_s()
        && !from_now(core, event).is_empty()
}

pub fn restart(core: &mut Core, signer: &mut Signer, event: &ControlEvent) -> Result<(), Refusal> {
    let edits = from_now(core, event);
    if edits.is_empty() {
        return Ok(());
    }
    check(core, &StaffCommand::Edit(edits.clone()))?;
    let actions = editions(core, edits.into_iter());
    let actions = actions.map_err(|error| Refusal::Invalid(error.to_string()))?;
    actions.into_iter().try_for_each(|action| signer.sign(core, action).map(drop))
}

/// The restrictions of `event` that no other edit has replaced, as they would be given now.
fn from_now(core: &Core, event: &ControlEvent) -> Vec<(Field, Setting)> {
    let Action::Edit { edits } = event.action() else { return Vec::new() };
    let is_current =
        |edit: &&Edit| core.authority.edition(edit.field).is_some_and(|(_, by)| by == event.id());
    let restriction = |edit: &Edit| match (edit.field, &edit.value) {
        (Field::Timeout(_), &Value::Number(until)) if until > event.at() => {
            Some((edit.field, Setting::Number(until)))
        }
        (Field::Lockdown | Field::ChannelAnnouncementOnly(_), &Value::Number(since @ 1..)) => {
            Some((edit.field, Setting::Number(since.max(core.io.unix_s()))))
        }
        _ => None,
    };
    edits.iter().filter(is_current).filter_map(restriction).collect()
}
