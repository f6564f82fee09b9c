//! Fetching the edits and deletions that lie in a channel's gaps, before the posts that they may change are shown.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Command, Gap, GapChange, Gaps, Outcome};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::timeline::{Cursor, Post};

use super::{Community, reactions};
use crate::Result;
use crate::limits::{AMENDMENT_SKEW_S, AMENDMENT_TRIES, POST_SKEW_S};
use crate::store::{Job, Stream};

/// The Unix second from which a post may have edits or a deletion. A copy that was sealed again is dated after those.
pub(super) fn amendable_from(post: Cursor) -> u64 {
    post.second().min((post.id.written_ms(post.at_ms) / 1000).saturating_add(POST_SKEW_S))
}

#[test]
fn a_copy_is_amendable_from_when_it_was_written() {
    let id = folkmoot_protocol::ids::MessageId([0; _]);
    assert_eq!(
        [1_000, 600_000].map(|at_ms| amendable_from(Cursor { at_ms, id })),
        [1, POST_SKEW_S]
    );
}

/// What one request for edits and deletions, or for a thread, has stored.
pub(super) struct Searched {
    /// These are as in [`Outcome::Amendments`].
    pub whole: RangeInclusive<u64>,
    pub left: BTreeMap<ChannelId, Gaps>,
}

/// The first Unix second of those gaps that asking may close.
pub(super) fn first_open(gaps: &Gaps) -> Option<u64> {
    gaps.iter().find(|gap| !gap.is_final()).map(|gap| gap.from)
}

impl Community {
    /// Sets [`Post::unchecked`] and [`Post::reactions_unchecked`] on posts of one channel, by what the disk has. It asks no relay.
    pub async fn mark_unchecked(&self, channel: ChannelId, posts: &mut [Post]) -> Result<()> {
        reactions::mark(&mut *posts, &self.gaps(channel).await?);
        self.mark_unchecked_beside(channel, posts, None, None).await.map(drop)
    }

    /// The same for replies that have just come live, of which only the quotes can be out of date. Returns whether to ask for that.
    pub async fn mark_unchecked_quotes(
        &self,
        channel: ChannelId,
        posts: &mut [Post],
    ) -> Result<bool> {
        let replies =
            Vec::from_iter(posts.iter_mut().filter(|post| post.live && post.reply_to.is_some()));
        let Some(first) = replies.iter().map(|post| post.cursor().second()).min() else {
            return Ok(false);
        };
        let gaps = self.mark_unchecked_beside(channel, replies, Some(first..=u64::MAX), None);
        Ok(first_open(&gaps.await?).is_some())
    }

    /// Where edits and deletions of a channel may be missing, for an answer that has `fetched` them from that Unix second on.
    pub(super) async fn edit_gaps(&self, channel: ChannelId, fetched: Option<u64>) -> Result<Gaps> {
        let all = self.gaps(channel).await?;
        let mut gaps = self.gaps_in(channel, Stream::Amendments).await?;
        if let Some(from) = fetched {
            gaps = gaps.after_fetching(&(from..=u64::MAX));
        }
        Ok(gaps.shared_with(&all))
    }

    /// The caller answers for the `given` Unix seconds, and `fetched` is as for [`Self::edit_gaps`]. Gives the gaps that leave some
    /// post unchecked.
    pub(super) async fn mark_unchecked_beside(
        &self,
        channel: ChannelId,
        posts: impl IntoIterator<Item = &mut Post>,
        given: Option<RangeInclusive<u64>>,
        fetched: Option<u64>,
    ) -> Result<Gaps> {
        let posts = Vec::from_iter(posts);
        let mut gaps = self.edit_gaps(channel, fetched).await?;
        given.inspect(|given| gaps.close(given, |_| true));
        let last_open = gaps.iter().map(|gap| gap.until).max();
        let quoted = self.posts(posts.iter().filter_map(|post| post.reply_to).collect()).await?;
        let quoted = quoted.iter().filter(|first| first.channel == channel && !first.deleted);
        let quoted: foldhash::HashMap<_, _> =
            quoted.map(|first| (first.id, amendable_from(first.cursor()))).collect();
        let unchecked = posts.into_iter().filter_map(|post| {
            let quote = post.reply_to.and_then(|id| quoted.get(&id).copied());
            let second = amendable_from(post.cursor()).min(quote.unwrap_or(u64::MAX));
            post.unchecked = !post.deleted && Some(second) <= last_open;
            post.unchecked.then_some(second)
        });
        Ok(unchecked.min().map(|oldest| gaps.within(&(oldest..=u64::MAX))).unwrap_or_default())
    }

    /// Fetches the edits, deletions and reactions that these posts and their quotes may lack, outside the `given` Unix seconds.
    /// Gives the gaps that still leave some of them unchecked.
    pub(super) async fn check<F: Future>(
        &self,
        channel: ChannelId,
        posts: &mut Vec<Post>,
        given: Option<RangeInclusive<u64>>,
        mut give_up: impl FnMut() -> F,
    ) -> Result<Gaps> {
        let gaps = self.mark_unchecked_beside(channel, &mut *posts, given.clone(), None).await?;
        let mut unfetched = self.gaps(channel).await?;
        given.iter().for_each(|given| unfetched.close(given, |_| true));
        let standing = posts.iter().filter(|post| !post.deleted);
        let oldest = standing.map(|post| amendable_from(post.cursor())).min();
        let later = oldest.into_iter().flat_map(|oldest| unfetched.within(&(oldest..=u64::MAX)));
        let mut later = Gaps::from_iter(later.filter(|gap| gap.is_firm() && !gap.is_final()));
        if first_open(&gaps).is_none() && !later.iter().any(Gap::is_unasked) {
            return Ok(gaps);
        }
        let open = self.gaps_in(channel, Stream::Amendments).await?;
        let stop = give_up();
        let reactions = async {
            tokio::select! {
                biased;
                () = self.fetch_reactions(channel, &mut later) => {}
                _ = stop => {}
            }
        };
        let edits =
            async { self.fill_amendments(vec![channel], &open, first_open(&gaps)?, give_up).await };
        let (fetched, ()) = tokio::join!(edits, reactions);
        // One that has moved meanwhile keeps its place, since the next page goes on from there.
        let dates = foldhash::HashMap::from_iter(posts.iter().map(|post| (post.id, post.at_ms)));
        *posts = self.posts(posts.iter().map(|post| post.id).collect()).await?;
        posts.iter_mut().for_each(|post| post.at_ms = dates[&post.id]);
        reactions::mark(&mut *posts, &later);
        self.mark_unchecked_beside(channel, posts, given, fetched).await
    }

    /// Stores the edits and deletions of a channel's posts from the Unix second `oldest` on. `give_up` is called before each
    /// request, and says when to stop. Returns whether all have come.
    pub async fn fetch_amendments<F: Future>(
        &self,
        channel: ChannelId,
        oldest: u64,
        give_up: impl FnMut() -> F,
    ) -> Result<bool> {
        let open = self.gaps_in(channel, Stream::Amendments).await?;
        let fetched = self.fill_amendments(vec![channel], &open, oldest, give_up).await;
        Ok(self.edit_gaps(channel, fetched).await?.within(&(oldest..=u64::MAX)).is_empty())
    }

    /// The same for the quotes of replies that [`Self::mark_unchecked_quotes`] has marked, which it then marks afresh.
    pub async fn check_quotes<F: Future>(
        &self,
        channel: ChannelId,
        posts: &mut [Post],
        give_up: impl FnMut() -> F,
    ) -> Result<()> {
        let open = self.gaps_in(channel, Stream::Amendments).await?;
        let fetched = self.fill_amendments(vec![channel], &open, 0, give_up).await;
        let marked = posts.iter_mut().filter(|post| post.unchecked);
        self.mark_unchecked_beside(channel, Vec::from_iter(marked), None, fetched).await.map(drop)
    }

    /// Asks once for each of the `open` gaps that these channels have in [`Stream::Amendments`], back to the Unix second
    /// `oldest`. Gives the second that it has reached.
    pub(super) async fn fill_amendments<F: Future>(
        &self,
        channels: Vec<ChannelId>,
        open: &Gaps,
        oldest: u64,
        mut give_up: impl FnMut() -> F,
    ) -> Option<u64> {
        let writer = &self.0.dispatch.store.message_writer;
        let oldest = oldest.saturating_sub(AMENDMENT_SKEW_S);
        // As one cause, those that touch take one request.
        let open = open.iter().filter(|gap| !gap.is_final());
        let open = Gaps::from_iter(open.map(|gap| Gap { cause: Cause::Unfetched, ..*gap }));
        let (mut reached, mut failures) = (None::<u64>, 0);
        while failures < AMENDMENT_TRIES
            && let Some(last) = reached.map_or(Some(u64::MAX), |first| first.checked_sub(1))
            && let Some(gap) = open.within(&(oldest..=last)).into_iter().next_back()
        {
            let (since, until) = (gap.from, Some(gap.until).filter(|&until| until < u64::MAX));
            let command = Command::FindAmendments { channels: channels.clone(), since, until };
            let page = tokio::select! {
                biased;
                _ = give_up() => break,
                page = self.fetch_amendments_page(command) => page,
            };
            let Some(Searched { whole, left }) = page.filter(|it| *it.whole.start() <= last) else {
                failures += 1;
                continue;
            };
            reached = Some(*whole.start());
            // More can still come for the last few seconds.
            let recent = Gap {
                from: whole.end().saturating_add(1),
                until: u64::MAX,
                cause: Cause::Unfetched,
            };
            for (channel, mut left) in left {
                left.extend([recent.clone()]);
                let seconds = *whole.start()..=gap.until;
                let left = Vec::from_iter(left.within(&seconds));
                writer.send(Job::AmendmentGaps(channel, GapChange::Fetched { seconds, left }));
            }
        }
        // What is left is known only from the store.
        writer.flush().await.ok().and(reached)
    }

    /// Nothing if too few relays have answered. A disk that cannot take it is no reason to show nothing.
    pub(super) async fn fetch_amendments_page(&self, command: Command) -> Option<Searched> {
        let writer = &self.0.dispatch.store.message_writer;
        let dropped = writer.dropped();
        match self.task(command).await {
            Ok(Outcome::Amendments { whole, left }) if writer.dropped() == dropped => {
                Some(Searched { whole: whole?, left })
            }
            Ok(_) => None,
            Err(error) => {
                tracing::warn!("cannot look for edits and deletions: {error}");
                None
            }
        }
    }
}
