//! Envelopes on disk. They are nearly all that a relay is sent, so a commit writes only two small entries for each.
//!
//! | Table      | Key                    | Value                                  |
//! | ---------- | ---------------------- | -------------------------------------- |
//! | `log`      | offset                 | time of arrival, id, the envelope      |
//! | `ids`      | the term of a short id | offset                                 |
//! | `postings` | see [`index`]          | a block of one of the [`ListKey`] lists |

mod block;
mod index;
mod packing;
mod posting;
#[cfg(test)]
mod tests;

use std::ops::{Bound, RangeInclusive};

use fjall::{Keyspace, Slice};
use folkmoot_feeds::{Address, Envelope, KIND, NostrId, ShortId, encode};

pub(super) use self::index::BUFFER_WEIGHT;
use self::index::Index;
pub use self::index::Places;
pub use self::posting::{ListKey, Posting};
use super::{Access, Batch, Entry, Tables, decoded};
use crate::error::Error;
use crate::event::Position;
use crate::feeds::{Arrival, Compact, Direction, Millis, SortKey, Topic};
use crate::term::{Field, Term};

/// A key of the `marks` table. The blocks of postings have every envelope below this offset.
const COMPLETE_BELOW: &[u8] = b"x";

pub struct Envelopes {
    pub(super) log: Keyspace,
    pub(super) ids: Keyspace,
    pub(super) index: Index,
}

impl Envelopes {
    pub(super) fn new([log, ids, blocks]: [Keyspace; 3]) -> Self {
        Self { log, ids, index: Index::new(blocks) }
    }

    pub fn at(&self, offset: u64) -> Result<Option<(Compact, Arrival)>, Error> {
        self.log.get(offset.to_be_bytes())?.map(|bytes| from_log(offset, &bytes)).transpose()
    }

    /// No two stored envelopes have the same short id.
    pub fn find(&self, id: &ShortId) -> Result<Option<(Compact, Arrival)>, Error> {
        self.find_by(Term::short_id(&id.0))
    }

    fn find_by(&self, id: Term) -> Result<Option<(Compact, Arrival)>, Error> {
        self.ids.get(id.to_bytes())?.map_or(Ok(None), |offset| self.at(decoded(&offset)?))
    }

    pub(super) fn get(&self, position: &Position) -> Result<Option<(Compact, Arrival)>, Error> {
        let found = self.find(&NostrId(position.id).short())?;
        Ok(found.filter(|(envelope, _)| envelope.summary.position() == *position))
    }

    /// Newest first.
    pub fn listing(
        &self,
        list: ListKey,
        places: Places,
    ) -> impl Iterator<Item = Result<Posting, Error>> + use<> {
        self.index.read(list, places, Direction::NewestFirst)
    }

    /// The first and the last arrival under `topic` with an offset below `end`.
    pub fn first_and_last(&self, topic: Topic, end: u64) -> Result<Option<[Arrival; 2]>, Error> {
        let list = match topic {
            Topic::Address(address) => ListKey::by_offset(Term::address(address)),
            Topic::WriteKey(key) => ListKey::by_offset_under(&key),
        };
        let places = (Bound::Excluded(SortKey::offset(end)), SortKey::offset(0));
        let outermost = |direction| self.index.read(list, places, direction).next().transpose();
        let Some(last) = outermost(Direction::NewestFirst)? else { return Ok(None) };
        Ok(Some([outermost(Direction::OldestFirst)?.unwrap_or(last).arrival, last.arrival]))
    }

    pub fn latest_date(&self, address: Address) -> Result<Option<u64>, Error> {
        let first = SortKey::date(u64::MAX, ShortId([0; _]));
        let places = (Bound::Included(first), SortKey::date(0, ShortId([u8::MAX; _])));
        let latest = self.listing(ListKey::by_date(Term::address(address)), places).next();
        Ok(latest.transpose()?.map(|posting| posting.summary.created_at))
    }

    /// Those of a list by date that lie in `range`.
    pub(super) fn within(
        &self,
        list: ListKey,
        range: RangeInclusive<Position>,
        direction: Direction,
    ) -> impl Iterator<Item = Result<Posting, Error>> + use<> {
        let place = |at: &Position| SortKey::date(at.created_at(), NostrId(at.id).short());
        let places = (Bound::Included(place(range.start())), place(range.end()));
        self.index.read(list, places, direction).filter(move |each| {
            each.as_ref().map_or(true, |posting| range.contains(&posting.summary.position()))
        })
    }

    /// Each envelope in `range` that has `term`, as the index of other events would give it. They are found only by address and by id.
    pub(super) fn postings(
        &self,
        term: Term,
        range: RangeInclusive<Position>,
    ) -> impl Iterator<Item = Entry> + use<> {
        let by_id = (term.field() == Field::SHORT_ID).then(|| self.find_by(term).transpose());
        let by_id = by_id.flatten().map(|found| Ok((found?.0.summary.position(), Slice::from([]))));
        let by_id =
            by_id.filter(|each: &Entry| each.as_ref().map_or(true, |(at, _)| range.contains(at)));
        let by_address = (term.field() == Field::ADDRESS)
            .then(|| self.within(ListKey::by_date(term), range, Direction::NewestFirst));
        let with_terms = |posting: Posting| {
            let terms = Vec::from_iter(posting.summary.terms(KIND).flat_map(Term::to_bytes));
            (posting.summary.position(), terms.into())
        };
        by_id
            .into_iter()
            .chain(by_address.into_iter().flatten().map(move |each| each.map(with_terms)))
    }

    /// Leaves the posting lists to the caller.
    pub(super) fn append(&self, batch: &mut Batch, envelope: &Compact, arrival: Arrival) {
        let mut bytes = Vec::with_capacity(envelope.memory());
        encode(&arrival.offset, &mut bytes);
        batch.insert(&self.ids, id_key(envelope), &bytes[..]);
        bytes.clear();
        encode(&(arrival.at, envelope.summary.id), &mut bytes);
        bytes.extend_from_slice(envelope.encoded());
        batch.insert(&self.log, arrival.offset.to_be_bytes(), bytes);
    }
}

impl Tables {
    /// Commits `batch` with these changes, and leaves at most `keep` of the postings that were in the buffer. `added` must be in
    /// the order of offsets, and may have envelopes that are `removed` from a lower offset.
    pub(super) fn commit_envelopes(
        &self,
        mut batch: Batch,
        added: &[(&Compact, Arrival)],
        removed: &[(Compact, Arrival)],
        keep: usize,
    ) -> Result<(), Error> {
        let Envelopes { log, ids, index } = &self.envelopes;
        for (envelope, arrival) in removed {
            batch.remove(log, arrival.offset.to_be_bytes());
            if added.iter().all(|(other, _)| other.summary.id != envelope.summary.id) {
                batch.remove(ids, id_key(envelope));
            }
        }
        for &(envelope, arrival) in added {
            self.envelopes.append(&mut batch, envelope, arrival);
        }
        let written = index.write(&mut batch, removed, keep)?;
        if let Some(offset) = written.complete_below {
            batch.insert(&self.marks, COMPLETE_BELOW, super::encoded(&offset));
        }
        self.commit(batch)?;
        index.committed(written);
        index.add(added);
        Ok(())
    }

    /// Rebuilds the buffer of postings from the log.
    pub(super) fn index_log(&self, access: Access) -> Result<(), Error> {
        let Envelopes { log, index, .. } = &self.envelopes;
        for guard in log.range(complete_below(&self.marks)?.to_be_bytes()..) {
            let (key, bytes) = guard.into_inner()?;
            let offset = u64::from_be_bytes(key[..].try_into().map_err(|_| Error::Damaged)?);
            let (envelope, arrival) = from_log(offset, &bytes)?;
            index.add(&[(&envelope, arrival)]);
            if access == Access::Write && index.weight() > 2 * BUFFER_WEIGHT {
                self.commit_envelopes(self.batch(), &[], &[], 0)?;
            }
        }
        Ok(())
    }
}

fn complete_below(marks: &Keyspace) -> Result<u64, Error> {
    marks.get(COMPLETE_BELOW)?.map_or(Ok(0), |bytes| decoded(&bytes))
}

fn id_key(envelope: &Compact) -> [u8; Term::BYTES] {
    Term::short_id(&envelope.summary.id.short().0).to_bytes()
}

pub(super) fn from_log(offset: u64, bytes: &[u8]) -> Result<(Compact, Arrival), Error> {
    let (at, id, envelope): (Millis, NostrId, Envelope) = decoded(bytes)?;
    Ok((Compact::new(id, envelope), Arrival { offset, at }))
}
