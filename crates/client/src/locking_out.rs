//! Keeping the member's messages from those whom she has removed, where that removal [had to wait](crate::queue).

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;

use crate::queue::Item;
use crate::signing::actions::check;
use crate::wake::{Change, Part};
use crate::{Client, Hold, StaffCommand, Work};

const ROTATE: StaffCommand = StaffCommand::Rotate(Scope::Community);

impl Client {
    pub(crate) fn note_overdue_removals(&mut self) {
        for event in self.signer.overdue_removals(&mut self.core.io) {
            self.queue.note_late(&mut self.core, &event);
        }
    }

    /// Why queued messages must wait for such a removal. It has the key changed for them, if the member may.
    pub(crate) fn await_lockout(&mut self, has_queued: bool) -> Option<Hold> {
        if !has_queued && !self.fold.news.has(|action| matches!(action, Action::Rotate { .. })) {
            return None;
        }
        self.note_overdue_removals();
        let Self { core, fold, keys, queue, signer, staff, .. } = self;
        let awaits = queue.awaits_lockout(core, fold, |event| signer.is_saved(event));
        if !has_queued {
            return None;
        } else if queue.has_late_removal(core) {
            return Some(Hold::CatchingUp);
        }
        let is_queued = queue.active().chain(queue.held()).any(|it| it.command() == Some(&ROTATE));
        if awaits && !is_queued && check(core, fold, keys, &ROTATE).is_ok() {
            // In front, since a resignation may be next.
            let (place, draft) =
                (queue.room_in_front(1), queue.draft(core, fold, Work::Staff(ROTATE)));
            let item = Item { place, ..draft };
            staff.take_on(&item, None);
            queue.push_unwatched(core, item);
            core.io.raise(Change::Progress(Part::Staff));
        }
        awaits.then_some(Hold::AwaitingRotation)
    }
}
