//! Fetching the mentions that their stream has passed over.
//!
//! Their mark moves on once a gap has been reported, so the gap is stored beside it, and paged through in the background.

use std::time::Duration;

use folkmoot_pool::Budget;
use folkmoot_protocol::codec_struct;

use super::Following;
use crate::Gap;
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Found, Need, Purpose, Search, SearchId};
use crate::record::Key;
use crate::wake::{Change, Part};

/// Unix seconds, both included.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Seconds {
    from: u64,
    until: u64,
}

codec_struct!(Seconds { from, until });

#[derive(Debug, Default)]
pub struct MentionGap {
    pub seconds: Option<Seconds>,
    /// With the seconds that were open when it began.
    search: Option<(SearchId, Seconds)>,
    due: Option<Duration>,
    failures: u32,
    budget: Budget,
}

impl MentionGap {
    /// A stream cannot tell where what it has passed over begins. A gap with a start is for want of a key or an address, and
    /// asking again at the known ones would bring nothing.
    pub fn open(&mut self, core: &mut Core, following: &Following, gap: &Gap) {
        if gap.from > 0 {
            return;
        }
        let Some(gap) = gap.within(&(following.mentions_owed_from()..=u64::MAX)) else { return };
        let old = self.seconds.unwrap_or(Seconds { from: gap.from, until: gap.until });
        self.set(
            core,
            Some(Seconds { from: old.from.min(gap.from), until: old.until.max(gap.until) }),
        );
        core.io.raise(Change::Progress(Part::Calls));
    }

    fn set(&mut self, core: &mut Core, seconds: Option<Seconds>) {
        if std::mem::replace(&mut self.seconds, seconds) != seconds {
            core.io.put(Key::MentionGap, &seconds);
        }
    }

    /// For each envelope that its search brings.
    pub fn charge(&mut self, core: &Core, bytes: usize) {
        self.budget.charge(bytes, FILL_BYTES, core.io.now);
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, following: &Following) {
        if let Some((search, asked)) = self.search {
            let is_dropped = core.net.was_dropped(search);
            let Some(found) = core.net.finished(search).or(is_dropped.then(Found::default)) else {
                return;
            };
            self.search = None;
            self.note_page(core, asked, found);
        }
        let Some(seconds) = self.seconds.filter(|_| fold.is_settled() && fold.is_member()) else {
            return;
        };
        let due = self
            .due
            .get_or_insert_with(|| core.io.now + core.io.backoff(MENTIONS_AGAIN, self.failures));
        if core.io.due(self.budget.available_at(FILL_BYTES).max(*due)) {
            self.due = None;
            self.budget.charge(FILL_REQUEST_BYTES, FILL_BYTES, core.io.now);
            let Some(addresses) = following.mention_addresses(core, fold, seconds.from) else {
                return core.io.raise(Change::Progress(Part::Calls));
            };
            let search = Search::new(Purpose::Mentions, addresses);
            let search = search.since(seconds.from).until(Some(seconds.until)).page(FILL_PAGE);
            self.search = Some((core.net.search(search, &core.io), seconds));
        }
    }

    fn note_page(&mut self, core: &mut Core, asked: Seconds, found: Found) {
        let found = found.without(core.net.emptied());
        if !found.meets(Need::Savers, &core.net) || self.seconds != Some(asked) {
            return self.failures += 1;
        }
        // A few relays that always have more count for no more than if they had not answered.
        let next = found.next.filter(|_| !found.exhausted().meets(Need::Savers, &core.net));
        let rest =
            next.filter(|&until| asked.from <= until).map(|until| Seconds { until, ..asked });
        self.set(core, rest);
        (self.due, self.failures) = (rest.map(|_| core.io.now), 0);
    }
}
