//! Finding out how far a conversation has been carried over, before it is searched.
//!
//! A voucher that is read after the search may speak for messages that came too late for it.

use folkmoot_protocol::direct::Voucher;
use folkmoot_protocol::ids::ChannelId;

use crate::Gaps;
use crate::core::Core;
use crate::limits::VOUCHERS_READ;
use crate::log::departures::{Departures, Uncarried};
use crate::log::fold::Fold;
use crate::net::{Purpose, Search, SearchId};

#[derive(Debug, Default)]
pub struct Vouchers {
    uncarried: Option<Uncarried>,
    search: Option<SearchId>,
}

impl Vouchers {
    /// Gives `None` until they have been read. A channel has none.
    pub fn read(&mut self, core: &mut Core, fold: &Fold, channel: ChannelId) -> Option<()> {
        let has_read = self.search.is_some();
        if let Some(search) = self.search {
            core.net.finished(search)?;
            self.search = None;
        }
        let Some(entry) = fold.conversations.get(channel) else { return Some(()) };
        let uncarried = Departures::of(&fold.authority).uncarried(
            &fold.authority,
            core.key(),
            &fold.conversations,
            entry,
        );
        if !self.uncarried.insert(uncarried).awaits_voucher(core.io.unix_s()) || has_read {
            return Some(());
        }
        let search = Search::new(Purpose::Direct, vec![Voucher::address(&entry.pair)]);
        let search =
            search.by(vec![Voucher::publisher(&entry.pair).public()]).sample(VOUCHERS_READ);
        self.search = Some(core.net.search(search, &core.io));
        None
    }

    /// Those of the verdict, as they stand for a conversation.
    pub fn review(&self, core: &Core, gaps: Gaps) -> Gaps {
        match &self.uncarried {
            Some(uncarried) => uncarried.review(gaps, core.io.unix_s()),
            None => gaps,
        }
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.search.take().into_iter().for_each(|search| core.net.cancel(search));
    }
}
