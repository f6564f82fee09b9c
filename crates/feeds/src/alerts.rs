//! Alerts: being told once that an address has something new, without being sent it.
//!
//! Every member of a community would name the same thousand addresses, so those are a set with a name, and a member's own
//! part is one bit for each.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Address, SetName};

#[derive(Debug, PartialEq, Eq)]
pub struct AddressSet {
    name: SetName,
    addresses: Box<[Address]>,
}

impl AddressSet {
    pub fn new(addresses: BTreeSet<Address>) -> Self {
        let addresses: Box<[Address]> = addresses.into_iter().collect();
        let mut hash = Sha256::new_with_prefix("nostr/feeds/addresses");
        addresses.iter().for_each(|address| hash.update(address.0));
        Self { name: SetName(hash.finalize().into()), addresses }
    }

    pub fn name(&self) -> SetName {
        self.name
    }

    /// In order. An address's index here is its *place*.
    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    pub fn place(&self, address: &Address) -> Option<u32> {
        self.addresses.binary_search(address).ok().map(|place| place as u32)
    }
}

/// How a request gives an [`AddressSet`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Addresses {
    Named(SetName),
    Listed(BTreeSet<Address>),
}

/// Some of the places in a set, as one bit each. The first is the lowest bit of the first byte.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places(Vec<u8>);

impl Places {
    pub fn contains(&self, place: u32) -> bool {
        self.0.get(place as usize / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, place: u32) -> bool {
        let was_there = self.contains(place);
        if was_there {
            self.0[place as usize / 8] ^= 1 << (place % 8);
        }
        was_there
    }

    /// In rising order.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        let bytes = (0..).zip(&self.0).filter(|(_, byte)| **byte != 0);
        bytes.flat_map(|(index, byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| 8 * index + bit)
        })
    }

    /// Whether it takes no more bytes than so many places need.
    pub fn fits(&self, places: usize) -> bool {
        self.0.len() <= places.div_ceil(8)
    }
}

impl FromIterator<u32> for Places {
    fn from_iter<I: IntoIterator<Item = u32>>(places: I) -> Self {
        let mut bytes = Vec::new();
        for place in places {
            let index = place as usize / 8;
            bytes.resize(bytes.len().max(index + 1), 0);
            bytes[index] |= 1 << (place % 8);
        }
        Self(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_are_bits_from_the_lowest() {
        let mut places = Places::from_iter([9, 0, 2]);
        assert_eq!(places.0, [0b101, 0b10]);
        assert_eq!([2, 2, 1, u32::MAX].map(|it| places.remove(it)), [true, false, false, false]);
        assert_eq!([0, 2, 9].map(|place| places.contains(place)), [true, false, true]);
        assert!(places.iter().eq([0, 9]));
        assert!(places.fits(9) && !places.fits(8));
    }
}
