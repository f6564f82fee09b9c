//! Taking back a request to join or to leave.
//!
//! The relays hold a request for the next steward who comes online, so forgetting it here would end nothing.

use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{InviteId, Scope};
use folkmoot_protocol::wire::Place;

use super::Wish;
use crate::core::Core;
use crate::limits::{CHANGES_OF_MIND_S, RESUME_SLACK_S, SEARCH_AGAIN};
use crate::log::fold::Fold;
use crate::log::{invites, roles, rules};
use crate::net::{Purpose, Search, SearchId};

#[derive(Debug, Clone)]
pub struct Retraction {
    /// Whether the request was to leave.
    pub stays: bool,
    /// The invite that she had asked to join by, or that she has opened in order to stay.
    pub invite: Box<SecretKey>,
    /// The round of the request, and its date if it was to join, or else that of the retraction.
    pub round: u32,
    pub at: u64,
    /// The Unix second by which an honest relay had the retraction.
    pub saved_at: Option<u64>,
    /// The Unix second in which she changed her mind. Earlier versions stored none, which reads as 0.
    pub made_at: u64,
}

codec_struct!(Retraction { stays, invite, round, at, saved_at, made_at });

/// The question whether another device has asked to join since a retraction that never reached the relays. The log does not say
/// which request an admission answers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LaterRequest {
    Due(Duration),
    Asking(SearchId),
    Found,
    NotFound,
}

impl LaterRequest {
    pub const UNASKED: Self = Self::Due(Duration::ZERO);

    pub fn is_known(self) -> bool {
        matches!(self, Self::Found | Self::NotFound)
    }

    pub fn drive(&mut self, core: &mut Core, retraction: &Retraction) {
        if let Self::Asking(search) = *self
            && core.has_witnesses()
            && let Some(found) = core.net.finished(search)
        {
            *self = match found.holders.is_empty() {
                false => Self::Found,
                true if core.has_heard_enough(found.answered) => Self::NotFound,
                true => Self::Due(core.io.now + SEARCH_AGAIN.longest),
            };
        }
        if let Self::Due(at) = *self
            && core.net.open().len() >= core.net.quorum()
            && core.io.due(at)
        {
            let search = Search::new(Purpose::Presence, vec![core.at(Place::Requests)]);
            let search = search.by(vec![core.applicant_key(retraction.round).public()]);
            let search = search.since(retraction.made_at + 1).sample(1).enough(core.net.quorum());
            *self = Self::Asking(core.net.search(search, &core.io));
        }
    }

    pub fn forget(&mut self, core: &mut Core) {
        if let Self::Asking(search) = std::mem::replace(self, Self::UNASKED) {
            core.net.cancel(search);
        }
    }
}

impl Retraction {
    pub fn new(core: &Core, stays: bool, invite: Box<SecretKey>, round: u32, at: u64) -> Self {
        Self { stays, invite, round, at, saved_at: None, made_at: core.io.unix_s() }
    }

    /// A request to leave may be dated by a clock whose correction may have been rounded the other way.
    pub fn date(&self, now_s: u64) -> u64 {
        if self.stays { self.at.clamp(now_s + 1, now_s + CHANGES_OF_MIND_S) } else { self.at }
    }

    /// Whether the member has been removed or admitted since.
    pub fn is_overtaken(&self, core: &Core, fold: &Fold) -> bool {
        fold.is_member() != self.stays || rules::round(&fold.authority, core.key()) > self.round
    }

    /// What undoes that, if it was a steward's answer to the request, given before the retraction could arrive.
    pub fn remedy(&self, core: &Core, fold: &Fold) -> Option<Wish> {
        let (authority, me) = (&fold.authority, core.key());
        let crossed = |at: u64| self.saved_at.is_none_or(|saved| at <= saved + RESUME_SLACK_S);
        let removals = authority.removals(Scope::Community, me);
        match removals.get(self.round as usize..)? {
            since @ [first, ..] if self.stays && !fold.is_member() => {
                let join = Wish::Join { invite: self.invite.clone(), at: core.io.unix_s() };
                // Several stewards may have answered the one request.
                let admissions = authority.admissions(Scope::Community, me);
                let is_answer = since.iter().all(|it| rules::is_leave(it.event.action()))
                    && !admissions.iter().any(|it| authority.in_past(first.event.id(), it.id()));
                (is_answer && crossed(first.event.at())).then_some(join)
            }
            [] if !self.stays => {
                let admitted = authority.admissions(Scope::Community, me).last()?.at();
                let is_answer =
                    admitted.saturating_add(RESUME_SLACK_S) >= self.at && crossed(admitted);
                // She may since have joined on another device, and a leave would take what staff have given her.
                let has_settled_in =
                    !invites::has_admitted(authority, InviteId::of(self.invite.public()), me)
                        || !authority.terms(me).is_empty()
                        || roles::held_by(authority, me).next().is_some();
                if is_answer && has_settled_in && self.saved_at.is_none() {
                    tracing::warn!(
                        "you became a member before your request could be taken back, and stay one until you leave"
                    );
                    return None;
                }
                is_answer.then_some(Wish::Leave {
                    round: self.round,
                    at: core.io.unix_s().max(self.at + 1),
                    is_saved: false,
                })
            }
            _ => None,
        }
    }
}
