//! Lending the owner the text keys of a private channel, so that she need take nobody's word that it has been copied.
//!
//! A text key gives an epoch's address and write key, and opens no message. Its rotation commits to it, so it cannot be false.
//! Only those from before the move are lent, and the channel's stewards then take it to a new address.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::{self, SignedHeader, TextKey};
use folkmoot_protocol::wire::{NostrId, Payload, Place};
use tracing::warn;

use super::receipts;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::CONTROL_LIFETIME;
use crate::log::fold::Fold;

#[derive(Debug, Default)]
pub struct Loans {
    /// The channels whose keys are to be lent, and how many from before the move we had when we last lent them.
    lent: BTreeMap<Scope, usize>,
    /// How many epochs the keyring had then.
    known_epochs: Option<usize>,
    /// Those that no majority has acknowledged yet, each with when to make it again.
    unsaved: BTreeMap<NostrId, (Scope, Duration)>,
}

impl Loans {
    /// Lends these channels' keys, and again whenever we get more of them.
    pub fn offer(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        list: EventId,
        scopes: &[Scope],
    ) {
        scopes.iter().for_each(|&scope| _ = self.lent.entry(scope).or_default());
        self.known_epochs = None;
        self.drive(core, fold, keys, list);
    }

    pub fn are_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    pub fn abandon(&mut self, core: &mut Core) {
        std::mem::take(&mut self.unsaved).keys().for_each(|envelope| core.net.withdraw(envelope));
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, list: EventId) {
        self.unsaved.retain(|&envelope, &mut (scope, expires)| {
            if core.net.acks(&envelope) >= core.net.majority() {
                core.net.release(envelope, expires);
            } else if core.io.due(expires) {
                core.net.withdraw(&envelope);
                self.lent.insert(scope, 0);
                self.known_epochs = None;
            } else {
                return true;
            }
            false
        });
        let known_epochs = Some(keys.keyring.known_epochs());
        if std::mem::replace(&mut self.known_epochs, known_epochs) == known_epochs {
            return;
        }
        for (&scope, lent) in &mut self.lent {
            let placed = fold.authority.rotations(scope).map(|rotation| rotation.event.id());
            let earlier = placed.filter(|&epoch| {
                keys.keyring.text_key(epoch).is_some() && !fold.authority.in_past(list, epoch)
            });
            let known = earlier.count() + keys.unplaced.text_keys(scope).count();
            if known > *lent && fold.scopes.contains(&scope) {
                *lent = known;
                let expires = core.io.now + CONTROL_LIFETIME;
                self.unsaved.extend(
                    publish(core, fold, keys, list, scope).map(|id| (id, (scope, expires))),
                );
                core.io.wake_at(expires);
            }
        }
    }
}

/// The newest keys from before the move. They lead to the rest.
fn keys_to_lend(fold: &Fold, keys: &Keys, list: EventId, scope: Scope) -> Vec<(EventId, TextKey)> {
    let authority = &fold.authority;
    let unlinked = keys.keyring.inheritance(authority, scope, true).text_keys;
    let mut unvisited = VecDeque::from(unlinked);
    unvisited.extend(keys.unplaced.text_keys(scope));
    let (mut seen, mut lent) = (BTreeSet::new(), Vec::new());
    while let Some((epoch, key)) = unvisited.pop_front() {
        if !seen.insert(epoch) {
            continue;
        } else if !authority.in_past(list, epoch) {
            lent.push((epoch, key));
        } else if let Some(Ok(later)) = authority.event(epoch).map(|event| SignedHeader::of(event))
        {
            let linked = later.header.links.iter().map(|link| link.epoch);
            unvisited
                .extend(linked.filter_map(|id| Some((id, keys.keyring.text_key(id)?.clone()))));
        }
    }
    lent
}

fn publish(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    list: EventId,
    scope: Scope,
) -> Option<NostrId> {
    let text_keys = keys_to_lend(fold, keys, list, scope);
    let (community, owner) = (core.address.community, core.owner(fold));
    let sealed = keys::lend(community, &owner, &text_keys, &mut core.io.rng);
    let sealed = sealed.inspect_err(|error| warn!(%error, "cannot seal keys to the owner")).ok()?;
    receipts::publish_as_copier(
        core,
        list,
        &Payload::Loan(sealed.into()),
        Place::Loans(list, scope),
    )
}
