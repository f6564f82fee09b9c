//! Reports, appeals, the staff's decisions and their notes. Each is an [`Entry`], signed by its author and sealed to those who may read it.

use rand::CryptoRng;

use crate::codec::{Codec, DecodeError};
use crate::crypto::{self, CryptoError, SecretKey, Signature};
use crate::ids::{CommunityId, EventId, MemberKey, MessageId, PublicKey, id};
use crate::limits::{MAX_DECIDED, MAX_REPORT_READERS, MAX_REPORT_TEXT_BYTES};
use crate::message::{Body, OverLimit, Proof};
use crate::request::{RequestKey, hint};
use crate::wire::{EnvelopeError, unpad};
use crate::{codec_enum, codec_struct};

const SEAL_LABEL: &str = "folkmoot/1/report-seal";

/// Entries are padded to a power of two within these, so that a size does not say which post was reported.
const PADDED_BYTES: std::ops::RangeInclusive<usize> = 1 << 10..=1 << 15;

id!(
    /// Names an entry. The parts of one report share it.
    EntryId,
    16
);
id!(
    /// Names what the staff decide on: a reported post, or an appealed ban.
    CaseId,
    16
);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ruling {
    /// The staff have done something about it.
    Resolved,
    /// It calls for nothing. For an appeal, the ban stays.
    Dismissed,
    /// It waits again.
    Reopened,
}

codec_enum!(Ruling { 0 => Resolved, 1 => Dismissed, 2 => Reopened });

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Kind {
    /// `version` is the post itself or an edit of it. There is no `proof` if the relays no longer had it.
    Report {
        about: MemberKey,
        post: MessageId,
        version: MessageId,
        proof: Option<Box<Proof>>,
    },
    Appeal {
        ban: EventId,
    },
    /// `on` are reports or appeals.
    Decision {
        ruling: Ruling,
        on: Vec<EntryId>,
    },
    Note {
        about: MemberKey,
    },
    /// Takes a note back.
    Strike {
        about: MemberKey,
        note: EntryId,
    },
}

codec_enum!(Kind {
    0 => Report { about, post, version, proof },
    1 => Appeal { ban },
    2 => Decision { ruling, on },
    3 => Note { about },
    4 => Strike { about, note },
});

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    pub author: MemberKey,
    pub nonce: [u8; 16],
    /// Of two decisions, the later wins.
    pub at_ms: u64,
    /// Those to whom it is sealed one by one, if it is about one of the staff. Otherwise it is for them all.
    pub readers: Vec<MemberKey>,
    pub text: String,
    pub kind: Kind,
}

codec_struct!(Entry { author, nonce, at_ms, readers, text, kind });

impl Entry {
    pub fn id(&self) -> EntryId {
        EntryId(crypto::hash("folkmoot/1/report-id", &[&self.author.0, &self.nonce]))
    }

    /// For a report or an appeal: its case, and whom that is about.
    pub fn case(&self) -> Option<(CaseId, MemberKey)> {
        let (about, subject): (_, &[u8]) = match &self.kind {
            Kind::Report { about, post, .. } => (*about, &post.0),
            Kind::Appeal { ban } => (self.author, &ban.0),
            _ => return None,
        };
        Some((CaseId(crypto::hash("folkmoot/1/case-id", &[&about.0, subject])), about))
    }

    pub fn proof(&self) -> Option<&Proof> {
        if let Kind::Report { proof, .. } = &self.kind { proof.as_deref() } else { None }
    }

    fn digest(community: CommunityId, publisher: PublicKey, encoded: &[u8]) -> [u8; 32] {
        crypto::hash("folkmoot/1/report", &[&community.0, &publisher.0, encoded])
    }

    /// Signs it and seals it to `reader`, for an envelope that `publisher` will sign. It is void in any other.
    pub fn seal(
        &self,
        author: &SecretKey,
        community: CommunityId,
        (publisher, reader): (PublicKey, PublicKey),
        rng: &mut impl CryptoRng,
    ) -> Result<Box<[u8]>, CryptoError> {
        let mut plaintext = self.to_bytes();
        author.sign(&Self::digest(community, publisher, &plaintext)).encode(&mut plaintext);
        plaintext.push(0x80);
        let padded = plaintext.len().next_power_of_two().max(*PADDED_BYTES.start());
        if PADDED_BYTES.contains(&padded) {
            plaintext.resize(padded, 0);
        }
        let sealed = reader.seal_to(SEAL_LABEL, community, &plaintext, rng)?;
        Ok([&hint(reader)[..], &sealed].concat().into())
    }

    /// Whether it keeps to the limits, and any proof is of what it says.
    fn is_sound(&self) -> bool {
        let is_sound = match &self.kind {
            Kind::Report { about, post, version, proof: Some(proof) } => {
                let content = proof.content();
                let is_of_the_post = match version == post {
                    true => content.body.is_post(),
                    false => matches!(content.body, Body::Edit { of, .. } if of == *post),
                };
                content.author == *about && content.id() == *version && is_of_the_post
            }
            Kind::Decision { on, .. } => on.len() <= MAX_DECIDED,
            _ => true,
        };
        is_sound && self.readers.len() <= MAX_REPORT_READERS && check_text(&self.text).is_ok()
    }
}

pub fn check_text(text: &str) -> Result<(), OverLimit> {
    OverLimit::bytes("the text", text.len(), MAX_REPORT_TEXT_BYTES)
}

/// Whether a sealed entry says that it is for this key.
pub fn is_sealed_to(sealed: &[u8], reader: PublicKey) -> bool {
    sealed.starts_with(&hint(reader))
}

fn signer_tweak(
    own: &SecretKey,
    other: PublicKey,
    author: MemberKey,
) -> Result<crypto::Secret, CryptoError> {
    Ok(own.agree(&other)?.derive("folkmoot/1/report-key", &[&author.0]))
}

/// It signs the envelopes of `author`'s entries for `reader`, who alone can tell whose it is.
pub fn signer(author: &SecretKey, reader: PublicKey) -> Result<SecretKey, CryptoError> {
    author.tweaked(&signer_tweak(author, reader, author.public())?)
}

/// A secret to which entries are sealed: a request key, or a member's own.
#[derive(Debug, Clone, Copy)]
pub struct Opener<'a>(&'a SecretKey);

impl<'a> From<&'a SecretKey> for Opener<'a> {
    fn from(key: &'a SecretKey) -> Self {
        Self(key)
    }
}

impl<'a> From<&'a RequestKey> for Opener<'a> {
    fn from(key: &'a RequestKey) -> Self {
        Self(&key.0)
    }
}

impl Opener<'_> {
    pub fn public(self) -> PublicKey {
        self.0.public()
    }

    /// The public half of `author`'s [`signer`] for this key.
    pub fn signer_of(self, author: MemberKey) -> Result<PublicKey, CryptoError> {
        author.tweaked(&signer_tweak(self.0, author, author)?)
    }

    /// Checks every signature in it. `publisher` is the envelope's key.
    pub fn open(
        self,
        community: CommunityId,
        publisher: PublicKey,
        sealed: &[u8],
    ) -> Result<Entry, EnvelopeError> {
        let sealed = sealed.strip_prefix(&hint(self.public())).ok_or(CryptoError::BadCiphertext)?;
        let plaintext = self.0.open_sealed(SEAL_LABEL, community, sealed)?;
        let (encoded, signature): (_, &Signature) =
            unpad(&plaintext)?.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let entry = Entry::from_bytes(encoded)?;
        if !entry.is_sound() {
            return Err(DecodeError::Invalid("a report").into());
        }
        entry.author.verify(&Entry::digest(community, publisher, encoded), signature)?;
        entry.proof().map_or(Ok(()), |proof| proof.verify(community))?;
        Ok(entry)
    }

    /// With the first request key: names the place of the notes on a member.
    pub fn notes_on(self, member: MemberKey) -> [u8; 32] {
        self.0.even_secret().tag("folkmoot/1/notes", &[&member.0])
    }

    /// Names the place where a member finds her appeal and its answers. One of the two keys is hers, and the other is the first request key.
    pub fn appeal_with(self, other: PublicKey) -> Result<[u8; 32], CryptoError> {
        Ok(self.0.agree(&other)?.tag("folkmoot/1/appeal", &[]))
    }
}
