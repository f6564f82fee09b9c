//! Envelopes: the Nostr events that feeds carry. Their shape is fixed, so they can be sent without JSON.

use secp256k1::Keypair;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Address, Key, NostrId, Signature};

/// The Nostr kind of envelopes that relays store.
pub const KIND: u16 = 4747;

/// The Nostr kind of envelopes that relays pass on without storing.
pub const EPHEMERAL_KIND: u16 = 24747;

/// A Nostr event without its id, which every reader computes for itself.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub ephemeral: bool,
    pub author: Key,
    pub created_at: u64,
    pub addresses: Vec<Address>,
    pub write: Option<WriteProof>,
    /// The `y` tag. On a relay without feeds, readers filter on it to split a second that holds more than a page.
    pub bucket: u8,
    #[serde(with = "serde_bytes")]
    pub content: Vec<u8>,
    /// A reader who will not pass the envelope on may ask a relay to leave this out.
    pub signature: Option<Signature>,
}

/// Shows that whoever holds a write key allows an envelope's author to write under it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteProof {
    /// A feed whose filter names exactly one write key leaves it out. The reader puts it back before it computes the id.
    pub key: Option<Key>,
    pub signature: Signature,
}

impl WriteProof {
    pub fn new(write_key: &Keypair, author: Key) -> Self {
        Self { key: Some(write_key.into()), signature: Signature::sign(write_key, digest(author)) }
    }

    pub fn allows(&self, author: Key) -> bool {
        self.key.is_some_and(|key| self.signature.is_by(key, digest(author)))
    }
}

fn digest(author: Key) -> [u8; 32] {
    Sha256::new().chain_update("nostr/feeds/write-key").chain_update(author.0).finalize().into()
}

impl Envelope {
    pub fn kind(&self) -> u16 {
        if self.ephemeral { EPHEMERAL_KIND } else { KIND }
    }

    pub fn write_key(&self) -> Option<Key> {
        self.write?.key
    }

    /// The id as NIP-01 defines it. It is the true one only if the write key has not been left out.
    pub fn id(&self) -> NostrId {
        NostrId(self.hash())
    }

    /// Makes `keys` the author, and signs.
    pub fn signed(mut self, keys: &Keypair) -> Self {
        self.author = keys.into();
        self.signature = Some(Signature::sign(keys, self.id().0));
        self
    }

    /// Whether a relay would accept it: the author signed it, and any write proof is for that author.
    pub fn is_authentic(&self) -> bool {
        self.is_signed() && self.write.is_none_or(|proof| proof.allows(self.author))
    }

    /// Whether its author signed it, which is all that a relay without feeds checks.
    pub fn is_signed(&self) -> bool {
        self.signature.is_some_and(|signature| signature.is_by(self.author, self.id().0))
    }
}
