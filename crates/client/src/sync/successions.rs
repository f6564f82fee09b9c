//! Asking each relay for successions.
//!
//! A new one comes live among the rotations, where a thief can bury it before we return. So each relay is asked at the start, and
//! on a later connection if there is enough to bury one under. Listening to the recovery key in the owner's tier would cost each
//! start a round trip, since a full page by one of two authors is listed again for the other.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::wire::{NostrId, Place};

use crate::Connection;
use crate::core::Core;
use crate::limits::{MISSED_TOGETHER, NEWEST_ROTATIONS, NEWEST_SUCCESSIONS, POSTDATED_S};
use crate::log::fold::Fold;
use crate::net::{Incoming, Purpose, RelayId, RelaySet, Search, SearchId};
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Successions {
    asked: BTreeMap<RelayId, Option<Connection>>,
    /// The searches of a start that are under way, with the relays that they ask.
    awaited: Vec<(SearchId, RelaySet)>,
    /// What has lately turned out to have come among the rotations while we were away. It takes a page of that to bury one.
    missed: BTreeMap<NostrId, Duration>,
    /// Something there is dated ahead, and so would lie on top of whatever comes while we are away.
    has_postdated: bool,
}

impl Successions {
    pub fn note(&mut self, core: &mut Core, incoming: &Incoming) {
        if incoming.event.addresses.contains(&core.net.rotations_address()) {
            let is_reading = || core.net.open().iter().any(|relay| !core.net.has_answered(relay));
            if !incoming.live || is_reading() {
                self.missed.retain(|_, &mut at| core.io.now < at + MISSED_TOGETHER);
                self.missed.insert(incoming.event.id, core.io.now);
            }
            self.has_postdated |=
                incoming.event.created_at > core.io.unix_s().saturating_add(POSTDATED_S);
            core.io.raise(Change::Progress(Part::Sync));
        }
    }

    /// The relays that may yet name another owner, and so other staff than we listen to.
    pub fn unanswered(&self, core: &Core) -> RelaySet {
        self.awaited.iter().fold(RelaySet::default(), |all, &(search, asked)| {
            let found = core.net.so_far(search).unwrap_or_default();
            all | (asked - found.heard(core.net.all()) - found.failed)
        })
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold) {
        self.awaited.retain(|&(search, _)| core.net.finished(search).is_none());
        let may_be_buried = self.missed.len() >= NEWEST_ROTATIONS as usize;
        if may_be_buried {
            self.missed.clear();
        }
        let Some(author) = fold.authority.recovery_key() else { return };
        if may_be_buried || self.has_postdated {
            self.asked.retain(|&relay, asked_on| core.net.connection(relay) == *asked_on);
        }
        let relays: RelaySet =
            core.net.open().iter().filter(|relay| !self.asked.contains_key(relay)).collect();
        self.asked.extend(relays.iter().map(|relay| (relay, core.net.connection(relay))));
        if !relays.is_empty() {
            let search =
                Search::new(Purpose::Control, vec![core.at(Place::Successions)]).by(vec![author]);
            // A connection takes one request of each priority, and neither a start nor its first page needs this one.
            let search = search.sample(NEWEST_SUCCESSIONS).at(Priority::LateChat).on(relays);
            match fold.is_settled() {
                true => core.net.search_unattended(search, &core.io),
                false => self.awaited.push((core.net.search(search, &core.io), relays)),
            }
        }
    }
}
