//! What was read from stores that had replaced others is whole only while the relays keep those stores.
//!
//! A refill gives a new store what the other relays have. If enough were replaced, a saved message may be only on the stores that
//! went. Those can come back, as when a disk was merely not mounted, or a backup is found later.

use folkmoot_protocol::ids::ChannelId;

use crate::core::Core;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::{Cause, Gap, Gaps, LaterStore};

/// The time in which a message of `channel` may have been saved on none of the present stores.
pub(super) fn gap(core: &Core, fold: &Fold, channel: ChannelId) -> Option<Gap> {
    let renewed = core.net.renewed_since(rules::first_second(&fold.authority, channel));
    let urls = core.net.all_urls().filter(|&(relay, _)| renewed.contains(relay));
    let stores =
        Vec::from_iter(urls.filter_map(|(relay, url)| {
            Some(LaterStore { url, since: core.net.lost_before(relay)? })
        }));
    let mut dates = Vec::from_iter(stores.iter().map(|store| store.since));
    dates.sort_unstable();
    let until = dates.into_iter().nth_back(core.saved_acks().checked_sub(1)?)?;
    Some(Gap { from: 0, until, cause: Cause::Refilled { stores } })
}

/// See [`crate::Client::review_gaps`].
pub fn review(core: &Core, gaps: Gaps) -> Gaps {
    let known = (core.net.all() & core.net.open()) - core.net.unjudged();
    let has_gone = |LaterStore { url, since }: &LaterStore| {
        let relays = core.net.named(std::slice::from_ref(url)) & known;
        relays.iter().any(|relay| core.net.lost_before(relay) != Some(*since))
    };
    let reviewed = gaps.into_iter().filter_map(|gap| {
        let Cause::Refilled { stores } = gap.cause else { return Some(gap) };
        let relays = Vec::from_iter(stores.into_iter().filter(has_gone).map(|store| store.url));
        let cause = match relays.len() {
            0 => return None,
            gone if gone < core.saved_acks() => Cause::Unread { relays, could_save: false },
            _ => Cause::Unfetched,
        };
        Some(Gap { cause, ..gap })
    });
    reviewed.collect()
}
