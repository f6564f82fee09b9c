//! Staff work that takes more than one plain [`StaffCommand`].

use std::collections::BTreeSet;

use folkmoot_client::{InviteInfo, Member, Refusal, Role, Setting, StaffCommand, View};
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, InviteId, MemberKey, RoleId, Scope};
use rand::CryptoRng;

use crate::limits::MAX_LABEL_BYTES;
use crate::{Error, Result};

/// Every community has these without any edition. A grant of one names no role.
const PRESETS: [(RoleId, &str, Rank, Permissions); 2] = [
    (RoleId([0xad; 16]), "admin", Rank::ADMIN, Permissions::ADMIN),
    (RoleId([0x0d; 16]), "moderator", Rank::MODERATOR, Permissions::MODERATOR),
];

/// Those of `keys` that this community has never admitted or banned. An account has another key in each community.
pub fn strangers(view: &View, keys: &[MemberKey]) -> Vec<MemberKey> {
    let is_known = |key| view.member(key).is_some() || view.authority().is_banned(key);
    keys.iter().copied().filter(|&key| !is_known(key)).collect()
}

/// Call it before an action that can do nothing to a stranger.
pub fn refuse_strangers(view: &View, keys: &[MemberKey]) -> Result<()> {
    let Some(key) = strangers(view, keys).pop() else { return Ok(()) };
    Err(Error::Unknown { what: "member", name: key.to_string() })
}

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
        (Rank(rank), None) => format!("rank {rank}"),
    }
}

pub fn grant(to: MemberKey, role: &Role) -> StaffCommand {
    let named = Some(role.id).filter(|id| !is_preset(*id));
    StaffCommand::Grant { to, rank: role.rank, permissions: role.permissions, role: named }
}

/// Checks a new name for a channel or a role against those in use.
fn free_name<'a>(
    what: &'static str,
    name: &str,
    mut used: impl Iterator<Item = &'a String>,
) -> Result<Setting> {
    let name = name.trim().trim_start_matches('#');
    if !(1..=MAX_LABEL_BYTES).contains(&name.len()) || name.contains(char::is_control) {
        return Err(Error::invalid(format!(
            "a {what}'s name takes 1 to {MAX_LABEL_BYTES} bytes of plain text"
        )));
    }
    if used.any(|used| used.to_lowercase() == name.to_lowercase()) {
        return Err(Error::Taken { what, name: name.into() });
    }
    Ok(Setting::Text(name.into()))
}

/// The edit that gives a channel a name which no other has.
pub fn name_channel(view: &View, channel: ChannelId, name: &str) -> Result<(Field, Setting)> {
    let channels = view.channels();
    let used = channels.iter().filter(|other| other.id != channel).map(|other| &other.name);
    Ok((Field::ChannelName(channel), free_name("channel", name, used)?))
}

/// A new channel at the end of the list, with `extra` fields. Its maker is the first member of a private one.
pub fn create_channel(
    view: &View,
    name: &str,
    private: bool,
    rng: &mut impl CryptoRng,
    extra: impl FnOnce(ChannelId) -> Vec<(Field, Setting)>,
) -> Result<(ChannelId, Vec<StaffCommand>)> {
    let channel = ChannelId::random(private, rng);
    let mut edits = extra(channel);
    edits.push(name_channel(view, channel, name)?);
    if !edits.iter().any(|(field, _)| matches!(field, Field::ChannelPosition(_))) {
        let last = view.channels().iter().map(|other| other.position).max().unwrap_or_default();
        edits.push((Field::ChannelPosition(channel), Setting::Number(last.saturating_add(1))));
    }
    let mut commands = vec![StaffCommand::Edit(edits)];
    if private {
        commands.push(StaffCommand::AddToChannel { channel, members: vec![view.me()] });
    }
    Ok((channel, commands))
}

pub fn create_role(
    view: &View,
    name: &str,
    rank: Rank,
    permissions: Permissions,
    colour: Option<u32>,
    rng: &mut impl CryptoRng,
) -> Result<(RoleId, StaffCommand)> {
    if rank == Rank::MEMBER || rank >= Rank::OWNER {
        return Err(Error::invalid(format!("a role's rank is from 1 to {}", Rank::OWNER.0 - 1)));
    }
    let role = RoleId(crypto::random(rng));
    let mut edits = vec![
        (
            Field::RoleName(role),
            free_name("role", name, roles(view).iter().map(|role| &role.name))?,
        ),
        (Field::RoleRank(role), Setting::Number(rank.0.into())),
        (Field::RolePermissions(role), Setting::Number(permissions.bits().into())),
    ];
    edits.extend(colour.map(|colour| (Field::RoleColour(role), Setting::Number(colour.into()))));
    Ok((role, StaffCommand::Edit(edits)))
}

/// The invites that these accounts came by, less those that are revoked or used up. An expired invite is included,
/// since it can still fill the approval queue.
pub fn invites_used_by(view: &View, accounts: &[MemberKey]) -> Vec<InviteId> {
    let log = view.authority();
    let last_invite = |&account: &MemberKey| {
        log.admissions(Scope::Community, account).iter().rev().find_map(|event| {
            match event.action() {
                Action::Admit { invite, .. } => *invite,
                _ => None,
            }
        })
    };
    let used: BTreeSet<_> = accounts.iter().filter_map(last_invite).collect();
    let is_open = |invite: &InviteInfo| {
        !invite.revoked && invite.max_uses.is_none_or(|most| invite.uses < most)
    };
    let invites = view.invites().into_iter().filter(is_open);
    invites.map(|invite| invite.id).filter(|id| used.contains(id)).collect()
}

/// A kick or a ban that also revokes these invites, if there are any.
pub fn revoking(removal: StaffCommand, invites: &[InviteId]) -> StaffCommand {
    if invites.is_empty() {
        return removal;
    }
    let edits = invites.iter().map(|&invite| (Field::InviteRevoked(invite), Setting::Flag(true)));
    StaffCommand::WithEdits { removal: Box::new(removal), edits: edits.collect() }
}

/// The command that spares newcomers by these invites the approval which a ban of one of their users brings about, if any would
/// need it. Give it after that ban.
pub fn keep_open(view: &View, invites: &[InviteId]) -> Result<Option<StaffCommand>> {
    let would_close = |invite: &InviteInfo| {
        invites.contains(&invite.id) && invite.max_uses.is_some() && !invite.needs_approval
    };
    let edit = |invite: InviteInfo| (Field::InviteNeedsApproval(invite.id), Setting::Flag(false));
    let edits = Vec::from_iter(view.invites().into_iter().filter(would_close).map(edit));
    if edits.is_empty() {
        return Ok(None);
    }
    if !view.may(Permissions::INVITES) {
        return Err(Refusal::NotPermitted.into());
    }
    Ok(Some(StaffCommand::Edit(edits)))
}

/// Picks out a raid: those who joined between two Unix times, or by one invite, or both.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Selection {
    pub joined_after: Option<u64>,
    pub joined_before: Option<u64>,
    pub invite: Option<InviteId>,
}

impl Selection {
    /// Both times are included. Staff never are.
    pub fn contains(&self, member: &Member) -> bool {
        let window = self.joined_after.unwrap_or(0)..=self.joined_before.unwrap_or(u64::MAX);
        member.rank == Rank::MEMBER
            && window.contains(&member.joined_at)
            && self.invite.is_none_or(|invite| member.invite == Some(invite))
    }

    pub fn members(&self, view: &View) -> Vec<Member> {
        view.members().into_iter().filter(|member| self.contains(member)).collect()
    }
}
