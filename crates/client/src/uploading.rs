//! What the caller, who uploads the files of queued posts, asks and tells the client.

use folkmoot_protocol::file::Attachment;
use folkmoot_protocol::ids::MessageId;

use crate::outbox::uploads::{Stall, Uploads};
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

    /// The files of posts that will never go out. Call [`Self::end_uploads`] for each post once the servers have deleted them.
    pub fn abandoned_uploads(&self) -> Uploads {
        let abandoned = self.outbox.uploads.iter().filter(|(id, _)| !self.is_queued(**id));
        abandoned.map(|(&id, files)| (id, files.clone())).collect()
    }

    pub fn is_queued(&self, id: MessageId) -> bool {
        self.outbox.is_queued(id)
    }

    /// Lets later posts pass one whose files the servers do not take at present.
    pub fn stall_uploads(&mut self, id: MessageId, stall: Stall) {
        if self.outbox.stalled.get(&id) < Some(&stall) {
            self.outbox.stalled.insert(id, stall);
            self.core.io.raise(Change::Command);
        }
    }

    /// Whether some queued post waits for an upload that has not failed.
    pub fn is_uploading(&self) -> bool {
        let has_failed = |id| self.outbox.stalled.get(id) == Some(&Stall::Failed);
        self.outbox.uploads.keys().any(|id| self.is_queued(*id) && !has_failed(id))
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
