//! Calls that change nothing.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::{Result, ensure};
use folkmoot_client::Status;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_runtime::staff::Selection;
use folkmoot_runtime::{audit, names};
use serde_json::{Value, json};

use super::history;
use crate::app::api::{self, Id, ReadCall};
use crate::app::limits::MAX_PAGE;
use crate::app::seat::{Describer, Listed, Seat};
use crate::app::{blocking, to_ms};

fn checked(limit: usize) -> Result<usize> {
    ensure!((1..=MAX_PAGE).contains(&limit), "ask for 1 to {MAX_PAGE} at a time");
    Ok(limit)
}

pub async fn read(seat: &Arc<Seat>, call: ReadCall) -> Result<Value> {
    let (community, now) = (&seat.community, seat.describer().await?);
    match call {
        ReadCall::Posts { channel, anchor, limit, fetch } => {
            Ok(json!(history::page(seat, channel.0, anchor, checked(limit)?, fetch).await?))
        }
        ReadCall::Search { text, channel, limit } => {
            let posts = community.search(&text, channel.map(|id| id.0), checked(limit)?).await?;
            Ok(json!(now.posts(community, posts).await?))
        }
        ReadCall::Members { channel, query, offset, limit } => {
            let (channel, limit) = (channel.map(|id| id.0), checked(limit)?);
            blocking(move || {
                json!(people(&now, &now.roster.members, channel, query, offset, limit))
            })
            .await
        }
        ReadCall::Banned { query, offset, limit } => {
            let limit = checked(limit)?;
            let banned = now.roster.banned(community).await?;
            blocking(move || json!(people(&now, &banned, None, query, offset, limit))).await
        }
        ReadCall::Member { member } => Ok(json!(now.member(&names::account(&now.view, member.0)))),
        ReadCall::Select { since, until, invite } => {
            let selection = Selection {
                joined_after: since.map(|ms| ms.div_ceil(1000)),
                joined_before: until.map(|ms| ms.saturating_sub(1) / 1000),
                invite: invite.map(|id| id.0),
            };
            blocking(move || json!(select(&now, selection))).await
        }
        ReadCall::Arrivals { since, until, steps } => {
            let mut counts = vec![0_usize; checked(steps)?];
            let step = until.saturating_sub(since).div_ceil(steps as u64);
            let times = now.roster.members.iter().map(|listed| to_ms(listed.member.joined_at));
            times
                .filter(|at| (since..until).contains(at))
                .for_each(|at| counts[((at - since) / step) as usize] += 1);
            Ok(json!(counts))
        }
        ReadCall::Lockout => {
            let status = community.status().await?;
            blocking(move || json!(lockout(&now, &status))).await
        }
        ReadCall::Invites => Ok(json!(invites(&now))),
        ReadCall::QueuedWork => {
            let queued = community.queued_work().await?.into_iter().map(|work| api::QueuedWork {
                id: work.id.to_string(),
                summary: audit::describe_command(&now.view, &work.command),
                set_aside: work.set_aside,
            });
            Ok(json!(queued.collect::<Vec<_>>()))
        }
        ReadCall::Applicants => {
            let applicants =
                community.applicants().await?.into_iter().map(|applicant| api::Applicant {
                    person: now.named(applicant.member, applicant.name),
                    invite: Id(applicant.invite),
                    asked_at: to_ms(applicant.asked_at),
                    invite_expired: applicant.invite_expired,
                    was_kicked: applicant.was_kicked,
                });
            Ok(json!(applicants.collect::<Vec<_>>()))
        }
        ReadCall::Audit { by, void_only, offset, limit } => {
            let filter = audit::Filter { by: by.map(|id| id.0), void_only, ..Default::default() };
            let limit = checked(limit)?;
            blocking(move || {
                json!(entries(&now, audit::entries(&now.view, &filter, offset, limit)))
            })
            .await
        }
        ReadCall::PlanUndo { by, since } => {
            blocking(move || {
                let audit::Undo { steps, left, .. } = audit::undo(&now.view, by.0, since / 1000);
                json!(api::UndoPlan { steps, left: entries(&now, left) })
            })
            .await
        }
        ReadCall::Trust => Ok(json!(trust(
            &now,
            community.status().await?,
            community.address().await?.to_string()
        ))),
    }
}

fn people(
    now: &Describer,
    all: &[Listed],
    channel: Option<ChannelId>,
    query: Option<String>,
    offset: usize,
    limit: usize,
) -> api::Roster {
    let query = query.unwrap_or_default().trim().to_lowercase();
    // A few hex digits would match keys by chance, and crowd out the names.
    let by_key = query.len() >= 4 && query.bytes().all(|byte| byte.is_ascii_hexdigit());
    let private = channel.filter(|channel| channel.is_private());
    let matches = |listed: &&Listed| {
        let key = listed.member.key;
        (listed.folded.contains(&query) || by_key && key.to_string().starts_with(&query))
            && private.is_none_or(|channel| now.view.authority().is_member(channel.scope(), key))
    };
    let found: Vec<_> = all.iter().filter(matches).collect();
    let groups = found.chunk_by(|a, b| a.role == b.role);
    let page = found.iter().skip(offset).take(limit);
    api::Roster {
        groups: groups
            .map(|group| api::Group { role: group[0].role.clone(), size: group.len() })
            .collect(),
        offset,
        people: page
            .map(|listed| now.named(listed.member.key, listed.member.name.clone()))
            .collect(),
    }
}

fn select(now: &Describer, selection: Selection) -> Vec<api::Member> {
    let members = now.roster.members.iter().map(|listed| &listed.member);
    let mut chosen: Vec<_> = members.filter(|member| selection.contains(member)).collect();
    chosen.sort_by_key(|member| Reverse(member.joined_at));
    chosen.into_iter().map(|member| now.member(member)).filter(|member| member.present).collect()
}

fn lockout(now: &Describer, status: &Status) -> api::Lockout {
    let log = now.view.authority();
    let audience = log.epoch(Scope::Community).and_then(|epoch| log.audience(epoch));
    let silenced =
        audience.map_or(0, |audience| log.banned().filter(|key| audience.contains(*key)).count());
    let confirmed = status.epoch == log.epoch(Scope::Community)
        && status.rotation_reach.get(&Scope::Community).is_some_and(|reach| reach.locks_out());
    let left_out = log.banned_count() - silenced;
    let locked_out = if confirmed { left_out } else { 0 };
    api::Lockout { silenced, unconfirmed: left_out - locked_out, locked_out }
}

fn invites(now: &Describer) -> Vec<api::Invite> {
    let describe = |invite: folkmoot_client::InviteInfo| api::Invite {
        id: Id(invite.id),
        by: now.person(invite.by),
        expires_at: invite.expires_at.map(to_ms),
        max_uses: invite.max_uses,
        uses: invite.uses,
        needs_approval: invite.needs_approval,
        withholds_history: invite.withholds_history,
        revoked: invite.revoked,
    };
    now.view.invites().into_iter().map(describe).collect()
}

fn entries(now: &Describer, entries: Vec<audit::Entry>) -> Vec<api::AuditEntry> {
    let grant = |id| {
        let event = now.view.authority().event(id)?;
        let &Action::Grant { rank, .. } = event.action() else { return None };
        Some(api::Grant { id: Id(id), rank: rank.0, by: now.person(event.signer()) })
    };
    let describe = |entry: audit::Entry| api::AuditEntry {
        id: Id(entry.id),
        at: to_ms(entry.at),
        by: now.person(entry.by),
        under: entry.under.and_then(grant),
        kind: entry.kind,
        summary: entry.summary,
        reason: entry.reason,
        counts: entry.counts,
        verdict: entry.verdict,
        reissuable: entry.reissuable,
    };
    entries.into_iter().map(describe).collect()
}

fn trust(now: &Describer, status: Status, address: String) -> api::Trust {
    let log = now.view.authority();
    let epoch = log.epoch(Scope::Community).and_then(|id| log.event(id));
    let relay = |relay: folkmoot_client::RelayStatus| api::Relay {
        url: relay.url,
        connected: relay.connected,
        caught_up: relay.caught_up,
        primary: relay.primary,
        round_trip_ms: relay.round_trip_ms,
        withheld: relay.withheld,
        damaged: relay.damaged,
        refusal: relay.refusal,
    };
    api::Trust {
        epoch: epoch.map(|event| Id(event.id())),
        epoch_by: epoch.map(|event| now.person(event.signer())),
        epoch_at: epoch.map(|event| to_ms(event.at())),
        fingerprint: hex::encode(log.fingerprint()),
        actions: log.events().count(),
        address,
        relays: status.relays.into_iter().map(relay).collect(),
    }
}
