//! Keeping the member's messages from those whom she has removed, where that removal [had to wait](crate::queue).

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{Body, Content};

use crate::queue::judge::REMOVAL_FAILED;
use crate::queue::{FailedRemoval, Item};
use crate::signing::actions::check;
use crate::wake::{Change, Part};
use crate::{Client, Hold, Progress, StaffCommand, Work};

const ROTATE: StaffCommand = StaffCommand::Rotate(Scope::Community);

impl Client {
    pub(crate) fn note_overdue_removals(&mut self) {
        for event in self.signer.overdue_removals(&mut self.core.io) {
            self.queue.note_late(&mut self.core, &event);
        }
    }

    /// Holds the words that a target of the removal would read.
    fn hold_behind(&mut self, FailedRemoval { scope, targets, messages }: &FailedRemoval) {
        let fold = &self.fold;
        let is_exposed = |Content { channel, body, .. }: &Content| {
            let readers = fold.scope_of(*channel);
            (body.is_post() || matches!(body, Body::Edit { .. }))
                && !fold.conversations.contains(*channel)
                && [Scope::Community, readers].contains(scope)
                && targets.iter().any(|&target| fold.authority.is_member(readers, target))
        };
        let waiting = self.outbox.unsaved().filter(|(content, progress)| {
            matches!(progress, Progress::Queued(hold) if *hold != Hold::Held) && is_exposed(content)
        });
        let ids = waiting.map(|(content, _)| content.id().into());
        let held = ids.filter(|id| messages.contains(id)).map(|id| (id, REMOVAL_FAILED.into()));
        self.hold_work(held.collect());
    }

    /// Why queued messages must wait for such a removal. It has the key changed for them, if the member may.
    pub(crate) fn await_lockout(&mut self, has_queued: bool) -> Option<Hold> {
        if !has_queued && !self.fold.news.has(|action| matches!(action, Action::Rotate { .. })) {
            return None;
        }
        self.note_overdue_removals();
        let Self { core, fold, queue, signer, .. } = self;
        let awaits = queue.awaits_lockout(core, fold, |event| signer.is_saved(event));
        for removal in std::mem::take(&mut queue.failed_removals) {
            self.hold_behind(&removal);
        }
        let Self { core, fold, keys, queue, staff, .. } = self;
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
