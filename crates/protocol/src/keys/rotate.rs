//! Opening a new epoch.

use rand::CryptoRng;

use super::deal::{Deal, broadcast_room};
use super::{
    Dealer, EpochSecret, Estimate, Forest, Groundwork, Header, Piece, PieceName, Prefix, Repairs,
    Roster, TextKey,
};
use crate::codec::Codec;
use crate::control::KeyHeader;
use crate::crypto::{self, Secret, SecretKey};
use crate::ids::{EventId, Scope};
use crate::limits::MAX_LINKS;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RotateError {
    #[error("whoever makes a key knows it, so they must be on the roster")]
    MakerNotOnRoster,
}

/// What a rotation passes on from earlier epochs. `Keyring::inheritance` works it out.
#[derive(Debug, Clone, Default)]
pub struct Inheritance {
    /// The address secret to keep. `None` renews it.
    pub address: Option<Secret>,
    /// The text keys to link to, the most important first.
    pub text_keys: Vec<(EventId, TextKey)>,
}

/// The key material of a rotation that has yet to be signed.
#[derive(Debug, Clone)]
pub struct NewEpoch {
    pub header: Header,
    /// Each with its route. They must be saved before the rotation is signed.
    pub pieces: Vec<(Prefix, Piece)>,
    pub secret: EpochSecret,
    pub cost: Estimate,
}

impl NewEpoch {
    /// For a genesis: says that the community has had attestations from its start. The address secret stays secret, since it
    /// is then the pad itself.
    pub fn with_attestations(self) -> Self {
        Self { header: Header { address: Header::WITH_ATTESTATIONS, ..self.header }, ..self }
    }

    /// For `Action::Rotate` or `Action::Genesis`.
    pub fn keys(&self) -> KeyHeader {
        self.header.to_bytes().into()
    }
}

/// The first epoch of a community. It needs no pieces, since a signer can always reopen their own epochs.
pub fn genesis(owner: &SecretKey, rng: &mut impl CryptoRng) -> NewEpoch {
    let inheritance = Inheritance::default();
    let (header, secret) =
        header(owner, Scope::Community, crypto::random(rng), None, &inheritance, rng);
    NewEpoch { header, pieces: Vec::new(), secret, cost: Estimate::default() }
}

impl Forest {
    /// Gives a fresh secret to exactly `roster`, reusing every cohort that nobody off the roster knows.
    ///
    /// The roster must be that of the rotation's own past: sign it with the parents that were newest at this call.
    pub fn rotate(
        &self,
        roster: &impl Roster,
        maker: &SecretKey,
        repairs: &Repairs,
        inheritance: &Inheritance,
        rng: &mut impl CryptoRng,
    ) -> Result<NewEpoch, RotateError> {
        self.rotate_after(Groundwork::new(maker, rng), roster, repairs, inheritance, rng)
    }

    /// The same with some of the work done.
    pub fn rotate_after(
        &self,
        groundwork: Groundwork,
        roster: &impl Roster,
        repairs: &Repairs,
        inheritance: &Inheritance,
        rng: &mut impl CryptoRng,
    ) -> Result<NewEpoch, RotateError> {
        let (maker, salt) = (&groundwork.maker, groundwork.salt);
        if !roster.contains(&maker.public()) {
            return Err(RotateError::MakerNotOnRoster);
        }
        let plan = self.plan(roster, repairs);
        let (top, pieces) = Deal::run(&plan, broadcast_room(roster.count()), &groundwork);
        let (header, secret) = header(maker, roster.scope(), salt, Some(top), inheritance, rng);
        Ok(NewEpoch { header, pieces, secret, cost: plan.cost })
    }
}

fn header(
    maker: &SecretKey,
    scope: Scope,
    salt: [u8; 16],
    top: Option<PieceName>,
    inheritance: &Inheritance,
    rng: &mut impl CryptoRng,
) -> (Header, EpochSecret) {
    let secret = EpochSecret(Dealer::new(maker, &salt).cohort(Prefix::TOP));
    let text_key = secret.text_key();
    let address = inheritance.address.clone().unwrap_or_else(|| Secret::random(rng));
    let earlier = inheritance.text_keys.iter().take(MAX_LINKS);
    let header = Header {
        salt,
        commitment: text_key.commitment(&maker.public(), scope),
        proof: secret.proof(&maker.public(), scope),
        top,
        address: text_key.wrap_address(&address),
        links: earlier.map(|(epoch, key)| text_key.link_to(*epoch, key)).collect(),
        tail: None,
    };
    (header, secret)
}
