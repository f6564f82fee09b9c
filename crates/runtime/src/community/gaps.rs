//! The one record of what this home may lack, which every kind of read answers from.
//!
//! A second leaves it in two ways: by a fetch that enough relays have answered, or by a follow that they have served.
//! Either is stored no sooner than its messages.

use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Command, Gap, Gaps, Hold};
use folkmoot_protocol::ids::ChannelId;

use super::Community;
use crate::driver::{Clock, SystemClock};
use crate::host::{Instant, sleep};
use crate::limits::{LINE_PATIENCE, LINE_POLL, RECENT_PAGE_S};
use crate::store::Stream;
use crate::{Result, lock};

/// A channel that this process follows.
#[derive(Debug, Clone, Default)]
pub(super) struct Followed {
    /// Its [`folkmoot_client::Client::followed_seconds`], once its backlog is in.
    pub seconds: Option<RangeInclusive<u64>>,
    /// The seconds that a page has fetched too early to close them.
    paged: Option<RangeInclusive<u64>>,
}

impl Followed {
    /// The Unix seconds of which it brings whatever the store lacks.
    pub fn received(&self) -> Option<RangeInclusive<u64>> {
        let (first, last) = self.seconds.clone()?.into_inner();
        // What was still on its way to the relays during that page comes live, if the follow had begun by then.
        let paged = self.paged.as_ref().filter(|paged| paged.contains(&first));
        Some(paged.map_or(first, |paged| *paged.start())..=last)
    }

    pub fn note_page(&mut self, left: &[Gap]) {
        let recent = left.iter().find(|gap| gap.cause == Cause::Unfetched);
        if let Some(recent) = recent.filter(|_| self.received() == self.seconds) {
            self.paged = Some(recent.seconds());
        }
    }
}

impl Community {
    /// What this home may lack of a channel.
    pub async fn gaps(&self, channel: ChannelId) -> Result<Gaps> {
        self.gaps_in(channel, Stream::All).await
    }

    /// The seconds between a page of a moment ago and a first follow that begins now, as a gap that the client fills unasked.
    pub(super) async fn since_a_recent_page(&self, gaps: &Gaps) -> Result<Option<Gap>> {
        let Some(open) = gaps.iter().find(|gap| gap.from > 0 && gap.until == u64::MAX) else {
            return Ok(None);
        };
        let correction_ms = self.clock_correction_ms().await?;
        let now = SystemClock::default().now().unix_ms.saturating_add_signed(correction_ms) / 1000;
        let gap = Gap { from: open.from, until: now.saturating_add(1), cause: Cause::Skipped };
        Ok((now.saturating_sub(open.from) <= RECENT_PAGE_S).then_some(gap))
    }

    /// Call it before a read that may fetch relies on following `only` or any channel. A line can hang for long before that
    /// shows, so the relays are asked unless they have answered lately. While they do not, following closes no gap.
    pub(super) async fn check_lines(&self, only: Option<ChannelId>) -> Result<()> {
        let deadline = Instant::now() + LINE_PATIENCE;
        loop {
            let dispatch = self.0.dispatch.clone();
            let is_settled = self.0.handle.call(move |client, now| {
                let mut waiting = lock(&dispatch.waiting);
                if !waiting.follows.keys().any(|&id| only.is_none_or(|only| only == id)) {
                    return Ok(true);
                }
                client.handle_command(now, Command::Typing)?;
                let is_late = || {
                    Instant::now() >= deadline
                        || matches!(client.status().hold, Some(Hold::Offline { .. }))
                };
                let has_heard = client.has_heard_lately();
                waiting.are_relays_silent |= !has_heard && is_late();
                Ok::<_, crate::Error>(has_heard || waiting.are_relays_silent)
            });
            if is_settled.await?? {
                return Ok(());
            }
            sleep(LINE_POLL).await;
        }
    }

    pub(super) async fn gaps_in(&self, channel: ChannelId, stream: Stream) -> Result<Gaps> {
        Ok(self.gaps_of(vec![channel], stream).await?.swap_remove(0).1)
    }

    pub(super) async fn gaps_of(
        &self,
        channels: Vec<ChannelId>,
        stream: Stream,
    ) -> Result<Vec<(ChannelId, Gaps)>> {
        let status = self.stored_snapshot().await?.status;
        let is_receiving = stream == Stream::All
            && !matches!(
                status.hold,
                Some(Hold::Offline { .. } | Hold::RelaysEmptied { .. } | Hold::Unconfirmed)
            )
            && !status.has_backlog
            && !status.is_chat_late
            && !lock(&self.0.dispatch.waiting).are_relays_silent
            && !self.0.dispatch.store.message_writer.has_overflowed();
        let mut follows = lock(&self.0.dispatch.waiting).follows.clone();
        follows.retain(|&channel, _| self.relies_on_following(channel));
        let stored = self.read(move |reader| {
            let gaps = |id| {
                let mut gaps = reader.archive.gaps(id, stream)?;
                if is_receiving && let Some(seconds) = follows.get(&id).and_then(Followed::received)
                {
                    gaps.receive(&seconds);
                }
                Ok((id, gaps))
            };
            channels.into_iter().map(gaps).collect::<Result<Vec<_>>>()
        });
        let stored = stored.await?;
        let may_have_changed = |gap: &Gap| {
            matches!(
                gap.cause,
                Cause::Replaced { .. }
                    | Cause::Lost { .. }
                    | Cause::Missing { .. }
                    | Cause::Unverified
            )
        };
        if !stored.iter().any(|(_, gaps)| gaps.iter().any(may_have_changed)) {
            return Ok(stored);
        }
        let reviewed = self.0.handle.call(move |client, _| {
            Vec::from_iter(stored.into_iter().map(|(id, gaps)| (id, client.review_gaps(gaps))))
        });
        Ok(reviewed.await?)
    }
}
