//! Takes a community's updates, and pushes its posts in batches.

use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use folkmoot_client::Progress;
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_runtime::{Post, Update, Updates};
use tokio::time::{Instant, sleep_until};

use super::{Seat, describe};
use crate::app::api::{Id, Push};
use crate::app::limits::{MAX_PUSHED_POSTS, POSTS_GAP, STATE_GAP};
use crate::app::lock;

#[derive(Default)]
struct Batch {
    /// The new posts and the changed ones.
    channels: HashMap<ChannelId, [Vec<Post>; 2]>,
    mentions: Vec<Post>,
    deliveries: Vec<(MessageId, ChannelId, Progress)>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.channels.is_empty() && self.mentions.is_empty() && self.deliveries.is_empty()
    }
}

struct Watcher<'a> {
    seat: &'a Seat,
    batch: Batch,
    stale: bool,
}

/// Returns once the community has closed.
pub async fn watch(seat: &Seat, mut updates: Updates) {
    let mut watcher = Watcher { seat, batch: Batch::default(), stale: false };
    let (mut next_batch, mut next_stale) = (Instant::now(), Instant::now());
    loop {
        tokio::select! {
            update = updates.next() => match update {
                Some(update) => watcher.note(update),
                None => return,
            },
            () = sleep_until(next_batch), if !watcher.batch.is_empty() => {
                watcher.stale |= watcher.flush().await.is_err();
                next_batch = Instant::now() + POSTS_GAP;
            }
            () = sleep_until(next_stale), if watcher.stale => {
                _ = watcher.flush().await;
                watcher.stale = false;
                seat.push(Push::Stale { community: seat.id() });
                next_stale = Instant::now() + STATE_GAP;
            }
        }
    }
}

/// Whether this may hide a post, show one again, or change the role beside its author's name.
fn bears_on_posts(action: &Action) -> bool {
    match action {
        Action::Edit { edits } => edits.iter().any(|edit| {
            matches!(
                edit.field,
                Field::MessageRemoved(..) | Field::RoleName(_) | Field::RoleColour(_)
            )
        }),
        Action::Admit { .. } | Action::Merge { .. } | Action::Resign => false,
        _ => true,
    }
}

impl Watcher<'_> {
    fn note(&mut self, update: Update) {
        let seat = self.seat;
        match update {
            Update::Posted { post, live } => {
                let me = seat.community.me();
                if live && post.author != me && post.mentions.contains(&me) {
                    self.batch.mentions.push(Post::clone(&post));
                }
                if live && seat.roster().name_of(post.author).is_some_and(|name| name != post.name)
                {
                    seat.roster_changed.notify_one();
                }
                self.keep(post, false);
            }
            Update::Changed(post) => self.keep(post, true),
            Update::Outbox { id, channel, progress } => {
                self.batch.deliveries.push((id, channel, progress))
            }
            Update::Control(event) => {
                self.stale |= bears_on_posts(event.action());
                seat.roster_changed.notify_one();
            }
            // A new key opens names that could not be read.
            Update::Adopted { .. } => seat.hurry_roster(),
            Update::Unread(channel) => _ = lock(&seat.stirring).insert(channel),
            Update::Disk(trouble) => *lock(&seat.disk_trouble) = trouble,
            Update::Gap { .. } => {
                lock(&seat.fetched).clear();
                seat.push(Push::Gap { community: seat.id() });
                self.stale = true;
            }
            Update::Lagged => {
                self.stale = true;
                seat.roster_changed.notify_one();
            }
            Update::Status | Update::Following(_) => {}
        }
        seat.state_changed.notify_one();
    }

    fn keep(&mut self, post: Arc<Post>, changed: bool) {
        let posts = &mut self.batch.channels.entry(post.channel).or_default()[usize::from(changed)];
        if posts.len() < MAX_PUSHED_POSTS {
            posts.push(Arc::unwrap_or_clone(post));
        } else {
            self.stale = true;
        }
    }

    async fn flush(&mut self) -> Result<()> {
        let Batch { channels, mentions, deliveries } = std::mem::take(&mut self.batch);
        let Self { seat, .. } = self;
        let (community, describer) = (seat.id(), seat.describer().await?);
        let describe = async |mut posts: Vec<Post>| {
            posts.retain(|post| describer.view.hides(post.author, post.id).is_none());
            describer.posts(&seat.community, posts).await
        };
        // Posts before deliveries, so that a message does not leave the outbox before it is in the timeline.
        for (channel, [new, changed]) in channels {
            let (new, changed) = (describe(new).await?, describe(changed).await?);
            seat.push(Push::Posts { community, channel: Id(channel), new, changed });
        }
        for post in describe(mentions).await? {
            seat.push(Push::Mention { community, post: Box::new(post) });
        }
        let waiting =
            deliveries.iter().any(|(.., progress)| !matches!(progress, Progress::Saved { .. }));
        let outbox = if waiting { seat.community.outbox().await? } else { Vec::new() };
        let outbox: HashMap<_, _> =
            outbox.into_iter().map(|(content, _)| (content.id(), content)).collect();
        for (id, channel, progress) in deliveries {
            let delivery = describe::delivery(id, channel, outbox.get(&id), progress);
            seat.push(Push::Delivery { community, delivery });
        }
        Ok(())
    }
}
