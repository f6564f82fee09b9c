use std::sync::{Arc, OnceLock};

use folkmoot_feeds as feeds;
pub use folkmoot_feeds::{EPHEMERAL_KIND, KIND};

use super::Tag;
use crate::codec::DecodeError;
use crate::crypto::{self, CryptoError, SecretKey};
use crate::ids::{PublicKey, id};

id!(
    /// A Nostr event's id.
    NostrId,
    32
);
id!(
    /// The start of a Nostr event's id, as a feed lists it.
    ShortId,
    12
);

impl NostrId {
    pub fn short(&self) -> ShortId {
        ShortId(std::array::from_fn(|i| self.0[i]))
    }
}

impl From<NostrId> for feeds::NostrId {
    fn from(id: NostrId) -> Self {
        Self(id.0)
    }
}

impl From<ShortId> for feeds::ShortId {
    fn from(id: ShortId) -> Self {
        Self(id.0)
    }
}

impl From<Tag> for feeds::Address {
    fn from(tag: Tag) -> Self {
        Self(tag.0)
    }
}

impl From<PublicKey> for feeds::Key {
    fn from(key: PublicKey) -> Self {
        Self(key.0)
    }
}

/// Why an event from a relay was set aside.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    #[error(
        "the relay sent an event that is not an envelope, or that does not match its id or signature"
    )]
    Damaged,
    #[error("the envelope does not open: {0}")]
    Crypto(#[from] CryptoError),
    #[error("the envelope's content is malformed: {0}")]
    Malformed(#[from] DecodeError),
}

/// A signed Nostr event, ready to publish.
#[derive(Debug, Clone)]
pub struct Envelope {
    pub id: NostrId,
    pub created_at: u64,
    /// `["EVENT",{...}]`.
    pub frame: Arc<str>,
    compact: Arc<feeds::Envelope>,
}

impl Envelope {
    pub fn new(
        signer: &SecretKey,
        kind: u16,
        created_at: u64,
        addresses: &[Tag],
        content: &[u8],
    ) -> Self {
        Self::under(None, signer, kind, created_at, addresses, content)
    }

    /// The same, with the proof of a write key if one is given.
    pub fn under(
        write_key: Option<&SecretKey>,
        signer: &SecretKey,
        kind: u16,
        created_at: u64,
        addresses: &[Tag],
        content: &[u8],
    ) -> Self {
        let proof = write_key.map(|key| key.write_proof(signer.public()));
        Self::with_proof(proof, signer, kind, created_at, addresses, content)
    }

    /// The same for a signer who keeps its proof, which is the same for all its envelopes and costs a signature.
    pub fn with_proof(
        write: Option<feeds::WriteProof>,
        signer: &SecretKey,
        kind: u16,
        created_at: u64,
        addresses: &[Tag],
        content: &[u8],
    ) -> Self {
        let [bucket] = crypto::hash("folkmoot/1/bucket", &[content]);
        let mut compact = feeds::Envelope {
            ephemeral: kind == EPHEMERAL_KIND,
            author: signer.public().into(),
            created_at,
            addresses: addresses.iter().map(|&tag| tag.into()).collect(),
            write,
            bucket,
            content: content.into(),
            signature: None,
        };
        let id = NostrId(compact.id().0);
        compact.signature = Some(feeds::Signature::new(signer.sign(&id.0)));
        Self::signed(id, compact)
    }

    fn signed(id: NostrId, compact: feeds::Envelope) -> Self {
        let frame = format!("[\"EVENT\",{}]", compact.to_json().unwrap_or_default()).into();
        Self { id, created_at: compact.created_at, frame, compact: compact.into() }
    }

    /// The Nostr event alone.
    pub fn json(&self) -> &str {
        &self.frame["[\"EVENT\",".len()..self.frame.len() - 1]
    }

    pub fn compact(&self) -> &feeds::Envelope {
        &self.compact
    }

    pub fn shared(&self) -> &Arc<feeds::Envelope> {
        &self.compact
    }
}

/// An envelope from a relay, with its true id. Its Nostr signature is unchecked: what counts is signed inside.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Received {
    pub id: NostrId,
    pub pubkey: PublicKey,
    pub created_at: u64,
    pub addresses: Vec<Tag>,
    pub content: Vec<u8>,
    /// The envelope, less the addresses and content above.
    rest: feeds::Envelope,
    is_authentic: Remembered,
}

/// The outcome of a check that several parts of a client make of one envelope. It does not make two envelopes differ.
#[derive(Debug, Clone, Default, Eq)]
struct Remembered(OnceLock<bool>);

impl PartialEq for Remembered {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Received {
    /// `id` is the one that the caller computed from `envelope`.
    pub fn new(id: feeds::NostrId, mut envelope: feeds::Envelope) -> Self {
        let addresses = std::mem::take(&mut envelope.addresses).into_iter();
        Self {
            id: NostrId(id.0),
            pubkey: PublicKey(envelope.author.0),
            created_at: envelope.created_at,
            addresses: addresses.map(|address| Tag(address.0)).collect(),
            content: std::mem::take(&mut envelope.content),
            rest: envelope,
            is_authentic: Remembered::default(),
        }
    }

    /// For an envelope that the caller has seen pass [`feeds::Envelope::is_authentic`].
    pub fn authentic(id: feeds::NostrId, envelope: feeds::Envelope) -> Self {
        Self { is_authentic: Remembered(true.into()), ..Self::new(id, envelope) }
    }

    pub fn parse(json: &str) -> Result<Self, EnvelopeError> {
        let (id, envelope) =
            feeds::Envelope::from_json(json).map_err(|_| EnvelopeError::Damaged)?;
        Ok(Self::new(id, envelope))
    }

    /// About what it took to download.
    pub fn size(&self) -> usize {
        const KEYS_AND_SIGNATURES_BYTES: usize = 200;
        KEYS_AND_SIGNATURES_BYTES + size_of_val(&self.addresses[..]) + self.content.len()
    }

    /// The write key that it claims. Only [`Self::authenticate`] checks the proof.
    pub fn write_key(&self) -> Option<PublicKey> {
        self.rest.write_key().map(|key| PublicKey(key.0))
    }

    /// Whether `pubkey` really published it. `id` covers all the rest, the write key included.
    pub fn is_signed(&self) -> bool {
        let is_right = |signature: feeds::Signature| signature.is_by(self.rest.author, self.id.0);
        self.rest.signature.is_some_and(is_right)
    }

    /// Whether [`Self::authenticate`] is known to succeed, without a check.
    pub fn is_known_to_be_authentic(&self) -> bool {
        self.is_authentic.0.get() == Some(&true)
    }

    /// Checks the Nostr signature, which makes the event fit to pass on and shows that `pubkey` published it.
    pub fn authenticate(&self) -> Result<Envelope, EnvelopeError> {
        let addresses = self.addresses.iter().map(|&tag| tag.into()).collect();
        let compact =
            feeds::Envelope { addresses, content: self.content.clone(), ..self.rest.clone() };
        (self.is_authentic.0.get_or_init(|| compact.is_authentic()))
            .then(|| Envelope::signed(self.id, compact))
            .ok_or(EnvelopeError::Damaged)
    }
}

/// Most chat messages are shorter than this, and so all look alike.
const SMALLEST_PADDED_BYTES: usize = 288;

/// Ends `plaintext` with 0x80 and zeros, up to a size that gives away little: a multiple of a sixteenth of the next
/// power of two, or of 1,024 if that is less.
pub fn pad(mut plaintext: Vec<u8>) -> Vec<u8> {
    plaintext.push(0x80);
    let step = (plaintext.len().next_power_of_two() / 16).clamp(1, 1024);
    plaintext.resize(plaintext.len().next_multiple_of(step).max(SMALLEST_PADDED_BYTES), 0);
    plaintext
}

pub fn unpad(padded: &[u8]) -> Result<&[u8], DecodeError> {
    match padded.iter().rposition(|&byte| byte != 0) {
        Some(end) if padded[end] == 0x80 => Ok(&padded[..end]),
        _ => Err(DecodeError::Invalid("the padding")),
    }
}
