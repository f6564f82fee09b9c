//! Keeping the envelopes of open conversations on the disk, since nobody but their two members can copy them.
//!
//! Streams leave out signatures. So a while after messages have come, their envelopes are fetched again, whole.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::wire::{Envelope, Received, ShortId};

use super::table::Table;
use crate::ConversationState;
use crate::core::Core;
use crate::io::{Recent, Said};
use crate::keys::Keys;
use crate::keys::opening::{self, Opened};
use crate::limits::{KEEP_EVERY, KEPT_IDS};
use crate::log::fold::Fold;
use crate::net::{Need, Purpose, Search, SearchId};
use crate::record::Key;

/// An envelope as the disk has it.
#[derive(Debug)]
pub struct Kept {
    pub channel: ChannelId,
    pub date: u64,
    pub json: String,
}

codec_struct!(Kept { channel, date, json });

pub fn keep(core: &mut Core, channel: ChannelId, envelope: &Envelope) {
    let kept = Kept { channel, date: envelope.created_at, json: envelope.json().into() };
    core.io.put(Key::Kept(envelope.id.short()), &kept);
}

#[derive(Debug)]
struct Fetch {
    search: SearchId,
    /// Otherwise it only finds messages, and keeps nothing.
    was_open: bool,
    was_closed: bool,
    /// The Unix second from which more has turned up since it began.
    more: Option<u64>,
}

fn is_open(fold: &Fold, channel: ChannelId) -> bool {
    fold.conversations.get(channel).is_some_and(|entry| entry.state() == ConversationState::Open)
}

#[derive(Debug)]
pub struct Keeping {
    /// The envelopes that have lately been passed on, and whether each has been kept.
    seen: Recent<ShortId, bool>,
    fetching: BTreeMap<ChannelId, Fetch>,
    /// When each conversation may next be fetched, open or not. So a request that is accepted is kept at once.
    resting: BTreeMap<(ChannelId, bool), Duration>,
    /// Too few relays have answered some fetch.
    pub has_failed: bool,
}

impl Default for Keeping {
    fn default() -> Self {
        Self {
            seen: Recent::new(KEPT_IDS),
            fetching: BTreeMap::new(),
            resting: BTreeMap::new(),
            has_failed: false,
        }
    }
}

impl Keeping {
    pub fn is_fetching(&self) -> bool {
        !self.fetching.is_empty()
    }

    pub fn may_find_a_request(&self) -> bool {
        self.fetching.values().any(|fetch| fetch.was_closed)
    }

    /// Returns whether its envelope has yet to be kept.
    pub fn note_seen(&mut self, Said { envelope, is_kept, .. }: Said) -> bool {
        let is_kept = is_kept || self.seen.get(&envelope) == Some(&true);
        self.seen.insert(envelope, is_kept);
        !is_kept
    }

    /// The conversation has envelopes from this Unix second on that we may lack.
    pub fn owe(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        table: &mut Table,
        channel: ChannelId,
        from: u64,
    ) {
        let earlier = |known: Option<u64>| Some(known.map_or(from, |known| known.min(from)));
        table.update(core, fold, channel, |activity| {
            activity.unkept_from = earlier(activity.unkept_from)
        });
        self.fetching.entry(channel).and_modify(|fetch| fetch.more = earlier(fetch.more));
    }

    /// Returns whether it may be a message that the reader has yet to see.
    pub fn receive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, event: &Received) -> bool {
        let seen = self.seen.get(&event.id.short()).copied();
        match (seen != Some(true)).then(|| opening::open(core, fold, keys, event)).flatten() {
            Some(Opened::Message(message)) => {
                let channel = message.content.channel;
                if is_open(fold, channel)
                    && let Ok(envelope) = event.authenticate()
                {
                    keep(core, channel, &envelope);
                    self.seen.insert(event.id.short(), true);
                }
                seen.is_none() && fold.conversations.contains(channel)
            }
            Some(Opened::Locked { .. }) => true,
            None => false,
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &mut Fold, table: &mut Table) {
        self.fetching.retain(|&channel, &mut Fetch { search, was_open, more, .. }| {
            if core.net.was_dropped(search) {
                return false;
            }
            // A former relay may be all that has them, and otherwise no straggler is worth keeping a command waiting for.
            let found = core.net.so_far(search).unwrap_or_default();
            let is_enough = found.meets(Need::Savers, &core.net) && core.net.former().is_empty();
            if core.net.is_running(search) && !is_enough {
                return true;
            }
            core.net.cancel(search);
            self.has_failed |= !found.meets(Need::Quorum, &core.net);
            if found.meets(Need::Quorum, &core.net) && was_open == is_open(fold, channel) {
                table.update(core, fold, channel, |activity| activity.unkept_from = more);
            }
            self.resting.insert((channel, was_open), core.io.now + KEEP_EVERY);
            false
        });
        self.resting.retain(|_, until| *until > core.io.now);
        if !fold.is_settled() {
            return;
        }
        let conversations = fold.conversations.clone();
        for entry in conversations.heard.iter().filter_map(|&channel| conversations.get(channel)) {
            let was_open = entry.state() == ConversationState::Open;
            if let Some(since) = entry.activity.unkept_from
                && !self.fetching.contains_key(&entry.channel)
                && self
                    .resting
                    .get(&(entry.channel, was_open))
                    .is_none_or(|&until| core.io.due(until))
            {
                let search = Search::new(Purpose::Direct, vec![entry.address]).since(since);
                let search = core.net.search(search, &core.io);
                let was_closed = entry.state() == ConversationState::Closed;
                self.fetching
                    .insert(entry.channel, Fetch { search, was_open, was_closed, more: None });
            }
        }
    }
}
