//! Fetching a post that this home lacks, and to which an edit has added a mention of the member.

use std::future::pending;

use folkmoot_client::{Gap, Gaps};
use folkmoot_session::timeline::AbsentMention;

use super::Community;
use crate::Result;
use crate::limits::POST_SKEW_S;
use crate::store::{Job, Reader};

impl Community {
    /// For a post from a time that the member cannot read, all the time until the edit is searched. If it is not there, the
    /// mention is dropped.
    pub async fn fetch_mention(&self, mention: AbsentMention) -> Result<()> {
        let AbsentMention { channel, post, edited_ms } = mention;
        let has_come = || self.read(move |reader| reader.has_post(post));
        // A post that waited in an outbox is dated long after its writing.
        let [written, edited] = [post.written_ms(edited_ms), edited_ms].map(|ms| ms / 1000);
        for second in [written, edited] {
            if !has_come().await? {
                self.fetch_posts(channel, vec![(post, second)], pending::<()>).await?;
            }
        }
        let seconds =
            written.min(edited).saturating_sub(POST_SKEW_S)..=edited.saturating_add(POST_SKEW_S);
        let unread = async || -> Result<Gaps> {
            let gaps = self.gaps(channel).await?.within(&seconds);
            Ok(gaps.into_iter().filter(Gap::is_firm).collect())
        };
        if has_come().await? || !self.read(move |reader| reader.awaits_post(post)).await? {
            return Ok(());
        }
        self.fetch_gaps(channel, &unread().await?, usize::MAX, &mut None, &|_, _| ()).await?;
        if unread().await?.is_empty() && !has_come().await? {
            self.0.dispatch.store.message_writer.store(Job::Seen(post)).await?;
        }
        Ok(())
    }

    /// The same for the mentions that do not count until their posts have come.
    pub(super) async fn fetch_awaited_mentions(&self) -> Result<()> {
        for mention in self.read(Reader::awaited_mentions).await? {
            self.fetch_mention(mention).await?;
        }
        Ok(())
    }
}
