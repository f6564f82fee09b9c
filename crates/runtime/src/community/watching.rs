//! Notifications to devices whose app is closed.

use folkmoot_client::{Client, Wants, Watching};
use folkmoot_feeds::push::Sounding;
use folkmoot_protocol::bells::Heard;
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::message::Body;

use super::Community;
use crate::Result;
use crate::driver::{Clock, SystemClock};
use crate::limits::{WATCHED_THREADS, WATCHED_THREADS_MS};
use crate::store::Reader;

impl Community {
    /// What to give this device's watchers. It includes the threads that the member has lately written in.
    pub async fn watch(
        &self,
        muted: Vec<ChannelId>,
        chosen: Vec<ChannelId>,
    ) -> Result<(Wants, Watching)> {
        let since_ms = SystemClock::default().now().unix_ms.saturating_sub(WATCHED_THREADS_MS);
        let threads =
            self.read(move |reader| reader.own_threads(since_ms, WATCHED_THREADS)).await?;
        let wants = Wants { muted, chosen, threads };
        let watch = move |client: &mut folkmoot_client::Client, _| {
            client.watch(&wants).map(|watching| (wants, watching))
        };
        Ok(self.0.handle.call(watch).await??)
    }

    /// `None` if the payload of a push is junk.
    pub async fn open_push(&self, payload: &[u8]) -> Result<Option<Heard>> {
        let opener = self.0.handle.call(|client, _| client.push_opener()).await?;
        Ok(Sounding::from_payload(payload).and_then(|(.., sounding)| opener.open(&sounding)))
    }

    /// An answer notifies the authors of the post and of the thread that it answers, whether or not it mentions them.
    pub(super) async fn note_answered(&self, body: &Body) -> Result<()> {
        for id in Vec::from_iter(answered(body)) {
            // The post is sent even if the store cannot be read.
            if let Ok(Some(post)) = self.post(id).await {
                self.0.handle.post(move |client, _| client.note_answered(id, post.author))?;
            }
        }
        Ok(())
    }
}

/// The same for the answers that an earlier run has left in the queue.
pub(super) fn note_queued_answers(client: &mut Client, reader: &Reader) {
    let queued = client.outbox();
    for id in queued.iter().rev().flat_map(|(content, _)| answered(&content.body)) {
        if let Ok(Some(post)) = reader.post(id) {
            client.note_answered(id, post.author);
        }
    }
}

fn answered(body: &Body) -> impl Iterator<Item = MessageId> {
    body.post().into_iter().flat_map(|post| [post.reply_to, post.thread]).flatten()
}
