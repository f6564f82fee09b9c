//! Which addresses a page of a comparison asks about, and under which keys.
//!
//! An old scope has had hundreds of address secrets and thousands of write keys. Each secret is paired with its own keys, and
//! is asked about only while the pages are near the dates at which it was in use. Those dates are their signers' word, so a
//! comparison that promises everything also asks each address for what lies outside them, once.

use std::collections::BTreeMap;

use folkmoot_feeds::WriteKey;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::file::FileNote;
use folkmoot_protocol::ids::{ChannelId, MemberKey, PublicKey, Scope};
use folkmoot_protocol::tally::TallyKey;
use folkmoot_protocol::wire::Tag;

use crate::keys::{Keys, address_use};
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Purpose, Search, WriteKeys, key_slices};

/// The time in which one address secret was in use.
#[derive(Debug, Clone)]
pub struct Span {
    pub secret: Secret,
    /// The epochs of our keyring that have it, and the write keys of any others that do.
    own: Option<folkmoot_protocol::keys::Span>,
    other_keys: Vec<PublicKey>,
    first_s: u64,
    pub last_s: u64,
}

impl Span {
    /// All that we know of a scope, in the order in which they ended.
    pub fn all(fold: &Fold, keys: &Keys, scope: Scope) -> Vec<Self> {
        let mut spans =
            Vec::from_iter(address_use::of(fold, keys, scope).into_iter().map(|used| {
                let first_s = used.span.earliest_at.saturating_sub(EPOCH_DATE_MARGIN.as_secs());
                let (secret, own, last_s) = (used.span.secret.clone(), Some(used.span), used.until);
                Self { secret, own, other_keys: Vec::new(), first_s, last_s }
            }));
        let unplaced = keys.unplaced.addresses(scope).zip(keys.unplaced.write_keys(scope));
        let borrowed = keys.borrowed.addresses(scope).zip(keys.borrowed.write_keys(scope));
        for (secret, key) in unplaced.chain(borrowed) {
            let mut span =
                spans.extract_if(.., |span| span.secret == *secret).next().unwrap_or(Self {
                    secret: secret.clone(),
                    own: None,
                    other_keys: Vec::new(),
                    first_s: 0,
                    last_s: 0,
                });
            span.other_keys.push(key);
            spans.push(Self { first_s: 0, last_s: u64::MAX, ..span });
        }
        spans.sort_by_key(|span| span.last_s);
        spans.iter_mut().min_by_key(|span| span.first_s).into_iter().for_each(|it| it.first_s = 0);
        spans
    }

    fn key_count(&self) -> usize {
        self.own.as_ref().map_or(0, |own| own.count) + self.other_keys.len()
    }
}

/// What is asked for in each span.
#[derive(Debug, Default)]
pub struct Places {
    pub channels: Vec<ChannelId>,
    /// Addresses that never move.
    pub fixed: Vec<Tag>,
    /// Whether to name the write keys. That leaves out strangers.
    pub names_keys: bool,
    /// Anyone's, if there are none.
    pub authors: Vec<MemberKey>,
    /// With the notes of files.
    pub has_tallies: bool,
}

/// What fits one filter.
#[derive(Debug)]
struct Slice {
    addresses: Vec<Tag>,
    write_keys: WriteKeys,
    authors: Vec<MemberKey>,
    first_s: u64,
    start: Start,
}

/// The newest second that a slice has yet to list.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Start {
    /// The page's, or this one if that is earlier. Each slice has a page of its own, and most reach far beyond the common one.
    /// Where the relays agreed on all that, it goes on from there, or every page would cost each relay a seek for every address.
    ByThen(u64),
    /// This one, though the pages have passed it.
    Behind(Option<u64>),
}

/// The dates that a pass covers.
#[derive(Debug, Clone, Copy, Default)]
pub struct Dates {
    pub since: u64,
    /// The newest second of the comparison, and the one at which this pass has taken it up.
    pub until: Option<u64>,
    pub resumed_at: Option<u64>,
    /// It must list everything.
    pub is_whole: bool,
}

#[derive(Debug, Default)]
pub struct Slices {
    places: Places,
    dates: Dates,
    /// The spans that the pages have yet to come to, the next one last.
    waiting: Vec<Span>,
    /// Those that the present page asks about, by the numbers of [`crate::net::Listed`].
    open: Vec<Slice>,
    /// Those whose time the pages have passed, and of which the relays have not agreed that they have no more.
    parked: Vec<Slice>,
    /// The newest of the present page.
    second: u64,
}

impl Slices {
    /// With no spans, it has only the fixed addresses.
    pub fn new(places: Places, mut spans: Vec<Span>, dates: Dates) -> Self {
        spans.retain(|span| span.last_s >= dates.since);
        let mut slices = Self { places, dates, ..Self::default() };
        if spans.is_empty() {
            slices.add(&slices.places.fixed.clone(), Vec::new(), 0, Start::ByThen(u64::MAX));
        }
        Self { waiting: spans, ..slices }
    }

    /// Chooses the slices of a page that begins at `until`. Returns the channel at each address that is new among them.
    pub fn turn_to(
        &mut self,
        fold: &Fold,
        keys: &Keys,
        until: Option<u64>,
        now_s: u64,
    ) -> BTreeMap<Tag, Option<ChannelId>> {
        let (second, is_whole) = (until.unwrap_or(now_s), self.dates.is_whole);
        self.second = until.unwrap_or(u64::MAX);
        let is_passed = |first_s: u64| until.is_some_and(|until| until < first_s);
        if !is_whole {
            self.waiting.retain(|span| !is_passed(span.first_s));
            self.open.retain(|slice| !is_passed(slice.first_s));
        } else if self.open.len() > COMPARISON_SLICES && second > self.dates.since {
            for slice in self.open.extract_if(.., |slice| is_passed(slice.first_s)) {
                self.parked.push(Slice { start: Start::Behind(slice.until(until)), ..slice });
            }
        }
        let (room, mut new) = (if is_whole { COMPARISON_SLICES } else { 1 }, BTreeMap::new());
        // A pass that takes up deep in history has all the newer spans to ask about. It stays at its page until it has.
        let most = if is_whole { self.open.len() + MOST_NEW_SLICES } else { usize::MAX };
        while self.open.len() < most
            && self.waiting.last().is_some_and(|it| it.last_s >= second || self.open.len() < room)
        {
            self.open_next(fold, keys, &mut new);
        }
        if second <= self.dates.since {
            self.open.extend(self.parked.drain(..self.parked.len().min(MOST_NEW_SLICES)));
        }
        new
    }

    /// Opens the next span, with as many more as share a filter at little cost.
    fn open_next(&mut self, fold: &Fold, keys: &Keys, new: &mut BTreeMap<Tag, Option<ChannelId>>) {
        let Places { channels, fixed, names_keys, has_tallies, .. } = &self.places;
        let (mut addresses, mut write_keys) = (fixed.clone(), Vec::new());
        let (mut first_s, mut is_behind, mut count) = (u64::MAX, false, 0);
        while let Some(span) = self.waiting.pop_if(|span| {
            count == 0
                || count + span.key_count() <= SHARED_SLICE_KEYS
                    && addresses.len() + channels.len() + 2 <= FILTER_ADDRESSES
        }) {
            let tags = channels.iter().map(|&it| (Tag::channel(&span.secret, it), Some(it)));
            let shared = has_tallies.then(|| {
                [TallyKey(span.secret.clone()).shared_address(), FileNote::address(&span.secret)]
            });
            for (tag, channel) in tags.chain(shared.into_iter().flatten().map(|it| (it, None))) {
                addresses.push(tag);
                new.insert(tag, channel);
            }
            if *names_keys {
                let epochs =
                    span.own.iter().flat_map(|own| keys.keyring.epochs_in(&fold.authority, own));
                write_keys.extend(epochs.filter_map(|id| keys.keyring.write_key(id)));
                write_keys.extend(&span.other_keys);
            }
            // The pass that this one was split from has asked about a filter if it had come to its newest span.
            is_behind |= count == 0 && self.dates.resumed_at.is_none_or(|at| span.last_s < at);
            (first_s, count) = (first_s.min(span.first_s), count + span.key_count());
        }
        let start = match is_behind && self.dates.is_whole {
            true => Start::Behind(self.dates.until),
            false => Start::ByThen(u64::MAX),
        };
        self.add(&addresses, write_keys, first_s, start);
    }

    fn add(&mut self, addresses: &[Tag], write_keys: Vec<PublicKey>, first_s: u64, start: Start) {
        for write_keys in key_slices(&write_keys) {
            for authors in key_slices(&self.places.authors) {
                self.open.extend(addresses.chunks(FILTER_ADDRESSES).map(|addresses| Slice {
                    addresses: addresses.to_vec(),
                    write_keys: write_keys.iter().map(|&it| (it.into(), WriteKey::Open)).collect(),
                    authors: authors.to_vec(),
                    first_s,
                    start,
                }));
            }
        }
    }

    /// The newest second at which a span that is not open yet was in use. The next page must begin there at the latest.
    pub fn floor(&self) -> Option<u64> {
        self.waiting.last().map(|span| span.last_s.min(self.second))
    }

    /// The second of one more page, if the last has left slices parked.
    pub fn last_page(&self) -> Option<u64> {
        (!self.parked.is_empty()).then_some(self.dates.since)
    }

    /// Lists the present page.
    pub fn listing(&self, purpose: Purpose, until: Option<u64>) -> Search {
        self.listing_since(purpose, 0, until)
    }

    /// The same, but nothing older than `since`.
    pub fn listing_since(&self, purpose: Purpose, since: u64, until: Option<u64>) -> Search {
        let since = since.max(self.dates.since);
        let filter = |slice: &Slice| {
            let search = Search::new(purpose, slice.addresses.clone()).by(slice.authors.clone());
            search.under(slice.write_keys.clone()).since(since).until(slice.until(until))
        };
        Search::new(purpose, Vec::new())
            .until(until)
            .in_slices(self.open.iter().map(filter).collect())
    }

    /// Matches whatever that does.
    pub fn fetching(&self, purpose: Purpose) -> Search {
        let addresses = self.open.iter().flat_map(|slice| slice.addresses.iter().copied());
        let write_keys = self.open.iter().flat_map(|slice| slice.write_keys.clone());
        let search = Search::new(purpose, addresses.collect()).under(write_keys.collect());
        search.by(self.places.authors.clone()).since(self.dates.since)
    }

    /// About what the present page sends to each relay.
    pub fn bytes(&self) -> usize {
        let of = |slice: &Slice| {
            size_of_val(&slice.addresses[..])
                + (slice.write_keys.len() + slice.authors.len()) * size_of::<PublicKey>()
        };
        self.open.iter().map(of).sum()
    }

    /// Ends a page. `agreed` has the slices in which all the relays listed the same, each with the newest second that is left of it.
    pub fn go_on(&mut self, until: Option<u64>, agreed: &BTreeMap<usize, Option<u64>>) {
        let open = std::mem::take(&mut self.open).into_iter().enumerate();
        // The page at the oldest second lists all that is left.
        let open = open.filter(|_| self.second > self.dates.since || !self.waiting.is_empty());
        self.open.extend(open.filter_map(|(number, slice)| {
            let rest =
                agreed.get(&number).copied().unwrap_or(slice.until(until).or(Some(u64::MAX)));
            Some(Slice { start: Start::ByThen(rest?), ..slice })
        }));
    }
}

impl Slice {
    fn until(&self, page: Option<u64>) -> Option<u64> {
        match self.start {
            Start::ByThen(u64::MAX) => page,
            Start::ByThen(own) => Some(own.min(page.unwrap_or(u64::MAX))),
            Start::Behind(own) => own,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Relays with feeds agree that a slice has nothing. Those without can never be seen to.
    #[test]
    fn a_pass_that_takes_up_below_many_spans_asks_about_all_of_them_a_few_at_a_time() {
        let (client, count) = (crate::testing::founder(), 200);
        for do_relays_agree in [true, false] {
            let span = |number: u8| Span {
                secret: Secret([number; 32]),
                own: None,
                other_keys: vec![crate::testing::key(0).public(); SHARED_SLICE_KEYS],
                first_s: u64::from(number) * 100,
                last_s: u64::from(number) * 100 + 99,
            };
            let places = Places { channels: vec![ChannelId([1; _])], ..Places::default() };
            let dates = Dates { resumed_at: Some(550), is_whole: true, ..Dates::default() };
            let mut slices = Slices::new(places, (0..count).map(span).collect(), dates);
            let (mut until, mut asked) = (dates.resumed_at, BTreeSet::new());
            while until.is_some() {
                slices.turn_to(&client.fold, &client.keys, until, 30_000);
                assert!(slices.open.len() <= 2 * MOST_NEW_SLICES, "{}", slices.open.len());
                let in_full = slices.open.iter().filter(|slice| {
                    slice.until(until).is_none_or(|from| from >= 550.min(slice.first_s + 99))
                });
                asked.extend(in_full.map(|slice| slice.addresses[0]));
                let agreed = (0..slices.open.len()).filter(|_| do_relays_agree);
                slices.go_on(until, &agreed.map(|number| (number, None)).collect());
                until = slices.floor().or(slices.last_page());
            }
            assert_eq!(asked.len(), usize::from(count));
        }
    }
}
