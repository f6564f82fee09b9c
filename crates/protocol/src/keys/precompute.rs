//! Making cohorts for members who have come and gone, ahead of the rotation that will need them.
//!
//! Nothing says that a cohort must have been in an epoch before it is reused. So the lower ones can be made and saved
//! at leisure, and a ban that follows hours of churn costs little more than one that follows none.

use foldhash::HashMap;
use rand::CryptoRng;

use super::deal::Deal;
use super::{Forest, Groundwork, Piece, Prefix, Repairs, Roster};
use crate::crypto::SecretKey;
use crate::limits::ROUTE_DEPTHS;

/// Cohorts that no epoch has yet.
#[derive(Debug, Clone)]
pub struct PrecomputedCohorts {
    /// Each with its route. They must be saved before any rotation from `forest` is signed.
    pub pieces: Vec<(Prefix, Piece)>,
    pub forest: Forest,
}

impl Forest {
    /// For how many members' coming or going a rotation would have to make cohorts.
    pub fn arrears(&self, roster: &impl Roster) -> usize {
        let census = self.census.updated(self.top.node.as_ref(), roster);
        census.missing.len() + census.strangers.len()
    }

    /// Makes the cohorts for about `most` of those, short of the piece that everyone would be sent. Nothing if that
    /// would leave no fewer in arrears, as in a very small forest or one that someone has padded to the limit.
    pub fn precompute_cohorts(
        &self,
        roster: &impl Roster,
        maker: &SecretKey,
        most: usize,
        rng: &mut impl CryptoRng,
    ) -> Option<PrecomputedCohorts> {
        // Whole routes, or the upper cohorts of the last would be made twice. Whoever has gone and is still in a cohort
        // stays in the census, so the rotation replaces everything above them.
        let plan = self.plan_some(roster, &Repairs::default(), |changes| {
            let route = |index: usize| changes[index].at.prefix(ROUTE_DEPTHS[1]);
            (most.max(1)..changes.len()).find(|&next| route(next) != route(next - 1))
        });
        let (top, mut pieces) = Deal::run(&plan, 0, &Groundwork::new(maker, rng));
        let by_name: HashMap<_, _> =
            pieces.iter().map(|(_, piece)| (piece.name(), piece.clone())).collect();
        let mut forest = self.clone();
        forest.load_from(Some(top), roster, &by_name);
        forest.top = forest.top.without(top);
        pieces.retain(|(_, piece)| piece.name() != top);
        (forest.arrears(roster) < self.arrears(roster))
            .then_some(PrecomputedCohorts { pieces, forest })
    }
}
