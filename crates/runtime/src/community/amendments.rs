//! Fetching the edits and deletions that lie in a channel's gaps, before the posts that they may change are shown.

use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Command, Outcome};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::history::Doubt;
use folkmoot_session::timeline::{Cursor, Post};

use super::Community;
use crate::Result;
use crate::limits::{AMENDMENT_SKEW_S, AMENDMENT_TRIES, POST_SKEW_S};
use crate::store::{Job, Span};

/// The Unix second from which a post may have edits or a deletion. A copy that was sealed again is dated after those.
pub(super) fn amendable_from(post: Cursor) -> u64 {
    post.second().min(post.id.written_ms(post.at_ms) / 1000 + POST_SKEW_S)
}

#[test]
fn a_copy_is_amendable_from_when_it_was_written() {
    let id = folkmoot_protocol::ids::MessageId([0; _]);
    assert_eq!(
        [1_000, 600_000].map(|at_ms| amendable_from(Cursor { at_ms, id })),
        [1, POST_SKEW_S]
    );
}

impl Community {
    /// Sets [`Post::unchecked`] on posts of one channel, by what the disk has. It asks no relay.
    pub async fn mark_unchecked(&self, channel: ChannelId, posts: &mut [Post]) -> Result<()> {
        self.mark_unchecked_beside(channel, posts, None).await.map(drop)
    }

    /// The same for replies that have just come live, of which only the quotes can be out of date. Returns whether any is.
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
        Ok(self.mark_unchecked_beside(channel, replies, Some(first..=u64::MAX)).await?.is_some())
    }

    /// The caller answers for the `given` Unix seconds. Returns the second of the oldest text that may be out of date.
    pub(super) async fn mark_unchecked_beside(
        &self,
        channel: ChannelId,
        posts: impl IntoIterator<Item = &mut Post>,
        given: Option<RangeInclusive<u64>>,
    ) -> Result<Option<u64>> {
        let posts = Vec::from_iter(posts);
        let mut gaps = self.gaps(channel).await?;
        let amended = self.read(move |reader| reader.archive.amended(channel)).await?;
        for seconds in given.into_iter().chain(amended.map(|span| span.from..=span.until)) {
            gaps.close(&seconds, |_| true);
        }
        let open = gaps.iter().filter(|gap| gap.is_firm() && !gap.is_final());
        let last_open = open.map(|gap| gap.until).max();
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
        Ok(unchecked.min())
    }

    /// Stores the edits and deletions of a channel's posts from the Unix second `oldest` on. `give_up` is called before each
    /// request, and says when to stop. Returns whether all have come.
    pub async fn fetch_amendments<F: Future>(
        &self,
        channel: ChannelId,
        oldest: u64,
        give_up: impl FnMut() -> F,
    ) -> Result<bool> {
        let known = self.read(move |reader| reader.archive.amended(channel)).await?;
        let from = self.extend_amended(vec![channel], known, oldest, give_up).await;
        Ok(from.is_some_and(|from| from <= oldest))
    }

    /// Extends what is `known` of these channels to the present, and then back to the Unix second `oldest`. Gives the second
    /// from which they are now up to date.
    pub(super) async fn extend_amended<F: Future>(
        &self,
        channels: Vec<ChannelId>,
        mut known: Option<Span>,
        oldest: u64,
        mut give_up: impl FnMut() -> F,
    ) -> Option<u64> {
        let oldest = oldest.saturating_sub(AMENDMENT_SKEW_S);
        let (mut span, mut failures): (Option<Span>, _) = (None, 0);
        while span.is_none_or(|span| span.from > oldest) && failures < AMENDMENT_TRIES {
            let since = known.map_or(oldest, |known| known.until);
            let until = span.map(|span| span.from - 1);
            let command = Command::FindAmendments { channels: channels.clone(), since, until };
            let page = tokio::select! {
                biased;
                _ = give_up() => break,
                page = self.fetch_amendments_page(command) => page,
            };
            let Ok(whole) = page else {
                failures += 1;
                continue;
            };
            let mut reached = Span { from: whole.from, until: span.unwrap_or(whole).until };
            if let Some(known) = known.take_if(|known| reached.from <= known.until) {
                reached = Span {
                    from: known.from.min(reached.from),
                    until: known.until.max(reached.until),
                };
            }
            span = Some(reached);
        }
        for channel in channels {
            self.0.dispatch.store.message_writer.send(Job::Amended(channel, span?));
        }
        span.map(|span| span.from)
    }

    /// Gives the seconds of which all is then stored. A disk that cannot take it is no reason to show nothing.
    pub(super) async fn fetch_amendments_page(
        &self,
        command: Command,
    ) -> std::result::Result<Span, Doubt> {
        let writer = &self.0.dispatch.store.message_writer;
        let dropped = writer.dropped();
        match self.task(command).await {
            Ok(Outcome::Amendments { whole, key_gap }) if writer.dropped() == dropped => {
                match (whole, key_gap) {
                    (Some(whole), _) => Ok(Span { from: *whole.start(), until: *whole.end() }),
                    (None, Some(Cause::NoKey)) => Err(Doubt::NoKey),
                    (None, Some(_)) => Err(Doubt::UnknownAddress),
                    (None, None) => Err(Doubt::TimedOut),
                }
            }
            Ok(_) => Err(Doubt::TimedOut),
            Err(error) => {
                tracing::warn!("cannot look for edits and deletions: {error}");
                Err(Doubt::TimedOut)
            }
        }
    }
}
