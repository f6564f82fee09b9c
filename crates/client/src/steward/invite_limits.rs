//! Keeping an invite to its limit when several of the staff admit at the same moment.
//!
//! Each saves an admission, then reads a quorum, and only then hands out keys. So of any two, one at least sees the other's in time.
//! She cannot tell whether the other has seen hers, so she takes her own back. If hers has the lower id, she first gives the other
//! time to do the same.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::{EventId, InviteId, MemberKey, Scope};
use tracing::{info, warn};

use super::key_delivery::KeyDelivery;
use crate::core::Core;
use crate::limits::*;
use crate::log::{invites, rules};
use crate::signing::Signer;
use crate::signing::actions::actions;
use crate::wake::{Change, Part};
use crate::{Refusal, StaffCommand};

/// An admission of ours by an invite with a limit.
#[derive(Debug)]
struct Claim {
    admission: EventId,
    invite: InviteId,
    /// The first to ask come first.
    members: Vec<MemberKey>,
    /// What it left of the invite's uses, as far as we knew.
    left: u64,
    saved: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct InviteLimits {
    claims: Vec<Claim>,
    /// Our latest admissions that were taken back, each with the reason.
    taken_back: Vec<(EventId, Refusal)>,
}

impl InviteLimits {
    /// Takes an admission that has just been signed. Its members are welcomed once it is known to stand.
    pub fn claim(
        &mut self,
        core: &Core,
        key_delivery: &mut KeyDelivery,
        (admission, invite): (EventId, InviteId),
        members: Vec<MemberKey>,
    ) {
        match invites::uses_left(&core.authority, invite) {
            Some(left) => self.claims.push(Claim { admission, invite, members, left, saved: None }),
            None => key_delivery.welcome(Scope::Community, members),
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.claims.is_empty()
    }

    /// Whether one of our saved events stands. `None` until that is known.
    pub fn verdict(&self, event: EventId) -> Option<Result<(), Refusal>> {
        let refusal = self.taken_back.iter().find(|(admission, _)| *admission == event);
        let is_known = self.claims.iter().all(|claim| claim.admission != event);
        is_known.then(|| refusal.map_or(Ok(()), |(_, refusal)| Err(refusal.clone())))
    }

    pub fn drive(&mut self, core: &mut Core, signer: &mut Signer, key_delivery: &mut KeyDelivery) {
        for mut claim in std::mem::take(&mut self.claims) {
            let Some(surplus) = claim.surplus(core, signer) else {
                self.claims.push(claim);
                continue;
            };
            let applicants = claim.members.len();
            let kept = applicants - surplus;
            if surplus > 0 && take_back(core, signer, &claim.members[kept..]) {
                let (invite, left, applicants) = (claim.invite, kept as u64, applicants as u64);
                self.taken_back.truncate(ADMISSIONS_TAKEN_BACK);
                let refusal = Refusal::TooFewUses { invite, left, applicants };
                self.taken_back.insert(0, (claim.admission, refusal));
                claim.members.truncate(kept);
            }
            key_delivery.welcome(Scope::Community, claim.members);
            core.io.raise(Change::Progress(Part::Steward));
        }
    }
}

impl Claim {
    /// How many of its members there is no room for, once that is known.
    fn surplus(&mut self, core: &mut Core, signer: &Signer) -> Option<usize> {
        signer.is_saved(self.admission).then_some(())?;
        core.net.attend(&core.io);
        let saved = *self.saved.get_or_insert_with(|| {
            core.net.sync(&core.io);
            core.io.now
        });
        (core.net.read_since(saved).len() >= core.net.quorum()).then_some(())?;
        let authority = &*core.authority;
        let rivals = Vec::from_iter(self.rivals(authority));
        let mut others = BTreeSet::from_iter(rivals.iter().flat_map(|&rival| admitted(rival)));
        others.retain(|member| {
            authority.is_member(Scope::Community, *member) && !self.members.contains(member)
        });
        let surplus = (others.len() as u64).saturating_sub(self.left) as usize;
        let may_win = surplus > 0 && rivals.iter().all(|rival| self.admission < rival.id());
        // The past of a waiting event may hold a rival.
        let may_lose = authority.waiting().any(|event| rules::is_staff(authority, event.signer()));
        (!(may_win || may_lose) || core.io.due(saved + RIVAL_ADMISSION_WAIT))
            .then_some(surplus.min(self.members.len()))
    }

    /// The admissions by the same invite whose signers did not know of ours.
    fn rivals<'a>(&self, authority: &'a Authority) -> impl Iterator<Item = &'a ControlEvent> {
        let later = authority.events().rev().take_while(|event| event.id() != self.admission);
        later.map(|event| &**event).filter(|event| {
            matches!(*event.action(), Action::Admit { invite: Some(by), .. } if by == self.invite)
                && authority.event_rank(event.id()).is_some()
                && !authority.in_past(self.admission, event.id())
        })
    }
}

fn admitted(event: &ControlEvent) -> impl Iterator<Item = MemberKey> {
    let members = match event.action() {
        Action::Admit { members, .. } => &members[..],
        _ => &[],
    };
    members.iter().map(|admission| admission.member)
}

/// Says whether it could. That takes the permission to kick.
fn take_back(core: &mut Core, signer: &mut Signer, members: &[MemberKey]) -> bool {
    info!(count = members.len(), "taking back admissions for which an invite had no room");
    let (targets, reason) = (members.to_vec(), "The invite was used up.".into());
    let kick = StaffCommand::Kick { scope: Scope::Community, targets, reason };
    let signed = actions(core, &kick)
        .map_err(|error| Refusal::Invalid(error.to_string()))
        .and_then(|kicks| kicks.into_iter().try_for_each(|kick| signer.sign(core, kick).map(drop)));
    signed.inspect_err(|refusal| warn!(%refusal, "cannot take an admission back")).is_ok()
}

/// Whether a member's admission is so new that its signer may yet take it back, because the invite has passed its limit.
pub fn is_contested(core: &Core, member: MemberKey) -> bool {
    let authority = &*core.authority;
    authority.admissions(Scope::Community, member).iter().any(|admission| {
        let Action::Admit { invite: Some(invite), .. } = *admission.action() else { return false };
        (1..authority.invite_uses(invite))
            .contains(&rules::number(authority, Field::InviteMaxUses(invite)))
            && admission.at().abs_diff(core.io.unix_s()) <= CONTESTED_ADMISSION_S
    })
}
