//! What a staff command entails, by the log as it is when the command is signed.
//!
//! A command may wait for days, and its author may have been behind. So nothing here is worked out when it is given.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::authority::{Authority, Term};
use folkmoot_protocol::control::{Action, Edit, Field, Permissions, Rank, SealedText};
use folkmoot_protocol::ids::{InviteId, MemberKey, RoleId, Scope};

use crate::log::{invites, roles, rules};
use crate::{Setting, StaffCommand, View};

const NO_POWER: (Rank, Permissions) = (Rank::MEMBER, Permissions::empty());

/// The commands that carry out `command`, in order. None of them is expanded again.
pub fn of(view: &View, command: &StaffCommand) -> Vec<StaffCommand> {
    let (authority, me) = (view.authority(), view.me());
    let with_roles = |first, holder, lost: Vec<RoleId>| {
        let take = |role: RoleId| StaffCommand::Kick {
            scope: role.scope(),
            targets: vec![holder],
            reason: String::new(),
        };
        [first].into_iter().chain(lost.into_iter().map(take)).collect()
    };
    match *command {
        StaffCommand::Dismiss(holder) => {
            let lost = roles::closed_roles_to_take(authority, me, holder).collect();
            with_roles(StaffCommand::Demote(holder), holder, lost)
        }
        StaffCommand::Grant { to, rank, permissions, .. } => {
            with_roles(command.clone(), to, lost_with_rank(authority, me, to, (rank, permissions)))
        }
        StaffCommand::Edit(ref edits) => {
            let changes = changed_staff_roles(edits).into_iter();
            let changes = changes.flat_map(|role| for_holders(view, role, edits));
            let steps = changes.flat_map(|change| match change {
                StaffCommand::Demote(holder) => {
                    with_roles(change, holder, lost_with_rank(authority, me, holder, NO_POWER))
                }
                grant => of(view, &grant),
            });
            let edit = StaffCommand::Edit(super::warrants::spelled_out(authority, edits));
            steps.chain([edit]).collect()
        }
        StaffCommand::Revoking { ref removal, ref edits } => {
            revocation(authority, me, removal, edits)
                .into_iter()
                .chain([*removal.clone()])
                .collect()
        }
        _ => vec![command.clone()],
    }
}

/// The edit that goes with a [`StaffCommand::Revoking`], if there is anything to revoke.
pub fn revocation(
    authority: &Authority,
    me: MemberKey,
    removal: &StaffCommand,
    known: &[(Field, Setting)],
) -> Option<StaffCommand> {
    let mut edits = BTreeMap::from_iter(known.iter().cloned());
    if let StaffCommand::Kick { targets, .. } | StaffCommand::Ban { targets, .. } = removal
        && rules::may(authority, me, Permissions::INVITES)
    {
        let used = invites::used_by(authority, targets).into_iter();
        edits.extend(used.map(|invite| (Field::InviteRevoked(invite), Setting::Flag(true))));
    }
    (!edits.is_empty()).then(|| StaffCommand::Edit(Vec::from_iter(edits)))
}

/// Whether its steps depend on who holds a staff role, which only a fresh reading of the relays can tell.
pub fn bears_on_holders(command: &StaffCommand) -> bool {
    matches!(command, StaffCommand::Edit(edits) if !changed_staff_roles(edits).is_empty())
}

/// A demotion that a steward signs by itself.
pub fn unasked_demotion(authority: &Authority, me: MemberKey, target: MemberKey) -> Vec<Action> {
    let take = |role: RoleId| Action::Kick {
        scope: role.scope(),
        targets: vec![target],
        left: false,
        reason: None,
    };
    let lost = lost_with_rank(authority, me, target, NO_POWER);
    [Action::Demote { target }].into_iter().chain(lost.into_iter().map(take)).collect()
}

/// The closed member roles that `holder` has only by their own hand, and could no longer give. Staff get those by making their channels.
fn lost_with_rank(
    authority: &Authority,
    me: MemberKey,
    holder: MemberKey,
    (rank, permissions): (Rank, Permissions),
) -> Vec<RoleId> {
    let is_lost = |role: &RoleId| {
        let scope = role.scope();
        rules::may_in(authority, holder, scope, Permissions::GIVE_ROLES)
            && (rank < scope.managers() || !permissions.contains(Permissions::GIVE_ROLES))
            && rules::present_admissions(authority, scope, holder)
                .all(|each| each.signer() == holder)
    };
    roles::closed_roles_to_take(authority, me, holder).filter(is_lost).collect()
}

fn changed_staff_roles(edits: &[(Field, Setting)]) -> BTreeSet<RoleId> {
    let changed = edits.iter().filter_map(|edit| match *edit {
        (Field::RoleDeleted(role), Setting::Flag(true))
        | (Field::RoleRank(role) | Field::RolePermissions(role), _) => Some(role),
        _ => None,
    });
    changed.filter(|role| !role.is_for_members()).collect()
}

/// A term is fixed for good. So the holders of a role that is deleted lose theirs, and those of one that changes get new ones.
fn for_holders(view: &View, id: RoleId, edits: &[(Field, Setting)]) -> Vec<StaffCommand> {
    let authority = view.authority();
    let mut role = view.roles().into_iter().find(|role| role.id == id);
    for edit in edits {
        match (edit, &mut role) {
            (&(Field::RoleDeleted(of), Setting::Flag(true)), _) if of == id => role = None,
            (&(Field::RoleRank(of), Setting::Number(rank)), Some(role)) if of == id => {
                role.rank = Rank(rank.clamp(1, Rank::OWNER.0.into()) as u8)
            }
            (&(Field::RolePermissions(of), Setting::Number(bits)), Some(role)) if of == id => {
                role.permissions = Permissions::from_bits_truncate(bits as u32)
            }
            _ => {}
        }
    }
    let resigned = authority.pending_resignations();
    let change = |to| {
        let Term { rank, permissions, role: named, .. } = *authority.terms(to).first()?;
        match &role {
            // A higher term in another role stays, and giving it again ends this one.
            _ if named != Some(id) => {
                Some(StaffCommand::Grant { to, rank, permissions, role: named })
            }
            Some(role) if (role.rank, role.permissions) == (rank, permissions) => None,
            Some(role) if !resigned.contains(&to) => Some(StaffCommand::Grant {
                to,
                rank: role.rank,
                permissions: role.permissions,
                role: named,
            }),
            _ => Some(StaffCommand::Demote(to)),
        }
    };
    view.holders_of_staff_role(id).into_iter().filter_map(change).collect()
}

impl View {
    /// The invites that a [`StaffCommand::Revoking`] of these accounts would revoke now.
    pub fn invites_used_by(&self, accounts: &[MemberKey]) -> Vec<InviteId> {
        invites::used_by(self.authority(), accounts)
    }

    /// The command that does what `action` does. Nothing if that is a steward's own work.
    pub fn command_for(&self, action: &Action) -> Option<StaffCommand> {
        let text = |sealed: &Option<SealedText>| {
            sealed.as_ref().and_then(|sealed| self.text(sealed)).unwrap_or_default()
        };
        let targets = action.removed().to_vec();
        Some(match *action {
            Action::Grant { to, rank, permissions, role, .. } => {
                StaffCommand::Grant { to, rank, permissions, role }
            }
            Action::Demote { target } => StaffCommand::Demote(target),
            Action::Admit { scope: scope @ Scope::Channel(channel), ref members, .. } => {
                let members = members.iter().map(|each| each.member).collect();
                match scope.role() {
                    Some(role) => StaffCommand::GiveRole { role, members },
                    None => StaffCommand::AddToChannel { channel, members },
                }
            }
            Action::Kick { scope, ref reason, left: false, .. } => {
                StaffCommand::Kick { scope, targets, reason: text(reason) }
            }
            Action::Ban { purge, ref reason, .. } => {
                StaffCommand::Ban { targets, purge, reason: text(reason) }
            }
            Action::Unban { ref targets } => StaffCommand::Unban(targets.clone()),
            Action::Edit { ref edits } => {
                let open = |edit: &Edit| Some((edit.field, self.open(edit.field, &edit.value)?));
                let opened = edits.iter().map(open).collect::<Option<_>>();
                opened.map_or_else(|| StaffCommand::SealedEdit(edits.clone()), StaffCommand::Edit)
            }
            _ => return None,
        })
    }
}
