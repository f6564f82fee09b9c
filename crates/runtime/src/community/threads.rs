//! Threads, and single posts that a pin or a link names.

use std::ops::RangeInclusive;

use folkmoot_client::{Command, Gaps};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_session::history::{Connection, Doubt, Request, Stretch};
use folkmoot_session::timeline::{Page, Part, Post, Replies};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Community;
use super::amendments::Searched;
use super::pager::Pager;
use crate::Result;
use crate::driver::{Clock, SystemClock};
use crate::limits::{AMENDMENT_TRIES, POST_FETCH, POST_SKEW_S, SEARCH_FETCHES_AT_ONCE};
use crate::store::Job;

/// What a fetch has gone without.
#[derive(Debug, Default)]
struct Lack {
    /// Why it did not get to its end.
    stopped: Option<Doubt>,
    gaps: Gaps,
}

impl Lack {
    fn stopped(doubt: Doubt) -> Self {
        Self { stopped: Some(doubt), ..Self::default() }
    }

    fn add(&mut self, other: Self) {
        self.stopped = self.stopped.or(other.stopped);
        self.gaps.extend(other.gaps);
    }
}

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

    /// Has a mention count as read, and leaves its channel's mark where it is.
    pub async fn mark_seen(&self, post: MessageId) -> Result<()> {
        self.0.dispatch.store.message_writer.store(Job::Seen(post)).await
    }

    /// The Unix millisecond up to which the member has read a thread.
    pub async fn thread_mark(&self, channel: ChannelId, root: MessageId) -> Result<u64> {
        self.read(move |reader| reader.thread_mark(channel, root)).await
    }

    /// A page of a thread, with its root. It reads the thread's own address, and not the whole channel.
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
        until = self.until_leaving(channel, until).await?.map(|until| until.max(since));
        let (mut lack, mut failures) = (Lack::stopped(Doubt::Offline), 0);
        while failures < AMENDMENT_TRIES && self.is_in_reach().await? {
            lack.stopped = Some(Doubt::TimedOut);
            let fetch =
                self.fetch_amendments_page(Command::FindThread { channel, root, since, until });
            let searched = tokio::select! {
                searched = fetch => searched,
                _ = give_up() => break,
            };
            let goes_back = |it: &Searched| until.is_none_or(|until| *it.whole.start() <= until);
            let Some(Searched { whole, left }) = searched.filter(goes_back) else {
                failures += 1;
                continue;
            };
            let from = *whole.start();
            lack.gaps.extend(left.into_values().flatten());
            self.0.dispatch.store.message_writer.flush().await?;
            let so_far = cut(pager.stored(one_more).await?);
            if from <= since || so_far.more && from <= *so_far.seconds(page).start() {
                lack.stopped = None;
                break;
            }
            until = Some(from.saturating_sub(1));
        }

        let mut stretch = cut(pager.stored(one_more).await?);
        let correction_ms = self.clock_correction_ms().await?;
        let now_ms = SystemClock::default().now().unix_ms.saturating_add_signed(correction_ms);
        let near_ms = stretch.posts.first().map_or(now_ms, |post| post.at_ms);
        let written = root.written_ms(near_ms).min(near_ms) / 1000;
        lack.gaps = lack.gaps.within(&stretch.seconds(page)).within(&(written..=u64::MAX));
        if lack.stopped.is_none() {
            lack.add(self.fetch_root(channel, root, written..=near_ms / 1000, &mut give_up).await?);
            stretch = cut(pager.stored(one_more).await?);
        }
        let of_edits = match lack.stopped {
            None => self.check(channel, &mut stretch.posts, None, give_up).await?,
            Some(_) => self.mark_unchecked_beside(channel, &mut stretch.posts, None, None).await?,
        };
        let doubts = Doubt::all(lack.stopped, &lack.gaps, &of_edits);
        Ok(Stretch { stopped: lack.stopped, doubts, ..stretch })
    }

    /// The Unix `seconds` reach from when it was written to the thread's oldest post at hand, or else to the present.
    async fn fetch_root<F: Future>(
        &self,
        channel: ChannelId,
        root: MessageId,
        seconds: RangeInclusive<u64>,
        give_up: &mut impl FnMut() -> F,
    ) -> Result<Lack> {
        let (written, oldest) = seconds.clone().into_inner();
        let lack = self.fetch_post(channel, root, written..=written, give_up()).await?;
        // It is dated when it was sent, which may be long after it was written.
        let later =
            self.gaps(channel).await?.within(&(written.saturating_add(POST_SKEW_S)..=oldest));
        if lack.stopped.is_some() || later.is_empty() {
            return Ok(lack);
        }
        self.fetch_post(channel, root, seconds, give_up()).await
    }

    /// The posts that have these ids, each fetched from about its Unix second unless this home has it, with their edits.
    /// Those that are hidden are left out. If one, or an edit or deletion of one, could not be fetched, there is a doubt.
    pub async fn fetch_posts<F: Future + Send>(
        &self,
        channel: ChannelId,
        wanted: Vec<(MessageId, u64)>,
        give_up: impl Fn() -> F,
    ) -> Result<(Vec<Post>, Vec<Doubt>)> {
        self.check_lines(Some(channel)).await?;
        let fetches = wanted
            .iter()
            .map(|&(id, second)| self.fetch_post(channel, id, second..=second, give_up()));
        let fetches =
            stream::iter(Vec::from_iter(fetches)).buffer_unordered(SEARCH_FETCHES_AT_ONCE);
        let mut lack = Lack::default();
        fetches.try_collect::<Vec<_>>().await?.into_iter().for_each(|each| lack.add(each));
        let mut posts = self.posts(wanted.into_iter().map(|(id, _)| id).collect()).await?;
        posts.retain(|post| post.channel == channel);
        let of_edits = match self.is_in_reach().await? {
            true => self.check(channel, &mut posts, None, give_up).await?,
            false => self.mark_unchecked_beside(channel, &mut posts, None, None).await?,
        };
        Ok((posts, Doubt::all(lack.stopped, &lack.gaps, &of_edits)))
    }

    /// Looks for a post in about these Unix seconds. Nothing is lacking if it has come, or is not there.
    async fn fetch_post(
        &self,
        channel: ChannelId,
        id: MessageId,
        seconds: RangeInclusive<u64>,
        give_up: impl Future,
    ) -> Result<Lack> {
        let seconds =
            seconds.start().saturating_sub(POST_SKEW_S)..=seconds.end().saturating_add(POST_SKEW_S);
        let fetch = async {
            let mut until = Some(*seconds.end());
            while !self.read(move |reader| reader.has_post(id)).await? {
                if until < Some(*seconds.start()) {
                    let gaps = self.gaps(channel).await?.within(&seconds);
                    return Ok(Lack { stopped: None, gaps });
                } else if !self.is_in_reach().await? {
                    return Ok(Lack::stopped(Doubt::Offline));
                }
                until = self.fetch_history(channel, until, POST_FETCH).await?.next;
            }
            Ok(Lack::default())
        };
        tokio::select! {
            fetched = fetch => fetched,
            _ = give_up => Ok(Lack::stopped(Doubt::TimedOut)),
        }
    }

    async fn is_in_reach(&self) -> Result<bool> {
        Ok(Connection::from(self.stored_snapshot().await?.status).connected > 0)
    }
}
