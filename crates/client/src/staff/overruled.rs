//! Signing a decision of ours again once an older one has overruled it.
//!
//! The older one may have lain on a relay that was out of reach. Neither event has seen the other, and the fold reads no dates, so
//! it can win. Another's demotion or removal always stands: it may have had a reason that we never heard of.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Edit, Field};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{DECISIONS_UPHELD, RESUME_SLACK_S};
use crate::log::fold::Fold;
use crate::queue::Known;
use crate::signing::actions::check;
use crate::signing::removals;
use crate::{StaffCommand, View};

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Overruled {
    #[default]
    None,
    Possible,
    /// The relays must be read first, since another device of ours may have seen to it.
    Likely,
}

impl Overruled {
    pub fn note_news(&mut self, core: &Core, fold: &Fold) {
        let (authority, me) = (&*fold.authority, core.key());
        let is_contested = |edit: &Edit, event: &ControlEvent| {
            let earlier =
                authority.edits(edit.field, None).filter_map(|(_, id)| authority.event(id));
            let mut unseen = earlier.take_while(|each| !authority.in_past(each.id(), event.id()));
            unseen.any(|each| each.signer() == me)
        };
        let may_overrule = |event: &ControlEvent| match event.action() {
            Action::Edit { edits } => edits.iter().any(|edit| is_contested(edit, event)),
            Action::Grant { .. } => true,
            _ => event.signer() == me,
        };
        let is_late = |at: u64| at.saturating_add(RESUME_SLACK_S) < core.io.unix_s();
        if fold.news.in_fold()
            && authority.has_powers(me)
            && (fold.news.revised
                || fold.news.placed.iter().any(|event| is_late(event.at()) && may_overrule(event)))
        {
            *self = Self::Possible;
        }
    }

    /// The commands that put our decisions back in force. `ready` says that we are caught up with a quorum.
    pub fn remedies(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        ready: bool,
    ) -> Vec<StaffCommand> {
        if *self == Self::Possible && fold.is_settled() || *self == Self::Likely && ready {
            let remedies = remedies(core, fold, keys);
            if ready || remedies.is_empty() {
                *self = Self::None;
                return remedies;
            }
            *self = Self::Likely;
        }
        if *self == Self::Likely {
            core.net.attend(&core.io);
        }
        Vec::new()
    }
}

/// What one of our events was to do to one account or setting, and the older events that keep it from that.
struct Loss {
    action: Action,
    to: Vec<EventId>,
}

fn remedies(core: &Core, fold: &Fold, keys: &Keys) -> Vec<StaffCommand> {
    let (authority, mut remedies) = (&*fold.authority, Vec::new());
    let oldest = core.io.unix_s().saturating_sub(DECISIONS_UPHELD.as_secs());
    let recent = authority.events_by_within(&[core.key()], oldest..=u64::MAX);
    for ours in recent.filter(|event| authority.event_rank(event.id()).is_some()) {
        for Loss { action, to } in losses(authority, ours) {
            let voided = voided_removals(authority, ours).map(|event| (event, event.action()));
            for (event, action) in voided.chain([(&**ours, &action)]) {
                let mut known = Known::by_signer_of([event]);
                to.iter().for_each(|&older| _ = known.add_own(older));
                let command = View::of(core, fold, &keys.keyring).command_for(action);
                let command = command.and_then(|it| less_second_thoughts(authority, event, it));
                remedies.extend(command.filter(|command| {
                    !known.is_overtaken(core, fold, command)
                        && check(core, fold, keys, command).is_ok()
                }));
            }
        }
    }
    remedies
}

/// What is left of the `command` that repeats `event`, after the pardons, admissions and resignations that followed it. Those may
/// have fallen with the same term, and still say what was wanted last.
fn less_second_thoughts(
    authority: &Authority,
    event: &ControlEvent,
    command: StaffCommand,
) -> Option<StaffCommand> {
    let later = || authority.events().filter(|each| authority.in_past(event.id(), each.id()));
    let lets_back = |action: &Action, scope: Scope, target: &MemberKey| match action {
        Action::Unban { targets } => targets.contains(target),
        _ => action
            .admitted()
            .is_some_and(|(to, mut keys)| to == scope && keys.any(|key| key == *target)),
    };
    let scope = match command {
        // If the pardon kept a purge, that edit stands.
        StaffCommand::Unban(targets) => return Some(StaffCommand::Restore(targets)),
        StaffCommand::Grant { to, .. } => {
            let has_resigned =
                later().any(|it| it.signer() == to && *it.action() == Action::Resign);
            return (!has_resigned).then_some(command);
        }
        StaffCommand::Kick { scope, .. } => scope,
        StaffCommand::Ban { .. } => Scope::Community,
        _ => return Some(command),
    };
    removals::only(&command, |target| !later().any(|it| lets_back(it.action(), scope, target)))
}

/// The kicks and bans that fell with the term which `grant` began.
fn voided_removals<'a>(
    authority: &'a Authority,
    grant: &'a ControlEvent,
) -> impl Iterator<Item = &'a ControlEvent> {
    authority.events_by(grant.appointee().as_slice()).map(AsRef::as_ref).filter(
        |event: &&ControlEvent| {
            event.under() == Some(grant.id())
                && event.action().is_removal()
                && authority.event_rank(event.id()).is_none()
                && event
                    .action()
                    .removed()
                    .iter()
                    .all(|&key| authority.grants(key).next().is_none())
        },
    )
}

fn losses(authority: &Authority, ours: &ControlEvent) -> Vec<Loss> {
    let is_older = |other: &ControlEvent| {
        other.at().saturating_add(RESUME_SLACK_S) < ours.at()
            && !authority.in_past(other.id(), ours.id())
            && !authority.in_past(ours.id(), other.id())
    };
    let to_our_own = |action, to: Vec<EventId>| {
        let mut others = to.iter().filter_map(|&id| authority.event(id));
        (!to.is_empty() && others.all(|other| other.signer() == ours.signer() && is_older(other)))
            .then_some(Loss { action, to })
    };
    match *ours.action() {
        Action::Grant { to: holder, .. } => {
            let term = authority.grants(holder).find(|(grant, _)| grant.id() == ours.id());
            Vec::from_iter(term.and_then(|(_, endings)| to_our_own(ours.action().clone(), endings)))
        }
        Action::Unban { ref targets } => Vec::from_iter(targets.iter().filter_map(|&target| {
            let bans = authority.unlifted_bans(target).map(|ban| ban.id());
            to_our_own(Action::Unban { targets: vec![target] }, bans.collect())
        })),
        Action::Admit { scope: scope @ Scope::Channel(_), ref members, .. } => {
            let out = members.iter().filter(|each| !authority.is_member(scope, each.member));
            Vec::from_iter(out.filter_map(|each| {
                let kicks =
                    authority.removals(scope, each.member).into_iter().map(|it| it.event.id());
                let unseen = kicks.filter(|&kick| !authority.in_past(kick, ours.id()));
                let members = vec![*each];
                to_our_own(
                    Action::Admit { scope, invite: None, members, names: None },
                    unseen.collect(),
                )
            }))
        }
        Action::Edit { ref edits } => Vec::from_iter(edits.iter().filter_map(|edit| {
            let (value, winner) = authority.edition(edit.field)?;
            // What relays and servers hold has to move with their lists.
            (!matches!(edit.field, Field::Relays | Field::FileServers)
                && *value != edit.value
                && authority.event_rank(winner) == authority.event_rank(ours.id())
                && is_older(authority.event(winner)?))
            .then(|| Loss { action: Action::Edit { edits: vec![edit.clone()] }, to: vec![winner] })
        })),
        _ => Vec::new(),
    }
}
