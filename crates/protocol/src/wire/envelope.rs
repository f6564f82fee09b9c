use std::borrow::Cow;
use std::fmt::Write;
use std::sync::Arc;

use base64_simd::STANDARD;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use super::{Tag, compact};
use crate::codec::DecodeError;
use crate::crypto::{self, CryptoError, SecretKey, Signature};
use crate::ids::{PublicKey, id};
use crate::limits::MAX_NOSTR_EVENT_BYTES;

/// The Nostr kind of everything that relays store.
pub const KIND: u16 = 4747;

/// The Nostr kind of what relays pass on without storing.
pub const EPHEMERAL_KIND: u16 = 24747;

id!(
    /// A Nostr event's id.
    NostrId,
    32
);
id!(
    /// The start of a Nostr event's id, as the `have` extension lists it.
    ShortId,
    12
);

impl NostrId {
    pub fn short(&self) -> ShortId {
        ShortId(std::array::from_fn(|i| self.0[i]))
    }
}

/// Why an event from a relay was set aside.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    #[error("the relay sent something that is not a Nostr event of ours")]
    NotOurs,
    #[error("the relay sent an event that does not match its id")]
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
}

impl Envelope {
    pub fn new(
        signer: &SecretKey,
        kind: u16,
        created_at: u64,
        addresses: &[Tag],
        content: &[u8],
    ) -> Self {
        let mut tags = String::from("[");
        for address in addresses {
            tags.push_str("[\"z\",");
            address.write(&mut tags);
            tags.push_str("],");
        }
        let [bucket] = crypto::hash("folkmoot/1/bucket", &[content]);
        let _ = write!(tags, "[\"y\",\"{bucket:02x}\"]]");

        let (pubkey, content) = (signer.public(), STANDARD.encode_to_string(content));
        let id = NostrId(
            Sha256::digest(format!(r#"[0,"{pubkey}",{created_at},{kind},{tags},"{content}"]"#))
                .into(),
        );
        let sig = hex::encode(signer.sign(&id.0));
        let head = format_args!(
            r#""id":"{id}","pubkey":"{pubkey}","created_at":{created_at},"kind":{kind}"#
        );
        let frame =
            format!(r#"["EVENT",{{{head},"tags":{tags},"content":"{content}","sig":"{sig}"}}]"#);
        Self { id, created_at, frame: frame.into() }
    }

    /// The Nostr event alone.
    pub fn json(&self) -> &str {
        &self.frame["[\"EVENT\",".len()..self.frame.len() - 1]
    }
}

#[derive(Deserialize)]
struct Fields<'a> {
    id: NostrId,
    pubkey: PublicKey,
    created_at: u64,
    kind: u16,
    #[serde(borrow)]
    tags: Vec<(&'a str, &'a str)>,
    #[serde(borrow)]
    content: Cow<'a, str>,
    sig: &'a str,
}

/// An event from a relay that matches its id. Its Nostr signature is unchecked: what counts is signed inside.
#[derive(Debug, PartialEq, Eq)]
pub struct Received {
    pub id: NostrId,
    pub pubkey: PublicKey,
    pub created_at: u64,
    pub addresses: Vec<Tag>,
    pub content: Vec<u8>,
    pub(super) json: Box<str>,
    /// `None` unless it has the form of one.
    pub(super) sig: Option<Signature>,
}

impl Received {
    pub fn parse(json: &str) -> Result<Self, EnvelopeError> {
        // Relays may add a little white space to what was sent.
        if json.len() > 2 * MAX_NOSTR_EVENT_BYTES {
            return Err(EnvelopeError::NotOurs);
        }
        compact::parse(json).map_or_else(|| Self::parse_any(json), Ok)
    }

    pub(super) fn parse_any(json: &str) -> Result<Self, EnvelopeError> {
        let Fields { id, pubkey, created_at, kind, tags, content, sig } =
            serde_json::from_str(json).map_err(|_| EnvelopeError::NotOurs)?;
        let mut canonical = Vec::with_capacity(json.len());
        serde_json::to_writer(&mut canonical, &(0, pubkey, created_at, kind, &tags, &content))
            .map_err(|_| EnvelopeError::NotOurs)?;
        if Sha256::digest(&canonical)[..] != id.0 {
            return Err(EnvelopeError::Damaged);
        }
        // From here on the fault is the publisher's, and the id is worth remembering.
        let content = STANDARD.decode_to_vec(content.as_bytes()).unwrap_or_default();
        let addresses =
            tags.iter().filter(|tag| tag.0 == "z").filter_map(|tag| Tag::parse(tag.1)).collect();
        Ok(Self {
            id,
            pubkey,
            created_at,
            addresses,
            content,
            json: json.into(),
            sig: signature(sig),
        })
    }

    /// As the relay wrote it.
    pub fn json(&self) -> &str {
        &self.json
    }

    /// The id that an event gives for itself, if that comes first. Cheap, and proof of nothing.
    pub fn claimed_id(json: &str) -> Option<NostrId> {
        json.strip_prefix("{\"id\":\"")?.get(..64)?.parse().ok()
    }

    /// The date by which a relay sorts an event, even one that is otherwise unreadable.
    pub fn claimed_date(json: &str) -> Option<u64> {
        #[derive(Deserialize)]
        struct Dated {
            created_at: u64,
        }
        serde_json::from_str(json).ok().map(|Dated { created_at }| created_at)
    }

    /// Checks the Nostr signature, which makes the event fit to pass on and shows that `pubkey` published it.
    pub fn authenticate(&self) -> Result<Envelope, EnvelopeError> {
        self.pubkey.verify(&self.id.0, &self.sig.ok_or(EnvelopeError::Damaged)?)?;
        Ok(Envelope {
            id: self.id,
            created_at: self.created_at,
            frame: format!("[\"EVENT\",{}]", self.json).into(),
        })
    }
}

pub(super) fn signature(text: &str) -> Option<Signature> {
    let mut bytes = [0; _];
    (text.len() == 2 * bytes.len()).then_some(())?;
    hex_simd::decode(text.as_bytes(), hex_simd::Out::from_slice(&mut bytes)).ok()?;
    Some(bytes)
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
