//! Finding out how far a conversation has been carried over, before it is searched.
//!
//! A voucher that is read after the search may speak for messages that came too late for it.

use folkmoot_protocol::direct::Voucher;
use folkmoot_protocol::ids::ChannelId;

use crate::Gap;
use crate::core::Core;
use crate::limits::VOUCHERS_READ;
use crate::log::departures::{Departures, Uncarried};
use crate::log::fold::Fold;
use crate::net::{Purpose, RelaySet, Search, SearchId};

#[derive(Debug, Default)]
pub struct Vouchers {
    uncarried: Uncarried,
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
        self.uncarried = Departures::of(&fold.authority).uncarried(
            &fold.authority,
            core.key(),
            &fold.conversations,
            entry,
        );
        if has_read || !self.uncarried.awaits_voucher(core.io.unix_s()) {
            return Some(());
        }
        let search = Search::new(Purpose::Direct, vec![Voucher::address(&entry.pair)]);
        let search =
            search.by(vec![Voucher::publisher(&entry.pair).public()]).sample(VOUCHERS_READ);
        self.search = Some(core.net.search(search, &core.io));
        None
    }

    /// For a search that the relays in `read` have answered.
    pub fn gap(&self, core: &Core, read: RelaySet) -> Option<Gap> {
        self.uncarried.gap(&core.net.urls_of(read), core.io.unix_s())
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.search.take().into_iter().for_each(|search| core.net.cancel(search));
    }
}
