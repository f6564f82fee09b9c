//! Learning that channels have a new post, without following them.
//!
//! The relays take turns to be asked. Each is asked only about the time since its own last answer, which is kept on disk, so a
//! channel that has been quiet for a year costs no more than one that was read yesterday.

mod look;
mod tally;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::wire::Received;

use self::look::{Look, Progress};
use self::tally::Watch;
use crate::Event;
use crate::core::Core;
use crate::keys::address_use::{self, AddressUse};
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::record::Key;

type Secrets = BTreeMap<Scope, Vec<AddressUse>>;

/// What one relay's last whole answer has shown.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Quiet {
    /// It had no unread post in these channels, which are in order, from before this Unix second.
    channels: Vec<ChannelId>,
    before: u64,
    /// How many address secrets of that time we knew. If another turns up, the answer has left it out.
    secrets: u64,
}

codec_struct!(Quiet { channels, before, secrets });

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
    asking: Option<Asking>,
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
        let asked = self.asking.iter_mut().map(|asking| &mut asking.quiet);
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

    pub fn receive(&mut self, core: &Core, event: Received) {
        if let Some(asking) = &mut self.asking {
            asking.look.receive(core, event);
        }
    }

    pub fn drive(&mut self, core: &mut Core, epochs: &Epochs) {
        // A key that is about to open may lead to more addresses.
        let may_ask = !self.watched.is_empty() && core.is_settled() && !epochs.is_opening();
        if self.asking.is_none() && may_ask && core.io.due(self.due) {
            self.asking = self.ask(core);
        }
        let Some(Asking { look, .. }) = &mut self.asking else { return };
        let progress = look.drive(core, epochs);
        for (channel, sent_ms) in look.take_news() {
            if self.watched.get(&channel).is_some_and(|&read_ms| read_ms < sent_ms) {
                self.watched.remove(&channel);
                self.reported.insert(channel, sent_ms.min(core.io.unix_ms()));
                core.io.emit(Event::Unread(channel));
            }
        }
        let Some(asking) = self.asking.take_if(|_| progress != Progress::Running) else { return };
        if progress == Progress::Whole {
            self.record(core, asking);
        }
        (self.due, self.turn) = (core.io.now + UNREAD_EVERY, self.turn + 1);
        core.io.wake_at(self.due);
    }

    fn ask(&self, core: &Core) -> Option<Asking> {
        let reachable = core.net.reachable();
        let mut relays = core.net.all_urls().filter(|&(relay, _)| reachable.contains(relay));
        let (relay, url) = relays.nth(self.turn.checked_rem(reachable.len())?)?;
        let secrets: Secrets =
            core.scopes.iter().map(|&scope| (scope, address_use::of(core, scope))).collect();
        let now = core.io.unix_s();
        // One from the future was noted by a fast clock.
        let earlier = self.quiet.get(&url).filter(|quiet| {
            quiet.before <= now && quiet.secrets == count_before(core, &secrets, quiet.before)
        });
        let located = self.watched.iter().filter(|(channel, _)| {
            let epoch = core.authority.epoch(channel.scope());
            secrets.contains_key(&channel.scope())
                && epoch.is_some_and(|epoch| core.keyring.text_key(epoch).is_some())
        });
        let watches = BTreeMap::from_iter(located.map(|(&channel, &read_ms)| {
            let quiet = earlier.filter(|quiet| quiet.channels.binary_search(&channel).is_ok());
            let read_ms = read_ms.max(self.passed_on.get(&channel).copied().unwrap_or_default());
            (channel, Watch { read_ms, quiet_before: quiet.map(|quiet| quiet.before) })
        }));
        let slack = if core.net.tells_time() { RESUME_SLACK_S } else { UNCORRECTED_SLACK_S };
        let (channels, before) = (watches.keys().copied().collect(), now.saturating_sub(slack));
        let quiet = Quiet { channels, before, secrets: count_before(core, &secrets, before) };
        Some(Asking { url, look: Look::new(core, relay, watches, &secrets), quiet })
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

/// How many of `secrets` claim to have come into use before this Unix second.
fn count_before(core: &Core, secrets: &Secrets, before: u64) -> u64 {
    let first = secrets.values().flatten().filter_map(|used| core.authority.event(used.epochs[0]));
    first.filter(|rotation| rotation.at() < before).count() as u64
}
