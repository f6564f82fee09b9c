//! Copying the traces and attestations that tell a reader of messages which it cannot find or open.
//!
//! They carry no write key, so they are not listed with the chat. A relay that lacks chat from some span of time is instead given all
//! the traces of that span. They go ahead of the chat, so a refill that is interrupted still finds that span lacking.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::keys::Keys;
use crate::keys::attestations::is_owners;
use crate::keys::mention_groups;
use crate::keys::traces::TraceSearch;
use crate::limits::{COMPARISON_SEARCH, TRACE_AGAIN};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{Incoming, RelayId, RelaySet};
use crate::replication::refill_chat::post;

#[derive(Debug)]
pub struct EvidenceCopy {
    search: TraceSearch,
    sources: RelaySet,
    targets: RelaySet,
    began: Duration,
}

impl EvidenceCopy {
    /// For the chat of `scope` from the Unix second `since` to `until`, some of which `targets` lack. `None` if no traces can be lacking.
    pub fn of_traces(
        core: &mut Core,
        fold: &Fold,
        keys: &mut Keys,
        scope: Scope,
        (since, until): (u64, Option<u64>),
        (sources, targets): (RelaySet, RelaySet),
    ) -> Option<Self> {
        let targets = targets - core.net.with_feeds();
        let sources = best_sources(sources - core.net.with_feeds(), targets)?;
        let mut channels = rules::channels_ever(&fold.authority, scope);
        channels.extend(mention_groups::all().filter(|_| scope == Scope::Community));
        let search = TraceSearch::begin(core, fold, keys, channels, since, until, sources)?;
        Some(Self { search, sources, targets, began: core.io.now })
    }

    /// For the epochs of `scope` that we cannot open, and so cannot attest to ourselves.
    pub fn of_attestations(
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        scope: Scope,
        since: u64,
        (sources, targets): (RelaySet, RelaySet),
    ) -> Option<Self> {
        let sources = best_sources(sources, targets)?;
        let mut unopened = keys.keyring.lacking(&fold.authority, scope);
        unopened.retain(|&epoch| !is_owners(core, fold, epoch));
        unopened.first()?;
        let search = TraceSearch::of_attestations(
            core,
            keys,
            unopened.into_iter().map(Place::Attestations),
            since,
            sources,
        );
        Some(Self { search, sources, targets, began: core.io.now })
    }

    /// Takes a member's own trace or attestation, which any search may have brought. Only `targets` are still being filled.
    pub fn receive(&self, core: &mut Core, incoming: &Incoming, targets: RelaySet) {
        if self.search.has_brought(core, incoming)
            && let Ok(envelope) = incoming.event.authenticate()
        {
            post(core, &envelope, (self.targets & targets) - incoming.receipt.relay.into());
        }
    }

    /// It waits as a page of history would, and on a slow line until one source has answered.
    pub fn is_awaited(&mut self, core: &mut Core, fold: &Fold, keys: &mut Keys) -> bool {
        self.search.is_awaited(core, fold, keys, RelaySet::default(), self.began, self.began)
            || (self.search.is_running(core, fold, keys)
                && self.search.unread(core) == self.sources
                && !core.io.has_waited(self.began, COMPARISON_SEARCH))
    }

    pub fn end(self, core: &mut Core) {
        self.search.end(core);
    }
}

/// The Unix seconds of chat for which each relay has last been given the traces.
///
/// A page needs those of the ten minutes before it, and may itself cover a second. So one copy serves many pages.
#[derive(Debug, Default)]
pub struct TracedSpans(BTreeMap<RelayId, (u64, u64)>);

impl TracedSpans {
    /// For a page of which `targets` lack some chat, gives the span to copy the traces of, and those who still need that.
    pub fn cover(
        &mut self,
        (since, until): (u64, Option<u64>),
        targets: RelaySet,
    ) -> ((u64, Option<u64>), RelaySet) {
        let (first, last) =
            (since.saturating_sub(TRACE_AGAIN.as_secs()), until.unwrap_or(u64::MAX));
        let has_it =
            |relay| self.0.get(&relay).is_some_and(|&(from, to)| from <= since && last <= to);
        let untraced: RelaySet = targets.iter().filter(|&relay| !has_it(relay)).collect();
        self.0.extend(untraced.iter().map(|relay| (relay, (first, last))));
        ((first, until), untraced)
    }
}

/// Those that lack nothing, or else all. `None` if no target could gain anything.
fn best_sources(sources: RelaySet, targets: RelaySet) -> Option<RelaySet> {
    let whole = sources - targets;
    let best = if whole.is_empty() { sources } else { whole };
    (!targets.is_empty() && !best.is_empty() && (best | targets).len() > 1).then_some(best)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn relays(numbers: Range<usize>) -> RelaySet {
        RelaySet::ALL.iter().filter(|relay| numbers.contains(&relay.index())).collect()
    }

    #[test]
    fn relays_that_lack_chat_are_sources_only_if_all_do() {
        assert_eq!(best_sources(relays(0..8), relays(6..8)), Some(relays(0..6)));
        assert_eq!(best_sources(relays(0..2), relays(0..2)), Some(relays(0..2)));
    }

    #[test]
    fn nothing_is_asked_unless_one_relay_can_give_to_another() {
        for (sources, targets) in [(0..8, 0..0), (0..0, 0..8), (0..1, 0..1)] {
            assert_eq!(best_sources(relays(sources), relays(targets)), None);
        }
    }
}
