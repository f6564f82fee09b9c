//! Finding out whether a scope has outlived the stores that first held it, where it has no envelope to show that.
//!
//! It has if some relay bears a mark of a copy from each of them, made before they were replaced.

use folkmoot_protocol::ids::{EventId, Scope};

use super::marks::{Covered, Marks};
use super::{CopyMarks, Subject};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{INHERITANCE_EPOCHS, MARK_CLOCKS_S};
use crate::log::fold::Fold;
use crate::net::{RelayId, RelaySet, SearchId};

/// The last Unix second that a mark can give for a relay's earlier store, whatever its writer's clock said. A loss that we have
/// only noticed has no such date.
fn last_of_earlier_store(core: &Core, relay: RelayId) -> Option<u64> {
    let made = core.net.store_made_at(relay).filter(|&at| Some(at) == core.net.lost_before(relay));
    made?.checked_sub(MARK_CLOCKS_S)
}

/// What a mark that is read as `covered` says of stores that have been replaced since.
pub(super) fn of_earlier_stores(core: &Core, mut covered: Covered) -> Covered {
    covered.retain(|&source, until| {
        Some(*until + MARK_CLOCKS_S) <= last_of_earlier_store(core, source)
    });
    covered
}

/// A relay that was there in time to be given what the `sources` held.
#[derive(Debug)]
struct Heir {
    relay: RelayId,
    sources: RelaySet,
    /// The Unix seconds in which that can have happened.
    from: u64,
    until: u64,
}

#[derive(Debug)]
pub struct Inheritance {
    scope: Scope,
    heirs: Vec<Heir>,
    /// Unset until the marks have been asked for.
    searches: Option<Vec<SearchId>>,
}

impl Inheritance {
    /// `began` has each relay with the Unix second from which it has been listed with its present store, and `first` are those
    /// that were listed first.
    pub fn new(core: &Core, scope: Scope, began: &[(RelayId, u64)], first: RelaySet) -> Self {
        let heir = |&(relay, from): &(RelayId, u64)| {
            let sources = first - relay.into();
            let until =
                sources.iter().map(|source| last_of_earlier_store(core, source)).min()??;
            (from <= until).then_some(Heir { relay, sources, from, until })
        };
        Self { scope, heirs: began.iter().filter_map(heir).collect(), searches: None }
    }

    /// Once it is over, says whether the marks show it.
    pub fn poll(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        known: &mut CopyMarks,
    ) -> Option<bool> {
        let has_inherited = |heir: &Heir| {
            heir.sources.iter().all(|source| {
                let until = known.inherited(self.scope, heir.relay, source);
                // A restored store is dated a second after it began.
                until.is_some_and(|until| until + MARK_CLOCKS_S + 1 >= heir.from)
            })
        };
        if self.heirs.iter().any(has_inherited) {
            self.cancel(core);
            return Some(true);
        }
        let mut searches =
            self.searches.take().unwrap_or_else(|| self.ask(core, fold, keys, known));
        searches.retain(|&search| core.net.finished(search).is_none());
        self.searches.insert(searches).is_empty().then_some(false)
    }

    fn ask(
        &self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        known: &mut CopyMarks,
    ) -> Vec<SearchId> {
        let (mut searches, open) = (Vec::new(), core.net.open());
        for heir in self.heirs.iter().filter(|heir| open.contains(heir.relay)) {
            for epoch in self.marked_epochs(fold, heir) {
                let subject = Subject::Chat(self.scope);
                let Some(marks) = Marks::placed_under(core, fold, keys, subject, epoch) else {
                    continue;
                };
                let marks = marks.with_earlier_keys(fold, keys);
                let search = marks.search(core, fold, heir.relay);
                let search = search.until(Some(heir.until + MARK_CLOCKS_S));
                searches.push(core.net.search(search, &core.io));
                known.expect(self.scope, epoch, marks);
            }
        }
        searches
    }

    /// The last epochs of the heir's time. Only a private channel's marks move at each rotation.
    fn marked_epochs(&self, fold: &Fold, heir: &Heir) -> Vec<EventId> {
        if self.scope == Scope::Community {
            return Vec::from_iter(fold.authority.epoch(self.scope));
        }
        let counting = fold.authority.rotations(self.scope).rev().filter(|it| it.verdict.counts());
        let by_then = counting.filter(|rotation| rotation.event.at() <= heir.until);
        by_then.take(INHERITANCE_EPOCHS).map(|rotation| rotation.event.id()).collect()
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.searches.take().into_iter().flatten().for_each(|search| core.net.cancel(search));
    }
}
