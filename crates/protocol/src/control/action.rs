use super::event::check_list;
use super::{Edit, Permissions, Rank};
use crate::codec::{Codec, DecodeError, Reader, Unknown};
use crate::ids::{IdentityTag, InviteId, MemberKey, PublicKey, RoleId, Scope};
use crate::limits::MAX_EDITS;
use crate::{codec_enum, codec_struct};

/// A name, topic or reason under a text key. Opaque to the fold, so an unreadable text never changes a verdict.
pub type SealedText = Box<[u8]>;

/// A rotation's commitment to its secret, and the way to its wraps. Opaque to the fold.
pub type KeyHeader = Box<[u8]>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Admission {
    pub member: MemberKey,
    /// Absent in private channels. A role has no use for it either, so there it holds [`Self::picked_at`].
    pub identity: Option<IdentityTag>,
}

impl Admission {
    /// The answer to a pick of a role that is dated `at`.
    pub fn of_pick(member: MemberKey, at: u64) -> Self {
        Self { member, identity: Some(IdentityTag(u128::from(at).to_le_bytes())) }
    }

    /// A role that staff give unasked. It counts as later than every request that it may have crossed.
    pub fn of_gift(member: MemberKey) -> Self {
        Self::of_pick(member, u64::MAX)
    }

    /// For an admission to a role, the date of the pick that it answers. Earlier versions did not say.
    pub fn picked_at(&self) -> Option<u64> {
        self.identity.and_then(|tag| u128::from_le_bytes(tag.0).try_into().ok())
    }
}

codec_struct!(Admission { member, identity });

/// What a control event does. Lists of accounts and of edits are sorted and hold no repeats.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Action {
    /// Names its signer as the owner and opens the first epoch. `salt` is a hash of the control key, and requests
    /// are sealed to `request_key`.
    Genesis {
        salt: [u8; 16],
        request_key: PublicKey,
        keys: KeyHeader,
    },
    /// Starts a term. `request_key` is that key's secret, sealed to the holder.
    Grant {
        to: MemberKey,
        rank: Rank,
        permissions: Permissions,
        role: Option<RoleId>,
        request_key: Box<[u8]>,
    },
    Demote {
        target: MemberKey,
    },
    /// `names` holds one name for each of `members`.
    Admit {
        scope: Scope,
        invite: Option<InviteId>,
        members: Vec<Admission>,
        names: Option<SealedText>,
    },
    /// `left` says that the targets asked to leave.
    Kick {
        scope: Scope,
        targets: Vec<MemberKey>,
        left: bool,
        reason: Option<SealedText>,
    },
    /// `purge` hides what the targets posted.
    Ban {
        targets: Vec<MemberKey>,
        purge: bool,
        reason: Option<SealedText>,
    },
    Unban {
        targets: Vec<MemberKey>,
    },
    Rotate {
        scope: Scope,
        keys: KeyHeader,
    },
    /// Asks a senior to end the signer's terms. By itself it changes nothing.
    Resign,
    Edit {
        edits: Vec<Edit>,
    },
    /// Only joins its parents. `packed` says that its whole past has been published in packs.
    Merge {
        packed: bool,
    },
    /// Signed by the recovery key. Makes `heir` the owner and bans `bans`. The last owner's events outside its past fall.
    Succeed {
        number: u64,
        heir: MemberKey,
        bans: Vec<MemberKey>,
        request_key: Box<[u8]>,
    },
    /// Of a later version. It changes nothing here.
    Unknown(Unknown),
}

impl Action {
    /// Whether it takes away a role or a membership against its holder's will.
    pub fn is_removal(&self) -> bool {
        matches!(
            self,
            Self::Demote { .. }
                | Self::Kick { left: false, .. }
                | Self::Ban { .. }
                | Self::Succeed { .. }
        )
    }

    /// The scope that it lets accounts into, and those accounts.
    pub fn admitted(&self) -> Option<(Scope, impl Iterator<Item = MemberKey>)> {
        let (scope, members, appointee) = match *self {
            Self::Admit { scope, ref members, .. } => (scope, &members[..], None),
            Self::Grant { to, .. } | Self::Succeed { heir: to, .. } => {
                (Scope::Community, &[][..], Some(to))
            }
            _ => return None,
        };
        Some((scope, members.iter().map(|each| each.member).chain(appointee)))
    }

    /// The accounts that it kicks, from any scope, or bans.
    pub fn removed(&self) -> &[MemberKey] {
        match self {
            Self::Kick { targets, .. }
            | Self::Ban { targets, .. }
            | Self::Succeed { bans: targets, .. } => targets,
            _ => &[],
        }
    }

    /// Whether it bans the accounts that it removes.
    pub fn is_ban(&self) -> bool {
        matches!(self, Self::Ban { .. } | Self::Succeed { .. })
    }
}

/// The tag of an edit that sets an extension. Programs from before the switch of format read past it.
const EXTENDED_EDIT: u8 = 128;

impl Action {
    /// The form that it takes if programs from before the switch could not read it.
    fn wrapped(&self) -> Option<Unknown> {
        match self {
            Self::Edit { edits } if edits.iter().any(|edit| edit.field.is_extension()) => {
                Some(Unknown::wrapping(EXTENDED_EDIT, edits.to_bytes()))
            }
            _ => None,
        }
    }

    /// Nothing unless it is well formed. It then stays unknown, so that every version places the same events.
    fn unwrapped(wrapped: &Unknown) -> Option<Self> {
        let edits: Vec<Edit> = wrapped.unwrapped(EXTENDED_EDIT)?;
        check_list("the list of edits", &edits, MAX_EDITS, |edit| edit.field).ok()?;
        Some(Self::Edit { edits }).filter(|action| action.wrapped().is_some())
    }
}

impl Codec for Action {
    fn encode(&self, out: &mut Vec<u8>) {
        match self.wrapped() {
            Some(wrapped) => wrapped.encode(out),
            None => Bare::encode(self, out),
        }
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match <Self as Bare>::decode(input)? {
            Self::Unknown(wrapped) => {
                Ok(Self::unwrapped(&wrapped).unwrap_or(Self::Unknown(wrapped)))
            }
            bare if bare.wrapped().is_some() => Err(DecodeError::NotCanonical("an action")),
            bare => Ok(bare),
        }
    }
}

/// The encoding of an action that is not wrapped.
trait Bare: Sized {
    fn encode(&self, out: &mut Vec<u8>);

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError>;
}

codec_enum!(impl Bare, for Action {
    0 => Genesis { salt, request_key, keys },
    1 => Grant { to, rank, permissions, role, request_key },
    2 => Demote { target },
    3 => Admit { scope, invite, members, names },
    4 => Kick { scope, targets, left, reason },
    5 => Ban { targets, purge, reason },
    6 => Unban { targets },
    7 => Rotate { scope, keys },
    8 => Resign,
    9 => Edit { edits },
    10 => Merge { packed },
    12 => Succeed { number, heir, bans, request_key },
} else Unknown);
