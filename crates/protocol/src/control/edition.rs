use super::{Extension, Permissions, Rank, SealedText, Subject};
use crate::ids::{ChannelId, InviteId, MemberKey, MessageId, RoleId};
use crate::{codec_enum, codec_struct};

/// One thing that editions set. Concurrent edits of different fields never clobber each other.
///
/// Each variant says which kind of [`Value`] it takes. A value of another kind reads as unset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Field {
    /// Text.
    Name,
    /// Text.
    Description,
    /// Plain: the relays' URLs, one a line. Only the owner may set it.
    Relays,
    /// Number: how many relays a sender must be caught up with. Unset, 0 or too many is a majority.
    SendQuorum,
    /// Flag: newcomers are not handed the keys of earlier epochs.
    WithholdHistory,
    /// Number: the Unix time since which only staff may post and nobody joins unapproved, or 0.
    Lockdown,
    /// Text: the owner's name. Other members' names come with their admission.
    OwnerName,
    /// Plain: the URLs of the Blossom servers, one a line. Only the owner may set it.
    FileServers,
    /// Plain: the URL of the web app that invites open. Only the owner may set it.
    AppUrl,
    /// Text. A channel exists once it has a name.
    ChannelName(ChannelId),
    /// Text.
    ChannelTopic(ChannelId),
    /// Text.
    ChannelCategory(ChannelId),
    /// Number.
    ChannelPosition(ChannelId),
    /// Flag.
    ChannelDeleted(ChannelId),
    /// Number: the Unix time since which only staff may post, or 0.
    ChannelAnnouncementOnly(ChannelId),
    /// Number: the least seconds between one member's posts.
    ChannelSlowMode(ChannelId),
    /// Plain: the ids of member roles in hex, one a line. Their holders may post though it is announcement-only.
    ChannelPosters(ChannelId),
    /// Text. A role exists once it has a name.
    RoleName(RoleId),
    /// Number.
    RoleRank(RoleId),
    /// Number: [`Permissions`] bits.
    RolePermissions(RoleId),
    /// Number: `0xRRGGBB`.
    RoleColour(RoleId),
    /// Flag.
    RoleDeleted(RoleId),
    /// Flag: any member may pick this member role.
    RoleOpen(RoleId),
    /// Flag: any member may mention this member role.
    RoleMentionable(RoleId),
    /// Number: Unix time, or 0 for never. An invite exists once this is set.
    InviteExpiry(InviteId),
    /// Number, or 0 for no limit.
    InviteMaxUses(InviteId),
    /// Flag.
    InviteNeedsApproval(InviteId),
    /// Flag.
    InviteWithholdsHistory(InviteId),
    /// Flag.
    InviteRevoked(InviteId),
    /// Plain: the invite's public key in hex, which is the write key of requests to join by it.
    InviteKey(InviteId),
    /// Number: the Unix time until which the member may not post.
    Timeout(MemberKey),
    /// Flag: staff have removed this message of this author.
    MessageRemoved(MemberKey, MessageId),
    /// Number: the Unix time at which staff turned this account's request to join down.
    Declined(MemberKey),
    /// Number: the Unix time of the post, by which a reader finds it, or 0 for not pinned.
    Pinned(ChannelId, MessageId),
    /// Text: where to find a message that mentions everyone, or roles that are not mentionable, and which of those it mentions.
    Call(ChannelId, MessageId),
    /// Each [`Extension`] says what it takes. Only a community that has switched has any.
    Extension(Extension, Subject),
}

codec_enum!(Field {
    0 => Name,
    1 => Description,
    2 => Relays,
    3 => SendQuorum,
    4 => WithholdHistory,
    5 => Lockdown,
    6 => OwnerName,
    7 => FileServers,
    8 => AppUrl,
    16 => ChannelName(channel),
    17 => ChannelTopic(channel),
    18 => ChannelCategory(channel),
    19 => ChannelPosition(channel),
    20 => ChannelDeleted(channel),
    21 => ChannelAnnouncementOnly(channel),
    22 => ChannelSlowMode(channel),
    23 => ChannelPosters(channel),
    32 => RoleName(role),
    33 => RoleRank(role),
    34 => RolePermissions(role),
    35 => RoleColour(role),
    36 => RoleDeleted(role),
    37 => RoleOpen(role),
    38 => RoleMentionable(role),
    48 => InviteExpiry(invite),
    49 => InviteMaxUses(invite),
    50 => InviteNeedsApproval(invite),
    51 => InviteWithholdsHistory(invite),
    52 => InviteRevoked(invite),
    53 => InviteKey(invite),
    64 => Timeout(member),
    65 => MessageRemoved(author, message),
    66 => Declined(member),
    67 => Pinned(channel, message),
    69 => Call(channel, message),
    128 => Extension(kind, subject),
});

impl Field {
    pub fn is_extension(&self) -> bool {
        matches!(self, Self::Extension(..))
    }

    /// Whether its text is left unsealed, because it is needed before any key is.
    pub fn is_plain(&self) -> bool {
        matches!(
            self,
            Self::Relays
                | Self::FileServers
                | Self::AppUrl
                | Self::InviteKey(_)
                | Self::ChannelPosters(_)
                | Self::Extension(Extension::POSTS_REMOVED | Extension::WARRANT, _)
        )
    }

    /// The member whose posts it removes.
    pub fn removes_posts_of(&self) -> Option<MemberKey> {
        match *self {
            Self::MessageRemoved(author, _) => Some(author),
            Self::Extension(Extension::POSTS_REMOVED, key) => Some(crate::ids::PublicKey(key)),
            _ => None,
        }
    }

    /// The least rank that may set it: that of a member role's managers, for the role and for its channels. Moderating those takes none.
    pub fn least_rank(&self) -> Rank {
        use Field::*;
        match *self {
            ChannelName(id)
            | ChannelTopic(id)
            | ChannelCategory(id)
            | ChannelPosition(id)
            | ChannelDeleted(id)
            | ChannelAnnouncementOnly(id)
            | ChannelPosters(id) => id.scope().managers(),
            RoleName(id) | RoleRank(id) | RolePermissions(id) | RoleColour(id)
            | RoleDeleted(id) | RoleOpen(id) | RoleMentionable(id) => id.scope().managers(),
            _ => Rank::MEMBER,
        }
    }

    /// What a term needs to set this field, or `None` if only the owner may.
    pub fn permission(&self) -> Option<Permissions> {
        use Field::*;
        Some(match self {
            Self::Extension(kind, _) => return kind.permission(),
            Relays | OwnerName | FileServers | AppUrl => return None,
            Name | Description | SendQuorum | WithholdHistory => Permissions::SETTINGS,
            Lockdown | ChannelSlowMode(_) | Timeout(_) | MessageRemoved(..) | Pinned(..)
            | Call(..) => Permissions::MODERATE,
            ChannelName(_)
            | ChannelTopic(_)
            | ChannelCategory(_)
            | ChannelPosition(_)
            | ChannelDeleted(_)
            | ChannelAnnouncementOnly(_)
            | ChannelPosters(_) => Permissions::CHANNELS,
            RoleOpen(_) => Permissions::GIVE_ROLES,
            RoleName(_) | RoleRank(_) | RolePermissions(_) | RoleColour(_) | RoleDeleted(_)
            | RoleMentionable(_) => Permissions::ROLES,
            InviteExpiry(_)
            | InviteMaxUses(_)
            | InviteNeedsApproval(_)
            | InviteWithholdsHistory(_)
            | InviteRevoked(_)
            | InviteKey(_) => Permissions::INVITES,
            Declined(_) => Permissions::ADMIT,
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Value {
    Flag(bool),
    Number(u64),
    /// Readable by members only.
    Text(SealedText),
    /// Readable by anyone who can read control events.
    Plain(String),
}

codec_enum!(Value { 0 => Flag(flag), 1 => Number(number), 2 => Text(text), 3 => Plain(text) });

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Edit {
    pub field: Field,
    pub value: Value,
}

codec_struct!(Edit { field, value });
