//! A member's word that they hold the key of an epoch, and may send under it.
//!
//! Whoever cannot open a rotation has nothing else to tell a real one from one that was made up.

use crate::codec_struct;
use crate::control::Unverified;
use crate::crypto::{self, CryptoError, SecretKey, Signature};
use crate::ids::MemberKey;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attestation {
    /// The whole event, since its signer can have some relays delete their own envelope of it.
    pub rotation: Unverified,
    pub member: MemberKey,
    signature: Signature,
}

codec_struct!(Attestation { rotation, member, signature });

impl Attestation {
    pub fn new(member: &SecretKey, rotation: Unverified) -> Self {
        Self { signature: member.sign(&digest(&rotation)), member: member.public(), rotation }
    }

    /// Checks the member's signature, though not the rotation's.
    pub fn verify(&self) -> Result<(), CryptoError> {
        self.member.verify(&digest(&self.rotation), &self.signature)
    }
}

fn digest(rotation: &Unverified) -> [u8; 32] {
    crypto::hash("folkmoot/1/attestation", &[&rotation.id().0])
}
