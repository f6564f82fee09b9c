//! Who got in, or got a role, only because a thief had opened the way. Honest stewards answer those too, and their admissions stand.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Edit, Field, Value};
use folkmoot_protocol::ids::{EventId, InviteId, MemberKey, RoleId, Scope};

use super::rules;
use crate::StaffCommand;

/// The members who are in only by an invite that a thief made or opened, or past a lockdown that he lifted. Admissions in the past
/// of `judged` stand.
pub fn members(authority: &Authority, judged: Option<EventId>) -> BTreeSet<MemberKey> {
    let guests = in_only_by(authority, judged, is_his_doing(authority)).remove(&Scope::Community);
    guests.unwrap_or_default()
}

/// Tells whether an event admitted to the community by a way that a thief had opened.
pub fn is_his_doing(authority: &Authority) -> impl Fn(&ControlEvent) -> bool {
    let is_fallen_pardon = |event: &&ControlEvent| {
        !pardoned_by(event).is_empty() && authority.event_rank(event.id()).is_none()
    };
    let pardons = Vec::from_iter(authority.events().map(AsRef::as_ref).filter(is_fallen_pardon));
    move |admission| match *admission.action() {
        Action::Admit { scope: Scope::Community, invite: Some(invite), .. } => {
            Before { authority, admission }.has_opened_invite(invite, &pardons)
        }
        _ => false,
    }
}

/// Those who hold a role only by having got it while a thief had opened it.
pub fn picks(
    authority: &Authority,
    judged: Option<EventId>,
) -> BTreeMap<Scope, BTreeSet<MemberKey>> {
    in_only_by(authority, judged, |admission| is_pick(authority, admission))
}

/// Whether an event gave a role while a thief had opened it.
pub fn is_pick(authority: &Authority, admission: &ControlEvent) -> bool {
    let Action::Admit { scope, .. } = admission.action() else { return false };
    scope.role().is_some_and(|role| Before { authority, admission }.has_opened_role(role))
}

pub fn take_back(
    picks: BTreeMap<Scope, BTreeSet<MemberKey>>,
) -> impl Iterator<Item = StaffCommand> {
    picks.into_iter().map(|(scope, holders)| StaffCommand::Kick {
        scope,
        targets: Vec::from_iter(holders),
        reason: "got it while a stolen key had opened it".into(),
    })
}

/// For each scope, the members all of whose present admissions pass `test`. The owner is never one.
fn in_only_by(
    authority: &Authority,
    judged: Option<EventId>,
    test: impl Fn(&ControlEvent) -> bool,
) -> BTreeMap<Scope, BTreeSet<MemberKey>> {
    let is_judged = |id| judged.is_some_and(|judged| authority.in_past(id, judged));
    let passing =
        Vec::from_iter(authority.events().filter(|event| !is_judged(event.id()) && test(event)));
    let ids = BTreeSet::from_iter(passing.iter().map(|event| event.id()));
    let mut found = BTreeMap::<_, BTreeSet<_>>::new();
    for (scope, members) in passing.iter().filter_map(|event| event.action().admitted()) {
        for member in members {
            if authority.is_member(scope, member)
                && authority.owner() != Some(member)
                && rules::present_admissions(authority, scope, member)
                    .all(|it| ids.contains(&it.id()))
            {
                found.entry(scope).or_default().insert(member);
            }
        }
    }
    found
}

fn is_take(event: &ControlEvent) -> bool {
    matches!(event.action(), Action::Succeed { bans, .. } if !bans.is_empty())
}

fn pardoned_by(event: &ControlEvent) -> &[MemberKey] {
    match event.action() {
        Action::Unban { targets } => targets,
        Action::Grant { to, .. } => std::slice::from_ref(to),
        _ => &[],
    }
}

/// The past of an admission.
struct Before<'a> {
    authority: &'a Authority,
    admission: &'a ControlEvent,
}

impl Before<'_> {
    fn has_opened_invite(&self, invite: InviteId, pardons: &[&ControlEvent]) -> bool {
        let (expiry, most_uses) = (Field::InviteExpiry(invite), Field::InviteMaxUses(invite));
        let approval = Field::InviteNeedsApproval(invite);
        let is_his = |field| self.thiefs_edits(field).next().is_some();
        let would_bar = |field| match (field, self.honest_value(field)) {
            (Field::InviteExpiry(_), None) | (_, Some(Value::Flag(true))) => true,
            (Field::InviteExpiry(_), Some(&Value::Number(at @ 1..))) => at <= self.admission.at(),
            (Field::InviteMaxUses(_), Some(&Value::Number(most @ 1..))) => {
                self.authority.invite_uses(invite) > most
            }
            (Field::Lockdown, Some(Value::Number(1..))) => true,
            _ => false,
        };
        [expiry, most_uses, approval, Field::InviteRevoked(invite), Field::Lockdown]
            .into_iter()
            .any(|field| is_his(field) && would_bar(field))
            || self.has_got_past_bans(invite, pardons)
    }

    fn has_opened_role(&self, role: RoleId) -> bool {
        let field = Field::RoleOpen(role);
        let opening = Edit { field, value: Value::Flag(true) };
        let opens = |event: &ControlEvent| matches!(event.action(), Action::Edit { edits } if edits.contains(&opening));
        self.thiefs_edits(field).any(opens) && self.honest_value(field) != Some(&opening.value)
    }

    /// Whether bans had [closed](super::invites::is_held_by_the_banned) an invite, and he had lifted each or reopened the invite after it.
    fn has_got_past_bans(&self, invite: InviteId, pardons: &[&ControlEvent]) -> bool {
        let authority = self.authority;
        let his = Vec::from_iter(pardons.iter().filter(|pardon| self.is_thiefs(pardon)));
        let reopenings = Vec::from_iter(self.thiefs_edits(Field::InviteNeedsApproval(invite)));
        if reopenings.is_empty() && his.is_empty()
            || !matches!(self.honest_value(Field::InviteMaxUses(invite)), Some(Value::Number(1..)))
        {
            return false;
        }
        let mut edits = authority.edits(Field::InviteNeedsApproval(invite), None).map(|(_, id)| id);
        let reopened = edits.find(|&edit| authority.in_past(edit, self.admission.id()));
        let made = authority.first_edit(Field::InviteExpiry(invite)).map(|edit| edit.id());
        let Some(opened) = reopened.or(made) else { return false };
        let once_members = authority
            .banned()
            .filter(|&key| !authority.admissions(Scope::Community, key).is_empty());
        let bans = once_members
            .flat_map(|key| authority.unlifted_bans(key).map(move |ban| (key, ban.id())));
        let closing = Vec::from_iter(bans.filter(|&(_, ban)| {
            authority.in_past(ban, self.admission.id()) && !authority.in_past(ban, opened)
        }));
        let was_lifted = |&(key, ban): &(MemberKey, EventId)| {
            let pardons = his.iter().copied().filter(|it| pardoned_by(it).contains(&key));
            pardons.chain(&reopenings).any(|it| authority.in_past(ban, it.id()))
        };
        !closing.is_empty() && closing.iter().all(was_lifted)
    }

    /// What a field was by the edits that still count.
    fn honest_value(&self, field: Field) -> Option<&Value> {
        let mut edits = self.authority.edits(field, None);
        edits
            .find(|&(_, edit)| self.authority.in_past(edit, self.admission.id()))
            .map(|(value, _)| value)
    }

    /// The thief's edits of a field that nobody had yet replaced.
    fn thiefs_edits(&self, field: Field) -> impl Iterator<Item = &ControlEvent> {
        let authority = self.authority;
        let is_replaced = move |edit: &ControlEvent| {
            authority.all_edits(field).any(|later| {
                authority.in_past(edit.id(), later.id())
                    && authority.in_past(later.id(), self.admission.id())
            })
        };
        authority.all_edits(field).filter(move |edit| self.is_thiefs(edit) && !is_replaced(edit))
    }

    /// Whether an event fell with a thief, and still counted for the admission's signer.
    fn is_thiefs(&self, event: &ControlEvent) -> bool {
        let (authority, admission) = (self.authority, self.admission.id());
        // A second take undoes the work of the first one's heir too, and bans her if she was a thief.
        let is_an_heirs = |event: &ControlEvent| {
            let reign = event.under().and_then(|id| authority.event(id));
            Some(event.signer()) == authority.owner()
                || !authority.is_banned(event.signer()) && reign.is_some_and(|it| is_take(it))
        };
        let mut chain =
            rules::with_grants(authority, event.id()).filter_map(|id| authority.event(id));
        authority.in_past(event.id(), admission)
            && chain.all(|each| !is_an_heirs(each))
            && rules::ended_term(authority, event).is_some_and(|(_, ending)| {
                is_take(ending) && !authority.in_past(ending.id(), admission)
            })
    }
}
