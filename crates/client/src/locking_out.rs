//! Keeping the member's messages from those whom she has removed, where that removal [had to wait](crate::queue).

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{Body, Content};

use crate::queue::FailedRemoval;
use crate::queue::judge::REMOVAL_FAILED;
use crate::{Client, Hold, Progress};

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

    /// Why queued messages must wait for such a removal. The key changes when it would have without them.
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
        if !has_queued {
            return None;
        } else if self.queue.has_late_removal(&self.core) {
            return Some(Hold::CatchingUp);
        } else if awaits {
            self.steward.await_lockout(&mut self.core);
        }
        awaits.then_some(Hold::AwaitingRotation)
    }
}
