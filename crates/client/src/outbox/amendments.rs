//! An edit, a deletion or a reaction shares the fate of its post, while that is in the outbox too.

use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::limits::MAX_MENTIONS;
use folkmoot_protocol::message::Body;

use super::Outbox;
use super::intent::{Exposure, Intent};
use crate::core::Core;
use crate::{Hold, Refusal};

/// The post without which a message must not go out. A deletion does no harm, and a copy of its post may be out after all.
pub fn needed_post(body: &Body) -> Option<MessageId> {
    match *body {
        Body::Edit { of: post, .. } | Body::React { to: post, .. } => Some(post),
        _ => None,
    }
}

pub fn unsent_post() -> Refusal {
    Refusal::Invalid("the message that it belongs to was cancelled or refused".into())
}

impl Outbox {
    /// Has a new edit or deletion reach all whom its post does. A deletion cancels a post that still waits.
    pub(super) fn join_post(&mut self, core: &mut Core, intent: &mut Intent) {
        let Some(post) = intent.content.body.amends() else { return };
        let channel = intent.content.channel;
        let waits =
            |it: &&Intent| it.id == post && it.content.channel == channel && it.acks().is_none();
        let is_deletion = matches!(intent.content.body, Body::Delete { .. });
        if is_deletion && self.held.get(&post).is_some_and(|it| it.content.channel == channel) {
            self.unhold(post);
        }
        let cancelled =
            self.queued.iter().find(waits).filter(|_| is_deletion).map(|it| it.exposure);
        if cancelled != Some(Exposure::NeverSealed) {
            let earlier =
                self.intents().filter(|it| it.id == post || it.content.body.amends() == Some(post));
            for key in earlier.flat_map(|it| &it.mentioned) {
                if !intent.mentioned.contains(key) && intent.mentioned.len() < MAX_MENTIONS {
                    intent.mentioned.push(*key);
                }
            }
        }
        if cancelled.is_some() {
            self.abandon_files(core, post, true);
            self.cancel_with_amendments(core, post);
        }
    }

    /// Returns whether the message itself was in the queue.
    pub(super) fn cancel_with_amendments(&mut self, core: &mut Core, id: MessageId) -> bool {
        if !self.queued.iter().any(|intent| intent.id == id && intent.acks().is_none()) {
            return false;
        }
        for intent in std::mem::take(&mut self.queued) {
            match intent.acks().is_none()
                && (intent.id == id || needed_post(&intent.content.body) == Some(id))
            {
                true => intent.refuse(core, &mut self.given_up, Refusal::Cancelled),
                false => self.queued.push_back(intent),
            }
        }
        true
    }

    pub(super) fn has_lost_its_post(&self, intent: &Intent) -> bool {
        needed_post(&intent.content.body).is_some_and(|post| self.given_up.never_left(post))
    }

    /// Readers look for a post's amendments from its date on, so none may be dated before it.
    /// `passed` are the messages ahead of this one that have to wait.
    pub(super) fn post_hold(&self, intent: &Intent, passed: &[Intent]) -> Option<Hold> {
        let post = needed_post(&intent.content.body).or(intent.content.body.amends())?;
        let mut all = passed.iter().chain(self.intents());
        all.any(|it| it.id == post && it.acks().is_none()).then_some(Hold::EarlierMessages)
    }
}
