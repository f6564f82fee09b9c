//! Gathers the updates that bear on posts, so that a flood is pushed to a screen in a few large steps.

use std::sync::Arc;

use foldhash::HashMap;
use folkmoot_client::{Progress, View};
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};

use crate::limits::MAX_PUSHED_POSTS;
use crate::timeline::{Post, Update};

#[derive(Debug, Default)]
pub struct ChannelNews {
    pub new: Vec<Post>,
    /// Each once, as it last was.
    pub changed: Vec<Post>,
    pub gaps_changed: bool,
}

#[derive(Debug, Default)]
pub struct Batch {
    pub channels: HashMap<ChannelId, ChannelNews>,
    pub mentions: Vec<Post>,
    pub deliveries: Vec<(MessageId, ChannelId, Progress)>,
    /// One more post might be dropped.
    pub is_full: bool,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty() && self.mentions.is_empty() && self.deliveries.is_empty()
    }

    /// Returns whether there was room.
    fn keep_new(&mut self, post: Arc<Post>) -> bool {
        let ChannelNews { new, changed, .. } = self.channels.entry(post.channel).or_default();
        // Its mark has been lifted since.
        changed.retain(|earlier| earlier.mark.is_none() || earlier.id != post.id);
        new.retain(|earlier| earlier.mark.is_none() || earlier.id != post.id);
        self.is_full |= new.len() + 1 >= MAX_PUSHED_POSTS;
        keep(new, post)
    }

    /// Returns true if the screen's posts are stale, in a way that pushing this batch will not put right.
    #[must_use]
    pub fn add(&mut self, me: MemberKey, update: Update) -> bool {
        match update {
            Update::Posted { post, live } => {
                if (live || post.adds_mention)
                    && !post.unverified
                    && post.author != me
                    && post.mentions_me
                {
                    self.mentions.push(Post::clone(&post));
                }
                !self.keep_new(post)
            }
            Update::Marked(post) => !self.keep_new(post),
            Update::Changed(post) | Update::Moved(post) => {
                if post.adds_mention {
                    self.mentions.push(Post::clone(&post));
                }
                let changed = &mut self.channels.entry(post.channel).or_default().changed;
                changed.retain(|earlier| earlier.id != post.id);
                // A screen may have it as a notification, and not follow its channel.
                let is_rewritten_mention = (post.edited || post.deleted)
                    && (post.mentions.contains(&me) || !post.crowds.is_empty());
                !keep(changed, post) || is_rewritten_mention
            }
            Update::Outbox { id, channel, progress } => {
                self.deliveries.push((id, channel, progress));
                false
            }
            Update::GapsChanged(channel) | Update::Following(channel) => {
                self.channels.entry(channel).or_default().gaps_changed = true;
                false
            }
            Update::Control(event) => bears_on_posts(event.action()),
            Update::Gap { .. } | Update::Lagged | Update::Restored => true,
            _ => false,
        }
    }
}

/// Returns whether there was room.
fn keep(posts: &mut Vec<Post>, post: Arc<Post>) -> bool {
    let has_room = posts.len() < MAX_PUSHED_POSTS;
    if has_room {
        posts.push(Arc::unwrap_or_clone(post));
    }
    has_room
}

/// Whether an event only lets other plain members in or puts them out, and hides no post. A wave has many each second.
pub fn is_routine(view: &View, event: &ControlEvent) -> bool {
    let is_other = |key| key != view.me() && view.authority().grants(key).next().is_none();
    event.signer() != view.me()
        && match event.action() {
            Action::Admit { members, .. } => members.iter().all(|it| is_other(it.member)),
            Action::Ban { targets, purge: false, .. } | Action::Kick { targets, .. } => {
                targets.iter().copied().all(is_other)
            }
            _ => false,
        }
}

/// Whether this may hide a post, show one again, or change the role beside its author's name.
pub fn bears_on_posts(action: &Action) -> bool {
    match action {
        Action::Edit { edits } => edits.iter().any(|edit| {
            use folkmoot_protocol::control::Extension as Kind;
            matches!(
                edit.field,
                Field::MessageRemoved(..)
                    | Field::Pinned(..)
                    | Field::Timeout(_)
                    | Field::Lockdown
                    | Field::ChannelAnnouncementOnly(_)
                    | Field::ChannelDeleted(_)
                    | Field::RoleName(_)
                    | Field::RoleColour(_)
                    | Field::Extension(
                        Kind::PURGE_KEPT
                            | Kind::POSTS_REMOVED
                            | Kind::BLOCKED
                            | Kind::LIMIT
                            | Kind::EXEMPT,
                        _
                    )
            )
        }),
        Action::Admit { .. } | Action::Resign => false,
        // Merges too, since a restriction hides posts from the date of the first one after it.
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_post_that_changes_many_times_is_pushed_once_as_it_last_was() {
        let (mut batch, post) = (Batch::default(), Post::numbered(1, 1));
        for number in 0..10_000 {
            let changed = Post { text: number.to_string(), ..post.clone() };
            assert!(!batch.add(post.author, Update::Changed(Arc::new(changed))));
        }
        let changed = &batch.channels[&post.channel].changed;
        assert_eq!(Vec::from_iter(changed.iter().map(|post| &*post.text)), ["9999"]);
    }
}
