//! Messages that will not be sent. Nobody may be looking when that is decided, so each is kept until the member dismisses it.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::Content;

use crate::core::Core;
use crate::record::Key;
use crate::{Event, Progress, Refusal};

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
    /// The disk may have been read before their deletion reached it.
    dismissed: BTreeSet<MessageId>,
}

impl GivenUp {
    pub fn restore(&mut self, id: MessageId, entry: Entry) {
        self.entries.insert(id, entry);
    }

    /// Reports a record that another client on the same disk may have written. Returns whether it was news.
    pub fn hear_of(
        &mut self,
        core: &mut Core,
        id: MessageId,
        record: &[u8],
    ) -> Result<bool, DecodeError> {
        if self.entries.contains_key(&id) || self.dismissed.contains(&id) {
            return Ok(false);
        }
        let entry = Entry::from_bytes(record)?;
        core.io.emit(Event::Outbox {
            id,
            channel: entry.content.channel,
            progress: entry.progress(),
        });
        self.entries.insert(id, entry);
        Ok(true)
    }

    pub fn keep(&mut self, core: &mut Core, id: MessageId, entry: Entry) {
        core.io.put(Key::GivenUp(id), &entry);
        self.entries.insert(id, entry);
    }

    pub fn dismiss(&mut self, core: &mut Core, id: MessageId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        core.io.delete(Key::GivenUp(id));
        self.dismissed.insert(id);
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
