//! The write keys of a scope's epochs, and what closes each.

use folkmoot_feeds::{Key, WriteKey};
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::Place;

use super::void_epochs;
use crate::core::Core;
use crate::limits::UNCORRECTED_SLACK_S;

#[derive(Debug, Clone, Copy)]
pub struct EpochKey {
    pub key: Key,
    /// What a filter says to take only what was written in time.
    pub closing: WriteKey,
    /// The date that the closing rotation claims.
    replaced_at: Option<u64>,
}

impl EpochKey {
    /// Whether it may have been in use at this Unix second or later, if the rotator's clock was about right.
    pub fn was_used_since(&self, since: u64) -> bool {
        self.replaced_at.is_none_or(|at| at.saturating_add(UNCORRECTED_SLACK_S) >= since)
    }
}

/// Those that we know, the newest first.
pub fn of(core: &Core, scope: Scope) -> impl Iterator<Item = EpochKey> {
    let mut next_counting: Option<&ControlEvent> = None;
    core.authority.rotations(scope).rev().filter_map(move |rotation| {
        let counts = rotation.verdict.counts();
        let next = if counts { next_counting.replace(rotation.event) } else { None };
        let key = core.keyring.write_key(rotation.event.id())?.into();
        let closer =
            if counts { next } else { void_epochs::replacement(&core.authority, rotation.event) };
        let closed_by = |closer: &ControlEvent| core.at(Place::Event(closer.id())).into();
        let closing = closer.map(closed_by).map_or(WriteKey::Open, WriteKey::ClosedBy);
        Some(EpochKey { key, closing, replaced_at: closer.map(|closer| closer.at()) })
    })
}
