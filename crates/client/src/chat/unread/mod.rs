//! Learning that channels have a new post, without following them.
//!
//! A relay with alerts says once that a channel has something, and is then [asked](look) what it is. Other relays take turns to be
//! asked about all channels. Each is asked only about the time since its own last answer, which is kept on disk, so a channel
//! that has been quiet for a year costs no more than one that was read yesterday.

mod directory;
mod kept;
mod look;
mod tally;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_pool::Alerts;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};

use self::directory::{Directory, Terms};
pub use self::kept::KeptMark;
use self::kept::KeptMarks;
use self::look::{Look, Progress};
use self::tally::Watch;
use self::turns::Turns;
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::address_use::AddressUse;
use crate::keys::epochs::Epochs;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{AlertFor, Incoming, RelayId};
use crate::record::Key;
use crate::{Connection, Event};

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
    /// The channels that it asks about, and whether the relay had answered for each before. Alerts have answered for the rest.
    listed: BTreeMap<ChannelId, bool>,
    /// What the answer will show, of the channels in which it has no news.
    quiet: Quiet,
    /// If the relay has alerts, the offset that they had reached.
    offset: Option<u64>,
    /// That holds for this connection, and this version of the directory.
    holds_for: (Option<Connection>, u64),
    is_first: bool,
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
    /// More than one only if a relay is slow, or in the first round of polls, which waits for none.
    asking: BTreeMap<RelayId, Asking>,
    /// The list of relays in use.
    list: Option<EventId>,
    pub kept: KeptMarks,
    turns: Turns,
    directory: Directory,
    is_resting: bool,
}

impl Unread {
    pub fn restore(&mut self, url: String, quiet: Quiet) {
        self.quiet.insert(url, quiet);
    }

    pub fn watch(&mut self, channels: Vec<(ChannelId, u64)>) {
        let earlier = std::mem::replace(&mut self.watched, channels.into_iter().collect());
        let (mut has_grown, mut moved_back) = (false, BTreeSet::<ChannelId>::new());
        for (channel, read_ms) in &self.watched {
            match earlier.get(channel) {
                None => has_grown = true,
                Some(before) => moved_back.extend((read_ms < before).then_some(channel)),
            }
        }
        let asked = self.asking.values_mut().map(|asking| &mut asking.quiet);
        for quiet in self.quiet.values_mut().chain(asked).filter(|_| !moved_back.is_empty()) {
            quiet.channels.retain(|channel| !moved_back.contains(channel));
        }
        if has_grown || !moved_back.is_empty() {
            self.turns.hurry();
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
            self.turns = Turns::default();
        }
        if fold.news.in_fold() || keys.have_grown {
            self.directory.outdate();
        }
        let was_resting = std::mem::replace(&mut self.is_resting, core.net.is_resting());
        if keys.have_grown || was_resting && !self.is_resting {
            self.turns.review();
        }
        // A key that is about to open may lead to more addresses.
        let may_ask = !self.watched.is_empty() && fold.is_settled() && !epochs.is_opening();
        if may_ask {
            let unread = self.kept.take_unread(&mut core.io, fold, &self.watched);
            unread.into_iter().for_each(|(channel, sent_ms)| self.report(core, channel, sent_ms));
        }
        self.drive_looks(core, fold, keys, epochs);
        for relay in core.net.reachable().iter().filter(|_| self.watched.is_empty()) {
            if matches!(core.net.alerts(relay, AlertFor::Posts), Alerts::Standing { .. }) {
                core.net.set_alerts(relay, AlertFor::Posts, Vec::new(), &core.io);
            }
        }
        while may_ask
            && !self.watched.is_empty()
            && let Some(relay) = self.turns.next(core, self.asking.keys().copied().collect())
        {
            self.directory.update(fold, keys, core.io.now);
            if let Some(asking) = self.ask(core, fold, keys, relay) {
                self.turns.begin(core, relay, asking.offset.is_some());
                self.asking.insert(relay, asking);
                self.drive_looks(core, fold, keys, epochs);
            }
        }
    }

    fn report(&mut self, core: &mut Core, channel: ChannelId, sent_ms: u64) {
        self.watched.remove(&channel);
        self.reported.insert(channel, sent_ms.min(core.io.unix_ms()));
        core.io.emit(Event::Unread(channel));
    }

    fn drive_looks(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, epochs: &Epochs) {
        for (relay, mut asking) in std::mem::take(&mut self.asking) {
            let progress = asking.look.drive(core, fold, keys, epochs);
            for (channel, (sent_ms, post)) in asking.look.take_news() {
                if self.watched.get(&channel).is_some_and(|&read_ms| read_ms < sent_ms) {
                    self.report(core, channel, sent_ms);
                    if let Some((author, id)) = post {
                        let mark = KeptMark { author, id, sent_ms, found_s: core.io.unix_s() };
                        self.kept.keep(&mut core.io, channel, mark);
                    }
                }
            }
            match progress {
                Progress::Running => _ = self.asking.insert(relay, asking),
                Progress::Whole => {
                    self.end(core, relay, asking, !core.net.emptied().contains(relay))
                }
                Progress::Failed => self.end(core, relay, asking, false),
            }
        }
    }

    /// `counts` says whether the relay's answer shows what it lacks.
    fn end(&mut self, core: &mut Core, relay: RelayId, asking: Asking, counts: bool) {
        let Asking { url, look, listed, mut quiet, offset, holds_for, is_first } = asking;
        let in_vain = Vec::from_iter(listed.iter().filter(|(channel, _)| look.is_quiet(**channel)));
        // A channel that has just been read must be asked about once, which is not the relay's doing.
        let again = in_vain.iter().filter(|(_, is_again)| **is_again).count();
        quiet.channels.retain(|channel| !listed.contains_key(channel) || look.is_quiet(*channel));
        if listed.len() >= UNREAD_LATEST_FROM {
            self.turns.misleading = match 2 * in_vain.len() > listed.len() {
                true => self.turns.misleading | relay.into(),
                false => self.turns.misleading - relay.into(),
            };
        }
        match offset {
            None => self.turns.end_poll(core),
            Some(_) if !counts && !listed.is_empty() => self.turns.rest(core, relay, in_vain.len()),
            Some(_) if again > 0 && !is_first => self.turns.rest(core, relay, again),
            Some(_) => {}
        }
        if !counts {
            return;
        }
        // The look has seen whatever those channels had below the offset, so that is not told of again.
        if let Some(from) = offset.filter(|_| !in_vain.is_empty()) {
            let holds = holds_for == (core.net.connection(relay), self.directory.version);
            let from = if holds { from } else { 0 };
            self.arm(core, relay, quiet.channels.iter().copied(), quiet.before, from);
        }
        self.record(core, url, quiet);
    }

    fn arm(
        &self,
        core: &mut Core,
        relay: RelayId,
        channels: impl Iterator<Item = ChannelId>,
        since: u64,
        from: u64,
    ) {
        let interval = core.net.alert_interval(UNREAD_NEWS_WAIT);
        let alerts = self.directory.alerts(channels, Terms { since, from, interval });
        core.net.set_alerts(relay, AlertFor::Posts, alerts, &core.io);
    }

    /// Nothing if the relay must first answer its alerts.
    fn ask(&self, core: &mut Core, fold: &Fold, keys: &Keys, relay: RelayId) -> Option<Asking> {
        let url = core.net.urls_of(relay.into()).pop().expect("a relay in reach has a URL");
        let (secrets, now) = (&self.directory.secrets, core.io.unix_s());
        // What one store has shown says nothing of another.
        let store = core.net.incarnation(relay).map_or(0, |run| u32::from_le_bytes(run.store().0));
        let store = u64::from(store);
        // One from the future was noted by a fast clock.
        let earlier = self.quiet.get(&url).filter(|quiet| {
            quiet.before <= now && quiet.premises == premises(fold, secrets, quiet.before) ^ store
        });
        let mut watches = self.watches(fold, keys, earlier);
        let channels = Vec::from_iter(watches.keys().copied());
        let (mut answered_s, mut offset) = (now, None);
        if !turns::polled(core).contains(relay) {
            let earliest = watches.values().map(|watch| watch.since()).min();
            let since = earlier.map(|quiet| quiet.before).or(earliest)?;
            let interval = core.net.alert_interval(UNREAD_NEWS_WAIT);
            match core.net.alerts(relay, AlertFor::Posts) {
                Alerts::Unanswered(_) => return None,
                Alerts::Standing { alerts, as_of, offset: told }
                    if self.directory.is_named_by(alerts, since)
                        && alerts.iter().all(|alert| alert.interval == interval) =>
                {
                    // What lies below an alert's offset was judged by the read marks of an earlier look.
                    let is_whole = alerts.iter().all(|alert| alert.from == 0);
                    watches.retain(|&channel, watch| {
                        !(is_whole || watch.quiet_before.is_some())
                            || !self.directory.is_quiet(alerts, channel, watch.since())
                    });
                    answered_s = now.saturating_sub((core.io.now - as_of).as_secs() + 1);
                    offset = Some(told);
                }
                _ => {
                    self.arm(core, relay, channels.into_iter(), since, 0);
                    return None;
                }
            }
        }
        let slack = if core.net.tells_time() { RESUME_SLACK_S } else { UNCORRECTED_SLACK_S };
        let before = answered_s.saturating_sub(slack);
        let quiet = Quiet { channels, before, premises: premises(fold, secrets, before) ^ store };
        let listed =
            watches.iter().map(|(&it, watch)| (it, watch.quiet_before.is_some())).collect();
        let holds_for = (core.net.connection(relay), self.directory.version);
        let asks_for_latest = offset.is_some() && !self.turns.misleading.contains(relay);
        let mut look = Look::new(core, fold, (relay, asks_for_latest), watches, secrets);
        let is_first = !self.turns.asked.contains(relay);
        if is_first {
            look.take_copies();
        }
        Some(Asking { url, look, listed, quiet, offset, holds_for, is_first })
    }

    /// For the watched channels whose addresses we know, given what a relay has shown earlier.
    fn watches(
        &self,
        fold: &Fold,
        keys: &Keys,
        earlier: Option<&Quiet>,
    ) -> BTreeMap<ChannelId, Watch> {
        let is_located = |scope: &Scope| {
            fold.authority.epoch(*scope).is_some_and(|epoch| keys.keyring.text_key(epoch).is_some())
        };
        let scopes = BTreeSet::from_iter(self.directory.secrets.keys().copied().filter(is_located));
        let located = self.watched.iter().filter(|(channel, _)| scopes.contains(&channel.scope()));
        BTreeMap::from_iter(located.map(|(&channel, &read_ms)| {
            let quiet = earlier.filter(|quiet| quiet.channels.binary_search(&channel).is_ok());
            let read_ms = read_ms.max(self.passed_on.get(&channel).copied().unwrap_or_default());
            (channel, Watch { read_ms, quiet_before: quiet.map(|quiet| quiet.before) })
        }))
    }

    fn record(&mut self, core: &mut Core, url: String, mut quiet: Quiet) {
        quiet.channels.shrink_to_fit();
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
