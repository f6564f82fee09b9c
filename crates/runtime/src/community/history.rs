//! Gives [`folkmoot_session::history`] a community's store, relays and clock.

use std::pin::pin;
use std::time::Duration;

use folkmoot_client::{Command, Gaps, Outcome};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::history::{self, Asked, Connection, Fetched, Request, Source, Stretch};
use folkmoot_session::timeline::{Page, Paging, Part, Post};

use super::Community;
use super::pager::Pager;
use crate::driver::{Clock, SystemClock};
use crate::host::{sleep, timeout};
use crate::limits::LOOK_BEHIND_ROUNDS;
use crate::{Error, Result, lock};

/// How often a fetch waits out its caller's patience, if late relays are all that keep it. Each search of a page may wait for them
/// afresh, and for its turn behind other pages.
const WAITS_FOR_LATE_RELAYS: usize = 2;
const PROGRESS_POLL: Duration = Duration::from_millis(100);

impl Community {
    /// A page with no holes, or with the reasons why it may have some. It fetches whatever the store may lack, and any
    /// later edits and deletions of its posts and of those that they quote.
    ///
    /// `give_up` is called before each fetch, with the Unix second that the fetch goes back from. If the future that
    /// it returns is ready before the relays have answered, the page is whatever the store has. It is called
    /// once more if only a few late relays are awaited.
    pub async fn history<F: Future>(
        &self,
        channel: ChannelId,
        request: Request,
        give_up: impl FnMut(Option<u64>) -> F,
    ) -> Result<Stretch> {
        self.history_of(channel, Part::All, request, give_up).await
    }

    /// The same for one thread, or for the channel without its threads.
    pub async fn history_of<F: Future>(
        &self,
        channel: ChannelId,
        paging: impl Into<Paging>,
        request: Request,
        mut give_up: impl FnMut(Option<u64>) -> F,
    ) -> Result<Stretch> {
        let (paging, mut footing) = (paging.into(), self.footing());
        loop {
            let stretch = self.read_history(channel, paging, request, &mut give_up).await?;
            if footing.has_held() {
                return Ok(stretch);
            }
        }
    }

    async fn read_history<F: Future>(
        &self,
        channel: ChannelId,
        paging: Paging,
        request: Request,
        mut give_up: impl FnMut(Option<u64>) -> F,
    ) -> Result<Stretch> {
        // A channel's newest page is fetched anyway.
        if request.page.anchor().is_some() || matches!(paging.part, Part::Thread(_)) {
            self.check_lines(Some(channel)).await?;
        }
        let mut pager = Pager::new(self, channel, paging, request.page).await?;
        let stretch = match paging.part {
            Part::Thread(root) => {
                self.thread_history(&mut pager, root, request, move || give_up(None)).await?
            }
            Part::All | Part::Main => {
                let mut stretch = self.channel_history(&mut pager, request, &mut give_up).await?;
                for _ in 0..LOOK_BEHIND_ROUNDS {
                    if stretch.stopped.is_some()
                        || !self.look_behind(channel, &stretch.posts, || give_up(None)).await?
                    {
                        break;
                    }
                    stretch = self.channel_history(&mut pager, request, &mut give_up).await?;
                }
                stretch
            }
        };
        pager.finish(&stretch.posts);
        Ok(stretch)
    }

    async fn channel_history<F: Future>(
        &self,
        pager: &mut Pager<'_>,
        request: Request,
        give_up: impl FnMut(Option<u64>) -> F,
    ) -> Result<Stretch> {
        let (channel, dispatch) = (pager.channel, &self.0.dispatch);
        // What has come and could not be stored would be a hole in a span that is known to be whole.
        if dispatch.store.message_writer.flush().await.is_err() {
            lock(&self.0.asked).remove(&channel);
        }
        let correction_ms = self.clock_correction_ms().await?;
        let mut source = Channel { community: self, id: channel, pager, correction_ms, give_up };
        let mut stretch = history::read(&mut source, request).await?;
        let of_edits = if stretch.stopped.is_none() {
            let given = Some(stretch.seconds(request.page));
            self.check(channel, &mut stretch.posts, given, || (source.give_up)(None)).await?
        } else {
            self.mark_unchecked_beside(channel, &mut stretch.posts, None, None).await?
        };
        stretch.judge(&of_edits);
        Ok(stretch)
    }

    /// A page from the disk alone, with the gaps in it.
    pub async fn stored_history(
        &self,
        channel: ChannelId,
        page: Page,
        limit: usize,
    ) -> Result<Stretch> {
        self.stored_history_of(channel, Part::All, page, limit).await
    }

    /// A thread is fetched at its own address, so the channel's gaps say nothing of it.
    pub async fn stored_history_of(
        &self,
        channel: ChannelId,
        paging: impl Into<Paging>,
        page: Page,
        limit: usize,
    ) -> Result<Stretch> {
        let (paging, mut footing) = (paging.into(), self.footing());
        loop {
            let stretch = self.read_stored_history(channel, paging, page, limit).await?;
            if footing.has_held() {
                return Ok(stretch);
            }
        }
    }

    async fn read_stored_history(
        &self,
        channel: ChannelId,
        paging @ Paging { part, .. }: Paging,
        page: Page,
        limit: usize,
    ) -> Result<Stretch> {
        // The gaps first, or one might close after the page had been read without its messages.
        let gaps =
            if let Part::Thread(_) = part { Gaps::default() } else { self.gaps(channel).await? };
        let mut pager = Pager::new(self, channel, paging, page).await?;
        let mut stretch =
            Stretch::stored(pager.stored(limit.saturating_add(1)).await?, page, limit);
        pager.finish(&stretch.posts);
        stretch.gaps = gaps.within(&stretch.seconds(page));
        stretch.judge(&Gaps::default());
        self.mark_unchecked(channel, &mut stretch.posts).await?;
        Ok(stretch)
    }

    /// Ready when a fetch of history, edits or a thread next makes progress. A read's patience should count from the last time.
    pub async fn fetch_progress(&self) -> Result<()> {
        let steps = async || self.0.handle.call(|client, _| client.fetch_progress()).await;
        let before = steps().await?;
        while steps().await? == before {
            sleep(PROGRESS_POLL).await;
        }
        Ok(())
    }

    /// Ready once none has for so long.
    pub async fn stalled(&self, patience: Duration) {
        // A failure is the read's own too.
        while let Ok(Ok(())) = timeout(patience, self.fetch_progress()).await {}
    }

    /// Stores at least the newest `count` messages from the Unix second `until` and before, if there are so many.
    pub async fn fetch_history(
        &self,
        channel: ChannelId,
        until: Option<u64>,
        count: usize,
    ) -> Result<Fetched> {
        let writer = &self.0.dispatch.store.message_writer;
        let (dropped, until) = (writer.dropped(), self.until_leaving(channel, until).await?);
        match self.task(Command::History { channel, until, count }).await? {
            _ if writer.dropped() != dropped => Err(Error::DiskBehind),
            Outcome::History { next, locked, lacks_key, unanswered, unknown_address, buried } => {
                Ok(Fetched { next, locked, lacks_key, unanswered, unknown_address, buried })
            }
            _ => unreachable!("history ends in its own outcome"),
        }
    }
}

struct Channel<'a, 'p, G> {
    community: &'a Community,
    id: ChannelId,
    pager: &'a mut Pager<'p>,
    /// By a fast clock, a fetch would vouch for seconds in which more can still be sent.
    correction_ms: i64,
    give_up: G,
}

impl<F: Future, G: FnMut(Option<u64>) -> F> Source for Channel<'_, '_, G> {
    type Error = Error;

    fn now_s(&self) -> u64 {
        SystemClock::default().now().unix_ms.saturating_add_signed(self.correction_ms) / 1000
    }

    fn asked<T>(&self, with: impl FnOnce(&mut Asked) -> T) -> T {
        with(lock(&self.community.0.asked).entry(self.id).or_default())
    }

    async fn gaps(&mut self) -> Result<Gaps> {
        self.community.gaps(self.id).await
    }

    async fn connection(&mut self) -> Result<Connection> {
        Ok(self.community.stored_snapshot().await?.status.into())
    }

    async fn stored(&mut self, _: Page, limit: usize) -> Result<Vec<Post>> {
        self.pager.stored(limit).await
    }

    async fn fetch(&mut self, until: Option<u64>, count: usize) -> Result<Option<Fetched>> {
        let mut fetching = pin!(self.community.fetch_history(self.id, until, count));
        for _ in 0..WAITS_FOR_LATE_RELAYS {
            tokio::select! {
                biased;
                fetched = &mut fetching => return fetched.map(Some),
                _ = (self.give_up)(until) => {}
            }
            if !self.community.stored_snapshot().await?.status.page_awaits_late_relays {
                break;
            }
        }
        Ok(None)
    }
}
