//! Staff work that takes more than one plain [`StaffCommand`].

mod member_roles;
mod pardons;
mod removal;
mod roles;

use std::collections::BTreeMap;
use std::mem::discriminant;

use folkmoot_client::{InviteInfo, Member, QueuedWork, Refusal, Setting, StaffCommand, View};
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, InviteId, MemberKey, Scope};
use rand::CryptoRng;

pub use self::member_roles::*;
pub use self::pardons::*;
pub use self::removal::*;
pub use self::roles::*;
use crate::{Error, Result, label};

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

/// The edit that gives a channel a name which no other has.
pub fn name_channel(view: &View, channel: ChannelId, name: &str) -> Result<(Field, Setting)> {
    let channels = view.channels();
    let used = channels.iter().filter(|other| other.id != channel).map(|other| other.name.as_str());
    Ok((Field::ChannelName(channel), Setting::Text(label::unused("channel", name, used)?)))
}

/// Fails if `commands` give a channel or a role a name that queued work is about to give to another.
pub fn ensure_names_are_not_queued(queued: &[QueuedWork], commands: &[StaffCommand]) -> Result<()> {
    let waiting = queued.iter().filter(|work| work.set_aside.is_none());
    let names = BTreeMap::from_iter(waiting.flat_map(|work| work.command.names()));
    for (field, name) in commands.iter().flat_map(StaffCommand::names) {
        let is_rival =
            |other: &Field| discriminant(other) == discriminant(&field) && *other != field;
        let used = names.iter().filter(|(other, _)| is_rival(other)).map(|(_, name)| *name);
        let what = if matches!(field, Field::ChannelName(_)) { "channel" } else { "role" };
        if let Err(taken @ Error::Taken { .. }) = label::unused(what, name, used) {
            return Err(taken);
        }
    }
    Ok(())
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
    let edits = new_channel_edits(view, channel, name, extra(channel))?;
    // The name is sealed under the channel's own key, which needs a member first.
    let join = private.then(|| StaffCommand::AddToChannel { channel, members: vec![view.me()] });
    Ok((channel, join.into_iter().chain([StaffCommand::Edit(edits)]).collect()))
}

fn new_channel_edits(
    view: &View,
    channel: ChannelId,
    name: &str,
    mut edits: Vec<(Field, Setting)>,
) -> Result<Vec<(Field, Setting)>> {
    edits.push(name_channel(view, channel, name)?);
    if !edits.iter().any(|(field, _)| matches!(field, Field::ChannelPosition(_))) {
        let last = view.channels().iter().map(|other| other.position).max().unwrap_or_default();
        edits.push((Field::ChannelPosition(channel), Setting::Number(last.saturating_add(1))));
    }
    Ok(edits)
}

/// Whether an invite is neither revoked nor used up.
pub fn is_open(invite: &InviteInfo) -> bool {
    !invite.revoked && invite.max_uses.is_none_or(|most| invite.uses < most)
}

/// A kick or a ban that also revokes these invites, and any others that its targets have come by when it is signed.
pub fn revoking(removal: StaffCommand, invites: &[InviteId]) -> StaffCommand {
    let edits = invites.iter().map(|&invite| (Field::InviteRevoked(invite), Setting::Flag(true)));
    StaffCommand::Revoking { removal: Box::new(removal), edits: edits.collect() }
}

/// The command that lets newcomers by these invites in without approval, until the next ban.
pub fn reopen(invites: impl IntoIterator<Item = InviteId>) -> StaffCommand {
    let edit = |invite| (Field::InviteNeedsApproval(invite), Setting::Flag(false));
    StaffCommand::Edit(invites.into_iter().map(edit).collect())
}

/// The command that spares newcomers the approval which the next ban brings about, if any would need it. Give it after that ban.
pub fn keep_open(view: &View) -> Result<Option<StaffCommand>> {
    let mut invites = view.invites();
    invites.retain(|invite| is_open(invite) && invite.max_uses.is_some() && !invite.needs_approval);
    if invites.is_empty() {
        return Ok(None);
    }
    if !view.may(Permissions::INVITES) {
        return Err(Refusal::NotPermitted.into());
    }
    Ok(Some(reopen(invites.iter().map(|invite| invite.id))))
}

/// The owner's acceptance that posts from these Unix seconds may be lost.
pub fn accept(from: u64, until: u64, now: u64) -> Result<StaffCommand> {
    match from <= until.min(now) {
        true => Ok(StaffCommand::accept(from, until, now)),
        false => Err(Error::invalid("the span must begin before it ends, and before now")),
    }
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

    /// Why one whom it contains is no raider, and is removed only by name. The app's Raid tools go by the same rules.
    pub fn excuse(&self, view: &View, key: MemberKey) -> Option<&'static str> {
        let log = view.authority();
        // A raider can pick an open role.
        let is_given = |role| view.member_role(role).is_some_and(|role| !role.open);
        let first_at = log.admissions(Scope::Community, key).first().map(|event| event.at());
        let last_removal = log.removals(Scope::Community, key).pop();
        if view.roles_of(key).into_iter().any(is_given) {
            Some("has a role")
        } else if !log.is_banned(key) && last_removal.is_some_and(|it| it.event.action().is_ban()) {
            Some("had a ban lifted")
        } else {
            first_at.filter(|&at| Some(at) < self.joined_after).map(|_| "was a member before")
        }
    }

    /// All whom it picks and who have no [excuse](Self::excuse): the members, and then the [departed](Self::departed).
    pub fn members(&self, view: &View) -> Vec<Member> {
        let present = view.members().into_iter().filter(|member| self.contains(member));
        let all = present.chain(self.departed(view));
        all.filter(|member| self.excuse(view, member.key).is_none()).collect()
    }

    /// Those whom it picks who have since left or been kicked. What they posted is still shown, and they can come back.
    pub fn departed(&self, view: &View) -> Vec<Member> {
        let departed =
            self.joined_after.map_or_else(|| view.departed(), |at| view.departed_since(at));
        departed.into_iter().filter(|member| self.contains(member)).collect()
    }
}
