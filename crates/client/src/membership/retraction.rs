//! Taking back a request to join or to leave.
//!
//! The relays hold a request for the next steward who comes online, so forgetting it here would end nothing.

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{InviteId, Scope};

use super::{Wish, wish};
use crate::core::Core;
use crate::limits::RESUME_SLACK_S;
use crate::log::fold::Fold;
use crate::log::{invites, roles, rules};

#[derive(Debug, Clone)]
pub struct Retraction {
    /// Whether the request was to leave.
    pub stays: bool,
    /// The invite that she had asked to join by, or that she has opened in order to stay.
    pub invite: Box<SecretKey>,
    /// It takes back the requests of this round, up to the date `at`.
    pub round: u32,
    pub at: u64,
    /// The Unix second by which an honest relay had the retraction.
    pub saved_at: Option<u64>,
}

codec_struct!(Retraction { stays, invite, round, at, saved_at });

impl Retraction {
    /// Whether the member has been removed or admitted since.
    pub fn is_too_late(&self, core: &Core, fold: &Fold) -> bool {
        fold.is_member() != self.stays || rules::round(&fold.authority, core.key()) > self.round
    }

    /// Whether a steward may not have had it in this Unix second.
    fn may_have_crossed(&self, second: u64) -> bool {
        self.saved_at.is_none_or(|saved| second <= saved.saturating_add(RESUME_SLACK_S))
    }

    /// What undoes that, if it was a steward's answer to the request, given before the retraction could arrive. It is dated just
    /// after the retraction, so that whatever she has asked since on another device ends it.
    pub fn remedy(&self, core: &Core, fold: &Fold) -> Option<Wish> {
        let (authority, me) = (&fold.authority, core.key());
        let (removals, round, at) =
            (authority.removals(Scope::Community, me), self.round, self.at.saturating_add(1));
        match removals.get(round as usize..)? {
            since @ [first, ..] if self.stays && !fold.is_member() => {
                // Several stewards may have answered the one request.
                let admissions = authority.admissions(Scope::Community, me);
                let is_answer = since.iter().all(|it| rules::is_leave(it.event.action()))
                    && !admissions.iter().any(|it| authority.in_past(first.event.id(), it.id()));
                let (invite, admissions) = (self.invite.clone(), wish::admissions(core, fold));
                (is_answer && self.may_have_crossed(first.event.at())).then_some(Wish::Join {
                    invite,
                    round,
                    at,
                    admissions,
                })
            }
            [] if !self.stays => {
                let admitted = authority.admissions(Scope::Community, me).last()?.at();
                // A leave would take what staff have given her.
                let has_settled_in =
                    !invites::has_admitted(authority, InviteId::of(self.invite.public()), me)
                        || !authority.terms(me).is_empty()
                        || roles::held_by(authority, me).next().is_some();
                if has_settled_in && self.saved_at.is_none() {
                    tracing::warn!(
                        "you became a member before your request could be taken back, and stay one until you leave"
                    );
                    return None;
                }
                self.may_have_crossed(admitted).then_some(Wish::Leave {
                    round,
                    at,
                    is_saved: false,
                })
            }
            _ => None,
        }
    }
}
