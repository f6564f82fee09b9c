//! Everything that a filter can ask for, reduced to one fixed-size key.
//!
//! An event has a few terms and a filter lists some, so the stored index, the index of
//! subscriptions and matching itself need not tell authors from kinds from tags.

use folkmoot_feeds::Address;
use sha2::{Digest, Sha256};

use crate::event::ShortId;

/// Which part of an event a term speaks of: a tag's letter, or one of the constants.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Field(u8);

impl Field {
    pub const SHORT_ID: Self = Self(0);
    pub const AUTHOR: Self = Self(1);
    pub const KIND: Self = Self(2);
    const LISTABLE: Self = Self(3);
    /// The tags of an envelope.
    pub const ADDRESS: Self = Self(b'z');
    pub const WRITE_KEY: Self = Self(b'w');
    pub const BUCKET: Self = Self(b'y');

    /// NIP-01 indexes the tags that are named by one letter.
    pub fn of_tag(name: &str) -> Option<Self> {
        match name.as_bytes() {
            [letter] if letter.is_ascii_alphabetic() => Some(Self(*letter)),
            _ => None,
        }
    }

    pub fn is_tag(self) -> bool {
        self.0.is_ascii_alphabetic()
    }
}

/// A field and 120 bits of its value's hash, too many to hit somebody else's value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(u128);

impl Term {
    pub const BYTES: usize = 16;
    /// Sorts before every tag, and after every other term.
    pub const FIRST_TAG: Self = Self((b'A' as u128) << 120);

    /// Every event has it but those of the envelopes' kinds, which may be asked for only by address or id.
    pub const LISTABLE: Self = Self((Field::LISTABLE.0 as u128) << 120);

    pub fn new(field: Field, value: &[u8]) -> Self {
        let mut bytes = [field.0; Self::BYTES];
        bytes[1..].copy_from_slice(&Sha256::digest(value)[..Self::BYTES - 1]);
        Self::from_bytes(bytes)
    }

    pub fn kind(kind: u16) -> Self {
        Self::new(Field::KIND, &kind.to_be_bytes())
    }

    /// The term of an envelope's address tag.
    pub fn address(address: Address) -> Self {
        Self::new(Field::ADDRESS, address.to_tag().as_bytes())
    }

    pub fn short_id(id: &ShortId) -> Self {
        Self::new(Field::SHORT_ID, id)
    }

    pub fn field(self) -> Field {
        Field(self.to_bytes()[0])
    }

    /// Two independent hashes, for tables that need no more than the term's own.
    pub fn hashes(self) -> [usize; 2] {
        [self.0 as u32 as usize, (self.0 >> 32) as u32 as usize]
    }

    /// The term that follows this one in the index.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        Self(u128::from_be_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        self.0.to_be_bytes()
    }
}
