//! Sets of authors that go by a name, so that the keys of a community's staff need not be sent with every filter.
//!
//! A client's [`Namer`] takes the authors out of a request, and a relay's [`Resolver`] puts them back. Nothing else sees a name.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use sha2::{Digest, Sha256};

use crate::limits::{MAX_FEEDS, MAX_REQUESTS};
use crate::{Filter, Key, Reply, Request, SetName, encode};

/// Fewer are listed in the filter. The bytes that a name would save are not worth a round trip.
const FEWEST_NAMED: usize = 16;

/// An honest relay owes fewer answers than this.
const MOST_UNANSWERED: usize = 2 * MAX_FEEDS + MAX_REQUESTS;

#[derive(Debug, PartialEq, Eq)]
pub struct AuthorSet {
    name: SetName,
    keys: Box<[Key]>,
}

impl AuthorSet {
    pub fn new(keys: BTreeSet<Key>) -> Self {
        let keys: Box<[Key]> = keys.into_iter().collect();
        let mut hash = Sha256::new_with_prefix("nostr/feeds/authors");
        keys.iter().for_each(|key| hash.update(key.0));
        Self { name: SetName(hash.finalize().into()), keys }
    }

    pub fn name(&self) -> SetName {
        self.name
    }

    /// In order.
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }
}

impl Request {
    /// Of an `OPEN` or a `LIST`, with its number.
    pub fn filter_mut(&mut self) -> Option<(u32, &mut Filter)> {
        match self {
            Self::Open { feed: number, filter, .. }
            | Self::List { request: number, filter, .. } => Some((*number, filter)),
            _ => None,
        }
    }
}

/// A client's end of one connection.
#[derive(Debug, Default)]
pub struct Namer {
    /// The number of each `OPEN` and `LIST` that is unanswered, and its set while the relay may still want that.
    unanswered: VecDeque<(u32, Option<AuthorSet>)>,
}

impl Namer {
    pub fn encode(&mut self, mut request: Request, message: &mut Vec<u8>) {
        if let Some((number, filter)) = request.filter_mut() {
            let is_named = filter.authors.len() >= FEWEST_NAMED;
            let set = is_named.then(|| AuthorSet::new(std::mem::take(&mut filter.authors)));
            set.iter()
                .for_each(|set| encode(&Request::Authors { number, name: set.name }, message));
            if self.unanswered.len() == MOST_UNANSWERED {
                self.unanswered.pop_front();
            }
            self.unanswered.push_back((number, set));
        }
        encode(&request, message);
    }

    /// An `OPENED`, `END` or `REFUSED` has come for `number`.
    pub fn answered(&mut self, number: u32) {
        if let Some(place) = self.unanswered.iter().position(|(other, _)| *other == number) {
            self.unanswered.remove(place);
        }
    }

    /// Answers a `WANTED`. Returns false if no request has used that name since the set was last sent.
    pub fn define(&mut self, name: SetName, message: &mut Vec<u8>) -> bool {
        let sets = self.unanswered.iter_mut();
        let sets = sets.filter_map(|(_, set)| set.take_if(|set| set.name == name));
        let Some(set) = sets.last() else { return false };
        encode(&Request::Define { authors: set.keys.into_iter().collect() }, message);
        true
    }
}

/// The sets that a relay remembers, for all its connections. It may forget any of them.
pub trait KnownSets {
    fn get(&self, name: &SetName) -> Option<Arc<AuthorSet>>;
    fn insert(&mut self, set: Arc<AuthorSet>);
}

#[derive(Debug, Clone)]
enum Authors {
    Listed,
    Known(Arc<AuthorSet>),
    Wanted(SetName),
}

/// A relay's end of one connection. Records come out in the order in which they went in, so a `SYNC` covers the feeds before it.
#[derive(Debug, Clone, Default)]
pub struct Resolver {
    /// From an `AUTHORS`, for the next record.
    named: Option<(u32, SetName)>,
    held: VecDeque<(Request, Authors)>,
}

impl Resolver {
    /// Returns what must be sent to the client at once.
    pub fn handle(&mut self, mut request: Request, sets: &mut impl KnownSets) -> Option<Reply> {
        let named = self.named.take();
        let (authors, reply) = match request {
            Request::Authors { number, name } => {
                self.named = Some((number, name));
                return None;
            }
            Request::Define { authors } => {
                let set = Arc::new(AuthorSet::new(authors));
                if self
                    .waiting_for(set.name)
                    .map(|each| *each = Authors::Known(set.clone()))
                    .count()
                    > 0
                {
                    sets.insert(set);
                }
                return None;
            }
            _ => match (named, request.filter_mut()) {
                (Some((named, name)), Some((number, _))) if named == number => {
                    match sets.get(&name) {
                        Some(set) => (Authors::Known(set), None),
                        None => {
                            let is_first = self.waiting_for(name).next().is_none();
                            (Authors::Wanted(name), is_first.then_some(Reply::Wanted { name }))
                        }
                    }
                }
                _ => (Authors::Listed, None),
            },
        };
        self.held.push_back((request, authors));
        reply
    }

    fn waiting_for(&mut self, name: SetName) -> impl Iterator<Item = &mut Authors> {
        let all = self.held.iter_mut().map(|(_, authors)| authors);
        all.filter(move |authors| matches!(authors, Authors::Wanted(other) if *other == name))
    }

    /// The next record to act on, with the set that takes the place of its filter's authors, if it named one.
    pub fn poll(&mut self) -> Option<(Request, Option<Arc<AuthorSet>>)> {
        match self.held.pop_front_if(|(_, authors)| !matches!(authors, Authors::Wanted(_)))? {
            (request, Authors::Known(set)) => Some((request, Some(set))),
            (request, _) => Some((request, None)),
        }
    }

    /// The same, with the set written into the filter.
    pub fn poll_whole(&mut self) -> Option<Request> {
        let (mut request, set) = self.poll()?;
        if let Some(((_, filter), set)) = request.filter_mut().zip(set) {
            filter.authors = set.keys().iter().copied().collect();
        }
        Some(request)
    }

    /// The records that wait for a `DEFINE`.
    pub fn held(&self) -> usize {
        self.held.len()
    }

    /// About the bytes that those take.
    pub fn memory(&self) -> usize {
        let bytes = |(request, authors): &(Request, Authors)| {
            let named = if let Authors::Known(set) = authors { size_of_val(set.keys()) } else { 0 };
            named
                + match request {
                    // The nodes of a tree are at least half full.
                    Request::Open { filter, .. } | Request::List { filter, .. } => {
                        2 * filter.values() * size_of::<(Key, crate::WriteKey)>()
                    }
                    Request::Fetch { ids, .. } => size_of_val(&ids[..]),
                    _ => 0,
                }
        };
        self.held.capacity() * size_of::<(Request, Authors)>()
            + self.held.iter().map(bytes).sum::<usize>()
    }
}
