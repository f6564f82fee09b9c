//! Threads, and single posts that a pin or a link names.

use std::ops::RangeInclusive;

use folkmoot_client::Command;
use folkmoot_protocol::control::Field;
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
            doubt = self.fetch_root(channel, root, near_ms, &mut give_up).await?;
            stretch = cut(pager.stored(one_more).await?);
            if let Some(oldest) =
                self.mark_unchecked_beside(channel, &mut stretch.posts, None).await?
            {
                let is_checked = self.fetch_amendments(channel, oldest, give_up).await?;
                doubt = doubt.or((!is_checked).then_some(Doubt::Unchecked));
                stretch = cut(pager.stored(one_more).await?);
            }
        }
        if doubt.is_some() {
            self.mark_unchecked(channel, &mut stretch.posts).await?;
        }
        stretch.doubts.extend(doubt);
        Ok(stretch)
    }

    /// `oldest_ms` is the date of the thread's oldest post at hand. Gives the reason why the root, or any reply, may be missing.
    async fn fetch_root<F: Future>(
        &self,
        channel: ChannelId,
        root: MessageId,
        oldest_ms: u64,
        give_up: &mut impl FnMut() -> F,
    ) -> Result<Option<Doubt>> {
        let (written, oldest) =
            (root.written_ms(oldest_ms).min(oldest_ms) / 1000, oldest_ms / 1000);
        let mut doubt = self.fetch_post(channel, root, written..=written, give_up()).await?;
        // It is dated when it was sent, which may be long after it was written.
        let later = self.gaps(channel).await?.within(&(written + POST_SKEW_S..=oldest));
        if doubt.is_none() && !later.is_empty() {
            doubt = self.fetch_post(channel, root, written..=oldest, give_up()).await?;
        }
        // Only a page of the channel says what a change of relays has left behind.
        if self.latest_view().await?.authority().edits(Field::Relays, None).nth(1).is_some() {
            tokio::select! {
                fetched = self.fetch_history(channel, Some(written), 1) => { fetched?; }
                _ = give_up() => return Ok(Some(Doubt::TimedOut)),
            }
        }
        let since = self.gaps(channel).await?.within(&(written..=u64::MAX));
        let mut left = since.iter().filter_map(Doubt::of);
        Ok(doubt.or(left.find(|doubt| matches!(doubt, Doubt::Lost | Doubt::Uncarried))))
    }

    /// The posts that have these ids, each fetched from about its Unix second unless this home has it, with their edits.
    /// Those that are hidden are left out. So are those that could not be fetched, and then there is a doubt.
    pub async fn fetch_posts<F: Future + Send>(
        &self,
        channel: ChannelId,
        wanted: Vec<(MessageId, u64)>,
        give_up: impl Fn() -> F,
    ) -> Result<(Vec<Post>, Option<Doubt>)> {
        let fetches = wanted
            .iter()
            .map(|&(id, second)| self.fetch_post(channel, id, second..=second, give_up()));
        let fetches =
            stream::iter(Vec::from_iter(fetches)).buffer_unordered(SEARCH_FETCHES_AT_ONCE);
        let doubt = fetches.try_collect::<Vec<_>>().await?.into_iter().flatten().next();
        let ids = Vec::from_iter(wanted.into_iter().map(|(id, _)| id));
        let mut posts = self.posts(ids.clone()).await?;
        if let Some(oldest) = self.mark_unchecked_beside(channel, &mut posts, None).await?
            && self.is_in_reach().await?
            && self.fetch_amendments(channel, oldest, give_up).await?
        {
            posts = self.posts(ids).await?;
        }
        posts.retain(|post| post.channel == channel);
        Ok((posts, doubt))
    }

    /// Looks for a post in about these Unix seconds. Gives the reason why it may be there, though it has not come.
    async fn fetch_post(
        &self,
        channel: ChannelId,
        id: MessageId,
        seconds: RangeInclusive<u64>,
        give_up: impl Future,
    ) -> Result<Option<Doubt>> {
        let seconds =
            seconds.start().saturating_sub(POST_SKEW_S)..=seconds.end().saturating_add(POST_SKEW_S);
        let fetch = async {
            let mut until = Some(*seconds.end());
            while !self.read(move |reader| reader.has_post(id)).await? {
                if until < Some(*seconds.start()) {
                    return Ok(self
                        .gaps(channel)
                        .await?
                        .within(&seconds)
                        .iter()
                        .find_map(Doubt::of));
                } else if !self.is_in_reach().await? {
                    return Ok(Some(Doubt::Offline));
                }
                until = self.fetch_history(channel, until, POST_FETCH).await?.next;
            }
            Ok(None)
        };
        tokio::select! {
            fetched = fetch => fetched,
            _ = give_up => Ok(Some(Doubt::TimedOut)),
        }
    }

    async fn is_in_reach(&self) -> Result<bool> {
        Ok(Connection::from(self.stored_snapshot().await?.status).connected > 0)
    }
}
