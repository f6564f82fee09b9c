//! Reading one page from the disk, as often as its fetches require, so that the next page can go on from it.

use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::timeline::{Page, Paging, Post};

use super::Community;
use crate::Result;
use crate::store::Bookmark;

pub(super) struct Pager<'a> {
    community: &'a Community,
    pub channel: ChannelId,
    paging: Paging,
    page: Page,
    /// The bookmark at the anchor. It is taken before any fetch, during which another page might replace it.
    from: Option<Bookmark>,
    /// That of the last reading.
    reached: Option<Bookmark>,
}

impl<'a> Pager<'a> {
    pub async fn new(
        community: &'a Community,
        channel: ChannelId,
        paging: Paging,
        page: Page,
    ) -> Result<Self> {
        let writer = community.0.dispatch.store.message_writer.clone();
        let from = community.read(move |reader| writer.bookmark(reader, channel, paging, page));
        Ok(Self { community, channel, paging, page, from: from.await?, reached: None })
    }

    /// Oldest first.
    pub async fn stored(&mut self, limit: usize) -> Result<Vec<Post>> {
        let (from, part, page) = (self.from.clone(), (self.channel, self.paging.part), self.page);
        let read =
            self.community.read(move |reader| reader.page_from(from.as_ref(), part, page, limit));
        let (posts, reached) = read.await?;
        self.reached = Some(reached);
        Ok(posts)
    }

    /// `posts` are those of the last reading that the caller is given.
    pub fn finish(self, posts: &[Post]) {
        if let Some(reached) = self.reached {
            let writer = &self.community.0.dispatch.store.message_writer;
            writer.leave_bookmark(self.channel, self.paging, posts, &reached);
        }
    }
}
