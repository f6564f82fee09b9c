use std::fmt;

use base64_simd::{Out, URL_SAFE_NO_PAD};

use crate::crypto::Secret;
use crate::ids::{ChannelId, MemberKey, MessageId};

/// An address on a relay: the value of a `z` tag. Without the secret behind it, it says nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(pub [u8; 16]);

impl Tag {
    pub(super) const TEXT_BYTES: usize = 22;

    /// Where a channel's messages go.
    pub fn channel(address_secret: &Secret, channel: ChannelId) -> Self {
        Self(address_secret.tag("folkmoot/1/address/channel", &[&channel.0]))
    }

    /// Where the messages that mention a member also go.
    pub fn mentions(address_secret: &Secret, member: MemberKey) -> Self {
        Self(address_secret.tag("folkmoot/1/address/mentions", &[&member.0]))
    }

    /// Where a channel's edits and deletions also go.
    pub fn amendments(address_secret: &Secret, channel: ChannelId) -> Self {
        Self(address_secret.tag("folkmoot/1/address/amendments", &[&channel.0]))
    }

    /// Where the replies in a thread also go.
    pub fn thread(address_secret: &Secret, channel: ChannelId, root: MessageId) -> Self {
        Self(address_secret.tag("folkmoot/1/address/thread", &[&channel.0, &root.0]))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut bytes = [0; 16];
        let fits = text.len() == Self::TEXT_BYTES;
        (fits && URL_SAFE_NO_PAD.decode(text.as_bytes(), Out::from_slice(&mut bytes)).is_ok())
            .then_some(Self(bytes))
    }

    pub(super) fn write(&self, out: &mut String) {
        out.push('"');
        URL_SAFE_NO_PAD.encode_append(self.0, out);
        out.push('"');
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&URL_SAFE_NO_PAD.encode_to_string(self.0))
    }
}

impl fmt::Debug for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Tag({self:.6})")
    }
}
