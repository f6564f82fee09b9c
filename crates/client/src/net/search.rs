//! Searches: one question put to several relays, each paged to its end, with every event downloaded once.

use std::time::Duration;

use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::{Filter, ShortId, Tag};

use super::fetch::Cause;
use super::link::{Asker, Links, Subscription};
use super::listing::{Extent, Listing, Page};
use super::stream::filters;
use super::{Lane, Net};
use crate::io::Io;
use crate::limits::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SearchId(u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Method {
    /// Lists ids where the relay can, and fetches those that are new.
    Frugal,
    /// Asks for whole events, which saves a round trip.
    Direct,
    /// Only counts.
    Count,
}

/// What to look for. The events themselves arrive through their lane.
#[derive(Debug, Clone)]
pub struct Search {
    lane: Lane,
    addresses: Vec<Tag>,
    authors: Vec<MemberKey>,
    since: Option<u64>,
    until: Option<u64>,
    extent: Extent,
    links: Links,
    method: Method,
    patient: bool,
}

impl Search {
    /// Everything at `addresses`, on every relay.
    pub fn new(lane: Lane, addresses: Vec<Tag>) -> Self {
        Self {
            lane,
            addresses,
            authors: Vec::new(),
            since: None,
            until: None,
            extent: Extent::Newest(usize::MAX),
            links: Links::ALL,
            method: Method::Frugal,
            patient: false,
        }
    }

    pub fn by(self, authors: Vec<MemberKey>) -> Self {
        Self { authors, ..self }
    }

    pub fn since(self, second: u64) -> Self {
        Self { since: Some(second), ..self }
    }

    pub fn until(self, second: Option<u64>) -> Self {
        Self { until: second, ..self }
    }

    pub fn newest(self, count: usize) -> Self {
        Self { extent: Extent::Newest(count.max(1)), ..self }
    }

    pub fn sample(self, count: usize) -> Self {
        Self { extent: Extent::Sample(count), ..self }
    }

    pub fn on(self, links: Links) -> Self {
        Self { links, ..self }
    }

    pub fn directly(self) -> Self {
        Self { method: Method::Direct, ..self }
    }

    /// Finds only which relays hold anything.
    pub fn counting(self) -> Self {
        Self { method: Method::Count, extent: Extent::Sample(1), ..self }
    }

    /// Waits for a slow relay for as long as it stays connected.
    pub fn patiently(self) -> Self {
        Self { patient: true, ..self }
    }
}

/// How a search ended.
#[derive(Debug, Clone, Copy)]
pub struct Found {
    pub began: Duration,
    /// The relays that answered in full.
    pub answered: Links,
    /// The relays that listed anything.
    pub holders: Links,
    /// Some second held more than could be read.
    pub flooded: bool,
    /// The second at which to go on, if there may be more.
    pub next: Option<u64>,
    /// The relays that say there is more.
    pub continuing: Links,
}

/// One relay's part in a search, for one slice of the addresses.
#[derive(Debug)]
struct Part {
    link: usize,
    slice: usize,
    listing: Listing,
    asked: Option<Asked>,
    /// Listed and not yet fetched.
    awaited: Vec<ShortId>,
    refusals: u32,
    failed: bool,
}

#[derive(Debug)]
struct Asked {
    subscription: Subscription,
    page: Page,
    count: usize,
    oldest: u64,
    ids: Vec<ShortId>,
}

#[derive(Debug)]
pub struct Running {
    search: Search,
    parts: Vec<Part>,
    began: Duration,
    progress: Duration,
    last_look: Duration,
    /// When the first relay had answered, and when a majority had.
    first: Option<Duration>,
    majority: Option<Duration>,
    /// The second down to which every relay is read, once chosen.
    cut: Option<Option<u64>>,
    continuing: Links,
    found: Option<Found>,
}

impl Part {
    fn is_listed(&self) -> bool {
        self.failed || (self.asked.is_none() && self.listing.next(1).is_none())
    }
}

impl Running {
    fn asked(&mut self, link: usize, subscription: Subscription) -> Option<&mut Part> {
        let asked = |part: &&mut Part| {
            part.asked.as_ref().is_some_and(|asked| asked.subscription == subscription)
        };
        self.parts.iter_mut().filter(|part| part.link == link).find(asked)
    }

    pub fn link_lost(&mut self, link: usize) {
        for part in self.parts.iter_mut().filter(|part| part.link == link) {
            part.failed |= !part.is_listed() || !part.awaited.is_empty();
            part.asked = None;
        }
    }

    /// Chooses where the next search will start, and has the relays that stopped short of it read on. The middle one
    /// of their stopping places is one that a few liars cannot pick.
    fn choose_cut(&mut self) -> Option<u64> {
        let slices = self.parts.iter().map(|part| part.slice + 1).max().unwrap_or(0);
        let middle = |slice| {
            let parts = self
                .parts
                .iter()
                .filter(|part| part.slice == slice && !part.failed && part.is_listed());
            let mut rests: Vec<u64> = parts.filter_map(|part| part.listing.rest()).collect();
            rests.sort_unstable();
            rests.get(rests.len() / 2).copied()
        };
        let cut = (0..slices).filter_map(middle).max()?;
        let continuing = self.parts.iter().filter(|part| part.listing.rest().is_some());
        self.continuing = continuing.map(|part| part.link).collect();
        self.parts.iter_mut().for_each(|part| part.listing.extend_past(cut));
        Some(cut)
    }

    fn outcome(&self) -> Found {
        let unanswered = |part: &&Part| {
            let short = part.listing.rest() > self.cut.flatten();
            part.failed
                || part.listing.truncated
                || short
                || !part.is_listed()
                || !part.awaited.is_empty()
        };
        let all: Links = self.parts.iter().map(|part| part.link).collect();
        Found {
            began: self.began,
            answered: all
                .without(self.parts.iter().filter(unanswered).map(|part| part.link).collect()),
            holders: self
                .parts
                .iter()
                .filter(|part| part.listing.listed > 0)
                .map(|part| part.link)
                .collect(),
            flooded: self.parts.iter().any(|part| part.listing.truncated),
            next: self.cut.flatten(),
            continuing: self.continuing,
        }
    }
}

impl Net {
    pub fn search(&mut self, search: Search, io: &Io) -> SearchId {
        let listing = Listing::new(search.since, search.until, search.extent);
        let slices = search.addresses.len().div_ceil(FILTER_VALUES);
        let parts = (0..self.links.len())
            .filter(|&link| search.links.has(link))
            .flat_map(|link| (0..slices).map(move |slice| (link, slice)))
            .map(|(link, slice)| {
                let listing = listing.clone();
                Part {
                    link,
                    slice,
                    listing,
                    asked: None,
                    awaited: Vec::new(),
                    refusals: 0,
                    failed: false,
                }
            })
            .collect();
        self.serial += 1;
        let running = Running {
            search,
            parts,
            began: io.now,
            progress: io.now,
            last_look: Duration::ZERO,
            first: None,
            majority: None,
            cut: None,
            continuing: Links::default(),
            found: None,
        };
        self.searches.insert(SearchId(self.serial), running);
        self.stirred = true;
        SearchId(self.serial)
    }

    /// Hands over the end of a search, once.
    pub fn finished(&mut self, id: SearchId) -> Option<Found> {
        let nothing = Links::default();
        let Some(running) = self.searches.get(&id) else {
            // The relay list has changed under it.
            return Some(Found {
                began: Duration::ZERO,
                answered: nothing,
                holders: nothing,
                flooded: false,
                next: None,
                continuing: nothing,
            });
        };
        let found = running.found?;
        self.searches.remove(&id);
        Some(found)
    }

    /// What a search has found so far.
    pub fn so_far(&self, id: SearchId) -> Option<Found> {
        self.searches.get(&id).map(Running::outcome)
    }

    pub fn cancel(&mut self, id: SearchId) {
        self.searches.remove(&id);
    }

    /// Counts results toward a page. `ids` is empty if the event came whole. Says whether the page had room.
    pub(super) fn listed(
        &mut self,
        (id, link, subscription): (SearchId, usize, Subscription),
        ids: &[ShortId],
        oldest: u64,
        now: Duration,
    ) -> bool {
        let Some(running) = self.searches.get_mut(&id) else { return false };
        running.progress = now;
        let asked = running.asked(link, subscription).and_then(|part| part.asked.as_mut());
        let Some(asked) = asked.filter(|asked| asked.count < asked.page.limit) else {
            return false;
        };
        asked.count += ids.len().max(1);
        asked.oldest = asked.oldest.min(oldest);
        asked.ids.extend(ids.iter().take(asked.page.limit));
        true
    }

    /// A page has ended. `answered` is false if the relay refused it.
    pub(super) fn page_ended(
        &mut self,
        (id, link, subscription): (SearchId, usize, Subscription),
        answered: bool,
        io: &mut Io,
    ) {
        let Some(running) = self.searches.get_mut(&id) else { return };
        let Search { lane, method, .. } = running.search;
        running.progress = io.now;
        let Some(part) = running.asked(link, subscription) else { return };
        let Some(Asked { page, count, oldest, mut ids, .. }) = part.asked.take() else { return };
        if !answered {
            part.refusals += 1;
            part.failed = part.refusals > 3;
            return;
        }
        part.listing.answered(&page, count, oldest);
        let slice = part.slice;
        if method == Method::Frugal {
            // Oldest first, which is the order in which they are of use.
            ids.reverse();
            ids.retain(|&short| self.announced(link, (lane, short), (Cause::Search, 0), io));
            let parts =
                self.searches.get_mut(&id).into_iter().flat_map(|running| &mut running.parts);
            parts
                .filter(|part| (part.link, part.slice) == (link, slice))
                .for_each(|part| part.awaited.append(&mut ids));
        }
    }

    pub(super) fn drive_searches(&mut self, io: &mut Io) {
        let mut searches = std::mem::take(&mut self.searches);
        for (&id, running) in searches.iter_mut().filter(|(_, running)| running.found.is_none()) {
            self.ask_pages(id, running, io);
            if !self.has_ended(running, io) {
                continue;
            }
            if running.cut.is_none() {
                running.cut = Some(running.choose_cut());
                if running.cut.flatten().is_some() && self.ask_pages(id, running, io) {
                    (running.first, running.majority) = (None, None);
                    io.wake_at(io.now + STRAGGLERS.0);
                    continue;
                }
            }
            running.found = Some(running.outcome());
            self.stirred = true;
        }
        self.searches = searches;
    }

    /// Says whether anything was asked.
    fn ask_pages(&mut self, id: SearchId, running: &mut Running, io: &mut Io) -> bool {
        let Running { search, parts, progress, .. } = running;
        let mut any = false;
        for part in parts.iter_mut().filter(|part| !part.failed) {
            let before = part.awaited.len();
            while part
                .awaited
                .last()
                .is_some_and(|&short| !self.wants.awaits(&(search.lane, short)))
            {
                part.awaited.pop();
            }
            if part.awaited.len() < before || (before > 0 && self.last_fetched > *progress) {
                *progress = io.now.min(self.last_fetched.max(*progress));
            }
            let backed_up = search.lane == Lane::Copy && self.has_copies_enough();
            let doubted = self.is_doubted(part.link, io.now);
            let link = &mut self.links[part.link];
            let as_ids = search.method != Method::Direct && link.announces();
            let size = link.page(as_ids && search.lane != Lane::Copy);
            let Some(page) = part.listing.next(size).filter(|_| part.asked.is_none()) else {
                continue;
            };
            // Only a relay that lists what it will not serve can keep a listing going for ever.
            if part.listing.listed > 0 && doubted && search.lane != Lane::Copy {
                part.failed = !search.patient;
                io.wake_at(io.now + CREDIT_EVERY);
                continue;
            }
            let full = part.awaited.len() >= size || link.wanted + size > WANTS_PER_RELAY;
            if backed_up || full || !link.can_ask(1, io) {
                continue;
            }
            let base = Filter {
                authors: search.authors.clone(),
                buckets: page.buckets.clone(),
                since: page.since,
                until: page.until,
                limit: Some(page.limit),
                have: as_ids.then_some(SLOWEST_HAVE_MS),
                ..Filter::default()
            };
            let addresses =
                search.addresses.chunks(FILTER_VALUES).nth(part.slice).unwrap_or_default();
            let subscription =
                link.ask(Asker::Search(id), search.lane, false, &filters(&base, addresses), io);
            part.asked =
                Some(Asked { subscription, page, count: 0, oldest: u64::MAX, ids: Vec::new() });
            (*progress, any) = (io.now, true);
        }
        any
    }

    fn has_ended(&self, running: &mut Running, io: &mut Io) -> bool {
        let busy = |part: &&Part| !part.failed && (!part.is_listed() || !part.awaited.is_empty());
        let busy: Links = running.parts.iter().filter(busy).map(|part| part.link).collect();
        let asked: Links = running.parts.iter().map(|part| part.link).collect();
        let expected = self.links_where(|link| link.is_expected());
        if busy == busy.without(expected) {
            // With no relay in reach there is nothing to conclude.
            return busy.is_empty() || busy != asked || asked.count() < self.links.len();
        }
        // It is not the relays that have stopped, but we who wait for those that are being refilled.
        if running.search.lane == Lane::Copy && self.has_copies_enough() {
            running.progress = io.now;
        }
        if running.search.patient {
            return false;
        }
        // Without a majority to wait from, a liar could drip results for ever. A refill takes as long as it takes.
        if busy != asked && running.search.lane != Lane::Copy {
            let first = *running.first.get_or_insert(io.now);
            if io.due(first + LONGEST_SEARCH) {
                return true;
            }
        }
        let round_trip = self.round_trip();
        let progress = running.progress + self.allowance(running.search.lane);
        // Old relays are dropped on the strength of this, and the last to finish may be the only one with the history.
        let thorough = running.search.lane == Lane::Copy && self.copies_needed.is_some();
        if thorough || asked.without(busy).count() <= asked.count() / 2 {
            let quick = asked.count() == 1 && running.search.method == Method::Direct;
            let patience = match quick {
                true => (FETCH_PATIENCE.0 + round_trip * 4).max(self.grace(Lane::Chat) * 2),
                false => SILENCE / 2,
            };
            return io.is_overdue(progress + patience, &mut running.last_look);
        }
        let majority = *running.majority.get_or_insert(io.now);
        let end = (progress + STRAGGLERS.0 + round_trip * 2).min(majority + STRAGGLERS.1);
        io.is_overdue(end, &mut running.last_look)
    }
}
