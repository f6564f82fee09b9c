//! Making, giving and deleting staff roles. A member has one at a time.

use folkmoot_client::{QueuedWork, Refusal, Role, Setting, StaffCommand, View};
use folkmoot_protocol::authority::Term;
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{MemberKey, RoleId};
use rand::CryptoRng;

use crate::{Error, Result, label, names};

/// Every community has these without any edition. A grant of one names no role.
const PRESETS: [(RoleId, &str, Rank, Permissions); 2] = [
    (RoleId([0xad; 16]), "admin", Rank::ADMIN, Permissions::ADMIN),
    (RoleId([0x0d; 16]), "moderator", Rank::MODERATOR, Permissions::MODERATOR),
];

/// What lists of members show in the place of a role. A role of such a name would pass its holder off as something else.
const RESERVED_NAMES: [&str; 6] = ["everyone", "owner", "member", "members", "banned", "no role"];

pub fn is_preset(role: RoleId) -> bool {
    PRESETS.iter().any(|(id, ..)| *id == role)
}

/// The presets and the community's own roles, the highest first.
pub fn roles(view: &View) -> Vec<Role> {
    let presets = PRESETS.map(|(id, name, rank, permissions)| Role {
        id,
        name: name.into(),
        rank,
        permissions,
        colour: None,
    });
    let mut roles = view.roles();
    roles.retain(|role| !is_preset(role.id));
    roles.extend(presets);
    roles.sort_by_key(|role| std::cmp::Reverse(role.rank));
    roles
}

/// What to call someone of this rank who was granted this role.
pub fn title(roles: &[Role], rank: Rank, role: Option<RoleId>) -> String {
    let fits = |known: &&Role| {
        role.map_or(is_preset(known.id) && known.rank == rank, |role| known.id == role)
    };
    match (rank, roles.iter().find(fits)) {
        (Rank::OWNER, _) => "owner".into(),
        (Rank::MEMBER, _) => "member".into(),
        (_, Some(role)) => role.name.clone(),
        (Rank(rank), None) if role.is_some() => format!("rank {rank} (deleted role)"),
        (Rank(rank), None) => format!("rank {rank}"),
    }
}

/// Whether `higher` gives all that `lower` does.
pub(crate) fn covers(higher: &Term, lower: &Term) -> bool {
    higher.covers(lower)
}

/// The command that gives `to` what a term gives, and ends whatever else they hold beyond that.
pub(crate) fn grant_again(
    to: MemberKey,
    Term { rank, permissions, role, .. }: Term,
) -> StaffCommand {
    StaffCommand::Grant { to, rank, permissions, role }
}

/// Gives a role. Unless the giver means to `replace` the one that the member has, this fails if they would lose by it.
/// A promotion loses nothing, except from a role without permissions, which is nothing but its name.
pub fn grant(view: &View, to: MemberKey, role: &Role, replace: bool) -> Result<StaffCommand> {
    super::ensure_none_is_purged(view, &[to])?;
    let (log, &Role { rank, permissions, .. }) = (view.authority(), role);
    let named = Some(role.id).filter(|id| !is_preset(*id));
    let is_lost =
        |held: &&Term| Office::of(held).is_lost_to(Office { rank, permissions, role: named });
    let terms = log.terms(to);
    // A term that the highest covers was given up when that one came.
    let mut held = terms.iter().filter(|&term| *term == terms[0] || !covers(&terms[0], term));
    // Whoever may not give it at all is told that instead.
    let may_give = view.may(Permissions::GRANT) && log.rank(to).max(rank) < log.rank(view.me());
    match held.find(is_lost).filter(|_| may_give && !replace) {
        Some(lost) => Err(Error::WouldLoseRole {
            member: names::describe(view, to),
            role: title(&roles(view), lost.rank, lost.role),
        }),
        None => Ok(StaffCommand::Grant { to, rank, permissions, role: named }),
    }
}

/// Fails as [`grant`] would, if the grants that are queued ahead of `command` had been signed.
pub fn ensure_keeps_queued_role(
    view: &View,
    queued: &[QueuedWork],
    command: &StaffCommand,
) -> Result<()> {
    let &StaffCommand::Grant { to, rank, permissions, role } = command else { return Ok(()) };
    match Office::queued(queued, to)
        .filter(|post| post.is_lost_to(Office { rank, permissions, role }))
    {
        Some(lost) => Err(Error::WouldLoseRole {
            member: names::describe(view, to),
            role: title(&roles(view), lost.rank, lost.role),
        }),
        None => Ok(()),
    }
}

pub fn has_queued_role(queued: &[QueuedWork], member: MemberKey) -> bool {
    Office::queued(queued, member).is_some()
}

/// What a grant gives.
#[derive(Clone, Copy)]
struct Office {
    rank: Rank,
    permissions: Permissions,
    role: Option<RoleId>,
}

impl Office {
    fn of(&Term { rank, permissions, role, .. }: &Term) -> Self {
        Self { rank, permissions, role }
    }

    /// What the queued work will leave a member with, if it appoints them.
    fn queued(queued: &[QueuedWork], member: MemberKey) -> Option<Self> {
        let mut waiting = queued.iter().rev().filter(|work| work.set_aside.is_none());
        waiting.find_map(|work| match work.command {
            StaffCommand::Grant { to, rank, permissions, role } if to == member => {
                Some(Some(Self { rank, permissions, role }))
            }
            StaffCommand::Demote(key) | StaffCommand::Dismiss(key) if key == member => Some(None),
            _ => None,
        })?
    }

    fn is_lost_to(self, new: Self) -> bool {
        let is_same = self.role == new.role && (new.role.is_some() || self.rank == new.rank);
        let is_promotion = new.rank > self.rank
            && new.permissions.contains(self.permissions)
            && !self.permissions.is_empty();
        !is_same && !is_promotion
    }
}

/// Those who have a sitting term in one of the community's own roles, seniors first.
pub fn holders(view: &View, role: RoleId) -> Vec<MemberKey> {
    view.holders_of_staff_role(role)
}

fn own_role(view: &View, id: RoleId) -> Result<Role> {
    match roles(view).into_iter().find(|role| role.id == id) {
        None => Err(Error::invalid("there is no such role")),
        Some(role) if is_preset(id) => Err(Error::invalid(format!("{} is built in", role.name))),
        Some(role) => Ok(role),
    }
}

/// For each holder of a role, the command that takes it from them. Fails unless this member may give them all.
pub(crate) fn take_from_holders(view: &View, id: RoleId) -> Result<Vec<(MemberKey, StaffCommand)>> {
    let log = view.authority();
    let take_away = |key| match log.terms(key)[0] {
        highest if highest.rank >= log.rank(view.me()) || !view.may(Permissions::DEMOTE) => {
            Err(Error::invalid(format!(
                "{} holds that role, and you may not take it away, so it cannot be deleted",
                names::describe(view, key)
            )))
        }
        highest if highest.role == Some(id) => Ok((key, StaffCommand::Demote(key))),
        highest => Ok((key, grant_again(key, highest))),
    };
    holders(view, id).into_iter().map(take_away).collect()
}

/// Deletes a role. A staff role is taken from whoever holds it when that is signed, and a member role takes its channels with it.
pub fn delete_role(view: &View, id: RoleId) -> Result<Vec<StaffCommand>> {
    if view.member_role(id).is_none() {
        own_role(view, id)?;
    }
    let deleted = Field::RoleDeleted(id);
    if !view.may(Permissions::ROLES) {
        return Err(Refusal::NotPermitted.into());
    }
    // The client checks this too, but cannot name the holder.
    take_from_holders(view, id)?;
    Ok(vec![StaffCommand::Edit(vec![(deleted, Setting::Flag(true))])])
}

/// What to set of a role. A new one needs a name and a rank.
#[derive(Debug, Clone)]
pub struct RoleFields {
    pub name: Option<String>,
    pub rank: Option<Rank>,
    pub permissions: Option<Permissions>,
    pub colour: Option<u32>,
}

impl RoleFields {
    pub fn create(mut self, view: &View, rng: &mut impl CryptoRng) -> Result<StaffCommand> {
        self.name.get_or_insert_default();
        self.rank.get_or_insert(Rank::MEMBER);
        self.permissions.get_or_insert(Permissions::empty());
        self.set(view, RoleId(crypto::random(rng)))
    }

    pub fn edit(self, view: &View, id: RoleId) -> Result<StaffCommand> {
        self.set(view, own_role(view, id)?.id)
    }

    fn set(self, view: &View, id: RoleId) -> Result<StaffCommand> {
        if self.rank.is_some_and(|rank| rank == Rank::MEMBER || rank >= Rank::OWNER) {
            return Err(Error::invalid(format!(
                "a role's rank is from 1 to {}",
                Rank::OWNER.0 - 1
            )));
        }
        let name = self.name.map(|name| unused_name(view, id, &name));
        let number = |number: u32| Setting::Number(number.into());
        let edits = [
            (Field::RoleName(id), name.transpose()?.map(Setting::Text)),
            (Field::RoleRank(id), self.rank.map(|rank| number(rank.0.into()))),
            (Field::RolePermissions(id), self.permissions.map(|all| number(all.bits()))),
            (Field::RoleColour(id), self.colour.map(number)),
        ];
        let given = edits.into_iter().filter_map(|(field, setting)| Some((field, setting?)));
        Ok(StaffCommand::Edit(given.collect()))
    }
}

/// Staff roles and member roles share their names, so that a name says which is meant.
pub(super) fn unused_name(view: &View, id: RoleId, name: &str) -> Result<String> {
    let staff = roles(view).into_iter().map(|role| (role.id, role.name));
    let all = Vec::from_iter(
        staff.chain(view.member_roles().into_iter().map(|role| (role.id, role.name))),
    );
    let others = all.iter().filter(|(other, _)| *other != id).map(|(_, name)| name.as_str());
    label::unused(
        "role",
        name,
        others.chain(RESERVED_NAMES).chain(id.is_for_members().then_some("mod")),
    )
}
