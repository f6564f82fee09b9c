//! Which members are kept from the keys of earlier epochs, and so need a new epoch before they can read anything.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Edit, Field, Permissions, Value};
use folkmoot_protocol::ids::{InviteId, MemberKey, Scope};
use folkmoot_protocol::keys;

use super::fold::Fold;
use super::rules;

/// Whether a member is handed the keys of epochs from before they last joined.
pub fn gets_history(authority: &Authority, member: MemberKey) -> bool {
    withheld_by(authority, member).next().is_none()
}

/// Whether someone has been let into `scope` to whom its current key may not be delivered.
pub fn has_any_left_out(authority: &Authority, scope: Scope) -> bool {
    leaves_out(authority, scope, authority.admissions_since_epoch(scope))
}

/// Whether a member can read nothing of the community until its next epoch.
pub fn awaits_epoch(authority: &Authority, member: MemberKey) -> bool {
    let (scope, epoch) = (Scope::Community, authority.epoch(Scope::Community));
    let admissions = authority.admissions(scope, member);
    let is_since = |event: &&Arc<ControlEvent>| {
        epoch.is_some_and(|epoch| !authority.in_past(event.id(), epoch))
    };
    (admissions.len() > 1 || !gets_history(authority, member))
        && leaves_out(authority, scope, admissions.into_iter().filter(is_since))
}

/// The admissions for which [`is_half_done`] holds. They are not listed until the log has been read: on the way every admission
/// is newer than the epoch for a moment, and each of its members would be looked up.
#[derive(Debug, Default)]
pub struct HalfDone(Option<Vec<Arc<ControlEvent>>>);

impl HalfDone {
    pub fn follow(&mut self, fold: &Fold) {
        match &mut self.0 {
            _ if !fold.is_informed() => self.0 = None,
            Some(_) if !fold.news.in_fold() => {}
            Some(all) if !fold.news.revised => {
                all.extend(fold.news.placed.iter().cloned());
                all.retain(|event| is_half_done(&fold.authority, event));
            }
            _ => self.0 = Some(Self::find(&fold.authority).cloned().collect()),
        }
    }

    pub fn has_any(&self, authority: &Authority) -> bool {
        self.0.as_ref().map_or_else(|| Self::find(authority).next().is_some(), |it| !it.is_empty())
    }

    fn find(authority: &Authority) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let since = authority.admissions_since_epoch(Scope::Community);
        since.filter(|event| is_half_done(authority, event))
    }
}

/// Whether an admission needs a rotation that its signer owes. Nothing is sealed meanwhile, since the newcomer could never read it.
/// Someone who may not rotate leaves such admissions to a steward, and cannot stop a community by making one up.
pub fn is_half_done(authority: &Authority, event: &Arc<ControlEvent>) -> bool {
    takes_epoch(authority, event) && rules::may(authority, event.signer(), Permissions::ROTATE)
}

/// Whether an event has let someone into the community to whom its current key may not be delivered. It is quick where none is.
fn takes_epoch(authority: &Authority, event: &Arc<ControlEvent>) -> bool {
    let Some((Scope::Community, mut members)) = event.action().admitted() else { return false };
    authority.epoch(Scope::Community).is_some_and(|epoch| !authority.in_past(event.id(), epoch))
        && authority.event_rank(event.id()).is_some()
        && (rules::withholds_history(authority, invite_of(event))
            || members.any(|member| rules::round(authority, member) > 0))
        && leaves_out(authority, Scope::Community, [event])
}

/// The same as [`has_any_left_out`], of those whom `events` let in.
pub fn leaves_out<'a>(
    authority: &Authority,
    scope: Scope,
    events: impl IntoIterator<Item = &'a Arc<ControlEvent>>,
) -> bool {
    let Some(audience) = authority.epoch(scope).and_then(|epoch| authority.audience(epoch)) else {
        return false;
    };
    events.into_iter().any(|event| {
        // Whoever was let in before history was withheld has been given the key.
        let is_later = |field| {
            authority.edition(field).is_some_and(|(value, edit)| {
                *value == Value::Flag(true) && authority.in_past(event.id(), edit)
            })
        };
        let admitted = event.action().admitted().filter(|(to, _)| *to == scope);
        admitted.into_iter().flat_map(|(_, members)| members).any(|member| {
            let history = || withheld_by(authority, member).all(is_later);
            authority.is_member(scope, member)
                && !keys::may_deliver(authority, &audience, member, history())
        })
    })
}

/// The settings that keep history from a member: the community's, and that of their invite.
fn withheld_by(authority: &Authority, member: MemberKey) -> impl Iterator<Item = Field> {
    let admission = rules::present_admissions(authority, Scope::Community, member).next();
    // Whoever is let back in without an invite keeps the terms of their last one.
    let invite = admission.and_then(|admission| {
        invite_of(admission).or_else(|| {
            let all = authority.admissions(Scope::Community, member).into_iter();
            all.take_while(|each| each.id() != admission.id())
                .filter_map(|each| invite_of(each))
                .last()
        })
    });
    // An edit under which they came in opens nothing by turning void. It takes a later decision to do that.
    let came_in_under = move |field| {
        authority.all_edits(field).any(|event| {
            let set = Edit { field, value: Value::Flag(true) };
            matches!(event.action(), Action::Edit { edits } if edits.contains(&set))
                && admission.is_some_and(|admission| authority.in_past(event.id(), admission.id()))
                && !authority
                    .edits(field, None)
                    .any(|(_, later)| authority.in_past(event.id(), later))
        })
    };
    let fields =
        invite.map(Field::InviteWithholdsHistory).into_iter().chain([Field::WithholdHistory]);
    fields.filter(move |&field| rules::flag(authority, field) || came_in_under(field))
}

fn invite_of(event: &ControlEvent) -> Option<InviteId> {
    match *event.action() {
        Action::Admit { invite, .. } => invite,
        _ => None,
    }
}
