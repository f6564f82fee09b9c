//! What a comparison learns for tallies: the envelopes that a channel has, and those that most relays got late.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::wire::{Envelope, Received, ShortId, Tag};

use super::slices::Span;
use super::subject::{Subject, Unknown};
use crate::core::Core;
use crate::io::Map;
use crate::keys::Keys;
use crate::limits::FOLLOWED_FOR_TALLIES;
use crate::log::fold::Fold;
use crate::net::RelaySet;

/// Where a scope's chat is. A draft is given that, so that one of the last minute costs nothing for older epochs.
#[derive(Debug)]
pub struct Survey {
    pub(super) unknown: Unknown,
    spans: Vec<Span>,
}

impl Survey {
    pub fn of(core: &Core, fold: &Fold, keys: &Keys, scope: Scope) -> Self {
        let subject = Subject::Chat(scope);
        Self { unknown: subject.unknown(core, fold, keys), spans: subject.spans(fold, keys) }
    }

    /// Those that were in use in this Unix second or later.
    pub(super) fn spans_since(&self, second: u64) -> Vec<Span> {
        self.spans[self.spans.partition_point(|span| span.last_s < second)..].to_vec()
    }
}

/// The envelopes of some channels that were fit to copy. A comparison with one fetches all that is listed, and not only what is lacking.
#[derive(Debug)]
pub struct Draft {
    pub channels: Vec<ChannelId>,
    pub(super) survey: Arc<Survey>,
    /// It ends at the first page by which it has cost this much.
    pub most_bytes: usize,
    found: Map<folkmoot_feeds::ShortId, Entry>,
}

#[derive(Debug, Clone, Copy)]
struct Entry {
    channel: ChannelId,
    date: u64,
    holders: RelaySet,
}

impl Draft {
    pub fn new(channels: Vec<ChannelId>, survey: Arc<Survey>, most_bytes: usize) -> Self {
        Self { channels, survey, most_bytes, found: Map::default() }
    }

    pub fn count(&self) -> usize {
        self.found.len()
    }

    pub fn has(&self, id: &folkmoot_feeds::ShortId) -> bool {
        self.found.contains_key(id)
    }

    pub fn note(
        &mut self,
        id: folkmoot_feeds::ShortId,
        channel: ChannelId,
        date: u64,
        holders: RelaySet,
    ) {
        let entry = self.found.entry(id).or_insert(Entry { channel, date, holders });
        entry.holders = entry.holders | holders;
    }

    /// The same for one that we have opened before.
    pub fn note_holders(&mut self, id: folkmoot_feeds::ShortId, holders: RelaySet) {
        self.found.entry(id).and_modify(|entry| entry.holders = entry.holders | holders);
    }

    /// Each channel's dates and ids, of the envelopes that `is_safe` picks by the relays that listed them.
    pub fn into_ids(
        self,
        is_safe: impl Fn(RelaySet) -> bool,
    ) -> BTreeMap<ChannelId, Vec<(u64, ShortId)>> {
        let mut ids = BTreeMap::from_iter(self.channels.into_iter().map(|it| (it, Vec::new())));
        for (id, entry) in self.found.into_iter().filter(|(_, entry)| is_safe(entry.holders)) {
            ids.entry(entry.channel).or_default().push((entry.date, ShortId(id.0)));
        }
        ids
    }
}

/// The messages that a tallier has lately been sent as a follower, so that a round need not download them again.
#[derive(Debug, Default)]
pub struct Followed(Map<folkmoot_feeds::ShortId, (Tag, u64)>);

impl Followed {
    pub fn note(&mut self, envelope: &Received) {
        if self.0.len() >= FOLLOWED_FOR_TALLIES {
            self.0.clear();
        }
        let address = envelope.addresses.first();
        self.0.extend(address.map(|&at| (envelope.id.short().into(), (at, envelope.created_at))));
    }

    /// Its first address and its date.
    pub fn get(&self, id: &folkmoot_feeds::ShortId) -> Option<(Tag, u64)> {
        self.0.get(id).copied()
    }
}

/// A message that most relays lacked long after its date, though they have lost nothing. Followers have read past it.
#[derive(Debug)]
pub struct LateFind {
    pub channel: ChannelId,
    pub envelope: Envelope,
    pub holders: RelaySet,
}
