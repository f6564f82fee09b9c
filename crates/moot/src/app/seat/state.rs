//! Pushes how a community stands, its channels and what is unread: each of them whole, and only when it has changed.

use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use folkmoot_client::{Command, Joining, Membership, Reach, Setting, Status};
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, CommunityId, Scope};
use folkmoot_runtime::{names, staff};
use tokio::time::{sleep, timeout};

use super::describe::{self, permission_names};
use super::{Describer, Seat};
use crate::app::api::{self, Id, Layout, Push, Unread};
use crate::app::limits::{STATE_GAP, STATE_POLL};
use crate::app::{lock, to_ms};

/// The last of each that was pushed.
#[derive(Default)]
pub struct Pushed {
    community: Option<api::Community>,
    layout: Layout,
    /// The roster's revision and the log's fingerprint when the layout was read.
    layout_of: Option<(u64, [u8; 32])>,
    unread: Vec<Unread>,
    watched: Vec<(ChannelId, u64)>,
}

impl Pushed {
    pub fn repeat(&self, id: Id<CommunityId>) -> Vec<Push> {
        let community = self
            .community
            .clone()
            .map(|community| Push::Community { community: Box::new(community) });
        let layout = Push::Layout { community: id, layout: self.layout.clone() };
        let unread = Push::Unread { community: id, channels: self.unread.clone() };
        community.into_iter().chain([layout, unread]).collect()
    }
}

pub async fn watch(seat: Arc<Seat>) {
    loop {
        _ = timeout(STATE_POLL, seat.state_changed.notified()).await;
        // A failed read leaves the last state in place, and the next poll tries again.
        _ = push(&seat).await;
        sleep(STATE_GAP).await;
    }
}

pub async fn push(seat: &Seat) -> Result<()> {
    let mut pushed = seat.pushed.lock().await;
    let (status, describer) = (seat.community.status().await?, seat.describer().await?);
    let community = summary(seat, &describer, status, seat.community.applicants().await?.len());
    let member = community.membership == api::Membership::Member;
    if pushed.community.as_ref() != Some(&community) {
        pushed.community = Some(community.clone());
        seat.push(Push::Community { community: Box::new(community) });
    }

    let moment = Some((describer.roster.revision, describer.view.authority().fingerprint()));
    if std::mem::replace(&mut pushed.layout_of, moment) != moment {
        let layout = layout(&describer);
        if pushed.layout != layout {
            pushed.layout = layout.clone();
            seat.push(Push::Layout { community: seat.id(), layout });
        }
    }

    let (unread, watched) =
        if member { unread(seat, &describer, &pushed.layout).await? } else { Default::default() };
    if pushed.unread != unread {
        pushed.unread = unread.clone();
        seat.push(Push::Unread { community: seat.id(), channels: unread });
    }
    if pushed.watched != watched {
        seat.community.command(Command::WatchUnread(watched.clone())).await?;
        pushed.watched = watched;
    }
    Ok(())
}

fn summary(
    seat: &Seat,
    describer: &Describer,
    status: Status,
    applicants: usize,
) -> api::Community {
    let view = &describer.view;
    let (log, me) = (view.authority(), view.me());
    let number =
        |field| if let Some(Setting::Number(number)) = view.setting(field) { number } else { 0 };
    let permissions = match log.rank(me) {
        Rank::OWNER => Permissions::all(),
        _ => log.terms(me).iter().map(|term| term.permissions).collect(),
    };
    let (membership, joining) = membership(status.membership);
    // Only staff check a new key at once, so another member's count would be too low.
    let reach = status.rotation_reach.get(&Scope::Community);
    let reach = reach.filter(|reach| !reach.locks_out() && log.rank(me) > Rank::MEMBER);
    api::Community {
        id: seat.id(),
        name: Some(view.name())
            .filter(|name| !name.is_empty())
            .unwrap_or_else(|| seat.known_as.clone()),
        description: match view.setting(Field::Description) {
            Some(Setting::Text(text)) => text,
            _ => String::new(),
        },
        me: describer.named(me, seat.home.name()),
        permissions: permission_names(permissions),
        stepping_down: log.pending_resignations().contains(&me),
        membership,
        joining,
        hold: status.hold.map(describe::hold),
        caught_up: status.caught_up,
        relays_reached: status.relays.iter().filter(|relay| relay.connected).count(),
        relays: status.relays.into_iter().map(|relay| relay.url).collect(),
        members: log.member_count(Scope::Community),
        applicants,
        awaiting_lockout: status.awaiting_lockout,
        key_unconfirmed: reach.map(|&Reach { holders, needed, relays }| api::KeyReach {
            holders,
            needed,
            relays,
        }),
        held_up_by: status.held_up_by.into_iter().map(|key| describer.person(key)).collect(),
        set_aside: status.set_aside,
        locked_down: number(Field::Lockdown) > 0,
        timed_out_until: names::account(view, me).timed_out_until.map(to_ms),
        withhold_history: view.setting(Field::WithholdHistory) == Some(Setting::Flag(true)),
        send_quorum: number(Field::SendQuorum),
        disk_trouble: lock(&seat.disk_trouble).clone(),
        revision: describer.roster.revision,
    }
}

fn membership(membership: Membership) -> (api::Membership, Option<api::Joining>) {
    let plain = match membership {
        Membership::Joining(joining) => {
            let needs_approval = joining == Joining::AwaitingApproval;
            let joining = api::Joining {
                reason: joining.to_string(),
                waiting: joining.is_waiting(),
                needs_approval,
            };
            return (api::Membership::Joining, Some(joining));
        }
        Membership::Unknown => api::Membership::Unknown,
        Membership::Outside => api::Membership::Outside,
        Membership::Member => api::Membership::Member,
        Membership::Leaving => api::Membership::Leaving,
        Membership::Left => api::Membership::Left,
        Membership::Kicked => api::Membership::Kicked,
        Membership::Banned => api::Membership::Banned,
    };
    (plain, None)
}

fn layout(Describer { view, roles, .. }: &Describer) -> Layout {
    let channel = |channel: folkmoot_client::Channel| api::Channel {
        id: Id(channel.id),
        private: channel.id.is_private(),
        readable: !channel.id.is_private()
            || view.authority().is_member(channel.id.scope(), view.me()),
        name: channel.name,
        topic: channel.topic,
        category: channel.category,
        position: channel.position,
        announcement_only: channel.announcement_only,
        slow_mode_seconds: channel.slow_mode_s,
    };
    let mut channels: Vec<_> = view.channels().into_iter().map(channel).collect();
    // Such a name is under a key that has not come yet, or that came after this member was removed.
    channels.retain(|channel| !channel.name.is_empty());
    channels.sort_by_key(|channel| (!channel.category.is_empty(), channel.position));
    let role = |role: &folkmoot_client::Role| api::Role {
        id: Id(role.id),
        preset: staff::is_preset(role.id),
        name: describe::title(roles, role.rank, Some(role.id)).unwrap_or_else(|| role.name.clone()),
        rank: role.rank.0,
        permissions: permission_names(role.permissions),
        colour: role.colour,
    };
    Layout { channels, roles: roles.iter().map(role).collect() }
}

/// The channels known to have something unread, and the rest that the client must watch to find out.
async fn unread(
    seat: &Seat,
    describer: &Describer,
    layout: &Layout,
) -> Result<(Vec<Unread>, Vec<(ChannelId, u64)>)> {
    let marks: HashMap<_, _> =
        seat.community.marks().await?.into_iter().map(|mark| (mark.channel, mark)).collect();
    let joined_ms = to_ms(names::account(&describer.view, seat.community.me()).joined_at);
    let followed = seat.followers.lock().await;
    let stirring = lock(&seat.stirring);
    let (mut unread, mut watched) = (Vec::new(), Vec::new());
    for Id(channel) in
        layout.channels.iter().filter(|channel| channel.readable).map(|channel| channel.id)
    {
        let (read_ms, stored, mentions) = marks
            .get(&channel)
            .map_or((0, 0, 0), |mark| (mark.read_ms, mark.unread, mark.mentions));
        let read_at = read_ms.max(joined_ms);
        if stored > 0 || stirring.contains(&channel) {
            unread.push(Unread { channel: Id(channel), mentions, read_at });
        } else if !followed.contains_key(&channel) {
            watched.push((channel, read_at));
        }
    }
    Ok((unread, watched))
}
