//! Small numbers for relays, and sets of them.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

/// A relay's number in the pool. After a relay is removed, another may get its number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RelayId(pub(crate) u8);

impl RelayId {
    /// How many relays a pool can have.
    pub const COUNT: usize = u32::BITS as usize;

    pub fn index(self) -> usize {
        self.0.into()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct RelaySet(u32);

impl RelaySet {
    pub const ALL: Self = Self(u32::MAX);

    pub fn contains(self, relay: RelayId) -> bool {
        self.0 >> relay.0 & 1 == 1
    }

    /// Returns whether it was new.
    pub fn insert(&mut self, relay: RelayId) -> bool {
        let new = !self.contains(relay);
        self.0 |= 1 << relay.0;
        new
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = RelayId> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let lowest = rest.trailing_zeros() as u8;
            rest &= rest.checked_sub(1)?;
            Some(RelayId(lowest))
        })
    }
}

impl From<RelayId> for RelaySet {
    fn from(relay: RelayId) -> Self {
        Self(1 << relay.0)
    }
}

impl FromIterator<RelayId> for RelaySet {
    fn from_iter<T: IntoIterator<Item = RelayId>>(relays: T) -> Self {
        relays.into_iter().fold(Self::default(), |set, relay| set | relay.into())
    }
}

impl BitOr for RelaySet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for RelaySet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for RelaySet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for RelaySet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter().map(RelayId::index)).finish()
    }
}
