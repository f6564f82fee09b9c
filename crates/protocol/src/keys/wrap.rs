//! Where a rotation's secrets come from, and how one secret is wrapped under another.

use std::array;

use super::Prefix;
use crate::codec::Codec;
use crate::crypto::{CryptoError, Secret, SecretKey};
use crate::ids::PublicKey;

/// A secret under a one-time pad. It needs no tag of its own: what comes out is checked against a public key.
pub type Wrap = [u8; 32];

pub(super) fn xor(a: &[u8; 32], b: &[u8; 32]) -> [u8; 32] {
    array::from_fn(|i| a[i] ^ b[i])
}

/// The source of every secret of one rotation. They derive from the maker's key and a random salt, which says
/// plainly what is true anyway: a maker knows what they made, for ever.
#[derive(Debug)]
pub struct Dealer(Secret);

impl Dealer {
    pub fn new(maker: &SecretKey, salt: &[u8; 16]) -> Self {
        Self(maker.secret().derive("folkmoot/1/dealer", &[salt]))
    }

    /// The one key from which the rotation agrees with all its members and older cohorts.
    pub fn ephemeral(&self) -> SecretKey {
        SecretKey::from_seed(&self.0.derive("folkmoot/1/ephemeral", &[]))
    }

    /// The secret of the cohort at `prefix`. At the top it is the epoch's secret.
    pub fn cohort(&self, prefix: Prefix) -> Secret {
        self.0.derive("folkmoot/1/cohort", &[&prefix.to_bytes()])
    }
}

/// What one child and the maker of its parent have in common.
#[derive(Debug)]
pub struct WrapKey(Secret);

impl WrapKey {
    /// For a cohort made in the same rotation as its parent, whose secret the maker has at hand.
    pub fn fresh(child: &Secret, ephemeral: &PublicKey) -> Self {
        Self(child.derive("folkmoot/1/wrap-fresh", &[&ephemeral.0]))
    }

    /// The maker's side, for a member or an older cohort.
    pub fn to(child: &PublicKey, ephemeral: &SecretKey) -> Result<Self, CryptoError> {
        Ok(Self::agreed(&ephemeral.agree(child)?, child, &ephemeral.public()))
    }

    /// The child's side of `to`.
    pub fn from(child: &SecretKey, ephemeral: &PublicKey) -> Result<Self, CryptoError> {
        Ok(Self::agreed(&child.agree(ephemeral)?, &child.public(), ephemeral))
    }

    fn agreed(shared: &Secret, child: &PublicKey, ephemeral: &PublicKey) -> Self {
        Self(shared.derive("folkmoot/1/wrap-agreed", &[&ephemeral.0, &child.0]))
    }

    /// The pad depends on the parent's place, since a hostile maker may give one key to children of two parents.
    fn pad(&self, parent: Prefix) -> Secret {
        self.0.derive("folkmoot/1/wrap", &[&parent.to_bytes()])
    }

    pub fn wrap(&self, parent: Prefix, secret: &Secret) -> Wrap {
        xor(&self.pad(parent).0, &secret.0)
    }

    pub fn unwrap(&self, parent: Prefix, wrap: &Wrap) -> Secret {
        Secret(xor(&self.pad(parent).0, wrap))
    }
}
