//! Requests to join that a steward in reserve has not checked yet.
//!
//! Each has three signatures, and in a raid dozens of stewards get a dozen a second, which the first in line answers. So one in
//! reserve looks at them only if they are still unanswered some time before its own turn would come.

use std::collections::VecDeque;
use std::time::Duration;

use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{InviteId, MemberKey, Scope};
use folkmoot_protocol::request::{Ask, Request, Unsealed};

use crate::Joining;
use crate::core::Core;
use crate::io::Recent;
use crate::limits::{DEFERRED_REQUEST_WAIT, DEFERRED_REQUESTS, KEPT_REQUESTS, RACE_S};
use crate::log::fold::Fold;
use crate::log::invites;
use crate::net::Incoming;

#[derive(Debug)]
pub struct Waiting {
    pub request: Unsealed,
    pub incoming: Incoming,
    pub seen: Duration,
}

#[derive(Debug)]
pub struct Deferred {
    /// The oldest first.
    waiting: VecDeque<Waiting>,
    /// The accounts whose requests have been dropped unchecked.
    answered: Recent<MemberKey, ()>,
}

impl Default for Deferred {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), answered: Recent::new(KEPT_REQUESTS) }
    }
}

impl Deferred {
    pub fn has(&self, member: MemberKey) -> bool {
        self.waiting.iter().any(|waiting| waiting.request.claims().member == member)
    }

    /// Whether any steward would grant it unasked, if it is genuine. Only one for each account may wait, so that forgeries in
    /// the name of someone who is being admitted are still found to be junk.
    pub fn would_take(
        &self,
        core: &Core,
        fold: &Fold,
        request: &Unsealed,
        incoming: &Incoming,
    ) -> bool {
        let &Request { member, at, ask: Ask::Join { ref invite, .. }, .. } = request.claims()
        else {
            return false;
        };
        let (id, now) = (InviteId::of(invite.key), core.io.unix_s());
        // Requests come in longer batches than control events, so the admission is often here first.
        let is_recent = |admission: &ControlEvent| admission.at().abs_diff(now) <= RACE_S;
        let is_routine = || match fold.authority.is_member(Scope::Community, member) {
            true => fold
                .authority
                .admissions(Scope::Community, member)
                .last()
                .is_some_and(|last| is_recent(last)),
            false => {
                invites::joining(&fold.authority, member, id, at, now) == Joining::AwaitingSteward
            }
        };
        incoming.live
            && incoming.event.write_key() == Some(invite.key)
            && self.waiting.len() < DEFERRED_REQUESTS
            && !self.has(member)
            && self.answered.get(&member).is_none()
            && is_routine()
    }

    pub fn push(&mut self, waiting: Waiting) {
        self.waiting.push_back(waiting);
    }

    /// Gives the next one that has waited long enough and is still unanswered.
    pub fn pop_unanswered(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        is_in_reserve: bool,
    ) -> Option<Waiting> {
        loop {
            let first = self.waiting.front()?;
            if fold.authority.is_member(Scope::Community, first.request.claims().member) {
                self.answered.insert(first.request.claims().member, ());
                self.waiting.pop_front();
            } else if !is_in_reserve || core.io.due(first.seen + DEFERRED_REQUEST_WAIT) {
                return self.waiting.pop_front();
            } else {
                return None;
            }
        }
    }
}
