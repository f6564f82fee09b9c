//! Which relays have a new store that the log does not tell of yet.
//!
//! A relay with feeds dates its store, but only while it is in reach. A stock relay says nothing, and is known to have been wiped
//! only for as long as it lacks the start of the log. So staff give it that only once the log has its reset.

use folkmoot_protocol::ids::Scope;

use crate::core::Core;
use crate::limits::FIRST_FILL_S;
use crate::log::custody;
use crate::log::fold::Fold;
use crate::log::format::{self, NoReset, Reset};
use crate::net::{Memory, RelayId};

/// The reset that the log lacks for a listed relay's store.
pub fn owed(core: &Core, fold: &Fold, relay: RelayId) -> Option<(String, Reset)> {
    let is_stock = !core.net.with_feeds().contains(relay);
    let second = match core.net.memory(relay) {
        Memory::Emptied if is_stock => core.net.lost_before(relay)?,
        Memory::Intact if !is_stock => {
            core.net.returned_at(relay).or(core.net.store_began(relay))?
        }
        _ => return None,
    };
    // Most stores are older than their relay's place on the list.
    let listed_s = core.net.listed_at(relay).filter(|&listed_s| listed_s < second)?;
    let url = core.net.urls_of(relay.into()).pop()?;
    let awaits_first_fill = || {
        is_stock
            && core.net.store_began(relay).is_none()
            && second < listed_s.saturating_add(FIRST_FILL_S)
            && !super::witnesses::was_filled(&fold.authority, &url)
    };
    let is_owed = format::is_switched(&fold.authority)
        && format::reset_at(&fold.authority, &url) < second
        && custody::was_in_use(core, &fold.authority, relay, second)
        && !awaits_first_fill();
    let reset = match is_stock || core.net.returned_at(relay).is_some() {
        _ if !is_owed => return None,
        true => Reset::wipe(second),
        false => custody::reset_of(core, fold, relay),
    };
    (reset.began == second).then_some((url, reset))
}

/// Whether a relay may be given the start of the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Marking {
    Allowed,
    /// Once it has said whether it is empty, or we have signed its reset.
    Soon,
    /// Only staff can sign that, and only so many in a day.
    NotByUs,
}

pub fn marking(core: &Core, fold: &Fold, relay: RelayId) -> Marking {
    if core.net.with_feeds().contains(relay) {
        return Marking::Allowed;
    } else if core.net.memory(relay) == Memory::Unknown && core.net.read().contains(relay) {
        return Marking::Soon;
    }
    let Some((url, reset)) = owed(core, fold, relay) else { return Marking::Allowed };
    match format::reset(&fold.authority, core.key(), &url, reset, core.io.unix_s()) {
        Ok(_) => Marking::Soon,
        Err(NoReset::NotSwitched | NoReset::Recorded) => Marking::Allowed,
        // A steward would have signed it long before a member's refill ends. With none, the log must not die with the last disk.
        Err(NoReset::NotPermitted) if copies_all(core, fold) => Marking::Allowed,
        Err(NoReset::NotPermitted | NoReset::TooMany { .. }) => Marking::NotByUs,
    }
}

/// Whether our refill passes over no saved message, so that nothing is lost if the log never tells of the wipe. It would if the relays
/// that are empty or out of reach may be all that had one, or if there is a private channel that we are not in.
fn copies_all(core: &Core, fold: &Fold) -> bool {
    let lacking = (core.net.all() - core.net.open()) | core.net.emptied();
    let mut private = fold.authority.private_channels().map(Scope::Channel);
    lacking.len() < core.saved_acks()
        && private.all(|it| fold.scopes.contains(&it) || fold.authority.epoch(it).is_none())
}
