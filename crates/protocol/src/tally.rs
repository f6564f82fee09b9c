//! Tallies: a member's word of which envelopes a channel has in a span of time, and of which relays she read to learn that.
//!
//! Nothing that happens to a relay afterwards makes a tally false.

use std::ops::RangeInclusive;

use rand::CryptoRng;

use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto::{self, CryptoError, Secret, SecretKey, Signature};
use crate::ids::{ChannelId, MemberKey, PublicKey, id};
use crate::limits::{MAX_TALLY_IDS, TALLY_IDS, TALLY_LENGTHS_S};
use crate::message::KeyRef;
use crate::wire::{ControlKey, Envelope, EnvelopeError, KIND, Received, ShortId, Tag, pad, unpad};
use crate::{codec_enum, codec_struct};

id!(
    /// A relay, as a tally names it.
    Source,
    8
);

impl Source {
    pub fn of(url: &str) -> Self {
        Self(crypto::hash("folkmoot/1/mark-source", &[url.as_bytes()]))
    }

    /// The same relay, read for dates that its store began without, and whose loss the owner has accepted since.
    pub fn after_loss(url: &str) -> Self {
        Self(crypto::hash("folkmoot/1/source-after-loss", &[url.as_bytes()]))
    }
}

/// The signer has read one relay to the end, for the Unix seconds from `from` to `until`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Read {
    pub source: Source,
    pub from: u64,
    pub until: u64,
}

codec_struct!(Read { source, from, until });

impl Read {
    pub fn seconds(&self) -> RangeInclusive<u64> {
        self.from..=self.until
    }

    pub fn within(self, seconds: &RangeInclusive<u64>) -> Option<Self> {
        let (from, until) = (self.from.max(*seconds.start()), self.until.min(*seconds.end()));
        (from <= until).then_some(Self { from, until, ..self })
    }
}

/// All of its dates are Unix seconds from `from` to `until`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Tally {
    pub channel: ChannelId,
    pub from: u64,
    pub until: u64,
    /// `ids` has all that these relays held of those dates. With none, it claims only that its ids exist.
    pub read: Vec<Read>,
    /// The date and id of each envelope, in order. A majority of the relays had each.
    pub ids: Vec<(u64, ShortId)>,
    /// For how many seconds most of the relays then kept an envelope, if they deleted any.
    pub kept_s: Option<u64>,
}

impl Tally {
    pub fn new(
        channel: ChannelId,
        seconds: RangeInclusive<u64>,
        read: Vec<Read>,
        ids: Vec<(u64, ShortId)>,
    ) -> Self {
        let (from, until) = seconds.into_inner();
        Self { channel, from, until, read, ids, kept_s: None }
    }

    pub fn seconds(&self) -> RangeInclusive<u64> {
        self.from..=self.until
    }

    /// The same word in tallies that each fit an envelope. Its ids may be in any order, and what lies outside its span is left out.
    ///
    /// Each stands alone, so one claims a second only if it has all of that second's ids.
    pub fn cut(mut self) -> Vec<Self> {
        let span = self.seconds();
        self.ids.retain(|(second, _)| span.contains(second));
        self.ids.sort_unstable();
        self.ids.dedup();
        let part = |from, until, ids: &[_], read: &[Read]| Self {
            channel: self.channel,
            from,
            until,
            read: read.iter().filter_map(|read| read.within(&(from..=until))).collect(),
            ids: ids.to_vec(),
            kept_s: self.kept_s,
        };
        let (mut parts, mut from, mut held) = (Vec::new(), Some(self.from), Vec::new());
        for ids in self.ids.chunk_by(|a, b| a.0 == b.0) {
            let second = ids[0].0;
            if let Some(first) = from.filter(|&first| first < second)
                && (held.len() >= TALLY_IDS || held.len() + ids.len() > MAX_TALLY_IDS)
            {
                parts.push(part(
                    first,
                    second.saturating_sub(1),
                    &std::mem::take(&mut held),
                    &self.read,
                ));
                from = Some(second);
            }
            if ids.len() > MAX_TALLY_IDS {
                parts.extend(ids.chunks(MAX_TALLY_IDS).map(|ids| part(second, second, ids, &[])));
                from = second.checked_add(1);
            } else {
                held.extend_from_slice(ids);
            }
        }
        parts.extend(from.map(|from| part(from, self.until, &held, &self.read)));
        parts.retain(|part| !part.ids.is_empty() || !part.read.is_empty());
        parts
    }

    /// Which of [`TALLY_LENGTHS_S`] is the first to hold its span.
    fn length(&self) -> usize {
        TALLY_LENGTHS_S.partition_point(|&most| most < self.until.saturating_sub(self.from))
    }
}

impl Codec for Tally {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.channel, (self.from, self.until)).encode(out);
        self.read.encode(out);
        let earlier = [self.from].into_iter().chain(self.ids.iter().map(|&(second, _)| second));
        let steps = self
            .ids
            .iter()
            .zip(earlier)
            .map(|(&(second, id), last)| (second.saturating_sub(last), id));
        Vec::from_iter(steps).encode(out);
        self.kept_s.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (channel, (from, until)): (ChannelId, (u64, u64)) = input.read()?;
        let (read, mut ids): (Vec<Read>, Vec<(u64, ShortId)>) = input.read()?;
        let mut last = from;
        for (second, _) in &mut ids {
            last = last.checked_add(*second).ok_or(DecodeError::TooLarge("a date"))?;
            *second = last;
        }
        if ids.len() > MAX_TALLY_IDS {
            Err(DecodeError::TooLarge("a tally"))
        } else if last > until || read.iter().any(|it| it.within(&(from..=until)) != Some(*it)) {
            Err(DecodeError::Invalid("a date in a tally"))
        } else if !ids.is_sorted_by(|a, b| a < b) {
            Err(DecodeError::NotCanonical("a tally"))
        } else {
            Ok(Self { channel, from, until, read, ids, kept_s: input.read()? })
        }
    }
}

/// What is sealed under a [`TallyKey`]. A later version adds variants, which this one takes for junk.
#[derive(Debug)]
enum Sealed {
    Tally {
        signer: MemberKey,
        tally: Tally,
    },
    /// It has a signature of its own, since streams leave out the envelope's.
    Announcement {
        signer: MemberKey,
        tally: Tally,
        signature: Signature,
    },
}

codec_enum!(Sealed { 0 => Tally { signer, tally }, 1 => Announcement { signer, tally, signature } });

fn announced(tally: &Tally, date: u64) -> [u8; 32] {
    crypto::hash("folkmoot/1/announcement", &[&date.to_bytes(), &tally.to_bytes()])
}

/// An announcement names no epoch, which tells it from a message.
pub const ANNOUNCEMENT: KeyRef = KeyRef { community: [0; 12], channel: None };

/// Whether the content of an envelope at a channel's address claims to [announce](Tallier::announce) a late find.
pub fn is_announcement(content: &[u8], control: &ControlKey) -> bool {
    KeyRef::of(content, control) == Ok(ANNOUNCEMENT)
}

/// Places and seals tallies. It is one of a scope's address secrets, so a tally tells a member nothing that she could not list.
#[derive(Debug, Clone)]
pub struct TallyKey(pub Secret);

impl TallyKey {
    /// Where all of a channel's tallies are.
    pub fn address(&self, channel: ChannelId) -> Tag {
        Tag(self.0.tag("folkmoot/1/address/tallies", &[&channel.0]))
    }

    /// The same tallies by the length of their spans, each address with the latest date of one whose span can begin by the Unix
    /// second `until`. So a reader of old history need not download the tallies of all that came after it.
    pub fn addresses_until(
        &self,
        channel: ChannelId,
        until: u64,
    ) -> impl Iterator<Item = (Tag, u64)> {
        let lengths = TALLY_LENGTHS_S.into_iter().enumerate();
        lengths.map(move |(n, most)| (self.by_length(channel, n), until.saturating_add(most)))
    }

    fn by_length(&self, channel: ChannelId, length: usize) -> Tag {
        Tag(self.0.tag("folkmoot/1/address/tallies", &[&channel.0, &[length as u8]]))
    }

    /// Where the tallies of all channels are, for whoever copies the scope.
    pub fn shared_address(&self) -> Tag {
        Tag(self.0.tag("folkmoot/1/address/tallies", &[]))
    }

    /// The key that signs the envelopes of a member's tallies. Relays cannot tell whose it is.
    pub fn signer(&self, member: MemberKey) -> Result<PublicKey, CryptoError> {
        member.tweaked(&self.tweak(member))
    }

    /// `write_key` is that of an epoch with this address secret.
    pub fn tallier(
        &self,
        member: &SecretKey,
        write_key: &SecretKey,
    ) -> Result<Tallier, CryptoError> {
        let signer = member.tweaked(&self.tweak(member.public()))?;
        let proof = write_key.write_proof(signer.public());
        Ok(Tallier { key: self.clone(), member: member.public(), signer, proof })
    }

    /// Gives a tally and its signer, who has been seen to have signed it. Whether she counts is for the caller to say.
    pub fn open(&self, envelope: &Received) -> Result<(MemberKey, Tally), EnvelopeError> {
        let Sealed::Tally { signer, tally } = self.unseal(&envelope.content)? else {
            return Err(EnvelopeError::Damaged);
        };
        let is_hers = envelope.created_at == tally.until
            && envelope.addresses == self.places(&tally)
            && self.signer(signer)? == envelope.pubkey
            && envelope.is_signed();
        is_hers.then_some((signer, tally)).ok_or(EnvelopeError::Damaged)
    }

    /// The same for an envelope of which [`is_announcement`] holds.
    pub fn open_announcement(
        &self,
        envelope: &Received,
    ) -> Result<(MemberKey, Tally), EnvelopeError> {
        let sealed = envelope.content.get(KeyRef::BYTES..).ok_or(DecodeError::Truncated)?;
        let Sealed::Announcement { signer, tally, signature } = self.unseal(sealed)? else {
            return Err(EnvelopeError::Damaged);
        };
        envelope.pubkey.verify(&announced(&tally, envelope.created_at), &signature)?;
        let is_hers = envelope.addresses == [Tag::channel(&self.0, tally.channel)]
            && self.signer(signer)? == envelope.pubkey;
        is_hers.then_some((signer, tally)).ok_or(EnvelopeError::Damaged)
    }

    fn unseal(&self, sealed: &[u8]) -> Result<Sealed, EnvelopeError> {
        Ok(Sealed::from_bytes(unpad(&self.sealing_key().open(sealed, &[])?)?)?)
    }

    fn places(&self, tally: &Tally) -> [Tag; 3] {
        let channel = tally.channel;
        [self.address(channel), self.by_length(channel, tally.length()), self.shared_address()]
    }

    fn tweak(&self, member: MemberKey) -> Secret {
        self.0.derive("folkmoot/1/tally-key", &[&member.0])
    }

    fn sealing_key(&self) -> Secret {
        self.0.derive("folkmoot/1/tally-seal", &[])
    }
}

/// Makes the envelopes of one member's tallies under one key. Each tally is a part of what [`Tally::cut`] gave.
#[derive(Debug)]
pub struct Tallier {
    key: TallyKey,
    member: MemberKey,
    signer: SecretKey,
    proof: folkmoot_feeds::WriteProof,
}

impl Tallier {
    /// It has the date of its last second, so it expires after all that it covers.
    pub fn seal(&self, tally: Tally, rng: &mut impl CryptoRng) -> Envelope {
        let (date, places) = (tally.until, self.key.places(&tally));
        self.envelope(
            date,
            &places,
            &self.encrypt(&Sealed::Tally { signer: self.member, tally }, rng),
        )
    }

    /// Tells those who follow a channel, at its address under this key, of envelopes that have turned up long after their dates.
    pub fn announce(
        &self,
        tally: Tally,
        control: &ControlKey,
        now_s: u64,
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let address = Tag::channel(&self.key.0, tally.channel);
        let signature = self.signer.sign(&announced(&tally, now_s));
        let sealed =
            self.encrypt(&Sealed::Announcement { signer: self.member, tally, signature }, rng);
        self.envelope(now_s, &[address], &ANNOUNCEMENT.before(&sealed, control))
    }

    fn encrypt(&self, sealed: &Sealed, rng: &mut impl CryptoRng) -> Vec<u8> {
        self.key.sealing_key().seal(&pad(sealed.to_bytes()), &[], rng)
    }

    fn envelope(&self, date: u64, addresses: &[Tag], content: &[u8]) -> Envelope {
        Envelope::with_proof(Some(self.proof), &self.signer, KIND, date, addresses, content)
    }
}
