//! Posts that wait in the outbox until the servers have their files. The bytes are the caller's business.

use std::collections::BTreeMap;

use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::MessageId;

use super::Outbox;
use super::intent::Intent;
use crate::record::Key;
use crate::wake::Change;
use crate::{Client, Hold, Now, Refusal};

/// The files that each post waits for. An entry may outlast its post, until [`Client::end_uploads`].
pub type Uploads = BTreeMap<MessageId, Vec<Attachment>>;

impl Outbox {
    /// A post also keeps its place behind one of those `waiting` for files.
    pub(super) fn upload_hold(&self, intent: &Intent, waiting: &[Intent]) -> Option<Hold> {
        if self.uploads.is_empty() || !intent.content.body.is_post() {
            return None;
        } else if self.uploads.contains_key(&intent.id) {
            return Some(Hold::Uploading);
        }
        let mut earlier = waiting.iter().filter(|it| it.content.channel == intent.content.channel);
        earlier.any(|it| self.uploads.contains_key(&it.id)).then_some(Hold::EarlierMessages)
    }
}

impl Client {
    /// Holds a post that has just been accepted. Call it before the client is next polled.
    pub fn await_uploads(&mut self, id: MessageId, files: Vec<Attachment>) {
        self.core.io.put(Key::Uploads(id), &files);
        self.outbox.uploads.insert(id, files);
    }

    pub fn awaited_uploads(&self) -> &Uploads {
        &self.outbox.uploads
    }

    pub fn is_queued(&self, id: MessageId) -> bool {
        self.outbox.queued.iter().any(|intent| intent.id == id)
    }

    /// Lets the post go, or with a `failure` gives it up.
    pub fn end_uploads(&mut self, now: Now, id: MessageId, failure: Option<Refusal>) {
        self.advance(now);
        let Self { core, outbox, .. } = self;
        outbox.uploads.remove(&id);
        core.io.delete(Key::Uploads(id));
        core.io.raise(Change::Command);
        let place = outbox.queued.iter().position(|intent| intent.id == id);
        if let Some(refusal) = failure
            && let Some(intent) = place.and_then(|place| outbox.queued.remove(place))
        {
            intent.refuse(core, &mut outbox.given_up, refusal);
        }
    }
}
