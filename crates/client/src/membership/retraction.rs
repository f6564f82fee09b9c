//! Taking back a request to join or to leave.
//!
//! The relays hold a request for the next steward who comes online, so forgetting it here would end nothing.

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{InviteId, Scope};

use super::Wish;
use crate::core::Core;
use crate::limits::{CHANGES_OF_MIND_S, RESUME_SLACK_S};
use crate::log::fold::Fold;
use crate::log::{invites, roles, rules};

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

    /// Whether a steward may not have had it in this Unix second.
    pub fn may_have_crossed(&self, second: u64) -> bool {
        self.saved_at.is_none_or(|saved| second <= saved + RESUME_SLACK_S)
    }

    /// What undoes that, if it was a steward's answer to the request, given before the retraction could arrive.
    pub fn remedy(&self, core: &Core, fold: &Fold) -> Option<Wish> {
        let (authority, me) = (&fold.authority, core.key());
        let removals = authority.removals(Scope::Community, me);
        match removals.get(self.round as usize..)? {
            since @ [first, ..] if self.stays && !fold.is_member() => {
                // Several stewards may have answered the one request.
                let admissions = authority.admissions(Scope::Community, me);
                let is_answer = since.iter().all(|it| rules::is_leave(it.event.action()))
                    && !admissions.iter().any(|it| authority.in_past(first.event.id(), it.id()));
                // It keeps the date of her wish, so that a later leave on another device ends it.
                let made_at = if self.made_at == 0 { core.io.unix_s() } else { self.made_at };
                let at = made_at.max(admissions.last().map_or(0, |it| it.at().saturating_add(1)));
                let join = Wish::Join { invite: self.invite.clone(), at };
                (is_answer && self.may_have_crossed(first.event.at())).then_some(join)
            }
            [] if !self.stays => {
                let admitted = authority.admissions(Scope::Community, me).last()?.at();
                let is_answer = admitted.saturating_add(RESUME_SLACK_S) >= self.at
                    && self.may_have_crossed(admitted);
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
                    admitted: 0,
                })
            }
            _ => None,
        }
    }
}
