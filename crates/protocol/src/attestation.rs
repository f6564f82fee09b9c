//! A member's word that they hold the key of an epoch, and may send under it.
//!
//! Whoever cannot open a rotation has nothing else to tell a real one from one that was made up.

use std::collections::BTreeSet;

use crate::codec_struct;
use crate::control::Unverified;
use crate::crypto::{self, CryptoError, SecretKey, Signature};
use crate::ids::MemberKey;
use crate::limits::MAX_CONTROL_EVENT_BYTES;
use crate::wire::Place;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Attestation {
    /// The whole event, since its signer can have some relays delete their own envelope of it.
    pub rotation: Unverified,
    /// The grant that its signer acts under, the grant that that acts under, and so on, short of the owner's. Those can be deleted too.
    pub grants: Vec<Unverified>,
    pub member: MemberKey,
    signature: Signature,
}

codec_struct!(Attestation { rotation, grants, member, signature });

impl Attestation {
    pub fn new(member: &SecretKey, rotation: Unverified) -> Self {
        let signature = member.sign(&digest(&rotation));
        Self { rotation, grants: Vec::new(), member: member.public(), signature }
    }

    /// Takes as many of `grants` as fit an envelope.
    pub fn with_grants<'a>(self, grants: impl Iterator<Item = &'a Unverified>) -> Self {
        let mut bytes = self.rotation.size();
        let fitting = grants.take_while(|grant| {
            bytes += grant.size();
            bytes <= MAX_CONTROL_EVENT_BYTES
        });
        Self { grants: fitting.cloned().collect(), ..self }
    }

    /// Where it is published.
    pub fn places<'a>(&self) -> impl Iterator<Item = Place<'a>> {
        let appointers = BTreeSet::from_iter(self.grants.iter().map(|grant| grant.signer()));
        [Place::Attestations(self.rotation.id()), Place::Rotator(self.rotation.signer())]
            .into_iter()
            .chain(appointers.into_iter().map(Place::Appointer))
    }

    /// Checks the member's signature, though not the events'.
    pub fn verify(&self) -> Result<(), CryptoError> {
        self.member.verify(&digest(&self.rotation), &self.signature)
    }
}

fn digest(rotation: &Unverified) -> [u8; 32] {
    crypto::hash("folkmoot/1/attestation", &[&rotation.id().0])
}
