//! For which dates a relay that has been read to the end may be said to have been.

use std::ops::RangeInclusive;

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;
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
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sight {
    /// The dates of the rotations that we can open, in order.
    opened: Vec<u64>,
    /// The times in which the others can have been used.
    pub blind: Vec<RangeInclusive<u64>>,
}

impl Sight {
    pub fn of(core: &Core, fold: &Fold, keys: &Keys, scope: Scope) -> Self {
        let (authority, margin) = (&*fold.authority, EPOCH_DATE_MARGIN.as_secs());
        let (mut opened, mut blind, mut next) = (Vec::new(), Vec::new(), None);
        for rotation in authority.rotations(scope).rev() {
            let (event, counts) = (&**rotation.event, rotation.verdict.counts());
            let replaced_by = if counts { next.replace(event) } else { None };
            if keys.keyring.text_key(event.id()).is_some() || keys.borrowed.has(event.id()) {
                opened.push(event.at());
            } else if Borrowed::is_withheld(core, fold, scope, event.id()) {
                blind.push(event.at().saturating_sub(margin)..=u64::MAX);
            } else if counts || authority.was_authorised(event.id()) {
                let closer = replaced_by.or_else(|| void_epochs::replacement(authority, event));
                let closed_s = closer.map_or(u64::MAX, |closer| address_use::began(fold, closer));
                blind.push(event.at().saturating_sub(margin)..=closed_s.saturating_add(margin));
            }
        }
        let waiting = authority.waiting().filter(|event| {
            matches!(*event.action(), Action::Rotate { scope: of, .. } if of == scope)
                && !authority.terms(event.signer()).is_empty()
        });
        blind.extend(waiting.map(|event| event.at().saturating_sub(margin)..=u64::MAX));
        opened.sort_unstable();
        Self { opened, blind }
    }

    pub fn opened_before(&self, second: u64) -> u64 {
        self.opened.partition_point(|&date| date < second) as u64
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
