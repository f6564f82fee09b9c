//! Keeps a member of staff from putting off their own removal by flooding the control address.
//!
//! Before we end someone's term we read all that they have published, so that the ending voids nothing that was saved.
//! A flooder could make that take as long as they like. So while we are to end a term, we stop reading flooders.
//! On a slow line much less than a flood will do, since each stock relay sends its own copy. So an ending that has had to wait
//! also stops reading whoever has been busy, and has the line to itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::NostrId;
use tracing::info;

use super::ledger::{Ledger, Meter};
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Incoming, Topic};

#[derive(Debug, Default)]
pub struct Floods {
    /// The dates and sizes of each junior's newest envelopes, which each stock relay sends again on every new connection.
    newest: BTreeMap<MemberKey, BTreeMap<(u64, NostrId), usize>>,
    ignored: BTreeSet<MemberKey>,
    /// Since when an ending has been queued.
    ending_since: Option<Duration>,
    has_waited: bool,
    /// How many were ignored when the line was last cleared for that ending.
    cleared: Option<usize>,
}

impl Floods {
    /// Counts an envelope from a stream. Its signature must hold, or a relay could frame anyone.
    pub fn count(&mut self, core: &Core, fold: &Fold, ledger: &mut Ledger, incoming: &Incoming) {
        let (envelope, is_control) =
            (&incoming.event, matches!(incoming.topic, Some(Topic::Control(_))));
        if incoming.topic.is_some()
            && core.is_junior(fold, envelope.pubkey)
            && envelope.authenticate().is_ok()
        {
            Self::count_signed(
                core,
                fold,
                ledger,
                envelope.pubkey,
                envelope.content.len(),
                is_control,
            );
            let newest = self.newest.entry(envelope.pubkey).or_default();
            newest.insert((envelope.created_at, envelope.id), envelope.content.len());
            if newest.len() > NEWEST_CONTROL as usize {
                newest.pop_first();
            }
        }
    }

    /// The same for anything that is known to be by `author`.
    pub fn count_signed(
        core: &Core,
        fold: &Fold,
        ledger: &mut Ledger,
        author: MemberKey,
        bytes: usize,
        is_control: bool,
    ) {
        if core.is_junior(fold, author) {
            ledger.charge(author, Meter::Busy, bytes, core.io.now);
            if is_control {
                ledger.charge(author, Meter::Flood, bytes, core.io.now);
            }
        }
    }

    /// The juniors whom we should not read, if we are about to end a term. Its holder may have appointed the flooder.
    pub fn ignored(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        ledger: &Ledger,
        ends_a_term: bool,
    ) -> BTreeSet<MemberKey> {
        if !ends_a_term {
            self.ignored.clear();
            (self.ending_since, self.has_waited) = (None, false);
            return BTreeSet::new();
        }
        // Time without relays is nobody's doing.
        if !self.has_waited && core.net.open().len() < core.net.quorum() {
            self.ending_since = None;
        }
        let since = *self.ending_since.get_or_insert(core.io.now);
        self.has_waited = core.io.due(since + FED_GAP);
        let has_stock = !(core.net.open() - core.net.with_feeds()).is_empty();
        for flooder in ledger.authors(Meter::Busy) {
            let newest = self.newest.get(&flooder).into_iter().flat_map(BTreeMap::values);
            let is_busy = ledger.is_over(flooder, Meter::Busy, core.io.now)
                || (has_stock && newest.sum::<usize>() > STAFF_HEAP_BYTES);
            let is_in_the_way =
                ledger.is_over(flooder, Meter::Flood, core.io.now) || (self.has_waited && is_busy);
            if is_in_the_way && core.is_junior(fold, flooder) && self.ignored.insert(flooder) {
                info!(%flooder, "ending a term without reading the rest of a flood");
            }
        }
        self.ignored.clone()
    }

    /// Keeps the line for an ending that has had to wait. Call it once the streams have left out those who are ignored.
    pub fn clear_line(&mut self, core: &mut Core, fold: &Fold) {
        let cleared = self.has_waited.then_some(self.ignored.len());
        if std::mem::replace(&mut self.cleared, cleared) == cleared {
            return;
        }
        let staff = fold.authority.staff().into_iter().map(|(key, _)| key);
        let peers = staff.filter(|&key| !core.is_junior(fold, key)).take(FILTER_AUTHORS).collect();
        core.net.keep_line_for(self.has_waited.then_some(peers), &core.io);
    }
}
