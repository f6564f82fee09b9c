//! Threads, and single posts that a pin or a link names.

use std::ops::RangeInclusive;

use folkmoot_client::Command;
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_session::history::{Connection, Doubt, Request, Stretch};
use folkmoot_session::timeline::{Page, Part, Post, Replies};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Community;
use super::pager::Pager;
use crate::Result;
use crate::limits::{AMENDMENT_TRIES, POST_FETCH, POST_SKEW_S, SEARCH_FETCHES_AT_ONCE};
use crate::store::Job;

impl Community {
    /// The threads that this home has replies of, the one with the latest first, each by its root.
    pub async fn threads(
        &self,
        channel: ChannelId,
        limit: usize,
    ) -> Result<Vec<(MessageId, Replies)>> {
        self.read(move |reader| reader.threads(channel, limit)).await
    }

    /// As [`Self::mark_shown`], for a member who is shown threads apart from their channel.
    pub async fn mark_part_shown(
        &self,
        channel: ChannelId,
        part: Part,
        shown: RangeInclusive<u64>,
    ) -> Result<()> {
        self.0.dispatch.store.message_writer.store(Job::PartRead(channel, part, shown)).await
    }

    /// A page of a thread, with its root. It reads the thread's own address, so the rest of the channel costs it nothing.
    pub(super) async fn thread_history<F: Future>(
        &self,
        pager: &mut Pager<'_>,
        root: MessageId,
        Request { page, limit, .. }: Request,
        mut give_up: impl FnMut() -> F,
    ) -> Result<Stretch> {
        let (channel, one_more) = (pager.channel, limit.saturating_add(1));
        let cut = |posts| Stretch::stored(posts, page, limit);
        let (since, mut until) = match page {
            Page::Newest => (0, None),
            Page::Before(cursor) => (0, Some(cursor.second())),
            Page::After(cursor) => (cursor.second(), None),
        };
        let (mut doubt, mut failures) = (Some(Doubt::Offline), 0);
        while failures < AMENDMENT_TRIES && self.is_in_reach().await? {
            doubt = Some(Doubt::TimedOut);
            let fetch =
                self.fetch_amendments_page(Command::FindThread { channel, root, since, until });
            let span = tokio::select! {
                span = fetch => span,
                _ = give_up() => break,
            };
            doubt = span.err().or(doubt);
            let Some(span) = span.ok().filter(|span| until.is_none_or(|until| span.from <= until))
            else {
                failures += 1;
                continue;
            };
            self.0.dispatch.store.message_writer.flush().await?;
            let so_far = cut(pager.stored(one_more).await?);
            let is_full = so_far.more && span.from <= *so_far.seconds(page).start();
            if span.from <= since || is_full {
                doubt = None;
                break;
            }
            until = Some(span.from - 1);
        }

        let mut stretch = cut(pager.stored(one_more).await?);
        let oldest = stretch.posts.first().map(|post| post.at_ms);
        if let (Some(near_ms), None) = (oldest, doubt) {
            self.fetch_post(channel, root, root.written_ms(near_ms) / 1000, give_up()).await?;
            stretch = cut(pager.stored(one_more).await?);
            if let Some(oldest) =
                self.mark_unchecked_beside(channel, &mut stretch.posts, None).await?
            {
                doubt = (!self.fetch_amendments(channel, oldest, give_up).await?)
                    .then_some(Doubt::Unchecked);
                stretch = cut(pager.stored(one_more).await?);
            }
        }
        if doubt.is_some() {
            self.mark_unchecked(channel, &mut stretch.posts).await?;
        }
        stretch.doubts.extend(doubt);
        Ok(stretch)
    }

    /// The posts that have these ids, each fetched from about its Unix second unless this home has it, with their edits.
    /// Those that are hidden, or do not come before `give_up` is ready, are left out.
    pub async fn fetch_posts<F: Future + Send>(
        &self,
        channel: ChannelId,
        wanted: Vec<(MessageId, u64)>,
        give_up: impl Fn() -> F,
    ) -> Result<Vec<Post>> {
        let fetches =
            wanted.iter().map(|&(id, second)| self.fetch_post(channel, id, second, give_up()));
        let fetches =
            stream::iter(Vec::from_iter(fetches)).buffer_unordered(SEARCH_FETCHES_AT_ONCE);
        fetches.try_collect::<()>().await?;
        let ids = Vec::from_iter(wanted.into_iter().map(|(id, _)| id));
        let mut posts = self.posts(ids.clone()).await?;
        if let Some(oldest) = self.mark_unchecked_beside(channel, &mut posts, None).await?
            && self.is_in_reach().await?
            && self.fetch_amendments(channel, oldest, give_up).await?
        {
            posts = self.posts(ids).await?;
        }
        posts.retain(|post| post.channel == channel);
        Ok(posts)
    }

    async fn fetch_post(
        &self,
        channel: ChannelId,
        id: MessageId,
        second: u64,
        give_up: impl Future,
    ) -> Result<()> {
        let fetch = async {
            let mut until = Some(second.saturating_add(POST_SKEW_S));
            while until.is_some_and(|until| until >= second.saturating_sub(POST_SKEW_S))
                && !self.read(move |reader| reader.has_post(id)).await?
                && self.is_in_reach().await?
            {
                until = self.fetch_history(channel, until, POST_FETCH).await?.next;
            }
            Ok(())
        };
        tokio::select! {
            fetched = fetch => fetched,
            _ = give_up => Ok(()),
        }
    }

    async fn is_in_reach(&self) -> Result<bool> {
        Ok(Connection::from(self.stored_snapshot().await?.status).connected > 0)
    }
}
