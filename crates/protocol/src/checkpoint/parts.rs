//! A checkpoint cut to fit envelopes, and put together again.

use super::{Checked, Checkpoint, CheckpointError};
use crate::codec::{Codec, DecodeError};
use crate::ids::{CommunityId, EventId, id};
use crate::limits::{MAX_CHECKPOINT_PARTS, MAX_PAYLOAD_BYTES};
use crate::{codec_struct, crypto};

id!(
    /// The hash of a part.
    PartName,
    16
);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Part(pub Box<[u8]>);

impl Part {
    pub fn name(&self) -> PartName {
        PartName(crypto::hash("folkmoot/1/checkpoint-part", &[&self.0]))
    }
}

/// What the parts hold together.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Contents {
    pub checkpoint: Checked,
    /// See [`Keyring::older_text_keys`](crate::keys::Keyring::older_text_keys). They come last, so that all vouchers share the other parts.
    pub text_keys: Box<[u8]>,
}

/// Enough of a checkpoint to ask for its parts and for the later events at once, and to judge it without them.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Offer {
    pub base: EventId,
    pub at: u64,
    pub offset: u64,
    pub digest: [u8; 32],
    pub parts: Vec<PartName>,
}

codec_struct!(Offer { base, at, offset, digest, parts });

impl Offer {
    /// Nothing if it takes more than [`MAX_CHECKPOINT_PARTS`].
    pub fn new(checkpoint: &Checkpoint, text_keys: &[u8]) -> Option<(Self, Vec<Part>)> {
        let mut bytes = checkpoint.to_bytes();
        Box::<[u8]>::from(text_keys).encode(&mut bytes);
        let parts = Vec::from_iter(bytes.chunks(MAX_PAYLOAD_BYTES).map(|it| Part(it.into())));
        let offer = Self::of(checkpoint, parts.iter().map(Part::name).collect());
        (parts.len() <= MAX_CHECKPOINT_PARTS).then_some((offer, parts))
    }

    fn of(checkpoint: &Checkpoint, parts: Vec<PartName>) -> Self {
        let (base, at) = (checkpoint.base.id(), checkpoint.base.at());
        Self { base, at, offset: checkpoint.offset, digest: checkpoint.digest(), parts }
    }

    /// Whether it says of `checkpoint` what is so.
    pub fn describes(&self, checkpoint: &Checkpoint) -> bool {
        *self == Self::of(checkpoint, self.parts.clone())
    }

    /// `parts` may be in any order, with others among them.
    pub fn assemble(
        &self,
        community: CommunityId,
        parts: &[Part],
    ) -> Result<Contents, CheckpointError> {
        let named = Vec::from_iter(parts.iter().map(|part| (part.name(), part)));
        let mut bytes = Vec::new();
        for &name in &self.parts {
            let found = named.iter().find(|(each, _)| *each == name);
            bytes.extend_from_slice(&found.ok_or(CheckpointError::Missing(name))?.1.0);
        }
        let (checkpoint, text_keys): (Checkpoint, _) = Codec::from_bytes(&bytes)?;
        if !self.describes(&checkpoint) {
            return Err(DecodeError::Invalid("the offer of a checkpoint").into());
        }
        Ok(Contents { checkpoint: checkpoint.verify(community)?, text_keys })
    }
}
