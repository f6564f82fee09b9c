//! Saying that what this device has written in a conversation is on the present relays. See [`crate::log::departures`].

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::direct::Voucher;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey};
use folkmoot_protocol::wire::{Envelope, KIND, Received};

use super::keeping;
use crate::ConversationState;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{CONTROL_LIFETIME, RESTORE_WINDOW};
use crate::log::conversations::edit;
use crate::log::departures::Departures;
use crate::log::fold::Fold;
use crate::record::Key;

#[derive(Debug)]
struct Telling {
    channel: ChannelId,
    envelope: Envelope,
    expires: Duration,
}

#[derive(Debug, Default)]
pub struct Vouching {
    /// See [`Voucher::from`].
    pub from: Option<u64>,
    /// For each peer, the change for which a majority of the relays has our voucher.
    pub told: BTreeMap<MemberKey, EventId>,
    telling: BTreeMap<MemberKey, Telling>,
    /// The last departure, once that has been worked out.
    change: Option<Option<EventId>>,
}

/// Returns whether it is at the address of a conversation's vouchers.
pub fn receive(core: &Core, fold: &mut Fold, event: &Received) -> bool {
    let entry = event.addresses.first().and_then(|address| fold.conversations.vouched_at(address));
    let Some(entry) = entry else { return false };
    let (channel, last) = (entry.channel, Departures::of(&fold.authority).last());
    if let Ok(voucher) = Voucher::open(&event.content, &entry.pair)
        && Some(voucher.change) == last
        && [core.key(), entry.pair.peer()].contains(&voucher.author)
        && let Some(entry) = edit(fold).get_mut(channel)
    {
        entry.vouchers.retain(|known| known.change == voucher.change);
        entry.vouchers.push(voucher);
        entry.vouchers.sort_by_key(|each| (each.author, each.from));
        entry.vouchers.dedup_by_key(|each| each.author);
    }
    true
}

impl Vouching {
    pub fn is_busy(&self) -> bool {
        !self.telling.is_empty()
    }

    /// `is_restored` says that a majority of the present relays has all that this device keeps.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, is_restored: bool) {
        let before = self.change;
        if self.change.is_none() || fold.news.in_fold() {
            let departures = Departures::of(&fold.authority);
            self.change = Some(departures.last());
            if self.from.is_none() {
                core.io.put(Key::VouchesFrom, self.from.insert(departures.until()));
            }
        }
        self.telling.retain(|&peer, Telling { channel, envelope, expires }| {
            if let Some(Some(change)) = before
                && core.net.acks(&envelope.id) >= core.net.majority()
            {
                core.net.release(envelope.id, *expires);
                keeping::keep(core, *channel, envelope);
                core.io.put(Key::Vouched(peer), &change);
                self.told.insert(peer, change);
            } else if before != self.change || core.io.due(*expires) {
                core.net.withdraw(&envelope.id);
            } else {
                return true;
            }
            false
        });
        if let (Some(Some(change)), Some(from), true) = (self.change, self.from, is_restored) {
            self.tell(core, fold, keys, Voucher { author: core.key(), change, from });
        }
    }

    fn tell(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, voucher: Voucher) {
        for entry in fold.conversations.iter() {
            let (pair, peer) = (&entry.pair, entry.pair.peer());
            // Whoever has only sent a request is not told that we are online, or have decided anything.
            if (entry.state() == ConversationState::Open || entry.activity.written_ms > 0)
                && self.told.get(&peer) != Some(&voucher.change)
                && self.telling.len() < RESTORE_WINDOW
                && !self.telling.contains_key(&peer)
                && let Some(write_key) = keys.newest_write_key(fold)
            {
                let (key, date) = (Voucher::publisher(pair), core.io.unix_s());
                let (at, sealed) = ([Voucher::address(pair)], voucher.seal(pair, &mut core.io.rng));
                let envelope = Envelope::under(Some(&write_key), &key, KIND, date, &at, &sealed);
                core.net.publish(Priority::Admission, envelope.clone());
                let expires = core.io.now + CONTROL_LIFETIME;
                core.io.wake_at(expires);
                self.telling.insert(peer, Telling { channel: entry.channel, envelope, expires });
            }
        }
    }
}
