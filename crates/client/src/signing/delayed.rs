//! Decisions that were signed, and then did not reach the relays.
//!
//! The fold cannot tell which of two events is the later if neither has seen the other. So a decision that has lain on this device
//! goes out only once it has been compared with a fresh reading of the relays. If it is in doubt it is *suspended*: taken out of the
//! fold with all that we signed after it, so that nothing follows it, cites it or passes it on.

use std::collections::BTreeSet;
use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use super::{Signer, Unsaved};
use crate::core::Core;
use crate::io::Io;
use crate::limits::{FRESH, REFRESH, WATCHED};
use crate::log::fold::Fold;
use crate::log::gate;
use crate::net::Topic;
use crate::record::Key;
use crate::wake::Change;
use crate::{Output, RelayList, Write};

/// Whether a later decision could be overruled by it.
pub(super) fn is_decision(action: &Action) -> bool {
    !matches!(
        action,
        Action::Genesis { .. }
            | Action::Rotate { .. }
            | Action::Merge { .. }
            | Action::Resign
            | Action::Admit { scope: Scope::Community, .. }
    )
}

/// A rescue, or the undoing of a theft. Both are signed without a quorum, which may never answer.
fn is_emergency(action: &Action) -> bool {
    matches!(action, Action::Succeed { bans, .. } if !bans.is_empty())
        || RelayList::set_by(action).is_some_and(|list| !list.lost.is_empty())
}

/// Those whose terms `action` may end. Once it is in the fold they are no longer staff.
pub fn former_staff_among(authority: &Authority, action: &Action) -> Vec<MemberKey> {
    let targets = match action {
        Action::Demote { target } => std::slice::from_ref(target),
        Action::Kick { scope: Scope::Community, targets, .. } | Action::Ban { targets, .. } => {
            targets
        }
        _ => &[],
    };
    targets.iter().copied().filter(|&key| authority.grants(key).next().is_some()).collect()
}

impl Unsaved {
    pub(super) fn is_delayed(&self, core: &Core) -> bool {
        self.sent.is_none()
            && !self.is_suspended
            && (self.is_orphan || is_decision(self.event.action()))
            && self.checked.is_none_or(|checked| checked + WATCHED <= core.io.now)
    }
}

impl Signer {
    /// Nothing new is published while this holds. Before the genesis is saved, nobody else can have decided anything.
    pub fn has_delayed(&self, core: &Core) -> bool {
        self.unsaved.iter().any(|each| each.is_delayed(core))
            && self.is_saved(core.address.community.genesis())
    }

    /// The unsaved removals whose author has stopped waiting.
    pub fn overdue_removals(&self, io: &mut Io) -> Vec<Arc<ControlEvent>> {
        let removals = self.unsaved.iter().filter(|each| each.event.action().is_removal());
        let overdue = removals.filter(|each| each.checked.is_none_or(|it| io.due(it + WATCHED)));
        overdue.map(|each| each.event.clone()).collect()
    }

    pub fn has_emergency(&self) -> bool {
        self.unsaved.iter().any(|each| is_emergency(each.event.action()))
    }

    /// Whether we have what was published by those whose terms a delayed decision ends. They cannot make us wait for long.
    pub fn has_heard_targets(&mut self, core: &mut Core, fold: &Fold) -> bool {
        self.unpublished(core, fold)
            .all(|event| former_staff_among(&fold.authority, event.action()).is_empty())
            || core.net.hearing(Topic::FormerStaff).len() >= core.net.quorum()
            || core.io.due(*self.awaits_targets.get_or_insert(core.io.now) + REFRESH)
    }

    pub fn has_suspended(&self) -> bool {
        self.unsaved.iter().any(|each| each.is_suspended)
    }

    /// A list of relays decides where we read, and a change of owner whom we listen to. So they could hide their own rivals.
    pub fn suspend_what_hides_rivals(&mut self, core: &mut Core, fold: &mut Fold) -> bool {
        // The relays may have stored a list and not answered, so they are read first, unless it has taken us to others.
        let lately = core.io.now.saturating_sub(FRESH);
        let has_read = core.net.read_since(lately).len() >= core.net.quorum();
        let hides = |event: &ControlEvent| {
            matches!(event.action(), Action::Succeed { .. })
                || RelayList::set_by(event.action()).is_some()
                    && (has_read || core.net.list_edit() == Some(event.id()))
        };
        // Without its first list, a community has no relays to read.
        let is_first = |event: &ControlEvent| {
            let first = fold.authority.first_edit(Field::Relays);
            first.is_some_and(|first| first.id() == event.id())
        };
        let found = self.unpublished(core, fold).find(|event| hides(event) && !is_first(event));
        let found = found.map(|event| event.id()).filter(|_| !self.has_emergency());
        found.is_some_and(|id| self.suspend_from(core, fold, id))
    }

    /// The delayed decisions that no relay has shown us, and that nothing which was saved has in its past.
    pub fn unpublished<'a>(
        &'a self,
        core: &'a Core,
        fold: &'a Fold,
    ) -> impl Iterator<Item = &'a Arc<ControlEvent>> {
        let authority = &fold.authority;
        let cited = self.unsaved.iter().flat_map(|each| each.event.parents().iter().copied());
        let mut public = BTreeSet::from_iter(authority.heads().chain(cited));
        public.retain(|id| !self.log.unheard.contains(id));
        // Once our term has ended, no relay shows us our own events. One that fell with it can overrule nothing.
        let is_out =
            |each: &Unsaved| each.was_taken && authority.event_rank(each.event.id()).is_none();
        let delayed =
            self.unsaved.iter().filter(move |each| each.is_delayed(core) && !is_out(each));
        delayed.map(|each| &each.event).filter(move |event| {
            is_decision(event.action())
                && self.log.unheard.contains(&event.id())
                && !public.iter().any(|&other| authority.in_past(event.id(), other))
        })
    }

    /// Says whether there was such an event.
    pub fn suspend_from(&mut self, core: &mut Core, fold: &mut Fold, first: EventId) -> bool {
        let gone = self.log.take_out(core, fold, first);
        for each in self.unsaved.iter_mut().filter(|each| gone.contains(&each.event.id())) {
            each.is_suspended = true;
            each.sent.take().into_iter().for_each(|(envelope, _)| core.net.withdraw(&envelope));
        }
        !gone.is_empty()
    }

    /// Suspends the events whose past a fresh reading of the relays has not brought, since nobody could place them. Only a damaged
    /// disk has those, or one that several processes of an earlier release have shared.
    /// Says whether there were any. In an emergency that reading is of few relays, but none is discarded before a quorum has been read.
    pub fn suspend_orphans(&mut self, core: &mut Core, fold: &mut Fold) -> bool {
        let is_lost = |each: &mut Unsaved| {
            each.is_orphan && each.is_delayed(core) && !fold.authority.is_placed(each.event.id())
        };
        let mut orphans = Vec::from_iter(self.unsaved.extract_if(.., is_lost));
        let mut left = BTreeSet::from_iter(orphans.iter().map(|each| each.event.id()));
        if left.is_empty() {
            return false;
        }
        self.log.stop_waiting_for(core, fold, &left);
        // The log cannot tell the order in which they were signed.
        while let Some(next) =
            orphans.iter().position(|each| !each.event.parents().iter().any(|it| left.contains(it)))
        {
            let orphan = orphans.remove(next);
            left.remove(&orphan.event.id());
            self.unsaved.push(Unsaved { is_suspended: true, ..orphan });
        }
        true
    }

    /// The delayed decisions have been compared with a fresh reading of the relays, and may go out.
    pub fn release_delayed(&mut self, core: &mut Core) {
        self.awaits_targets = None;
        for each in self.unsaved.iter_mut().filter(|each| each.is_delayed(core)) {
            (each.checked, each.is_orphan) = (Some(core.io.now), false);
        }
        core.io.raise(Change::Readiness);
    }

    /// In the order of signing. Each must then be [put back](Self::put_back) or [discarded](Self::discard).
    pub fn take_suspended(&mut self) -> Vec<Arc<ControlEvent>> {
        self.unsaved.extract_if(.., |each| each.is_suspended).map(|each| each.event).collect()
    }

    pub fn discard(&mut self, core: &mut Core, fold: &mut Fold, id: EventId) {
        self.log.unheard.remove(&id);
        gate::open(core, fold, id);
        core.io.outputs.push_back(Output::Store(Write::Discard(id)));
        core.io.delete(Key::Unsaved(id));
    }
}
