//! Pieces: the published form of cohorts.

use std::sync::Arc;

use super::{Prefix, Wrap};
use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto::{self, SecretKey, Signature};
use crate::ids::{MemberKey, PublicKey, id};
use crate::limits::{MAX_COHORT_MEMBERS, MAX_PAYLOAD_BYTES};
use crate::{codec_enum, codec_struct};

id!(
    /// The hash of a piece's bytes. A collision helps only one who made both pieces, and so knows their secrets.
    PieceName,
    16
);

/// Bytes under their name. They may be junk: a hostile rotation can name anything. Cheap to clone.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Piece {
    name: PieceName,
    bytes: Arc<[u8]>,
}

impl Piece {
    pub fn new(bytes: &[u8]) -> Self {
        Self { name: PieceName(crypto::hash("folkmoot/1/piece", &[bytes])), bytes: bytes.into() }
    }

    pub fn name(&self) -> PieceName {
        self.name
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// What the piece says. Its `maker` is only a claim, which is enough to open a cohort but not to reuse one.
    pub fn contents(&self) -> Result<Contents, DecodeError> {
        Contents::from_bytes(self.split()?.0)
    }

    /// What the piece says, if its maker really signed it.
    pub fn signed_contents(&self) -> Result<Contents, DecodeError> {
        let (body, signature) = self.split()?;
        let contents = Contents::from_bytes(body)?;
        let checked = contents.maker.verify(&signed_hash(body), signature);
        checked.map(|()| contents).map_err(|_| DecodeError::Invalid("a piece's signature"))
    }

    fn split(&self) -> Result<(&[u8], &Signature), DecodeError> {
        if self.bytes.len() > MAX_PAYLOAD_BYTES {
            return Err(DecodeError::TooLarge("the piece"));
        }
        self.bytes.split_last_chunk().ok_or(DecodeError::Truncated)
    }
}

fn signed_hash(body: &[u8]) -> [u8; 32] {
    crypto::hash("folkmoot/1/piece-signed", &[body])
}

/// Some of the cohorts that one rotation made.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Contents {
    pub maker: MemberKey,
    /// With the maker's secret key, gives the rotation's `Dealer`.
    pub salt: [u8; 16],
    pub ephemeral: PublicKey,
    /// The other pieces in which children lie.
    pub names: Vec<PieceName>,
    /// Sorted by prefix, the shallowest first.
    pub cohorts: Vec<Cohort>,
}

impl Contents {
    pub fn sign(&self, maker: &SecretKey) -> Piece {
        let mut bytes = self.to_bytes();
        bytes.extend(maker.sign(&signed_hash(&bytes)));
        Piece::new(&bytes)
    }

    pub fn cohort(&self, prefix: Prefix) -> Option<&Cohort> {
        let index = self.cohorts.binary_search_by_key(&prefix, |cohort| cohort.prefix).ok()?;
        self.cohorts.get(index)
    }

    /// The piece in which `child` lies, given the name of this one.
    pub fn home(&self, child: &Child, own: PieceName) -> PieceName {
        child.piece.checked_sub(1).map_or(own, |index| self.names[index as usize])
    }

    fn is_well_formed(&self) -> bool {
        self.cohorts.is_sorted_by(|a, b| a.prefix < b.prefix)
            && self.cohorts.iter().all(|cohort| cohort.is_well_formed(self.names.len()))
    }
}

impl Codec for Contents {
    fn encode(&self, out: &mut Vec<u8>) {
        self.maker.encode(out);
        self.salt.encode(out);
        self.ephemeral.encode(out);
        self.names.encode(out);
        self.cohorts.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let contents = Self {
            maker: input.read()?,
            salt: input.read()?,
            ephemeral: input.read()?,
            names: input.read()?,
            cohorts: input.read()?,
        };
        contents.is_well_formed().then_some(contents).ok_or(DecodeError::Invalid("a cohort"))
    }
}

/// A key pair, with its secret wrapped to each child. It is named by its piece and its prefix.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cohort {
    pub prefix: Prefix,
    pub public: PublicKey,
    pub children: Children,
}

codec_struct!(Cohort { prefix, public, children });

impl Cohort {
    fn is_well_formed(&self, names: usize) -> bool {
        match &self.children {
            Children::Members(members) => {
                (members.len() <= MAX_COHORT_MEMBERS || self.prefix.is_deepest())
                    && members.is_sorted_by(|a, b| a.0 < b.0)
            }
            Children::Cohorts(children) => {
                let in_range =
                    |child: &Child| child.digit < Prefix::FAN_OUT && child.piece as usize <= names;
                !self.prefix.is_deepest()
                    && children.is_sorted_by(|a, b| a.digit < b.digit)
                    && children.iter().all(in_range)
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Children {
    /// Sorted by key.
    Members(Vec<(MemberKey, Wrap)>),
    /// Sorted by digit.
    Cohorts(Vec<Child>),
}

codec_enum!(Children { 0 => Members(members), 1 => Cohorts(children) });

/// A cohort one level down. Its prefix is always longer than its parent's, so no cycle can be written.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Child {
    pub digit: u8,
    /// 0 for this piece, or else one more than an index into `names`.
    pub piece: u32,
    /// Whether the wrap is under the child's secret itself, and not an agreement with its public key.
    pub fresh: bool,
    pub wrap: Wrap,
}

codec_struct!(Child { digit, piece, fresh, wrap });
