//! Chat messages: signed by their author inside the ciphertext, so that a reader need not check the envelope's signature.

use rand::CryptoRng;

use crate::codec::{Codec, DecodeError, Reader, Unknown};
use crate::codec_enum;
use crate::crypto::{self, CryptoError, Secret, SecretKey, Signature};
use crate::extras::Extras;
use crate::file::Attachment;
use crate::ids::{ChannelId, CommunityId, EventId, MemberKey, MessageId, PublicKey};
use crate::limits::{
    MAX_ATTACHMENTS, MAX_MENTIONS, MAX_MESSAGE_BYTES, MAX_NAME_BYTES, MAX_REACTION_BYTES,
};
use crate::wire::{ControlKey, EnvelopeError, pad, unpad};

/// An edit or a deletion has effect only on a message by the same author in the same channel.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Body {
    Post {
        text: String,
        reply_to: Option<MessageId>,
        mentions: Vec<MemberKey>,
    },
    React {
        to: MessageId,
        emoji: String,
        on: bool,
    },
    Edit {
        of: MessageId,
        text: String,
    },
    Delete {
        of: MessageId,
    },
    /// A post with a thread or files, which it must have. `thread` is the post of the same channel that began it.
    RichPost {
        text: String,
        reply_to: Option<MessageId>,
        mentions: Vec<MemberKey>,
        thread: Option<MessageId>,
        files: Vec<Attachment>,
    },
    /// Of a later version. A reader skips it, so it never reaches a screen or a bot.
    Unknown(Unknown),
}

codec_enum!(Body {
    0 => Post { text, reply_to, mentions },
    1 => React { to, emoji, on },
    2 => Edit { of, text },
    3 => Delete { of },
    4 => RichPost { text, reply_to, mentions, thread, files },
} else Unknown);

/// What a post of either kind says.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PostParts<'a> {
    pub text: &'a str,
    pub reply_to: Option<MessageId>,
    pub mentions: &'a [MemberKey],
    pub thread: Option<MessageId>,
    pub files: &'a [Attachment],
}

impl From<PostParts<'_>> for Body {
    /// The one body that spells this post.
    fn from(PostParts { text, reply_to, mentions, thread, files }: PostParts<'_>) -> Self {
        let (text, mentions) = (text.to_owned(), mentions.to_vec());
        match (thread, files) {
            (None, []) => Self::Post { text, reply_to, mentions },
            _ => Self::RichPost { text, reply_to, mentions, thread, files: files.to_vec() },
        }
    }
}

impl Body {
    pub fn text(text: impl Into<String>) -> Self {
        Self::Post { text: text.into(), reply_to: None, mentions: Vec::new() }
    }

    pub fn post(&self) -> Option<PostParts<'_>> {
        match *self {
            Self::Post { ref text, reply_to, ref mentions } => {
                Some(PostParts { text, reply_to, mentions, thread: None, files: &[] })
            }
            Self::RichPost { ref text, reply_to, ref mentions, thread, ref files } => {
                Some(PostParts { text, reply_to, mentions, thread, files })
            }
            _ => None,
        }
    }

    pub fn is_post(&self) -> bool {
        self.post().is_some()
    }

    /// About the bytes of it that can be many.
    pub fn weight(&self) -> usize {
        match self {
            Self::Post { text, .. } | Self::Edit { text, .. } => text.len(),
            Self::RichPost { text, files, .. } => text.len() + files.to_bytes().len(),
            Self::Unknown(unknown) => unknown.size(),
            Self::React { .. } | Self::Delete { .. } => 0,
        }
    }

    /// The post that this edits or deletes.
    pub fn amends(&self) -> Option<MessageId> {
        match *self {
            Self::Edit { of, .. } | Self::Delete { of } => Some(of),
            _ => None,
        }
    }

    pub fn mentions(&self) -> &[MemberKey] {
        self.post().map_or(&[], |post| post.mentions)
    }

    pub fn files(&self) -> &[Attachment] {
        self.post().map_or(&[], |post| post.files)
    }
}

/// What a member wrote. It keeps its id however often it is sealed, and no other content can have that id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Content {
    pub author: MemberKey,
    /// The name that the author goes by.
    pub name: String,
    pub channel: ChannelId,
    /// When the author pressed send, in Unix milliseconds. Of two edits or reactions, the later wins.
    pub written_ms: u64,
    pub nonce: [u8; 8],
    pub body: Body,
    /// Empty until the community has switched its format.
    pub extras: Extras,
}

/// The tag by which a stored content says that it has extras. A [`Sealing`] has them at its end instead.
const WITH_EXTRAS: u8 = 128;

impl Codec for Content {
    fn encode(&self, out: &mut Vec<u8>) {
        if self.extras.is_empty() {
            return self.encode_bare(&self.body, out);
        }
        let both = [self.body.to_bytes(), self.extras.to_bytes()].concat();
        self.encode_bare(&Body::Unknown(Unknown::wrapping(WITH_EXTRAS, both)), out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let bare = Self::decode_bare(input)?;
        let unwrapped = match &bare.body {
            Body::Unknown(wrapped) => wrapped.unwrapped::<(Body, Extras)>(WITH_EXTRAS),
            _ => None,
        };
        Ok(match unwrapped.filter(|(_, extras)| !extras.is_empty()) {
            Some((body, extras)) => Self { body, extras, ..bare },
            None => bare,
        })
    }
}

impl Content {
    fn encode_bare(&self, body: &Body, out: &mut Vec<u8>) {
        self.author.encode(out);
        self.name.encode(out);
        ((self.channel, self.written_ms), self.nonce).encode(out);
        body.encode(out);
    }

    fn decode_bare(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ((author, name), ((channel, written_ms), nonce)) = input.read()?;
        let (body, extras) = (input.read()?, Extras::default());
        Ok(Self { author, name, channel, written_ms, nonce, body, extras })
    }

    fn encode_any_extras(&self, out: &mut Vec<u8>) {
        if !self.extras.is_empty() {
            self.extras.encode(out);
        }
    }

    pub fn id(&self) -> MessageId {
        let mut bytes = Vec::with_capacity(USUAL_BYTES);
        self.encode_bare(&self.body, &mut bytes);
        self.encode_any_extras(&mut bytes);
        let hash: [u8; 16] = crypto::hash("folkmoot/1/message-id", &[&bytes]);
        let time = ((self.written_ms / MessageId::TICK_MS) as u32).to_be_bytes();
        MessageId(std::array::from_fn(
            |i| if i < hash.len() { hash[i] } else { time[i - hash.len()] },
        ))
    }

    pub fn check(&self) -> Result<(), OverLimit> {
        let (what, size, most) = match &self.body {
            Body::Post { text, .. } | Body::RichPost { text, .. } | Body::Edit { text, .. } => {
                ("the message", text.len(), MAX_MESSAGE_BYTES)
            }
            Body::React { emoji, .. } => ("the reaction", emoji.len(), MAX_REACTION_BYTES),
            Body::Delete { .. } | Body::Unknown(_) => ("", 0, 0),
        };
        let within = |what, size, most, unit| match size <= most {
            true => Ok(()),
            false => Err(OverLimit { what, size, most, unit }),
        };
        within(what, size, most, "bytes")?;
        within("the name", self.name.len(), MAX_NAME_BYTES, "bytes")?;
        within("the message", self.body.mentions().len(), MAX_MENTIONS, "mentions")?;
        within("the message", self.body.files().len(), MAX_ATTACHMENTS, "files")?;
        self.body.files().iter().try_for_each(Attachment::check)
    }

    /// Whether it is spelt in the only way allowed.
    pub fn is_canonical(&self) -> bool {
        !matches!(&self.body, Body::RichPost { thread: None, files, .. } if files.is_empty())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{what} has {size} {unit}, which is over its limit of {most}")]
pub struct OverLimit {
    what: &'static str,
    size: usize,
    most: usize,
    unit: &'static str,
}

impl OverLimit {
    pub(crate) fn bytes(what: &'static str, size: usize, most: usize) -> Result<(), Self> {
        if size <= most { Ok(()) } else { Err(Self { what, size, most, unit: "bytes" }) }
    }
}

const USUAL_BYTES: usize = 496;

/// As `to_bytes`, in one allocation for a message of the usual size.
fn encoded(message: &impl Codec) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    message.encode(&mut bytes);
    bytes
}

/// The start of an epoch's id, by which an envelope names its key.
pub type EpochRef = [u8; 12];

pub fn epoch_ref(epoch: EventId) -> EpochRef {
    std::array::from_fn(|i| epoch.0[i])
}

/// The epochs whose secrets make a chat key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct KeyRef {
    pub community: EpochRef,
    /// Set in a private channel.
    pub channel: Option<EpochRef>,
}

impl KeyRef {
    pub(crate) const BYTES: usize = 24;

    /// Reads which key an envelope's content is under. Relays cannot: it is masked by the control key.
    pub fn of(content: &[u8], control: &ControlKey) -> Result<Self, EnvelopeError> {
        let (masked, sealed) = content.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let bytes = mask(*masked, sealed, control);
        let mut input = Reader::new(&bytes);
        let (community, channel): (EpochRef, EpochRef) = input.read()?;
        Ok(Self { community, channel: (channel != EpochRef::default()).then_some(channel) })
    }

    /// The content of an envelope in which `sealed` is under this key.
    pub(crate) fn before(&self, sealed: &[u8], control: &ControlKey) -> Vec<u8> {
        [&mask(self.bytes(), sealed, control)[..], sealed].concat()
    }

    fn bytes(&self) -> [u8; Self::BYTES] {
        let channel = self.channel.unwrap_or_default();
        std::array::from_fn(|i| {
            if i < channel.len() { self.community[i] } else { channel[i - channel.len()] }
        })
    }
}

fn mask(bytes: [u8; KeyRef::BYTES], sealed: &[u8], control: &ControlKey) -> [u8; KeyRef::BYTES] {
    let nonce = &sealed[..sealed.len().min(KeyRef::BYTES)];
    let mask: [u8; KeyRef::BYTES] = control.0.tag("folkmoot/1/key-mask", &[nonce]);
    std::array::from_fn(|i| bytes[i] ^ mask[i])
}

/// Added to a member key, this gives the key that signs the member's envelopes under `chat_key`. So only the member can
/// sign with it, and only those who can read the messages can tell whose it is.
pub fn envelope_tweak(chat_key: &Secret, member: MemberKey) -> Secret {
    chat_key.derive("folkmoot/1/envelope", &[&member.0])
}

/// One sealing of a content.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sealing {
    pub content: Content,
    /// When it left the outbox, in Unix milliseconds. Timelines are in this order.
    pub sent_ms: u64,
    /// The sender's newest control event. A reader who lacks it has been kept in the dark.
    pub head: EventId,
}

/// It takes all that is left of its input.
impl Codec for Sealing {
    fn encode(&self, out: &mut Vec<u8>) {
        self.content.encode_bare(&self.content.body, out);
        (self.sent_ms, self.head).encode(out);
        self.content.encode_any_extras(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (mut content, (sent_ms, head)) = (Content::decode_bare(input)?, input.read()?);
        if !input.rest().is_empty() {
            let extras = Some(input.read::<Extras>()?).filter(|extras| !extras.is_empty());
            content.extras = extras.ok_or(DecodeError::NotCanonical("a message's extras"))?;
        }
        Ok(Self { content, sent_ms, head })
    }
}

impl Sealing {
    fn digest(&self, community: CommunityId, key: KeyRef, publisher: PublicKey) -> [u8; 32] {
        let parts: [&[u8]; 4] = [&community.0, &key.bytes(), &publisher.0, &encoded(self)];
        crypto::hash("folkmoot/1/message", &parts)
    }

    /// The message as its readers will have it.
    pub fn into_message(self, key: KeyRef) -> Message {
        let Self { content, sent_ms, head } = self;
        Message { id: content.id(), content, sent_ms, head, key }
    }

    /// Signs and encrypts, giving the content for an envelope that `publisher` will sign. It is void in any other, so
    /// nobody can flood a channel with replays.
    pub fn seal(
        &self,
        author: &SecretKey,
        publisher: PublicKey,
        community: CommunityId,
        control: &ControlKey,
        (key, secret): (KeyRef, &Secret),
        rng: &mut impl CryptoRng,
    ) -> Vec<u8> {
        let mut plaintext = encoded(self);
        author.sign(&self.digest(community, key, publisher)).encode(&mut plaintext);
        key.before(&secret.seal(&pad(plaintext), &[], rng), control)
    }
}

/// A decrypted message whose signature has not been checked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Decrypted {
    sealing: Sealing,
    key: KeyRef,
    signature: Signature,
}

impl Decrypted {
    pub fn open(content: &[u8], (key, secret): (KeyRef, &Secret)) -> Result<Self, EnvelopeError> {
        let plaintext =
            secret.open(content.get(KeyRef::BYTES..).ok_or(DecodeError::Truncated)?, &[])?;
        Ok(Self::decode(unpad(&plaintext)?, key)?)
    }

    fn decode(signed: &[u8], key: KeyRef) -> Result<Self, DecodeError> {
        let (sealing, &signature) = signed.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let sealing = Sealing::from_bytes(sealing)?;
        sealing.content.check().map_err(|over| DecodeError::TooLarge(over.what))?;
        if !sealing.content.is_canonical() {
            return Err(DecodeError::NotCanonical("a post"));
        }
        Ok(Self { sealing, key, signature })
    }

    /// `publisher` is the envelope's key.
    pub fn verify(
        self,
        community: CommunityId,
        publisher: PublicKey,
    ) -> Result<Message, CryptoError> {
        let Self { sealing, key, signature } = self;
        sealing.content.author.verify(&sealing.digest(community, key, publisher), &signature)?;
        Ok(sealing.into_message(key))
    }

    /// What it claims. Nothing may be shown or done on its word alone.
    pub fn unverified(&self) -> &Content {
        &self.sealing.content
    }

    pub fn into_proof(self, publisher: PublicKey) -> Proof {
        Proof { signed: self, publisher }
    }
}

/// One message with all that its signature covers. It shows anyone who wrote that, and opens no other.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proof {
    signed: Decrypted,
    publisher: PublicKey,
}

impl Codec for Proof {
    fn encode(&self, out: &mut Vec<u8>) {
        let Decrypted { sealing, key, signature } = &self.signed;
        ((key.community, key.channel), self.publisher).encode(out);
        Box::<[u8]>::from([&encoded(sealing)[..], signature].concat()).encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (((community, channel), publisher), signed): (_, Box<[u8]>) = input.read()?;
        Ok(Decrypted::decode(&signed, KeyRef { community, channel })?.into_proof(publisher))
    }
}

impl Proof {
    pub fn content(&self) -> &Content {
        &self.signed.sealing.content
    }

    pub fn sent_ms(&self) -> u64 {
        self.signed.sealing.sent_ms
    }

    /// Whether it was sealed in a direct conversation. Those look private, and are under the community's epoch alone.
    pub fn is_direct(&self) -> bool {
        self.content().channel.is_private() && self.signed.key.channel.is_none()
    }

    pub fn verify(&self, community: CommunityId) -> Result<(), CryptoError> {
        let Decrypted { sealing, key, signature } = &self.signed;
        sealing.content.author.verify(&sealing.digest(community, *key, self.publisher), signature)
    }
}

/// A message that its author really wrote, for this community and channel and under this key.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct Message {
    pub id: MessageId,
    pub content: Content,
    pub sent_ms: u64,
    pub head: EventId,
    pub key: KeyRef,
}
