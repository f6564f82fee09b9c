//! Posts that wait in the outbox until the servers have their files. The bytes are the caller's business.

use std::collections::BTreeMap;

use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::MessageId;

use super::Outbox;
use super::intent::{Exposure, Intent};
use crate::core::Core;
use crate::record::Key;
use crate::{Hold, Refusal};

/// The files that each post waits for. An entry that has outlasted its post lists files that the servers have yet to delete.
pub type Uploads = BTreeMap<MessageId, Vec<Attachment>>;

/// How an upload has fared while the relays were in reach.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stall {
    Slow,
    Failed,
}

impl Outbox {
    /// A post also keeps its place behind one of those `waiting` for files. Behind a stalled one, only an answer to it does.
    pub(super) fn upload_hold(&self, intent: &Intent, waiting: &[Intent]) -> Option<Hold> {
        if self.uploads.is_empty() {
            return None;
        }
        let post = intent.content.body.post()?;
        if self.uploads.contains_key(&intent.id) {
            return Some(Hold::Uploading);
        }
        let mut earlier = waiting.iter().filter(|it| it.content.channel == intent.content.channel);
        let holds = |id| {
            !self.stalled.contains_key(&id) || [post.reply_to, post.thread].contains(&Some(id))
        };
        earlier
            .any(|it| self.uploads.contains_key(&it.id) && holds(it.id))
            .then_some(Hold::EarlierMessages)
    }

    /// Lists all the files of a post that is about to be cancelled, so that the caller has the servers delete them. One that may
    /// have gone out keeps them, unless it `is_deleted`.
    pub(super) fn abandon_files(&mut self, core: &mut Core, id: MessageId, is_deleted: bool) {
        let intent = self.queued.iter().find(|it| it.id == id && it.acks().is_none());
        let intent = intent.filter(|it| {
            is_deleted
                || it.sealed.is_none()
                    && !self.may_be_sealed.contains(&id)
                    && it.exposure != Exposure::Sealed
        });
        let files = intent.and_then(|it| it.content.body.post()).map(|post| post.files.to_vec());
        self.owe_deletion(core, id, files.unwrap_or_default());
    }

    /// Forgets a message that was given up, and lists its files in the same way.
    pub fn dismiss(&mut self, core: &mut Core, id: MessageId) {
        if let Some(entry) = self.given_up.dismiss(core, id).filter(|it| !it.unconfirmed)
            && let Some(post) = entry.content.body.post()
        {
            self.owe_deletion(core, id, post.files.to_vec());
        }
    }

    fn owe_deletion(&mut self, core: &mut Core, id: MessageId, files: Vec<Attachment>) {
        if !files.is_empty() {
            core.io.put(Key::Uploads(id), &files);
            self.uploads.insert(id, files);
        }
    }

    pub fn is_queued(&self, id: MessageId) -> bool {
        self.held.contains_key(&id) || self.queued.iter().any(|intent| intent.id == id)
    }

    pub fn end_uploads(
        &mut self,
        core: &mut Core,
        id: MessageId,
        failure: Option<Refusal>,
    ) -> Vec<Attachment> {
        let files = self.uploads.remove(&id).unwrap_or_default();
        self.stalled.remove(&id);
        core.io.delete(Key::Uploads(id));
        if failure.is_some() {
            self.unhold(id);
        }
        let place = self.queued.iter().position(|intent| intent.id == id);
        if let Some(refusal) = failure
            && let Some(intent) = place.and_then(|place| self.queued.remove(place))
        {
            intent.refuse(core, &mut self.given_up, refusal);
        }
        files
    }
}
