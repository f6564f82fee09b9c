//! A page of history reads a little past the second at which the next one starts. This keeps the next one from passing
//! those messages on again.

use std::collections::BTreeSet;

use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::message::Message;

use crate::limits::HISTORY_IDS;

/// What the reader is told of the pages of history.
#[derive(Debug, Clone, Copy)]
pub enum Paging {
    Began {
        channel: ChannelId,
        until: Option<u64>,
    },
    Ended {
        channel: ChannelId,
        next: Option<u64>,
    },
    /// None is in progress.
    Idle,
}

#[derive(Debug, Default)]
pub struct Overlap {
    /// What the pages in progress have found, with each message's channel and second.
    found: BTreeSet<(ChannelId, u64, MessageId)>,
    /// The channel and `until` of the page that would follow the last one, and what that one found of it.
    next: Option<(ChannelId, u64)>,
    passed_on: BTreeSet<MessageId>,
}

impl Overlap {
    /// Any page but the one that follows the last is passed on in full.
    pub fn begin_page(&mut self, channel: ChannelId, until: Option<u64>) {
        if self.next != until.map(|until| (channel, until)) {
            self.passed_on.clear();
        }
    }

    /// Notes a message of history, and says whether the page before has passed it on.
    pub fn repeats(&mut self, message: &Message) -> bool {
        if self.found.len() < HISTORY_IDS {
            self.found.insert((message.content.channel, message.sent_ms / 1000, message.id));
        }
        self.passed_on.contains(&message.id)
    }

    pub fn end_page(&mut self, channel: ChannelId, next: Option<u64>) {
        self.next = next.map(|next| (channel, next));
        let found = self.found.extract_if(.., |&(of, ..)| of == channel);
        self.passed_on =
            found.filter(|&(_, second, _)| Some(second) <= next).map(|(.., id)| id).collect();
    }

    /// No page is in progress.
    pub fn forget_found(&mut self) {
        self.found.clear();
    }
}
