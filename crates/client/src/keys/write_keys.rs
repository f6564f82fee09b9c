//! The write keys of a scope's epochs, and what closes each.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use folkmoot_feeds::{Key, WriteKey};
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::wire::Place;

use super::{address_use, void_epochs};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{UNCORRECTED_SLACK_S, VOID_WRITE_KEYS};
use crate::log::fold::Fold;

#[derive(Debug, Clone, Copy)]
pub struct EpochKey {
    pub key: Key,
    pub epoch: EventId,
    /// What a filter says to take only what was written in time.
    pub closing: WriteKey,
    /// When the closing rotation took effect.
    replaced_at: Option<u64>,
}

impl EpochKey {
    /// Whether it may have been in use at this Unix second or later, if the rotator's clock was about right.
    pub fn was_used_since(&self, since: u64) -> bool {
        self.replaced_at.is_none_or(|at| at.saturating_add(UNCORRECTED_SLACK_S) >= since)
    }
}

/// Those that we know: of the counting epochs from the newest back, and then of some void ones. Former staff can make any number
/// of those, at any height, so they must not come first.
pub fn of(core: &Core, fold: &Fold, keys: &Keys, scope: Scope) -> impl Iterator<Item = EpochKey> {
    down_to(core, fold, keys, scope, 0)
}

/// The same, less the counting epochs below a height.
pub fn down_to(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    scope: Scope,
    height: u32,
) -> impl Iterator<Item = EpochKey> {
    within(core, fold, keys, scope, height..=u32::MAX)
}

/// The same for the counting epochs at these heights.
pub fn within(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    scope: Scope,
    heights: RangeInclusive<u32>,
) -> impl Iterator<Item = EpochKey> {
    let above = heights.end().checked_add(1).and_then(|next| {
        fold.authority.rotations_at(scope, next..=u32::MAX).find(|it| it.verdict.counts())
    });
    let rotations = fold.authority.rotations_at(scope, heights).rev();
    let counting = rotations
        .filter(|rotation| rotation.verdict.counts())
        .scan(above.map(|it| &**it.event), |next, rotation| {
            Some((&**rotation.event, next.replace(&**rotation.event)))
        });
    let void = (fold.authority.void_rotations(scope).rev())
        .map(|void| &**void.event)
        .filter(|void| keys.keyring.text_key(void.id()).is_some())
        .take(VOID_WRITE_KEYS);
    let void = void.map(|void| (void, void_epochs::replacement(&fold.authority, void)));
    // Whoever has an epoch's secret can give it to a rotation of their own, which must not close that epoch's key.
    let mut seen = BTreeSet::new();
    let others = fold.scopes.iter().filter(|&&other| other != scope);
    let current = others.filter_map(|&other| keys.keyring.write_key(fold.authority.epoch(other)?));
    let open_elsewhere = BTreeSet::from_iter(current);
    counting.chain(void).filter_map(move |(rotation, closer)| {
        let key = keys.keyring.write_key(rotation.id()).filter(|&key| seen.insert(key))?;
        let (key, closer) = (key.into(), closer.filter(|_| !open_elsewhere.contains(&key)));
        let closed_by = |closer: &ControlEvent| core.at(Place::Event(closer.id())).into();
        let closing = closer.map(closed_by).map_or(WriteKey::Open, WriteKey::ClosedBy);
        let replaced_at = closer.map(|closer| address_use::began(fold, closer));
        Some(EpochKey { key, epoch: rotation.id(), closing, replaced_at })
    })
}

/// The same keys, and those of the rotations that we have opened without their past.
pub fn with_unplaced(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    scope: Scope,
) -> impl Iterator<Item = Key> {
    of(core, fold, keys, scope)
        .map(|key| key.key)
        .chain(keys.unplaced.write_keys(scope).map(Into::into))
}
