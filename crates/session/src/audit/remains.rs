//! What an undo does not put back, for staff to see to.
//!
//! Lifting a ban admits nobody: some of the bans may have been deserved, and their targets have not asked to come back.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_client::{Member, Role, Setting, View};
use folkmoot_protocol::control::{Action, ControlEvent, Field, Rank, Value};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};

use super::admissions::since_last_removal;
use super::repair::is_reversible;
use super::{counts, targets, words};
use crate::{names, staff};

/// Sentences on what is still amiss once `undone` are reversed, which makes `edits` and lifts the bans of `unbanned`,
/// in the order of their keys.
///
/// They follow from the present log, so an undo that is planned again lists what is left by then.
pub(super) fn remains(
    view: &View,
    undone: &[&ControlEvent],
    unbanned: &[MemberKey],
    edits: &[(Field, Setting)],
) -> Vec<String> {
    let log = view.authority();
    let is_member = |key: &MemberKey| log.is_member(Scope::Community, *key);
    let (mut bans, mut admitted, mut let_go) = (BTreeMap::new(), Vec::new(), Vec::new());
    for event in undone {
        let targets = targets(event.action()).into_iter();
        match event.action() {
            Action::Ban { .. } => targets.for_each(|key| _ = bans.entry(key).or_insert(event.id())),
            Action::Admit { scope: Scope::Community, .. } => {
                admitted.extend(targets.filter(is_member))
            }
            // A grant admits whoever is not a member yet.
            Action::Grant { .. } => admitted.extend(targets.filter(is_member).filter(|&key| {
                since_last_removal(log, Scope::Community, key).first() == Some(&event.id())
            })),
            Action::Kick { scope: Scope::Community, left: true, .. } => {
                let_go.extend(targets.filter(|key| !is_member(key)))
            }
            _ => {}
        }
    }
    let (still_banned, freed): (Vec<_>, Vec<_>) =
        bans.keys().partition(|&&key| log.is_banned(key) && unbanned.binary_search(&key).is_err());
    let roles = staff::roles(view);
    let mut private = Vec::from_iter(view.channels().into_iter().map(|channel| channel.id));
    let mut member_roles = Vec::from_iter(view.member_roles().into_iter().map(|role| role.id));
    for (field, _) in edits.iter().filter(|(_, setting)| *setting == Setting::Flag(false)) {
        match *field {
            Field::ChannelDeleted(id) => private.push(id),
            Field::RoleDeleted(id) => member_roles.push(id),
            _ => {}
        }
    }
    private.retain(|channel| channel.is_private() && channel.role().is_none());
    let invites = view.invites();
    let describe = |Member { key, name, .. }| {
        let ban = bans[&key];
        let invite = was_put_out(view, Scope::Community, key, ban).then(|| {
            "an invite to come back (what is posted until then stays closed to them)".into()
        });
        let role = lost_role(view, &roles, key, ban).map(|role| format!("the role {role}"));
        let lost = member_roles.iter().filter(|role| was_put_out(view, role.scope(), key, ban));
        let role = role.into_iter().chain(lost.map(|&role| words::role(view, role)));
        let channels = private.iter().filter(|id| was_put_out(view, id.scope(), key, ban));
        let places =
            channels.map(|&id: &ChannelId| format!("a place in {}", words::channel(view, id)));
        // Lifting a ban does not revive its target's invites. One made since shows that they have seen to that.
        let mut theirs = invites.iter().filter(|invite| invite.by == key);
        let links = theirs.next().filter(|newest| {
            newest.revoked
                && view.setting(Field::InviteRevoked(newest.id)) != Some(Setting::Flag(true))
        });
        let links = links.map(|_| "new links in place of the invites that they made".into());
        let needs = Vec::from_iter(invite.into_iter().chain(role).chain(places).chain(links));
        (!needs.is_empty())
            .then(|| format!("{} still needs: {}.", names::label(&name, key), needs.join(", ")))
    };
    let mut remains = Vec::from_iter(view.accounts(freed).into_iter().filter_map(describe));
    for (what, mut keys) in [
        ("Still banned, by an entry that this does not undo", still_banned),
        ("Let in by them, and still in", admitted),
        ("Came by an invite that they made or opened, and still in", guests(view, undone)),
        ("Came past a lockdown that they lifted, and still in", past_a_lockdown(view, undone)),
        ("Appointed by them, and did things that need an undo of their own", puppets(view, undone)),
        ("Said by them to have left, and still out", let_go),
    ] {
        keys.sort();
        keys.dedup();
        remains.extend(
            (!keys.is_empty()).then(|| format!("{what}: {}.", words::accounts(view, &keys))),
        );
    }
    remains
}

/// The members whom any steward has admitted by an invite since `undone` made or opened it.
fn guests(view: &View, undone: &[&ControlEvent]) -> Vec<MemberKey> {
    let (log, mut opened) = (view.authority(), BTreeMap::new());
    for event in undone {
        let Action::Edit { edits } = event.action() else { continue };
        for edit in edits {
            if let (Field::InviteKey(id), _)
            | (Field::InviteNeedsApproval(id) | Field::InviteRevoked(id), Value::Flag(false)) =
                (edit.field, &edit.value)
            {
                opened.entry(id).or_insert((event.id(), event.signer()));
            }
        }
    }
    let admissions = log.events().filter(|event| match event.action() {
        Action::Admit { invite: Some(invite), .. } => opened
            .get(invite)
            .is_some_and(|&(opening, by)| by != event.signer() && log.in_past(opening, event.id())),
        _ => false,
    });
    still_in_by(view, admissions.map(AsRef::as_ref))
}

/// The members whom any steward has admitted since `undone` lifted a lockdown that they had not set.
fn past_a_lockdown(view: &View, undone: &[&ControlEvent]) -> Vec<MemberKey> {
    let log = view.authority();
    let is_undone = |id| undone.iter().any(|event| event.id() == id);
    let switches = Vec::from_iter(log.edits(Field::Lockdown, None));
    let (theirs, others): (Vec<_>, Vec<_>) = switches.iter().partition(|(_, id)| is_undone(*id));
    let admissions = log.events().filter(|_| !theirs.is_empty()).filter(|event| {
        let is_on = |all: &[&(&Value, EventId)]| {
            let last = all.iter().find(|(_, id)| log.in_past(*id, event.id()));
            matches!(last, Some((Value::Number(1..), _)))
        };
        matches!(event.action(), Action::Admit { invite: Some(_), .. })
            && is_on(&others)
            && !is_on(&Vec::from_iter(&switches))
            && !is_undone(event.id())
    });
    still_in_by(view, admissions.map(AsRef::as_ref))
}

fn still_in_by<'a>(
    view: &View,
    admissions: impl Iterator<Item = &'a ControlEvent>,
) -> Vec<MemberKey> {
    let log = view.authority();
    let admitted = admissions
        .flat_map(|event| targets(event.action()).into_iter().map(|key| (event.id(), key)));
    let stays = |(id, key): &(EventId, MemberKey)| {
        since_last_removal(log, Scope::Community, *key).first() == Some(id)
    };
    admitted.filter(stays).map(|(_, key)| key).collect()
}

/// Those who have used a term that `undone` granted for more than a steward's chores.
fn puppets(view: &View, undone: &[&ControlEvent]) -> Vec<MemberKey> {
    let grants = BTreeSet::from_iter(undone.iter().map(|event| event.id()));
    let acts = view.authority().events().filter(|event| {
        event.under().is_some_and(|term| grants.contains(&term))
            && counts(view, event)
            && (is_reversible(event.action()) || event.action().is_removal())
    });
    acts.map(|event| event.signer()).collect()
}

/// Whether an account was in `scope` until `ban`, and has not been since.
fn was_put_out(view: &View, scope: Scope, key: MemberKey, ban: EventId) -> bool {
    let log = view.authority();
    let Some(admission) = log.admissions(scope, key).last().map(|last| last.id()) else {
        return false;
    };
    let had_gone = |removal| log.in_past(admission, removal) && log.in_past(removal, ban);
    !log.is_member(scope, key)
        && !log.in_past(ban, admission)
        && !log.removals(scope, key).iter().any(|removal| had_gone(removal.event.id()))
}

/// The highest role that `ban` ended, unless the account has one again.
fn lost_role(view: &View, roles: &[Role], key: MemberKey, ban: EventId) -> Option<String> {
    let log = view.authority();
    let ended = log.grants(key).filter_map(|(grant, endings)| match *grant.action() {
        Action::Grant { rank, role, .. } if endings.contains(&ban) => Some((rank, role)),
        _ => None,
    });
    let (rank, role) = ended.max().filter(|_| log.rank(key) == Rank::MEMBER)?;
    Some(staff::title(roles, rank, role))
}
