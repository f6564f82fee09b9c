//! Until when each address secret of a scope may have been used, so that a reader asks only where it can have missed something.

use std::collections::BTreeMap;

use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::Span;

use super::void_epochs;
use crate::keys::Keys;
use crate::limits::EPOCH_DATE_MARGIN;
use crate::log::fold::Fold;

#[derive(Debug, Clone)]
pub struct AddressUse {
    pub span: Span,
    /// No message at its addresses is from after this Unix second.
    pub until: u64,
}

/// Every address secret of `scope` that we can find, oldest first.
pub fn of(fold: &Fold, keys: &Keys, scope: Scope) -> Vec<AddressUse> {
    let authority = &*fold.authority;
    let mut later = BTreeMap::new();
    for (epoch, replaced_at) in replaced_later(fold, keys, scope) {
        if let Some(secret) = keys.keyring.address(authority, epoch) {
            let latest = later.entry(secret.0).or_default();
            *latest = replaced_at.max(*latest);
        }
    }
    let dated = |span: Span| {
        let replaced_at = span.replaced_at.max(later.get(&span.secret.0).copied());
        let until =
            replaced_at.map_or(u64::MAX, |at| at.saturating_add(EPOCH_DATE_MARGIN.as_secs()));
        AddressUse { span, until }
    };
    keys.keyring.spans(authority, scope).into_iter().map(dated).collect()
}

/// The epochs that may have lasted longer than their spans say, and until when: the void ones, and those that a backdated rotation ended.
fn replaced_later(fold: &Fold, keys: &Keys, scope: Scope) -> Vec<(EventId, u64)> {
    let authority = &*fold.authority;
    let void = authority.void_rotations(scope).map(|void| void.event);
    let opened = void.filter(|void| keys.keyring.text_key(void.id()).is_some());
    let mut later = Vec::from_iter(opened.map(|void| {
        let replacement = void_epochs::replacement(authority, void);
        (void.id(), replacement.map_or(u64::MAX, |by| began(fold, by)))
    }));
    for (&id, &arrived) in &fold.arrivals.backdated {
        let Some(height) = authority.height(id) else { continue };
        let counting =
            |heights| authority.rotations_at(scope, heights).filter(|it| it.verdict.counts());
        if counting(height..=height).any(|it| it.event.id() == id) {
            let before = counting(0..=height).rfind(|it| it.height < height);
            let ended = counting(before.map_or(height, |it| it.height)..=height);
            later.extend(ended.map(|it| (it.event.id(), arrived)));
        }
    }
    later
}

/// The Unix second by which a rotation had taken effect. Its signer chose its date, so if we were reading the log then and did
/// not get it, its arrival counts instead.
pub fn began(fold: &Fold, rotation: &ControlEvent) -> u64 {
    fold.arrivals.backdated.get(&rotation.id()).copied().unwrap_or(rotation.at())
}
