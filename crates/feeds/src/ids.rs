//! Byte strings of fixed length, each with a type of its own.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The order of byte strings, found a word at a time. An array's own calls `memcmp`, for each key that a B-tree passes.
#[inline]
pub fn byte_order<const N: usize>(left: &[u8; N], right: &[u8; N]) -> Ordering {
    let ((left, left_rest), (right, right_rest)) = (left.as_chunks(), right.as_chunks());
    match left.iter().zip(right).find(|(left, right)| left != right) {
        Some((&left, &right)) => u64::from_be_bytes(left).cmp(&u64::from_be_bytes(right)),
        None => left_rest.iter().cmp(right_rest),
    }
}

macro_rules! bytes {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; $length]);

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                byte_order(&self.0, &other.0)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
            }
        }
    };
}

bytes!(
    /// The value of a `z` tag. Readers find envelopes by it.
    Address,
    16
);
bytes!(
    /// An x-only secp256k1 public key.
    Key,
    32
);
bytes!(
    /// A Nostr event's id.
    NostrId,
    32
);
bytes!(
    /// The hash of a set of authors.
    SetName,
    32
);
bytes!(
    /// The start of a Nostr event's id.
    ShortId,
    12
);
bytes!(
    /// A random name for one run of a relay, from a start to the next stop or crash. It begins with the relay's [`StoreId`].
    Incarnation,
    8
);
bytes!(
    /// A random name that a relay's store gets when it is made. A restart or a backup keeps it, and a wipe does not.
    StoreId,
    4
);

impl Incarnation {
    pub fn store(&self) -> StoreId {
        StoreId(std::array::from_fn(|index| self.0[index]))
    }

    /// Makes a random name that of a run on this store.
    pub fn on(mut self, store: StoreId) -> Self {
        self.0[..store.0.len()].copy_from_slice(&store.0);
        self
    }
}

impl NostrId {
    pub fn short(&self) -> ShortId {
        ShortId(std::array::from_fn(|index| self.0[index]))
    }
}

/// A BIP-340 signature. It is kept as two halves because serde has no arrays of 64.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

impl Signature {
    pub fn new(bytes: [u8; 64]) -> Self {
        Self(std::array::from_fn(|half| std::array::from_fn(|index| bytes[half * 32 + index])))
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub(crate) fn sign(keys: &secp256k1::Keypair, digest: [u8; 32]) -> Self {
        let message = secp256k1::Message::from_digest(digest);
        Self::new(secp256k1::SECP256K1.sign_schnorr_no_aux_rand(&message, keys).serialize())
    }
}

impl From<&secp256k1::Keypair> for Key {
    fn from(keys: &secp256k1::Keypair) -> Self {
        Self(keys.x_only_public_key().0.serialize())
    }
}
