//! To which entries an account owes its place in the community, a private channel or a role.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_client::View;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Field, Value};
use folkmoot_protocol::ids::{EventId, MemberKey, RoleId, Scope};

use super::{counts, targets};

/// The admissions that no removal has answered, oldest first.
pub(super) fn since_last_removal(log: &Authority, scope: Scope, key: MemberKey) -> Vec<EventId> {
    let removals = log.removals(scope, key);
    let admissions = log.admissions(scope, key).into_iter().map(|admission| admission.id());
    admissions.filter(|&id| removals.iter().all(|each| log.in_past(each.event.id(), id))).collect()
}

/// Those who got a role while it was open by the `undone` entries alone, and from whom we may take it.
///
/// A steward's answer to a pick looks just like a gift, so that is everyone who got it then. With them go those who were demoted
/// then, since a demotion takes only closed roles.
pub(super) fn came_while_opened_by(
    view: &View,
    undone: &BTreeSet<EventId>,
) -> BTreeMap<RoleId, Vec<MemberKey>> {
    let log = view.authority();
    let mut switches = BTreeMap::<RoleId, Vec<(EventId, bool)>>::new();
    let mut came = BTreeMap::<RoleId, Vec<MemberKey>>::new();
    for event in log.events().filter(|event| counts(view, event)) {
        match event.action() {
            Action::Edit { edits } => {
                for edit in edits {
                    if let Field::RoleOpen(role) = edit.field {
                        let opens = edit.value == Value::Flag(true);
                        switches.entry(role).or_default().push((event.id(), opens));
                    }
                }
            }
            Action::Admit { scope, .. } if let Some(role) = scope.role() => {
                came.entry(role).or_default().extend(targets(event.action()))
            }
            _ => {}
        }
    }
    switches.retain(|_, all| all.iter().any(|(id, opens)| *opens && undone.contains(id)));
    came.retain(|&role, keys| {
        let Some(switches) = switches.get(&role) else { return false };
        let was_opened_for = |admission: &EventId| {
            let mut before = switches.iter().rev().filter(|(id, _)| log.in_past(*id, *admission));
            let is_open = before.clone().next().is_some_and(|(_, opens)| *opens);
            is_open && before.find(|(id, _)| !undone.contains(id)).is_none_or(|(_, opens)| !opens)
        };
        let was_demoted_then = |key| {
            // A resignation takes only the roles that its signer gave herself.
            let is_own_gift =
                log.admissions(role.scope(), key).last().is_some_and(|it| it.signer() == key);
            let answers_resignation = |ending| {
                log.events_by(&[key])
                    .any(|it| *it.action() == Action::Resign && log.in_past(it.id(), ending))
            };
            let mut endings = log.term_endings(key).flatten().filter(was_opened_for);
            log.terms(key).is_empty()
                && endings.any(|ending| is_own_gift || !answers_resignation(ending))
        };
        keys.retain(|&key| {
            log.is_member(role.scope(), key)
                && view.may_take(role, key)
                && (was_demoted_then(key)
                    || since_last_removal(log, role.scope(), key).iter().all(was_opened_for))
        });
        !keys.is_empty()
    });
    came
}
