//! Messages that the [queue](crate::queue) holds. They stay on the disk, and later ones pass them.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::ids::{MemberKey, MessageId};
use folkmoot_protocol::message::{Body, Content};

use super::Outbox;
use super::amendments::needed_post;
use super::never_sent::Copies;
use crate::core::Core;
use crate::wake::{Change, Part};
use crate::{Hold, Progress};

impl Outbox {
    /// Returns the edits and reactions that are held with them.
    pub fn hold(&mut self, core: &mut Core, ids: &BTreeSet<MessageId>) -> Vec<MessageId> {
        if ids.is_empty() {
            return Vec::new();
        }
        let flying = self.flights.iter().map(|it| it.intent.id).filter(|id| ids.contains(id));
        Vec::from_iter(flying).into_iter().for_each(|id| self.requeue(core, id));
        let mut followers = Vec::new();
        for mut intent in std::mem::take(&mut self.queued) {
            let follows = needed_post(&intent.content.body).is_some_and(|it| ids.contains(&it));
            if intent.acks().is_none() && (follows || ids.contains(&intent.id)) {
                followers.extend(follows.then_some(intent.id));
                intent.tell(core, Progress::Queued(Hold::Held));
                self.held.insert(intent.id, intent);
            } else {
                self.queued.push_back(intent);
            }
        }
        followers
    }

    pub fn resume(&mut self, core: &mut Core, id: MessageId) {
        let Some(mut intent) = self.held.remove(&id) else { return };
        intent.tell(core, Progress::Queued(Hold::CatchingUp));
        let after = self.queued.iter().rposition(|earlier| earlier.place < intent.place);
        self.queued.insert(after.map_or(0, |earlier| earlier + 1), intent);
        self.hold = None;
        core.io.raise(Change::Progress(Part::Outbox));
    }

    /// For a message that is about to be cancelled, with its edits and reactions.
    pub(super) fn unhold(&mut self, id: MessageId) {
        let is_its = |content: &Content| needed_post(&content.body) == Some(id);
        let its = self.held.extract_if(.., |&each, it| each == id || is_its(&it.content));
        self.queued.extend(its.map(|(_, intent)| intent));
    }

    /// What a held message says, and whom it goes to.
    pub fn held_message(&self, id: MessageId) -> Option<(&Content, &[MemberKey])> {
        self.held.get(&id).map(|intent| (&intent.content, &intent.mentioned[..]))
    }

    /// The unsaved messages whose post another device may have amended, each with the earliest date known of that post.
    pub fn amendable(&self, core: &Core) -> BTreeMap<MessageId, u64> {
        let unsaved = || self.intents().filter(|intent| intent.acks().is_none());
        let never_out = unsaved().filter(|it| it.copies != Copies::MayBeOut);
        let never_out = BTreeSet::from_iter(never_out.map(|it| it.id));
        let dated = unsaved().filter_map(|intent| {
            let post = match intent.content.body {
                Body::Edit { of, .. } | Body::React { to: of, .. } => of,
                ref body => body.is_post().then_some(intent.id)?,
            };
            let sealed_ms = intent.sealed.as_ref().map_or(u64::MAX, |sealed| sealed.sent_ms);
            let date_ms = post.written_ms(core.io.unix_ms()).min(sealed_ms);
            (!never_out.contains(&post)).then_some((intent.id, date_ms))
        });
        dated.collect()
    }
}
