//! Listing the newest envelopes of a stream that several authors share, on one relay.
//!
//! An author's newest control event leads to their earlier ones, but not always to a colleague's. So a page that one author
//! has filled says nothing of the others, and the list goes on without that author. Nothing is left out for its date, since
//! any envelope may be one that nothing cites. What the caller holds is left out by id, as the relay itself names it.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_feeds::{Address, Filter, Key, ShortId};

use super::{Backlog, Page, Progress};
use crate::arrivals::Arrivals;

/// A page after which the gap has more, and no more was wanted.
#[derive(Debug)]
struct FullPage {
    page: Page,
    /// The envelopes that came as ids, and the authors of those that came whole.
    ids: Vec<ShortId>,
    authors: Vec<Key>,
}

#[derive(Debug, Default)]
pub struct Newest {
    /// The authors in [`Backlog::held`] that the relay has been asked about.
    asked: BTreeSet<Key>,
    /// The envelopes that it then named. Only its own pages are read by this, so a lie hides nothing on another relay.
    held: BTreeMap<ShortId, Key>,
    /// They wait for their envelopes, which tell who wrote them.
    full: Vec<FullPage>,
}

impl Newest {
    /// The next author to ask about before `page` is listed, and where the caller holds what they wrote.
    pub fn next_held(&self, page: &Page, backlog: &Backlog) -> Option<(Key, Filter)> {
        let is_due = |(author, _): &(&Key, &BTreeSet<Address>)| {
            !self.asked.contains(author) && page.filter.authors.contains(author)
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

    pub fn note_full(&mut self, page: &Page, ids: &[ShortId], authors: &[Key], backlog: &Backlog) {
        if page.filter.authors.len() > 1 && page.passed_over + 1 < backlog.authors {
            let (page, ids, authors) = (page.clone(), ids.to_vec(), authors.to_vec());
            self.full.push(FullPage { page, ids, authors });
        }
    }

    /// Whether the list may yet have to go on.
    pub fn is_undecided(&self) -> bool {
        !self.full.is_empty()
    }

    pub fn forget_pages(&mut self) {
        self.full.clear();
    }

    /// Has each list go on that too few authors have filled.
    pub fn decide(&mut self, progress: &mut Progress, backlog: &Backlog, arrivals: &Arrivals) {
        let held = &self.held;
        let has_come = |full: &mut FullPage| {
            full.ids.iter().all(|id| held.contains_key(id) || arrivals.has(id))
        };
        for FullPage { page, ids, authors } in self.full.extract_if(.., has_come) {
            let by_id = ids.iter().filter_map(|id| held.get(id).copied().or(arrivals.author(id)));
            let mut counts = BTreeMap::<Key, usize>::new();
            by_id.chain(authors).for_each(|author| *counts.entry(author).or_default() += 1);
            if page.passed_over + counts.len() < backlog.authors
                && let Some((&busiest, _)) = counts.iter().max_by_key(|&(_, count)| count)
            {
                progress.pass_over(&page, busiest);
            }
        }
    }
}
