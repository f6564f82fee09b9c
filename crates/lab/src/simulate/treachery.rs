//! Adds an insider to a plot.

use std::ops::Range;

use folkmoot_check::{SECOND, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::plot::{ADMINS, Deed, FIRST_MEMBERS, MODERATORS, OWNER, Plot};
use crate::plan::Seed;
use crate::scenario::InsiderBehaviour::{self, *};

/// For stewards to repair the keys once the trouble is over.
const REPAIR: Time = 20 * SECOND;

#[derive(Debug, Clone)]
pub struct Treachery {
    pub insider: usize,
    pub behaviour: InsiderBehaviour,
    pub victims: Vec<usize>,
    /// When the victims may be without the key, and so are owed nothing.
    pub harm: Range<Time>,
}

impl Plot {
    /// One account attacks a few times, and is banned by the owner: in the middle of it, or else at the heal.
    pub fn with_insider(mut self, seed: u64) -> Self {
        let rng = &mut Seed(seed).rng("insider", 0);
        let of_members = [Spam, SendWithOldKeys, Rejoin, JunkControl, ForgeAuthor, FloodAddresses];
        let of_staff = [
            BadKeyRotation,
            TwoKeysOneEpoch,
            LeaveOut,
            RaceRotations,
            Backdate,
            FalseSummary,
            SignTwice,
            WithholdParent,
        ];
        let behaviours = [&of_members[..], &of_staff].concat();
        let behaviour = behaviours[rng.random_range(0..behaviours.len())];
        let last = if of_staff.contains(&behaviour) { MODERATORS.end } else { FIRST_MEMBERS };
        let insider = rng.random_range(ADMINS.start..last);

        let others: Vec<usize> = (0..FIRST_MEMBERS).filter(|&account| account != insider).collect();
        let count =
            if behaviour == TwoKeysOneEpoch { others.len() } else { rng.random_range(1..4) };
        let victims = others.choose_multiple(rng, count).copied().collect();
        let from = rng.random_range(0..self.healed);
        for _ in 0..rng.random_range(1..12) {
            self.deed(rng.random_range(from..self.healed), insider, Deed::Strike);
        }
        for at in [rng.random_range(0..self.healed), self.healed + SECOND] {
            self.deed(at, OWNER, Deed::Ban(vec![insider]));
        }
        let spoils_keys = [BadKeyRotation, TwoKeysOneEpoch, LeaveOut].contains(&behaviour);
        let harm = from..if spoils_keys { self.healed + REPAIR } else { from };
        for account in 0..FIRST_MEMBERS {
            [harm.start, harm.end].into_iter().for_each(|at| self.deed(at, account, Deed::Testify));
        }
        self.treachery = Some(Treachery { insider, behaviour, victims, harm });
        self
    }
}

impl Treachery {
    pub fn excuses(&self, account: usize, now: Time) -> bool {
        account == self.insider || self.victims.contains(&account) && self.harm.contains(&now)
    }
}
