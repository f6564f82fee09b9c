//! Reading all of the log's last few seconds, if they are crowded.
//!
//! Whoever signs has lately read a quorum, so an event cites all that was saved some seconds before it. But relays order one second
//! by id, and a page that ends within those seconds may lack any action, even the very last.

use std::collections::BTreeMap;

use folkmoot_protocol::control::Unverified;
use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{Incoming, Patience, Purpose, Search, SearchId};
use crate::wake::{Change, Part};

/// One list for each crowded tier, so that no junior can spoil a senior's.
#[derive(Debug, Default)]
pub struct LastMoment(Vec<List>);

#[derive(Debug)]
struct List {
    search: SearchId,
    patience: Patience,
    /// The bytes that it may still bring: of envelopes with nothing new, and of the others.
    waste: usize,
    news: usize,
}

impl LastMoment {
    pub fn is_searching(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn begin(&mut self, core: &mut Core, fold: &Fold) {
        let authority = &fold.authority;
        let heads = authority.heads().filter_map(|head| authority.event(head));
        let last = heads.map(|head| head.at()).max().unwrap_or(0).min(core.io.unix_s());
        let since = last.saturating_sub(UNCITED_S);
        let mut by_signer = BTreeMap::<_, Vec<_>>::new();
        for event in authority.events_since(since) {
            by_signer.entry(event.signer()).or_default().push(event);
        }
        for tier in rules::rank_tiers(authority) {
            let held = Vec::from_iter(tier.iter().filter_map(|key| by_signer.get(key)).flatten());
            let mut by_second = BTreeMap::<_, u32>::new();
            held.iter().for_each(|event| *by_second.entry(event.at()).or_default() += 1);
            if by_second.values().all(|&events| events < NEWEST_CONTROL) {
                continue;
            }
            let named = held.iter().take(FILTER_ADDRESSES).map(|it| core.at(Place::Event(it.id())));
            let search = Search::new(Purpose::Control, vec![core.at(Place::Control)]);
            let search = search.by(tier).since(since).checked().but_for(named.collect());
            let again = held.iter().map(|event| 2 * event.size() + BURST_ENVELOPE_BYTES);
            self.0.push(List {
                search: core.net.search(search, &core.io),
                patience: Patience::default(),
                waste: again.sum::<usize>() + REMOVALS_JUNK_BYTES,
                news: LAST_MOMENT_BYTES,
            });
        }
    }

    pub fn note(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        incoming: &Incoming,
        event: Option<&Unverified>,
    ) {
        // Its signature must hold, or a relay could end a list.
        if let Some(list) = self.0.iter_mut().find(|list| core.net.is_from(list.search, incoming))
            && incoming.event.authenticate().is_ok()
        {
            let is_new = event.is_some_and(|event| !fold.authority.holds(event.id()));
            let left = if is_new { &mut list.news } else { &mut list.waste };
            *left = left.saturating_sub(incoming.event.size());
            core.io.raise(Change::Progress(Part::Sync));
        }
    }

    pub fn drive(&mut self, core: &mut Core) {
        self.0.retain_mut(|list| {
            // Whoever is about to be removed may have filled that address.
            let is_over = list.waste == 0
                || list.news == 0
                || core.net.is_line_kept()
                || list.patience.is_past_majority(&core.net, &mut core.io, list.search)
                || !core.net.is_running(list.search);
            if is_over {
                core.net.cancel(list.search);
                core.io.raise(Change::Progress(Part::Sync));
            }
            !is_over
        });
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.0.drain(..).for_each(|list| core.net.cancel(list.search));
    }
}
