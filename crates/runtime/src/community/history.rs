//! Gives [`folkmoot_session::history`] a community's store, relays and clock.

use std::pin::pin;

use folkmoot_client::{Cause, Command, Gaps, Hold, Outcome};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::history::{
    self, Connection, Coverage, Doubt, Fetched, Request, Source, Stretch,
};
use folkmoot_session::timeline::{Page, Paging, Part, Post};

use super::Community;
use super::pager::Pager;
use crate::driver::{Clock, SystemClock};
use crate::limits::LOOK_BEHIND_ROUNDS;
use crate::{Error, Result, lock};

/// How often a fetch waits out its caller's patience, if late relays are all that keep it. Each search of a page may wait for them
/// afresh, and for its turn behind other pages.
const WAITS_FOR_LATE_RELAYS: usize = 2;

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
        let paging = paging.into();
        let mut pager = Pager::new(self, channel, paging, request.page).await?;
        let stretch = match paging.part {
            Part::Thread(root) => {
                self.thread_history(&mut pager, root, request, move || give_up(None)).await?
            }
            Part::All | Part::Main => {
                let mut stretch = self.channel_history(&mut pager, request, &mut give_up).await?;
                for _ in 0..LOOK_BEHIND_ROUNDS {
                    if stretch
                        .doubts
                        .iter()
                        .any(|it| matches!(it, Doubt::Offline | Doubt::TimedOut))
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
            dispatch.with_coverage(channel, Coverage::forget);
        }
        if let Some(since) = self.gaps(channel).await?.iter().find(|gap| gap.until == u64::MAX) {
            dispatch.with_coverage(channel, |coverage| coverage.interrupt(since.from));
        }
        let correction_ms = self.clock_correction_ms().await?;
        let mut source = Channel { community: self, id: channel, pager, correction_ms, give_up };
        let mut stretch = history::read(&mut source, request).await?;
        let seconds = stretch.seconds(request.page);
        let was_fetched =
            !stretch.doubts.iter().any(|doubt| matches!(doubt, Doubt::Offline | Doubt::TimedOut));
        let given = was_fetched.then(|| seconds.clone());
        if let Some(oldest) = self.mark_unchecked_beside(channel, &mut stretch.posts, given).await?
            && was_fetched
        {
            let is_checked =
                self.fetch_amendments(channel, oldest, || (source.give_up)(None)).await?;
            stretch.posts = self.amended_in_place(&stretch.posts).await?;
            if !is_checked {
                self.mark_unchecked_beside(channel, &mut stretch.posts, Some(seconds.clone()))
                    .await?;
                stretch.doubts.push(Doubt::Unchecked);
            }
        }
        stretch.gaps = self.gaps(channel).await?.within(&seconds);
        stretch.gaps.close(&seconds, |cause| was_fetched && *cause == Cause::Unfetched);
        if stretch.gaps.iter().any(|gap| matches!(gap.cause, Cause::Lost { .. })) {
            stretch.doubts.push(Doubt::Lost);
        }
        if stretch.gaps.iter().any(|gap| gap.cause == Cause::Uncarried { is_awaited: true }) {
            stretch.doubts.push(Doubt::Uncarried);
        }
        Ok(stretch)
    }

    /// These posts as they now are. One that has moved meanwhile keeps its place, since the next page goes on from there.
    async fn amended_in_place(&self, page: &[Post]) -> Result<Vec<Post>> {
        let dates = foldhash::HashMap::from_iter(page.iter().map(|post| (post.id, post.at_ms)));
        let mut posts = self.posts(page.iter().map(|post| post.id).collect()).await?;
        posts.iter_mut().for_each(|post| post.at_ms = dates[&post.id]);
        Ok(posts)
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
        let paging @ Paging { part, .. } = paging.into();
        // The gaps first, or one might close after the page had been read without its messages.
        let gaps =
            if let Part::Thread(_) = part { Gaps::default() } else { self.gaps(channel).await? };
        let mut pager = Pager::new(self, channel, paging, page).await?;
        let mut stretch =
            Stretch::stored(pager.stored(limit.saturating_add(1)).await?, page, limit);
        pager.finish(&stretch.posts);
        stretch.gaps = gaps.within(&stretch.seconds(page));
        self.mark_unchecked(channel, &mut stretch.posts).await?;
        Ok(stretch)
    }

    /// What this home may lack of a channel.
    pub async fn gaps(&self, channel: ChannelId) -> Result<Gaps> {
        Ok(self.gaps_of(vec![channel]).await?.swap_remove(0).1)
    }

    pub(super) async fn gaps_of(&self, channels: Vec<ChannelId>) -> Result<Vec<(ChannelId, Gaps)>> {
        let status = self.stored_snapshot().await?.status;
        let is_receiving =
            !matches!(status.hold, Some(Hold::Offline { .. } | Hold::RelaysEmptied { .. }))
                && !status.has_backlog
                && !self.0.dispatch.store.message_writer.has_overflowed();
        let follows = lock(&self.0.dispatch.waiting).follows.clone();
        self.read(move |reader| {
            let gaps = |id| {
                let mut gaps = reader.archive.gaps(id)?;
                if let Some(Some(seconds)) = follows.get(&id).filter(|_| is_receiving) {
                    gaps.receive(seconds);
                }
                Ok((id, gaps))
            };
            channels.into_iter().map(gaps).collect()
        })
        .await
    }

    /// Stores at least the newest `count` messages from the Unix second `until` and before, if there are so many.
    pub async fn fetch_history(
        &self,
        channel: ChannelId,
        until: Option<u64>,
        count: usize,
    ) -> Result<Fetched> {
        let writer = &self.0.dispatch.store.message_writer;
        let dropped = writer.dropped();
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

    fn coverage<T>(&self, with: impl FnOnce(&mut Coverage) -> T) -> T {
        self.community.0.dispatch.with_coverage(self.id, with)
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
