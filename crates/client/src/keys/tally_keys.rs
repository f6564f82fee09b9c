//! The keys under which a scope's tallies are found, and whose tallies count.

use std::collections::BTreeMap;

use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::tally::{Tally, TallyKey};
use folkmoot_protocol::wire::{Received, Tag};

use super::Keys;
use crate::log::fold::Fold;

/// One for each address secret of a scope that we know, lent ones included.
#[derive(Debug)]
pub struct TallyKeys {
    scope: Scope,
    by_shared_address: BTreeMap<Tag, TallyKey>,
}

impl TallyKeys {
    /// It goes through the scope's rotations, so make it once for a search and not for each envelope.
    pub fn of(fold: &Fold, keys: &Keys, scope: Scope) -> Self {
        let placed = keys.keyring.addresses(&fold.authority, scope).into_iter().map(|it| it.1);
        let others = keys.unplaced.addresses(scope).chain(keys.borrowed.addresses(scope));
        let all = placed.chain(others.cloned()).map(TallyKey);
        Self { scope, by_shared_address: all.map(|key| (key.shared_address(), key)).collect() }
    }

    /// A tally may be under any of them, whatever its dates.
    pub fn all(&self) -> impl Iterator<Item = &TallyKey> {
        self.by_shared_address.values()
    }

    /// `None` for junk, and for a tally whose signer does not count.
    pub fn open(&self, fold: &Fold, envelope: &Received) -> Option<(MemberKey, Tally)> {
        let key = self.by_shared_address.get(envelope.addresses.last()?)?;
        key.open(envelope).ok().filter(|opened| self.counts(fold, opened))
    }

    /// The same for the announcement of a late find.
    pub fn open_announcement(
        &self,
        fold: &Fold,
        envelope: &Received,
    ) -> Option<(MemberKey, Tally)> {
        let opened = self.all().find_map(|key| key.open_announcement(envelope).ok());
        opened.filter(|opened| self.counts(fold, opened))
    }

    /// The owner tallies a private channel that she is not in by the keys that she is lent.
    fn counts(&self, fold: &Fold, (signer, tally): &(MemberKey, Tally)) -> bool {
        let (authority, scope) = (&fold.authority, self.scope);
        let has_been_inside = authority.is_member(scope, *signer)
            || authority.has_owned(*signer)
            || !authority.removals(scope, *signer).is_empty();
        has_been_inside && tally.channel.scope() == scope
    }
}
