//! What a rotation's control event says about its keys.

use super::{EpochSecret, PieceName, TextKey, Wrap};
use crate::codec::{Codec, DecodeError, Reader};
use crate::control::{Action, ControlEvent};
use crate::crypto::{self, SecretKey, Signature};
use crate::ids::{CommunityId, EventId, MemberKey, PublicKey, Scope};
use crate::limits::MAX_LINKS;
use crate::recovery::Recovery;
use crate::{codec_enum, codec_struct};

/// The decoded form of a `KeyHeader`. Every client downloads every one ever made, so it is small: 178 bytes with
/// the usual one link.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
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
    pub tail: Option<Tail>,
}

/// What few headers have. The others simply end, so it costs them nothing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Tail {
    /// In a rotation of the community.
    Renewal(Renewal),
    /// In a rotation of a private channel: one of its members made the keys, and the signer does not know them.
    Dealt { dealer: MemberKey, signature: Signature },
    /// In a genesis.
    Recovery(Recovery),
}

codec_enum!(Tail { 0 => Renewal(renewal), 1 => Dealt { dealer, signature }, 2 => Recovery(recovery) });

/// A new request key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Renewal {
    pub key: PublicKey,
    /// Has its secret wrapped to each of the staff. Nobody else fetches it.
    pub piece: PieceName,
    /// The secrets of earlier request keys, under this one's.
    pub links: Vec<Wrap>,
}

codec_struct!(Renewal { key, piece, links });

impl Codec for Header {
    fn encode(&self, out: &mut Vec<u8>) {
        self.encode_without_tail(out);
        self.tail.iter().for_each(|tail| tail.encode(out));
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let header = Self {
            salt: input.read()?,
            commitment: input.read()?,
            proof: input.read()?,
            top: input.read()?,
            address: input.read()?,
            links: input.read()?,
            tail: (!input.rest().is_empty()).then(|| input.read()).transpose()?,
        };
        match &header.tail {
            _ if header.links.len() > MAX_LINKS => Err(DecodeError::TooLarge("the list of links")),
            Some(Tail::Renewal(renewal)) if renewal.links.len() > MAX_LINKS => {
                Err(DecodeError::TooLarge("the list of links"))
            }
            _ => Ok(header),
        }
    }
}

impl Header {
    /// The `address` of a genesis whose community has had attestations from its start. Older programs wrote a random one.
    pub const WITH_ATTESTATIONS: Wrap = [0; 32];

    fn encode_without_tail(&self, out: &mut Vec<u8>) {
        self.salt.encode(out);
        self.commitment.encode(out);
        self.proof.encode(out);
        self.top.encode(out);
        self.address.encode(out);
        self.links.encode(out);
    }

    /// It covers the parents, or a steward could make old keys seem to have shut out someone who holds them.
    fn deal_digest(&self, community: CommunityId, scope: Scope, parents: &[EventId]) -> [u8; 32] {
        let mut header = Vec::new();
        self.encode_without_tail(&mut header);
        let parts = [&community.0[..], &parents.to_vec().to_bytes(), &scope.to_bytes(), &header];
        crypto::hash("folkmoot/1/deal", &parts)
    }

    /// Signs a header that `dealer` has made, so that any steward can make a rotation of it with these parents.
    pub fn dealt_by(
        self,
        dealer: &SecretKey,
        community: CommunityId,
        scope: Scope,
        parents: &[EventId],
    ) -> Self {
        let signature = dealer.sign(&self.deal_digest(community, scope, parents));
        Self { tail: Some(Tail::Dealt { dealer: dealer.public(), signature }), ..self }
    }
}

impl Action {
    /// The member who claims to have made the keys of a private channel's rotation.
    pub fn dealer(&self) -> Option<MemberKey> {
        let Self::Rotate { scope: Scope::Channel(_), keys } = self else { return None };
        match Header::from_bytes(keys).ok()?.tail? {
            Tail::Dealt { dealer, .. } => Some(dealer),
            _ => None,
        }
    }

    /// The request key that a rotation of the community brings.
    pub fn renewal(&self) -> Option<Renewal> {
        let Self::Rotate { scope: Scope::Community, keys } = self else { return None };
        match Header::from_bytes(keys).ok()?.tail? {
            Tail::Renewal(renewal) => Some(renewal),
            _ => None,
        }
    }
}

impl ControlEvent {
    /// Who made a rotation's keys, and so knows them and answers for them.
    pub fn key_maker(&self) -> MemberKey {
        self.action().dealer().unwrap_or(self.signer())
    }

    /// Whether this is a rotation whose dealer has signed its keys for these very parents.
    pub fn is_signed_by_dealer(&self) -> bool {
        SignedHeader::of(self).is_ok_and(|SignedHeader { scope, header, .. }| {
            let digest = header.deal_digest(self.community(), scope, self.parents());
            matches!(&header.tail, Some(Tail::Dealt { dealer, signature }) if dealer.verify(&digest, signature).is_ok())
        })
    }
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
    /// Its signer, or its dealer if it has one.
    pub maker: MemberKey,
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
        Ok(Self { id: event.id(), maker: event.key_maker(), scope, header })
    }

    pub fn commits_to(&self, key: &TextKey) -> bool {
        key.commitment(&self.maker, self.scope) == self.header.commitment
    }

    /// Whether `secret` is this rotation's own, and not that of another whose header was copied.
    pub fn is_opened_by(&self, secret: &EpochSecret) -> bool {
        self.commits_to(&secret.text_key())
            && secret.proof(&self.maker, self.scope) == self.header.proof
    }
}
