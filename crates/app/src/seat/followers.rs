//! How many connections follow each of a community's channels. It outlasts a seat, so reopening a community ends no follow.

use anyhow::Result;
use foldhash::HashMap;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_runtime::Community;
use tokio::sync::{Mutex, MutexGuard};

/// The lock is held while the client is told, so that it hears in order.
#[derive(Debug, Default)]
pub struct Followers(Mutex<HashMap<ChannelId, usize>>);

impl Followers {
    /// Each call that succeeds must be matched by one of [`Self::remove`].
    pub async fn add(&self, community: &Community, channel: ChannelId) -> Result<()> {
        let mut counts = self.0.lock().await;
        if !counts.contains_key(&channel) {
            community.resume_telling(channel).await?;
            community.follow(channel).await?;
        }
        *counts.entry(channel).or_default() += 1;
        Ok(())
    }

    pub async fn remove(&self, community: Option<&Community>, channel: ChannelId) -> Result<()> {
        let mut counts = self.0.lock().await;
        if let Some(count) = counts.remove(&channel).filter(|count| *count > 1) {
            counts.insert(channel, count - 1);
        } else if let Some(community) = community {
            community.unfollow(channel).await?;
        }
        Ok(())
    }

    /// For a community that has just been opened.
    pub async fn resume(&self, community: &Community) -> Result<()> {
        for channel in self.0.lock().await.keys() {
            community.resume_telling(*channel).await?;
            community.follow(*channel).await?;
        }
        Ok(())
    }

    pub(super) async fn lock(&self) -> MutexGuard<'_, HashMap<ChannelId, usize>> {
        self.0.lock().await
    }
}
