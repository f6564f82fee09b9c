//! What the caller, who uploads the files of queued posts, asks and tells the client.

use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::MessageId;

use crate::outbox::uploads::Uploads;
use crate::record::Key;
use crate::wake::Change;
use crate::{Client, Now, Refusal};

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
        self.outbox.is_queued(id)
    }

    /// Lets later posts pass one whose files the servers do not take at present.
    pub fn stall_uploads(&mut self, id: MessageId) {
        if !self.outbox.stalled.contains(&id) {
            self.outbox.stalled.push(id);
            self.core.io.raise(Change::Command);
        }
    }

    /// Whether some queued post waits for an upload that has not stalled.
    pub fn is_uploading(&self) -> bool {
        self.outbox
            .uploads
            .keys()
            .any(|id| self.is_queued(*id) && !self.outbox.stalled.contains(id))
    }

    /// Lets the post go, or with a `failure` gives it up. Returns the files that were listed for it.
    pub fn end_uploads(
        &mut self,
        now: Now,
        id: MessageId,
        failure: Option<Refusal>,
    ) -> Vec<Attachment> {
        self.advance(now);
        self.core.io.raise(Change::Command);
        self.outbox.end_uploads(&mut self.core, id, failure)
    }
}
