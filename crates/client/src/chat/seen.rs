//! The last posts that the member has been shown in each channel. Her next post names them, and is listed below them.

use std::cmp::Reverse;

use folkmoot_protocol::extras::MessageRef;
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::limits::MAX_SEEN;

use super::dates::is_plausible;
use crate::io::Map;
use crate::limits::LAST_POSTS_KEPT;

/// A post that the member has been shown.
#[derive(Debug, Clone, Copy)]
pub struct SeenPost {
    pub id: MessageId,
    pub thread: Option<MessageId>,
    pub at_ms: u64,
}

#[derive(Debug, Clone, Copy)]
struct Listed {
    post: SeenPost,
    /// Its date, or just after the place of a post that it names.
    place: u64,
}

/// Each channel's, the lowest on the screen first.
#[derive(Debug, Default)]
pub struct LastPosts(Map<ChannelId, Vec<Listed>>);

impl LastPosts {
    /// `named` are those that the post's author had seen.
    pub fn note(&mut self, channel: ChannelId, post: SeenPost, named: &[MessageRef]) {
        let last = self.0.entry(channel).or_default();
        if last.iter().any(|other| other.post.id == post.id) {
            return;
        }
        let above = last.iter().find(|other| named.contains(&other.post.id.into()));
        let place = post.at_ms.max(above.map_or(0, |other| other.place.saturating_add(1)));
        last.insert(last.partition_point(|other| other.place > place), Listed { post, place });
        last.truncate(LAST_POSTS_KEPT);
    }

    /// What a post in `thread` names: the last of all, and then those that are shown beside it.
    pub fn to_name(&self, channel: ChannelId, thread: Option<MessageId>) -> Vec<MessageRef> {
        let mut last = Vec::from_iter(self.of(channel));
        let is_beside = |post: &SeenPost| post.thread == thread || Some(post.id) == thread;
        if let Some(rest) = last.get_mut(1..) {
            rest.sort_by_key(|post| Reverse(is_beside(post)));
        }
        last.into_iter().take(MAX_SEEN).map(|post| post.id.into()).collect()
    }

    /// The latest of their dates that an honest clock can show, or 0.
    pub fn newest_ms(&self, channel: ChannelId, now_ms: u64) -> u64 {
        let dates = self.of(channel).map(|post| post.at_ms);
        dates.filter(|&at_ms| is_plausible(at_ms, now_ms)).max().unwrap_or(0)
    }

    fn of(&self, channel: ChannelId) -> impl Iterator<Item = SeenPost> {
        self.0.get(&channel).into_iter().flatten().map(|listed| listed.post)
    }
}
