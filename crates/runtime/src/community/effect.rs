//! Refusing what the relays would save and every reader would ignore.

use std::time::Duration;

use folkmoot_client::{Command, Gaps, Hidden, Hold, Refusal};
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::message::Body;
use folkmoot_session::timeline::Post;

use super::Community;
use super::amendments::{Searched, first_open};
use crate::host::{Instant, timeout};
use crate::limits::{AMENDMENT_SKEW_S, OWN_EDITS_PATIENCE};
use crate::{Result, lock};

/// A batch of deletions shares one glance at the present for this long, and for this many times as long as it took.
const GLANCE_LASTS: Duration = Duration::from_secs(1);
const GLANCE_LASTS_TIMES: u32 = 4;

/// What this run has seen of a channel's edits and deletions before making its own. A liar can hide some from a glance, so the
/// stored gaps stay open.
#[derive(Debug, Clone)]
pub(super) struct Glances {
    unseen: Gaps,
    /// The Unix second from which the last one reached the present, and until when that will do.
    present: Option<(u64, Instant)>,
}

impl Default for Glances {
    fn default() -> Self {
        Self { unseen: Gaps::unfetched(), present: None }
    }
}

fn refuse(why: &str) -> Result<()> {
    Err(Refusal::Invalid(why.into()).into())
}

impl Community {
    pub(super) async fn check_effect(&self, channel: ChannelId, body: &Body) -> Result<()> {
        let is_blank = |text: &str| text.trim().is_empty();
        let target = match *body {
            Body::Edit { of, ref text } if is_blank(text) && !self.has_files(of).await? => {
                return refuse("the message is empty");
            }
            Body::Edit { of: post, .. }
            | Body::Delete { of: post }
            | Body::React { to: post, .. } => post,
            _ if body.post().is_some_and(|post| is_blank(post.text) && post.files.is_empty()) => {
                return refuse("the message is empty");
            }
            _ => return Ok(()),
        };
        match self.post(target).await? {
            Some(post) if post.channel != channel => refuse("that message is in another channel"),
            Some(post) if body.amends().is_some() => match post.author == self.me() {
                true => self.fetch_own_edits(post, body).await,
                false => refuse(
                    "only its author can edit or delete a message, though staff can remove it",
                ),
            },
            None if matches!(body, Body::Edit { .. })
                && self.latest_view().await?.hides(channel, self.me(), target)
                    == Some(Hidden::RemovedByStaff) =>
            {
                refuse("staff have removed that message")
            }
            _ => Ok(()),
        }
    }

    /// Threads do not nest, so a post for the thread of a reply goes to that of its root.
    pub(super) async fn in_its_roots_thread(&self, mut body: Body) -> Result<Body> {
        if let Body::RichPost { thread: Some(named), .. } = &mut body {
            let root = match self.post(*named).await? {
                Some(post) => post.thread,
                None => {
                    let queued = self.unsaved_contents().await?;
                    queued.iter().find(|it| it.id() == *named).and_then(|it| it.body.post()?.thread)
                }
            };
            *named = root.unwrap_or(*named);
        }
        Ok(body)
    }

    async fn has_files(&self, post: MessageId) -> Result<bool> {
        if let Some(queued) = self.unsaved_contents().await?.iter().find(|it| it.id() == post) {
            return Ok(queued.body.post().is_some_and(|post| !post.files.is_empty()));
        }
        let stored = self.read_stored(move |reader| reader.post(post)).await?;
        Ok(stored.is_some_and(|post| !post.files.is_empty()))
    }

    /// An edit has to follow those from the member's other devices, and a deletion has to reach whomever they named.
    async fn fetch_own_edits(&self, mut post: Post, body: &Body) -> Result<()> {
        let channel = post.channel;
        let gaps = self.mark_unchecked_beside(channel, [&mut post], None, None).await?;
        let Some(oldest) = first_open(&gaps) else {
            return Ok(());
        };
        // Later calls wait their turn, so a batch must not wait for absent relays once for each of its messages.
        if lock(&self.0.own_edits_missed).is_some_and(|at| at.elapsed() < OWN_EDITS_PATIENCE) {
            return Ok(());
        }
        let oldest = oldest.saturating_sub(AMENDMENT_SKEW_S);
        let open = self.gaps_in(channel, crate::store::Stream::Amendments).await?;
        let since = first_open(&open.within(&(oldest..=u64::MAX))).unwrap_or(oldest);
        let fetch = self.glance_at_amendments(channel, since, body);
        let has_come = tokio::select! {
            biased;
            _ = self.until(|status| matches!(status.hold, Some(Hold::Offline { .. }))) => return Ok(()),
            fetched = timeout(OWN_EDITS_PATIENCE, fetch) => fetched.unwrap_or(false),
        };
        *lock(&self.0.own_edits_missed) = (!has_come).then(Instant::now);
        Ok(())
    }

    /// Fetches what earlier glances have left of a channel's edits and deletions from a Unix second on. Says whether all have come.
    async fn glance_at_amendments(&self, channel: ChannelId, since: u64, body: &Body) -> bool {
        let all = &self.0.dispatch.waiting;
        let mut glances = lock(all).glances.get(&channel).cloned().unwrap_or_default();
        // A deletion wins whatever its date, but an edit can lose to one that has been saved since the last glance.
        let may_share = matches!(body, Body::Delete { .. });
        let shared = glances.present.filter(|&(_, until)| may_share && Instant::now() < until);
        let mut last = shared.map_or(Some(u64::MAX), |(from, _)| from.checked_sub(1));
        while let Some(gap) =
            last.and_then(|last| glances.unseen.within(&(since..=last)).into_iter().next_back())
        {
            let (began, until) = (Instant::now(), Some(gap.until).filter(|&it| it < u64::MAX));
            let glance = Command::GlanceAtAmendments { channel, since: gap.from, until };
            let page = self.fetch_amendments_page(glance).await;
            let Some(Searched { whole, .. }) = page.filter(|it| *it.whole.start() <= gap.until)
            else {
                return false;
            };
            if until.is_none() {
                let lasts = (began.elapsed() * GLANCE_LASTS_TIMES).max(GLANCE_LASTS);
                glances.present = Some((*whole.start(), Instant::now() + lasts));
            }
            glances.unseen.close(&whole, |_| true);
            lock(all).glances.insert(channel, glances.clone());
            last = whole.start().checked_sub(1);
        }
        true
    }

    /// A removal names a post and its author, and hides nothing unless the two belong together.
    pub async fn ensure_written_by(&self, post: MessageId, author: MemberKey) -> Result<()> {
        match self.post(post).await? {
            Some(post) if post.author != author => refuse("that message has another author"),
            _ => Ok(()),
        }
    }
}
