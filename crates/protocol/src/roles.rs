//! Member roles, and how a post mentions one.
//!
//! A member role is a scope, with the roster and epochs that a private channel has. Its id holds the rank that it takes to manage
//! it, and the ids of its channels begin as its own does. So no edition can change who may give it, or who reads a channel.

use rand::CryptoRng;

use crate::codec::Codec;
use crate::control::Rank;
use crate::ids::{ChannelId, MemberKey, PublicKey, RoleId, Scope};
use crate::{codec_struct, crypto};

/// Stored ids are random, so one in 2^47 of the private channels' begins this way by chance.
const MARK: [u8; 6] = *b"\xffrole\0";
/// How much of its id a role shares with its channels: the mark, the rank and five random bytes.
const SHARED: usize = 12;

fn ending_in(mut id: [u8; 16], end: [u8; 16 - SHARED]) -> [u8; 16] {
    id[SHARED..].copy_from_slice(&end);
    id
}

impl RoleId {
    /// A new member role, which staff of at least this rank manage.
    pub fn for_members(managers: Rank, rng: &mut impl CryptoRng) -> Self {
        let mut id = ending_in(crypto::random(rng), [0; _]);
        id[..MARK.len()].copy_from_slice(&MARK);
        id[MARK.len()] = managers.0;
        Self(id)
    }

    /// Otherwise it is a staff role: a name for a rank and permissions, which grants give.
    pub fn is_for_members(self) -> bool {
        ChannelId(self.0).role() == Some(self)
    }

    /// Whose roster is a member role's holders.
    pub fn scope(self) -> Scope {
        Scope::Channel(ChannelId(self.0))
    }

    /// A new private channel, for a member role's holders.
    pub fn new_channel(self, rng: &mut impl CryptoRng) -> ChannelId {
        ChannelId(ending_in(self.0, rng.next_u32().max(1).to_be_bytes()))
    }

    /// The least and the greatest id that a member role's channel can have.
    pub fn channel_bounds(self) -> [ChannelId; 2] {
        [0, u8::MAX].map(|byte| ChannelId(ending_in(self.0, [byte; _])))
    }
}

impl ChannelId {
    /// The member role whose holders read it.
    pub fn role(self) -> Option<RoleId> {
        self.0.starts_with(&MARK).then(|| RoleId(ending_in(self.0, [0; _])))
    }
}

impl Scope {
    pub fn role(self) -> Option<RoleId> {
        match self {
            Self::Community => None,
            Self::Channel(id) => id.role(),
        }
    }

    /// What a request names it by. That is a role, or the id of a private channel with a roster of its own, which can only be given up.
    pub fn in_picks(self) -> Option<RoleId> {
        match self {
            Self::Community => None,
            Self::Channel(id) => Some(RoleId(id.0)),
        }
    }

    /// The least rank that may change its roster, its keys or its channels.
    pub fn managers(self) -> Rank {
        self.role().map_or(Rank::MEMBER, |role| Rank(role.0[MARK.len()]).min(Rank::OWNER))
    }
}

/// Many members whom a post mentions at once. Among its `mentions` it is a key that ends in 16 zero bytes, which nobody can make.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Crowd {
    Everyone,
    Holders(RoleId),
}

impl Crowd {
    /// Whose address a private channel's mentions of any role go to. One for each role would cost a member an address for each
    /// pair of their roles and scopes.
    pub const ANY_ROLE: Self = Self::Holders(RoleId([u8::MAX; _]));

    pub fn of(mention: MemberKey) -> Option<Self> {
        let id = mention.0.strip_suffix(&[0; 16])?.try_into().ok()?;
        Some(if id == [0; 16] { Self::Everyone } else { Self::Holders(RoleId(id)) })
    }

    pub fn among(mentions: &[MemberKey]) -> impl Iterator<Item = Self> {
        mentions.iter().copied().filter_map(Self::of)
    }

    /// What to put in a post's `mentions`.
    pub fn key(self) -> MemberKey {
        let mut key = [0; 32];
        if let Self::Holders(role) = self {
            key[..16].copy_from_slice(&role.0);
        }
        PublicKey(key)
    }
}

/// `everyone`, or a role's id.
impl serde::Serialize for Crowd {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Everyone => serializer.serialize_str("everyone"),
            Self::Holders(role) => role.serialize(serializer),
        }
    }
}

/// Whose mentions address a message in `channel` goes to for one of its mentions. Nobody listens at an address for everyone, which
/// any member could flood.
pub fn addressee(mention: MemberKey, channel: ChannelId) -> Option<MemberKey> {
    match Crowd::of(mention) {
        Some(Crowd::Everyone) => None,
        Some(Crowd::Holders(_)) if channel.is_private() => Some(Crowd::ANY_ROLE.key()),
        _ => Some(mention),
    }
}

/// What a [call field](crate::control::Field::Call) says: where a message is, and whom it concerns.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Call {
    /// The envelope's first address, its signer and its date. Nobody else can write one that has those.
    pub address: [u8; 16],
    pub envelope_key: PublicKey,
    pub second: u64,
    /// As in a post's `mentions`.
    pub crowds: Vec<MemberKey>,
}

codec_struct!(Call { address, envelope_key, second, crowds });

impl Call {
    pub fn to_text(&self) -> String {
        hex::encode(self.to_bytes())
    }

    pub fn parse(text: &str) -> Option<Self> {
        Self::from_bytes(&hex::decode(text).ok()?).ok()
    }
}
