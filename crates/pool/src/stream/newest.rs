//! Listing the newest envelopes of a stream that several authors share, on one relay.
//!
//! An author's newest control event leads to their earlier ones, but not always to a colleague's. So a page that one author
//! has filled says nothing of the others, and the list goes on without that author. Nothing is left out for its date, since
//! any envelope may be one that nothing cites. What the caller holds is left out by id, as the relay itself names it.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_feeds::{Address, Filter, Key, ShortId};

use super::{Backlog, Page, Progress};
use crate::arrivals::Arrivals;

/// Envelopes this close in their dates may have been signed together, with none citing another. A ban has its steward rotate
/// the community and each of the account's private channels at once, and cite them all only after this long.
const BURST_S: u64 = 5;

/// What a page gains each time that it is asked for again to get past a burst, and the most that it grows to.
const BURST_STEP: usize = 16;
const LONGEST_BURST_PAGE: usize = 96;

/// The bytes that the envelopes of such a page have on average, at most. Rotations are small, and a flood must not be read on.
const BURST_ENVELOPE_BYTES: usize = 3 << 10;

/// What we know of a control event's envelope without opening it.
#[derive(Debug, Clone, Copy)]
pub struct Seen {
    pub author: Key,
    pub date: u64,
    pub bytes: usize,
}

/// The size of the page to ask for instead of this full one, if it may have ended in the middle of a burst.
pub fn burst_page(page: &[Seen]) -> Option<usize> {
    let dates = || page.iter().map(|seen| seen.date);
    let is_burst = dates().max()?.saturating_sub(dates().min()?) <= BURST_S
        && page.iter().map(|seen| seen.bytes).sum::<usize>() <= page.len() * BURST_ENVELOPE_BYTES;
    let longer = (page.len() + BURST_STEP).min(LONGEST_BURST_PAGE);
    (is_burst && longer > page.len()).then_some(longer)
}

/// All that was wanted of a gap, which has more. A relay may end its answers early, so it can be several of them.
#[derive(Debug)]
struct FullPage {
    /// The first request for it.
    page: Page,
    /// The envelopes that came as ids, and those that came whole.
    ids: Vec<ShortId>,
    whole: Vec<Seen>,
}

#[derive(Debug, Default)]
pub struct Newest {
    /// The authors in [`Backlog::held`] that the relay has been asked about.
    asked: BTreeSet<Key>,
    /// The envelopes that it then named. Only its own pages are read by this, so a lie hides nothing on another relay.
    held: BTreeMap<ShortId, Key>,
    /// They wait for their envelopes, which tell who wrote them.
    full: Vec<FullPage>,
    /// Those that are not full yet.
    begun: Vec<FullPage>,
}

impl Newest {
    /// The next author to ask about before `listed` is listed, and where the caller holds what they wrote.
    pub fn next_held(&self, listed: &Filter, backlog: &Backlog) -> Option<(Key, Filter)> {
        let is_due = |(author, _): &(&Key, &BTreeSet<Address>)| {
            !self.asked.contains(author) && listed.authors.contains(author)
        };
        let (&author, addresses) = backlog.held.iter().find(is_due)?;
        let filter = Filter { authors: [author].into(), ..Filter::at(addresses.iter().copied()) };
        Some((author, filter))
    }

    pub fn note_held(&mut self, author: Key, ids: &[ShortId]) {
        self.asked.insert(author);
        self.held.extend(ids.iter().map(|&id| (id, author)));
    }

    pub fn is_held(&self, id: &ShortId) -> bool {
        self.held.contains_key(id)
    }

    /// The relay has answered a request by date, and has more. `is_full` says that no more is wanted.
    pub fn note_answer(&mut self, page: &Page, ids: &[ShortId], whole: &[Seen], is_full: bool) {
        let is_same = |begun: &mut FullPage| begun.page.filter == page.filter;
        let begun = self.begun.extract_if(.., is_same).last().filter(|_| page.after.is_some());
        let empty = || FullPage { page: page.clone(), ids: Vec::new(), whole: Vec::new() };
        let mut all = begun.unwrap_or_else(empty);
        all.ids.extend(ids);
        all.whole.extend(whole);
        if is_full { self.full.push(all) } else { self.begun.push(all) }
    }

    /// Whether the list may yet have to go on.
    pub fn is_undecided(&self) -> bool {
        !self.full.is_empty()
    }

    pub fn forget_pages(&mut self) {
        self.full.clear();
        self.begun.clear();
    }

    /// Has each list go on that too few authors have filled.
    pub fn decide(&mut self, progress: &mut Progress, backlog: &Backlog, arrivals: &Arrivals) {
        let held = &self.held;
        let has_come = |full: &mut FullPage| {
            full.ids.iter().all(|id| held.contains_key(id) || arrivals.has(id))
        };
        for FullPage { page, ids, mut whole } in self.full.extract_if(.., has_come) {
            let fetched = ids.iter().filter(|id| !held.contains_key(id));
            whole.extend(fetched.filter_map(|id| arrivals.seen(id)));
            let authors = ids
                .iter()
                .filter_map(|id| held.get(id).copied())
                .chain(whole.iter().map(|seen| seen.author));
            let mut counts = BTreeMap::<Key, usize>::new();
            authors.for_each(|author| *counts.entry(author).or_default() += 1);
            if page.passed_over + counts.len() >= backlog.authors {
                continue;
            }
            // What the caller holds was there at its last visit, and any burst would be above it.
            let is_seen = page.passed_over == 0 && whole.len() >= page.limit as usize;
            if let Some(longer) = burst_page(&whole).filter(|_| is_seen) {
                progress.lengthen(&page, longer as u32);
            } else if let Some((&busiest, _)) = counts.iter().max_by_key(|&(_, count)| count)
                && page.filter.authors.len() > 1
            {
                progress.pass_over(&page, busiest);
            }
        }
    }
}
