//! What the index of envelopes holds: posting lists, and the bytes of their entries.

use folkmoot_feeds::{Address, Key, NostrId};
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

    pub fn by_offset_under(key: &Key) -> Self {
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
    pub(super) fn posting_bytes(self) -> usize {
        POSTING_BYTES + if self == Self::ALL_BY_DATE { size_of::<[Address; 2]>() } else { 0 }
    }
}

const POSTING_BYTES: usize = 128;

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

    pub(super) fn encode(&self, list: ListKey, out: &mut Vec<u8>) {
        let Summary { id, author, created_at, write_key, content_bytes, bucket } = self.summary;
        let addresses = self.addresses.filter(|_| list == ListKey::ALL_BY_DATE);
        let end = out.len() + list.posting_bytes();
        out.extend_from_slice(
            [id.0, author.0, write_key.map_or([0; _], |key| key.0)].as_flattened(),
        );
        let numbers = [created_at, self.arrival.offset, self.arrival.at];
        out.extend_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        out.extend_from_slice(&u32::try_from(content_bytes).unwrap_or(u32::MAX).to_le_bytes());
        out.extend_from_slice(&[bucket, write_key.is_some().into(), addresses.is_some().into(), 0]);
        addresses.iter().flatten().for_each(|address| out.extend_from_slice(&address.0));
        out.resize(end, 0);
    }

    pub(super) fn decode(mut bytes: &[u8]) -> Option<Self> {
        fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
            bytes.split_off(..N)?.try_into().ok()
        }
        let bytes = &mut bytes;
        let (id, author, key) = (NostrId(take(bytes)?), Key(take(bytes)?), Key(take(bytes)?));
        let mut number = || take(bytes).map(u64::from_le_bytes);
        let (created_at, arrival) = (number()?, Arrival { offset: number()?, at: number()? });
        let content_bytes = u32::from_le_bytes(take(bytes)?) as usize;
        let [bucket, has_key, has_addresses, _] = take(bytes)?;
        let addresses = match has_addresses {
            0 => None,
            _ => Some([Address(take(bytes)?), Address(take(bytes)?)]),
        };
        let write_key = (has_key != 0).then_some(key);
        let summary = Summary { id, author, created_at, write_key, content_bytes, bucket };
        Some(Self { arrival, summary, addresses })
    }
}
