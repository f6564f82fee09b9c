//! Asking the relays for the member's own messages.

use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::message::envelope_tweak;
use folkmoot_protocol::wire::Tag;

use crate::core::Core;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::limits::OWN_POSTS_EPOCHS;
use crate::log::fold::Fold;
use crate::net::{Purpose, Search, SearchId};

/// Asks for the secrets of these epochs, and says whether any is still on its way.
pub fn awaits_secrets(
    core: &mut Core,
    fold: &Fold,
    (keys, epochs): (&Keys, &Epochs),
    under: &[Vec<EventId>; 2],
) -> bool {
    let is_coming = |&&epoch: &&EventId| {
        epochs.want(core, keys, epoch).is_some() && epochs.is_coming(core, fold, epoch)
    };
    under.iter().flatten().filter(is_coming).count() > 0
}

/// Asks for what the member's envelope keys have signed. Nothing if we have none of the secrets that give those keys.
///
/// `shared` are epochs of the community, and `own` of the channel's scope.
pub fn search(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    channel: ChannelId,
    [shared, own]: &[Vec<EventId>; 2],
    from: u64,
) -> Option<SearchId> {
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
    let search = Search::new(Purpose::Chat, addresses).by(authors).since(from);
    Some(core.net.search(search, &core.io))
}

/// The epochs for as many searches as it takes to cover a channel from the Unix second `from` on. The oldest come last.
pub fn in_batches(fold: &Fold, channel: ChannelId, from: u64) -> Vec<[Vec<EventId>; 2]> {
    let [shared, own] =
        [Scope::Community, channel.scope()].map(|it| Vec::from_iter(in_use(fold, it, from)));
    let batches = shared.chunks(OWN_POSTS_EPOCHS).flat_map(|shared| {
        let own = if channel.is_private() { &own[..] } else { shared };
        own.chunks(OWN_POSTS_EPOCHS).map(|own| [shared.to_vec(), own.to_vec()])
    });
    batches.collect()
}

/// The epochs of a scope, newest first, back to the one that was current at the Unix second `from`.
pub fn in_use(fold: &Fold, scope: Scope, from: u64) -> impl Iterator<Item = EventId> {
    let counting = fold.authority.rotations(scope).rev().filter(|each| each.verdict.counts());
    counting.scan(false, move |is_over, rotation| {
        (!std::mem::replace(is_over, rotation.event.at() < from)).then(|| rotation.event.id())
    })
}
