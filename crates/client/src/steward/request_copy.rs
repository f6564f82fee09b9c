//! Copying the requests to join that still wait for an answer from former relays to the listed ones.
//!
//! None is copied until all have been read, since any may have been taken back. Whatever takes a request back is copied in its
//! place, since a relay that stays may have only the request.

use std::collections::BTreeMap;

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{Envelope, NostrId, Place, Received};
use tracing::warn;

use super::join_requests::JoinRequests;
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::request_keys::RequestKeys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::payload::DecodedPayload;
use crate::log::rules;
use crate::net::{Patience, Purpose, RelaySet, Search, SearchId};

#[derive(Debug)]
struct Latest {
    at: u64,
    envelope: Envelope,
    has_replaced: bool,
}

#[derive(Debug, Default)]
pub struct RequestCopy {
    /// Those that have answered every page so far.
    sources: RelaySet,
    page: Option<SearchId>,
    pages: u32,
    bytes: usize,
    requests: JoinRequests,
    /// By whom they are from, and what they ask to enter or leave.
    latest: BTreeMap<(MemberKey, Scope), Latest>,
    unsaved: Vec<NostrId>,
    patience: Patience,
}

impl RequestCopy {
    pub fn begin(core: &mut Core, sources: RelaySet) -> Self {
        let mut copy = Self { sources, ..Self::default() };
        copy.ask(core, None);
        copy
    }

    pub fn cancel(self, core: &mut Core) {
        self.page.into_iter().for_each(|page| core.net.cancel(page));
        self.unsaved
            .into_iter()
            .for_each(|id| core.net.release(id, core.io.now + CONTROL_LIFETIME));
    }

    fn ask(&mut self, core: &mut Core, until: Option<u64>) {
        let search = Search::new(Purpose::RequestCopy, vec![core.at(Place::Requests)]);
        let search =
            search.until(until).page(REQUESTS_COPIED_AT_ONCE).on(self.sources).patient(true);
        self.page = (!self.sources.is_empty()).then(|| core.net.search(search, &core.io));
        self.pages += 1;
    }

    pub fn receive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, event: &Received) {
        self.bytes += event.size();
        let request = match DecodedPayload::open(&event.content, &core.address) {
            Some(DecodedPayload::Request(sealed)) => RequestKeys::unseal(core, fold, keys, &sealed),
            _ => None,
        };
        let request = request.and_then(|request| request.verify(core.address.community).ok());
        let Some((request, envelope)) = request.zip(event.authenticate().ok()) else { return };
        let (member, at) = (request.member, request.at);
        let takes_back = matches!(request.ask, Ask::Retract | Ask::Role { on: false, .. });
        let scope = match request.ask {
            Ask::Join { .. } if fold.authority.is_member(Scope::Community, member) => return,
            Ask::Join { .. } | Ask::Leave | Ask::Retract => Scope::Community,
            Ask::Role { role, .. } => role.scope(),
            _ => return,
        };
        if request.round != rules::round_in(&fold.authority, scope, member) {
            return;
        } else if matches!(request.ask, Ask::Join { .. }) {
            self.requests.receive(core, fold, keys, request, false);
        }
        match self.latest.get_mut(&(member, scope)) {
            Some(latest) if at < latest.at || at == latest.at && !takes_back => {
                latest.has_replaced = true
            }
            Some(latest) => *latest = Latest { at, envelope, has_replaced: true },
            None => {
                _ = self
                    .latest
                    .insert((member, scope), Latest { at, envelope, has_replaced: false })
            }
        }
    }

    /// Once it is over, gives the sources that have been read to the end.
    pub fn poll(&mut self, core: &mut Core, fold: &Fold) -> Option<RelaySet> {
        while let Some(page) = self.page {
            let found = core.net.finished(page)?;
            (self.sources, self.page) = (found.heard(self.sources), None);
            if found.next.is_some()
                && (self.bytes > PAGED_REQUEST_BYTES || self.pages > REQUEST_PAGES)
            {
                warn!(
                    "the former relays hold too many requests to read. Any older applicant has to ask again"
                );
            } else if found.next.is_some() {
                self.ask(core, found.next);
            }
        }
        for ((member, _), Latest { envelope, has_replaced, .. }) in std::mem::take(&mut self.latest)
        {
            if self.requests.can_approve(core, fold, member)
                || has_replaced && fold.authority.is_member(Scope::Community, member)
            {
                self.unsaved.push(core.net.publish(Priority::History, envelope));
                self.patience = Patience::begun(&core.io, 0);
            }
        }
        let net = &core.net;
        let is_over = |id: &mut NostrId| {
            net.acks(id) >= net.majority() || net.unwilling(id) > net.most_liars()
        };
        for id in Vec::from_iter(self.unsaved.extract_if(.., is_over)) {
            core.net.release(id, core.io.now + CONTROL_LIFETIME);
            self.patience.renew(&core.io);
        }
        match self.unsaved.is_empty() {
            true => Some(self.sources),
            false => self.patience.has_run_out(&mut core.io, COPY_PATIENCE).then(RelaySet::default),
        }
    }
}
