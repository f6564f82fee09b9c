//! Kicks and bans that had to wait.
//!
//! After a prompt one, its author is told that the account can read until the key changes. After a late one nobody is there to be
//! told, and she may have written more in the belief that it was out. So this device seals nothing until the key has changed.

use std::collections::BTreeSet;

use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{EventId, Scope};

use super::Queue;
use crate::core::Core;
use crate::log::fold::Fold;
use crate::record::Key;
use crate::{StaffCommand, WorkId};

fn removes(command: &StaffCommand) -> bool {
    match command {
        StaffCommand::Revoking { removal, .. } => removes(removal),
        StaffCommand::Ban { .. } | StaffCommand::Kick { scope: Scope::Community, .. } => true,
        _ => false,
    }
}

impl Queue {
    /// Whether an item was given offline, or has outlasted its author's patience.
    pub fn is_late(&self, core: &Core, id: WorkId) -> bool {
        self.entries.get(&id).is_some_and(|it| it.was_given_offline) || !self.is_watched(core, id)
    }

    /// Whether one has yet to be signed.
    pub fn has_late_removal(&self, core: &Core) -> bool {
        self.active().any(|it| it.command().is_some_and(removes) && self.is_late(core, it.id))
    }

    /// For an event of ours that was signed late, or has been slow to be saved.
    pub fn note_late(&mut self, core: &mut Core, event: &ControlEvent) {
        let is_removal = matches!(
            event.action(),
            Action::Ban { .. } | Action::Kick { scope: Scope::Community, left: false, .. }
        );
        if is_removal && self.late_removals.insert(event.id()) {
            core.io.put(Key::LateRemoval(event.id()), &true);
        }
    }

    /// Whether the target of one still holds the key. It forgets the others, but for the unsaved, which may be out of the fold for now.
    pub fn awaits_lockout(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        is_saved: impl Fn(EventId) -> bool,
    ) -> bool {
        if self.late_removals.is_empty() {
            return false;
        }
        let pending = fold.authority.pending_removals(Scope::Community);
        let pending = BTreeSet::from_iter(pending.iter().map(|it| it.event.id()));
        let is_over = |id: &EventId| !pending.contains(id) && is_saved(*id) && fold.is_settled();
        for id in self.late_removals.extract_if(.., is_over) {
            core.io.delete(Key::LateRemoval(id));
        }
        !self.late_removals.is_disjoint(&pending)
    }
}
