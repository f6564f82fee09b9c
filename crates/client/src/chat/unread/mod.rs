//! Learning that channels have a new post, without following them.
//!
//! The relays take turns to be asked. Each is asked only about the time since its own last answer, which is kept on disk, so a
//! channel that has been quiet for a year costs no more than one that was read yesterday.

mod look;
mod tally;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};

use self::look::{Look, Progress};
use self::tally::Watch;
use crate::Event;
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::address_use::{self, AddressUse};
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Incoming, RelayId, RelaySet};
use crate::record::Key;

type Secrets = BTreeMap<Scope, Vec<AddressUse>>;

/// What one relay's last whole answer has shown.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Quiet {
    /// It had no unread post in these channels, which are in order, from before this Unix second.
    channels: Vec<ChannelId>,
    before: u64,
    /// See [`premises`]. It no longer counts once they differ.
    premises: u64,
}

codec_struct!(Quiet { channels, before, premises });

#[derive(Debug)]
struct Asking {
    url: String,
    look: Look,
    /// What the answer will show, of the channels in which it has no news.
    quiet: Quiet,
}

#[derive(Debug, Default)]
pub struct Unread {
    /// The Unix millisecond up to which each channel has been read.
    watched: BTreeMap<ChannelId, u64>,
    /// The same for the news last reported in each, and for what has since been passed on to a follower.
    reported: BTreeMap<ChannelId, u64>,
    passed_on: BTreeMap<ChannelId, u64>,
    /// By the relays' URLs, as is the time at which each is next stored.
    quiet: BTreeMap<String, Quiet>,
    next_record: BTreeMap<String, Duration>,
    /// More than one only in the first round, which asks every relay without waiting for any.
    asking: BTreeMap<RelayId, Asking>,
    /// The list of relays in use, and those of them that have been asked in this run.
    list: Option<EventId>,
    asked: RelaySet,
    turn: usize,
    due: Duration,
}

impl Unread {
    pub fn restore(&mut self, url: String, quiet: Quiet) {
        self.quiet.insert(url, quiet);
    }

    pub fn watch(&mut self, channels: Vec<(ChannelId, u64)>) {
        let earlier = std::mem::replace(&mut self.watched, channels.into_iter().collect());
        let has_moved_back = |channel: &ChannelId| {
            self.watched.get(channel).is_some_and(|read| Some(read) < earlier.get(channel))
        };
        let asked = self.asking.values_mut().map(|asking| &mut asking.quiet);
        for quiet in self.quiet.values_mut().chain(asked) {
            quiet.channels.retain(|channel| !has_moved_back(channel));
        }
        if self.watched.keys().any(|each| !earlier.contains_key(each) || has_moved_back(each)) {
            self.due = self.due.saturating_sub(UNREAD_EVERY * 4 / 5);
        }
    }

    /// The member has been given whatever was reported there. If that was no new post after all, but a second sealing of an old
    /// one or a heap of reactions, no read mark will ever pass it.
    pub fn note_followed(&mut self, channel: ChannelId) {
        self.passed_on.extend(self.reported.remove_entry(&channel));
    }

    pub fn receive(&mut self, core: &Core, fold: &Fold, keys: &Keys, incoming: Incoming) {
        if let Some(asking) = self.asking.get_mut(&incoming.receipt.relay) {
            asking.look.receive(core, fold, keys, incoming.event);
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, epochs: &Epochs) {
        if std::mem::replace(&mut self.list, core.net.list_edit()) != self.list {
            self.asked = RelaySet::default();
        }
        // A key that is about to open may lead to more addresses.
        let may_ask = !self.watched.is_empty() && fold.is_settled() && !epochs.is_opening();
        if may_ask
            && core.io.due(self.due)
            && let Some(relay) = self.next_relay(core)
            && let Some(mut asking) = self.ask(core, fold, keys, relay)
        {
            if !self.asked.contains(relay) {
                asking.look.take_copies();
            }
            self.asking.insert(relay, asking);
            self.asked.insert(relay);
            self.turn += 1;
            self.rest(core);
        }
        for (relay, mut asking) in std::mem::take(&mut self.asking) {
            let progress = asking.look.drive(core, fold, keys, epochs);
            for (channel, sent_ms) in asking.look.take_news() {
                if self.watched.get(&channel).is_some_and(|&read_ms| read_ms < sent_ms) {
                    self.watched.remove(&channel);
                    self.reported.insert(channel, sent_ms.min(core.io.unix_ms()));
                    core.io.emit(Event::Unread(channel));
                }
            }
            match progress {
                Progress::Running => _ = self.asking.insert(relay, asking),
                Progress::Whole if core.net.emptied().contains(relay) => {}
                Progress::Whole => self.record(core, asking),
                Progress::Failed => {}
            }
            if progress != Progress::Running && self.unasked(core).is_empty() {
                self.rest(core);
            }
        }
    }

    fn unasked(&self, core: &Core) -> RelaySet {
        core.net.reachable() - self.asked
    }

    fn rest(&mut self, core: &mut Core) {
        let wait = if self.unasked(core).is_empty() { UNREAD_EVERY } else { UNREAD_FIRST_ROUND };
        self.due = core.io.now + wait;
        core.io.wake_at(self.due);
    }

    fn next_relay(&self, core: &Core) -> Option<RelayId> {
        let reachable = core.net.reachable();
        let in_turn = || reachable.iter().nth(self.turn.checked_rem(reachable.len())?);
        let unasked = self.unasked(core).iter().find(|relay| !self.asking.contains_key(relay));
        unasked.or_else(|| in_turn().filter(|_| self.asking.is_empty()))
    }

    fn ask(&self, core: &Core, fold: &Fold, keys: &Keys, relay: RelayId) -> Option<Asking> {
        let (_, url) = core.net.all_urls().find(|&(each, _)| each == relay)?;
        let secrets: Secrets =
            fold.scopes.iter().map(|&scope| (scope, address_use::of(fold, keys, scope))).collect();
        let now = core.io.unix_s();
        // What one store has shown says nothing of another.
        let store = core.net.incarnation(relay).map_or(0, |run| u32::from_le_bytes(run.store().0));
        let store = u64::from(store);
        // One from the future was noted by a fast clock.
        let earlier = self.quiet.get(&url).filter(|quiet| {
            quiet.before <= now && quiet.premises == premises(fold, &secrets, quiet.before) ^ store
        });
        let located = self.watched.iter().filter(|(channel, _)| {
            let epoch = fold.authority.epoch(channel.scope());
            secrets.contains_key(&channel.scope())
                && epoch.is_some_and(|epoch| keys.keyring.text_key(epoch).is_some())
        });
        let watches = BTreeMap::from_iter(located.map(|(&channel, &read_ms)| {
            let quiet = earlier.filter(|quiet| quiet.channels.binary_search(&channel).is_ok());
            let read_ms = read_ms.max(self.passed_on.get(&channel).copied().unwrap_or_default());
            (channel, Watch { read_ms, quiet_before: quiet.map(|quiet| quiet.before) })
        }));
        let slack = if core.net.tells_time() { RESUME_SLACK_S } else { UNCORRECTED_SLACK_S };
        let (channels, before) = (watches.keys().copied().collect(), now.saturating_sub(slack));
        let quiet = Quiet { channels, before, premises: premises(fold, &secrets, before) ^ store };
        Some(Asking { url, look: Look::new(core, fold, keys, relay, watches, &secrets), quiet })
    }

    fn record(&mut self, core: &mut Core, Asking { url, look, mut quiet }: Asking) {
        quiet.channels.retain(|&channel| look.is_quiet(channel));
        let next_record = self.next_record.entry(url.clone()).or_default();
        if *next_record <= core.io.now {
            *next_record = core.io.now + UNREAD_RECORD_EVERY;
            core.io.put(Key::Quiet(url.clone()), &quiet);
        }
        self.quiet.insert(url, quiet);
        let urls = Vec::from_iter(core.net.all_urls().map(|(_, url)| url));
        for (retired, _) in self.quiet.extract_if(.., |url, _| !urls.contains(url)) {
            core.io.delete(Key::Quiet(retired));
        }
    }
}

/// Stands for the list of relays, and for how many of `secrets` claim to have come into use before this Unix second.
///
/// If another secret turns up, an answer has left it out. If the list changes, the relay may have been given what others held.
fn premises(fold: &Fold, secrets: &Secrets, before: u64) -> u64 {
    let first = secrets.values().flatten().map(|used| used.span.first_at);
    let list = fold.relay_list_edit().and_then(|edit| edit.0.first_chunk().copied());
    first.filter(|&at| at < before).count() as u64 ^ list.map_or(0, u64::from_le_bytes)
}
