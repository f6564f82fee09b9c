//! The operations on the curve that a rotation takes. They are nearly all of its time, and can be done a few at once.

use foldhash::HashMap;
use rand::CryptoRng;
use rayon::prelude::*;

use super::plan::{Making, Plan, Planned};
use super::{Dealer, Forest, Prefix, Repairs, Roster, WrapKey};
use crate::crypto::{self, SecretKey};
use crate::ids::PublicKey;

/// For one rotation by one maker. The roster may change meanwhile: whatever turns out to be missing is done at the end.
#[derive(Debug)]
pub struct Groundwork {
    pub(super) maker: SecretKey,
    pub(super) salt: [u8; 16],
    pub(super) agreed: HashMap<PublicKey, WrapKey>,
    pub(super) publics: HashMap<Prefix, PublicKey>,
    /// The members and older cohorts that are left to agree with, and the new cohorts that have no public key yet.
    children: Vec<PublicKey>,
    cohorts: Vec<Prefix>,
}

impl Groundwork {
    /// With nothing done, and nothing to do.
    pub fn new(maker: &SecretKey, rng: &mut impl CryptoRng) -> Self {
        let (agreed, publics, children, cohorts) = Default::default();
        Self { maker: maker.clone(), salt: crypto::random(rng), agreed, publics, children, cohorts }
    }

    /// Sets out what a rotation of `roster` would take.
    pub fn planned(mut self, forest: &Forest, roster: &impl Roster, repairs: &Repairs) -> Self {
        self.note(Prefix::TOP, &forest.plan(roster, repairs));
        self
    }

    fn note(&mut self, prefix: Prefix, making: &Making<'_>) {
        self.cohorts.push(prefix);
        match &making.children {
            Planned::Members(members) => self.children.extend(members),
            Planned::Cohorts(plans) => plans.iter().for_each(|(digit, plan)| match plan {
                Plan::Keep(node) => self.children.push(node.public),
                Plan::Make(making) => self.note(prefix.child(*digit), making),
            }),
        }
    }

    /// How many operations there are to do.
    pub fn left(&self) -> usize {
        self.children.len() + self.cohorts.len()
    }

    /// Does up to `most` of them.
    pub fn advance(&mut self, most: usize) {
        let dealer = Dealer::new(&self.maker, &self.salt);
        let ephemeral = dealer.ephemeral();
        let children = self.children.split_off(self.children.len().saturating_sub(most));
        let most = most - children.len();
        let cohorts = self.cohorts.split_off(self.cohorts.len().saturating_sub(most));
        let agree = |child| Some((child, WrapKey::to(&child, &ephemeral).ok()?));
        self.agreed.par_extend(children.into_par_iter().filter_map(agree));
        let derive = |prefix| (prefix, SecretKey::from_seed(&dealer.cohort(prefix)).public());
        self.publics.par_extend(cohorts.into_par_iter().map(derive));
    }
}
