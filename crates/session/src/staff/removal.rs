//! Kicks and bans, for the app, the command line and bots alike.

use foldhash::HashSet;
use folkmoot_client::{StaffCommand, View, to_rotate};
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{InviteId, MemberKey, Scope};

use crate::Result;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sanction {
    /// From the community, or from one private channel.
    Kick(Scope),
    Ban {
        purge: bool,
    },
}

/// What a removal does about invites.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Invites {
    /// After a ban, newcomers by earlier ones need approval.
    #[default]
    Guard,
    /// Also revokes those that the accounts came by.
    Revoke,
    /// Leaves all as they are.
    Keep,
}

#[derive(Debug, Clone)]
pub struct Removal {
    pub sanction: Sanction,
    pub targets: Vec<MemberKey>,
    pub reason: String,
    pub invites: Invites,
    /// Locks them out at once, even while a steward is gathering removals into one change of key.
    pub now: bool,
}

#[derive(Debug, Clone)]
pub struct RemovalPlan {
    pub scope: Scope,
    /// To be given together, in order.
    pub commands: Vec<StaffCommand>,
    pub is_urgent: bool,
    /// Of the invites that the accounts came by, those that it revokes.
    pub revoked: Vec<InviteId>,
}

impl RemovalPlan {
    /// For commands that take members out of a private channel or a role, where nobody can write until its key has changed.
    pub fn urgent(scope: Scope, commands: impl IntoIterator<Item = StaffCommand>) -> Self {
        Self { scope, commands: Vec::from_iter(commands), is_urgent: true, revoked: Vec::new() }
    }
}

impl Removal {
    pub fn plan(self, view: &View) -> Result<RemovalPlan> {
        let Self { sanction, targets, reason, invites, now } = self;
        let is_urgent =
            now || targets.iter().any(|&key| view.authority().grants(key).next().is_some());
        let revoked = (invites == Invites::Revoke).then(|| view.invites_used_by(&targets));
        let (scope, removal, reopening) = match sanction {
            Sanction::Kick(scope) => {
                super::refuse_strangers(view, &targets)?;
                (scope, StaffCommand::Kick { scope, targets, reason }, None)
            }
            Sanction::Ban { purge } => {
                let reopening =
                    if invites == Invites::Keep { super::keep_open(view)? } else { None };
                (Scope::Community, StaffCommand::Ban { targets, purge, reason }, reopening)
            }
        };
        let removal = match &revoked {
            Some(revoked) => super::revoking(removal, revoked),
            None => removal,
        };
        let commands = [removal].into_iter().chain(reopening).collect();
        Ok(RemovalPlan { scope, commands, is_urgent, revoked: revoked.unwrap_or_default() })
    }
}

/// Those who were kicked or banned, and hold the scope's current key. The latest comes first.
pub fn still_reading(view: &View, scope: Scope) -> Vec<MemberKey> {
    let pending = view.authority().pending_removals(scope);
    let mut seen = HashSet::with_capacity_and_hasher(pending.len(), Default::default());
    let forced = pending
        .iter()
        .filter(|removal| !matches!(removal.event.action(), Action::Kick { left: true, .. }));
    forced.rev().map(|removal| removal.target).filter(|&key| seen.insert(key)).collect()
}

pub fn may_rotate(view: &View, scope: Scope) -> bool {
    view.may_in(scope, to_rotate(scope)) && view.authority().is_member(scope, view.me())
}
