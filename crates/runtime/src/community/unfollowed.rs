//! Asking for the edits and deletions in channels that are stored and not followed, so that their old text leaves the disk.
//!
//! It closes no gaps, since it asks at fewer addresses than a read does.

use std::sync::Weak;

use folkmoot_client::Command;
use folkmoot_protocol::ids::ChannelId;

use super::amendments::first_open;
use super::{Community, Inner};
use crate::host::{sleep, timeout};
use crate::limits::{AMENDMENT_SKEW_S, UNFOLLOWED_LOOK, UNFOLLOWED_ROUNDS, UNFOLLOWED_SOON};
use crate::store::{Note, Reader};
use crate::{Error, Result, lock};

pub(super) async fn watch(own: Weak<Inner>) {
    let (mut watched, mut wait) = (None, UNFOLLOWED_SOON);
    for round in 0_u64.. {
        sleep(wait).await;
        let Some(community) = own.upgrade().map(Community) else { return };
        let is_full = round.is_multiple_of(UNFOLLOWED_ROUNDS);
        if is_full {
            let community = community.clone();
            let fetch = async move { community.fetch_awaited_mentions().await };
            crate::host::spawn(async {
                if let Ok(Err(error)) = timeout(UNFOLLOWED_LOOK, fetch).await {
                    tracing::debug!("cannot fetch a post that mentions the member: {error}");
                }
            });
        }
        wait = match community.watch_round(&mut watched, is_full).await {
            Err(Error::Stopped(_)) => return,
            Err(error) => {
                tracing::debug!("cannot look for edits and deletions: {error}");
                UNFOLLOWED_SOON
            }
            Ok(false) => UNFOLLOWED_SOON,
            Ok(true) => UNFOLLOWED_LOOK,
        };
    }
}

impl Community {
    /// `watched` is the Unix second that earlier rounds have reached. A full round also stores that. Says whether it went well.
    async fn watch_round(&self, watched: &mut Option<u64>, is_full: bool) -> Result<bool> {
        let (view, mut stored) =
            (self.latest_view().await?, self.read(Reader::stored_channels).await?);
        // A conversation is received unasked.
        stored.retain(|it| {
            view.conversation(it.channel).is_none() && view.is_in(it.channel, view.me())
        });
        let is_followed = |channel| lock(&self.0.dispatch.waiting).follows.contains_key(&channel);
        if stored.is_empty() || !is_full && stored.iter().all(|it| is_followed(it.channel)) {
            return Ok(true);
        }
        if watched.is_none() {
            let noted = self.read_note(Note::AmendmentsWatched).await?;
            *watched = noted.try_into().ok().map(u64::from_le_bytes);
        }
        let mut since = watched.unwrap_or(u64::MAX);
        for each in stored.iter().filter(|_| watched.is_none()) {
            let open = first_open(
                &self
                    .edit_gaps(each.channel, None)
                    .await?
                    .within(&(each.oldest_ms / 1000..=u64::MAX)),
            );
            since = since.min(open.unwrap_or(each.oldest_ms / 1000));
        }
        let channels = stored.iter().map(|it| it.channel).collect();
        let reached = self.watch_since(channels, since.saturating_sub(AMENDMENT_SKEW_S)).await;
        if let Some(reached) = reached {
            *watched = Some(reached);
            if is_full {
                self.write_note(Note::AmendmentsWatched, reached.to_le_bytes().into()).await?;
            }
        }
        Ok(reached.is_some())
    }

    /// Gives the Unix second up to which all have been stored, unless the relays or the disk have failed.
    async fn watch_since(&self, channels: Vec<ChannelId>, since: u64) -> Option<u64> {
        let (mut until, mut reached) = (None, None);
        loop {
            let command = Command::WatchAmendments { channels: channels.clone(), since, until };
            let (first, last) = self.fetch_amendments_page(command).await?.whole.into_inner();
            reached = reached.or(Some(last));
            if first <= since {
                return self.0.dispatch.store.message_writer.flush().await.ok().and(reached);
            } else if until.is_some_and(|until| until < first) {
                return None;
            }
            until = Some(first.saturating_sub(1));
        }
    }
}
