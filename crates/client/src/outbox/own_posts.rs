//! Asking the relays for the member's own messages.

use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::message::envelope_tweak;
use folkmoot_protocol::wire::Tag;

use crate::core::Core;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::limits::SLOW_SAVE;
use crate::log::fold::Fold;
use crate::net::{Purpose, Search, SearchId};

/// Asks for what the member's envelope keys have signed, once we have the secrets that give those keys or have waited enough.
///
/// `shared` are epochs of the community, and `own` of the channel's scope.
pub fn search(
    core: &mut Core,
    fold: &Fold,
    (keys, epochs): (&Keys, &Epochs),
    channel: ChannelId,
    [shared, own]: [Vec<EventId>; 2],
    (from, until): (u64, Option<u64>),
    began: Duration,
) -> Option<SearchId> {
    let is_coming = |&&epoch: &&EventId| {
        epochs.want(core, keys, epoch).is_some() && epochs.is_coming(core, fold, epoch)
    };
    let coming = shared.iter().chain(&own).filter(is_coming).count();
    if coming > 0 && !core.io.due(began + SLOW_SAVE) {
        return None;
    }
    let (me, keyring) = (core.key(), &keys.keyring);
    let private = match channel.is_private() {
        true => Vec::from_iter(own.iter().copied().map(Some)),
        false => vec![None],
    };
    let chat_keys = shared.iter().flat_map(|&shared| {
        private.iter().filter_map(move |&private| keyring.chat_key(shared, private))
    });
    let authors =
        Vec::from_iter(chat_keys.filter_map(|key| me.tweaked(&envelope_tweak(&key, me)).ok()));
    let secrets = own.iter().filter_map(|&epoch| keyring.address(&fold.authority, epoch));
    let mut addresses = Vec::from_iter(secrets.map(|secret| Tag::channel(&secret, channel)));
    addresses.dedup();
    // Without any author, the search would bring the whole channel.
    if authors.is_empty() {
        return None;
    }
    let search = Search::new(Purpose::Chat, addresses).by(authors).since(from).until(until);
    Some(core.net.search(search, &core.io))
}

/// The epochs of a scope, newest first, back to the one that was current at the Unix second `from`.
pub fn in_use(fold: &Fold, scope: Scope, from: u64) -> impl Iterator<Item = EventId> {
    let counting = fold.authority.rotations(scope).rev().filter(|each| each.verdict.counts());
    counting.scan(false, move |is_over, rotation| {
        (!std::mem::replace(is_over, rotation.event.at() < from)).then(|| rotation.event.id())
    })
}
