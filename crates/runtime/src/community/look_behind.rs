//! What lies before a page can change it. A post that was sent twice belongs at its first copy.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use folkmoot_client::Cause;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::timeline::Post;
use futures_util::future::try_join_all;

use super::Community;
use crate::Result;
use crate::limits::{LOOK_BEHIND_S, LOOKS_BEHIND, POST_FETCH, POST_SKEW_S, PROMPTLY_SENT_MS};

impl Community {
    /// Fetches the seconds in which such posts would be, unless this home has them. Says whether the page has changed.
    pub(super) async fn look_behind<F: Future>(
        &self,
        channel: ChannelId,
        page: &[Post],
        give_up: impl FnOnce() -> F,
    ) -> Result<bool> {
        let Some(oldest) = page.first().map(|post| post.cursor().second()) else {
            return Ok(false);
        };
        let mut wanted = Vec::from_iter(page.iter().filter_map(first_copy_seconds).flatten());
        wanted.retain(|seconds| *seconds.start() < oldest);
        if wanted.is_empty() {
            return Ok(false);
        }
        let (gaps, mut ends) = (self.gaps(channel).await?, BTreeSet::new());
        for gap in gaps.iter().filter(|gap| gap.cause == Cause::Unfetched && gap.from < oldest) {
            let within =
                wanted.iter().filter(|it| gap.from <= *it.end() && *it.start() <= gap.until);
            ends.extend(
                within.map(|seconds| gap.until.min(*seconds.end()).min(oldest.saturating_sub(1))),
            );
        }
        if ends.is_empty() {
            return Ok(false);
        }
        let ends = ends.into_iter().rev().take(LOOKS_BEHIND);
        let fetches =
            Vec::from_iter(ends.map(|end| self.fetch_history(channel, Some(end), POST_FETCH)));
        tokio::select! {
            fetched = try_join_all(fetches) => if let Err(error) = fetched {
                tracing::warn!("cannot look behind a page: {error}");
            },
            _ = give_up() => {}
        }
        let now = self.posts(page.iter().map(|post| post.id).collect()).await?;
        Ok(!now.iter().map(Post::cursor).eq(page.iter().map(Post::cursor)))
    }
}

/// A first copy will have left as the post was written, or shortly before this one did.
fn first_copy_seconds(post: &Post) -> Option<[RangeInclusive<u64>; 2]> {
    let written_ms = post.id.written_ms(post.at_ms);
    let (written, sent) = (written_ms / 1000, post.cursor().second());
    (written_ms.saturating_add(PROMPTLY_SENT_MS) < post.at_ms).then(|| {
        [
            written..=sent.min(written.saturating_add(POST_SKEW_S)),
            written.max(sent.saturating_sub(LOOK_BEHIND_S))..=sent,
        ]
    })
}
