//! Whether another device has asked to join, or picked a role, since this one wished the opposite.
//!
//! The log does not say which request an admission answers. So a wish asks the relays before it undoes one that came after it.

use std::time::Duration;

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::limits::SEARCH_AGAIN;
use crate::net::{Need, Purpose, Search, SearchId};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LaterRequest {
    Due(Duration),
    Asking(SearchId),
    Found,
    NotFound,
}

impl LaterRequest {
    pub const UNASKED: Self = Self::Due(Duration::ZERO);

    pub fn is_known(self) -> bool {
        matches!(self, Self::Found | Self::NotFound)
    }

    pub fn is_asking(self) -> bool {
        matches!(self, Self::Asking(_))
    }

    /// Looks for a request that `key` has signed `after` that Unix second.
    pub fn drive(&mut self, core: &mut Core, key: &SecretKey, after: u64) {
        if let Self::Asking(search) = *self
            && core.has_witnesses()
            && let Some(found) = core.net.finished(search)
        {
            *self = match found.holders.is_empty() {
                false => Self::Found,
                true if found.meets(Need::Witnessed, &core.net) => Self::NotFound,
                true => Self::Due(core.io.now + SEARCH_AGAIN.longest),
            };
        }
        if let Self::Due(at) = *self
            && core.net.open().len() >= core.net.quorum()
            && core.io.due(at)
        {
            let search = Search::new(Purpose::Presence, vec![core.at(Place::Requests)]);
            let search = search.by(vec![key.public()]);
            let search = search.since(after + 1).sample(1).enough(core.net.quorum());
            *self = Self::Asking(core.net.search(search, &core.io));
        }
    }

    pub fn forget(&mut self, core: &mut Core) {
        if let Self::Asking(search) = std::mem::replace(self, Self::UNASKED) {
            core.net.cancel(search);
        }
    }
}
