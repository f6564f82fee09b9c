//! What the index of envelopes holds: posting lists, and their entries.

use folkmoot_feeds::{Address, Key};
use sha2::{Digest, Sha256};

use crate::feeds::{Arrival, Compact, SortKey, Summary};
use crate::term::Term;

/// Names a posting list. Its first byte says which kind it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ListKey([u8; Self::BYTES]);

const ADDRESS_BY_DATE: u8 = b'a';
const ADDRESS_BY_OFFSET: u8 = b'b';
const ALL_BY_DATE: u8 = b'c';
const KEY_AT_ADDRESS_BY_DATE: u8 = b'd';
const KEY_BY_OFFSET: u8 = b'e';

impl ListKey {
    pub(super) const BYTES: usize = 1 + Term::BYTES;

    pub const ALL_BY_DATE: Self = Self([ALL_BY_DATE; _]);

    fn new(kind: u8, name: &[u8]) -> Self {
        let mut bytes = [kind; _];
        bytes[1..].copy_from_slice(&name[..Term::BYTES]);
        Self(bytes)
    }

    pub fn by_date(address: Term) -> Self {
        Self::new(ADDRESS_BY_DATE, &address.to_bytes())
    }

    pub fn by_offset(address: Term) -> Self {
        Self::new(ADDRESS_BY_OFFSET, &address.to_bytes())
    }

    pub fn by_date_under(address: Term, key: &Key) -> Self {
        let both = Sha256::new_with_prefix(address.to_bytes()).chain_update(key.0);
        Self::new(KEY_AT_ADDRESS_BY_DATE, &both.finalize())
    }

    pub(super) fn by_offset_under(key: &Key) -> Self {
        Self::new(KEY_BY_OFFSET, &key.0)
    }

    /// Every list that `envelope` is in.
    pub(super) fn all_of(envelope: &Compact) -> impl Iterator<Item = Self> {
        let key = envelope.summary.write_key.as_ref();
        let at_addresses = envelope.addresses.iter().flat_map(move |&address| {
            let address = Term::address(address);
            let under_key = key.map(|key| Self::by_date_under(address, key));
            [Self::by_date(address), Self::by_offset(address)].into_iter().chain(under_key)
        });
        at_addresses.chain(key.map(Self::by_offset_under)).chain([Self::ALL_BY_DATE])
    }

    /// The address, if this is the list of all its envelopes by date.
    pub(super) fn address(self) -> Option<Term> {
        let [kind, name @ ..] = self.0;
        (kind == ADDRESS_BY_DATE).then(|| Term::from_bytes(name))
    }

    pub(super) fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        Self(bytes)
    }

    pub(super) fn place_of(self, posting: &Posting) -> SortKey {
        match self.0[0] {
            ADDRESS_BY_OFFSET | KEY_BY_OFFSET => SortKey::offset(posting.arrival.offset),
            _ => SortKey::date(posting.summary.created_at, posting.summary.id.short()),
        }
    }

    /// Sorts by list, and then as `place` does.
    pub(super) fn at(self, place: SortKey) -> Vec<u8> {
        match place {
            SortKey::Offset { inverted } => [&self.0[..], &inverted.to_be_bytes()].concat(),
            SortKey::Date { inverted, id } => {
                [&self.0[..], &inverted.to_be_bytes(), &id.0].concat()
            }
        }
    }

    /// Sorts before every place in this list.
    pub(super) fn start(self) -> Vec<u8> {
        self.0.into()
    }

    /// Sorts after every place in this list.
    pub(super) fn end(self) -> Vec<u8> {
        [&self.0[..], &[u8::MAX; 21]].concat()
    }

    /// Only the list of all envelopes says at which addresses they are.
    pub(super) fn records_addresses(self) -> bool {
        self == Self::ALL_BY_DATE
    }

    /// The list of a write key is read only for its arrivals. On disk its summaries are blank.
    pub(super) fn records_summaries(self) -> bool {
        self.0[0] != KEY_BY_OFFSET
    }
}

/// All that a list must know of an envelope, so that only those that are sent are loaded.
#[derive(Debug, Clone, Copy)]
pub struct Posting {
    pub arrival: Arrival,
    pub summary: Summary,
    /// Its addresses, if it has one or two and the list records them.
    pub addresses: Option<[Address; 2]>,
}

impl Posting {
    pub(super) fn new(envelope: &Compact, arrival: Arrival) -> Self {
        let addresses = match *envelope.addresses {
            [only] => Some([only; 2]),
            [first, second] => Some([first, second]),
            _ => None,
        };
        Self { arrival, summary: envelope.summary, addresses }
    }
}
