//! Answers to the calls that list people, invites, the audit log and relays.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use folkmoot_client::{Applicant, Member, Queued, QueuedWork, Status, WorkId};
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{ChannelId, MemberKey, RoleId, Scope};
use folkmoot_protocol::message::Content;

use super::{Describer, Listed};
use crate::api::{self, Id, to_ms};
use crate::audit;
use crate::label::unaccented;
use crate::queue;
use crate::staff::Selection;

pub fn people<'a>(
    now: &Describer,
    all: impl Iterator<Item = &'a Listed>,
    (channel, role): (Option<ChannelId>, Option<RoleId>),
    query: Option<String>,
    offset: usize,
    limit: usize,
) -> api::Roster {
    let query = unaccented(query.unwrap_or_default().trim());
    // A few hex digits would match keys by chance, and crowd out the names.
    let by_key = query.len() >= 4 && query.bytes().all(|byte| byte.is_ascii_hexdigit());
    let matches = |listed: &&Listed| {
        let key = listed.member.key;
        (listed.folded.contains(&query) || by_key && key.to_string().starts_with(&query))
            && channel.is_none_or(|channel| !channel.is_private() || now.view.is_in(channel, key))
            && role.is_none_or(|role| now.view.authority().is_member(role.scope(), key))
    };
    let mut found: Vec<_> = all.filter(matches).collect();
    // Or the longer names that contain it could fill the page.
    found.sort_by_key(|listed| !query.is_empty() && listed.folded != query);
    let groups = found.chunk_by(|a, b| a.role == b.role);
    let page = found.iter().skip(offset).take(limit);
    api::Roster {
        groups: groups
            .map(|group| api::Group { role: group[0].role.clone(), size: group.len() })
            .collect(),
        offset,
        partial: now.view.is_provisional(),
        people: page
            .map(|listed| now.named(listed.member.key, listed.member.name.clone()))
            .collect(),
    }
}

/// Includes those who have left or been kicked, but not the banned.
pub fn select(now: &Describer, selection: Selection) -> Vec<api::Member> {
    let (log, departed) = (now.view.authority(), selection.departed(&now.view));
    // The roster may be older than the view.
    let is_chosen = |member: &&Member| {
        selection.contains(member) && log.is_member(Scope::Community, member.key)
    };
    let members = now.roster.members().map(|listed| &listed.member);
    let mut chosen: Vec<_> = members.filter(is_chosen).chain(&departed).collect();
    chosen.sort_by_key(|member| Reverse(member.joined_at));
    chosen.into_iter().map(|member| now.member(member)).collect()
}

/// How many accounts that are not banned joined in each of `steps` equal parts of the time between two Unix milliseconds.
pub fn arrivals(now: &Describer, since: u64, until: u64, steps: NonZeroUsize) -> Vec<usize> {
    let mut counts = vec![0; steps.get()];
    let step = until.saturating_sub(since).div_ceil(steps.get() as u64);
    let departed = now.view.departed_since(since / 1000);
    let members = now.roster.members().map(|listed| &listed.member);
    let times = members.chain(&departed).map(|member| to_ms(member.joined_at));
    for at in times.filter(|at| (since..until).contains(at)) {
        counts[at.saturating_sub(since).checked_div(step).unwrap_or(0) as usize] += 1;
    }
    counts
}

pub fn queued_work(now: &Describer, queued: Vec<QueuedWork>) -> Vec<api::QueuedWork> {
    let describe = |work: QueuedWork| api::QueuedWork {
        id: work.id.to_string(),
        summary: audit::describe_command(&now.view, &work.command),
        set_aside: work.set_aside,
    };
    queued.into_iter().map(describe).collect()
}

/// `messages` are those of the outbox.
pub fn queue(now: &Describer, queue: Vec<Queued>, messages: &[Content]) -> Vec<api::QueuedItem> {
    let bodies = BTreeMap::from_iter(messages.iter().map(|it| (WorkId::from(it.id()), &it.body)));
    let describe = |Queued { id, work, held }| api::QueuedItem {
        id: id.to_string(),
        kind: queue::kind(&work),
        summary: queue::describe(&now.view, &work),
        text: bodies.get(&id).map(|body| queue::text(body)),
        held,
    };
    queue.into_iter().map(describe).collect()
}

pub fn applicants(now: &Describer, applicants: Vec<Applicant>) -> Vec<api::Applicant> {
    let describe = |applicant: Applicant| api::Applicant {
        person: now.named(applicant.member, applicant.name),
        invite: Id(applicant.invite),
        asked_at: to_ms(applicant.asked_at),
        invite_expired: applicant.invite_expired,
        invite_revoked: applicant.invite_revoked,
        was_kicked: applicant.was_kicked,
        invite_predates_ban: applicant.invite_predates_ban,
        uses_left: applicant.uses_left,
    };
    applicants.into_iter().map(describe).collect()
}

pub fn lockout(now: &Describer, status: &Status) -> api::Lockout {
    let log = now.view.authority();
    let audience = log.epoch(Scope::Community).and_then(|epoch| log.audience(epoch));
    // A key that is fit to send under has left out all whose removal it follows.
    let doubted = match log.sendable(Scope::Community) {
        Ok(()) => log.pending_removals(Scope::Community).iter().map(|it| it.target).collect(),
        Err(_) => BTreeSet::from_iter(log.banned()),
    };
    let holds_key =
        |key| log.is_banned(key) && audience.as_ref().is_some_and(|it| it.contains(key));
    let silenced = doubted.into_iter().filter(|&key| holds_key(key)).count();
    let confirmed = status.epoch == log.epoch(Scope::Community)
        && status.rotation_reach.get(&Scope::Community).is_some_and(|reach| reach.locks_out());
    let left_out = log.banned_count() - silenced;
    let locked_out = if confirmed { left_out } else { 0 };
    api::Lockout { silenced, unconfirmed: left_out - locked_out, locked_out }
}

pub fn invites(now: &Describer) -> Vec<api::Invite> {
    let describe = |invite: folkmoot_client::InviteInfo| api::Invite {
        id: Id(invite.id),
        by: now.person(invite.by),
        expires_at: invite.expires_at.map(to_ms),
        max_uses: invite.max_uses,
        uses: invite.uses,
        needs_approval: invite.needs_approval,
        withholds_history: invite.withholds_history,
        revoked: invite.revoked,
        left_behind: invite.left_behind,
    };
    now.view.invites().into_iter().map(describe).collect()
}

pub fn entries(now: &Describer, entries: Vec<audit::Entry>) -> Vec<api::AuditEntry> {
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
        as_owner: entry.as_owner,
        kind: entry.kind,
        needless_tags: now.needless_tags(&entry.summary, &entry.targets),
        summary: entry.summary,
        reason: entry.reason,
        counts: entry.counts,
        verdict: entry.verdict,
        reissuable: entry.reissuable,
        undoable: entry.undoable,
        unnamed: entry.unnamed,
    };
    entries.into_iter().map(describe).collect()
}

pub fn recovery_plan(now: &Describer, fallout: folkmoot_client::Fallout) -> api::RecoveryPlan {
    let [banned, removed, lowered, restored, stripped] =
        [fallout.banned, fallout.removed, fallout.lowered, fallout.restored, fallout.stripped]
            .map(|keys| keys.into_iter().map(|key| now.person(key)).collect());
    api::RecoveryPlan { undone: fallout.undone.len(), banned, removed, lowered, restored, stripped }
}

pub fn undo_plan(now: &Describer, by: Option<MemberKey>, undo: audit::Undo) -> api::UndoPlan {
    let audit::Undo { steps, left, remains, late, .. } = undo;
    let has_role = by
        .is_some_and(|by| now.view.authority().rank(by) > folkmoot_protocol::control::Rank::MEMBER);
    api::UndoPlan { steps, left: entries(now, left), remains, late: entries(now, late), has_role }
}

pub fn trust(now: &Describer, status: Status, address: String, now_s: u64) -> api::Trust {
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
    let still_owed = (!status.owed.is_empty())
        .then(|| crate::status::still_owed(&now.view, &status, &status.owed));
    api::Trust {
        owner: log.owner().map(|key| now.person(key)),
        has_recovery_key: log.recovery_key().is_some(),
        epoch: epoch.map(|event| Id(event.id())),
        epoch_by: epoch.map(|event| now.person(event.signer())),
        epoch_at: epoch.map(|event| to_ms(event.at())),
        fingerprint: (!log.is_provisional()).then(|| hex::encode(log.fingerprint())),
        vouchers: now.view.vouchers().into_iter().map(|key| now.person(key)).collect(),
        actions: log.events().len(),
        address,
        relays: status.relays.into_iter().map(relay).collect(),
        former_relays: status.former_relays.into_iter().map(relay).collect(),
        still_owed,
        moving_to: None,
        grace_relays: (now.view.grace_relays(now_s).into_iter())
            .map(|it| api::GraceRelay { url: it.url, until: to_ms(it.until) })
            .collect(),
        rescue_risk: crate::status::RESCUE_RISK.into(),
    }
}
