//! Kicks and bans that had to wait.
//!
//! After a prompt one, its author is told that the account can read until the key changes. After a late one nobody is there to be
//! told, and she may have written more in the belief that it was out. So this device seals nothing until the key has changed.
//! If the removal fails, what she wrote behind it is held.

use std::collections::BTreeSet;

use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use super::{Item, Queue};
use crate::core::Core;
use crate::log::fold::Fold;
use crate::record::Key;
use crate::{StaffCommand, WorkId};

/// A kick or a ban that has been held or is void.
#[derive(Debug)]
pub struct FailedRemoval {
    pub scope: Scope,
    pub targets: Vec<MemberKey>,
    /// The messages that were waiting behind it.
    pub messages: BTreeSet<WorkId>,
}

fn removed(command: &StaffCommand) -> Option<(Scope, &[MemberKey])> {
    match command {
        StaffCommand::Revoking { removal, .. } => removed(removal),
        StaffCommand::Ban { targets, .. } => Some((Scope::Community, targets)),
        StaffCommand::Kick { scope, targets, .. } => Some((*scope, targets)),
        _ => None,
    }
}

fn removes(command: &StaffCommand) -> bool {
    matches!(removed(command), Some((Scope::Community, _)))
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

    /// For an item that is being held.
    pub(super) fn note_held(&mut self, item: &Item) {
        if let Some((scope, targets)) = item.command().and_then(removed) {
            let messages = self.going_messages(|it| it.place > item.place);
            self.failed_removals.push(FailedRemoval { scope, targets: targets.into(), messages });
        }
    }

    fn going_messages(&self, picks: impl Fn(&Item) -> bool) -> BTreeSet<WorkId> {
        let going = self.items().filter(|it| it.is_message() && it.held.is_none());
        going.filter(|it| picks(it)).map(|it| it.id).collect()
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
        let is_void = |id: &EventId| {
            fold.is_settled() && fold.authority.verdict(*id).is_some_and(|it| !it.counts())
        };
        for id in Vec::from_iter(self.late_removals.extract_if(.., is_void)) {
            core.io.delete(Key::LateRemoval(id));
            let event = fold.authority.event(id);
            let targets = event.map(|it| it.action().removed().to_vec()).unwrap_or_default();
            let messages = self.going_messages(|it| self.is_late(core, it.id));
            self.failed_removals.push(FailedRemoval { scope: Scope::Community, targets, messages });
        }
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
