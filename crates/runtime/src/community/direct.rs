//! Direct conversations. Once one has an id, it is written to and read like any channel.

use folkmoot_client::{Command, Conversation, Hold, Membership, OlderRequests, Status};
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::message::Body;
use folkmoot_session::history::{Doubt, Request};
use folkmoot_session::timeline::Page;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Community;
use crate::host::{Instant, sleep_until, timeout};
use crate::limits::{NAME_CHECK_CHANNELS, NAME_CHECK_POSTS, SALVAGE_WAIT, STATUS_POLL};
use crate::{Error, Result};

impl Community {
    /// Tells the member's other devices to look at their shelves, where her name has this date. Says whether she can send here.
    pub async fn beckon(&self, named_ms: u64) -> Result<bool> {
        Ok(self.0.handle.call(move |client, now| client.beckon(now, named_ms)).await?)
    }

    pub async fn beckoned(&self) -> Result<folkmoot_client::Beckoned> {
        Ok(self.0.handle.call(|client, _| client.beckoned()).await?)
    }

    /// The id of the conversation with a member. Asking for it tells nobody anything.
    pub async fn conversation(&self, peer: MemberKey) -> Result<ChannelId> {
        let find = move |client: &mut folkmoot_client::Client, now| {
            if client.view().conversation_with(peer).is_none() {
                client.handle_command(now, Command::Converse { peer, stance: None })?;
            }
            let found = client.view().conversation_with(peer);
            Ok(found.expect("it has just been made known").channel)
        };
        self.0.handle.call(find).await?
    }

    /// [`Self::send`] in the conversation with a member. They see the first as a request.
    pub async fn dm(&self, peer: MemberKey, body: Body) -> Result<MessageId> {
        self.send(self.conversation(peer).await?, body).await
    }

    /// Opens, closes or blocks a conversation, on all of the member's devices. The other is not told.
    pub async fn decide(&self, peer: MemberKey, stance: Stance) -> Result<()> {
        self.command(Command::Converse { peer, stance: Some(stance) }).await.map(drop)
    }

    /// All that this home knows of, the last used first.
    pub async fn conversations(&self) -> Result<Vec<Conversation>> {
        Ok(self.view().await?.conversations())
    }

    /// Fetches a page of the requests from before a Unix second that are not among those, for lack of room. It stores none.
    pub async fn older_requests(&self, before: Option<u64>) -> Result<OlderRequests> {
        let handle = &self.0.handle;
        let number =
            handle.call(move |client, now| client.seek_older_requests(now, before)).await?;
        loop {
            match handle.call(move |client, _| client.take_older_requests(number)).await? {
                Some(page) => return Ok(page),
                None => _ = timeout(STATUS_POLL, self.0.dispatch.status_changed.notified()).await,
            }
        }
    }

    /// Waits until the relays have told of every conversation and block, if they can. Returns whether they have.
    pub async fn until_conversations_are_known(&self) -> Result<bool> {
        let is_hopeless = |status: &Status| match (status.membership, &status.hold) {
            (_, Some(Hold::Offline { .. })) => true,
            (Membership::Member | Membership::Unknown, hold) => *hold == Some(Hold::NoKey),
            (
                Membership::Left | Membership::Kicked | Membership::Banned | Membership::Unbanned,
                _,
            ) => !status.busy,
            _ => true,
        };
        self.0.handle.call(|client, now| client.seek_conversations(now)).await?;
        let status = self.until(|status| status.knows_conversations || is_hopeless(status)).await?;
        timeout(SALVAGE_WAIT, self.until_salvaged()).await.unwrap_or(Ok(()))?;
        Ok(status.knows_conversations)
    }

    /// Waits for a first try at the relays that the community has left, and until the present ones have what that brought.
    async fn until_salvaged(&self) -> Result<()> {
        let mut has_begun = false;
        while self
            .0
            .handle
            .call(move |client, _| {
                client.salvage().is_some_and(|salvage| salvage.is_new)
                    || has_begun && client.is_carrying()
            })
            .await?
        {
            has_begun = true;
            _ = timeout(STATUS_POLL, self.0.dispatch.status_changed.notified()).await;
        }
        Ok(())
    }

    /// Reads on where [`Self::resolve`] has stopped so as not to hold up a ban. Says whether it has all posts.
    pub async fn read_all_names(&self, patience: std::time::Duration) -> Result<bool> {
        let (view, deadline) = (self.latest_view().await?, Instant::now() + patience);
        let mut channels = Vec::from_iter(view.channels().iter().map(|channel| channel.id));
        channels.retain(|&channel| view.is_in(channel, view.me()));
        if !self.status().await?.caught_up {
            return Ok(false);
        }
        let reads = stream::iter(channels).map(|channel| self.read_through(channel, deadline));
        reads.buffer_unordered(NAME_CHECK_CHANNELS).try_all(std::future::ready).await
    }

    async fn read_through(&self, channel: ChannelId, deadline: Instant) -> Result<bool> {
        let (mut page, limit) = (Page::Newest, NAME_CHECK_POSTS);
        while Instant::now() < deadline {
            let request = Request { page, limit, enough: limit, batch: limit };
            let read = self.history(channel, request, move |_| sleep_until(deadline)).await?;
            let is_whole = read.doubts.iter().all(|&doubt| doubt == Doubt::Lost);
            match read.posts.first() {
                Some(oldest) if is_whole && read.more => page = Page::Before(oldest.cursor()),
                _ => return Ok(is_whole && !read.more),
            }
        }
        Ok(false)
    }

    /// Call it before a staff action that would name a post in the log, which every member can read.
    pub async fn ensure_not_direct(&self, post: MessageId) -> Result<()> {
        let view = self.latest_view().await?;
        match self.post(post).await?.and_then(|post| view.conversation(post.channel)) {
            Some(_) => Err(Error::invalid("staff have no powers over direct messages")),
            None => Ok(()),
        }
    }
}
