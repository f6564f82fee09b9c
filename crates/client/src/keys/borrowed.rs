//! The text keys of private channels that their members have lent the owner, so that she can copy them to new relays.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::{EventId, PublicKey, Scope};
use folkmoot_protocol::keys::{self, SignedHeader, TextKey};
use tracing::debug;

use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;

#[derive(Debug)]
struct Epoch {
    scope: Scope,
    address: Secret,
    write_key: PublicKey,
    text_key: TextKey,
}

/// They stay out of her keyring and off her disk, and serve only for copying.
#[derive(Debug, Default)]
pub struct Borrowed {
    epochs: BTreeMap<EventId, Epoch>,
    write_keys: BTreeSet<PublicKey>,
}

impl Borrowed {
    pub fn receive(core: &mut Core, fold: &Fold, keys: &mut Keys, sealed: &[u8]) {
        let mut unvisited = match keys::open_loan(core.address.community, &core.me, sealed) {
            Ok(opened) => opened,
            Err(error) => return debug!(%error, "dropping a loan of keys that does not open"),
        };
        // A link may lead to a rotation that has come since the last time, so those of known keys are followed again.
        let mut seen = BTreeSet::new();
        while let Some((id, text_key)) = unvisited.pop() {
            let rotation = fold.authority.event(id).and_then(|event| SignedHeader::of(event).ok());
            let rotation = rotation.filter(|each| each.commits_to(&text_key) && seen.insert(id));
            let Some(SignedHeader { scope, header, .. }) = rotation else { continue };
            unvisited.extend(header.links.iter().map(|link| (link.epoch, text_key.follow(link))));
            let Self { epochs, write_keys } = keys.borrowed.edit(super::OWNER);
            epochs.entry(id).or_insert_with(|| {
                let (address, write_key) =
                    (text_key.address(&header), text_key.write_key().public());
                write_keys.insert(write_key);
                Epoch { scope, address, write_key, text_key }
            });
        }
    }

    pub fn has(&self, epoch: EventId) -> bool {
        self.epochs.contains_key(&epoch)
    }

    /// Whether an epoch is one that is never lent, since nothing was saved under it on the former relays.
    pub fn is_withheld(core: &Core, fold: &Fold, scope: Scope, epoch: EventId) -> bool {
        !fold.scopes.contains(&scope)
            && core.net.list_edit().is_some_and(|list| fold.authority.in_past(list, epoch))
    }

    pub fn text_key(&self, epoch: EventId) -> Option<&TextKey> {
        self.epochs.get(&epoch).map(|epoch| &epoch.text_key)
    }

    pub fn text_key_starting_with(&self, start: &[u8]) -> Option<&TextKey> {
        let least = EventId(std::array::from_fn(|i| start.get(i).copied().unwrap_or(0)));
        let (id, epoch) = self.epochs.range(least..).next()?;
        id.0.starts_with(start).then_some(&epoch.text_key)
    }

    pub fn address(&self, epoch: EventId) -> Option<&Secret> {
        self.epochs.get(&epoch).map(|epoch| &epoch.address)
    }

    pub fn has_write_key(&self, key: PublicKey) -> bool {
        self.write_keys.contains(&key)
    }

    fn of(&self, scope: Scope) -> impl Iterator<Item = &Epoch> {
        self.epochs.values().filter(move |epoch| epoch.scope == scope)
    }

    pub fn addresses(&self, scope: Scope) -> impl Iterator<Item = &Secret> {
        self.of(scope).map(|epoch| &epoch.address)
    }

    pub fn write_keys(&self, scope: Scope) -> impl Iterator<Item = PublicKey> {
        self.of(scope).map(|epoch| epoch.write_key)
    }
}
