//! Telling readers when a restriction reached the relays.
//!
//! Readers hide what is dated under a restriction. But nobody can know of one while it is on our disk alone, and its own date does
//! not say how long that lasted. So once it is saved we sign a merge after it, and readers go by [the date of that](crate::log::rules::may_precede).

use folkmoot_protocol::control::{Action, ControlEvent, Edit, Field, Value};

/// Whether `event` can hide a member's posts. A demotion does so wherever only staff may post, and so may the loss of a role.
pub fn is_needed(event: &ControlEvent) -> bool {
    let restricts = |edit: &Edit| {
        let is_set = matches!(edit.value, Value::Number(1..));
        is_set
            && matches!(
                edit.field,
                Field::Timeout(_)
                    | Field::Lockdown
                    | Field::ChannelAnnouncementOnly(_)
                    | Field::ChannelSlowMode(_)
            )
            || matches!(edit.field, Field::ChannelPosters(_))
            || matches!(edit.field, Field::RoleDeleted(role) if role.is_for_members())
    };
    match event.action() {
        Action::Edit { edits } => edits.iter().any(restricts),
        Action::Kick { scope, .. } => scope.role().is_some(),
        action => matches!(action, Action::Demote { .. }),
    }
}
