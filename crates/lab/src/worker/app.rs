//! The real app, as a member who shares nothing has it open in one page.

use std::collections::BTreeSet;

use folkmoot_app::limits::{HISTORY_PATIENCE, MAX_PAGE};
use folkmoot_app::{Screen, Sight};
use folkmoot_check::Page;
use folkmoot_client::{Accepted, Command};
use folkmoot_runtime::session::api::{Anchor, Cursor};
use folkmoot_runtime::{Community, Home};
use futures_util::future::try_join_all;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::Instant;

use super::witness::Witness;
use crate::plan::{ChannelNo, channel_id};

pub struct App {
    home: Home,
    community: Community,
    witness: Witness,
    /// In a new home, how many channels there are and up to which Unix millisecond they have been read.
    first_marks: Option<(ChannelNo, u64)>,
    screen: OnceCell<Screen>,
    /// Held through each change, so that the recorder hears of them in the same order as the app.
    follows: Mutex<BTreeSet<ChannelNo>>,
}

impl App {
    pub fn new(
        home: Home,
        community: Community,
        witness: Witness,
        first_marks: Option<(ChannelNo, u64)>,
    ) -> Self {
        let (screen, follows) = Default::default();
        Self { home, community, witness, first_marks, screen, follows }
    }

    async fn screen(&self) -> anyhow::Result<&Screen> {
        let open = async || {
            let (channels, at_ms) = self.first_marks.unwrap_or_default();
            let mark = |channel| self.community.mark_read(channel_id(channel), at_ms);
            try_join_all((0..channels).map(mark)).await?;
            Screen::open(self.home.clone(), self.community.clone()).await
        };
        self.screen.get_or_try_init(open).await
    }

    /// Opens the page, and takes whatever is pushed to it.
    pub async fn run(&self) -> anyhow::Result<()> {
        let screen = self.screen().await?;
        loop {
            screen.next_push().await;
        }
    }

    pub async fn watch_unread(&self, sight: Sight) -> anyhow::Result<()> {
        self.screen().await.map(|screen| screen.watch_unread(sight))
    }

    /// The app asks for what it has missed by its own marks. `since_ms` only tells the recorder that it is owed.
    pub async fn follow(&self, number: ChannelNo, since_ms: Option<u64>) -> anyhow::Result<()> {
        let mut follows = self.follows.lock().await;
        let (screen, channel) = (self.screen().await?, channel_id(number));
        if !follows.contains(&number) {
            screen.follow(channel).await?;
            follows.insert(number);
            // Only now has it a mark to go on from after a crash.
            self.witness.app_follows(channel, since_ms);
        }
        Ok(())
    }

    /// The member has read the channel up to the moment of leaving it.
    pub async fn unfollow(&self, number: ChannelNo, now_ms: u64) -> anyhow::Result<()> {
        let mut follows = self.follows.lock().await;
        let (screen, channel) = (self.screen().await?, channel_id(number));
        if follows.remove(&number) {
            let unfollow = Command::Unfollow(channel);
            self.witness.note(|recorder, now| recorder.asked(now, &unfollow, &Ok(Accepted::Done)));
            screen.unfollow(channel).await?;
            screen.mark_read(channel, now_ms).await?;
        }
        Ok(())
    }

    /// Scrolls back until so many posts are on the screen, or all of them.
    pub async fn load(&self, number: ChannelNo, mut wanted: usize) -> anyhow::Result<()> {
        let (screen, mut before) = (self.screen().await?, None::<Cursor>);
        while wanted > 0 {
            let (began, asked) = (Instant::now(), self.witness.now());
            let anchor = before.map_or(Anchor::Newest, Anchor::Before);
            let page = screen.page(channel_id(number), anchor, wanted.min(MAX_PAGE)).await?;
            self.witness.note(|recorder, _| {
                recorder.paged(&Page {
                    asked,
                    channel: number,
                    before_ms: before.map(|cursor| cursor.at),
                    posts: page.posts.iter().map(|post| (post.at, post.text.clone())).collect(),
                    more: page.more,
                    is_whole: !page.partial,
                })
            });
            // The app has given up on the relays, and a person would try again.
            if page.partial && began.elapsed() >= HISTORY_PATIENCE {
                continue;
            }
            let Some(oldest) = page.posts.first().filter(|_| page.more) else { break };
            before = Some(Cursor { at: oldest.at, id: oldest.id });
            wanted = wanted.saturating_sub(page.posts.len());
        }
        Ok(())
    }
}
