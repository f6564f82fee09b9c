//! Posts that wait in the outbox until the servers have their files. The bytes are the caller's business.

use std::collections::BTreeMap;

use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::MessageId;

use super::Outbox;
use super::intent::Intent;
use crate::core::Core;
use crate::record::Key;
use crate::{Hold, Refusal};

/// The files that each post waits for. An entry may outlast its post, until [`Outbox::end_uploads`].
pub type Uploads = BTreeMap<MessageId, Vec<Attachment>>;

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
        let holds =
            |id| !self.stalled.contains(&id) || [post.reply_to, post.thread].contains(&Some(id));
        earlier
            .any(|it| self.uploads.contains_key(&it.id) && holds(it.id))
            .then_some(Hold::EarlierMessages)
    }

    /// Lists all the files of a post that is about to be cancelled, so that the caller has the servers delete them.
    pub(super) fn abandon_files(&mut self, core: &mut Core, id: MessageId) {
        let post = self.queued.iter().find(|it| it.id == id).and_then(|it| it.content.body.post());
        if let Some(files) = post.map(|post| post.files.to_vec()).filter(|it| !it.is_empty()) {
            core.io.put(Key::Uploads(id), &files);
            self.uploads.insert(id, files);
        }
    }

    pub fn is_queued(&self, id: MessageId) -> bool {
        self.queued.iter().any(|intent| intent.id == id)
    }

    pub fn end_uploads(
        &mut self,
        core: &mut Core,
        id: MessageId,
        failure: Option<Refusal>,
    ) -> Vec<Attachment> {
        let files = self.uploads.remove(&id).unwrap_or_default();
        self.stalled.retain(|it| *it != id);
        core.io.delete(Key::Uploads(id));
        let place = self.queued.iter().position(|intent| intent.id == id);
        if let Some(refusal) = failure
            && let Some(intent) = place.and_then(|place| self.queued.remove(place))
        {
            intent.refuse(core, &mut self.given_up, refusal);
        }
        files
    }
}
