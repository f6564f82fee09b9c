//! Members never sign control events. They ask, and stewards answer.

use rand::CryptoRng;

use crate::codec::{Codec, DecodeError};
use crate::control::KeyHeader;
use crate::crypto::{self, CryptoError, SecretKey, Signature};
use crate::ids::{CommunityId, EventId, IdentityTag, MemberKey, PublicKey, RoleId, Scope};
use crate::keys::{PieceName, Prefix};
use crate::limits::{MAX_EPOCHS_ASKED, MAX_NAME_BYTES, MAX_PARENTS};
use crate::wire::EnvelopeError;
use crate::{codec_enum, codec_struct};

const REQUEST_LABEL: &str = "folkmoot/1/request-seal";
const REQUEST_KEY_LABEL: &str = "folkmoot/1/door-seal";

/// A key's word that it stands behind a member key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Endorsement {
    pub key: PublicKey,
    signature: Signature,
}

codec_struct!(Endorsement { key, signature });

impl Endorsement {
    pub fn new(by: &SecretKey, community: CommunityId, member: MemberKey) -> Self {
        Self { key: by.public(), signature: by.sign(&Self::digest(community, member)) }
    }

    fn digest(community: CommunityId, member: MemberKey) -> [u8; 32] {
        crypto::hash("folkmoot/1/endorsement", &[&community.0, &member.0])
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ask {
    Join {
        invite: Box<Endorsement>,
        identity: Box<Endorsement>,
        name: String,
    },
    Leave,
    /// `rubbish` says that the asker's wraps in these epochs did not open, so its cohorts must not be reused.
    Keys {
        epochs: Vec<EventId>,
        rubbish: bool,
    },
    /// The asker cannot go on because of these events: it lacks them, or they leave it unable to send.
    Stuck {
        events: Vec<EventId>,
    },
    /// The asker has seen most relays go back to an earlier state, and needs the owner's word of which rotation is current.
    Word,
    /// Takes back the asker's requests to join or to leave that have this round, and this date or an earlier one.
    Retract,
    /// The asker has made new keys for a private channel, and needs a steward to sign the rotation.
    Deal(Box<Deal>),
    /// The same, with pieces that would not fit a request. The asker has published them under their names.
    LargeDeal {
        deal: Box<Deal>,
        pieces: Vec<(Prefix, PieceName)>,
    },
    /// The asker wants an open member role, or wants to be rid of any. The request's round counts removals from that role.
    Role {
        role: RoleId,
        on: bool,
    },
    /// The asker approves these applicants. They need a new epoch, which she may not make, so a steward is to admit them.
    Approve {
        members: Vec<MemberKey>,
    },
}

/// All of a rotation but its signature.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Deal {
    pub scope: Scope,
    pub parents: Vec<EventId>,
    pub keys: KeyHeader,
    /// Each with its route.
    pub pieces: Vec<(Prefix, Box<[u8]>)>,
}

codec_struct!(Deal { scope, parents, keys, pieces });

/// The start of a key, by which it is found among a few others.
pub fn hint(key: PublicKey) -> [u8; 4] {
    std::array::from_fn(|i| key.0[i])
}

codec_enum!(Ask { 0 => Join { invite, identity, name }, 1 => Leave, 2 => Keys { epochs, rubbish }, 3 => Stuck { events }, 4 => Retract, 5 => Deal(deal), 7 => Role { role, on }, 8 => LargeDeal { deal, pieces }, 9 => Approve { members }, 10 => Word });

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Request {
    pub member: MemberKey,
    /// How many counting removals of itself the asker knows. A request from before a removal is never answered after
    /// it, so replaying one neither brings an account back nor throws it out again.
    pub round: u32,
    pub at: u64,
    pub ask: Ask,
}

codec_struct!(Request { member, round, at, ask });

impl Request {
    fn digest(&self, community: CommunityId) -> [u8; 32] {
        crypto::hash("folkmoot/1/request", &[&community.0, &self.to_bytes()])
    }

    /// Signs the request and seals it so that only staff can read it.
    pub fn seal(
        &self,
        member: &SecretKey,
        community: CommunityId,
        request_key: PublicKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Box<[u8]>, CryptoError> {
        let mut plaintext = self.to_bytes();
        member.sign(&self.digest(community)).encode(&mut plaintext);
        request_key.seal_to(REQUEST_LABEL, community, &plaintext, rng).map(Into::into)
    }

    /// The same under a key that has replaced the first.
    pub fn seal_renewed(
        &self,
        member: &SecretKey,
        community: CommunityId,
        request_key: PublicKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Box<[u8]>, CryptoError> {
        Ok([&hint(request_key)[..], &self.seal(member, community, request_key, rng)?]
            .concat()
            .into())
    }

    fn check(&self) -> Result<(), DecodeError> {
        match &self.ask {
            Ask::Join { name, .. } if name.len() > MAX_NAME_BYTES => {
                Err(DecodeError::TooLarge("the name"))
            }
            Ask::Keys { epochs, .. } if epochs.len() > MAX_EPOCHS_ASKED => {
                Err(DecodeError::TooLarge("the request"))
            }
            Ask::Stuck { events } if events.len() > MAX_PARENTS => {
                Err(DecodeError::TooLarge("the request"))
            }
            _ => Ok(()),
        }
    }
}

/// A secret with which staff read requests.
#[derive(Debug, Clone)]
pub struct RequestKey(pub(crate) SecretKey);

impl RequestKey {
    /// The first, which the owner can always derive again.
    pub fn of_owner(owner: &SecretKey) -> Self {
        Self(SecretKey::from_seed(&owner.secret().derive("folkmoot/1/door", &[])))
    }

    /// Opens the `request_key` of a grant. Nothing has yet checked what it holds against the log.
    pub fn from_grant(holder: &SecretKey, community: CommunityId, sealed: &[u8]) -> Vec<Self> {
        let secrets = holder.open_sealed(REQUEST_KEY_LABEL, community, sealed).unwrap_or_default();
        let keys =
            secrets.chunks(32).take(2).filter_map(|secret| SecretKey::from_bytes(secret).ok());
        keys.map(Self).collect()
    }

    pub fn public(&self) -> PublicKey {
        self.0.public()
    }

    /// `keys` are the first, and then the current one if that is another.
    pub fn for_grant(
        keys: &[&Self],
        holder: MemberKey,
        community: CommunityId,
        rng: &mut impl CryptoRng,
    ) -> Result<Box<[u8]>, CryptoError> {
        let secrets = Vec::from_iter(keys.iter().flat_map(|key| key.0.to_bytes()));
        holder.seal_to(REQUEST_KEY_LABEL, community, &secrets, rng).map(Into::into)
    }

    pub fn identity_tag(&self, identity: PublicKey) -> IdentityTag {
        IdentityTag(self.0.even_secret().tag("folkmoot/1/identity", &[&identity.0]))
    }

    /// Opens what [`Request::seal_renewed`] sealed. One for another key costs nothing.
    pub fn open_renewed(&self, community: CommunityId, sealed: &[u8]) -> Option<Request> {
        self.unseal_renewed(community, sealed)?.verify(community).ok()
    }

    /// Opens a request and checks every signature in it.
    pub fn open(&self, community: CommunityId, sealed: &[u8]) -> Result<Request, EnvelopeError> {
        self.unseal(community, sealed)?.verify(community)
    }

    /// The first half of [`Self::open_renewed`].
    pub fn unseal_renewed(&self, community: CommunityId, sealed: &[u8]) -> Option<Unsealed> {
        self.unseal(community, sealed.strip_prefix(&hint(self.public()))?).ok()
    }

    /// The first half of [`Self::open`].
    pub fn unseal(&self, community: CommunityId, sealed: &[u8]) -> Result<Unsealed, EnvelopeError> {
        let plaintext = self.0.open_sealed(REQUEST_LABEL, community, sealed)?;
        let (request, signature): (Request, Signature) = Codec::from_bytes(&plaintext)?;
        request.check()?;
        Ok(Unsealed { request, signature })
    }
}

/// A request whose signatures have not been checked. Anyone can have written it.
#[derive(Debug, Clone)]
pub struct Unsealed {
    request: Request,
    signature: Signature,
}

impl Unsealed {
    pub fn claims(&self) -> &Request {
        &self.request
    }

    pub fn verify(self, community: CommunityId) -> Result<Request, EnvelopeError> {
        let Self { request, signature } = self;
        request.member.verify(&request.digest(community), &signature)?;
        if let Ask::Join { invite, identity, .. } = &request.ask {
            let endorsed = Endorsement::digest(community, request.member);
            invite.key.verify(&endorsed, &invite.signature)?;
            identity.key.verify(&endorsed, &identity.signature)?;
        }
        Ok(request)
    }
}
