//! Direct messages: the keys of a conversation, the note that opens one, and the list by which a member's devices know of them.

use rand::CryptoRng;

use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto::{self, CryptoError, Secret, SecretKey, Signature};
use crate::ids::{ChannelId, CommunityId, EventId, MemberKey, PublicKey};
use crate::message::{Content, EpochRef, KeyRef};
use crate::wire::{ControlKey, EnvelopeError, Tag, pad, unpad};
use crate::{codec_enum, codec_struct};

const NOTE: &str = "folkmoot/1/direct-note";

/// What two members share, as one of them holds it. Nobody else can work any of it out.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Pair {
    me: MemberKey,
    peer: MemberKey,
    secret: Secret,
}

codec_struct!(Pair { me, peer, secret });

impl Pair {
    pub fn new(
        me: &SecretKey,
        peer: MemberKey,
        community: CommunityId,
    ) -> Result<Self, CryptoError> {
        let (low, high) = (me.public().min(peer), me.public().max(peer));
        let secret = me.agree(&peer)?.derive("folkmoot/1/direct", &[&community.0, &low.0, &high.0]);
        Ok(Self { me: me.public(), peer, secret })
    }

    pub fn peer(&self) -> MemberKey {
        self.peer
    }

    /// It looks private, so that code which mistakes it for a channel finds an empty roster.
    pub fn channel(&self) -> ChannelId {
        let mut id: [u8; 16] = self.secret.tag("folkmoot/1/direct-id", &[]);
        id[0] |= 0x80;
        ChannelId(id)
    }

    /// `community` is the chat key of one of the community's epochs.
    pub fn chat_key(&self, community: &Secret) -> Secret {
        self.secret.derive("folkmoot/1/direct-chat", &[&community.0])
    }

    /// The only address of its messages, in every epoch.
    pub fn address(&self) -> Tag {
        Tag::channel(&self.secret.derive("folkmoot/1/direct-address", &[]), self.channel())
    }

    /// Whether a message that opened under its chat key belongs in it.
    pub fn admits(&self, content: &Content) -> bool {
        content.channel == self.channel()
            && [self.me, self.peer].contains(&content.author)
            && (content.body.post())
                .is_none_or(|post| post.mentions.is_empty() && post.thread.is_none())
    }
}

/// Tells a member that `from` has written to them, at `sent_ms` or later.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Note {
    pub from: MemberKey,
    pub sent_ms: u64,
}

codec_struct!(Note { from, sent_ms });

impl Note {
    /// Stands where a message names the epoch of its private channel.
    pub const MARK: EpochRef = [0xff; _];

    fn digest(&self, community: CommunityId, to: MemberKey, publisher: PublicKey) -> [u8; 32] {
        crypto::hash(NOTE, &[&community.0, &to.0, &publisher.0, &self.sent_ms.to_bytes()])
    }

    /// Gives the content for an envelope that `publisher` will sign. It is void in any other.
    pub fn seal(
        (from, to): (&SecretKey, MemberKey),
        sent_ms: u64,
        publisher: PublicKey,
        (community, control): (CommunityId, &ControlKey),
        epoch: EpochRef,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, CryptoError> {
        let note = Self { from: from.public(), sent_ms };
        let signed = (note, from.sign(&note.digest(community, to, publisher)));
        let sealed = to.seal_to(NOTE, community, &pad(signed.to_bytes()), rng)?;
        Ok(KeyRef { community: epoch, channel: Some(Self::MARK) }.before(&sealed, control))
    }

    /// Decrypts it, and checks its signature. `publisher` is the envelope's key.
    pub fn open(
        content: &[u8],
        me: &SecretKey,
        community: CommunityId,
        publisher: PublicKey,
    ) -> Result<Self, EnvelopeError> {
        let sealed = content.get(KeyRef::BYTES..).ok_or(DecodeError::Truncated)?;
        let plaintext = me.open_sealed(NOTE, community, sealed)?;
        let (note, signature): (Self, Signature) = Codec::from_bytes(unpad(&plaintext)?)?;
        note.from.verify(&note.digest(community, me.public(), publisher), &signature)?;
        Ok(note)
    }
}

/// Says that what `author` wrote in a conversation is on the relays that `change` moved to, as far as one device knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Voucher {
    pub author: MemberKey,
    pub change: EventId,
    /// It says nothing of what was left behind by this Unix second.
    pub from: u64,
}

codec_struct!(Voucher { author, change, from });

impl Voucher {
    pub fn address(pair: &Pair) -> Tag {
        Tag(pair.secret.tag("folkmoot/1/address/direct-voucher", &[]))
    }

    /// It signs the envelope, so that nobody else who learns the address can bury one.
    pub fn publisher(pair: &Pair) -> SecretKey {
        SecretKey::from_seed(&pair.secret.derive("folkmoot/1/direct-voucher-publisher", &[]))
    }

    fn key(pair: &Pair) -> Secret {
        pair.secret.derive("folkmoot/1/direct-voucher", &[])
    }

    pub fn seal(&self, pair: &Pair, rng: &mut impl CryptoRng) -> Vec<u8> {
        Self::key(pair).seal(&pad(self.to_bytes()), &[], rng)
    }

    pub fn open(content: &[u8], pair: &Pair) -> Result<Self, EnvelopeError> {
        Ok(Self::from_bytes(unpad(&Self::key(pair).open(content, &[])?)?)?)
    }
}

/// What a member has decided about a conversation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stance {
    Closed,
    /// It was a request when requests were switched off, and stays one. No member chooses this.
    Standing,
    Open,
    Blocked,
}

codec_enum!(Stance { 0 => Closed, 1 => Open, 2 => Blocked, 3 => Standing });

/// One entry in a member's list. With the member's own key as `peer`, it says whether requests are blocked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Choice {
    pub peer: MemberKey,
    pub stance: Stance,
    /// A block takes the time, and any other choice stays just after the last block that it knows of. So it lifts no other.
    pub at_ms: u64,
    /// When it was made. For a closing, the date of the other's last post that the device had.
    pub as_of_ms: u64,
    /// Orders the choices that have one `at_ms`.
    pub made_ms: u64,
}

impl Codec for Choice {
    fn encode(&self, out: &mut Vec<u8>) {
        ((self.peer, self.stance), self.at_ms).encode(out);
        if *self != self.undated() {
            self.as_of_ms.encode(out);
        }
        if self.made_ms != self.at_ms {
            self.made_ms.encode(out);
        }
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ((peer, stance), at_ms) = input.read()?;
        let mut date = || (!input.rest().is_empty()).then(|| input.read()).transpose();
        let (as_of_ms, made_ms) = (date()?, date()?);
        if made_ms.or(as_of_ms) == Some(at_ms) {
            return Err(DecodeError::NotCanonical("a choice"));
        }
        let (as_of_ms, made_ms) = (as_of_ms.unwrap_or(at_ms), made_ms.unwrap_or(at_ms));
        Ok(Self { peer, stance, at_ms, as_of_ms, made_ms })
    }
}

impl Choice {
    /// Nobody's key. As `peer`, it says that the relays have all the choices that were left behind by `at_ms`.
    pub const CARRIED: MemberKey = PublicKey([0xff; 32]);

    pub fn address(me: &SecretKey) -> Tag {
        Tag(me.secret().tag("folkmoot/1/address/direct-list", &[]))
    }

    fn key(me: &SecretKey) -> Secret {
        me.secret().derive("folkmoot/1/direct-list", &[])
    }

    pub fn new(peer: MemberKey, stance: Stance, at_ms: u64) -> Self {
        Self { peer, stance, at_ms, as_of_ms: at_ms, made_ms: at_ms }
    }

    fn undated(&self) -> Self {
        Self::new(self.peer, self.stance, self.at_ms)
    }

    pub fn overrules(&self, other: &Self) -> bool {
        let rank = |it: &Self| match it.stance {
            Stance::Blocked => (it.at_ms, u64::MAX, it.stance, !it.as_of_ms),
            Stance::Open | Stance::Standing | Stance::Closed => {
                (it.at_ms, it.made_ms, it.stance, it.as_of_ms)
            }
        };
        rank(self) > rank(other)
    }

    pub fn seal(&self, me: &SecretKey, rng: &mut impl CryptoRng) -> Vec<u8> {
        Self::key(me).seal(&pad(self.to_bytes()), &[], rng)
    }

    pub fn open(content: &[u8], me: &SecretKey) -> Result<Self, EnvelopeError> {
        Ok(Self::from_bytes(unpad(&Self::key(me).open(content, &[])?)?)?)
    }
}

/// Tells a member's other devices to look at their shelves. It goes where her choices do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Beckon {
    /// The Unix millisecond at which she chose the name that the sender has left there, or 0.
    pub named_ms: u64,
}

codec_struct!(Beckon { named_ms });

impl Beckon {
    fn key(me: &SecretKey) -> Secret {
        me.secret().derive("folkmoot/1/beckon", &[])
    }

    pub fn seal(&self, me: &SecretKey, rng: &mut impl CryptoRng) -> Vec<u8> {
        Self::key(me).seal(&pad(self.to_bytes()), &[], rng)
    }

    pub fn open(content: &[u8], me: &SecretKey) -> Result<Self, EnvelopeError> {
        Ok(Self::from_bytes(unpad(&Self::key(me).open(content, &[])?)?)?)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::ids::MessageId;
    use crate::message::{Body, PostParts};

    const HERE: CommunityId = CommunityId([1; 32]);
    const ELSEWHERE: CommunityId = CommunityId([2; 32]);

    fn cast() -> [SecretKey; 3] {
        [1, 2, 3].map(|seed| SecretKey::from_seed(&Secret([seed; 32])))
    }

    #[test]
    fn both_ends_and_nobody_else_arrive_at_one_conversation() {
        let [ann, bo, cy] = cast();
        let names = |me: &SecretKey, peer: &SecretKey, community| {
            let pair = Pair::new(me, peer.public(), community).unwrap();
            (pair.channel(), pair.address(), pair.chat_key(&Secret([9; 32])))
        };
        let ours = names(&ann, &bo, HERE);
        assert!(ours == names(&bo, &ann, HERE) && ours.0.is_private());
        for other in [names(&cy, &bo, HERE), names(&ann, &bo, ELSEWHERE)] {
            assert!(other.0 != ours.0 && other.1 != ours.1 && other.2 != ours.2);
        }
    }

    #[test]
    fn a_conversation_admits_only_its_two_members_and_no_mentions_or_threads() {
        let [ann, bo, cy] = cast();
        let pair = Pair::new(&ann, bo.public(), HERE).unwrap();
        let (channel, name, body) = (pair.channel(), String::new(), Body::text("hello"));
        let sound = Content {
            author: bo.public(),
            name,
            channel,
            written_ms: 1,
            nonce: [0; 8],
            body,
            extras: <_>::default(),
        };
        let post = sound.body.post().unwrap();
        assert!(pair.admits(&sound));
        for unsound in [
            Content { author: cy.public(), ..sound.clone() },
            Content { channel: ChannelId([0; 16]), ..sound.clone() },
            Content {
                body: PostParts { mentions: &[ann.public()], ..post }.into(),
                ..sound.clone()
            },
            Content {
                body: PostParts { thread: Some(MessageId([0; 20])), ..post }.into(),
                ..sound.clone()
            },
        ] {
            assert!(!pair.admits(&unsound), "{unsound:?}");
        }
    }

    #[test]
    fn a_note_opens_only_for_its_recipient_and_in_its_own_envelope_and_community() {
        let ([ann, bo, cy], mut rng) = (cast(), ChaCha20Rng::seed_from_u64(0));
        let (control, publisher) = (ControlKey(Secret([7; 32])), PublicKey([5; 32]));
        let sealed =
            Note::seal((&ann, bo.public()), 42, publisher, (HERE, &control), [3; _], &mut rng);
        let sealed = sealed.unwrap();
        assert_eq!(KeyRef::of(&sealed, &control).unwrap().channel, Some(Note::MARK));
        let note = Note::open(&sealed, &bo, HERE, publisher);
        assert_eq!(note, Ok(Note { from: ann.public(), sent_ms: 42 }));
        assert!(Note::open(&sealed, &cy, HERE, publisher).is_err());
        assert!(Note::open(&sealed, &bo, ELSEWHERE, publisher).is_err());
        assert!(Note::open(&sealed, &bo, HERE, PublicKey([6; 32])).is_err());

        // Nor can its recipient pass it on as if it were to another.
        let signed = bo.open_sealed(NOTE, HERE, &sealed[KeyRef::BYTES..]).unwrap();
        let passed_on = cy.public().seal_to(NOTE, HERE, &signed, &mut rng).unwrap();
        let passed_on = [&sealed[..KeyRef::BYTES], &passed_on].concat();
        let forged = Err(CryptoError::BadSignature.into());
        assert_eq!(Note::open(&passed_on, &cy, HERE, publisher), forged);
    }

    #[test]
    fn the_latest_choice_wins_and_at_one_time_a_block() {
        let choice = |at_ms, stance| Choice::new(PublicKey([1; 32]), stance, at_ms);
        assert!(choice(2, Stance::Closed).overrules(&choice(1, Stance::Blocked)));
        assert!(choice(1, Stance::Blocked).overrules(&choice(1, Stance::Open)));
        assert!(!choice(1, Stance::Open).overrules(&choice(1, Stance::Open)));
    }
}
