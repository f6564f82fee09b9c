//! Listing the files of some channels, with all that an undo could bring back.
//!
//! It reads the relays afresh. The store leaves out hidden posts, and what it lacks would be lost for good.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use folkmoot_client::{Cause, Gap, Readable};
use folkmoot_protocol::ids::{ChannelId, Scope};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Community;
use crate::files::{FileError, INVENTORY_GIVES_WAY, INVENTORY_OVERLAP_S};
use crate::host::timeout;
use crate::limits::{SEARCH_FETCH, SEARCH_FETCHES_AT_ONCE};
use crate::store::{PostedBlob, Sightings};
use crate::{Error, Result, lock};

/// How much of some history has been read. Of several, the greatest counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Extent {
    Whole,
    /// Another member may be able to read more.
    LacksKeys,
    /// Asking again may bring more.
    Unread,
}

pub(super) struct Listing {
    /// Those of stored posts come first, so that a purged raid's do not take their room.
    pub blobs: Vec<PostedBlob>,
    pub scopes: BTreeMap<Scope, Extent>,
}

impl Listing {
    pub fn check_read(&self) -> Result<()> {
        match self.scopes.values().any(|&extent| extent == Extent::Unread) {
            true => {
                Err(FileError::NotCopied("part of the history could not be read".into()).into())
            }
            false => Ok(()),
        }
    }
}

pub(super) struct Inventory {
    sightings: Arc<Mutex<Sightings>>,
    /// The Unix second at which each channel was last read, and how much of it could be.
    read: BTreeMap<ChannelId, (u64, Extent)>,
    /// Former relays whose chat is on the listed ones by now, so that no post is missed if they do not answer.
    drained: Vec<String>,
    gives_way: bool,
}

impl Inventory {
    pub fn new(community: &Community, drained: Vec<String>) -> Self {
        let sightings = community.0.dispatch.store.lookouts.begin();
        Self { sightings, read: BTreeMap::new(), drained, gives_way: false }
    }

    /// One that reads slowly while the client is copying history, since the two would share the line and the processor.
    pub fn giving_way(self) -> Self {
        Self { gives_way: true, ..self }
    }

    /// Goes through those of the member's scopes that are `wanted`. Conversations go with the community's.
    ///
    /// A later call fetches only what is new, or was left unread.
    pub async fn take(
        &mut self,
        community: &Community,
        wanted: impl Fn(Scope) -> bool,
    ) -> Result<Listing> {
        let look = community.0.handle.call(|client, _| (client.readable(), client.view()));
        let ((mut readable, view), now_s) = (look.await?, community.signer().await?.now_s);
        readable.retain(|each| wanted(each.scope));
        let mut channels = BTreeMap::new();
        for Readable { scope, channels: mut own, has_all_keys } in readable.clone() {
            if scope == Scope::Community {
                own.extend(view.conversations().iter().map(|each| each.channel));
            }
            channels.extend(own.into_iter().map(|channel| (channel, (scope, has_all_keys))));
        }
        let each = channels.iter().map(|(&id, &(_, has_all))| self.read(community, id, has_all));
        let extents = stream::iter(Vec::from_iter(each)).buffer_unordered(SEARCH_FETCHES_AT_ONCE);
        let extents: Vec<_> = extents.try_collect().await?;
        let mut scopes = BTreeMap::from_iter(readable.iter().map(|it| (it.scope, Extent::Whole)));
        for (channel, extent) in extents {
            if extent == Extent::Unread || view.conversation(channel).is_none() {
                scopes.entry(channels[&channel].0).and_modify(|worst| *worst = extent.max(*worst));
            }
            if extent != Extent::Unread {
                self.read.insert(channel, (now_s, extent));
            }
        }
        let sighted = lock(&self.sightings).undeleted();
        let blobs = community.read_stored(move |reader| {
            let mut blobs = reader.blobs(false)?;
            // A stored post may be damaged, so it does not stand for the one that was just read.
            let name = |posted: &PostedBlob| (posted.post, posted.blob.id());
            let stored = BTreeSet::from_iter(blobs.iter().map(name));
            for posted in sighted {
                if !stored.contains(&name(&posted)) && !reader.is_deleted(&posted)? {
                    blobs.push(posted);
                }
            }
            blobs.retain(|posted| channels.contains_key(&posted.channel));
            Ok(blobs)
        });
        Ok(Listing { blobs: blobs.await?, scopes })
    }

    async fn read(
        &self,
        community: &Community,
        channel: ChannelId,
        has_all_keys: bool,
    ) -> Result<(ChannelId, Extent)> {
        let (read_at, mut extent) = self.read.get(&channel).copied().unwrap_or((0, Extent::Whole));
        let (since, mut until) = (read_at.saturating_sub(INVENTORY_OVERLAP_S), None);
        loop {
            if self.gives_way {
                let is_free = community.until(|status| status.copying.is_none());
                timeout(INVENTORY_GIVES_WAY, is_free).await.ok().transpose()?;
            }
            let fetched = match community.fetch_history(channel, until, *SEARCH_FETCH.end()).await {
                Err(Error::Refused(_)) => return Ok((channel, Extent::LacksKeys)),
                fetched => fetched?,
            };
            if fetched.locked > 0 && !has_all_keys {
                extent = Extent::LacksKeys;
            }
            until = fetched.next.filter(|&next| next >= since);
            if until.is_none() {
                let gaps = community.gaps(channel).await?.within(&(since..=u64::MAX));
                let left = gaps.iter().filter(|gap| gap.is_firm()).map(|gap| self.leaves(gap));
                // What is left then is doubt about rotations that do not count, which no receipt could end.
                let is_the_most = has_all_keys && !channel.is_private();
                let left = left.filter(|&left| left != Extent::LacksKeys || !is_the_most);
                return Ok((channel, left.fold(extent, Extent::max)));
            }
        }
    }

    fn leaves(&self, gap: &Gap) -> Extent {
        match &gap.cause {
            Cause::Unread { relays, .. } if relays.iter().all(|url| self.drained.contains(url)) => {
                Extent::Whole
            }
            Cause::NoKey | Cause::UnknownAddress | Cause::Unverified => Extent::LacksKeys,
            // The first is what has been sent since, and its author looks after that. So do the two in a conversation.
            Cause::Unfetched | Cause::Uncarried { .. } => Extent::Whole,
            Cause::Missing { .. } => Extent::Whole,
            _ if gap.is_final() => Extent::Whole,
            _ => Extent::Unread,
        }
    }
}
