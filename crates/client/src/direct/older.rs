//! Listing the requests that there was no room for. Their notes are still on the relays, so nothing of them is stored.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::wire::Received;

use super::notes;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{CONVERSATION_REQUESTS, OLDER_LISTINGS, OLDER_NOTES_READ, STALE_S};
use crate::log::conversations::bar_to_beginning;
use crate::log::fold::Fold;
use crate::net::{Found, Need, Purpose, Search, SearchId};
use crate::wake::{Change, Part};

/// One page of the requests that are not among the member's conversations.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct OlderRequests {
    /// Each with the Unix second of their last note, the latest first. A page ends with a whole second.
    pub senders: Vec<(MemberKey, u64)>,
    /// The second before which there may be more.
    pub next: Option<u64>,
    /// Too few relays have answered, so some may be missing.
    pub is_partial: bool,
}

#[derive(Debug)]
struct Listing {
    /// Notes count if they are dated before this Unix second.
    before: u64,
    /// The last second that has yet to be read.
    until: u64,
    search: Option<SearchId>,
    senders: BTreeMap<MemberKey, u64>,
    page: Option<OlderRequests>,
}

#[derive(Debug, Default)]
pub struct Older {
    listings: BTreeMap<u64, Listing>,
    begun: u64,
}

impl Older {
    /// Gives a number for [`Self::take`].
    pub fn begin(&mut self, core: &mut Core, before: Option<u64>) -> u64 {
        let before =
            before.unwrap_or(u64::MAX).min((core.io.latest_date_ms() / 1000).saturating_add(1));
        if self.listings.len() >= OLDER_LISTINGS
            && let Some((_, Listing { search: Some(search), .. })) = self.listings.pop_first()
        {
            core.net.cancel(search);
        }
        let (search, senders, page) = Default::default();
        let until = before.saturating_sub(1);
        self.begun = self.begun.saturating_add(1);
        self.listings.insert(self.begun, Listing { before, until, search, senders, page });
        core.io.raise(Change::Progress(Part::Direct));
        self.begun
    }

    /// `None` while the relays are being read.
    pub fn take(&mut self, number: u64) -> Option<OlderRequests> {
        match self.listings.get(&number) {
            Some(Listing { page: None, .. }) => None,
            Some(_) => self.listings.remove(&number)?.page,
            None => Some(OlderRequests { is_partial: true, ..Default::default() }),
        }
    }

    pub fn receive(&mut self, core: &Core, fold: &Fold, event: &Received) {
        let date = event.created_at;
        let note = notes::open(core, event);
        let Some(note) = note.filter(|it| notes::may_have_written(fold, it.from, date)) else {
            return;
        };
        for listing in self.listings.values_mut().filter(|listing| date < listing.before) {
            let last = listing.senders.entry(note.from).or_default();
            *last = date.max(*last);
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        for listing in self.listings.values_mut().filter(|listing| listing.page.is_none()) {
            listing.page = listing.read_on(core, fold, keys);
        }
    }
}

impl Listing {
    /// Reads page after page of the member's mentions, until one has a request.
    fn read_on(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) -> Option<OlderRequests> {
        if let Some(search) = self.search.filter(|&search| !core.net.was_dropped(search)) {
            let found = core.net.finished(search)?;
            self.search = None;
            let page = self.page_of(core, fold, found);
            match page.next {
                Some(next) if page.senders.is_empty() && !page.is_partial => {
                    self.until = next.saturating_sub(1)
                }
                _ => return Some(page),
            }
        }
        let all = &fold.conversations;
        let since = all.dropped_from.filter(|_| all.takes_requests());
        let since = since.map(|from| from.saturating_sub(STALE_S));
        let Some(since) = since.filter(|&since| since <= self.until) else {
            return Some(OlderRequests::default());
        };
        let search = Search::new(Purpose::OlderRequests, notes::addresses(core, fold, keys));
        let search = search.since(since).until(Some(self.until)).page(OLDER_NOTES_READ);
        self.search = Some(core.net.search(search, &core.io));
        None
    }

    fn page_of(&self, core: &Core, fold: &Fold, found: Found) -> OlderRequests {
        let unread = found.next.filter(|_| found.continuing.len() > core.net.most_liars());
        let mut next = unread.map(|second| second.saturating_add(1));
        let mut senders = Vec::from_iter(self.senders.iter().map(|(&from, &date)| (from, date)));
        senders.retain(|&(from, date)| Some(date) >= next && is_unlisted(core, fold, from));
        senders.sort_by_key(|&(_, date)| Reverse(date));
        if let Some(&(_, last)) = senders.get(CONVERSATION_REQUESTS - 1)
            && senders.extract_if(.., |&mut (_, date)| date < last).count() > 0
        {
            next = Some(last);
        }
        let is_stuck = next.is_some_and(|next| next > self.until);
        let is_partial = is_stuck || !found.meets(Need::Quorum, &core.net);
        OlderRequests { senders, next: next.filter(|_| !is_stuck), is_partial }
    }
}

/// Whether a note from this account would be shown as a request, if there were room.
fn is_unlisted(core: &Core, fold: &Fold, from: MemberKey) -> bool {
    let (all, authority) = (&fold.conversations, &fold.authority);
    all.with(from).is_none_or(|entry| entry.choice.is_none() && entry.activity.heard_ms == 0)
        && from != core.key()
        && authority.is_member(Scope::Community, from)
        && bar_to_beginning(authority, (from, core.key()), core.io.unix_s()).is_none()
        && !all.may_be_blocked(authority, from)
}
