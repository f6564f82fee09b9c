//! Relays cannot tell reactions from posts, so a post's reactions are whole only once every later message has been fetched.

use folkmoot_client::{Gap, Gaps};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::timeline::Post;
use tokio::sync::Notify;

use super::Community;
use super::amendments::amendable_from;
use crate::Result;
use crate::limits::{REACTION_FETCH, SEARCH_FETCH};

/// Sets [`Post::reactions_unchecked`] on posts of a channel that has these gaps.
pub(super) fn mark<'a>(posts: impl IntoIterator<Item = &'a mut Post>, gaps: &Gaps) {
    let last = gaps.iter().filter(|gap| gap.is_unasked()).map(|gap| gap.until).max();
    for post in posts {
        post.reactions_unchecked = !post.deleted && Some(amendable_from(post.cursor())) <= last;
    }
}

impl Community {
    /// Fetches the newest messages in these gaps, and takes the seconds that it has been through out of them.
    pub(super) async fn fetch_reactions(&self, channel: ChannelId, left: &mut Gaps) {
        let (gaps, mut last, mut allowed) = (left.clone(), Some(u64::MAX), REACTION_FETCH);
        while allowed > 0
            && let Some(until) =
                last.and_then(|last| gaps.within(&(0..=last)).iter().map(|gap| gap.until).max())
        {
            // Most gaps have little in them.
            let is_new = gaps.iter().any(|gap| gap.until == until);
            let count = if is_new { allowed.min(*SEARCH_FETCH.start()) } else { allowed };
            let until = Some(until).filter(|&until| until < u64::MAX);
            match self.fetch_history(channel, until, count).await {
                Ok(fetched) => {
                    left.close(&fetched.seconds(until), |_| true);
                    (last, allowed) = (fetched.next, allowed - count);
                }
                Err(error) => return tracing::debug!("cannot look for reactions: {error}"),
            }
        }
    }

    /// Goes on for the posts that a read has left with [`Post::reactions_unchecked`], page by page. `give_up` is called
    /// before each, and says when to stop. Another call carries on from there.
    pub async fn check_reactions<F: Future>(
        &self,
        channel: ChannelId,
        posts: &mut [Post],
        mut give_up: impl FnMut() -> F,
    ) -> Result<()> {
        let mut marked = Vec::from_iter(posts.iter_mut().filter(|post| post.reactions_unchecked));
        let Some(oldest) = marked.iter().map(|post| amendable_from(post.cursor())).min() else {
            return Ok(());
        };
        let gaps = self.gaps(channel).await?.within(&(oldest..=u64::MAX));
        let (mut gaps, mut reached) =
            (Gaps::from_iter(gaps.into_iter().filter(Gap::is_unasked)), None);
        let paged = Notify::new();
        let note = |_, _| paged.notify_one();
        let stall = async {
            loop {
                tokio::select! {
                    () = paged.notified() => {}
                    _ = give_up() => break,
                }
            }
        };
        tokio::select! {
            fetched = self.fetch_gaps(channel, &gaps, usize::MAX, &mut reached, &note) => {
                _ = fetched.inspect_err(|error| tracing::debug!("cannot look for reactions: {error}"));
            }
            () = stall => {}
        }
        reached.inspect(|&reached| gaps.close(&(reached..=u64::MAX), |_| true));
        let stored = self.posts(marked.iter().map(|post| post.id).collect()).await?;
        let mut stored =
            foldhash::HashMap::from_iter(stored.into_iter().map(|it| (it.id, it.reactions)));
        for post in &mut marked {
            post.reactions = stored.remove(&post.id).unwrap_or_default();
        }
        mark(marked, &gaps);
        Ok(())
    }
}
