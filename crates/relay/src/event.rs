//! Nostr events: parsed, put into canonical JSON once, and verified.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::ops::Deref;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use folkmoot_feeds::limits::MAX_ADDRESSES_WITH_WRITE_KEY;
use folkmoot_feeds::{Envelope, Key, Signature};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::error::Refusal;
use crate::feeds::{Compact, parse_envelope};
use crate::limits::MAX_EVENT_TAGS;
use crate::term::{Field, Term};

pub const ENVELOPE_KINDS: [u16; 2] = [folkmoot_feeds::KIND, folkmoot_feeds::EPHEMERAL_KIND];

pub type Id = [u8; 32];
pub type ShortId = [u8; 12];
pub type Author = [u8; 32];

pub fn short(id: &Id) -> &ShortId {
    id.first_chunk().expect("an id is longer than a short id")
}

pub fn unix_now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

/// Accepts lower case only, as NIP-01 does, so that each value has one spelling.
pub fn from_hex<const N: usize>(text: &str) -> Result<[u8; N], Refusal> {
    let mut bytes = [0; N];
    let valid = text.len() == 2 * N
        && !text.bytes().fold(false, |found, byte| found | byte.is_ascii_uppercase())
        && hex_simd::decode(text.as_bytes(), hex_simd::Out::from_slice(&mut bytes)).is_ok();
    let complaint = || Refusal::malformed(format_args!("expected {} lower-case hex digits", 2 * N));
    valid.then_some(bytes).ok_or_else(complaint)
}

pub fn to_hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

/// An event's place in every listing: newest first, then lowest id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    age: Reverse<u64>,
    pub id: Id,
}

impl Position {
    pub const BYTES: usize = 40;

    pub fn new(created_at: u64, id: Id) -> Self {
        Self { age: Reverse(created_at), id }
    }

    pub fn first_of(second: u64) -> Self {
        Self::new(second, [0; 32])
    }

    pub fn last_of(second: u64) -> Self {
        Self::new(second, [0xff; 32])
    }

    pub fn created_at(&self) -> u64 {
        self.age.0
    }

    /// Sorts as the position does.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&(!self.created_at()).to_be_bytes());
        bytes[8..].copy_from_slice(&self.id);
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (age, id) = bytes.split_first_chunk()?;
        Some(Self::new(!u64::from_be_bytes(*age), id.try_into().ok()?))
    }
}

/// A JSON string, borrowed unless it has escapes.
#[derive(Debug, Deserialize, Serialize)]
#[serde(transparent)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// An event as it is written, in the canonical order of its fields.
#[derive(Debug, Deserialize, Serialize)]
struct Fields<'a> {
    #[serde(borrow)]
    id: Text<'a>,
    pubkey: Text<'a>,
    created_at: u64,
    kind: u16,
    tags: Vec<Vec<Text<'a>>>,
    content: Text<'a>,
    sig: Text<'a>,
}

/// The slot that a replaceable event fills: a hash of its kind, author and `d` tag.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Slot(pub [u8; 32]);

impl Slot {
    fn new(kind: u16, author: &Author, name: &str) -> Self {
        let hash = Sha256::new().chain_update(kind.to_be_bytes()).chain_update(author);
        Self(hash.chain_update(name).finalize().into())
    }
}

/// What a NIP-09 request asks to be deleted.
#[derive(Debug, Clone, Copy)]
pub enum Target {
    Event(Id),
    Slot(Slot),
}

/// What an event's kind asks of a relay.
#[derive(Debug)]
pub enum Class {
    Regular,
    Ephemeral,
    Replaceable(Slot),
    Deletion(Vec<Target>),
}

#[derive(Debug)]
pub struct Event {
    pub position: Position,
    pub author: Author,
    pub kind: u16,
    pub class: Class,
    /// Retention applies to it. It does not to stored envelopes with no write key, which hold a community's log and keys,
    /// nor to replaceable events, such as an account's list of its communities, nor to deletions.
    pub expires: bool,
    /// Sorted and distinct.
    pub terms: Vec<Term>,
    /// What is stored, and sent to every subscriber.
    pub json: Vec<u8>,
}

/// An event whose id and signature are right. Nothing else can be stored or delivered.
#[derive(Debug)]
pub struct Verified {
    event: Event,
    /// Present if the event is an envelope. Any write proof in it is right.
    pub envelope: Option<Arc<Compact>>,
}

impl Deref for Verified {
    type Target = Event;

    fn deref(&self) -> &Event {
        &self.event
    }
}

impl Verified {
    /// Reads an event back from a cluster's log, which only ever took verified ones.
    #[cfg(feature = "kafka")]
    pub fn from_log(json: &str) -> Result<Self, crate::Error> {
        let event = Event::from_stored(json.as_bytes()).ok_or(crate::Error::Damaged)?;
        let envelope = Envelope::from_json(json).ok();
        Ok(Self {
            event,
            envelope: envelope.map(|(id, envelope)| Compact::new(id, envelope).into()),
        })
    }

    pub fn memory(&self) -> usize {
        let envelope = self.envelope.as_ref().map_or(0, |envelope| envelope.memory());
        size_of::<Self>() + self.json.capacity() + self.terms.capacity() * Term::BYTES + envelope
    }

    pub fn parse(json: &str, max_bytes: usize) -> Result<Self, Refusal> {
        // Nearly all that a relay is sent is an envelope in its one spelling, which need be read only once.
        if json.len() <= max_bytes
            && let Some((id, envelope)) = Envelope::from_canonical_json(json)
            && envelope.addresses.len() <= MAX_ADDRESSES_WITH_WRITE_KEY
        {
            if !envelope.signature.is_some_and(|each| each.is_by(envelope.author, id.0)) {
                return Err(Refusal::WrongSignature);
            }
            let envelope = Arc::new(Compact::admit(id, envelope)?);
            return Ok(Self {
                event: Event::of_envelope(&envelope, json),
                envelope: Some(envelope),
            });
        }
        Self::parse_any(json, max_bytes)
    }

    fn parse_any(json: &str, max_bytes: usize) -> Result<Self, Refusal> {
        let fields: Fields<'_> = serde_json::from_str(json)?;
        if fields.tags.len() > MAX_EVENT_TAGS {
            return Err(Refusal::TooMany("tags", MAX_EVENT_TAGS));
        }
        let mut canonical = Vec::with_capacity(json.len());
        serde_json::to_writer(&mut canonical, &fields)?;
        if canonical.len() > max_bytes {
            return Err(Refusal::TooLarge(max_bytes));
        }
        // The text that came may have been padded with any amount of white space.
        canonical.shrink_to_fit();
        let event = fields.event(canonical)?;

        // Reading an envelope checks its id.
        let envelope = event.has_envelope_kind().then(|| parse_envelope(&event.json)).flatten();
        let Fields { pubkey, created_at, kind, tags, content, sig, .. } = fields;
        let has_write_tag = tags.iter().filter_map(|tag| tag.first()).any(|name| name.0 == "w");
        if envelope.is_none() {
            let mut signed = Vec::with_capacity(json.len());
            serde_json::to_writer(&mut signed, &(0, pubkey, created_at, kind, tags, content))?;
            if Sha256::digest(signed)[..] != event.position.id {
                return Err(Refusal::WrongId);
            }
        }
        if !Signature::new(from_hex(&sig.0)?).is_by(Key(event.author), event.position.id) {
            return Err(Refusal::WrongSignature);
        }
        let envelope = match envelope {
            Some((id, envelope)) => Some(Arc::new(Compact::admit(id, envelope)?)),
            None if event.has_envelope_kind() && has_write_tag => {
                return Err(Refusal::WrongWriteProof);
            }
            None => None,
        };
        Ok(Self { event, envelope })
    }
}

/// This holder's part of the memory of something that it shares.
pub fn part_of<T>(shared: &Arc<T>, memory: impl FnOnce(&T) -> usize) -> usize {
    memory(shared).div_ceil(Arc::strong_count(shared))
}

impl Event {
    /// Reads an event back from the store, which only ever took verified ones.
    pub fn from_stored(json: &[u8]) -> Option<Self> {
        serde_json::from_slice::<Fields<'_>>(json).ok()?.event(json.to_vec()).ok()
    }

    fn of_envelope(Compact { summary, ephemeral, addresses, .. }: &Compact, json: &str) -> Self {
        let (kind, class) = match ephemeral {
            true => (folkmoot_feeds::EPHEMERAL_KIND, Class::Ephemeral),
            false => (folkmoot_feeds::KIND, Class::Regular),
        };
        let mut terms = Vec::with_capacity(5 + addresses.len());
        terms.push(Term::short_id(short(&summary.id.0)));
        terms.extend(summary.terms(kind).chain(addresses.iter().copied().map(Term::address)));
        terms.sort_unstable();
        let (position, author) = (summary.position(), summary.author.0);
        let expires = *ephemeral || summary.write_key.is_some();
        Self { position, author, kind, class, expires, terms, json: json.into() }
    }

    /// The index entries that it makes, and the events that it has looked up.
    pub fn entries(&self) -> usize {
        self.terms.len()
            + if let Class::Deletion(targets) = &self.class { targets.len() } else { 0 }
    }

    pub fn has_envelope_kind(&self) -> bool {
        ENVELOPE_KINDS.contains(&self.kind)
    }

    pub fn is_ephemeral(&self) -> bool {
        matches!(self.class, Class::Ephemeral)
    }
}

/// The id that an event claims, by which even a malformed one can be refused.
pub fn claimed_id(json: &str) -> Option<Id> {
    #[derive(Deserialize)]
    struct Claim<'a> {
        id: &'a str,
    }
    from_hex(serde_json::from_str::<Claim<'_>>(json).ok()?.id).ok()
}

pub fn claimed_position(json: &str) -> Option<Position> {
    let fields: Fields<'_> = serde_json::from_str(json).ok()?;
    Some(Position::new(fields.created_at, from_hex(&fields.id.0).ok()?))
}

impl Fields<'_> {
    fn event(&self, json: Vec<u8>) -> Result<Event, Refusal> {
        let id = from_hex(&self.id.0)?;
        let author = from_hex(&self.pubkey.0)?;
        let mut terms = Vec::with_capacity(4 + self.tags.len());
        terms.extend([
            Term::short_id(short(&id)),
            Term::new(Field::AUTHOR, &author),
            Term::kind(self.kind),
        ]);
        let indexed = self.tags().filter_map(|(name, value)| Some((Field::of_tag(name)?, value)));
        terms.extend(indexed.map(|(field, value)| Term::new(field, value.as_bytes())));
        terms.extend((!ENVELOPE_KINDS.contains(&self.kind)).then_some(Term::LISTABLE));
        terms.sort_unstable();
        terms.dedup();
        let position = Position::new(self.created_at, id);
        let class = self.class(&author);
        let is_log = self.kind == folkmoot_feeds::KIND && self.tags().all(|(name, _)| name != "w");
        let expires = !is_log && matches!(class, Class::Regular | Class::Ephemeral);
        Ok(Event { position, author, kind: self.kind, class, expires, terms, json })
    }

    fn tags(&self) -> impl Iterator<Item = (&str, &str)> {
        self.tags.iter().filter_map(|tag| Some((&*tag.first()?.0, &*tag.get(1)?.0)))
    }

    fn class(&self, author: &Author) -> Class {
        match self.kind {
            5 => Class::Deletion(self.tags().filter_map(|tag| target(tag, author)).collect()),
            0 | 3 | 10_000..20_000 => Class::Replaceable(Slot::new(self.kind, author, "")),
            20_000..30_000 => Class::Ephemeral,
            30_000..40_000 => {
                let name = self.tags().find(|(name, _)| *name == "d").map_or("", |tag| tag.1);
                Class::Replaceable(Slot::new(self.kind, author, name))
            }
            _ => Class::Regular,
        }
    }
}

fn target((name, value): (&str, &str), author: &Author) -> Option<Target> {
    match name {
        "e" => from_hex(value).ok().map(Target::Event),
        "a" => {
            let mut parts = value.splitn(3, ':');
            let kind = parts.next()?.parse().ok()?;
            let own = from_hex(parts.next()?).ok()? == *author;
            own.then(|| Target::Slot(Slot::new(kind, author, parts.next().unwrap_or(""))))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_feeds::{Address, WriteProof};
    use proptest::prelude::*;
    use secp256k1::{Keypair, SECP256K1};

    use super::*;

    proptest! {
        #[test]
        fn an_envelope_or_a_damaged_one_is_read_like_any_other_event(
            (ephemeral, has_key, bucket, created_at) in any::<(bool, bool, u8, u64)>(),
            addresses in prop::collection::vec(0..8_u8, 0..22),
            content: Vec<u8>,
            damage in prop::option::of((any::<prop::sample::Index>(), "[ A-Fa-f0-9]")),
            max_bytes in 500..3_000_usize,
        ) {
            let keys = Keypair::from_seckey_slice(SECP256K1, &[1; 32])?;
            let author = Key::from(&keys);
            let addresses = addresses.into_iter().map(|each| Address([each; 16])).collect();
            let write = has_key.then(|| WriteProof::new(&keys, author));
            let envelope =
                Envelope { ephemeral, author, created_at, addresses, write, bucket, content, signature: None };
            let mut json = envelope.signed(&keys).to_json().unwrap();
            if let Some((place, character)) = damage {
                let place = place.index(json.len());
                json.replace_range(place..=place, &character);
            }
            let [quick, general] = [Verified::parse, Verified::parse_any].map(|parse| parse(&json, max_bytes));
            prop_assert_eq!(format!("{quick:?}"), format!("{general:?}"));
        }
    }
}
