use super::event::check_list;
use super::{Edit, Permissions, Rank};
use crate::codec::{Codec, DecodeError, Reader, Unknown};
use crate::codec_enum;
use crate::ids::{IdentityTag, InviteId, MemberKey, PublicKey, RoleId, Scope};
use crate::limits::{MAX_BATCH, MAX_EDITS};

/// A name, topic or reason under a text key. Opaque to the fold, so an unreadable text never changes a verdict.
pub type SealedText = Box<[u8]>;

/// A rotation's commitment to its secret, and the way to its wraps. Opaque to the fold.
pub type KeyHeader = Box<[u8]>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Admission {
    pub member: MemberKey,
    /// Only in the community's own scope.
    pub identity: Option<IdentityTag>,
    /// Only in a role's: the date of the pick that it answers, or [`Self::GIFT`]. An admission has one for all of its members or for none.
    pub picked_at: Option<u64>,
}

impl Admission {
    /// For a role that staff give unasked. It counts as later than every request that it may have crossed.
    pub const GIFT: u64 = u64::MAX;

    pub fn new(member: MemberKey, identity: Option<IdentityTag>) -> Self {
        Self { member, identity, picked_at: None }
    }

    /// The answer to a pick of a role that is dated `at`. Before the switch of format, the date takes the place of an identity.
    pub fn of_pick(member: MemberKey, at: u64, is_switched: bool) -> Self {
        match is_switched {
            true => Self { member, identity: None, picked_at: Some(at) },
            false => Self::new(member, Some(IdentityTag(u128::from(at).to_le_bytes()))),
        }
    }

    /// For an admission to a role, the date of the pick that it answers. The first versions did not say.
    pub fn picked_at(&self) -> Option<u64> {
        self.picked_at.or_else(|| u128::from_le_bytes(self.identity?.0).try_into().ok())
    }
}

impl Codec for Admission {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.member, self.identity).encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self::new(input.read()?, input.read()?))
    }
}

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
        format: Format,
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

/// Whether an action is written so that programs from before the switch of format cannot read it. Its tag tells that.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Format {
    #[default]
    Earlier,
    Switched,
}

impl Codec for Format {
    fn encode(&self, _: &mut Vec<u8>) {}

    fn decode(_: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self::Earlier)
    }
}

/// Those programs stop only while the owner that they know of has signed what they cannot read, so they must not learn of an heir.
const SWITCHED_SUCCESSION: u8 = 130;

/// The tags of an edit that sets an extension, and of an admission that answers picks of a role. Programs from before the switch of
/// format read past them.
const EXTENDED_EDIT: u8 = 128;
const PICKS_ANSWERED: u8 = 129;

impl Action {
    /// The form that it takes if programs from before the switch could not read it.
    pub(super) fn wrapped(&self) -> Option<Unknown> {
        match self {
            Self::Edit { edits } if edits.iter().any(|edit| edit.field.is_extension()) => {
                Some(Unknown::wrapping(EXTENDED_EDIT, edits.to_bytes()))
            }
            Self::Admit { scope, invite: None, members, names: None } => {
                let pick = |each: &Admission| Some((each.member, each.picked_at?));
                let picks: Vec<_> = members.iter().map(pick).collect::<Option<_>>()?;
                let role = scope.role().filter(|_| !picks.is_empty())?;
                Some(Unknown::wrapping(PICKS_ANSWERED, (role, picks).to_bytes()))
            }
            Self::Succeed { number, heir, bans, request_key, format: Format::Switched } => {
                let fields = ((*number, *heir), (bans.clone(), request_key.clone()));
                Some(Unknown::wrapping(SWITCHED_SUCCESSION, fields.to_bytes()))
            }
            _ => None,
        }
    }

    /// Nothing unless it is well formed. It then stays unknown, so that every version places the same events.
    fn unwrapped(wrapped: &Unknown) -> Option<Self> {
        let action = match wrapped.unwrapped::<Vec<Edit>>(EXTENDED_EDIT) {
            Some(edits) => {
                check_list("the list of edits", &edits, MAX_EDITS, |edit| edit.field).ok()?;
                Self::Edit { edits }
            }
            None if let Some(((number, heir), (bans, request_key))) =
                wrapped.unwrapped(SWITCHED_SUCCESSION) =>
            {
                Self::Succeed { number, heir, bans, request_key, format: Format::Switched }
            }
            None => {
                let (role, picks): (RoleId, Vec<_>) = wrapped.unwrapped(PICKS_ANSWERED)?;
                check_list("the list of accounts", &picks, MAX_BATCH, |pick: &(_, _)| pick.0)
                    .ok()?;
                let members =
                    picks.into_iter().map(|(member, at)| Admission::of_pick(member, at, true));
                Self::Admit {
                    scope: role.scope(),
                    invite: None,
                    members: members.collect(),
                    names: None,
                }
            }
        };
        Some(action).filter(|action| action.wrapped().as_ref() == Some(wrapped))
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
    12 => Succeed { number, heir, bans, request_key, format },
} else Unknown);
