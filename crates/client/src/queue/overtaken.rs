//! What a device had seen of the log, and which later events settle what a staff command is about.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::{Action, ControlEvent, Field, Value};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::limits::MAX_BATCH;

use crate::core::Core;
use crate::log::fold::Fold;
use crate::log::{roles, rules};
use crate::signing::actions::only_takes_away;
use crate::signing::{confirmation, former_staff_among, removals, steps};
use crate::{Setting, StaffCommand, View};

/// The control events that an item's author had taken into account.
#[derive(Debug, Clone)]
pub struct Known {
    /// The newest events when the command was given, and the parents of any that may be discarded. Their past is known too.
    heads: Vec<EventId>,
    /// Events that were signed since for earlier commands of the same queue. Their past is not.
    own: Vec<EventId>,
}

codec_struct!(Known { heads, own });

impl Known {
    pub fn now(authority: &Authority) -> Self {
        Self { heads: authority.heads().collect(), own: Vec::new() }
    }

    pub fn only(heads: impl IntoIterator<Item = EventId>) -> Self {
        Self { heads: heads.into_iter().collect(), own: Vec::new() }
    }

    pub fn newest_date(&self, authority: &Authority) -> Option<u64> {
        self.heads.iter().filter_map(|&head| Some(authority.event(head)?.at())).max()
    }

    /// What the signer of these events knew. They are all of one device, in the order of signing.
    pub fn by_signer_of<'a>(events: impl IntoIterator<Item = &'a ControlEvent>) -> Self {
        let mut known = Self { heads: Vec::new(), own: Vec::new() };
        for event in events {
            known.heads.extend(event.parents().iter().filter(|parent| !known.own.contains(parent)));
            known.own.push(event.id());
        }
        known
    }

    /// Names the parents of the `unsaved` events that are known, since a discarded event no longer leads to its past.
    /// Says whether any was new.
    pub fn anchor<'a>(
        &mut self,
        authority: &Authority,
        unsaved: impl Iterator<Item = &'a Arc<ControlEvent>>,
    ) -> bool {
        let known = unsaved.filter(|event| self.is_under_heads(authority, event.id()));
        let mut parents = BTreeSet::from_iter(known.flat_map(|event| event.parents()).copied());
        self.heads.iter().for_each(|head| _ = parents.remove(head));
        self.heads.extend(&parents);
        !parents.is_empty()
    }

    /// Whether a part of its past is nowhere, so that nobody can tell which decisions came later.
    pub fn is_lost(&self, authority: &Authority) -> bool {
        !self.heads.iter().all(|&head| authority.is_placed(head))
    }

    /// Whether any part of `command` would overrule a later decision.
    pub fn is_overtaken(&self, core: &Core, fold: &Fold, command: &StaffCommand) -> bool {
        self.overtaken_by(core, fold, command).is_some()
            || !self.spared(core, fold, command).is_empty()
    }

    /// Whether `action` ends a term under which someone has since been removed or restricted. Signed anew, it leaves that standing.
    pub fn would_void_a_removal(&self, authority: &Authority, action: &Action) -> bool {
        let targets = former_staff_among(authority, action);
        let is_theirs = |event: &ControlEvent| {
            let mut chain =
                rules::with_grants(authority, event.id()).filter_map(|id| authority.event(id));
            chain.any(|each| targets.contains(&each.signer()))
        };
        !targets.is_empty()
            && self.candidates(authority).chain(authority.waiting()).any(|event| {
                (event.action().is_removal() || confirmation::is_needed(event))
                    && !self.includes(authority, event.id())
                    && is_theirs(event)
            })
    }

    /// Says whether it was new.
    pub fn add_own(&mut self, event: EventId) -> bool {
        let is_new = !self.own.contains(&event);
        self.own.extend(is_new.then_some(event));
        is_new
    }

    pub(super) fn includes(&self, authority: &Authority, event: EventId) -> bool {
        self.own.contains(&event) || self.is_under_heads(authority, event)
    }

    /// At least the placed events that were not known, the last placed first.
    fn candidates<'a>(
        &self,
        authority: &'a Authority,
    ) -> impl Iterator<Item = &'a Arc<ControlEvent>> + use<'a> {
        let furthest = self.heads.iter().copied().max_by_key(|&head| authority.offset(head));
        authority.events_outside(furthest.unwrap_or(authority.community().genesis()))
    }

    fn is_under_heads(&self, authority: &Authority, event: EventId) -> bool {
        self.heads.iter().any(|&head| head == event || authority.in_past(event, head))
    }

    /// The later events that count and pass `test`, newest first.
    pub fn later<'a>(
        &'a self,
        authority: &'a Authority,
        test: impl Fn(&ControlEvent) -> bool,
    ) -> impl Iterator<Item = &'a ControlEvent> {
        self.candidates(authority).map(AsRef::as_ref).filter(move |event| {
            test(event)
                && authority.event_rank(event.id()).is_some()
                && !self.includes(authority, event.id())
        })
    }

    /// Whether a later edit has given another channel or role the name that `field` is to get.
    pub(super) fn has_lost_name(&self, view: &View, (field, name): (Field, &str)) -> bool {
        let others: Vec<_> = match field {
            Field::ChannelName(_) => {
                view.channels().into_iter().map(|it| (Field::ChannelName(it.id), it.name)).collect()
            }
            _ => {
                let of_members = view.member_roles().into_iter().map(|it| (it.id, it.name));
                let all = view.roles().into_iter().map(|it| (it.id, it.name)).chain(of_members);
                all.map(|(id, name)| (Field::RoleName(id), name)).collect()
            }
        };
        let authority = view.authority();
        others.into_iter().any(|(other, used)| {
            other != field
                && used.to_lowercase() == name.to_lowercase()
                && authority.edition(other).is_some_and(|(_, edit)| !self.includes(authority, edit))
        })
    }

    /// Whether a grant was given to someone who then held more. If they have only got it since, nobody chose to take it away.
    fn was_meant_to_lower(&self, authority: &Authority, command: &StaffCommand) -> bool {
        let &StaffCommand::Grant { to, rank, permissions, .. } = command else { return false };
        authority.grants(to).any(|(grant, endings)| {
            matches!(*grant.action(), Action::Grant { rank: had, permissions: could, .. } if had > rank || !permissions.contains(could))
                && self.includes(authority, grant.id())
                && !endings.into_iter().any(|ending| self.includes(authority, ending))
        })
    }

    /// A later event that has settled what `command` is about.
    pub(super) fn overtaken_by(
        &self,
        core: &Core,
        fold: &Fold,
        command: &StaffCommand,
    ) -> Option<EventId> {
        let is_removal =
            only_takes_away(fold, command) && self.was_meant_to_lower(&fold.authority, command);
        let settles = |event: &ControlEvent| {
            overtakes(fold, event, core.key(), command)
                && (!is_removal || is_by_peer(core, fold, event))
        };
        self.later(&fold.authority, settles).next().map(|event| event.id())
    }

    /// What later decisions have left of a command that names several accounts or settings, or that gives way only to peers.
    pub(super) fn divide(
        &self,
        core: &Core,
        fold: &Fold,
        command: &StaffCommand,
    ) -> Option<Division> {
        let spared = self.spared(core, fold, command);
        if let Some(&by) = spared.values().next() {
            let part =
                |is_spared| removals::only(command, |key| spared.contains_key(key) == is_spared);
            return Some(Division { by, parts: part(true).zip(part(false)) });
        }
        let me = core.key();
        let later = Vec::from_iter(
            self.later(&fold.authority, |event| overtakes(fold, event, me, command)),
        );
        let by = later.first()?.id();
        let is_settled =
            |part: StaffCommand| later.iter().any(|event| overtakes(fold, event, me, &part));
        let parts = match *command {
            StaffCommand::Edit(ref edits) => partition(edits, StaffCommand::Edit, is_settled),
            StaffCommand::Unban(ref keys) => partition(keys, StaffCommand::Unban, is_settled),
            StaffCommand::Restore(ref keys) => partition(keys, StaffCommand::Restore, is_settled),
            StaffCommand::Approve(ref keys) => partition(keys, StaffCommand::Approve, is_settled),
            StaffCommand::Decline(ref keys) => partition(keys, StaffCommand::Decline, is_settled),
            StaffCommand::AddToChannel { channel, ref members } => partition(
                members,
                |members| StaffCommand::AddToChannel { channel, members },
                is_settled,
            ),
            StaffCommand::GiveRole { role, ref members } => {
                partition(members, |members| StaffCommand::GiveRole { role, members }, is_settled)
            }
            StaffCommand::Revoking { ref removal, ref edits } => {
                steps::revocation(&fold.authority, me, removal, edits)
                    .filter(|edits| self.overtaken_by(core, fold, edits).is_none())
                    .map(|edits| ((**removal).clone(), edits))
            }
            _ => None,
        };
        parts.map(|parts| Division { by, parts: Some(parts) })
    }

    /// The targets of a removal whom an equal or a senior has since decided to keep, each with that decision.
    pub fn spared(
        &self,
        core: &Core,
        fold: &Fold,
        command: &StaffCommand,
    ) -> BTreeMap<MemberKey, EventId> {
        let decides = |event: &ControlEvent| {
            !reconsidered(event, core.key(), command).is_empty()
                && !may_answer_a_pick(&fold.authority, event)
        };
        let mut spared = BTreeMap::new();
        for event in self.later(&fold.authority, decides) {
            let kept = reconsidered(event, core.key(), command).into_iter().filter(|&target| {
                let is_back = fold.authority.is_member(Scope::Community, target);
                let is_approved_by_a_peer = || {
                    rules::present_admissions(&fold.authority, Scope::Community, target)
                        .any(|admission| is_by_peer(core, fold, admission))
                };
                // A removal is a decision to keep someone only once staff have let them back in. After a kick, no steward does unasked.
                match event.action() {
                    Action::Kick { .. } => {
                        is_back && (is_by_peer(core, fold, event) || is_approved_by_a_peer())
                    }
                    Action::Ban { .. } => is_back && is_by_peer(core, fold, event),
                    _ => is_by_peer(core, fold, event),
                }
            });
            spared.extend(kept.map(|target| (target, event.id())));
        }
        spared
    }
}

#[derive(Debug)]
pub(super) struct Division {
    /// One of the decisions.
    pub by: EventId,
    /// The part that is settled and the rest, unless all of it is settled.
    pub parts: Option<(StaffCommand, StaffCommand)>,
}

/// The commands for the settled `items` and for the rest, if there are some of each.
fn partition<T: Clone>(
    items: &[T],
    command: impl Fn(Vec<T>) -> StaffCommand,
    is_settled: impl Fn(StaffCommand) -> bool,
) -> Option<(StaffCommand, StaffCommand)> {
    let (settled, rest): (Vec<_>, Vec<_>) =
        items.iter().cloned().partition(|item| is_settled(command(vec![item.clone()])));
    (!settled.is_empty() && !rest.is_empty()).then(|| (command(settled), command(rest)))
}

/// Whether an event has our rank or a higher one. Nobody whom we can remove has that, nor anyone whom they appoint.
fn is_by_peer(core: &Core, fold: &Fold, event: &ControlEvent) -> bool {
    fold.authority.event_rank(event.id()) >= Some(fold.authority.rank(core.key()))
}

/// Whether it gives a role that was open. Stewards do that unasked, so a target could bring it about.
fn may_answer_a_pick(authority: &Authority, event: &ControlEvent) -> bool {
    let Action::Admit { scope, .. } = event.action() else { return false };
    let edits =
        scope.role().into_iter().flat_map(|role| authority.edits(Field::RoleOpen(role), None));
    let mut earlier = edits.filter(|&(_, edit)| authority.in_past(edit, event.id()));
    earlier.next().is_some_and(|(value, _)| *value == Value::Flag(true))
}

/// The targets of a removal on whom `event` is another decision.
///
/// An admission to the community is none, since stewards sign those unasked for whoever leaves and comes back.
fn reconsidered(event: &ControlEvent, me: MemberKey, command: &StaffCommand) -> Vec<MemberKey> {
    use StaffCommand::{Ban, Demote, Dismiss, Kick, Resign, Revoking};
    let among = |targets: &[MemberKey], decided: &[MemberKey]| {
        Vec::from_iter(decided.iter().copied().filter(|key| targets.contains(key)))
    };
    match (command, event.action()) {
        (Revoking { removal, .. }, _) => reconsidered(event, me, removal),
        (Ban { targets, .. }, Action::Unban { targets: pardoned }) => among(targets, pardoned),
        (
            Ban { targets, .. } | Kick { scope: Scope::Community, targets, .. },
            Action::Grant { to, .. },
        ) => among(targets, &[*to]),
        (
            Kick { scope: Scope::Community, targets, .. },
            Action::Kick { scope: Scope::Community, targets: removed, left: false, .. }
            | Action::Ban { targets: removed, .. },
        ) => among(targets, removed),
        (
            Kick { scope: scope @ Scope::Channel(_), targets, .. },
            Action::Admit { scope: admitted_to, members, .. },
        ) if scope == admitted_to => {
            among(targets, &Vec::from_iter(members.iter().map(|each| each.member)))
        }
        (Demote(target) | Dismiss(target), Action::Grant { to, .. }) => among(&[*target], &[*to]),
        (Resign, Action::Grant { to, .. }) => among(&[me], &[*to]),
        _ => Vec::new(),
    }
}

/// A command that takes something away is overtaken only by the author's own signature of it, so that its target cannot
/// make it lapse. One that gives or sets something gives way to anyone's decision on the same account or setting.
fn overtakes(fold: &Fold, event: &ControlEvent, me: MemberKey, command: &StaffCommand) -> bool {
    let (action, is_mine) = (event.action(), event.signer() == me);
    // Short lists may share an event. A long one is signed in full batches, all at once.
    let is_batch_of = |batch: &[MemberKey], all: &[MemberKey]| {
        let is_part = || batch.len() == MAX_BATCH && batch.iter().all(|key| all.contains(key));
        is_mine && (all.iter().all(|key| batch.contains(key)) || is_part())
    };
    match (command, action) {
        (StaffCommand::Revoking { removal, .. }, _) => overtakes(fold, event, me, removal),
        (
            StaffCommand::Ban { targets, purge, .. },
            Action::Ban { targets: batch, purge: has_purged, .. },
        ) => has_purged >= purge && is_batch_of(batch, targets),
        (
            StaffCommand::Kick { scope, targets, .. },
            Action::Kick { scope: signed, targets: batch, left: false, .. },
        ) => scope == signed && is_batch_of(batch, targets),
        (
            StaffCommand::Demote(member) | StaffCommand::Dismiss(member),
            Action::Demote { target },
        ) => is_mine && member == target,
        (StaffCommand::Resign, Action::Resign) => is_mine,
        (StaffCommand::Invite(_), Action::Edit { edits }) => {
            is_mine && edits.iter().any(|edit| matches!(edit.field, Field::InviteExpiry(_)))
        }
        (StaffCommand::SealedEdit(ours), Action::Edit { edits }) => {
            edits.iter().any(|edit| ours.iter().any(|our| our.field == edit.field))
        }
        // A ban closes the invites, and is newer than the decision to open one.
        (StaffCommand::Edit(settings), _) if action.is_ban() && !action.removed().is_empty() => {
            settings
                .iter()
                .any(|edit| matches!(edit, (Field::InviteNeedsApproval(_), Setting::Flag(false))))
        }
        (StaffCommand::Edit(settings), Action::Edit { edits }) => {
            edits.iter().any(|edit| settings.iter().any(|(field, _)| *field == edit.field))
        }
        (
            StaffCommand::Approve(members) | StaffCommand::Decline(members),
            Action::Edit { edits },
        ) => {
            let is_declined =
                |field| members.iter().any(|&member| field == Field::Declined(member));
            edits.iter().any(|edit| is_declined(edit.field))
        }
        (
            StaffCommand::Unban(members)
            | StaffCommand::Restore(members)
            | StaffCommand::Approve(members)
            | StaffCommand::Decline(members),
            _,
        ) => decides_on(action, Scope::Community, members),
        (StaffCommand::Grant { to, .. }, _) => decides_on(action, Scope::Community, &[*to]),
        (StaffCommand::AddToChannel { channel, .. }, Action::Edit { edits }) => {
            edits.iter().any(|edit| edit.field == Field::ChannelDeleted(*channel))
        }
        (StaffCommand::AddToChannel { channel, members }, _) => {
            decides_on(action, channel.scope(), members)
        }
        // It would have taken a closed role too.
        (StaffCommand::GiveRole { role, members }, Action::Demote { target }) => {
            members.contains(target) && !roles::is_open(&fold.authority, *role)
        }
        (StaffCommand::GiveRole { role, members }, _) => decides_on(action, role.scope(), members),
        _ => false,
    }
}

/// Whether `action` changes the membership in `scope`, or the role, of any of `accounts`.
fn decides_on(action: &Action, scope: Scope, accounts: &[MemberKey]) -> bool {
    let any_of = |targets: &[MemberKey]| targets.iter().any(|target| accounts.contains(target));
    match action {
        Action::Grant { to: target, .. } | Action::Demote { target } => {
            scope == Scope::Community && accounts.contains(target)
        }
        Action::Admit { scope: admitted_to, members, .. } => {
            *admitted_to == scope && members.iter().any(|each| accounts.contains(&each.member))
        }
        Action::Kick { scope: kicked_from, targets, .. } => {
            [scope, Scope::Community].contains(kicked_from) && any_of(targets)
        }
        Action::Ban { targets, .. } | Action::Unban { targets } => any_of(targets),
        Action::Succeed { bans, .. } => any_of(bans),
        _ => false,
    }
}

/// Whether an event of the member's own could be taken to have overtaken a command that was queued behind it.
pub fn bears_on(fold: &Fold, event: &ControlEvent, me: MemberKey, command: &StaffCommand) -> bool {
    use StaffCommand::{Dismiss, Edit, Grant};
    // A demotion, a lowering or the change of a staff role may take a member role among its steps.
    let gives_a_role =
        matches!(event.action(), Action::Admit { scope, .. } if scope.role().is_some());
    gives_a_role && matches!(command, Dismiss(_) | Grant { .. } | Edit(_))
        || overtakes(fold, event, me, command)
        || !reconsidered(event, me, command).is_empty()
}

/// Whether the log already says what a command would have it say.
pub(super) fn is_in_force(view: &View, command: &StaffCommand) -> bool {
    let authority = view.authority();
    let are_in = |scope, keys: &[MemberKey], is_in| {
        keys.iter().all(|&key| authority.is_member(scope, key) == is_in)
    };
    match command {
        StaffCommand::Ban { targets, purge, .. } => {
            targets.iter().all(|&key| authority.is_banned(key) && (!purge || view.is_purged(key)))
        }
        StaffCommand::Unban(targets) | StaffCommand::Restore(targets) => {
            !targets.iter().any(|&key| authority.is_banned(key))
        }
        StaffCommand::Kick { scope, targets, .. } => are_in(*scope, targets, false),
        StaffCommand::Approve(members) => are_in(Scope::Community, members, true),
        StaffCommand::AddToChannel { channel, members } => {
            rules::channel_exists(authority, *channel) && are_in(channel.scope(), members, true)
        }
        StaffCommand::GiveRole { role, members } => are_in(role.scope(), members, true),
        StaffCommand::Demote(target) | StaffCommand::Dismiss(target) => {
            authority.terms(*target).is_empty()
        }
        StaffCommand::Resign => !authority.has_powers(view.me()),
        &StaffCommand::Grant { to, rank, permissions, role } => matches!(
            &authority.terms(to)[..],
            [term] if (term.rank, term.permissions, term.role) == (rank, permissions, role)
        ),
        // A ban closes an invite without an edit, so its reopening may be needed though the field says so already.
        StaffCommand::Edit(edits) => edits.iter().all(|(field, setting)| {
            !matches!(field, Field::InviteNeedsApproval(_))
                && view.setting(*field).as_ref() == Some(setting)
        }),
        _ => false,
    }
}
