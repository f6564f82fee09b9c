//! Someone who is out has no streams. So each run searches once for what those would have brought.
//!
//! After a kick or a ban it does so only when asked, since a wave of bans would otherwise be a wave of searches.

use folkmoot_protocol::ids::Scope;

use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;
use crate::log::rules;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Parting {
    #[default]
    NotBegun,
    /// For the member's choices and notes.
    Listing,
    /// For the messages of the conversations that those have made known.
    Fetching,
    /// `is_whole` says that enough relays have answered, and that no key is missing.
    Over { is_whole: bool },
}

impl Parting {
    pub fn lacks_nothing(self) -> bool {
        matches!(self, Self::NotBegun | Self::Over { is_whole: true })
    }
}

/// Whether the member is out, and either by their own wish or `is_asked`.
pub fn is_due(core: &Core, fold: &Fold, is_asked: bool) -> bool {
    fold.is_settled()
        && !fold.is_member()
        && (fold.authority.removals(Scope::Community, core.key()).iter())
            .any(|removal| removal.stands && (is_asked || rules::is_leave(removal.event.action())))
}

/// Whether this device has the key of each epoch that began while the member was in, and of the one before the leave.
pub fn has_keys(core: &Core, fold: &Fold, keys: &Keys) -> bool {
    let (authority, scope) = (&fold.authority, Scope::Community);
    let (admissions, removals) =
        (authority.admissions(scope, core.key()), authority.removals(scope, core.key()));
    let epochs =
        authority.rotations(scope).filter(|it| it.verdict.counts()).map(|it| it.event.id());
    let earlier = Vec::from_iter(epochs.filter(|&epoch| {
        !removals.iter().any(|it| it.stands && authority.in_past(it.event.id(), epoch))
    }));
    let is_ours = |&&epoch: &&_| admissions.iter().any(|it| authority.in_past(it.id(), epoch));
    let mut needed = earlier.iter().filter(is_ours).chain(earlier.last());
    needed.all(|&epoch| keys.keyring.secret(epoch).is_some())
}
