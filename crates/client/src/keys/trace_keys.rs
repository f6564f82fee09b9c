//! The keys under which a channel's traces are addressed, sealed and signed.
//!
//! A trace names its sender, and anyone who has had an invite has the control key. So a private channel's traces are under the key
//! of one of its own epochs. That cannot be the current one, whose deletion they are to show. It is the newest in the past of an
//! event by the owner, who deletes nothing. A reader either has that epoch, or knows that it lacks something.
//!
//! Former members have that key too, once the channel has a later one. A trace under it must then not show who writes. So each
//! member leaves a *standing* one on opening an epoch, and none with a message.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::wire::ControlKey;

use super::address_use;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{EPOCH_DATE_MARGIN, STANDING_TRACES};
use crate::log::fold::Fold;
use crate::log::format;

/// The one that a sender leaves a trace under.
pub fn for_sending(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    channel: ChannelId,
) -> Option<ControlKey> {
    if !channel.is_private() {
        return Some(core.address.control.clone());
    }
    let epochs = epochs_from(core, fold, channel.scope(), u64::MAX).into_iter();
    epochs.filter(|&epoch| counts(fold, epoch)).find_map(|epoch| key_of(keys, epoch))
}

/// The epoch and the key that a private scope's standing traces go under, if they now take the place of the others.
///
/// A page reads them all, so there must be few. They would expire before the later messages, and earlier releases do not look for them.
pub fn for_standing(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    scope: Scope,
) -> Option<(EventId, ControlKey)> {
    let (authority, members) = (&*fold.authority, fold.authority.member_count(scope));
    if scope == Scope::Community
        || members > STANDING_TRACES
        || !format::is_switched(authority)
        || !(core.net.expired_at(0, u64::MAX) - core.net.with_feeds()).is_empty()
    {
        return None;
    }
    let [own, community] =
        [scope, Scope::Community].map(|it| epochs_from(core, fold, it, u64::MAX));
    let mut counting = own.iter().copied().filter(|&epoch| counts(fold, epoch));
    let (under, key) = counting.find_map(|epoch| Some((epoch, key_of(keys, epoch)?)))?;
    let is_few = members * (own.len() + community.len()) <= STANDING_TRACES;
    (is_few && authority.epoch(scope) != Some(under)).then_some((under, key))
}

/// The channel that does not exist, at whose address they are.
pub fn standing_place(scope: Scope) -> ChannelId {
    ChannelId(crypto::hash("folkmoot/1/standing-traces", &[&scope.to_bytes()]))
}

/// Those that traces from the Unix second `since` on may be under. Release 0.1.0 left all of them under the control key.
pub fn for_reading(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    channel: ChannelId,
    since: u64,
) -> Vec<ControlKey> {
    let mut control_keys = vec![core.address.control.clone()];
    if channel.is_private() {
        let epochs = epochs_from(
            core,
            fold,
            channel.scope(),
            since.saturating_sub(EPOCH_DATE_MARGIN.as_secs()),
        );
        control_keys.extend(epochs.into_iter().filter_map(|epoch| key_of(keys, epoch)));
    }
    control_keys
}

/// Whether traces of `scope` up to this Unix second may be under an epoch that we lack, because the owner has cited something that
/// we cannot find. Its signer may have deleted it.
pub fn may_be_unknown(core: &Core, fold: &Fold, scope: Scope, until: u64) -> bool {
    let mut owners = fold.authority.waiting().filter(|event| event.signer() == core.owner(fold));
    scope != Scope::Community
        && owners.any(|event| event.at().saturating_sub(EPOCH_DATE_MARGIN.as_secs()) <= until)
        && !(core.net.reachable() - core.net.with_feeds()).is_empty()
}

/// A scope's epochs, from the newest counting one that the owner had cited by this Unix second, or else all.
fn epochs_from(core: &Core, fold: &Fold, scope: Scope, second: u64) -> Vec<EventId> {
    let authority = &*fold.authority;
    let mut owners = authority.events_by(&[core.owner(fold)]);
    let owners = owners.find(|event| address_use::began(fold, event) <= second);
    let mut epochs = Vec::new();
    for epoch in authority.rotations(scope).rev().map(|rotation| rotation.event.id()) {
        epochs.push(epoch);
        if owners.is_some_and(|event| event.id() == epoch || authority.in_past(epoch, event.id()))
            && counts(fold, epoch)
        {
            break;
        }
    }
    epochs.reverse();
    epochs
}

fn counts(fold: &Fold, epoch: EventId) -> bool {
    fold.authority.verdict(epoch).is_some_and(|verdict| verdict.counts())
}

fn key_of(keys: &Keys, epoch: EventId) -> Option<ControlKey> {
    Some(keys.keyring.text_key(epoch).or_else(|| keys.borrowed.text_key(epoch))?.trace_key())
}
