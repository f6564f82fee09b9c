use crate::codec::{Codec, DecodeError, Reader};

/// Seniority. Staff act only on those of a strictly lower rank.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Rank(pub u8);

impl Rank {
    /// The rank of someone with no term.
    pub const MEMBER: Self = Self(0);
    pub const MODERATOR: Self = Self(10);
    pub const ADMIN: Self = Self(50);
    pub const OWNER: Self = Self(100);
}

impl Codec for Rank {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Self)
    }
}

bitflags::bitflags! {
    /// What a term allows. The owner has them all.
    #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
    pub struct Permissions: u32 {
        const ADMIT = 1 << 0;
        const KICK = 1 << 1;
        const BAN = 1 << 2;
        const UNBAN = 1 << 3;
        const GRANT = 1 << 4;
        const DEMOTE = 1 << 5;
        const ROTATE = 1 << 6;
        /// Edit channels, and admit to or kick from private ones.
        const CHANNELS = 1 << 7;
        const ROLES = 1 << 8;
        const INVITES = 1 << 9;
        const SETTINGS = 1 << 10;
        /// Time members out, remove messages, set slow mode, lock the community down and mention everyone.
        const MODERATE = 1 << 11;
    }
}

impl Permissions {
    pub const ADMIN: Self = Self::all();
    /// To give and take member roles, any of which can come to have a private channel.
    pub const GIVE_ROLES: Self = Self::ROLES.union(Self::CHANNELS);
    pub const MODERATOR: Self = Self::ADMIT
        .union(Self::KICK)
        .union(Self::BAN)
        .union(Self::UNBAN)
        .union(Self::ROTATE)
        .union(Self::INVITES)
        .union(Self::MODERATE);
}

impl Codec for Permissions {
    fn encode(&self, out: &mut Vec<u8>) {
        self.bits().encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Self::from_bits(input.read()?).ok_or(DecodeError::Invalid("a set of permissions"))
    }
}
