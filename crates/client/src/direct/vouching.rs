//! Saying that what this device has written in a conversation is on the present relays. See [`crate::log::departures`].

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto;
use folkmoot_protocol::direct::{Pair, Voucher};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey};
use folkmoot_protocol::wire::{Envelope, KIND, Received};

use super::keeping;
use super::wipes::Wipes;
use crate::ConversationState;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{CONTROL_LIFETIME, RESTORE_WINDOW};
use crate::log::conversations::{Entry, Past, edit};
use crate::log::departures::Departures;
use crate::log::fold::Fold;
use crate::record::Key;

#[derive(Debug)]
struct Telling {
    channel: ChannelId,
    /// What will have been told.
    name: EventId,
    envelopes: Vec<Envelope>,
    expires: Duration,
}

#[derive(Debug, Default)]
pub struct Vouching {
    /// The Unix second in which this device came. It cannot speak for what was left behind by then.
    pub from: Option<u64>,
    /// For each peer, a name for the vouchers of ours that a majority of the relays has.
    pub told: BTreeMap<MemberKey, EventId>,
    telling: BTreeMap<MemberKey, Telling>,
}

/// Seals the vouchers for the member's own devices. The other end can neither read nor make those.
fn own_pair(core: &Core) -> Option<Pair> {
    Pair::new(&core.me, core.key(), core.address.community).ok()
}

/// Gives the conversation, if it is at the address of one's vouchers.
pub fn receive(core: &Core, fold: &mut Fold, event: &Received) -> Option<ChannelId> {
    let entry = fold.conversations.vouched_at(event.addresses.first()?)?;
    let (channel, wiped) = (entry.channel, fold.conversations.wiped);
    let open = |pair: &Pair| Voucher::open(&event.content, pair).ok();
    // The other's word counts only for what they wrote themselves.
    let peers = open(&entry.pair).filter(|voucher| voucher.author == entry.pair.peer());
    if let Some(voucher) = peers.or_else(|| open(&own_pair(core)?))
        && voucher.change == Departures::of(&fold.authority).change(&fold.authority)
        && [core.key(), entry.pair.peer()].contains(&voucher.author)
        && let Some(entry) = edit(fold).get_mut(channel)
    {
        entry.vouchers.push((voucher, event.created_at));
        entry.vouchers.retain(|&(known, date)| known.change == voucher.change && date >= wiped);
        entry.vouchers.sort_by_key(|&(each, date)| (each.author, each.from, Reverse(date)));
        entry.vouchers.dedup_by_key(|(each, _)| each.author);
    }
    Some(channel)
}

impl Vouching {
    pub fn is_busy(&self) -> bool {
        !self.telling.is_empty()
    }

    pub fn watch(&mut self, core: &mut Core) {
        self.telling.retain(|&peer, Telling { channel, name, envelopes, expires }| {
            if envelopes.iter().all(|it| core.net.acks(&it.id) >= core.net.majority()) {
                for envelope in envelopes {
                    core.net.release(envelope.id, *expires);
                    keeping::keep(core, *channel, envelope);
                }
                core.io.put(Key::Vouched(peer), name);
                self.told.insert(peer, *name);
            } else if core.io.due(*expires) {
                envelopes.iter().for_each(|envelope| core.net.withdraw(&envelope.id));
            } else {
                return true;
            }
            false
        });
    }

    /// For when what is on its way names a change that is no longer the last.
    pub fn abandon(&mut self, core: &mut Core) {
        let envelopes = std::mem::take(&mut self.telling).into_values().flat_map(|it| it.envelopes);
        envelopes.for_each(|envelope| core.net.withdraw(&envelope.id));
    }

    /// Call it only while a majority of the present relays has all that this device keeps.
    pub fn tell(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        departures: &Departures,
        wipes: &Wipes,
    ) {
        let (change, moved) = (departures.change(&fold.authority), departures.until());
        let (came, wiped) = (self.from.unwrap_or(u64::MAX), wipes.dates.wiped);
        for entry in fold.conversations.iter() {
            let (peer, past) = (entry.pair.peer(), entry.past);
            let is_kept = entry.state() == ConversationState::Open;
            // Whoever has only sent a request is not told that we are online, or have decided anything.
            if !is_kept && entry.activity.written_ms == 0
                || self.telling.len() >= RESTORE_WINDOW
                || self.telling.contains_key(&peer)
            {
                continue;
            }
            let has_until = if is_kept { past.vouched_until.max(past.salvaged_until) } else { 0 };
            let lacks_earlier = (has_until.saturating_add(1)..=came).contains(&wiped)
                || departures.lists_since(has_until).count() > departures.lists_since(came).count();
            let own = if lacks_earlier { came } else { 0 };
            // A device that has all of the conversation speaks for the other too, who may never be back.
            let theirs = match is_kept && wipes.are_bridged() {
                _ if has_until == Past::FOR_GOOD => Some(0),
                true if moved > 0 && past.salvaged_until >= moved => Some(0),
                true if wiped > moved => Some(if has_until >= moved { 0 } else { moved }),
                _ => None,
            };
            let more = (wiped, theirs).to_bytes();
            let name = EventId(crypto::hash("folkmoot/1/vouched-to-oneself", &[&change.0, &more]));
            if self.told.get(&peer) != Some(&name) {
                let froms = [(core.key(), own)].into_iter().chain(theirs.map(|from| (peer, from)));
                let vouchers = froms.map(|(author, from)| Voucher { author, change, from });
                self.telling
                    .extend(publish(core, fold, keys, entry, name, vouchers).map(|it| (peer, it)));
            }
        }
    }
}

fn publish(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    entry: &Entry,
    name: EventId,
    vouchers: impl Iterator<Item = Voucher> + Clone,
) -> Option<Telling> {
    let (pair, write_key) = (&entry.pair, keys.newest_write_key(fold)?);
    let own = own_pair(core)?;
    // Someone who has been removed must not learn what they say.
    let is_theirs_to_read =
        |it: &Voucher| it.author == core.key() && !entry.has_ended(&fold.authority);
    let for_peer = Vec::from_iter(vouchers.clone().filter(is_theirs_to_read).map(|it| (it, pair)));
    let (key, date, at) = (Voucher::publisher(pair), core.io.unix_s(), [Voucher::address(pair)]);
    let envelopes =
        Vec::from_iter(vouchers.map(|it| (it, &own)).chain(for_peer).map(|(voucher, readers)| {
            let sealed = voucher.seal(readers, &mut core.io.rng);
            let envelope = Envelope::under(Some(&write_key), &key, KIND, date, &at, &sealed);
            core.net.publish(Priority::Admission, envelope.clone());
            envelope
        }));
    let expires = core.io.now + CONTROL_LIFETIME;
    core.io.wake_at(expires);
    Some(Telling { channel: entry.channel, name, envelopes, expires })
}
