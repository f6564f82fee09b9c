//! What a member of staff's commands ask of her steward.

use std::collections::BTreeSet;

use folkmoot_protocol::control::Permissions;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::limits::MAX_BATCH;
use folkmoot_protocol::request::Ask;

use super::Steward;
use crate::Refusal;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{APPROVAL_AGAIN, ENDING_WAITS};
use crate::log::fold::Fold;
use crate::log::private_channels::needs_key;
use crate::log::rules;
use crate::signing::Pen;
use crate::wake::{Change, Part};

#[derive(Debug)]
pub enum Errand {
    /// Asked again until it is answered.
    Rotate(Scope),
    /// So is this.
    Approve(Vec<MemberKey>),
    /// Change a private channel's key at once, if it has to be and we may.
    NeedKey(Scope),
    /// Give these new members the scope's keys.
    Welcome(Scope, Vec<MemberKey>),
    /// Rotate after the ending of a term that has just been signed.
    FollowEnding,
}

impl Steward {
    /// Gives the events of a rotation or an approval, once those are signed.
    pub fn run_errand(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        pen: &mut Pen<'_>,
        errand: Errand,
    ) -> Option<Result<Vec<EventId>, Refusal>> {
        match errand {
            Errand::Rotate(scope) => {
                return self.rotators.entry(scope).or_default().demand(core).map(|id| Ok(vec![id]));
            }
            Errand::Approve(members) => return self.approve(core, fold, keys, pen, &members),
            Errand::NeedKey(scope) => {
                if needs_key(&fold.authority, scope)
                    && self.rotators.get_mut(&scope).is_some_and(|rotator| rotator.need_key())
                {
                    core.io.raise(Change::Progress(Part::Steward));
                }
            }
            Errand::Welcome(scope, members) => self.key_delivery.welcome(scope, members),
            Errand::FollowEnding => {
                // An ending holds everyone's sends until a rotation follows it, so it waits for one that will be quick.
                if self.rotators.entry(Scope::Community).or_default().follow_ending() {
                    pen.withhold_until(core.io.now + ENDING_WAITS);
                }
            }
        }
        None
    }

    /// The member's messages wait for the rotation that follows a removal. She makes it if no steward does.
    pub fn await_lockout(&mut self, core: &mut Core) {
        if self.rotators.get_mut(&Scope::Community).is_some_and(|rotator| rotator.stand_in()) {
            core.io.raise(Change::Progress(Part::Steward));
        }
    }

    /// `None` while the requests are still being read.
    fn approve(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        pen: &mut Pen<'_>,
        members: &[MemberKey],
    ) -> Option<Result<Vec<EventId>, Refusal>> {
        if self.referred.as_ref().is_some_and(|(referred, _)| referred == members) {
            let answer = self.await_stewards(core, fold, keys, members);
            self.referred.take_if(|_| answer.is_some());
            return answer;
        }
        let unknown =
            members.iter().find(|&&member| !self.join_requests.can_approve(core, fold, member));
        if let Some(&member) = unknown {
            self.join_requests.abandon_approval(core, fold);
            let is_known = self.has_read_requests(core, keys) && !self.deferred.has(member);
            return is_known.then_some(Err(Refusal::NoSuchApplicant(member)));
        }
        if !self.has_read_retractions(core) {
            return None;
        }
        if !rules::may(&fold.authority, core.key(), Permissions::ROTATE)
            && self.join_requests.would_any_need_an_epoch(fold, members)
        {
            self.join_requests.abandon_approval(core, fold);
            if let Err(refusal) =
                self.join_requests.check_room(fold, &members.iter().copied().collect())
            {
                return Some(Err(refusal));
            } else if !self
                .presence
                .has_steward_who_may(fold, Permissions::ADMIT | Permissions::ROTATE)
            {
                let why = "that takes a new key, which you may not make, and no steward who may is online. Nobody was admitted. \
                           Try again when one is, or ask a moderator to approve them";
                return self
                    .presence
                    .has_heard_all(core)
                    .then(|| Err(Refusal::Invalid(why.into())));
            }
            self.referred = Some((members.to_vec(), core.io.now));
            return self.await_stewards(core, fold, keys, members);
        }
        self.join_requests.approve(
            core,
            fold,
            keys,
            pen,
            &mut self.key_delivery,
            members.iter().copied().collect(),
        )
    }

    /// Asks the stewards to admit `members`, and gives their admissions once they have.
    fn await_stewards(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        members: &[MemberKey],
    ) -> Option<Result<Vec<EventId>, Refusal>> {
        let (mut admissions, mut waiting) = (BTreeSet::new(), Vec::new());
        for &member in members {
            match rules::present_admissions(&fold.authority, Scope::Community, member).next() {
                Some(admission) => _ = admissions.insert(admission.id()),
                None if self.join_requests.can_approve(core, fold, member) => waiting.push(member),
                None => return Some(Err(Refusal::NoSuchApplicant(member))),
            }
        }
        let (_, again) = self.referred.as_mut()?;
        if !waiting.is_empty() && core.io.due(*again) {
            *again = core.io.now + APPROVAL_AGAIN;
            core.io.due(*again);
            // The rest follow when these are in.
            let members = waiting.iter().copied().take(MAX_BATCH).collect();
            core.ask(fold, keys, Ask::Approve { members });
        }
        waiting.is_empty().then(|| Ok(admissions.into_iter().collect()))
    }
}
