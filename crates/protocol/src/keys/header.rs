//! What a rotation's control event says about its keys.

use super::{EpochSecret, PieceName, TextKey, Wrap};
use crate::codec::{Codec, DecodeError};
use crate::codec_struct;
use crate::control::{Action, ControlEvent};
use crate::ids::{EventId, MemberKey, Scope};
use crate::limits::MAX_LINKS;

/// The decoded form of a `KeyHeader`. Every client downloads every one ever made, so it is small: 178 bytes with
/// the usual one link.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Header {
    /// With the signer's secret key, gives the rotation's `Dealer`.
    pub salt: [u8; 16],
    pub commitment: [u8; 32],
    /// Ties the epoch's secret to the signer and the scope. See [`EpochSecret::proof`].
    pub proof: [u8; 16],
    /// The piece with the top cohort. The genesis has none: its audience is its signer.
    pub top: Option<PieceName>,
    /// The address secret, old or new, under the text key.
    pub address: Wrap,
    pub links: Vec<Link>,
}

codec_struct!(Header { salt, commitment, proof, top, address, links });

impl Header {
    /// The `address` of a genesis whose community has had attestations from its start. Older programs wrote a random one.
    pub const WITH_ATTESTATIONS: Wrap = [0; 32];
}

/// An earlier epoch's text key, under this epoch's.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Link {
    pub epoch: EventId,
    pub wrap: Wrap,
}

codec_struct!(Link { epoch, wrap });

/// A genesis or a rotation, with its header decoded.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SignedHeader {
    pub id: EventId,
    pub signer: MemberKey,
    pub scope: Scope,
    pub header: Header,
}

impl SignedHeader {
    pub fn of(event: &ControlEvent) -> Result<Self, DecodeError> {
        let (scope, keys) = match event.action() {
            Action::Genesis { keys, .. } => (Scope::Community, keys),
            Action::Rotate { scope, keys } => (*scope, keys),
            _ => return Err(DecodeError::Invalid("an epoch that is no rotation")),
        };
        let header = Header::from_bytes(keys)?;
        if header.links.len() > MAX_LINKS {
            return Err(DecodeError::TooLarge("the list of links"));
        }
        Ok(Self { id: event.id(), signer: event.signer(), scope, header })
    }

    pub fn commits_to(&self, key: &TextKey) -> bool {
        key.commitment(&self.signer, self.scope) == self.header.commitment
    }

    /// Whether `secret` is this rotation's own, and not that of another whose header was copied.
    pub fn is_opened_by(&self, secret: &EpochSecret) -> bool {
        self.commits_to(&secret.text_key())
            && secret.proof(&self.signer, self.scope) == self.header.proof
    }
}
