//! The chat that has arrived lately, from any relay. It is our side of a NIP-77 comparison.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use folkmoot_feeds::{Address, Envelope, Filter, NostrId};

use crate::Config;

#[derive(Debug, Default)]
pub struct Held {
    /// Each with its date, and an address at which it was found.
    envelopes: BTreeSet<(u64, NostrId, Address)>,
    /// Nothing is noted unless a connected relay offers NIP-77.
    pub is_wanted: bool,
}

impl Held {
    /// Forgetting an envelope is safe. It is then fetched a second time.
    pub fn note(
        &mut self,
        (id, envelope): (NostrId, &Envelope),
        filter: &Filter,
        unix_ms: u64,
        config: &Config,
    ) {
        if !self.is_wanted || envelope.ephemeral {
            return;
        }
        let reach = (config.clock_slack + config.sweep_interval + config.poll_timeout).as_secs();
        let (oldest, newest) =
            ((unix_ms / 1000).saturating_sub(reach), (unix_ms / 1000).saturating_add(reach));
        let address = envelope.addresses.iter().find(|each| filter.addresses.contains(each));
        if let Some(&address) = address.filter(|_| envelope.created_at <= newest) {
            self.envelopes.insert((envelope.created_at, id, address));
        }
        while self.envelopes.len() > config.remembered_ids
            || self.envelopes.first().is_some_and(|&(date, ..)| date < oldest)
        {
            self.envelopes.pop_first();
        }
    }

    pub fn at<'a>(
        &'a self,
        filter: &'a Filter,
        dates: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (u64, NostrId)> + 'a {
        let from = self.envelopes.range((*dates.start(), NostrId([0; _]), Address([0; _]))..);
        from.take_while(move |(date, ..)| date <= dates.end())
            .filter(|(.., address)| filter.addresses.contains(address))
            .map(|&(date, id, _)| (date, id))
    }
}
