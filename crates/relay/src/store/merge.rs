//! Reads two sorted sources as one.

use std::cmp::Ordering;

use crate::error::Error;
use crate::feeds::Direction;

/// `newest_first`, or its reverse.
pub fn directed<T>(
    mut newest_first: impl DoubleEndedIterator<Item = T>,
    direction: Direction,
) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || match direction {
        Direction::NewestFirst => newest_first.next(),
        Direction::OldestFirst => newest_first.next_back(),
    })
}

/// Both must run in `direction`, and the newer of two items has the lesser `place`. What both have comes once.
pub fn merge<T, P: Ord>(
    first: impl Iterator<Item = Result<T, Error>>,
    second: impl Iterator<Item = Result<T, Error>>,
    direction: Direction,
    place: impl Fn(&T) -> P,
) -> impl Iterator<Item = Result<T, Error>> {
    let (mut first, mut second) = (first.peekable(), second.peekable());
    std::iter::from_fn(move || {
        let order = match (first.peek(), second.peek(), direction) {
            (Some(Ok(one)), Some(Ok(other)), Direction::NewestFirst) => {
                place(one).cmp(&place(other))
            }
            (Some(Ok(one)), Some(Ok(other)), Direction::OldestFirst) => {
                place(other).cmp(&place(one))
            }
            (Some(Err(_)), ..) | (_, None, _) => Ordering::Less,
            (_, Some(_), _) => Ordering::Greater,
        };
        match order {
            Ordering::Less => first.next(),
            Ordering::Equal => second.next().and(first.next()),
            Ordering::Greater => second.next(),
        }
    })
}
