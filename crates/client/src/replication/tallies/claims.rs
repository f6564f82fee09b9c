//! For which dates a relay that has been read to the end may be said to have been.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use folkmoot_protocol::authority::{Authority, rotated_scope};
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::tally::{Read, Source};

use crate::core::Core;
use crate::keys::borrowed::Borrowed;
use crate::keys::{Keys, address_use, void_epochs};
use crate::limits::*;
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::{Memory, RelayId, RelaySet};

/// The relays whose word on their stores we have, and can check against the log.
pub fn readable(core: &Core) -> RelaySet {
    let is_intact = |&relay: &RelayId| core.net.memory(relay) == Memory::Intact;
    let listed: RelaySet = core.net.read().iter().filter(is_intact).collect();
    listed | ((core.net.former() & core.net.reachable()) - core.net.emptied_former())
}

/// The dates that a relay can be read for.
pub fn claimable(core: &Core, fold: &Fold, relay: RelayId, url: &str) -> Vec<Read> {
    let kept_s = core.net.status(relay.into()).first().and_then(|status| status.retention_s);
    let unexpired = kept_s.map_or(0, |kept_s| core.io.unix_s().saturating_sub(kept_s))..=u64::MAX;
    let store = custody::store_of(core, fold, relay);
    let read = |source, dates: RangeInclusive<u64>| {
        Read { source, from: *dates.start(), until: *dates.end() }.within(&unexpired)
    };
    let own = store.answers_for().filter_map(|dates| read(Source::of(url), dates));
    let accepted = custody::acceptances(&fold.authority).filter_map(|(it, _)| {
        let last = store.answers_from().checked_sub(1).filter(|_| store.has_kept(it.given_at))?;
        read(Source::after_loss(url), it.from..=it.until.min(last))
    });
    own.chain(accepted).collect()
}

/// What we know of a scope's epochs. Chat under one that we cannot open would be passed over, or taken for junk.
#[derive(Debug)]
pub struct Sight {
    authority: Arc<Authority>,
    scope: Scope,
    unopened: BTreeSet<EventId>,
    /// The dates of the rotations that we can open, in order, from the Unix second `recent_from` on. Rounds that keep up need no others.
    recent: Vec<u64>,
    recent_from: u64,
    all: OnceLock<Vec<u64>>,
    /// The times in which the others can have been used.
    pub blind: Vec<RangeInclusive<u64>>,
}

impl Sight {
    pub fn of(core: &Core, fold: &Fold, keys: &Keys, scope: Scope) -> Self {
        let (authority, margin) = (&*fold.authority, EPOCH_DATE_MARGIN.as_secs());
        let mut unopened = keys.keyring.lacking(authority, scope);
        unopened.retain(|&epoch| !keys.borrowed.has(epoch));
        let mut blind = Vec::new();
        for event in unopened.iter().rev().filter_map(|&epoch| authority.event(epoch)) {
            if Borrowed::is_withheld(core, fold, scope, event.id()) {
                blind.push(event.at().saturating_sub(margin)..=u64::MAX);
            } else if authority.was_authorised(event.id()) {
                let closer = next_counting(authority, scope, event.id());
                let closer = closer.or_else(|| void_epochs::replacement(authority, event));
                let closed_s = closer.map_or(u64::MAX, |closer| address_use::began(fold, closer));
                blind.push(event.at().saturating_sub(margin)..=closed_s.saturating_add(margin));
            }
        }
        let waiting = authority.waiting().filter(|event| {
            matches!(*event.action(), Action::Rotate { scope: of, .. } if of == scope)
                && !authority.terms(event.signer()).is_empty()
        });
        blind.extend(waiting.map(|event| event.at().saturating_sub(margin)..=u64::MAX));
        let sight = Self {
            authority: Arc::clone(authority),
            scope,
            unopened: unopened.into_iter().collect(),
            recent: Vec::new(),
            recent_from: core.io.unix_s().saturating_sub(RECENT_ROTATIONS.as_secs()),
            all: OnceLock::new(),
            blind,
        };
        Self { recent: sight.opened_since(sight.recent_from), ..sight }
    }

    /// The dates of the rotations that we can open, from this Unix second on and in order.
    fn opened_since(&self, second: u64) -> Vec<u64> {
        let opened = self.authority.events_since(second).filter(|event| {
            rotated_scope(event) == Some(self.scope) && !self.unopened.contains(&event.id())
        });
        let mut dates = Vec::from_iter(opened.map(|rotation| rotation.at()));
        dates.sort_unstable();
        dates
    }

    pub fn opened_before(&self, second: u64) -> u64 {
        let dates = match second {
            0 => return 0,
            _ if second >= self.recent_from => &self.recent,
            _ => self.all.get_or_init(|| self.opened_since(0)),
        };
        let later = dates.len() - dates.partition_point(|&date| date < second);
        (self.authority.rotation_count(self.scope) - self.unopened.len() - later) as u64
    }

    pub fn is_blind_at(&self, second: u64) -> bool {
        self.blind.iter().any(|blind| blind.contains(&second))
    }

    /// What may be claimed of relays that have been read for these seconds.
    pub fn claims(
        &self,
        core: &Core,
        fold: &Fold,
        relays: RelaySet,
        seconds: &RangeInclusive<u64>,
    ) -> Vec<Read> {
        let urls = core.net.all_urls().filter(|(relay, _)| relays.contains(*relay));
        let all = urls.flat_map(|(relay, url)| claimable(core, fold, relay, &url));
        let mut claims = Vec::from_iter(all.filter_map(|read| read.within(seconds)));
        for blind in &self.blind {
            let before = blind.start().checked_sub(1).map(|last| 0..=last);
            let after = blind.end().checked_add(1).map(|first| first..=u64::MAX);
            let sides = before.iter().chain(&after);
            claims =
                sides.flat_map(|side| claims.iter().filter_map(|it| it.within(side))).collect();
        }
        claims
    }
}

/// The counting rotation that comes after `epoch`, if that counts itself.
fn next_counting(authority: &Authority, scope: Scope, epoch: EventId) -> Option<&ControlEvent> {
    let counting = authority.rotations_at(scope, authority.height(epoch)?..=u32::MAX);
    let mut counting = counting.filter(|it| it.verdict.counts()).map(|it| &**it.event);
    authority.event_rank(epoch)?;
    counting.find(|it| it.id() == epoch).and_then(|_| counting.next())
}
