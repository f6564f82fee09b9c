//! Making, giving and taking member roles, and saying what they open.

use folkmoot_client::{MemberRole, Refusal, Setting, StaffCommand, View};
use folkmoot_protocol::authority::Forbidden;
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, MemberKey, RoleId};
use folkmoot_protocol::limits::{MAX_MEMBER_ROLES, MAX_POSTERS};
use rand::CryptoRng;

use super::roles::unused_name;
use crate::{Error, Result};

pub fn member_role(view: &View, id: RoleId) -> Result<MemberRole> {
    view.member_role(id).ok_or_else(|| Error::invalid("there is no such member role"))
}

/// What to set of a member role. A new one needs a name.
#[derive(Debug, Clone, Default)]
pub struct MemberRoleFields {
    pub name: Option<String>,
    pub colour: Option<u32>,
    pub open: Option<bool>,
    pub mentionable: Option<bool>,
}

impl MemberRoleFields {
    /// `managers` is the least rank that may change, give or take it, for good. The default is an admin's, or its maker's if lower.
    pub fn create(
        mut self,
        view: &View,
        managers: Option<Rank>,
        rng: &mut impl CryptoRng,
    ) -> Result<(RoleId, StaffCommand)> {
        let own = view.authority().rank(view.me());
        let managers = managers.unwrap_or(own.min(Rank::ADMIN));
        if !view.may(Permissions::ROLES) {
            return Err(Refusal::NotPermitted.into());
        } else if managers == Rank::MEMBER || managers > own {
            return Err(Error::invalid(format!(
                "the rank of a role's managers is from 1 to your own, which is {}",
                own.0
            )));
        } else if view.member_roles().len() >= MAX_MEMBER_ROLES {
            return Err(Error::invalid(format!(
                "a community can have at most {MAX_MEMBER_ROLES} member roles"
            )));
        }
        self.name.get_or_insert_default();
        // Setting it at all takes more permissions.
        self.open = self.open.filter(|&open| open);
        let id = RoleId::for_members(managers, rng);
        Ok((id, self.set(view, id)?))
    }

    pub fn edit(self, view: &View, id: RoleId) -> Result<StaffCommand> {
        self.set(view, member_role(view, id)?.id)
    }

    fn set(self, view: &View, id: RoleId) -> Result<StaffCommand> {
        let name = self.name.map(|name| unused_name(view, id, name.trim().trim_start_matches('@')));
        let edits = [
            (Field::RoleName(id), name.transpose()?.map(Setting::Text)),
            (Field::RoleColour(id), self.colour.map(|colour| Setting::Number(colour.into()))),
            (Field::RoleOpen(id), self.open.map(Setting::Flag)),
            (Field::RoleMentionable(id), self.mentionable.map(Setting::Flag)),
        ];
        let given = edits.into_iter().filter_map(|(field, setting)| Some((field, setting?)));
        Ok(StaffCommand::Edit(given.collect()))
    }
}

/// The role's channels stop until they have a key that these members lack.
pub fn take_role(role: RoleId, members: Vec<MemberKey>) -> StaffCommand {
    StaffCommand::Kick { scope: role.scope(), targets: members, reason: String::new() }
}

/// The member roles that go with a demotion: those that are not open, as far as this member manages them. Staff get roles by
/// making their channels, and must not go on reading those.
pub fn lost_by_demotion(view: &View, member: MemberKey) -> Vec<MemberRole> {
    let held = view.roles_of(member).into_iter().filter_map(|id| view.member_role(id));
    held.filter(|role| !role.open && view.may_take(role.id, member)).collect()
}

/// A demotion, and the taking of the [roles that go with it](lost_by_demotion) unless the member is to `keep_roles`.
/// Which those are is settled when it is signed, and not by this view.
pub fn demote(_view: &View, member: MemberKey, keep_roles: bool) -> Vec<StaffCommand> {
    vec![if keep_roles { StaffCommand::Demote(member) } else { StaffCommand::Dismiss(member) }]
}

/// The value of [`Field::ChannelPosters`] that lets these roles post.
pub fn posters(view: &View, mut roles: Vec<RoleId>) -> Result<Setting> {
    roles.sort_unstable();
    roles.dedup();
    if roles.len() > MAX_POSTERS {
        return Err(Error::invalid(format!(
            "at most {MAX_POSTERS} roles can be named as a channel's posters"
        )));
    }
    let lines = roles.into_iter().map(|id| Ok(member_role(view, id)?.id.to_string()));
    Ok(Setting::Text(lines.collect::<Result<Vec<_>>>()?.join("\n")))
}

/// Like [`create_channel`](super::create_channel), for a role's holders. Its maker is given the role, since naming it takes its key.
pub fn create_role_channel(
    view: &View,
    name: &str,
    role: RoleId,
    rng: &mut impl CryptoRng,
    extra: impl FnOnce(ChannelId) -> Vec<(Field, Setting)>,
) -> Result<(ChannelId, Vec<StaffCommand>)> {
    let (managers, is_held) = (member_role(view, role)?.managers, view.holds(view.me(), role));
    let needed = if is_held { Permissions::CHANNELS } else { Permissions::GIVE_ROLES };
    if !view.may(needed) {
        return Err(Refusal::NotPermitted.into());
    } else if !view.may_in(role.scope(), needed) {
        return Err(Error::invalid(Forbidden::RankTooLow(managers).to_string()));
    }
    let channel = role.new_channel(rng);
    // The position makes the role's first key due, and the name waits for that.
    let (position, rest) = super::new_channel_edits(view, channel, name, extra(channel))?
        .into_iter()
        .partition(|(field, _)| matches!(field, Field::ChannelPosition(_)));
    let join = (!is_held).then(|| StaffCommand::GiveRole { role, members: vec![view.me()] });
    Ok((channel, join.into_iter().chain([position, rest].map(StaffCommand::Edit)).collect()))
}
