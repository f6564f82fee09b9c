//! How far back each unfinished audit has got, so that short runs add up to a whole one.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec::{Codec, DecodeError};

use super::Subject;
use crate::io::Io;
use crate::limits::BOOKMARK_EVERY;
use crate::record::Key;

#[derive(Debug, Clone, Copy)]
struct Bookmark {
    until_s: u64,
    stored_at: Duration,
}

#[derive(Debug, Default)]
pub struct Bookmarks(BTreeMap<Subject, Bookmark>);

impl Bookmarks {
    pub fn restore(&mut self, subject: Subject, value: &[u8]) -> Result<(), DecodeError> {
        let until_s = u64::from_bytes(value)?;
        self.0.insert(subject, Bookmark { until_s, stored_at: Duration::ZERO });
        Ok(())
    }

    /// The newest Unix second that is left to audit.
    pub(super) fn get(&self, subject: Subject) -> Option<u64> {
        self.0.get(&subject).map(|bookmark| bookmark.until_s)
    }

    /// `began` is when the audit did. One that is soon over writes nothing.
    pub(super) fn note(&mut self, io: &mut Io, subject: Subject, until_s: u64, began: Duration) {
        let last = self.0.get(&subject);
        let stored_at = last.map_or(began, |last| last.stored_at.max(began));
        if last.is_none_or(|last| until_s < last.until_s)
            && io.due_lazily(stored_at + BOOKMARK_EVERY)
        {
            self.0.insert(subject, Bookmark { until_s, stored_at: io.now });
            io.put(key(subject), &until_s);
        }
    }

    pub(super) fn remove(&mut self, io: &mut Io, subject: Subject) {
        if self.0.remove(&subject).is_some() {
            io.delete(key(subject));
        }
    }
}

fn key(subject: Subject) -> Key {
    match subject {
        Subject::Log => Key::LogAudit,
        Subject::Chat(scope) => Key::ChatAudit(scope),
    }
}
