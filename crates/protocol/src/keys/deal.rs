//! Makes the cohorts that a plan asks for, and shares them out among pieces.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::plan::{Making, Plan, Planned};
use super::{
    Child, Children, Cohort, Contents, Dealer, Groundwork, Piece, PieceName, Prefix, Wrap, WrapKey,
};
use crate::crypto::{Secret, SecretKey};
use crate::ids::PublicKey;
use crate::limits::{
    COHORT_BITS, MAX_BROADCAST_BYTES, MAX_PAYLOAD_BYTES, PARALLEL_WRAPS, ROUTE_DEPTHS, SMALL_ROSTER,
};

/// What fits a piece beside its maker, salt, ephemeral key, lengths and signature.
const ROOM: usize = MAX_PAYLOAD_BYTES - 150;

/// The most that the top piece may hold before it is split by route.
pub(super) fn broadcast_room(members: usize) -> usize {
    if members <= SMALL_ROSTER { ROOM } else { MAX_BROADCAST_BYTES }
}

pub(super) struct Deal<'a> {
    groundwork: &'a Groundwork,
    dealer: Dealer,
    ephemeral: SecretKey,
    broadcast_room: usize,
}

impl<'a> Deal<'a> {
    /// Returns the name of the top piece, and every piece with its route.
    pub fn run(
        top: &Making<'_>,
        broadcast_room: usize,
        groundwork: &'a Groundwork,
    ) -> (PieceName, Vec<(Prefix, Piece)>) {
        let dealer = Dealer::new(&groundwork.maker, &groundwork.salt);
        let ephemeral = dealer.ephemeral();
        Self { groundwork, dealer, ephemeral, broadcast_room }.piece(Prefix::TOP, top)
    }

    /// Puts all the new cohorts under `prefix` in one piece if they fit, or else those above the next route. Returns its
    /// name, and it after all the pieces below it.
    fn piece(&self, prefix: Prefix, making: &Making<'_>) -> (PieceName, Vec<(Prefix, Piece)>) {
        let room = if prefix == Prefix::TOP { self.broadcast_room } else { ROOM };
        let next_route = ROUTE_DEPTHS.into_iter().find(|&depth| depth > prefix.depth());
        let cut = match making.cost.bytes <= room {
            true => u8::MAX,
            false => next_route.unwrap_or(prefix.depth().saturating_add(COHORT_BITS)),
        };
        let below = at_depth(cut, prefix, making);
        let deal = |&(place, making): &(Prefix, &Making<'_>)| self.piece(place, making);
        let dealt: Vec<_> = match making.cost.wraps >= PARALLEL_WRAPS {
            true => below.par_iter().map(deal).collect(),
            false => below.iter().map(deal).collect(),
        };
        let homes = below.iter().zip(&dealt).map(|((place, _), (name, _))| (*place, *name));
        let mut contents = Contents {
            maker: self.groundwork.maker.public(),
            salt: self.groundwork.salt,
            ephemeral: self.ephemeral.public(),
            names: Vec::new(),
            cohorts: Vec::new(),
        };
        self.cohort(prefix, making, &homes.collect(), &mut contents);
        contents.cohorts.sort_unstable_by_key(|cohort| cohort.prefix);
        let piece = contents.sign(&self.groundwork.maker);
        let below = dealt.into_iter().flat_map(|(_, pieces)| pieces);
        (piece.name(), below.chain([(prefix.route(), piece)]).collect())
    }

    /// `homes` names the pieces of the new cohorts that do not go in `contents`.
    fn cohort(
        &self,
        prefix: Prefix,
        making: &Making<'_>,
        homes: &BTreeMap<Prefix, PieceName>,
        contents: &mut Contents,
    ) {
        let secret = self.dealer.cohort(prefix);
        let children = match &making.children {
            Planned::Members(members) => Children::Members(
                members
                    .iter()
                    .map(|member| (*member, self.wrap_to(member, prefix, &secret)))
                    .collect(),
            ),
            Planned::Cohorts(plans) => {
                let child = |(digit, plan): &(u8, Plan<'_>)| {
                    let (digit, place) = (*digit, prefix.child(*digit));
                    match plan {
                        Plan::Keep(node) => {
                            let wrap = self.wrap_to(&node.public, prefix, &secret);
                            Child { digit, piece: refer(contents, node.piece), fresh: false, wrap }
                        }
                        Plan::Make(making) => {
                            let piece = match homes.get(&place) {
                                Some(&home) => refer(contents, home),
                                None => {
                                    self.cohort(place, making, homes, contents);
                                    0
                                }
                            };
                            let key =
                                WrapKey::fresh(&self.dealer.cohort(place), &contents.ephemeral);
                            Child { digit, piece, fresh: true, wrap: key.wrap(prefix, &secret) }
                        }
                    }
                };
                Children::Cohorts(plans.iter().map(child).collect())
            }
        };
        let public = self.groundwork.publics.get(&prefix).copied();
        let public = public.unwrap_or_else(|| SecretKey::from_seed(&secret).public());
        contents.cohorts.push(Cohort { prefix, public, children });
    }

    /// Staff can admit a key that is not on the curve. Nobody holds it, so it gets zeros and holds nothing up.
    fn wrap_to(&self, child: &PublicKey, parent: Prefix, secret: &Secret) -> Wrap {
        if let Some(key) = self.groundwork.agreed.get(child) {
            return key.wrap(parent, secret);
        }
        WrapKey::to(child, &self.ephemeral).map_or([0; 32], |key| key.wrap(parent, secret))
    }
}

/// The new cohorts of that depth, from `making` down.
fn at_depth<'a>(
    depth: u8,
    prefix: Prefix,
    making: &'a Making<'a>,
) -> Vec<(Prefix, &'a Making<'a>)> {
    match &making.children {
        _ if prefix.depth() == depth => vec![(prefix, making)],
        Planned::Members(_) => Vec::new(),
        Planned::Cohorts(plans) => {
            let below = plans.iter().flat_map(|(digit, plan)| match plan {
                Plan::Keep(_) => Vec::new(),
                Plan::Make(making) => at_depth(depth, prefix.child(*digit), making),
            });
            below.collect()
        }
    }
}

fn refer(contents: &mut Contents, name: PieceName) -> u32 {
    let index = contents.names.iter().position(|known| *known == name).unwrap_or_else(|| {
        contents.names.push(name);
        contents.names.len() - 1
    });
    index as u32 + 1
}
