//! One community as the app keeps it, for a caller that has opened it itself and so has no [`crate::Account`].

use std::sync::Arc;

use anyhow::Result;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_runtime::{Community, Home};
use folkmoot_session::api::{Anchor, Page, Push};
use folkmoot_session::timeline::{Paging, Part};

use crate::audience::{Sight, Wanted};
use crate::pushes::{Mailbox, Pushes};
use crate::seat::{Followers, Seat};

/// It does all that the app does for an open community, such as watching for unread posts and keeping the roster, until that closes.
pub struct Screen {
    seat: Arc<Seat>,
    followers: Arc<Followers>,
    mailbox: Arc<Mailbox>,
}

impl Screen {
    pub async fn open(home: Home, community: Community) -> Result<Self> {
        let (pushes, followers) = (Pushes::default(), Arc::<Followers>::default());
        let mailbox = pushes.subscribe();
        let seat =
            Seat::take(home, community, String::new(), pushes, followers.clone(), drop).await?;
        Ok(Self { seat, followers, mailbox })
    }

    /// Each call that succeeds must be matched by one of [`Self::unfollow`].
    pub async fn follow(&self, channel: ChannelId) -> Result<()> {
        self.followers.add(&self.seat.community, channel).await
    }

    pub async fn unfollow(&self, channel: ChannelId) -> Result<()> {
        self.followers.remove(Some(&self.seat.community), channel).await
    }

    /// What the call `watchUnread` does.
    pub fn watch_unread(&self, sight: Sight) {
        self.seat.set_wanted(Wanted { sights: vec![Arc::new(sight)], is_all: false });
    }

    pub async fn mark_read(&self, channel: ChannelId, at_ms: u64) -> Result<()> {
        self.seat.mark_read(channel, Part::All, 0..=at_ms).await
    }

    /// What the call `posts` gives with `fetch`.
    pub async fn page(&self, channel: ChannelId, anchor: Anchor, limit: usize) -> Result<Page> {
        let paging = Paging { part: Part::All, pager: 0 };
        crate::answer::page(&self.seat, channel, paging, anchor, limit, true).await
    }

    /// Nothing if the caller has fallen behind, and some were dropped.
    pub async fn next_push(&self) -> Option<Arc<Push>> {
        self.mailbox.next().await
    }
}

impl std::fmt::Debug for Screen {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Screen").field(&self.seat.community).finish()
    }
}
