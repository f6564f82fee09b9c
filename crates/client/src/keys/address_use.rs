//! Until when each address secret of a scope may have been used, so that a reader asks only where it can have missed something.

use std::collections::BTreeMap;

use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::{EventId, Scope};

use super::void_epochs;
use crate::keys::Keys;
use crate::limits::EPOCH_DATE_MARGIN;
use crate::log::fold::Fold;

#[derive(Debug, Clone)]
pub struct AddressUse {
    pub secret: Secret,
    /// The epochs that have it, oldest first. There is at least one.
    pub epochs: Vec<EventId>,
    /// No message at its addresses is from after this Unix second.
    pub until: u64,
}

/// Every address secret of `scope` that we can find, oldest first.
pub fn of(fold: &Fold, keys: &Keys, scope: Scope) -> Vec<AddressUse> {
    let authority = &*fold.authority;
    let rotations = Vec::from_iter(authority.rotations(scope));
    let counting = rotations.iter().filter(|rotation| rotation.verdict.counts());
    let dates = Dates::of(counting.map(|each| (each.height, began(fold, each.event))));
    let (mut all, mut places) = (Vec::new(), BTreeMap::new());
    for rotation in rotations {
        let epoch = rotation.event.id();
        let Some(secret) = keys.keyring.address(authority, epoch) else { continue };
        let replaced = match rotation.verdict.counts() {
            true => dates.replaced(rotation.height),
            false => void_epochs::replacement(authority, rotation.event).map(|by| began(fold, by)),
        };
        let until = replaced.map_or(u64::MAX, |at| at.saturating_add(EPOCH_DATE_MARGIN.as_secs()));
        let place = *places.entry(secret.0).or_insert_with(|| {
            all.push(AddressUse { secret, epochs: Vec::new(), until });
            all.len() - 1
        });
        all[place].epochs.push(epoch);
        all[place].until = until.max(all[place].until);
    }
    all
}

/// The Unix second by which a rotation had taken effect. Its signer chose its date, so if we were reading the log then and did
/// not get it, its arrival counts instead.
pub fn began(fold: &Fold, rotation: &ControlEvent) -> u64 {
    fold.arrivals.backdated.get(&rotation.id()).copied().unwrap_or(rotation.at())
}

/// The latest date among the counting rotations of each height, the lowest first.
struct Dates(Vec<(u32, u64)>);

impl Dates {
    /// The rotations must come in the order of their heights.
    fn of(rotations: impl IntoIterator<Item = (u32, u64)>) -> Self {
        let mut latest = Vec::<(u32, u64)>::new();
        for (height, date) in rotations {
            let rival = latest.pop_if(|(other, _)| *other == height);
            latest.push((height, rival.map_or(date, |(_, other)| date.max(other))));
        }
        Self(latest)
    }

    /// When every sender had left the epochs of this height. Whoever made a rival had not yet heard of the others.
    fn replaced(&self, height: u32) -> Option<u64> {
        let (lower, higher) = self.0.split_at(self.0.partition_point(|each| each.0 <= height));
        let own = lower.last().filter(|each| each.0 == height);
        Some(own.map_or(0, |each| each.1).max(higher.first()?.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_lasts_until_the_next_that_counts_and_the_highest_has_no_end() {
        let dates = Dates::of([(0, 100), (1, 200), (3, 900)]);
        assert_eq!([0, 1, 3].map(|height| dates.replaced(height)), [Some(200), Some(900), None]);
    }

    #[test]
    fn a_late_rival_extends_its_parent_and_its_own_height() {
        let dates = Dates::of([(0, 100), (1, 700), (1, 200), (2, 300)]);
        assert_eq!([0, 1].map(|height| dates.replaced(height)), [Some(700), Some(700)]);
    }

    #[test]
    fn a_backdated_rotation_shortens_no_epoch_but_the_one_before_it() {
        let dates = Dates::of([(0, 100), (1, 200), (2, 300), (3, 5)]);
        assert_eq!([0, 1, 2].map(|height| dates.replaced(height)), [200, 300, 300].map(Some));
    }
}
