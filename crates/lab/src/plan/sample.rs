//! Chooses the members who share nothing, on whom times and memory are judged.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;

use super::{Deed, NEXT_ROTATOR, Origin, Plan};
use crate::scenario::State;

/// The scenario format's minimum: this share of the members who run, and this many.
const SHARE: f64 = 0.02;
const LEAST: usize = 100;

/// Of each kind of member and of each step's, so that the figures of a rare kind rest on more than a case or two.
const LEAST_OF_A_KIND: usize = 24;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Staff,
    Reader,
    Idler,
    Returner,
    Recoverer,
    Joiner,
    Insider,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Actor,
    Subject,
    Sender,
}

impl Plan {
    pub(super) fn choose_unshared(&mut self) {
        let mut recovers = vec![false; self.members.len()];
        for act in &self.acts {
            match (&act.deed, act.member) {
                (Deed::Crash(_), NEXT_ROTATOR) => {
                    self.members.iter_mut().for_each(|m| m.unshared |= m.runs && m.stewards);
                }
                (_, NEXT_ROTATOR) => {}
                (Deed::Crash(_), member) => self.members[member as usize].unshared = true,
                (Deed::Start(State::IdentityOnly), member) => recovers[member as usize] = true,
                _ => {}
            }
        }

        let mut kinds: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        for (number, member) in self.running() {
            let kind = match member.origin {
                _ if self.is_insider(number) => Kind::Insider,
                _ if recovers[number as usize] => Kind::Recoverer,
                Origin::New | Origin::Gone => Kind::Joiner,
                Origin::Offline { .. } => Kind::Returner,
                Origin::Online if member.stewards => Kind::Staff,
                Origin::Online if member.active => Kind::Reader,
                Origin::Online => Kind::Idler,
            };
            kinds.entry((kind, member.class)).or_default().push(number as usize);
        }

        let running = self.running().count() as f64;
        let share = SHARE.max(LEAST as f64 / running);
        let least = LEAST_OF_A_KIND.div_ceil(self.scenario.network.classes.len());
        let mut rng = self.seed().rng("unshared", 0);
        for ((kind, _), mut members) in kinds {
            members.shuffle(&mut rng);
            // Insiders are in no figure, and staff only as further readers.
            let least = match kind {
                Kind::Insider => 0,
                Kind::Staff => least.div_ceil(4),
                _ => least,
            };
            let count = ((members.len() as f64 * share).ceil() as usize).max(least);
            members.into_iter().take(count).for_each(|member| self.members[member].unshared = true);
        }

        for ((_, role, _), members) in self.casts_of_steps() {
            // A step's actors are staff, and its figures are those of the others.
            let least = if role == Role::Actor { least.div_ceil(4) } else { least };
            let mut members = Vec::from_iter(members);
            members.shuffle(&mut rng);
            members.sort_by_key(|&member| !self.members[member].unshared);
            members.into_iter().take(least).for_each(|member| self.members[member].unshared = true);
        }
    }

    /// The honest members of one class of line who have one part in one step: as its actors, its subjects, or those who send.
    fn casts_of_steps(&self) -> BTreeMap<(usize, Role, usize), BTreeSet<usize>> {
        let acts = self.acts.iter().map(|act| {
            let is_staff_work = !act.deed.clone().targets_mut().is_empty();
            (act.step, if is_staff_work { Role::Actor } else { Role::Subject }, act.member)
        });
        let sends = self.sends.iter().map(|send| (send.step(), Role::Sender, send.member));
        let mut casts: BTreeMap<_, BTreeSet<usize>> = BTreeMap::new();
        for (step, role, number) in acts.chain(sends) {
            if let Some(step) = step
                && let Some(member) = self.members.get(number as usize)
                && member.runs
                && !self.is_insider(number)
            {
                casts.entry((step, role, member.class)).or_default().insert(number as usize);
            }
        }
        casts
    }
}
