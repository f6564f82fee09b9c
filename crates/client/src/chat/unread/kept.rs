//! The marks that earlier runs have found. Most channels of a large community are unread at any time, and to find each again
//! would cost every start an envelope.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};

use super::watched::Watched;
use crate::io::Io;
use crate::limits::UNREAD_MARK_LASTS;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::record::Key;

/// The post for which a channel was marked.
#[derive(Debug, Clone, Copy)]
pub struct KeptMark {
    pub author: MemberKey,
    pub id: MessageId,
    pub sent_ms: u64,
    /// The Unix second in which it was found.
    pub found_s: u64,
}

codec_struct!(KeptMark { author, id, sent_ms, found_s });

impl KeptMark {
    /// Whether the post is news still, as far as the log can say. Any removal of its author has the relays asked again.
    fn stands(&self, fold: &Fold, channel: ChannelId) -> bool {
        let Self { author, id, sent_ms, .. } = *self;
        fold.authority.is_member(channel.scope(), author)
            && rules::hides_in_channel(&fold.authority, author, id, sent_ms).is_none()
    }
}

#[derive(Debug, Default)]
pub struct KeptMarks {
    /// Those of earlier runs whose channels have yet to be watched in this one.
    restored: BTreeMap<ChannelId, KeptMark>,
    on_disk: BTreeSet<ChannelId>,
}

impl KeptMarks {
    pub fn restore(&mut self, channel: ChannelId, mark: KeptMark) {
        self.restored.insert(channel, mark);
        self.on_disk.insert(channel);
    }

    pub fn keep(&mut self, io: &mut Io, channel: ChannelId, mark: KeptMark) {
        io.put(Key::Marked(channel), &mark);
        self.on_disk.insert(channel);
    }

    pub fn forget(&mut self, io: &mut Io, channel: ChannelId) {
        self.restored.remove(&channel);
        if self.on_disk.remove(&channel) {
            io.delete(Key::Marked(channel));
        }
    }

    /// Gives, once, each channel that is still unread, with the Unix millisecond of its post. `watched` has the read marks.
    pub fn take_unread(
        &mut self,
        io: &mut Io,
        fold: &Fold,
        watched: &Watched,
    ) -> Vec<(ChannelId, u64)> {
        let now_s = io.unix_s();
        let is_old = |mark: &KeptMark| now_s.abs_diff(mark.found_s) > UNREAD_MARK_LASTS.as_secs();
        let due =
            self.restored.extract_if(.., |it, mark| is_old(mark) || watched.get(*it).is_some());
        let due = Vec::from_iter(due);
        let mut unread = Vec::new();
        for (channel, mark) in due {
            let is_unread = watched.get(channel).is_some_and(|it| it.read_ms < mark.sent_ms);
            if !is_old(&mark) && is_unread && mark.stands(fold, channel) {
                unread.push((channel, mark.sent_ms));
            } else {
                self.forget(io, channel);
            }
        }
        unread
    }
}
