//! The names of things. All are written as lowercase hex.

use rand::CryptoRng;

/// Text that is not the hex form of the expected name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("expected {0} hex digits")]
pub struct ParseIdError(pub usize);

/// Defines a fixed-size public name with a codec and a hex form.
macro_rules! id {
    ($(#[$doc:meta])* $name:ident, $size:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; $size]);

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                folkmoot_feeds::byte_order(&self.0, &other.0)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl $crate::codec::Codec for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.0);
            }

            fn decode(input: &mut $crate::codec::Reader<'_>) -> Result<Self, $crate::codec::DecodeError> {
                input.read().map(Self)
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut text = [0; 2 * $size];
                hex::encode_to_slice(self.0, &mut text).map_err(|_| std::fmt::Error)?;
                f.pad(std::str::from_utf8(&text).map_err(|_| std::fmt::Error)?)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({self:.8})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ids::ParseIdError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $size];
                let decoded = text.len() == 2 * $size
                    && hex_simd::decode(text.as_bytes(), hex_simd::Out::from_slice(&mut bytes)).is_ok();
                if decoded { Ok(Self(bytes)) } else { Err($crate::ids::ParseIdError(2 * $size)) }
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <std::borrow::Cow<'de, str>>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use id;

id!(
    /// The hash of a control event, without its signature. An epoch is named by the id of its rotation.
    EventId,
    32
);
id!(
    /// The id of the community's genesis event.
    CommunityId,
    32
);
id!(
    /// An x-only secp256k1 key. It may not be on the curve: whatever uses it checks.
    PublicKey,
    32
);
id!(
    /// A channel. Its first bit says whether it is private, so that no edition can change who may read it.
    ChannelId,
    16
);
id!(
    /// A staff role, which is a name for a rank and permissions, or a [member role](crate::roles).
    RoleId,
    16
);
id!(
    /// The hash of the public key whose secret an invite link carries.
    InviteId,
    16
);
id!(
    /// The hash of a message's author, channel and content, and then when it was written. A store that sorts by the
    /// time first only ever writes at its end.
    MessageId,
    20
);
id!(
    /// A hash of a Nostr identity that only staff can compute, by which they recognise a banned one.
    IdentityTag,
    16
);

/// An account's key in one community. It cannot be linked to the Nostr identity from which it derives.
pub type MemberKey = PublicKey;

impl MessageId {
    /// An id ends with the low 32 bits of its time, counted in these.
    pub(crate) const TICK_MS: u64 = 64;

    /// About when its message was written, given a Unix millisecond within four years of that.
    pub fn written_ms(self, near_ms: u64) -> u64 {
        let ([.., a, b, c, d], near) = (self.0, near_ms / Self::TICK_MS);
        let ahead = u32::from_be_bytes([a, b, c, d]).wrapping_sub(near as u32).cast_signed();
        near.saturating_add_signed(ahead.into()).saturating_mul(Self::TICK_MS)
    }
}

impl CommunityId {
    pub fn genesis(self) -> EventId {
        EventId(self.0)
    }
}

impl ChannelId {
    pub fn random(private: bool, rng: &mut impl CryptoRng) -> Self {
        let mut bytes = crate::crypto::random::<16>(rng);
        bytes[0] = bytes[0] & 0x7f | u8::from(private) << 7;
        Self(bytes)
    }

    pub fn is_private(self) -> bool {
        self.0[0] & 0x80 != 0
    }

    /// Whose roster and epochs decide who reads this channel.
    pub fn scope(self) -> Scope {
        match self.role() {
            Some(role) => role.scope(),
            None if self.is_private() => Scope::Channel(self),
            None => Scope::Community,
        }
    }
}

/// Something with a roster and epochs of its own: the community, one private channel, or a [member role](crate::roles), which
/// takes the place of a channel here.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scope {
    Community,
    Channel(ChannelId),
}

crate::codec_enum!(Scope { 0 => Community, 1 => Channel(channel) });
