//! The bytes of a block of postings (journal/smaller-postings.md).
//!
//! Each posting is written as it differs from the one before: flags, its arrival, and unless the list is read only for
//! arrivals, its date, size, bucket and id, and such of its author, write key and addresses as the flags announce.
//!
//! A block's length is odd. Up to format 3 each posting took 128 or 160 bytes, and those blocks stay until they next change.

use folkmoot_feeds::{Address, Key, NostrId, encode};

use super::posting::{ListKey, Posting};
use crate::error::Error;
use crate::feeds::{Arrival, Summary};

const NEW_AUTHOR: u8 = 1;
const HAS_KEY: u8 = 2;
const NEW_KEY: u8 = 4;
const FIRST_ADDRESS: u8 = 8;
const SECOND_ADDRESS: u8 = 16;

/// What a block's first posting is compared with.
const BLANK: Posting = Posting {
    arrival: Arrival { offset: 0, at: 0 },
    summary: Summary {
        id: NostrId([0; _]),
        author: Key([0; _]),
        created_at: 0,
        write_key: None,
        content_bytes: 0,
        bucket: 0,
    },
    addresses: None,
};

pub fn pack(list: ListKey, postings: &[&Posting]) -> Vec<u8> {
    let mut out = Vec::with_capacity(postings.len() * size_of::<Posting>());
    encode(&postings.len(), &mut out);
    let step = |from: u64, to: u64| to.wrapping_sub(from).cast_signed();
    let mut last = &BLANK;
    for &posting in postings {
        let (old, new) = (last.arrival, posting.arrival);
        encode(&(step(old.offset, new.offset), step(old.at, new.at)), &mut out);
        if list.records_summaries() {
            let (old, new) = (&last.summary, &posting.summary);
            let author = Some(new.author).filter(|&author| author != old.author);
            let key = new.write_key.filter(|&key| Some(key) != old.write_key);
            let addresses = posting.addresses.filter(|_| list.records_addresses());
            let first = addresses.map(|[first, _]| first);
            let second = addresses.map(|[_, second]| second).filter(|&each| Some(each) != first);
            let flags = (u8::from(author.is_some()) * NEW_AUTHOR)
                | (u8::from(new.write_key.is_some()) * HAS_KEY)
                | (u8::from(key.is_some()) * NEW_KEY)
                | (u8::from(first.is_some()) * FIRST_ADDRESS)
                | (u8::from(second.is_some()) * SECOND_ADDRESS);
            let date = step(old.created_at, new.created_at);
            encode(&(flags, date, new.content_bytes, new.bucket), &mut out);
            out.extend_from_slice(&new.id.0);
            author.iter().chain(&key).for_each(|key| out.extend_from_slice(&key.0));
            first.iter().chain(&second).for_each(|address| out.extend_from_slice(&address.0));
        }
        last = posting;
    }
    out.resize(out.len() | 1, 0);
    out
}

/// Appends the block's postings to `out`.
pub fn unpack(list: ListKey, bytes: &[u8], out: &mut Vec<Posting>) -> Result<(), Error> {
    let read = if bytes.len().is_multiple_of(2) { read_format_3 } else { read };
    read(list, bytes, out).ok_or(Error::Damaged)
}

fn read(list: ListKey, mut bytes: &[u8], out: &mut Vec<Posting>) -> Option<()> {
    let rest = &mut bytes;
    let count: usize = take_numbers(rest)?;
    out.reserve(count.min(rest.len()));
    let mut posting = BLANK;
    for _ in 0..count {
        let Posting { arrival, summary, addresses } = &mut posting;
        let (offset, at) = take_numbers(rest)?;
        arrival.offset = arrival.offset.wrapping_add_signed(offset);
        arrival.at = arrival.at.wrapping_add_signed(at);
        if list.records_summaries() {
            let (flags, date): (u8, i64);
            (flags, date, summary.content_bytes, summary.bucket) = take_numbers(rest)?;
            let has = |flag| flags & flag != 0;
            summary.created_at = summary.created_at.wrapping_add_signed(date);
            summary.id = NostrId(take(rest)?);
            if has(NEW_AUTHOR) {
                summary.author = Key(take(rest)?);
            }
            if has(NEW_KEY) {
                summary.write_key = Some(Key(take(rest)?));
            } else if !has(HAS_KEY) {
                summary.write_key = None;
            }
            *addresses = None;
            if has(FIRST_ADDRESS) {
                let first = Address(take(rest)?);
                let second = if has(SECOND_ADDRESS) { Address(take(rest)?) } else { first };
                *addresses = Some([first, second]);
            }
        }
        out.push(posting);
    }
    matches!(rest, [] | [0]).then_some(())
}

fn read_format_3(list: ListKey, bytes: &[u8], out: &mut Vec<Posting>) -> Option<()> {
    let rows = bytes.chunks_exact(if list.records_addresses() { 160 } else { 128 });
    rows.remainder().is_empty().then_some(())?;
    for mut row in rows {
        let rest = &mut row;
        let (id, author, key) = (NostrId(take(rest)?), Key(take(rest)?), Key(take(rest)?));
        let mut number = || take(rest).map(u64::from_le_bytes);
        let (created_at, arrival) = (number()?, Arrival { offset: number()?, at: number()? });
        let content_bytes = u32::from_le_bytes(take(rest)?) as usize;
        let [bucket, has_key, has_addresses, _] = take(rest)?;
        let addresses = match has_addresses {
            0 => None,
            _ => Some([Address(take(rest)?), Address(take(rest)?)]),
        };
        let write_key = (has_key != 0).then_some(key);
        let summary = Summary { id, author, created_at, write_key, content_bytes, bucket };
        out.push(Posting { arrival, summary, addresses });
    }
    Some(())
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

fn take_numbers<T: serde::de::DeserializeOwned>(rest: &mut &[u8]) -> Option<T> {
    let numbers;
    (numbers, *rest) = postcard::take_from_bytes(rest).ok()?;
    Some(numbers)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::term::Term;

    type Keep = fn(Posting) -> Posting;

    /// Few keys and addresses, so that neighbours often share them.
    fn any_posting() -> impl Strategy<Value = Posting> {
        let names = (0..2_u8, prop::option::of(0..2_u8), prop::option::of([0..2_u8, 0..2_u8]));
        (any::<([u64; 3], [u8; 32], u32, u8)>(), names).prop_map(
            |(([offset, at, created_at], id, size, bucket), (author, key, addresses))| Posting {
                arrival: Arrival { offset, at },
                summary: Summary {
                    id: NostrId(id),
                    author: Key([author; _]),
                    created_at,
                    write_key: key.map(|key| Key([key; _])),
                    content_bytes: size as usize,
                    bucket,
                },
                addresses: addresses.map(|both| both.map(|each| Address([each; _]))),
            },
        )
    }

    fn unpacked(list: ListKey, bytes: &[u8]) -> Option<String> {
        let mut postings = vec![];
        unpack(list, bytes, &mut postings).ok().map(|()| format!("{postings:?}"))
    }

    proptest! {
        #[test]
        fn a_block_gives_back_what_its_list_records(postings in prop::collection::vec(any_posting(), 1..40)) {
            let kept: [(ListKey, Keep); 3] = [
                (ListKey::ALL_BY_DATE, |all| all),
                (ListKey::by_date(Term::FIRST_TAG), |all| Posting { addresses: None, ..all }),
                (ListKey::by_offset_under(&Key([1; _])), |all| Posting { arrival: all.arrival, ..BLANK }),
            ];
            for (list, keep) in kept {
                let bytes = pack(list, &Vec::from_iter(&postings));
                let expected = Vec::from_iter(postings.iter().copied().map(keep));
                prop_assert_eq!(unpacked(list, &bytes), Some(format!("{expected:?}")));
                prop_assert_eq!(unpacked(list, &bytes[..bytes.len() - 2]), None);
            }
        }
    }

    #[test]
    fn a_block_of_format_3_is_read() {
        let numbers = [40_u64, 50, 60].map(u64::to_le_bytes);
        let row = [&[1; 32][..], &[2; 32], &[3; 32], numbers.as_flattened(), &[70, 0, 0, 0, 8, 1]];
        let (row, addresses) = (row.concat(), [[4; 16], [5; 16]]);
        let mut posting = Posting {
            arrival: Arrival { offset: 50, at: 60 },
            summary: Summary {
                id: NostrId([1; _]),
                author: Key([2; _]),
                created_at: 40,
                write_key: Some(Key([3; _])),
                content_bytes: 70,
                bucket: 8,
            },
            addresses: None,
        };
        let bytes = [&row[..], &[0, 0]].concat().repeat(2);
        let read = unpacked(ListKey::by_date(Term::FIRST_TAG), &bytes);
        assert_eq!(read, Some(format!("{:?}", [posting; 2])));

        posting.addresses = Some(addresses.map(Address));
        let bytes = [&row[..], &[1, 0], addresses.as_flattened()].concat();
        assert_eq!(unpacked(ListKey::ALL_BY_DATE, &bytes), Some(format!("{:?}", [posting])));
    }
}
