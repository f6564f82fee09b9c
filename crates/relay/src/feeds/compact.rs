//! Envelopes in the binary form of the extension. Each is encoded once, and copied for every reader.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::vec::Drain;

use folkmoot_feeds::limits::MAX_ADDRESSES_WITH_WRITE_KEY;
use folkmoot_feeds::{
    Address, Envelope, Key, NostrId, Reply, ShortId, Signature, WriteProof, decode, encode,
    encode_event, encode_ids,
};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use super::Millis;
use crate::error::Refusal;
use crate::event::{Position, to_hex};
use crate::limits::LARGE_EVENT_BYTES;
use crate::term::{Field, Term};

/// About 4 MB.
const KEPT_PROOFS: usize = 16_384;

/// More than all but the content of an encoded envelope, unless it has many addresses.
const USUAL_OVERHEAD_BYTES: usize = 320;

/// An optional field that is left out.
const ABSENT: u8 = 0;
/// The sizes of two optional fields when they are present.
const KEY_BYTES: usize = 1 + size_of::<Key>();
const SIGNATURE_BYTES: usize = 1 + size_of::<Signature>();

/// When the relay accepted an envelope, and as which in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub offset: u64,
    pub at: Millis,
}

/// All that a filter or a form asks of an envelope, apart from its addresses.
#[derive(Debug, Clone, Copy)]
pub struct Summary {
    pub id: NostrId,
    pub author: Key,
    pub created_at: u64,
    pub write_key: Option<Key>,
    pub content_bytes: usize,
    pub bucket: u8,
}

impl Summary {
    pub fn position(&self) -> Position {
        Position::new(self.created_at, self.id.0)
    }

    /// What a NIP-01 filter that looks up an address could also ask about, in order.
    pub fn terms(&self, kind: u16) -> impl Iterator<Item = Term> + use<> {
        let key = self.write_key.map(|key| Term::new(Field::WRITE_KEY, key.to_tag().as_bytes()));
        let bucket = Term::new(Field::BUCKET, to_hex(&[self.bucket]).as_bytes());
        let first = [Term::new(Field::AUTHOR, &self.author.0), Term::kind(kind)];
        first.into_iter().chain(key).chain([bucket])
    }
}

#[derive(Debug)]
pub struct Compact {
    pub summary: Summary,
    pub ephemeral: bool,
    /// Sorted and distinct.
    pub addresses: Box<[Address]>,
    /// With the write key and the signature.
    encoded: Box<[u8]>,
    /// Where the write key is in `encoded`.
    key_at: Option<usize>,
}

impl Compact {
    /// Checks its write proof, but not its signature.
    pub fn admit(id: NostrId, envelope: Envelope) -> Result<Self, Refusal> {
        if let Some(proof) = &envelope.write {
            if envelope.addresses.len() > MAX_ADDRESSES_WITH_WRITE_KEY {
                let what = "addresses with a write key";
                return Err(Refusal::TooMany(what, MAX_ADDRESSES_WITH_WRITE_KEY));
            }
            if !is_valid(proof, envelope.author) {
                return Err(Refusal::WrongWriteProof);
            }
        }
        Ok(Self::new(id, envelope))
    }

    /// For an envelope that has been admitted.
    pub fn new(id: NostrId, envelope: Envelope) -> Self {
        let Envelope { ephemeral, author, created_at, bucket, .. } = envelope;
        let mut encoded = Vec::with_capacity(envelope.content.len() + USUAL_OVERHEAD_BYTES);
        // The key comes after these fields and the flag that says that there is a proof.
        encode(&(ephemeral, author, created_at, &envelope.addresses, true), &mut encoded);
        let key_at = envelope.write.map(|_| encoded.len());
        encoded.clear();
        encode(&envelope, &mut encoded);

        let (write_key, content_bytes) = (envelope.write_key(), envelope.content.len());
        let mut addresses = envelope.addresses;
        addresses.sort_unstable();
        addresses.dedup();
        Self {
            summary: Summary { id, author, created_at, write_key, content_bytes, bucket },
            ephemeral,
            addresses: addresses.into(),
            encoded: encoded.as_slice().into(),
            key_at,
        }
    }

    pub fn encoded(&self) -> &[u8] {
        &self.encoded
    }

    /// The event as it was published, in the relay's one spelling.
    pub fn to_json(&self) -> Option<String> {
        decode::<Envelope>(&self.encoded).next()?.ok()?.to_json()
    }

    pub fn memory(&self) -> usize {
        size_of::<Self>() + self.encoded.len() + size_of_val(&*self.addresses)
    }
}

/// A member uses one proof for a whole epoch, and checking it costs as much as all else that is done for an event.
fn is_valid(proof: &WriteProof, author: Key) -> bool {
    static VALID: LazyLock<Cache<(Key, WriteProof), ()>> =
        LazyLock::new(|| Cache::new(KEPT_PROOFS));
    let check = || proof.allows(author).then_some(()).ok_or(());
    VALID.get_or_insert_with(&(author, *proof), check).is_ok()
}

/// `None` if it is only an ordinary event, or does not match its id.
pub fn parse_envelope(json: &[u8]) -> Option<(NostrId, Envelope)> {
    Envelope::from_json(str::from_utf8(json).ok()?).ok()
}

/// The bulk of a large envelope, which a message refers to instead of copying it.
#[derive(Debug)]
pub struct Excerpt {
    pub envelope: Arc<Compact>,
    range: Range<usize>,
}

impl Excerpt {
    pub fn bytes(&self) -> &[u8] {
        &self.envelope.encoded[self.range.clone()]
    }
}

/// Builds a message. Ids that follow each other share one record.
#[derive(Debug, Default)]
pub struct Records {
    bytes: Vec<u8>,
    /// Each with the place in `bytes` where it belongs.
    excerpts: Vec<(usize, Excerpt)>,
    excerpt_bytes: usize,
    ids: Vec<ShortId>,
    /// The feed or request that `ids` are for.
    ids_for: u32,
}

impl Records {
    pub fn len(&self) -> usize {
        self.bytes.len() + self.excerpt_bytes + size_of_val(&self.ids[..])
    }

    pub fn id(&mut self, number: u32, id: ShortId) {
        if number != self.ids_for {
            self.end_ids();
        }
        self.ids_for = number;
        self.ids.push(id);
    }

    pub fn event(
        &mut self,
        number: u32,
        envelope: &Arc<Compact>,
        with_key: bool,
        with_signature: bool,
    ) {
        self.end_ids();
        let all = &*envelope.encoded;
        let mut rest = 0..if with_signature { all.len() } else { all.len() - SIGNATURE_BYTES };
        let left_out = envelope.key_at.filter(|_| !with_key);
        encode_event(number, &all[..left_out.unwrap_or(0)], &mut self.bytes);
        if let Some(key_at) = left_out {
            self.bytes.push(ABSENT);
            rest.start = key_at + KEY_BYTES;
        }
        if rest.len() < LARGE_EVENT_BYTES {
            self.bytes.extend_from_slice(&all[rest]);
        } else {
            self.excerpt_bytes += rest.len();
            let excerpt = Excerpt { envelope: envelope.clone(), range: rest };
            self.excerpts.push((self.bytes.len(), excerpt));
        }
        if !with_signature {
            self.bytes.push(ABSENT);
        }
    }

    pub fn reply(&mut self, reply: &Reply) {
        self.end_ids();
        encode(reply, &mut self.bytes);
    }

    /// Gives the message's length, its own bytes and its excerpts to `take`, unless it is empty. Then starts a new message.
    pub fn finish(&mut self, take: impl FnOnce(usize, &[u8], Drain<'_, (usize, Excerpt)>)) {
        self.end_ids();
        if !self.bytes.is_empty() {
            take(self.len(), &self.bytes, self.excerpts.drain(..));
            self.bytes.clear();
            self.excerpt_bytes = 0;
        }
    }

    fn end_ids(&mut self) {
        if !self.ids.is_empty() {
            encode_ids(self.ids_for, &self.ids, &mut self.bytes);
            self.ids.clear();
        }
    }
}
