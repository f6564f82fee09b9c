//! Turns the API's calls into what the client is asked to send or sign.

use folkmoot_client::{InviteTerms, Setting, StaffCommand, Succession, Theft, View};
use folkmoot_protocol::control::{Field, Rank};
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, RoleId, Scope};
use folkmoot_protocol::limits::MAX_PINS;
use folkmoot_protocol::recovery::Paper;
use rand::CryptoRng;

use crate::api::{
    ChannelChange, Done, Id, MemberRoleChange, RoleChange, SettingsChange, StaffCall, bare,
};
use crate::present::permission_bits;
use crate::staff::{Invites, Removal, Sanction};
use crate::{Error, Result, audit, label, names, staff};

type Edits = Vec<(Field, Setting)>;

/// Whom a post mentions: those whom the caller picked, and the readers of the channel and the roles whose `@name` was only typed.
pub fn mentions(
    view: &View,
    accounts: &[folkmoot_client::Member],
    channel: ChannelId,
    text: &str,
    picked: Vec<MemberKey>,
) -> Result<Vec<MemberKey>> {
    let members = accounts.iter().map(|member| (member.name.as_str(), member.key));
    let can_read = |key| view.authority().is_member(channel.scope(), key);
    let mut mentions = names::named_in(view, members, can_read, text).mentions;
    mentions.remove(&view.me());
    mentions.extend(picked);
    let mentions = Vec::from_iter(mentions);
    names::check_mentions(&mentions)?;
    Ok(mentions)
}

/// What carries out a staff call.
#[derive(Debug)]
pub enum Work {
    /// Handed over all at once and in order, so that a crash loses none.
    Commands(Vec<StaffCommand>),
    Remove(staff::RemovalPlan),
    Relays {
        relays: Vec<String>,
        anyway: bool,
    },
    Rescue(Vec<String>),
    FileServers {
        servers: Vec<String>,
        anyway: bool,
    },
    CopyFiles,
    SwitchFormat,
    Checkpoints(bool),
    Succeed(Succession),
    RetireRelays {
        anyway: bool,
    },
}

/// The client checks that this member may give these commands. The id of a new channel or member role, and what an undo leaves, are put in `done`.
pub fn staff(
    view: &View,
    call: StaffCall,
    now_ms: u64,
    rng: &mut impl CryptoRng,
    done: &mut Done,
) -> Result<Work> {
    let now_s = now_ms / 1000;
    let set = |field, setting| StaffCommand::Edit(vec![(field, setting)]);
    let raise = |field| set(field, Setting::Flag(true));
    let edit = |edits: Edits| {
        if edits.is_empty() {
            Err(Error::invalid("nothing was changed"))
        } else {
            Ok(StaffCommand::Edit(edits))
        }
    };
    let remove = |sanction, members, reason, invites, now| {
        let (targets, now) = (bare(members), now == Some(true));
        Removal { sanction, targets, reason, invites, now }.plan(view).map(Work::Remove)
    };
    staff::refuse_strangers(view, &known_targets(&call))?;
    let command = match call {
        StaffCall::SetRelays { relays, anyway } => return Ok(Work::Relays { relays, anyway }),
        StaffCall::RescueRelays { relays, accept_risk: true } => return Ok(Work::Rescue(relays)),
        StaffCall::RescueRelays { accept_risk: false, .. } => {
            return Err(Error::invalid(crate::status::RESCUE_RISK));
        }
        StaffCall::Succeed { recovery_key, heir, stolen_after, ban } => {
            let bans = bare(ban.unwrap_or_default());
            if stolen_after.is_none() && !bans.is_empty() {
                return Err(Error::invalid("a change of owner bans accounts only after a theft"));
            }
            return Ok(Work::Succeed(Succession {
                paper: recovery_key.as_deref().map(paper).transpose()?,
                heir: heir.map_or(view.me(), |heir| heir.0),
                theft: stolen_after.map(|entry| Theft { last_good: entry.0, bans }),
            }));
        }
        StaffCall::RetireRelays { anyway } => return Ok(Work::RetireRelays { anyway }),
        StaffCall::SetFileServers { servers, anyway } => {
            return Ok(Work::FileServers { servers, anyway });
        }
        StaffCall::CopyFiles => return Ok(Work::CopyFiles),
        StaffCall::SwitchFormat => return Ok(Work::SwitchFormat),
        StaffCall::SetCheckpoints { on } => return Ok(Work::Checkpoints(on)),
        StaffCall::AcceptLoss { from, until } => staff::accept(from / 1000, until / 1000, now_s)?,
        StaffCall::Grant { member, role, replace } => {
            let role = staff::roles(view).into_iter().find(|known| known.id == role.0);
            let role = role.ok_or_else(|| Error::invalid("there is no such role"))?;
            staff::grant(view, member.0, &role, replace == Some(true))?
        }
        StaffCall::Demote { member, keep_roles } => {
            return Ok(Work::Commands(staff::demote(view, member.0, keep_roles == Some(true))));
        }
        StaffCall::Resign => StaffCommand::Resign,
        StaffCall::Kick { members, channel, reason, now } => {
            let scope = channel.map_or(Scope::Community, |channel| Scope::Channel(channel.0));
            return remove(Sanction::Kick(scope), members, reason, Invites::Guard, now);
        }
        StaffCall::Ban { members, purge, revoke_invites, reason, now } => {
            let invites =
                if revoke_invites == Some(true) { Invites::Revoke } else { Invites::Guard };
            return remove(Sanction::Ban { purge }, members, reason, invites, now);
        }
        StaffCall::Unban { members, restore_posts } => {
            return staff::pardon(view, bare(members), restore_posts == Some(true))
                .map(Work::Commands);
        }
        StaffCall::Timeout { member, seconds: 0 } => {
            set(Field::Timeout(member.0), Setting::Number(0))
        }
        StaffCall::Timeout { member, seconds } => {
            set(Field::Timeout(member.0), Setting::Number(now_s.saturating_add(u64::from(seconds))))
        }
        StaffCall::Pin { channel, post, at, on } => {
            pin(view, channel.0, post.0, on.then_some(at / 1000))?
        }
        StaffCall::RemovePost { author, post } => raise(Field::MessageRemoved(author.0, post.0)),
        StaffCall::RemovePosts { author, seconds: 0 } => view.restoring_posts(author.0)?,
        StaffCall::RemovePosts { author, seconds } => view
            .removing_posts(author.0, now_ms.saturating_sub(u64::from(seconds) * 1000)..=now_ms)?,
        StaffCall::SetFilters { change } => {
            return Ok(Work::Commands(Vec::from_iter(crate::filters::change(view, change, rng)?)));
        }
        StaffCall::Rotate { channel } => {
            StaffCommand::Rotate(channel.map_or(Scope::Community, |id| {
                id.0.role().map_or(Scope::Channel(id.0), RoleId::scope)
            }))
        }
        StaffCall::Configure { mut change } => {
            change.name = change.name.map(|name| label::checked("community", &name)).transpose()?;
            edit(settings(change, now_s))?
        }
        StaffCall::CreateChannel { private, role, mut change } => {
            change.category = change.category.as_deref().map(label::category).transpose()?;
            let name = change.name.take().unwrap_or_default();
            let posters = posters(view, &mut change)?;
            let fields = |id| channel_fields(id, change, posters, now_s);
            let (channel, commands) = match role {
                Some(_) if !private => {
                    return Err(Error::invalid("a role's channel must be private"));
                }
                Some(role) => staff::create_role_channel(view, &name, role.0, rng, fields)?,
                None => staff::create_channel(view, &name, private, rng, fields)?,
            };
            done.channel = Some(Id(channel));
            return Ok(Work::Commands(commands));
        }
        StaffCall::EditChannel { channel, mut change } => {
            change.category = change.category.as_deref().map(label::category).transpose()?;
            let name = change
                .name
                .take()
                .map(|name| staff::name_channel(view, channel.0, &name))
                .transpose()?;
            let posters = posters(view, &mut change)?;
            edit(
                channel_fields(channel.0, change, posters, now_s).into_iter().chain(name).collect(),
            )?
        }
        StaffCall::DeleteChannel { channel } => raise(Field::ChannelDeleted(channel.0)),
        StaffCall::AddToChannel { channel, members } => {
            StaffCommand::AddToChannel { channel: channel.0, members: bare(members) }
        }
        StaffCall::SaveRole { role: Some(role), change } => {
            role_fields(change).edit(view, role.0)?
        }
        StaffCall::SaveRole { role: None, change } => role_fields(change).create(view, rng)?,
        StaffCall::SaveMemberRole { role, change, managed_by } => {
            let MemberRoleChange { name, colour, open, mentionable } = change;
            let fields = staff::MemberRoleFields { name, colour, open, mentionable };
            let (id, command) = match role {
                Some(_) if managed_by.is_some() => {
                    return Err(Error::invalid("who manages a role cannot be changed"));
                }
                Some(Id(id)) => (id, fields.edit(view, id)?),
                None => fields.create(view, managed_by.map(Rank), rng)?,
            };
            done.role = Some(Id(id));
            command
        }
        StaffCall::GiveRole { role, members } => StaffCommand::GiveRole {
            role: staff::member_role(view, role.0)?.id,
            members: bare(members),
        },
        StaffCall::TakeRole { role, members } => {
            staff::take_role(staff::member_role(view, role.0)?.id, bare(members))
        }
        StaffCall::DeleteRole { role } => {
            return staff::delete_role(view, role.0).map(Work::Commands);
        }
        StaffCall::CreateInvite { seconds, max_uses, needs_approval, withholds_history } => {
            StaffCommand::Invite(InviteTerms {
                valid_for_s: seconds,
                max_uses: Some(max_uses.unwrap_or(InviteTerms::DEFAULT_USES))
                    .filter(|&uses| uses > 0),
                needs_approval,
                withholds_history,
            })
        }
        StaffCall::RevokeInvite { invite } => raise(Field::InviteRevoked(invite.0)),
        StaffCall::ReopenInvite { invite } => staff::reopen([invite.0]),
        StaffCall::Approve { members } => StaffCommand::Approve(bare(members)),
        StaffCall::Decline { members } => StaffCommand::Decline(bare(members)),
        StaffCall::Reissue { action } => audit::reissue(view, action.0)?,
        StaffCall::Undo { by, since, include_late } => {
            let late = audit::Late::included_if(include_late == Some(true));
            return Ok(undoing(audit::undo(view, by.0, since / 1000, late), done));
        }
        StaffCall::UndoEntry { action } => {
            return Ok(undoing(audit::undo_entry(view, action.0)?, done));
        }
    };
    Ok(Work::Commands(vec![command]))
}

/// Pins the post of this Unix `second`, or without one takes its pin away.
pub fn pin(
    view: &View,
    channel: ChannelId,
    post: MessageId,
    second: Option<u64>,
) -> Result<StaffCommand> {
    if view.conversation(channel).is_some() {
        return Err(Error::invalid("a direct message cannot be pinned"));
    }
    let last = view.pins(channel).get(MAX_PINS - 1).copied();
    if last.zip(second).is_some_and(|((_, oldest), second)| second < oldest) {
        return Err(Error::invalid(format!(
            "a channel shows the pins of {MAX_PINS} messages, and this one is older than all of them"
        )));
    }
    Ok(StaffCommand::Edit(vec![(
        Field::Pinned(channel, post),
        Setting::Number(second.map_or(0, |second| second.max(1))),
    )]))
}

fn undoing(undo: audit::Undo, done: &mut Done) -> Work {
    done.remains = undo.shortfall();
    Work::Commands(undo.commands)
}

/// The accounts to which this call can do nothing unless they have been admitted or banned.
fn known_targets(call: &StaffCall) -> Vec<MemberKey> {
    match call {
        StaffCall::Unban { members, .. } | StaffCall::TakeRole { members, .. } => {
            bare(members.clone())
        }
        StaffCall::Timeout { member, .. }
        | StaffCall::RemovePosts { author: member, .. }
        | StaffCall::Undo { by: member, .. } => vec![member.0],
        _ => Vec::new(),
    }
}

fn given<const N: usize>(fields: [(Field, Option<Setting>); N]) -> Edits {
    fields.into_iter().filter_map(|(field, setting)| Some((field, setting?))).collect()
}

/// For a rule that binds messages from the moment at which it is switched on.
fn from_now(on: bool, now_s: u64) -> Setting {
    Setting::Number(if on { now_s } else { 0 })
}

fn settings(change: SettingsChange, now_s: u64) -> Edits {
    given([
        (Field::Name, change.name.map(Setting::Text)),
        (Field::Description, change.description.map(Setting::Text)),
        (Field::WithholdHistory, change.withhold_history.map(Setting::Flag)),
        (Field::SendQuorum, change.send_quorum.map(Setting::Number)),
        (Field::AppUrl, change.app_url.map(Setting::Text)),
        (Field::Lockdown, change.locked_down.map(|on| from_now(on, now_s))),
    ])
}

fn posters(view: &View, change: &mut ChannelChange) -> Result<Option<Setting>> {
    change.posters.take().map(|roles| staff::posters(view, bare(roles))).transpose()
}

/// All but the name, which has to be checked against the other channels'.
fn channel_fields(
    id: ChannelId,
    change: ChannelChange,
    posters: Option<Setting>,
    now_s: u64,
) -> Edits {
    given([
        (Field::ChannelTopic(id), change.topic.map(Setting::Text)),
        (Field::ChannelCategory(id), change.category.map(Setting::Text)),
        (Field::ChannelPosition(id), change.position.map(Setting::Number)),
        (
            Field::ChannelAnnouncementOnly(id),
            change.announcement_only.map(|on| from_now(on, now_s)),
        ),
        (Field::ChannelPosters(id), posters),
        (Field::ChannelSlowMode(id), change.slow_mode_seconds.map(Setting::Number)),
    ])
}

fn role_fields(RoleChange { name, rank, permissions, colour }: RoleChange) -> staff::RoleFields {
    let permissions = permissions.as_deref().map(permission_bits);
    staff::RoleFields { name, rank: rank.map(Rank), permissions, colour }
}

pub fn paper(text: &str) -> Result<Paper> {
    text.parse::<Paper>().map_err(|error| Error::invalid(error.to_string()))
}
