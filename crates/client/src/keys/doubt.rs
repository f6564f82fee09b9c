//! Whether a key that we cannot open was ever used, so that messages may be missing for want of it.
//!
//! Pages, stored marks and moves all ask here. The evidence is gathered by `missing_keys`, `void_search` and `attestations`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use folkmoot_protocol::ids::{EventId, Scope};

use super::attestations::may_be_unattested;
use super::missing_keys;
use super::unplaced::Unplaced;
use super::void_search::VoidSearch;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::EPOCH_DATE_MARGIN;
use crate::log::fold::Fold;
use crate::log::rules::sponsor;

/// Why messages may be missing, for want of a rotation or its key.
#[derive(Debug, Clone, Default)]
pub struct Doubt {
    /// No search for attestations can lift it.
    pub is_firm: bool,
    /// Otherwise it goes if nobody has sent under any of these.
    pub epochs: BTreeSet<EventId>,
}

impl Doubt {
    pub fn stands(&self, unused: &BTreeSet<EventId>) -> bool {
        self.is_firm || !self.epochs.is_subset(unused)
    }

    pub fn merge(&mut self, other: Self) {
        self.is_firm |= other.is_firm;
        self.epochs.extend(other.epochs);
    }

    /// The epochs about which it is worth asking.
    pub fn questions(&self) -> impl Iterator<Item = EventId> {
        self.epochs.iter().copied().filter(|_| !self.is_firm)
    }

    /// For an envelope at a known address, which names an epoch of `scope` that we cannot open. Anyone can write one.
    pub fn add_envelope(&mut self, fold: &Fold, keys: &Keys, scope: Scope, epoch: EventId) {
        self.is_firm = self.is_firm
            || keys.keyring.text_key(epoch).is_some()
            || may_be_unattested(fold, scope);
        self.epochs.insert(epoch);
    }
}

/// The rotations that may have been current in some seconds, and whose addresses we do not know.
#[derive(Debug, Default)]
pub struct Unlocated {
    /// Those that count or may come to, be their keys ours to have or not.
    pub all: BTreeSet<EventId>,
    /// Those of them whose keys we should have.
    pub owed: Doubt,
    /// The void ones, which we may not even have found.
    pub void: Doubt,
}

impl Unlocated {
    pub fn of(
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        void: &VoidSearch,
        scope: Scope,
        seconds: &RangeInclusive<u64>,
    ) -> Self {
        let counting = missing_keys::unlocated(fold, keys, scope, seconds);
        let waiting = Vec::from_iter(waiting(fold, keys, scope, *seconds.end()));
        let owed = counting.iter().filter(|&&epoch| missing_keys::is_owed(core, fold, keys, epoch));
        Self {
            owed: Doubt { is_firm: false, epochs: owed.chain(&waiting).copied().collect() },
            all: counting.into_iter().chain(waiting).collect(),
            void: void.doubt(core, fold, keys, scope, seconds),
        }
    }

    /// Whether a reader may be missing messages, before anyone has been asked for attestations.
    pub fn may_hide_messages(&self) -> bool {
        self.owed.stands(&BTreeSet::new()) || self.void.stands(&BTreeSet::new())
    }
}

/// The waiting rotations by sitting staff that may hide messages of `scope` from the Unix second `until` or before.
pub fn waiting(
    fold: &Fold,
    keys: &Keys,
    scope: Scope,
    until: u64,
) -> impl Iterator<Item = EventId> {
    let unlocated = fold.authority.waiting().filter(move |event| {
        Unplaced::may_have_moved(fold, keys, event, scope)
            && event.at().saturating_sub(EPOCH_DATE_MARGIN.as_secs()) <= until
            && sponsor(&fold.authority, event).is_some()
    });
    unlocated.map(|event| event.id())
}

/// Whether messages of `scope` may be under a rotation that we cannot find, place or open, as a reader would be told.
/// It is for whoever copies them off the relays that `list` has left.
pub fn of_a_move(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    void: &VoidSearch,
    list: EventId,
    scope: Scope,
) -> Doubt {
    let authority = &*fold.authority;
    let mut doubt = void.doubt(core, fold, keys, scope, &(0..=u64::MAX));
    doubt.epochs.extend(keys.keyring.unlinked(authority, scope));
    doubt.epochs.extend(waiting(fold, keys, scope, u64::MAX));
    doubt.epochs.retain(|&epoch| !keys.borrowed.has(epoch));
    // The newest key leads to the others, so without it we may lack any number of real ones.
    let counting = authority.rotations(scope).rev().filter(|each| each.verdict.counts());
    let mut newest =
        counting.map(|each| each.event.id()).take_while(|epoch| doubt.epochs.contains(epoch));
    doubt.is_firm |= newest.any(|epoch| !authority.in_past(list, epoch));
    // Whoever sends under these knows that the former relays save nothing.
    doubt.epochs.retain(|&epoch| !authority.in_past(list, epoch));
    doubt
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::testing::founder;

    fn doubt_of(epochs: &[u8]) -> Doubt {
        Doubt { is_firm: false, epochs: epochs.iter().map(|&byte| EventId([byte; 32])).collect() }
    }

    #[test]
    fn a_doubt_goes_only_once_every_epoch_is_known_to_be_unused() {
        let mut doubt = doubt_of(&[1]);
        doubt.merge(doubt_of(&[2]));
        assert!(doubt.stands(&doubt_of(&[1, 3]).epochs));
        assert!(!doubt.stands(&doubt.questions().collect()));
    }

    #[test]
    fn a_firm_doubt_stands_and_asks_nothing() {
        let mut doubt = doubt_of(&[1]);
        doubt.merge(Doubt { is_firm: true, ..Doubt::default() });
        assert!(doubt.stands(&doubt.epochs));
        assert_eq!(doubt.questions().count(), 0);
    }

    #[test]
    fn a_lost_key_is_owed_for_the_time_since_its_rotation() {
        let crate::Client { core, fold, keys, void_search, .. } = &mut founder();
        let unlocated = |keys: &Keys, seconds| {
            Unlocated::of(core, fold, keys, void_search, Scope::Community, &seconds)
        };
        assert!(!unlocated(keys, 0..=u64::MAX).may_hide_messages());
        *keys.keyring.edit(crate::keys::OWNER) = Arc::default();
        let genesis = BTreeSet::from([core.address.community.genesis()]);
        assert_eq!(unlocated(keys, 0..=u64::MAX).owed.epochs, genesis);
        assert!(!unlocated(keys, 0..=1_000).may_hide_messages());
    }
}
