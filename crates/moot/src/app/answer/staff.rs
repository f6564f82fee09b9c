//! Staff calls, as the commands that carry them out. The client checks that this member may give them.

use anyhow::{Context, Result, ensure};
use folkmoot_client::{InviteTerms, Outcome, Setting, StaffCommand, View};
use folkmoot_protocol::control::{Field, Rank};
use folkmoot_protocol::ids::{ChannelId, RoleId, Scope};
use folkmoot_runtime::{audit, staff};
use futures_util::future::try_join_all;
use tokio::time::timeout;

use crate::app::api::{ChannelChange, Done, Id, RoleChange, SettingsChange, StaffCall, bare};
use crate::app::limits::STAFF_PATIENCE;
use crate::app::now_ms;
use crate::app::seat::{Seat, permission_bits};

type Edits = Vec<(Field, Setting)>;

pub async fn staff(seat: &Seat, call: StaffCall) -> Result<Done> {
    let (community, mut done) = (seat.community.clone(), Done::default());
    let work = plan(&community.view().await?, call, &mut done)?;
    if let Work::Relays { relays, .. } = &work {
        seat.home.check_relays(relays, &community.view().await?.relays()).await?;
    }
    // A task of its own, so that it goes on if the wait runs out.
    let work = tokio::spawn(async move {
        match work {
            Work::Relays { relays, anyway } => match anyway {
                true => community.set_relays_anyway(relays).await,
                false => community.set_relays(relays).await,
            }
            .map(|()| Vec::new()),
            Work::Commands(commands) => {
                try_join_all(commands.into_iter().map(|command| community.staff(command))).await
            }
        }
    });
    if let Ok(outcomes) = timeout(STAFF_PATIENCE, work).await {
        done.saved = true;
        if let Some(Outcome::Invite(invite)) = outcomes??.pop() {
            done.link = Some(invite.to_string());
        }
    }
    seat.push_state().await?;
    Ok(done)
}

enum Work {
    /// Handed over all at once and in order, so that a crash loses none.
    Commands(Vec<StaffCommand>),
    Relays {
        relays: Vec<String>,
        anyway: bool,
    },
}

fn plan(view: &View, call: StaffCall, done: &mut Done) -> Result<Work> {
    let set = |field, setting| StaffCommand::Edit(vec![(field, setting)]);
    let raise = |field| set(field, Setting::Flag(true));
    let edit = |edits: Edits| {
        ensure!(!edits.is_empty(), "nothing was changed");
        Ok(StaffCommand::Edit(edits))
    };
    let command = match call {
        StaffCall::SetRelays { relays, anyway } => return Ok(Work::Relays { relays, anyway }),
        StaffCall::Grant { member, role } => {
            let role = staff::roles(view).into_iter().find(|known| known.id == role.0);
            staff::grant(member.0, &role.context("there is no such role")?)
        }
        StaffCall::Demote { member } => StaffCommand::Demote(member.0),
        StaffCall::Resign => StaffCommand::Resign,
        StaffCall::Kick { members, channel, reason } => {
            let scope = channel.map_or(Scope::Community, |channel| Scope::Channel(channel.0));
            StaffCommand::Kick { scope, targets: bare(members), reason }
        }
        StaffCall::Ban { members, purge, revoke_invites, reason } => {
            let targets = bare(members);
            let invites = if revoke_invites == Some(true) {
                staff::invites_used_by(view, &targets)
            } else {
                Vec::new()
            };
            let revocation = staff::revoke(view, &invites)?;
            let ban = StaffCommand::Ban { targets, purge, reason };
            return Ok(Work::Commands(revocation.into_iter().chain([ban]).collect()));
        }
        StaffCall::Unban { members } => StaffCommand::Unban(bare(members)),
        StaffCall::Timeout { member, seconds: 0 } => {
            set(Field::Timeout(member.0), Setting::Number(0))
        }
        StaffCall::Timeout { member, seconds } => {
            set(Field::Timeout(member.0), Setting::Number(now_ms() / 1000 + u64::from(seconds)))
        }
        StaffCall::RemovePost { author, post } => raise(Field::MessageRemoved(author.0, post.0)),
        StaffCall::Rotate => StaffCommand::Rotate(Scope::Community),
        StaffCall::Configure { change } => edit(settings(change))?,
        StaffCall::CreateChannel { private, mut change } => {
            let name = change.name.take().unwrap_or_default();
            let (channel, commands) =
                staff::create_channel(view, &name, private, |id| channel_fields(id, change))?;
            done.channel = Some(Id(channel));
            return Ok(Work::Commands(commands));
        }
        StaffCall::EditChannel { channel, mut change } => {
            let name = change
                .name
                .take()
                .map(|name| staff::name_channel(view, channel.0, &name))
                .transpose()?;
            edit(channel_fields(channel.0, change).into_iter().chain(name).collect())?
        }
        StaffCall::DeleteChannel { channel } => raise(Field::ChannelDeleted(channel.0)),
        StaffCall::AddToChannel { channel, members } => {
            StaffCommand::AddToChannel { channel: channel.0, members: bare(members) }
        }
        StaffCall::SaveRole { role: Some(role), change } => edit(role_fields(role.0, change))?,
        StaffCall::SaveRole {
            role: None,
            change: RoleChange { name, rank, permissions, colour },
        } => {
            let (name, rank) = (name.unwrap_or_default(), Rank(rank.unwrap_or_default()));
            staff::create_role(
                view,
                &name,
                rank,
                permission_bits(&permissions.unwrap_or_default()),
                colour,
            )?
            .1
        }
        StaffCall::DeleteRole { role } => raise(Field::RoleDeleted(role.0)),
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
        StaffCall::Approve { members } => StaffCommand::Approve(bare(members)),
        StaffCall::Decline { members } => StaffCommand::Decline(bare(members)),
        StaffCall::Reissue { action } => audit::reissue(view, action.0)?,
        StaffCall::Undo { by, since } => {
            return Ok(Work::Commands(audit::undo(view, by.0, since / 1000).commands));
        }
    };
    Ok(Work::Commands(vec![command]))
}

fn given<const N: usize>(fields: [(Field, Option<Setting>); N]) -> Edits {
    fields.into_iter().filter_map(|(field, setting)| Some((field, setting?))).collect()
}

/// For a rule that binds messages from the moment at which it is switched on.
fn from_now(on: bool) -> Setting {
    Setting::Number(if on { now_ms() / 1000 } else { 0 })
}

fn settings(change: SettingsChange) -> Edits {
    given([
        (Field::Name, change.name.map(Setting::Text)),
        (Field::Description, change.description.map(Setting::Text)),
        (Field::WithholdHistory, change.withhold_history.map(Setting::Flag)),
        (Field::SendQuorum, change.send_quorum.map(Setting::Number)),
        (Field::Lockdown, change.locked_down.map(from_now)),
    ])
}

/// All but the name, which has to be checked against the other channels'.
fn channel_fields(id: ChannelId, change: ChannelChange) -> Edits {
    given([
        (Field::ChannelTopic(id), change.topic.map(Setting::Text)),
        (Field::ChannelCategory(id), change.category.map(Setting::Text)),
        (Field::ChannelPosition(id), change.position.map(Setting::Number)),
        (Field::ChannelAnnouncementOnly(id), change.announcement_only.map(from_now)),
        (Field::ChannelSlowMode(id), change.slow_mode_seconds.map(Setting::Number)),
    ])
}

fn role_fields(id: RoleId, change: RoleChange) -> Edits {
    let permissions = change.permissions.map(|names| permission_bits(&names).bits());
    given([
        (Field::RoleName(id), change.name.map(Setting::Text)),
        (Field::RoleRank(id), change.rank.map(|rank| Setting::Number(rank.into()))),
        (Field::RolePermissions(id), permissions.map(|bits| Setting::Number(bits.into()))),
        (Field::RoleColour(id), change.colour.map(|colour| Setting::Number(colour.into()))),
    ])
}
