//! Reading the requests that the stream does not reach, so that none lapses unanswered.
//!
//! The stream gives the newest [`REQUESTS_BACKLOG`] of the last week. A device pages back from there to its [`Checkpoint`], which holds
//! the requests that were unanswered when it last read them all. It reads a flood in rounds, and works as usual in between.
//! It also pages what is under a write key that the stream has left out for its junk.
//! What it has yet to read of one is stored too, with the retractions that may end requests in there.

use std::time::Duration;

use folkmoot_feeds::WriteKey;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::request::Request;
use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Incoming, Need, Purpose, Search, SearchId, WriteKeys};
use crate::record::Key;

#[derive(Debug, Default)]
pub struct Checkpoint {
    /// Every request from before this Unix second has been read.
    until: u64,
    unanswered: Vec<Request>,
}

codec_struct!(Checkpoint { until, unanswered });

/// Whose requests are taken back, up to which round and date.
pub type Retraction = (MemberKey, (u32, u64));

/// The Unix seconds before the checkpoint that a flood has kept us from reading.
#[derive(Debug)]
pub struct Unread {
    since: u64,
    until: Option<u64>,
    /// Those that have been read, all of which are later.
    retractions: Vec<Retraction>,
}

codec_struct!(Unread { since, until, retractions });

#[derive(Debug, Default)]
pub struct Backlog {
    pub checkpoint: Checkpoint,
    /// An earlier run's, until we take it up.
    pub unread: Option<Unread>,
    /// Where that began and ended.
    resumed: Option<(u64, u64)>,
    has_stored_unread: bool,
    /// The stored envelopes that the stream has given since the last paging, and that are newer than the checkpoint.
    streamed: u32,
    /// Whether any request has come that the checkpoint does not cover.
    has_news: bool,
    /// The time between the checkpoint and the start of the stream has been read.
    is_joined: bool,
    /// The write keys that the stream has left out, and that have yet to be paged.
    pub left_out: Vec<folkmoot_feeds::Key>,
    paging: Option<Paging>,
    /// What is left of a paging that has used up a round.
    resting: Option<Paging>,
    stored_at: Option<Duration>,
}

#[derive(Debug, Default)]
struct Paging {
    since: u64,
    /// Where the next page begins.
    until: Option<u64>,
    /// With none, it reads what is under any key.
    under: WriteKeys,
    began: Duration,
    is_later_round: bool,
    /// It ends with the page that passes [`RESUMED_REQUEST_BYTES`].
    is_short: bool,
    /// More relays than can be liars have said in this round that they have more.
    is_real: bool,
    search: Option<SearchId>,
    retry_at: Duration,
    bytes: usize,
    pages: u32,
}

impl Paging {
    /// A first page can be too large for a round, but those of later rounds are not.
    fn next_round(&self, now: Duration) -> Option<Self> {
        let began = now + (3 * (now - self.began)).max(REQUEST_ROUNDS_APART);
        let Self { since, until, .. } = *self;
        (self.is_real || self.pages == 0 && !self.is_later_round).then(|| Self {
            since,
            until,
            under: self.under.clone(),
            began,
            is_later_round: true,
            ..Self::default()
        })
    }
}

impl Backlog {
    pub fn take_unanswered(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.checkpoint.unanswered)
    }

    /// The Unix second from which this run reads every request.
    pub fn since(&self, core: &Core) -> u64 {
        let resumed = self.resumed.map_or(u64::MAX, |(since, _)| since);
        self.checkpoint.until.min(super::oldest_request(core)).min(resumed)
    }

    /// Whether an earlier run has read what followed a request that has been paged, and kept only the retractions.
    pub fn is_resumed(&self, incoming: &Incoming) -> bool {
        incoming.topic.is_none()
            && self.resumed.is_some_and(|(_, until)| incoming.event.created_at <= until)
    }

    /// Whether some of a flood has yet to be read.
    pub fn has_unread(&self) -> bool {
        self.unread.is_some()
            || self.resting.is_some()
            || self.paging.as_ref().is_some_and(|it| it.is_later_round)
    }

    pub fn note(&mut self, incoming: &Incoming) {
        let is_new = incoming.event.created_at >= self.checkpoint.until;
        self.has_news |= is_new;
        match (&mut self.paging, incoming.topic) {
            (Some(paging), None) => paging.bytes += incoming.event.size(),
            (_, Some(_)) => self.streamed += u32::from(is_new && !incoming.live),
            (None, None) => {}
        }
    }

    /// For once the stream has been read.
    pub fn is_read(&self) -> bool {
        self.is_joined && self.paging.is_none() && !self.may_be_cut() && self.left_out.is_empty()
    }

    /// Relays differ in what they hold, and some of what they send is dropped unseen.
    fn may_be_cut(&self) -> bool {
        self.streamed >= REQUESTS_BACKLOG / 2
    }

    /// What was asked since the checkpoint may have expired, or have stayed on former relays. Then only what the relays hold counts.
    fn may_have_lost_retractions(&self, core: &Core, fold: &Fold) -> bool {
        let (until, list) = (self.checkpoint.until, fold.relay_list_edit());
        let listed_at = list.and_then(|edit| fold.authority.event(edit)).map(|edit| edit.at());
        !core.net.expired_at(until, core.io.unix_s()).is_empty()
            || listed_at > Some(until.saturating_add(REQUESTS_OVERLAP.as_secs()))
    }

    /// For once the stream has been read. `founded` is the date of the genesis. Gives the retractions that an earlier run has stored.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, founded: u64) -> Vec<Retraction> {
        self.has_stored_unread |= self.unread.is_some();
        if !self.is_joined
            && (!self.checkpoint.unanswered.is_empty() || self.unread.is_some())
            && self.may_have_lost_retractions(core, fold)
        {
            (self.checkpoint, self.streamed) = (Checkpoint::default(), REQUESTS_BACKLOG);
            self.unread = None;
        }
        let retractions = self.unread.take().map(|Unread { since, until, retractions }| {
            self.resumed = Some((since, until.unwrap_or(self.checkpoint.until)));
            let (began, is_later_round, is_short) = (core.io.now, true, true);
            self.resting =
                Some(Paging { since, until, began, is_later_round, is_short, ..Paging::default() });
            retractions
        });
        self.page(core, founded);
        retractions.unwrap_or_default()
    }

    fn page(&mut self, core: &mut Core, founded: u64) {
        if self.paging.is_none() && (!self.is_joined || self.may_be_cut()) {
            let streamed_since = super::oldest_request(core);
            let until = (!self.may_be_cut()).then_some(streamed_since);
            let has_gap = until.is_none() || self.checkpoint.until.max(founded) < streamed_since;
            let (since, began) = (self.checkpoint.until, core.io.now);
            self.paging = has_gap.then(|| Paging { since, until, began, ..Paging::default() });
            (self.is_joined, self.streamed) = (true, 0);
        }
        if self.paging.is_none() && !self.left_out.is_empty() {
            let under = self.left_out.drain(..).map(|key| (key, WriteKey::Open)).collect();
            let (since, began) = (self.checkpoint.until, core.io.now);
            self.paging = Some(Paging { since, under, began, ..Paging::default() });
        }
        if self.paging.is_none() {
            self.paging = self.resting.take_if(|next| core.io.due(next.began));
        }
        let Some(paging) = &mut self.paging else { return };
        if paging.bytes > PAGED_REQUEST_BYTES || paging.pages > REQUEST_PAGES {
            return self.end_round(core);
        }
        if let Some(search) = paging.search {
            let Some(found) = core.net.finished(search) else { return };
            paging.search = None;
            if !found.meets(Need::Quorum, &core.net) {
                paging.retry_at = core.io.now + SEARCH_AGAIN.longest;
            } else if found.next.is_some() {
                (paging.until, paging.pages) = (found.next, paging.pages + 1);
                paging.is_real = found.continuing.len() > core.net.most_liars();
                if paging.is_short && paging.is_real && paging.bytes > RESUMED_REQUEST_BYTES {
                    return self.end_round(core);
                }
            } else {
                return self.abandon(core);
            }
        }
        if core.io.due(paging.retry_at) {
            let search = Search::new(Purpose::Requests, vec![core.at(Place::Requests)]);
            let search = search.under(paging.under.clone()).since(paging.since).until(paging.until);
            let size = if paging.is_later_round { LATER_REQUEST_PAGE } else { REQUESTS_BACKLOG };
            let search = search.page(size as usize).enough(core.net.quorum());
            paging.search = Some(core.net.search(search, &core.io));
        }
    }

    fn end_round(&mut self, core: &mut Core) {
        if let Some(paging) = &mut self.paging {
            if let Some(earlier) = &self.resting {
                paging.since = paging.since.min(earlier.since);
                if !std::mem::take(&mut paging.under).is_empty() {
                    paging.until = paging.until.zip(earlier.until).map(|(a, b)| a.max(b));
                }
            }
            self.resting = paging.next_round(core.io.now).or(self.resting.take());
        }
        self.abandon(core);
    }

    pub fn abandon(&mut self, core: &mut Core) {
        self.paging
            .take()
            .and_then(|paging| paging.search)
            .into_iter()
            .for_each(|it| core.net.cancel(it));
        (self.has_news, self.stored_at) = (true, None);
    }

    /// For when every request that has come has been opened.
    pub fn store(
        &mut self,
        core: &mut Core,
        unanswered: impl FnOnce(&Core) -> Vec<Request>,
        retractions: impl FnOnce() -> Vec<Retraction>,
    ) {
        if self.has_news && self.stored_at.is_none_or(|at| core.io.due_lazily(at + REQUESTS_STORED))
        {
            (self.has_news, self.stored_at) = (false, Some(core.io.now));
            self.checkpoint.until = core.io.unix_s().saturating_sub(REQUESTS_OVERLAP.as_secs());
            let unanswered = unanswered(core);
            core.io.put(Key::Requests, &Checkpoint { unanswered, ..self.checkpoint });
            if let Some(Paging { since, until, .. }) = self.resting {
                core.io
                    .put(Key::UnreadRequests, &Unread { since, until, retractions: retractions() });
                self.has_stored_unread = true;
            } else if std::mem::take(&mut self.has_stored_unread) {
                core.io.delete(Key::UnreadRequests);
            }
        }
    }
}
