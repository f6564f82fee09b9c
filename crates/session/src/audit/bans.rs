//! Whose decisions keep an account banned.
//!
//! An unban lifts every earlier ban of an account, so one of two cannot be lifted alone. An undo *withdraws* it instead, by an unban
//! that names the ban's own id, and so changes nothing in the fold. Where an undo has to ban someone itself, that is a *stand-in*: its
//! reason names the bans that it stands for. It takes the place of all before it, and is no decision of its own.

use std::collections::BTreeSet;

use folkmoot_client::{StaffCommand, View};
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey, Scope};

use super::{counts, targets};

const LEAVES: &str = ", which leaves ";

/// How many bans one reason names.
const NAMED_BANS: usize = 32;

/// The bans that would keep `key` banned without the events `undone`.
pub(super) fn grounds<'a>(
    view: &'a View,
    key: MemberKey,
    undone: &BTreeSet<EventId>,
) -> Vec<&'a ControlEvent> {
    let (log, all) = (view.authority(), all_bans(view, key));
    let mut grounds: Vec<&ControlEvent> = Vec::new();
    for &ban in &all {
        if undone.contains(&ban.id()) || lifted_by_another(view, ban.id(), key, undone) {
            continue;
        }
        let named = named_by(view, ban, &all);
        if named.is_empty() {
            grounds.extend((!is_withdrawn(view, ban.id(), ban.id(), key, undone)).then_some(ban));
            continue;
        }
        grounds.retain(|earlier| {
            !log.in_past(earlier.id(), ban.id())
                || log.event_rank(earlier.id()) > log.event_rank(ban.id())
        });
        grounds.extend(named.into_iter().filter(|named| {
            !undone.contains(&named.id()) && !is_withdrawn(view, named.id(), ban.id(), key, undone)
        }));
    }
    grounds
}

/// Lifted ones too, the oldest first.
fn all_bans(view: &View, key: MemberKey) -> Vec<&ControlEvent> {
    let removals = view.authority().removals(Scope::Community, key).into_iter();
    removals.map(|removal| &**removal.event).filter(|event| event.action().is_ban()).collect()
}

pub(super) fn withdraw(bans: &[EventId]) -> StaffCommand {
    StaffCommand::Unban(bans.iter().map(|ban| PublicKey(ban.0)).collect())
}

/// Divides the targets of an unban into the accounts that it frees and the bans that it withdraws.
pub(super) fn freed_and_withdrawn(
    view: &View,
    targets: &[MemberKey],
) -> (Vec<MemberKey>, Vec<EventId>) {
    let log = view.authority();
    let is_ban = |key: &MemberKey| log.event(EventId(key.0)).is_some_and(|it| it.action().is_ban());
    let (bans, accounts): (Vec<_>, _) = targets.iter().copied().partition(is_ban);
    (accounts, bans.into_iter().map(|key| EventId(key.0)).collect())
}

/// The accounts for which a withdrawn `ban` holds again without the events `undone`.
pub(super) fn revived(view: &View, ban: EventId, undone: &BTreeSet<EventId>) -> Vec<MemberKey> {
    let holds = |key, undone| grounds(view, key, undone).iter().any(|each| each.id() == ban);
    let (event, none) = (view.authority().event(ban), BTreeSet::new());
    let targets = event.into_iter().flat_map(|event| targets(event.action()));
    targets.filter(|&key| holds(key, undone) && !holds(key, &none)).collect()
}

/// Whether `ban` was withdrawn for `key` after `upheld`, which is itself or its stand-in.
///
/// An undo frees some of a ban's targets and then withdraws it for the rest. So a withdrawal is not about those whom its
/// signer had freed.
fn is_withdrawn(
    view: &View,
    ban: EventId,
    upheld: EventId,
    key: MemberKey,
    undone: &BTreeSet<EventId>,
) -> bool {
    let log = view.authority();
    let is_for_others = |withdrawal: EventId| {
        let by = log.event(withdrawal).map(|event| event.signer());
        undone.iter().filter_map(|&id| log.event(id)).any(|unban| {
            Some(unban.signer()) == by
                && lifts(unban, key)
                && log.in_past(upheld, unban.id())
                && log.in_past(unban.id(), withdrawal)
        })
    };
    log.withdrawals(ban)
        .any(|it| !undone.contains(&it) && !log.in_past(it, upheld) && !is_for_others(it))
}

fn lifts(event: &ControlEvent, key: MemberKey) -> bool {
    match event.action() {
        Action::Unban { targets } => targets.binary_search(&key).is_ok(),
        Action::Grant { to, .. } => *to == key,
        _ => false,
    }
}

/// Those of `bans` that `ban` stands in for.
fn named_by<'a>(
    view: &View,
    ban: &ControlEvent,
    bans: &[&'a ControlEvent],
) -> Vec<&'a ControlEvent> {
    let Action::Ban { reason: Some(sealed), .. } = ban.action() else { return Vec::new() };
    let reason = view.text(sealed).unwrap_or_default();
    let Some((_, names)) = reason.split_once(LEAVES) else { return Vec::new() };
    bans.iter().copied().filter(|each| names.contains(&format!("{:.8}", each.id()))).collect()
}

/// The stand-ins for what keeps `keys` banned once the events `undone` of `by` are reversed.
pub(super) fn stand_ins(
    view: &View,
    by: MemberKey,
    undone: &BTreeSet<EventId>,
    keys: &[MemberKey],
    purge: bool,
) -> Vec<StaffCommand> {
    let mut batches: Vec<StandIn> = Vec::new();
    for &key in keys {
        let bans = BTreeSet::from_iter(grounds(view, key, undone).iter().map(|ban| ban.id()));
        let spent = &BTreeSet::from_iter(all_bans(view, key).iter().map(|ban| ban.id())) - &bans;
        let has_room = |batch: &&mut StandIn| {
            batch.bans.union(&bans).count() <= NAMED_BANS
                && batch.bans.is_disjoint(&spent)
                && batch.spent.is_disjoint(&bans)
        };
        match batches.iter_mut().find(has_room) {
            Some(batch) => {
                batch.targets.push(key);
                batch.bans.extend(bans);
                batch.spent.extend(spent);
            }
            None => batches.push(StandIn { targets: vec![key], bans, spent }),
        }
    }
    let command = |StandIn { targets, bans, .. }| {
        let mut reason = format!("undoing {by:.8}");
        if bans.len() <= NAMED_BANS {
            reason += LEAVES;
            reason += &Vec::from_iter(bans.iter().map(|id| format!("{id:.8}"))).join(", ");
        }
        StaffCommand::Ban { targets, purge, reason }
    };
    batches.into_iter().map(command).collect()
}

struct StandIn {
    targets: Vec<MemberKey>,
    bans: BTreeSet<EventId>,
    /// The bans that no longer hold for one of the targets, so that it must not name them.
    spent: BTreeSet<EventId>,
}

/// Whether we rank as high as every unlifted ban of `key`.
pub(super) fn may_unban(view: &View, key: MemberKey) -> bool {
    let log = view.authority();
    log.unlifted_bans(key).all(|ban| log.event_rank(ban.id()) <= Some(log.rank(view.me())))
}

fn lifted_by_another(
    view: &View,
    ban: EventId,
    key: MemberKey,
    undone: &BTreeSet<EventId>,
) -> bool {
    let log = view.authority();
    log.events().any(|event| {
        lifts(event, key)
            && !undone.contains(&event.id())
            && counts(view, event)
            && log.in_past(ban, event.id())
    })
}
