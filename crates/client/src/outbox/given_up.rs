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

impl Entry {
    fn progress(&self) -> Progress {
        let why = Refusal::Invalid(self.reason.clone());
        if self.unconfirmed { Progress::Unconfirmed(why) } else { Progress::Refused(why) }
    }
}

#[derive(Debug, Default)]
pub struct GivenUp {
    entries: BTreeMap<MessageId, Entry>,
}

impl GivenUp {
    pub fn restore(&mut self, id: MessageId, entry: Entry) {
        self.entries.insert(id, entry);
    }

    pub fn keep(&mut self, core: &mut Core, id: MessageId, entry: Entry) {
        core.io.put(Key::GivenUp(id), &entry);
        self.entries.insert(id, entry);
    }

    pub fn dismiss(&mut self, core: &mut Core, id: MessageId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        core.io.delete(Key::GivenUp(id));
        Some(entry)
    }

    pub fn never_left(&self, id: MessageId) -> bool {
        self.entries.get(&id).is_some_and(|entry| !entry.unconfirmed)
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// In the order in which they were written.
    pub fn list(&self) -> impl Iterator<Item = (&Content, Progress)> {
        let mut entries = Vec::from_iter(self.entries.values());
        entries.sort_by_key(|entry| entry.content.written_ms);
        entries.into_iter().map(|entry| (&entry.content, entry.progress()))
    }
}
