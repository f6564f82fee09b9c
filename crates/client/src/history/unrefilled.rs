//! What a private channel has lost because every relay was replaced while none of its members was online.
//!
//! Nobody else can refill it, and relays that were never given it answer just as those of an empty channel do. A refill copies all
//! that there is, so one envelope from before the oldest store shows that there has been one.

use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::wire::Tag;

use crate::core::Core;
use crate::log::fold::Fold;
use crate::net::{Purpose, Search, SearchId};
use crate::{Cause, Gap};

#[derive(Debug, Default)]
pub struct Unrefilled {
    search: Option<SearchId>,
    /// It stands unless that search finds something.
    gap: Option<Gap>,
}

impl Unrefilled {
    pub fn begin(core: &mut Core, fold: &Fold, channel: ChannelId, tags: &[Tag]) -> Self {
        let oldest_store = core.net.all().iter().map(|relay| core.net.lost_before(relay)).min();
        let was_made_before = |&until: &u64| {
            channel.is_private()
                && fold
                    .authority
                    .first_edit(Field::ChannelName(channel))
                    .is_some_and(|it| it.at() < until)
        };
        let Some(until) = oldest_store.flatten().filter(was_made_before) else {
            return Self::default();
        };
        let search = Search::new(Purpose::Presence, tags.to_vec()).until(Some(until)).sample(1);
        let cause = Cause::Lost { relays: core.net.urls_of(core.net.all()) };
        Self {
            search: Some(core.net.search(search, &core.io)),
            gap: Some(Gap { from: 0, until, cause }),
        }
    }

    /// Once it is over, gives the gap if there is one.
    pub fn poll(&mut self, core: &mut Core) -> Option<Option<Gap>> {
        if let Some(search) = self.search {
            let found = core.net.finished(search)?;
            self.gap.take_if(|_| !found.holders.is_empty());
            self.search = None;
        }
        Some(self.gap.clone())
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.search.take().into_iter().for_each(|search| core.net.cancel(search));
    }
}
