//! Signing within a part's turn.
//!
//! Each event names the one before it, so it is placed in the fold at once. Storing and publishing it are the [`Signer`]'s work,
//! which is handed what was [`Signed`] when the turn ends.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::control::{Action, ControlEvent, Draft};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::limits::MAX_PARENTS;

use super::reread::ends_a_term;
use super::{EndingPermit, Signer, confirmation, warrants};
use crate::core::Core;
use crate::log::fold::Fold;
use crate::log::{self, Step};
use crate::record::Key;
use crate::{Refusal, RelayList};

#[derive(Debug)]
pub enum Signed {
    /// With what it did to the fold.
    Event(Arc<ControlEvent>, Step),
    /// The key that must sign a succession's envelopes.
    WithRecoveryKey(SecretKey),
    /// Nothing new may go out before this.
    WithheldUntil(Duration),
}

/// Its answers cover both the signer's events and those of this turn.
#[derive(Debug)]
pub struct Pen<'a> {
    signer: &'a Signer,
    signed: Vec<Signed>,
}

impl<'a> Pen<'a> {
    pub(super) fn new(signer: &'a Signer) -> Self {
        Self { signer, signed: Vec::new() }
    }

    /// For [`Signer::take`].
    #[must_use]
    pub fn finish(self) -> Vec<Signed> {
        self.signed
    }

    /// The parents for an event signed now. If there are too many, merges join them first.
    pub fn parents(&mut self, core: &mut Core, fold: &mut Fold) -> Result<Vec<EventId>, Refusal> {
        loop {
            let mut heads: Vec<_> = fold.authority.heads().take(MAX_PARENTS + 1).collect();
            if heads.len() <= MAX_PARENTS {
                return Ok(heads);
            }
            // So that the merge confirms no restriction that is unsaved.
            heads.sort_by_key(|&head| !self.is_saved(head));
            // A merge must have the grant that it acts under in its past, which not every head need have.
            let grant = fold
                .authority
                .term_for(core.key(), &Action::Resign)
                .map_err(|_| Refusal::NotPermitted)?;
            let mut parents: Vec<_> =
                heads.into_iter().take(MAX_PARENTS - 1).chain(grant).collect();
            parents.sort_unstable();
            parents.dedup();
            let merge = self.sign_after(core, fold, parents, Action::Merge { packed: false })?;
            if !fold.authority.heads().any(|head| head == merge) {
                return Err(Refusal::NotPermitted);
            }
        }
    }

    /// Refuses an action that ends a term.
    pub fn sign(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        action: Action,
    ) -> Result<EventId, Refusal> {
        let parents = self.parents(core, fold)?;
        self.sign_after(core, fold, parents, action)
    }

    pub fn sign_after(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        parents: Vec<EventId>,
        action: Action,
    ) -> Result<EventId, Refusal> {
        let event = draft(core, fold, parents, action, None)?;
        Ok(self.place_new(core, fold, event))
    }

    /// Signs all of `actions`, each after the one before, or none. A warrant that must go first is the last of the ids.
    pub fn sign_all(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        actions: Vec<Action>,
        permit: Option<&EndingPermit>,
    ) -> Result<Vec<EventId>, Refusal> {
        let (mut parents, mut events) = (self.parents(core, fold)?, Vec::new());
        let warrant = warrants::before(&fold.authority, core.key(), &actions);
        let warrants = usize::from(warrant.is_some());
        for action in warrant.into_iter().chain(actions) {
            let event = draft(core, fold, parents, action, permit)?;
            parents = vec![event.id()];
            events.push(event);
        }
        let mut ids = Vec::from_iter(events.into_iter().map(|it| self.place_new(core, fold, it)));
        ids.rotate_left(warrants);
        Ok(ids)
    }

    fn place_new(&mut self, core: &mut Core, fold: &mut Fold, event: Arc<ControlEvent>) -> EventId {
        if let Some(list) = RelayList::set_by(event.action()) {
            core.net.note_own_list(list.listed, &mut core.io);
        }
        self.place(core, fold, event)
    }

    pub(super) fn place(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        event: Arc<ControlEvent>,
    ) -> EventId {
        let id = event.id();
        // Before the log has it: an event that we might cite must never be one that only we hold.
        core.io.put(Key::Unsaved(id), &**event);
        let step = log::place_own(fold, event.clone());
        self.signed.push(Signed::Event(event, step));
        id
    }

    pub fn place_succession(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        event: Arc<ControlEvent>,
        recovery_key: SecretKey,
    ) -> EventId {
        core.io.put(Key::Recovery, &recovery_key);
        self.signed.push(Signed::WithRecoveryKey(recovery_key));
        self.place(core, fold, event)
    }

    pub fn withhold_until(&mut self, time: Duration) {
        self.signed.push(Signed::WithheldUntil(time));
    }

    pub fn unsaved(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let new = self.signed.iter().filter_map(|each| match each {
            Signed::Event(event, _) => Some(event),
            _ => None,
        });
        self.signer.unsaved.iter().map(|unsaved| &unsaved.event).chain(new)
    }

    pub fn is_saved(&self, id: EventId) -> bool {
        self.unsaved().all(|event| event.id() != id)
    }

    /// Those of the unsaved events that another run signed, from when we take them on until they have been reviewed.
    pub fn inherited(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.signer.unsaved.iter().filter(|each| each.checked.is_none()).map(|each| &each.event)
    }

    pub fn has_unsaved(&self) -> bool {
        self.unsaved().next().is_some()
    }

    /// Whether a merge signed now would confirm a restriction that the relays may not have.
    pub fn has_unsaved_restriction(&self) -> bool {
        self.unsaved().any(|event| confirmation::is_needed(event))
    }
}

fn draft(
    core: &Core,
    fold: &Fold,
    parents: Vec<EventId>,
    action: Action,
    permit: Option<&EndingPermit>,
) -> Result<Arc<ControlEvent>, Refusal> {
    if permit.is_none() && ends_a_term(&fold.authority, &action) {
        return Err(Refusal::Invalid(
            "the relays must be read again before a role is ended".into(),
        ));
    }
    let under = fold.authority.term_for(core.key(), &action).map_err(|_| Refusal::NotPermitted)?;
    let (community, at) = (Some(core.address.community), core.io.unix_s());
    let event = Draft { community, under, parents, at, action }.sign(&core.me);
    event.map(Arc::new).map_err(|error| Refusal::Invalid(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Client;
    use crate::testing::{founder, secs};

    #[test]
    fn the_events_of_a_turn_follow_each_other_and_reach_the_signer_at_its_end() {
        let Client { core, fold, signer, .. } = &mut founder();
        let (before, mut pen) = (signer.unsaved(), signer.pen());
        let ids = [(); 2].map(|()| pen.sign(core, fold, Action::Merge { packed: false }).unwrap());
        pen.withhold_until(secs(3));
        assert!(fold.authority.in_past(ids[0], ids[1]));
        assert!(!pen.is_saved(ids[0]) && !pen.is_saved(ids[1]));
        assert_eq!(signer.unsaved(), before);

        signer.take(core, fold, pen.finish());
        assert_eq!(Vec::from_iter(signer.unsaved_ids().skip(before)), ids);
        assert_eq!(signer.withheld_until, secs(3));
    }

    #[test]
    fn an_ending_without_a_permit_is_refused_with_all_that_goes_with_it() {
        let Client { core, fold, signer, .. } = &mut founder();
        let (before, target) =
            (fold.authority.held(), SecretKey::random(&mut core.io.rng).public());
        let actions = vec![Action::Merge { packed: false }, Action::Demote { target }];
        assert!(signer.pen().sign_all(core, fold, actions, None).is_err());
        assert_eq!(fold.authority.held(), before);
    }
}
