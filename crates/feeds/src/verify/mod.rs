//! Checks BIP-340 signatures, and remembers what makes a signer's next one cheaper (journal/signature-cost.md).
//!
//! libsecp256k1 checks a signer's first few. Where the processor has AVX-512 IFMA, a [`comb`] checks the rest.

#[cfg(target_arch = "x86_64")]
mod comb;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod point;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use secp256k1::{Message, XOnlyPublicKey, schnorr};

use crate::{Key, Signature};

/// A thread remembers at least so many of the latest signers, and at most twice as many, in up to 9 MB.
const KEPT_SIGNERS: usize = 2_048;

/// Making a comb costs about one check, and most keys sign only once.
#[cfg(target_arch = "x86_64")]
const CHECKS_BEFORE_A_COMB: u8 = 3;

thread_local! {
    static SIGNERS: RefCell<Signers> = RefCell::default();
}

#[derive(Default)]
struct Signers {
    newer: HashMap<Key, Signer>,
    older: HashMap<Key, Signer>,
}

enum Signer {
    /// A key gives only its x, and finding y is an eighth of a check.
    Point { point: XOnlyPublicKey, checks: u8 },
    #[cfg(target_arch = "x86_64")]
    Comb(Box<comb::Verifier>),
}

impl Signature {
    pub fn is_by(&self, key: Key, digest: [u8; 32]) -> bool {
        crate::checks::count_one();
        SIGNERS.with_borrow_mut(|signers| {
            signers.get(key).is_some_and(|signer| signer.has_signed(digest, self))
        })
    }
}

impl Signers {
    /// `None` if the key is not on the curve.
    fn get(&mut self, key: Key) -> Option<&mut Signer> {
        if self.newer.len() >= KEPT_SIGNERS {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        let parse =
            || Some(Signer::Point { point: XOnlyPublicKey::from_slice(&key.0).ok()?, checks: 0 });
        Some(match self.newer.entry(key) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(self.older.remove(&key).or_else(parse)?),
        })
    }
}

impl Signer {
    fn has_signed(&mut self, digest: [u8; 32], signature: &Signature) -> bool {
        #[cfg(target_arch = "x86_64")]
        if let Self::Point { point, checks: CHECKS_BEFORE_A_COMB } = self
            && let Some(verifier) = comb::Verifier::new(point)
        {
            *self = Self::Comb(verifier.into());
        }
        match self {
            Self::Point { point, checks } => {
                *checks = checks.saturating_add(1);
                schnorr::Signature::from_slice(signature.as_bytes())
                    .and_then(|signature| signature.verify(&Message::from_digest(digest), point))
                    .is_ok()
            }
            #[cfg(target_arch = "x86_64")]
            Self::Comb(verifier) => verifier.accepts(digest, signature),
        }
    }
}
