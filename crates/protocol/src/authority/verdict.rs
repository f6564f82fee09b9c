//! What the fold says of an event, and the part of rule 1 that needs no history.

use crate::codec_enum;
use crate::control::{Action, Permissions, Rank};
use crate::ids::{EventId, MemberKey, Scope};
use crate::paged::{stored, stored_by_codec};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// In a batch, against at least one target: [`Authority::shield`](super::Authority::shield) says which.
    Counts,
    /// Authorised, but every target is out of its reach. Gives the first target's shield.
    Shielded(Shield),
    Void(Void),
}

impl Verdict {
    pub fn counts(self) -> bool {
        self == Self::Counts
    }

    pub fn is_authorised(self) -> bool {
        !matches!(self, Self::Void(_))
    }
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Counts => f.write_str("counts"),
            Self::Shielded(shield) => write!(f, "shielded: {shield}"),
            Self::Void(void) => write!(f, "void: {void}"),
        }
    }
}

/// Why a demotion or removal does not reach its target.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Shield {
    #[error("the target is the owner")]
    Owner,
    #[error("grant {0:.8} gives the target an equal or higher rank")]
    Term(EventId),
}

/// Why an event is not authorised.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Void {
    #[error(transparent)]
    Forbidden(#[from] Forbidden),
    #[error("it acts under something that is not a grant in its past")]
    GrantNotInPast,
    #[error("it acts under someone else's grant")]
    GrantOfAnother,
    #[error("it acts under a grant that does not count")]
    GrantIsVoid,
    #[error("it is not signed with the recovery key")]
    NotRecoveryKey,
    #[error("another change of owner has overruled it")]
    Overruled,
    #[error("its keys were not made by a member of the channel")]
    WrongDealer,
    #[error("its signer's term was ended by {0:.8}, which had not seen it")]
    TermEnded(EventId),
}

codec_enum!(Void {
    0 => Forbidden(why), 1 => GrantNotInPast, 2 => GrantOfAnother, 3 => GrantIsVoid, 4 => NotRecoveryKey, 5 => Overruled,
    6 => WrongDealer, 7 => TermEnded(ending),
});
stored_by_codec!(Void);

/// Why an account may not take an action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Forbidden {
    #[error("only staff may do that")]
    NoTerm,
    #[error("only the owner may do that")]
    OwnerOnly,
    #[error("that takes permission to {}", names(*.0))]
    Lacks(Permissions),
    #[error("a grant must give a lower rank than its signer's")]
    RankTooHigh,
    #[error("that role is managed by staff of rank {} or more", .0.0)]
    RankTooLow(Rank),
    #[error("the founder's key cannot be given a rank")]
    GrantToOwner,
}

codec_enum!(Forbidden {
    0 => NoTerm, 1 => OwnerOnly, 2 => Lacks(permissions), 3 => RankTooHigh, 4 => RankTooLow(rank), 5 => GrantToOwner,
});

fn names(permissions: Permissions) -> String {
    permissions.iter_names().map(|(name, _)| name.to_lowercase()).collect::<Vec<_>>().join(", ")
}

/// The rank and permissions that an event acts with.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Power {
    pub rank: Rank,
    pub permissions: Permissions,
}

stored!(Power { rank, permissions });

impl Power {
    pub const OWNER: Self = Self { rank: Rank::OWNER, permissions: Permissions::all() };

    pub fn permits(self, action: &Action, founder: MemberKey) -> Result<(), Forbidden> {
        let needed = match action {
            Action::Genesis { .. } | Action::Succeed { .. } => return Err(Forbidden::OwnerOnly),
            Action::Grant { to, .. } if *to == founder => return Err(Forbidden::GrantToOwner),
            Action::Grant { rank, .. } if *rank >= self.rank => return Err(Forbidden::RankTooHigh),
            Action::Grant { permissions, .. } => Permissions::GRANT | *permissions,
            Action::Demote { .. } => Permissions::DEMOTE,
            Action::Admit { scope: Scope::Community, .. } => Permissions::ADMIT,
            Action::Kick { scope: Scope::Community, .. } => Permissions::KICK,
            Action::Admit { scope, .. } | Action::Kick { scope, .. } if scope.role().is_some() => {
                Permissions::GIVE_ROLES
            }
            Action::Admit { .. } | Action::Kick { .. } => Permissions::CHANNELS,
            Action::Ban { .. } => Permissions::BAN,
            Action::Unban { .. } if self.permissions.contains(Permissions::GRANT) => return Ok(()),
            Action::Unban { .. } => Permissions::UNBAN,
            Action::Rotate { scope: Scope::Community, .. } => Permissions::ROTATE,
            Action::Rotate { .. } if action.dealer().is_some() => Permissions::ROTATE,
            // Whoever makes a channel's key can read the channel, so must be one who could admit themselves.
            Action::Rotate { .. } => Permissions::ROTATE | Permissions::CHANNELS,
            Action::Edit { .. } if self == Self::OWNER => return Ok(()),
            Action::Edit { edits } => edits
                .iter()
                .map(|edit| edit.field.permission().ok_or(Forbidden::OwnerOnly))
                .collect::<Result<_, _>>()?,
            Action::Unknown(_) if self.permissions.is_empty() => return Err(Forbidden::NoTerm),
            Action::Resign | Action::Merge { .. } | Action::Unknown(_) => return Ok(()),
        };
        let lacking = needed - self.permissions;
        match least_rank(action) {
            _ if !lacking.is_empty() => Err(Forbidden::Lacks(lacking)),
            least if self.rank < least => Err(Forbidden::RankTooLow(least)),
            _ => Ok(()),
        }
    }
}

/// A member role's id says which ranks manage it.
fn least_rank(action: &Action) -> Rank {
    match action {
        Action::Admit { scope, .. } | Action::Kick { scope, .. } => scope.managers(),
        Action::Rotate { scope, .. } if action.dealer().is_none() => scope.managers(),
        Action::Edit { edits } => {
            edits.iter().map(|edit| edit.field.least_rank()).fold(Rank::MEMBER, Ord::max)
        }
        _ => Rank::MEMBER,
    }
}
