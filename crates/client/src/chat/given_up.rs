//! Messages that will not be sent. Nobody may be looking when that is decided, so each is kept until the member dismisses it.

use std::collections::BTreeMap;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::Content;

use crate::core::Core;
use crate::record::Key;
use crate::{Progress, Refusal};

#[derive(Debug)]
pub struct Entry {
    pub content: Content,
    pub reason: String,
    /// A copy may have gone out first.
    pub unconfirmed: bool,
}

codec_struct!(Entry { content, reason, unconfirmed });

#[derive(Debug, Default)]
pub struct GivenUp(BTreeMap<MessageId, Entry>);

impl GivenUp {
    pub fn restore(&mut self, id: MessageId, entry: Entry) {
        self.0.insert(id, entry);
    }

    pub fn keep(&mut self, core: &mut Core, id: MessageId, entry: Entry) {
        core.io.put(Key::GivenUp(id), &entry);
        self.0.insert(id, entry);
    }

    pub fn dismiss(&mut self, core: &mut Core, id: MessageId) {
        if self.0.remove(&id).is_some() {
            core.io.delete(Key::GivenUp(id));
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// In the order in which they were written.
    pub fn list(&self) -> impl Iterator<Item = (&Content, Progress)> {
        let mut entries = Vec::from_iter(self.0.values());
        entries.sort_by_key(|entry| entry.content.written_ms);
        entries.into_iter().map(|Entry { content, reason, unconfirmed }| {
            let why = Refusal::Invalid(reason.clone());
            (
                content,
                if *unconfirmed { Progress::Unconfirmed(why) } else { Progress::Refused(why) },
            )
        })
    }
}
